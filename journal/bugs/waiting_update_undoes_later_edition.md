# A waiting update put an older edition over a newer one

**How it showed.** In `waiting_update_undoes_later_edition`, an update to edition 2 waited for its seeder while edition
3 was saved, and then replaced it. In `old_home_undoes_later_update`, a daemon whose home was restored from a backup did
the same.

**Cause.** An update decided which edition it replaced when its manifest arrived, and decided again at each restart.

**Fix.** The edition is recorded with the request. It is compared with the folder's own record under the lock, when the
store is opened and again just before the swap. If they differ, the update fails and changes nothing. Asking again
records the present edition.

**Test.** In `tests/client/test_destinations.py`: `test_a_waiting_update_does_not_undo_a_later_one`.

**Cost.** A stored transfer has one more field, which earlier releases ignore. If two updates wait together and the
older finishes first, the newer must be asked for again.
