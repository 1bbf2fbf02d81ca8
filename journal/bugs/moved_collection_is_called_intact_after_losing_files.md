# A collection that lost files in a move was called intact

**Found by.** An independent tester of the operator's tools.

**How it showed.** A copy to a new disk lost one file and truncated another. Its owner published from there, was told nothing, and
`verify` passed.

**Cause.** The description and the rules followed a moved collection, but its baseline did not.

**Fix.** A path that has no baseline begins with that of the published collection which it continues. A bare `share` has no such
match, so its new path still begins afresh.

**Test.** `test_a_published_collection_takes_its_record_along_when_it_moves` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
