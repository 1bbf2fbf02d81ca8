# A mirror with `--disk` never got a collection that was corrected while it was fetching it

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** A draft of 0.6 MB was charged 10 MB for good, so its successor never fitted.

**Cause.** An unfinished copy was measured by its manifest, although nobody would ever finish it, and nothing without a seeder was deleted.

**Fix.** An unlisted draft is charged for the sizes of its files. If a listed collection would fit without it, its incomplete files are
deleted, by the function that an update uses. Its complete files stay.

**Test.** `test_a_stranded_draft_makes_way_for_its_successor_and_keeps_its_complete_files` in `tests/client/test_mirror_room.py`.

**Cost.** Without room for both, the deleted pieces are fetched again. Complete files can still leave too little room, as a whole earlier
edition can.

**Failed attempts.** None.
