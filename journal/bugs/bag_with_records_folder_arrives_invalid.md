# A bag with a `.lanternfish` folder in its payload was shared, and arrived invalid

**Found by.** An independent tester of the commands.

**How it showed.** A folder that had been downloaded into was made into a valid bag, and shared with `--hidden`. The reader's
copy lacked seven of its nine files. A bag with an empty payload likewise arrived without its `data` folder.

**Cause.** `.lanternfish` folders and empty folders are never shared, but neither counted as left out.

**Fix.** Both bags are refused, as is any bag that would not be valid without what is left out of it.

**Test.** `test_a_bag_is_refused_if_it_needs_a_folder_that_is_never_shared` in `tests/library/test_selection.py`.

**Cost.** None. A link that such a bag already has is still served.

**Failed attempts.** None.
