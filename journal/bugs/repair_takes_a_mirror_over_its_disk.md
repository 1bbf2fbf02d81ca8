# One rotten bit took a mirror over its disk limit for good

**Found by.** An independent tester of the clients.

**How it showed.** A mirror with `--disk 10MB` repaired an 8 MB file. It then used 16 MB, and reported 81% of the disk allowed.

**Cause.** A repair keeps the damaged file in `.lanternfish/replaced`, and the mirror measured its copies only by their manifests.

**Fix.** In each period, the mirror measures those files, takes them off its limit, and says how to get the room back.
At first, one such folder that it could not read kept it from serving anything. That folder is now left uncounted,
and is not searched for interrupted updates either.

**Still open.** It is over its limit from the repair until its next choice, and for as long as nobody else has the copies that it
would give up.
`test_a_repair_never_takes_a_mirror_over_its_disk` is an expected failure.
To get back within its limit, it gives up sound copies at once, as if the operator had lowered the limit, and so may delete more
than 6% of its space in a day. Another seeder must still serve every piece first. Deleting the `.lanternfish/replaced`
folders that the mirror mentions gives the room back.
`test_repairs_do_not_make_a_mirror_delete_faster_than_its_daily_share` is an
expected failure.

**Test.** `test_a_file_that_a_repair_has_set_aside_counts_against_a_mirrors_disk`.

**Cost.** Until somebody deletes the damaged files, the mirror holds fewer collections. It does not delete them itself, since it
cannot prove that the damage was not an edit.

**Failed attempts.** We made a repair wait for room, by refusing any draft that would take the folder over `--disk`. With a 1.02 MB
file, a limit of 1.5 MB and the publisher online, the mirror stayed at 1.04 MB. But the file was still rotten after 300 s, and nothing would
ever make room for its repair. Keeping a damaged copy is worse than exceeding the limit, so the change was not kept. A file of
over half the limit cannot be both repaired and kept within it.

We then kept only the damaged pieces, and repaired the file itself in the staging folder. With one rotten bit in that 1.02 MB file, the
peak fell from 2.07 to 1.31 MB, which is within 1.5 MB but not within 1.2. With every piece damaged it was still 2.07 MB. The repair also
rewrote the file under a second hard link, as it would under an editor that had it open, and what it kept was no longer the damaged
version that P29 promises. It was not kept. No variant can succeed: a full mirror has no room for both the damaged bytes and the right
ones, so it must exceed its limit, delete bytes that may be an edit, or leave the damage.

We also charged the deletions that repairs cause to the daily share. With four repaired files of 200 kB and a limit of 1.2 MB, the
mirror was then still over its limit after 89 periods, which is two weeks, against two periods without the change. Once damaged files
take more than a day's share, P53's limit and its pace cannot both hold. We keep the limit, since the pace protects only copies
that another seeder has just served in full.
