# About fifteen addresses kept an authority turning newcomers away

**Found by.** A reviewer of the threat model, by calculation.

**How it showed.** In the simulator, twenty addresses that each sent eight requests a second to every 10 Mbit/s authority kept newcomers from
getting a list.

**Cause.** An authority refuses new links while its uplink has a backlog, and served anybody who already had a link, however much they had drawn.

**Fix.** A source that has drawn more than 512 parts in eight hours is told BUSY from a quarter of the backlog at which links are refused. It gets
only what others leave. Proofs of work were not needed.

**Test.** `test_twenty_strangers_who_ask_without_end_shut_no_newcomer_out` in `tests/directory/test_rush.py`.

**Cost.** In a rush, a crowd behind one address waits for the others from its third whole list. A 100 Mbit/s authority can still be kept busy by
twenty new sources a second. It remembers 4,704, so that takes more sources than that, or a flood as large as its line.

**Rejected unbuilt.** An allowance for each subnet would stop an attacker with one IPv6 /32. But strangers in a subnet could watch it, and see
that somebody there had joined.
