# A home that was restored without its previews served none, and said nothing

**Found by.** A tester of restores.

**How it showed.** Each request for a thumbnail failed after 30 s. Once mirrors had to hold the previews, new ones could not
finish either (`mirrors_wait_for_good_once_the_publisher_has_lost_its_previews`).

**Cause.** Only a new edition made previews.

**Fix.** A seed that lacks the listed previews makes them again. If they then differ, or there is no room, `list` says to publish
again.

**Test.** `test_neither_end_is_content_before_the_mirror_has_the_previews` in `tests/client/test_switching_off.py`.

**Cost.** The first start after such a restore reads and decodes every picture.

**Failed attempts.** None.
