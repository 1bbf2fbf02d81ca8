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
