# Renumbered folders got each other's licences

**Found by.** The independent review of a58953ad.

**How it showed.** In `renumbered_folders_get_each_others_licence`, restricted interviews went out as public domain. They
also got the other folder's `--hidden` and usage, and lost their own exclusions.

**Cause.** Any path that still existed was taken for the same collection.

**Fix.** Everything follows [one match](../one-match.md), by files first.

**Test.** `test_renumbered_folders_keep_their_licences_and_take_over_no_link` in `tests/client/test_moved_collections.py`.

**Cost.** An unclear match stops a script with a question. A move with exclusions is reviewed twice.

**Failed attempts.** None.
