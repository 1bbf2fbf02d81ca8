# A stranger's invitation redirected a home that had no list

**Found by.** An independent tester of an earlier fix.

**How it showed.** A stranger copied the directories' public keys into an invitation with the stranger's own addresses. `join` said that the home
kept its own directories, and then replaced them. The next `get` sent packets straight to the stranger, and never connected. A home whose
saved list was damaged did the same.

**Cause.** The fix for [a corrected network file](home_ignores_a_corrected_network_file.md) took equal keys for proof. Keys are public, and nobody
signs the addresses.

**Fix.** An invitation never changes a home's file without `--leave-network`. A file that the user names with `--network` may add IPv6
addresses, but never replaces one.

**Test.** `test_an_invitation_that_copies_the_public_keys_gives_a_home_without_a_list_no_address` and
`test_a_named_file_takes_no_address_from_a_home_without_a_list`. They replace a case that required a home to take an invitation's addresses.

**Cost.** A home that has never connected needs `join --leave-network` to follow directories that have all moved.

**Failed attempts.** None.
