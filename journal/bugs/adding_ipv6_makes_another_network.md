# Directories that added IPv6 addresses became "another network"

**Found by.** An independent tester of the operator's tools.

**How it showed.** A majority of the directories added IPv6 addresses, as the founder's guide describes. Readers who had
joined earlier were then refused the new invitations, and every command that was given the new network file exited with 1.

**Cause.** [`is_same_network`](later_invitation_is_another_network.md) compared the directories' addresses as well as their
keys.

**Fix.** It compares only their keys. The home still keeps its own file, so another file cannot redirect it.

**Test.** `test_a_file_in_which_the_directories_have_added_addresses_names_the_same_network`.

**Cost.** None.

**Failed attempts.** None.
