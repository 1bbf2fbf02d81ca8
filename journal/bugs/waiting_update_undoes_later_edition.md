# A waiting update put an older edition over a newer one

**Found by.** The independent review of e2e0ed49.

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

## Gaps in that fix

**How it showed.** After updates from edition 1 to 2 and back to 1, the request of a restored home repeated the first.
An update that e2e0ed49 had stored before its manifest arrived still replaced whichever edition it found.

**Cause.** An edition was identified by its link alone, and a missing record meant "requested now".

**Fix.** An edition's identity includes a hash of the updates that led to it. An update without a record replaces only an
edition that its own home had asked for earlier, and otherwise fails and changes nothing.

**Test.** `test_an_update_is_not_repeated_after_the_earlier_edition_was_brought_back` and
`test_an_update_that_an_earlier_release_stored_replaces_only_this_homes_edition`.

**Cost.** One more small file in an updated download's record. An update that was waiting during the upgrade must be asked
for again if the earlier edition is no longer in the home's list.
