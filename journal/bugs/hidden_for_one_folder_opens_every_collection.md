# One folder's flags changed every collection that `--keep` carried over

**Found by.** The independent review of a58953ad.

**How it showed.** In `hidden_for_one_folder_opens_every_collection`, other collections' bins went out. In
`takedown_advice_strips_every_collection`, other collections lost a file and their links. The API did the same.

**Cause.** The command and the library each expanded `--keep` first, and then gave the request's rules to every path.

**Fix.** `interpret_publication` is the one place that reads a request, and `bind_rules` gives its rules to the folders that
it names. A kept folder gets only an exclusion that is a path into it. A request that names no folder may restrict all of
them, and may open none.

**Test.** `test_flags_apply_only_to_the_folder_that_is_named` in `tests/cli/test_publishing_requests.py`, and
`tests/client/test_scope_of_requests.py`.

**Cost.** A script that names one folder, and relies on its `--exclude` for the kept ones, must name those too.

**Failed attempts.** Reading every relative pattern as a path was rejected. From above the holdings, `**/name` would have
reached every collection again.
