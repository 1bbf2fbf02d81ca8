# Under a download limit, the line carried a little over a third more

**Found by.** The project's long tests.

**How it showed.** It carried 1.345 times the limit, where the guide promises 1.333.

**Cause.** Once a download is under way, it already carried 1.30 to 1.40 times the limit before grants. A slow start had hidden
that from the test's first seconds.

**Fix.** Content is charged 4% more than its size.

**Test.** `test_the_download_limit_holds_for_all_downloads_together` in `tests/swarm/test_limits.py`.

**Cost.** A limited download is 4% slower.

**Failed attempts.** None.
