# The network's own file is refused after two changes of directories

**Found by.** The independent review of a58953ad.

**How it showed.** Every command said that the home was on another network.

**Cause.** The file is compared only with the one that the home first saved.

**Fix.** A file or an invitation is of the home's network if it matches any set of directories in the chain that the home's
signed list has verified. A home that has been off through both changes cannot know that yet, and has to run once without the
file.

**Test.** `test_a_home_knows_its_networks_file_after_any_number_of_changes` in `tests/runtime/test_network_file.py`.

**Cost.** None.

**Failed attempts.** None.

**Open.** An independent tester of the fix showed the refusal in a home that had been off. Only a newer list could tell its network from
another, and the file is checked before any is fetched (`test_a_home_that_was_off_through_two_changes_accepts_the_current_file`).
