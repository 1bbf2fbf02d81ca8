# A newcomer took directories that held back their list for blocked UDP

**Found by.** An independent tester of the fixes to the directories.

**How it showed.** After an outage, two of three directories were back, and the relays were not. A newcomer had links to both, but `get` said that the
network probably blocks UDP and that waiting would not help. `doctor` said that no directory accepts a link.

**Cause.** A directory [does not answer](damaged_colleague_confirms_a_restored_directory.md) until it knows that its list is up to date. The newcomer
counted only answers and recent cells as signs of life, and an idle link carries a cell only every 25 s.

**Fix.** Until its first answer, a newcomer takes an open link to a directory as proof that UDP works (`is_kept_waiting` in `directory/client/client.py`).
Commands and `doctor` say what the directory is waiting for.

**Test.** `test_a_newcomer_is_not_told_that_udp_is_blocked_while_the_directories_hold_back_their_list`.

**Cost.** If a newcomer's line fails between its handshake and its first answer, it is told so only after the link has timed out. In the simulator that took 10 to 33 s
within the first minute of waiting, and 162 s after several minutes, when rounds are two minutes apart. No format changed.

**Failed attempts.** None.
