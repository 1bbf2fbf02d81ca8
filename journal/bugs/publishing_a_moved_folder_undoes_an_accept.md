# Publishing a moved folder undid an acceptance that was made at its new place

**Found by.** An independent tester of the operator's tools.

**How it showed.** `verify` called the accepted edit damaged.

**Cause.** The old place's baseline outranked the new one's, so that a first check after a move could hide no loss.

**Fix.** A baseline notes the files whose changes a person has accepted, and those are not inherited.

**Test.** `test_what_was_accepted_at_a_new_place_stays_accepted_when_a_script_publishes_it` in
`tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
