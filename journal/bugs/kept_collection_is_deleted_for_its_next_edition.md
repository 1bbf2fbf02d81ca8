# A mirror deleted a collection that it was to keep, to make room for its next edition

**Found by.** A tester of mirrors.

**How it showed.** With `--disk 10MB --keep voices`, one added file made the mirror delete all 6 MB and begin again. The
publisher's disk then died, and the recordings were gone.

**Cause.** What was kept was the newest link that had the name. The held copy became a spare, and a new edition needed room for
its whole size.

**Fix.** What is kept is a collection. `archive/kept.py` follows it by id through renamings, with a note in the mirror's folder,
and none of its copies may go until the listed edition is whole. For any collection, an update is chosen only together with the
copy that it is built on, if both can fit. Under a limit it begins with hard links to the unchanged files, so it needs room only for the rest. See
[what a mirror holds](../what-a-mirror-holds.md).

**Test.** The first three tests of `tests/client/test_kept_collections.py`.

**Cost.** After a renaming, or on a disk without hard links, an update that does not fit beside the old copy now waits for room,
and the collection is not served meanwhile. The mirror's folder has one more note.

**Failed attempts.** None.
