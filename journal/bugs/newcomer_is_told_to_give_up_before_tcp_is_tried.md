# A newcomer is told to give up before TCP is tried

**Found by.** The independent review of a58953ad.

**How it showed.** The advice to try another network came seconds before the download began.

**Cause.** The advice is given on a timer, without asking the fallback.

**Fix.** `TcpFallback.explain_block` words every wait on a silent line. It advises another network only once each call that has
begun has failed, or if no call is allowed.

**Test.** `test_a_newcomer_is_told_to_give_up_only_once_tcp_has_failed_too` in `tests/directory/test_tcp_fallback.py`.

**Cost.** The block is reported as soon as before, but the advice can come some ten seconds later.

**Failed attempts.** None.
