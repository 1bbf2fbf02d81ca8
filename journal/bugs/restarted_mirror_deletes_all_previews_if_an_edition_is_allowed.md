# A restarted mirror deleted all its previews if an earlier edition was allowed

**Found by.** A tester of the fixes to mirrors. [The fix of previews](previews_take_a_mirror_over_its_new_disk_limit.md) caused
it, and no release had it.

**How it showed.** With the publisher off, nobody had the previews any more.

**Cause.** A mirror without a limit was taken always to know what it wants, also while it was still looking for the allowed
editions. Until then it wanted no previews.

**Fix.** It knows only once it follows an edition.

**Test.** `test_a_restarted_mirror_keeps_its_previews_although_an_earlier_edition_is_allowed` in
`tests/client/test_kept_collections.py`.

**Cost.** None.

**Failed attempts.** None.
