# A repair of a folder inside a bag put `.lanternfish` in the bag's payload

**Found by.** An independent tester of the fixes to publishing.

**How it showed.** A bag was shared, and `verify bag/data/sub` repaired a file from the bag's link. The lock and the rotten file were left
in `bag/data/.lanternfish`, so the bag was invalid. This was new with c10a306f. A repair from the subfolder's own link had always
done the same, and so had `--repair` of an intact subfolder.

**Cause.** The working folder was always beside the checked path, even inside a bag.

**Fix.** A path in a bag's payload uses the bag's working folder. Its lock and its acceptance mark are named after its whole path from
there, since folders in several bags may have one name. The exceptions are a path on another disk than the bag, a bag whose working
folder cannot be written, and a path that already has a working folder beside it, as a download has.

**Test.** `test_a_repair_of_part_of_a_bag_leaves_the_bag_valid` and `test_folders_of_one_name_in_two_bags_are_accepted_separately`.

**Cost.** One `stat` for each folder named `data` above a checked path. A bag that was spoiled earlier stays so until its owner
removes that `.lanternfish`.
