# A restored home served its hidden shares on a network that it had left

**Found by.** An independent tester of the operator's tools.

**How it showed.** A home was backed up, and then moved with `join --leave-network`. Once it had been restored to its old place, its daemon served its shares
on the earlier network, without a warning.

**Cause.** Only the home's own `network.toml` recorded the change.

**Fix.** Each `join --leave-network` raises a number in the home's database. A home that has seeded notes that number and the new network, under its folder's name, in
[the file beside it](restored_home_serves_excluded_file_of_a_share.md). A home with a lower number and another network holds its links, pauses its mirrors and seeding
downloads, and refuses every request to seed. That lasts until `join --leave-network` is run with an invitation to either network, which works even if the file cannot be
written.

A restored home now [contacts nobody until its owner confirms it](../restored-homes.md), and shows its network. If a record beside it names
another, it must join one first.

**Test.** `test_a_reader_does_not_return_to_a_network_that_it_has_left` and
`test_a_home_that_has_left_its_network_since_must_join_one_before_it_is_confirmed`.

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
