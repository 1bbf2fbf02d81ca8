# A refused acceptance, or a repair of another file, later made `verify` call a good file damaged

**Found by.** An independent tester of an earlier fix.

**How it showed.** A folder was shared, a file rotted, and `verify --accept` of its subfolder was rightly refused. Once the owner had restored the
file with `cp -p`, checks of the subfolder called it damaged. The same happened to a rotten file that only a subfolder's link had, if the
folder was repaired meanwhile.

**Cause.** As with [a refused share](refused_share_keeps_the_rot_as_its_baseline.md), both wrote the rot into the hash cache, which decides what
counts as the original.

**Fix.** An acceptance writes the cache only once nothing can refuse it for corruption, and a repair that looks for intact pieces never writes it.

**Test.** `test_a_refused_acceptance_does_not_take_the_rot_for_the_original` and
`test_a_repair_does_not_take_the_rot_in_another_file_for_the_original`.

**Cost.** Files that have been added or edited are hashed again at each such refusal or repair.
