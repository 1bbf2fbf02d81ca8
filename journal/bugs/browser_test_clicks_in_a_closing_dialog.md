# A browser test looked for a button inside a dialog that was closing

**Found by.** CI.

**How it showed.** `test_a_namesake_of_a_known_file_is_shared_once_its_box_is_ticked` timed out, and a submission was refused.

**Cause.** The tests' `click` chose between the dialog and the page once, before it waited.

**Fix.** One locator covers both, and is resolved at each attempt.

**Test.** That test.

**Cost.** None.

**Failed attempts.** None.
