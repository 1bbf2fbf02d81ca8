# A share that was refused for rot later called the good file damaged

**Found by.** An independent tester of the fixes to publishing.

**How it showed.** A folder was shared, a file rotted, and a share of its subfolder was rightly refused. The owner restored the file with
`cp -p`. `verify` of the subfolder then called the good file damaged, and `share` took it for a bad copy. The tests showed the same
after a refusal for a corrupted download or an invalid bag.

**Cause.** Hashing wrote the hash cache before the scan had looked for corruption, and the cache decides what counts as the original.

**Fix.** A scan writes the cache only once it has passed all three checks for corruption. A first `verify` of the subfolder would have
recorded the rot in the same way, so it too is refused if an overlapping share shows a file to be corrupted.

**Test.** `test_a_share_that_is_refused_for_rot_does_not_take_it_for_the_original` and
`test_a_first_check_does_not_record_rot_that_an_overlapping_share_can_tell`.

**Cost.** After such a refusal, or a stop during a bag's validation, the path's new files are hashed again. A request that confirms
an edit which kept its date hashes the other new files twice.
