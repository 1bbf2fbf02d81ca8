# An update reused nothing of an unfinished file that had a new header

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** Three quarters of a recording had arrived. The update fetched all of it again.

**Cause.** Only saved files were compared at the shifted offset.

**Fix.** Drafts are too, [except beside their holes](../shifted-files.md).

**Test.** `test_an_unfinished_file_is_reused_after_its_start_has_grown_or_shrunk` in `tests/store/test_unfinished_editions.py`. The test
after it guards the limit.

**Cost.** Such a draft is read twice.

**Failed attempts.** None.
