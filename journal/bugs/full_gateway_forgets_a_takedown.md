# A gateway whose home was full forgot a takedown at its next start

**Found by.** A reading of the code, after the same was found in mirrors.

**How it showed.** It was not seen on real processes. The gateway went dark, but could not store the pointer, so a restart after
the ring had lost it would have offered the old edition.

**Cause.** Only the update stored the pointer, and without the home's reserved room.

**Fix.** The watch of gateways and seeding readers stores each newer pointer itself, in that room.

**Test.** `test_a_gateway_whose_home_is_full_remembers_a_takedown` in `tests/client/test_dark_mirrors.py`.

**Cost.** One more transaction for each edition. Only a daemon has a reserve.

**Failed attempts.** None.
