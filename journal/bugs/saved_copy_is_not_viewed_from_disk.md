# One edited file kept the page from showing any file of a saved download

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** After an edit and a restart, the intact files needed a seeder. Showing a download while its folder was renamed emptied
its ledger.

**Cause.** The player opened the store as a download does, which refuses edits and rewrites the ledger.

**Fix.** The player has a reader of its own, `StoredPieces`, which verifies each piece and judges nothing else.

**Test.** `tests/client/test_viewing_saved_copies.py`.

**Cost.** A small file that shares a piece with the edited one still cannot be shown from disk.

**Failed attempts.** None.
