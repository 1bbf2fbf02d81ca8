# Advised commands did not run if the path had an apostrophe or parentheses

**Found by.** An independent tester of the fixes to publishing.

**How it showed.** For an edited folder named `Bob's` or `maps(1920)`, `list` advised a `verify` command that was a syntax error in the shell.

**Cause.** That message quoted only a path with a space, and three others quoted nothing.

**Fix.** Those messages quote the path with `system.quote_for_shell`. A character that cannot be printed is
escaped within `$'…'`. On Windows it uses double quotes, and breaks up a variable's `%NAME%`.

**Still open.** On Windows, PowerShell expands `$name` and probably splits a broken-up `%NAME%`, and a character that cannot be printed
is replaced. No spelling of those is known to suit both PowerShell and cmd. The test checks only the text, and runs neither shell.

**Test.** `test_advice_that_names_a_folder_runs_as_typed`, and `test_windows_advice_has_nothing_that_a_shell_expands`, which is an
expected failure for PowerShell.

**Cost.** None.
