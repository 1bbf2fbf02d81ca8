# A mirror that had just died still made it safe to switch off

**Found by.** A reviewer of the promises.

**How it showed.** For up to 150 s after a named mirror had stopped, `catalogue mirrors --wait` succeeded, and `stop` said "You
can switch off now".

**Cause.** The answer was the last report, whenever it was made.

**Fix.** A named mirror stays connected between its reports. `catalogue mirrors`, `stop`, and any request with a `patience` call
the roll, and count only the answers. A mirror that gives none in 20 s stops counting everywhere. Still open: a challenge samples
eight pieces, so rot in a mirror that runs no checks can go unnoticed. Reading each copy through before it is claimed was not
tried, for lack of time.

**Test.** `test_whoever_asks_gets_only_what_the_mirror_shows_from_then_on` in `tests/client/test_switching_off.py`.
`test_a_mirror_with_one_rotten_piece_does_not_make_it_safe` there shows what is open.

**Cost.** Those commands take a few round trips longer, or 20 s if the mirror has gone. Each named mirror keeps one idle
connection to its publisher.

**Failed attempts.** None.
