# Advised commands did not run if the path had an apostrophe or parentheses

**Found by.** An independent tester of the fixes to publishing.

**How it showed.** For an edited folder named `Bob's` or `maps(1920)`, `list` advised a `verify` command that was a syntax error in the shell.

**Cause.** That message quoted only a path with a space, and three others quoted nothing.

**Fix.** Those messages quote the path with `system.quote_for_shell`. On Windows it uses double quotes, within which `%NAME%`, or `$name`
in PowerShell, is still expanded. A character that cannot be printed is still replaced.

**Test.** `test_advice_that_names_a_folder_runs_as_typed`.

**Cost.** None.
