# After a restore, two collections' lasting links changed places

**Found by.** An independent tester of the core.

**How it showed.** Two folders named `photos` were first published after the backup. Once the restored home had published them
again, a cited link saved the other one, with status 0.

**Cause.** Only the home's own last edition said who had which name.

**Fix.** The record beside the home has each listed collection's place and names. A restored home takes them on, and counts the
collections that it does not know as retired ones, which are matched by their paths. Without the record, it knows only the
backup's names. So a lasting link also has its collection's random id, and is refused where that differs. `--cite-as` with the whole
link restores it ([takedowns](../takedowns.md)).

A link of an earlier release has no id. So a home that may lack its catalogue's history marks each entry to which it gives a name by itself, with `needs_id`. Such a link is
then refused, and its reader is given the entry's own. `--cite-as`, or an export, clears the mark
(`test_a_link_without_an_id_leads_to_no_namesake_that_a_new_computer_has_listed` in `tests/client/test_citing.py`). Entries that 0.4.0 has named have no mark.

**Test.** `test_a_restored_home_gives_no_later_collections_lasting_link_to_another` in `tests/client/test_scope_of_requests.py`, and
`test_a_home_that_is_restored_without_its_record_swaps_no_lasting_links` in `tests/client/test_takedowns.py`.

**Cost.** The record has one more entry for each collection. A catalogue's entry has one more optional field.

**Failed attempts.** None.
