# One of two simultaneous `files` commands was refused

**Found by.** An independent tester of the clients.

**How it showed.** Two `files LINK` ran at once in one home. One failed, and said that the collection was already being fetched to the home.

**Cause.** `files` is a download that selects nothing. It took the lock of a staging folder in the home, in which it never stored anything.

**Fix.** It uses no folder.

**Test.** `test_two_commands_can_list_the_files_of_one_link_at_once`.

**Cost.** For a collection that was saved into the home folder itself, `files` no longer reads the stored list, and needs a seeder like any other.
