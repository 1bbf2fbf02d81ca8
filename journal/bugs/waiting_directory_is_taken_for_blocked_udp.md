# A newcomer took directories that held back their list for blocked UDP

**Found by.** An independent tester of the fixes to the directories.

**How it showed.** After an outage, two of three directories were back, and the relays were not. A newcomer had links to both, but `get` said that the
network probably blocks UDP and that waiting would not help. `doctor` said that no directory accepts a link.

**Cause.** A directory [does not answer](damaged_colleague_confirms_a_restored_directory.md) until it knows that its list is up to date. The newcomer
counted only answers and recent cells as signs of life, and an idle link carries a cell only every 25 s.

**Fix.** Until its first answer, a newcomer pings the directories with each repeated request. A cell within the last ten seconds proves that UDP works
(`is_kept_waiting` in `directory/client/client.py`), and [it goes on pinging between rounds](waiting_newcomer_never_backs_off.md).
Commands and `doctor` say what the directory is waiting for.

**Test.** `test_a_newcomer_is_not_told_that_udp_is_blocked_while_the_directories_hold_back_their_list` and
`test_a_newcomer_is_told_of_a_block_within_20_seconds_however_long_it_has_been_kept_waiting`.

**Cost.** A newcomer that is kept waiting sends one more cell with each repeated request, and a ping every five seconds between rounds. No format changed.

**Failed attempts.** The first fix took any open link as proof, so a block that began during the wait was reported after up to 162 s, against the 20 s of P18
(`block_during_a_wait_for_the_list_is_told_late`). Limiting the backoff alone still took up to 47 s, because each false alarm doubles a link's ping timeout.
