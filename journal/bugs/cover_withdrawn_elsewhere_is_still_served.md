# A photograph that was withdrawn through another share still went out as a cover

**Found by.** An independent tester of the clients.

**How it showed.** Both collections stopped, but new subscribers and the gateway's visitors got the picture.

**Cause.** An edition's quoted files were tested only against their own folder's patterns.

**Fix.** A listing records their content too, which is tested against what the home has withdrawn. An edition that an earlier
release signed lacks this until the next publication.

**Test.** `test_a_cover_that_is_withdrawn_through_another_share_stops_the_edition` in `tests/library/test_gate.py`.

**Cost.** None.

**Failed attempts.** None.
