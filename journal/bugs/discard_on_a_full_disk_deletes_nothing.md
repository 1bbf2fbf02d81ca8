# `remove --discard` reported success on a full disk, and freed nothing

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** One file was saved with `--only`, and the rest of the collection filled the disk. The download left the list, and the
disk stayed full.

**Cause.** The ledger was written before the draft was deleted, which needs room. The task suppressed every error of the discard.

**Fix.** Files are deleted first. If anything fails, or the disk is not mounted, the command fails and says where the data is.

**Test.** `test_discarding_makes_room_before_it_needs_any` in `tests/store/test_unfinished_editions.py`, and
`tests/client/test_discarding.py`.

**Cost.** A `remove` that fails in this way has still removed the transfer, and says so. After a crash between the two steps, a new download
finds the ledger's pieces missing, and fetches them again.

**Failed attempts.** None.
