# Previews took a mirror over its limit, and were all fetched again for one added picture

**Found by.** A tester of mirrors.

**How it showed.** A mirror that was given `--disk 10MB` stayed at 13 MB. Without a limit, one added picture cost it all of that
collection's previews (`mirror_fetches_all_previews_again_for_one_added_picture`).

**Cause.** Previews were handled only by a mirror without a limit, and apart from its accounts. It deleted the earlier ones before
it fetched the next.

**Fix.** Every mirror keeps previews. Under a limit they get the room that the originals leave, and go when that is needed. The
earlier previews stay until their successors have linked to the unchanged ones.

**Test.** `test_previews_count_towards_the_limit_and_give_way_to_originals` and `test_only_an_added_pictures_previews_are_fetched`
in `tests/client/test_kept_collections.py`.

**Cost.** The previews' folders are renamed once. On a disk without hard links, a collection's earlier previews are stored beside
the new ones while those arrive, uncounted.

**Failed attempts.** None.
