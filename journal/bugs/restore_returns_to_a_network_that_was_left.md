# A restored home served its hidden shares on a network that it had left

**Found by.** An independent tester of the operator's tools.

**How it showed.** A home was backed up, and then moved with `join --leave-network`. Once it had been restored to its old place, its daemon served its shares
on the earlier network, without a warning.

**Cause.** Only the home's own `network.toml` recorded the change.

**Fix.** Each `join --leave-network` raises a number in the home's database. A home that has seeded notes that number and the new network, under its folder's name, in
[the file beside it](restored_home_serves_excluded_file_of_a_share.md). A home with a lower number and another network holds its links, pauses its mirrors and seeding
downloads, and refuses every request to seed. That lasts until `join --leave-network` is run with an invitation to either network, which works even if the file cannot be
written.

Open: the restored home still connects to the earlier network, and goes on with its other downloads. Refusing to start was not attempted. A home that has never shared gets no
warning, unless its daemon had mirrored or seeded a download before the move. No fix is possible for that one while it leaves no trace outside its folder, since the restore
replaces everything that it wrote. Nor is a restore noticed without the file beside the home, as in the cases of the bug above, or under a new name if no daemon had seeded
before the backup, or if an earlier release made the move. No fix was attempted for these.

Also open, and caused by this fix: a healthy copy in the same folder, whose daemon has not yet run, looks like a restore under a new name. It refuses to seed each
time that its original moves, until it joins again (`copy_of_a_home_is_refused_when_its_original_moves`, found by an independent tester).
Two attempts to end the later refusals failed, as described below.

**Test.** `test_a_restored_home_seeds_nothing_on_a_network_that_it_has_left`, `test_a_home_on_a_left_network_is_refused_until_it_joins_one` and
`test_a_home_is_not_refused_for_a_network_that_it_has_not_left`. `test_a_restored_reader_is_warned_of_a_network_that_it_has_left` is a strict expected failure, and
`tests/client/test_unnoticed_restores.py` has those for the other open cases.

**Cost.** The file and the settings each have one more optional field, and a home that only mirrors now gets the file when it changes network.

**Failed attempts.** The first fix only held the links, and only while the home looked like a copy. Another tester got a hidden share onto the left network, unwarned, in
three ways: with a command instead of a daemon, after a restart of the daemon, and with a backup from before the first share
(`restored_home_still_shares_on_a_left_network_unwarned`). That fix also compared the digests of whole
network files, and so held a home that had only taken a directory's new address (`restore_is_held_for_a_network_that_was_never_left`).

Two changes each ended all but the first refusal of a healthy copy. Both let a restored home seed on a network that it had left, which is worse, so both were dropped:

- Inherited names were ignored once the record had a move under the home's own name. A backup that was restored where it had once been tried out was then
  not refused (`test_a_backup_that_is_restored_where_it_was_once_tried_out_is_refused`).
- `join --leave-network` replaced the inherited name, as a daemon does. A backup from while the home had had another name, restored under that name, was then
  not refused (`test_a_backup_from_while_the_home_had_another_name_is_refused`).
