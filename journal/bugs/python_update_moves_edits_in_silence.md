# Python's `get` moved an edited file aside without saying so

**Found by.** An independent tester of the clients.

**How it showed.** After `get(link, to, replace="maps")`, a file that the user had edited was in `.lanternfish/replaced`, and
nothing had told the program.

**Cause.** Only a share's notice was passed on.

**Fix.** A download's notice is issued as a `UserWarning` too. At first, a call that was interrupted after the swap still said
nothing. It now warns of whatever the download has reported by the time that the call ends.

**Test.** `test_a_program_is_told_where_an_update_has_put_an_edited_file` and
`test_an_interrupted_update_says_where_it_has_put_an_edited_file`.

**Cost.** A program that turns warnings into errors gets one from such an update, after the edition has been saved.
