# An operator's edit of a download kept visitors from that file

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** Visitors got a cut body for it and its small neighbours, although the publisher was online.

**Cause.** The player treats a download's altered piece as an error, so that its owner learns of the damage.

**Fix.** For a visitor, that piece is fetched from the network.

**Test.** `test_the_operators_edit_of_a_download_does_not_keep_visitors_from_the_original` in
`tests/daemon/test_reading_room.py`.

**Cost.** None.

**Failed attempts.** None.
