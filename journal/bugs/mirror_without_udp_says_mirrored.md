# A mirror without UDP said `mirrored`

**Found by.** An independent tester of the core.

**How it showed.** It had fetched everything over TCP, and nobody could get anything from it.

**Cause.** Before TCP, a node that could download could also announce.

**Fix.** `mirrored` waits until the edition has been announced, and the mirror says why it waits.

**Test.** `test_a_mirror_that_can_only_download_does_not_say_mirrored` in `tests/client/test_cut_off.py`.

**Cost.** None.

**Failed attempts.** None.
