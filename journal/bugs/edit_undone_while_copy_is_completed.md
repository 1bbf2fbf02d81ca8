# A download undid an edit of a file that was there before it

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `edit_undone_while_copy_is_completed`, a reader corrected a file while `get` completed the folder
around it, and the correction was undone.

**Cause.** Dates were recorded only when the download was saved. Until then, an edit of the same size looked like rot.

**Fix.** A file's date is recorded when the download adopts it.

**Test.** In `tests/store/test_place.py`: `test_an_edit_of_an_adopted_file_is_not_taken_for_rot`.

**Cost.** None.
