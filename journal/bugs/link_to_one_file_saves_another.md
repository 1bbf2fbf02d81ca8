# A link to one file saved others, or everything

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** A link named `plate[12].tif`, which had been removed, and `get` saved `plate1.tif` and `plate2.tif`. `files` of an absent
name exited with 0 (`link_to_an_absent_file_succeeds`). The daemon's `get` dropped the path (`api_get_of_one_file_fetches_everything`).

**Cause.** The command and Python each passed the path on as a pattern, and the daemon did nothing with it.

**Fix.** `with_exact_link` interprets a link's path for all three, as a name without wildcards. `files` fails for an absent name, and
Python's `get` raises the documented `FileNotFoundError`, which is still a `Refused`.

**Test.** `tests/client/test_named_files.py`, and `test_a_link_to_an_absent_file_is_an_error_everywhere` in
`tests/cli/test_given_up_and_absent.py`.

**Cost.** None. The name is stored as a pattern that begins with a slash, which matched nothing before, so requests needed no new field.

**Failed attempts.** None.
