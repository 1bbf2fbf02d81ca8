# A relative path into a kept folder excluded nothing there

**Found by.** A tester of the round.

**How it showed.** In `path_into_a_kept_folder_excludes_nothing_there`, `./private/names.csv` was accepted, and the file went
out.

**Cause.** The fix for `--keep` ignored the working folder if it lay inside a kept one, or if the pattern began with `*`.
`exclude_as_is` ignored whole paths.

**Fix.** Only a pattern that begins with `**` is no path. Whole paths always count.

**Test.** `test_an_exclusion_reaches_a_kept_folder_only_as_a_path_into_it` in `tests/client/test_scope_of_requests.py`.

**Cost.** None.

**Failed attempts.** None.
