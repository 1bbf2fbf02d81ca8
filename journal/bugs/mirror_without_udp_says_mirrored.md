# A mirror without UDP said `mirrored`

**Found by.** An independent tester of the core.

**How it showed.** It had fetched everything over TCP, and nobody could get anything from it.

**Cause.** Before TCP, a node that could download could also announce.

**Fix.** `mirrored` waits until the edition has been announced, and the mirror says why it waits.

**Test.** `test_a_mirror_that_can_only_download_does_not_say_mirrored` in `tests/client/test_cut_off.py`.

**Cost.** None.

**Failed attempts.**
A second tester blocked UDP only after the announcement. `mirrored` now also waits while the node uses TCP
(`test_nor_does_one_that_has_turned_to_tcp_since_it_announced`).
