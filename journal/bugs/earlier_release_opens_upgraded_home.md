# The earlier release opened an upgraded home, and served withdrawn content

**Found by.** An independent tester of the operator's tools.

**How it showed.** A file was excluded from one share, which stopped another share that had a copy of it. Then e2e0ed49 was
started in that home, as an old autostart entry might do. It served the copy again without a word.

**Cause.** The library had gained restrictions, such as withdrawn content and held links, in fields that the earlier release
ignores. The home's format was still 2.

**Fix.** The format is now 3. A daemon stamps it when it starts, and a command when it first writes to the library. Neither
does so while the earlier release is seeding in the home, or may be its daemon. That process would keep running, but could no
longer read the library, and so would miss even the exclusions that it understands.

**Test.** `tests/upgrade/test_going_back.py`.

**Cost.** A user's home cannot go back to the earlier release. The tables are unchanged, so nothing is migrated. A home that has only run a
relay or a directory keeps format 1.

**Failed attempts.** The first version let a command that read the daemon's transfers stamp the home as if it were the daemon.
An independent tester found that `catalogue publish` thus locked out a running earlier daemon. The test now covers that.
The repair made the daemon take its own socket for an earlier one's. If it had started beside an earlier `share`, it never stamped
the home, as another tester found (`test_a_daemon_closes_the_home_once_an_earlier_release_has_stopped`).
