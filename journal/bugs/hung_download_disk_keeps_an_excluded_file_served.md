# A hung download disk kept an excluded file served

**Found by.** A reviewer of the design, who then showed it on real processes.

**How it showed.** A `resume` waited for its download's disk. An exclusion in a share on another disk was then committed, but a new reader
still saved the file 30 s later.

**Cause.** That job shared its queue with withdrawals, and with the poll that reads other processes' exclusions. While the poll did not run,
the old permissions stayed in force.

**Fix.** Withdrawals and the poll have a queue of their own, and `resume` uses its folder's. Above all, seeding needs a permit, which each
successful poll renews (`client/permit.py`). After 10 s without one, for whatever cause, the node closes its readers' connections, admits
none, and says why. The check is in the seeder itself, so no way of seeding can omit it.

**Test.** `test_an_exclusion_takes_effect_while_a_download_is_resumed_on_a_hung_disk` and
`test_nothing_is_served_while_the_exclusions_cannot_be_read` in `tests/client/test_whole_home.py`.

**Cost.** A home whose own disk fails or hangs stops seeding, where it used to go on. So does one whose database is locked for over 10 s. A
full disk does not, since reading needs no room.

**Failed attempts.** None.
