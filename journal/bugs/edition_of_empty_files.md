# A catalogue's edition could be a folder of empty files

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A publisher signed a folder of empty files as an edition. Its readers made every file and folder, of
which a manifest can list 150,000, before they refused it. A mirror kept them.

**Cause.** Only the bytes in an edition's files were limited before it was saved.

**Fix.** An edition whose link names a manifest of more than 512 bytes is refused without being fetched
(`client/tasks/subscriber.py`). The manifest of the lone file `catalogue.json` is always smaller.

**Test.** `test_an_edition_of_many_empty_files_is_refused_before_any_is_made`.

**Cost.** None.

**Failed attempts.** None.
