# A restored home served its hidden shares on a network that it had left

**Found by.** An independent tester of the operator's tools.

**How it showed.** A home was backed up, and then moved with `join --leave-network`. Once it had been restored to its old place, its daemon served its shares
on the earlier network, without a warning.

**Cause.** Only the home's own `network.toml` recorded the change.

**Fix.** A home that has seeded notes its new network in [the file beside it](restored_home_serves_excluded_file_of_a_share.md). A restored home with
another network holds its links, pauses its mirrors and seeding downloads, and says to join again.

Open: the restored home still connects to the earlier network, and goes on with its other downloads. Refusing to start was not attempted. A home that has never shared or
mirrored gets no warning. No fix is possible for that one while it leaves no trace outside its folder, since the restore replaces everything that it wrote. Nor is a restore
noticed without the file beside the home, as in the cases of the bug above.

**Test.** `test_a_restored_home_seeds_nothing_on_a_network_that_it_has_left`. `test_a_restored_reader_is_warned_of_a_network_that_it_has_left` is the strict
expected failure.

**Cost.** The file has one more optional field, and a home that only mirrors now gets the file when it changes network. If a trial copy in the same folder changes
network, the real home's next restore is held too.

**Failed attempts.** None.
