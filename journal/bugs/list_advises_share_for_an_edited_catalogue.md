# `list` gave advice that did not mend an edited collection

**Found by.** An independent reader who followed the archivist's guide.

**How it showed.** After a file in a published collection was edited, `list` advised `share`. That made a separate share, and the
edition went on listing the old link. It also advised a plain `verify` to fetch the original, which leaves an edited file alone.

**Cause.** The notice was worded for a share with rot, whoever listed the collection and whatever had changed.

**Fix.** After an edit or a deletion, it advises `verify --repair`, and names `catalogue publish --keep` as well. A tester of that
fix showed that a public home needs `--public` too, and a path with spaces needs quotes (`edit_advice_fails_as_typed`), so the commands have both.

**Test.** `test_the_owner_is_told_which_files_changed_and_how`.

**Cost.** None.
