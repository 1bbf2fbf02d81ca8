# A home restored from before its first edition published under a new key

**Found by.** An independent tester of the core.

**How it showed.** `catalogue publish` said `published`, with another link, which no follower had.

**Cause.** The record beside the home named its catalogue, but was heeded only if the backup had an edition.

**Fix.** The home keeps that link, and refuses any other key, as if it had lost its own. Without the record it cannot know.

**Test.** `test_a_home_restored_from_before_its_first_edition_begins_no_other_catalogue` in
`tests/client/test_scope_of_requests.py`.

**Cost.** None.

**Failed attempts.** None.
