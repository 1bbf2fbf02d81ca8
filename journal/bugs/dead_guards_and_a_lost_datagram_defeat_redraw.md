# With dead guards, a reader took UDP to be blocked for good

**Found by.** An independent tester of the network.

**How it showed.** A reader's six guards were dead, and a directory's TCP answered before its UDP. The download then said that the network blocks UDP,
asked no spare, and ignored `home redraw`, although UDP worked.

**Cause.** Only guards with an open link were probed for the return of UDP, and there were none. Spares are not asked during a block.

**Fix.** While no guard is linked, the reader probes whomever its latest stream reached.

**Test.** `test_a_reader_whose_guards_are_dead_learns_from_a_directory_that_udp_works` in `tests/directory/test_tcp_fallback.py`.

**Cost.** That directory, which has already seen the reader's address, gets a probe every 30 s while a download waits.

**Failed attempts.** None.
