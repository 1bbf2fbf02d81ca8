# Some refusals still forgot a takedown

**Found by.** A tester of the round.

**How it showed.** In `refused_takedown_is_still_forgotten`, a mistyped `--csv` or `--set`, a symbolic link, or a later
`--subfolders` undid it.

**Cause.** Two options were checked before the withdrawal, paths were compared as spelled, and a subfolder counted as named.

**Fix.** Those options are read afterwards, real paths are recorded in a second step, and `--subfolders` obeys the record as
`--keep` does. A command line that cannot be parsed at all still does nothing.

**Test.** `test_no_mistake_in_a_command_lets_a_nightly_one_list_what_it_left_out` in
`tests/client/test_scope_of_requests.py`.

**Cost.** None.

**Failed attempts.** None.
