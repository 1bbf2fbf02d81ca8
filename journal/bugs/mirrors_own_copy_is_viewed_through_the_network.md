# The page fetched a mirror's own files from the network

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** Viewing a mirrored file of 3 MB cost 5-7 MB of traffic, and failed once the monthly limit had been reached.

**Cause.** The page looked for a collection only among the shares and downloads. A mirror's link is its catalogue's.

**Fix.** It also reads the complete copies that a mirror is seeding. A piece that such a copy has lost is fetched from the network, as before.

Open: a mirror that is paused or stopped by the monthly limit, or that has not yet completed or reopened the copy, has no store to read from. No fix was attempted, for lack of time.
One would have to open the copy without letting the hung disk of a paused mirror hold up the viewing of other collections.

**Test.** `test_a_mirrors_own_copy_is_read_from_its_disk`. Its paused case is a strict expected failure.

**Cost.** None.

**Failed attempts.** None.
