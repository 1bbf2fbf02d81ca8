# A running publisher never noticed a newer edition

**Found by.** An independent tester who checked records of requests against the promises.

**How it showed.** A home was restored while its mirror was off. The mirror returned with the newer edition, and the home went on
serving a file which that edition had excluded.

**Cause.** The publisher looked only when it started or signed.

**Fix.** It looks again after a minute, and then at doubling intervals of up to ten minutes.

**Test.** `test_so_does_one_that_is_running_when_a_mirror_returns_with_the_newer_edition` in
`tests/client/test_other_editions.py`.

**Cost.** One lookup in ten minutes. An edition signed with a stolen key now stops a running publisher's collections, as it
already did at a restart.

**Failed attempts.** None.
