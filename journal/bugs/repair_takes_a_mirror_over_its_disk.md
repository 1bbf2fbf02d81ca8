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
than 6% of its space in a day. Another seeder must still serve every piece first. No fix has been tried for that: a slower pace
would keep the mirror over its limit for longer. `test_repairs_do_not_make_a_mirror_delete_faster_than_its_daily_share` is an
expected failure.

**Test.** `test_a_file_that_a_repair_has_set_aside_counts_against_a_mirrors_disk`.

**Cost.** Until somebody deletes the damaged files, the mirror holds fewer collections. It does not delete them itself, since it
cannot prove that the damage was not an edit.

**Failed attempts.** We made a repair wait for room, by refusing any draft that would take the folder over `--disk`. With a 1.02 MB
file, a limit of 1.5 MB and the publisher online, the mirror stayed at 1.04 MB. But the file was still rotten after 300 s, and nothing would
ever make room for its repair. Keeping a damaged copy is worse than exceeding the limit, so the change was not kept. A file of
over half the limit cannot be both repaired and kept within it. Keeping only the damaged pieces has not been tried.
