# A renamed collection's reader was never told of its new link

**Found by.** An independent tester of the clients.

**How it showed.** A publisher renamed a folder, and kept its lasting link with `--cite-as`. A follower's `get` of the old
link then waited for good, after `catalogue update` too.

**Cause.** Editions were paired only if both the folder's name and the lasting name were the same.

**Fix.** They are paired by the entry's random id ([takedowns](../takedowns.md)), or by the lasting name where either has none.
Failing that, a link is paired with the one entry that allows it as an earlier edition. A folder is one collection whatever it is
cited as, which settles the doubt below.

**Test.** `test_a_reader_is_told_of_a_newer_edition_that_has_changed_one_of_its_names` in `tests/client/test_citing.py`.
`test_a_reader_is_told_of_a_renamed_edition_that_allows_the_earlier_one` follows it.

**Cost.** None.

**Failed attempts.** None was built. Falling back on the folder's name would advise readers of renumbered folders to replace
one collection with another. Naming the old link would lead new readers to withdrawn files, and the old name may have been changed in
order to hide it. A hash of the link avoids both, but the publisher's program cannot tell the two cases apart either: a folder
`current` that gets next year's files and next year's `--cite-as` is another collection.
