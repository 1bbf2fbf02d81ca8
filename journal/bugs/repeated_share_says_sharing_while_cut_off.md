# A repeated `share` said `sharing` while the daemon was cut off

**Found by.** An independent tester of the core.

**How it showed.** It ended at once, with the status 0.

**Cause.** The seed had once been findable.

**Fix.** A request succeeds only while its seeds are findable.

**Test.** `test_a_repeated_share_waits_until_it_can_be_found_again` in `tests/client/test_cut_off.py`.

**Cost.** None.

**Failed attempts.**
At first the request then waited in silence, as a second tester showed. It now says why.
