# A share of a subfolder or a parent gave out rot that another share of the home could have told

**Found by.** An independent tester of the fixes to checking.

**How it showed.** A folder was shared, a file in it rotted, and its subfolder was shared. The new link had the rot, and `verify` of
the subfolder called it intact. The same happened from a subfolder to its parent.

**Cause.** A scan compared files only with the hash cache of its own path.

**Fix.** A scan is refused if a file has the size and date, but not the content, that the latest link of an overlapping share gave it.
Content that the path's own links or another latest link already have is exempt, and so is a confirmed edit. Only the home's records of
the other shares are read, so their disks cannot hold up the request.

**Test.** `test_rot_that_an_overlapping_share_can_tell_is_not_given_out` and
`test_a_share_neither_reads_nor_minds_the_rest_of_an_overlapping_share`.

**Cost.** A scan loads the latest link and the hash cache of each overlapping share. An edit that kept its size and date must be
touched before an overlapping path that has never hashed the file is shared.
