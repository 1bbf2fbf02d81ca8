# An invitation from after a directory's replacement was "another network"

**How it showed.** `join` and the page refused such an invitation, and so its catalogues, and suggested leaving the
network. `--network` accepted the same file.

**Cause.** `join` compared whole network files, in four places.

**Fix.** One function, `is_same_network`, decides for `--network` and for invitations: the files must share a majority of
their directories. The home keeps its own file, so an invitation cannot add a directory to it. Only
`join --leave-network` replaces the file. Once a majority has been replaced, both still refuse the new file.

**Test.** `test_an_invitation_from_after_a_replacement_is_accepted_and_replaces_nothing` and
`test_a_daemon_accepts_an_invitation_in_which_one_directory_differs`.

**Cost.** None.

**Failed attempts.** None.
