# A reader who seeded never looked for a takedown

**Found by.** A review of the known limits, and a tester of restores.

**How it showed.** A reader served a withdrawn file until its owner updated the catalogue. In
`restored_reader_seeds_again_what_was_taken_down`, a home that had obeyed was restored, and served it again.

**Cause.** Lookups were avoided because a peer that could provoke one would learn which catalogues its reader follows. That does
not hold for a steady watch.

**Fix.** A seeded download's catalogues get the gateway's watch (`client/source_watch.py`). It serves nobody until a quorum has
answered, or while it lacks an edition that may concern it.

**Test.** `test_a_seeding_reader_serves_nobody_once_a_takedown_is_announced` and
`test_a_seeding_reader_goes_on_when_its_publisher_has_gone` in `tests/client/test_finishing_takedowns.py`.

**Cost.** Three circuits for each catalogue, for up to 24 at a time, and a few seconds of darkness at each start. The catalogue is
updated without being asked for, through the downloading side's guards, at a time that its publisher chooses. Hundreds of seeding
readers make its topic hot, so that everybody hears of a change within 45 s, and not at once. A redaction by editing is still a
correction, which stops no reader until the old link is given to `--end-edition`.

**Failed attempts.** None.
