# After a redaction that kept the size and date, `share` announced the old link

**How it showed.** In `replaced_file_of_same_size_and_date_keeps_old_link`, readers got the unredacted file from a
mirror.

**Cause.** 18396da1 took every such file for a bad copy, so that corruption would not be published, and inverted the
test that said otherwise. The two cases cannot be told apart.

**Fix.** A file that has been replaced by another gets its own hashes again. `share` and `catalogue publish` ask about
it in any home, even with `--all-new-files`, and `verify --accept` still refuses it until it is touched.

Open: a file that is overwritten in place, as `cp -p` does. Its change time cannot be trusted to mean an edit, since
`chmod` alters that too, and asking after rot would stop a restarted `share` from serving its intact files.
`test_a_file_that_was_overwritten_keeping_its_size_and_date_is_asked_about` is the expected failure.

**Test.** `test_a_file_replaced_by_one_of_its_size_and_date_makes_a_new_link` in `tests/library/test_links.py` is
restored, and `tests/client/test_confirming.py` has the question.

**Cost.** After a bad copy to another disk, `share` stops with the question, where it used to warn and serve the old
link. A file that is overwritten in place and keeps its date is still taken for rot, with a warning that says to `touch`
it.

**Failed attempts.** The first version also asked about two files that had swapped names, which stopped
`accept_undoes_edit` in a home with no exclusions.
