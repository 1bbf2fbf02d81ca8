# A takedown did not mention the same file in another collection

**Found by.** A tester of mirrors and takedowns.

**How it showed.** A photograph was excluded from one collection with `--keep`, and "Taken down" was said. It went on being given
out among the highlights.

**Cause.** A copy that the same request gives out is spared, for the sake of those who exclude drafts. With `--keep`, that is
every listed collection, and nothing named the copy.

**Fix.** The transaction that takes a link down also looks for its lost content in the other listed collections and shares
(`library/staying_copies.py`). The command, `list`, the page, Python's warning and the next edition's notice name those files.
That covers `--without` and ended editions too.

**Test.** `test_a_takedown_names_the_copy_that_still_goes_out` in `tests/client/test_restrictions.py`.

**Cost.** A takedown whose content is not withdrawn from the whole home reads the record of every link once more.

**Failed attempts.** Stopping the copy was rejected by argument: excluding a folder of drafts would take the final copies down.
