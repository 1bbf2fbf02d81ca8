# The page fetched a mirror's own files from the network

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** Viewing a mirrored file of 3 MB cost 5-7 MB of traffic, and failed once the monthly limit had been reached.

**Cause.** The page looked for a collection only among the shares and downloads. A mirror's link is its catalogue's.

**Fix.** It also reads the complete copies that a mirror is seeding, and opens those of a mirror that is paused or stopped by
the monthly limit. A piece that a copy lacks is fetched from the network, as is a copy that a running mirror has not yet
completed or reopened. A stopped mirror's disk that does not answer for 3 s is passed over.

**Test.** `test_a_mirrors_own_copy_is_read_from_its_disk`,
`test_a_mirrors_copy_is_read_at_the_monthly_limit_and_the_mirror_goes_on_afterwards` and
`test_the_hung_disk_of_a_paused_mirror_holds_up_no_other_collection` in `tests/daemon/test_player.py`.

**Cost.** None.

**Failed attempts.** None.
