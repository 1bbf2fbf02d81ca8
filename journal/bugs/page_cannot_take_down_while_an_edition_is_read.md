# The page could not take anything down while an edition was being read

**Found by.** A tester of the page.

**How it showed.** While an edition was being read, or was paused before it had been signed, the page had no button for a
takedown. After **Take down now** and **Put back**, it called the collection "Unchanged", although it was still down. A mirror
said "No longer served" of collections whose corrections it served.

**Cause.** The buttons were in the editor, which needs a preview of the next edition. The preview compared only files and
descriptions, and the mirror's notice had only names.

**Fix.** Whenever the editor cannot be shown, the page lists the listed and pending paths from the home's records, each with
**Files** and **Take down now**. The preview counts a collection that is down as changed, and the page says that it stays down
until it is published. A mirror says "the former edition of" a collection that is listed again.

**Test.** `test_the_page_takes_down_while_an_edition_is_pending` in `tests/cli/test_takedowns.py`, and
`test_a_collection_that_is_put_back_is_not_called_unchanged` in `tests/client/test_restrictions.py`.
`test_a_mirror_does_not_call_a_corrected_collection_unserved` is in `tests/client/test_finishing_takedowns.py`.

**Cost.** The API gains `published_paths`.

**Failed attempts.** None.
