# A move ended an allowed edition

**Found by.** The independent review of a58953ad.

**How it showed.** In `moving_a_folder_ends_its_allowed_edition`, mirrors stopped serving a cited link, and it could not be
allowed again.

**Cause.** Allowed editions were sought only among the new path's links.

**Fix.** Listed links follow [one match](../one-match.md). A publication names each allowance that lapses.

**Test.** `test_allowed_editions_and_usage_follow_a_collection` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
