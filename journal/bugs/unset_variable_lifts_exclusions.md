# An unset variable lifted every exclusion

**Found by.** The independent review of a58953ad.

**How it showed.** In `unset_variable_lifts_exclusions` (K8), `--exclude "$UNSET" --all-new-files` gave out an excluded file.

**Cause.** The empty pattern was the documented way to lift exclusions.

**Fix.** An empty pattern is refused, although the request's other patterns still withdraw their files. Lifting has
`--lift-exclusions`, and `lift_exclusions` in the API.

**Test.** `test_only_its_own_flag_lifts_an_exclusion` in `tests/cli/test_publishing_requests.py`, and
`tests/client/test_scope_of_requests.py`.

**Cost.** Scripts that lift exclusions must use the new flag. Requests gain an optional field.

**Failed attempts.** None.
