# A confirmed ban was lost with its directory's disk

**Found by.** The author of [the bans](../banning-relays.md), and again by a tester of restores.

**How it showed.** `directory ban` exited with 0 while both colleagues were out of reach. The directory then came back with only its key, and nobody had the ban.
A change that one colleague did have was erased as well, if the founder made another after the loss while that colleague was down.

**Cause.** The command answered once its own file was written. And each signed list replaced the author's last one as a whole, even if the author had forgotten what that held.

**Fix.** The command succeeds only once a majority have the change, and the colleagues among them on their disks. Each target has the version of its last decision, and lists are merged.
Bans that were sent in the last moment of a period used to be dropped as late, which would now have failed the command, so those count too.

**Test.** The first two tests of `tests/operator/test_lost_bans.py`, and `test_a_change_that_only_an_absent_colleague_has_outlasts_a_lost_disk_and_a_later_change`.
`test_a_home_of_the_earlier_format_keeps_its_own_bans_and_its_colleagues` covers the upgrade.

**Cost.** The wire and the saved form changed, and the longest list grows from 36 to 54 kB. A change takes a round trip and a colleague's sync longer. Without a majority it fails after 25 s,
although it stands and is passed on later.
