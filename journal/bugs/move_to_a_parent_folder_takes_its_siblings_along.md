# A move to a collection's parent folder later took all its siblings offline

**Found by.** A tester of the page.

**How it showed.** **It has moved…** accepted the parent folder. Correcting that moved the record of every collection in the folder.

**Cause.** A move takes along whatever lies inside the old path, and nothing asked whether those collections had gone anywhere.

**Fix.** A move to a folder above the old place is refused if another collection is there. When a collection moves, one inside it stays if it is still
in its place, and is not in the new one.

**Test.** The last two tests in `tests/client/test_moved_collections.py`.

**Cost.** Two `stat` calls for each inner collection.

**Failed attempts.** None.
