# A node held an older list after a power cut or a full disk

**Found by.** The independent review of e2e0ed49.

**How it showed.** In a storm of faults among real processes, four restarted nodes held a list that was 87 to 363 s older
than the one that they had before.

**Cause.** There were three. A list with unchanged contents was saved only once a minute. SQLite's default setting does
not sync the folder after it deletes its journal, so a power cut could undo the last commit. And on a full disk, nothing
was saved at all.

**Fix.** Every list is saved, and commits sync the folder. Two files beside the database reserve room for the list, and
are overwritten in place when the database cannot be written. A starting node verifies both copies and takes the newer.
A command never replaces a later list that another command of its home has saved.

**Test.** `tests/runtime/test_reserve.py`, and `test_a_restarted_node_holds_the_very_list_that_it_last_used`.

**Cost.** One write for each list, and disk space of four times the list's size. A copy-on-write file system,
such as Btrfs, may refuse even an overwrite when it is full.

**Failed attempts.** At first a command moved another's list to the reserve files without comparing the two. A third
command then pushed it out, as did a second one on a full disk (`test_no_number_of_slower_commands_erases_a_newer_list`).
