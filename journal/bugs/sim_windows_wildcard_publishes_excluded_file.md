# On Windows, a quoted wildcard excluded only its first match

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `sim_windows_wildcard_publishes_excluded_file`, the other matches became paths to share. `get
--only` was expanded against the working folder in the same way.

**Cause.** Click expands every argument on Windows, where a program cannot see which were quoted.

**Fix.** The command expands wildcards itself, and never in the value of `--exclude`, `--only` or `--without`.

**Test.** `test_a_wildcard_reaches_its_option_whole` in `tests/installed/test_under_wine.py`, and
`tests/cli/test_wildcards.py`.

**Cost.** None.

**Failed attempts.** Turning the expansion off altogether would have broken `share holdings\*` and the guide's `rekey`
command on Windows.
