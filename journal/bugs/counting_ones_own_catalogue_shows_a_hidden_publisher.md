# Counting the seeders of one's own catalogue showed a hidden publisher

**Found by.** An independent tester of the core.

**How it showed.** One relay heard from both the publisher and its reader.

**Cause.** Every catalogue was counted through the downloading side.

**Fix.** One's own hidden catalogue is counted like all that the home seeds, through the seeding side.

**Test.** The case `count` in `tests/client/test_own_links.py`.

**Cost.** None.

**Failed attempts.** None.
