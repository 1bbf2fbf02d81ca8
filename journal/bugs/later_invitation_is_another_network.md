# An invitation from after a directory's replacement was "another network"

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** `join` and the page refused such an invitation, and so its catalogues, and suggested leaving the
network. `--network` accepted the same file.

**Cause.** `join` compared whole network files, in four places.

**Fix.** One function, `is_same_network`, decides for `--network` and for invitations: the files must share a majority of
their directories. The home keeps its own file, so an invitation cannot add a directory to it. Only
`join --leave-network` replaces the file. Once a majority has been replaced, both still refuse the new file.

The rule at first hid a false invitation. One hostile directory can write one that names itself, an honest directory and a
key of its own, and so holds the majority. Somebody who had joined by it, and then gave `join` the genuine invitation, saw
the genuine fingerprint and "Joined", but stayed on the false network. The two files look just as they would after a
replacement, so `join` and the page now say that the home keeps other directories, and how to take the invitation's.

**Test.** `test_join_says_when_the_home_keeps_directories_that_the_invitation_does_not_name`,
`test_an_invitation_from_after_a_replacement_is_accepted_and_replaces_nothing` and
`test_a_daemon_accepts_an_invitation_in_which_one_directory_differs`.

**Cost.** None.

**Failed attempts.** None.
