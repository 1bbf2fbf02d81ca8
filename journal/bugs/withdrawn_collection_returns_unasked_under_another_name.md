# What had been taken down was published again unasked

**Found by.** A tester of mirrors and takedowns.

**How it showed.** An archive confirmed that a collection would be withdrawn, and renamed its folder. The nightly script listed
every file again. In `ended_edition_is_published_again_unasked`, a file was deleted, its old link was given to `--end-edition`,
the file came back, and the script listed that very link.

**Cause.** Each way of withdrawing recorded something else. `--exclude` recorded content, `--without` made the home ask and
sampled the folder, an answer or `--yes` recorded a path, and `--end-edition` a link.

**Fix.** All of them pass through `taken_back.record`, which marks the collection for good. Whatever a marked collection has ever
given out, and the catalogue does not list now, needs an answer under any name, and so does a new file under one of those names
there. The home then asks about every new file. A link that is ended during a publication also revokes that publication's approval
of its content. [The design](../restrictions.md) has the options.

**Test.** `test_a_withdrawn_collection_returns_under_another_name_only_on_an_answer`,
`test_a_file_of_an_ended_edition_returns_only_on_an_answer` and
`test_an_edition_that_is_ended_during_a_publication_is_not_listed_by_it` in `tests/client/test_restrictions.py`.

**Cost.** After `--yes`, a confirmed withdrawal or `--end-edition`, a script needs `--all-new-files` or `--add` for new files, as
it did after `--without`. A new file is read during the review if it has the size of one that was taken down. The home's format
gains two fields.

**Failed attempts.** None.
