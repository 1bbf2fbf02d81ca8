# A single picture could not be its own cover

**Found by.** A tester of the round.

**How it showed.** In `single_picture_cannot_be_its_own_cover`, the command was refused.

**Cause.** The new check of covers took every collection for a folder.

**Fix.** It also accepts the collection's only file.

**Test.** `test_a_single_picture_may_be_its_own_cover` in `tests/client/test_scope_of_requests.py`.

**Cost.** None.

**Failed attempts.** None.
