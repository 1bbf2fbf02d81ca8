# A mirror with `--disk` stopped following its catalogue while most of its room was free

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** After two corrections of a small text, a mirror of 25 MB held 10 MB, reported 81%, and fetched nothing more.

**Cause.** Each edition was charged its whole size, although their common files are hard links.

**Fix.** A file is charged once, to an unlisted edition if it has one, since that is the least likely to be deleted. The copies are measured
again after each deletion, which may have freed less than the copy was charged.

**Test.** `test_editions_that_share_their_files_are_charged_for_them_once` and the test after it, in `tests/client/test_mirror_room.py`.

**Cost.** Each review walks the collections of which there are several editions. A new edition still needs room for its whole size while it
is fetched, as any update does.

**Failed attempts.** None.
