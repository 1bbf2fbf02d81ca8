# A limited mirror misjudged the room for updates and previews in five ways

**Found by.** A tester of the fixes to mirrors. All were in [the new accounting](../what-a-mirror-holds.md), which no release had.

**How it showed.** It deleted previews while it said that nothing is deleted
(`restored_mirror_deletes_previews_while_it_says_that_nothing_is_deleted`,
`limited_mirror_deletes_the_previews_of_another_homes_mirror`). It found no room for a pruned edition that returned
(`pruned_limited_mirror_never_takes_an_edition_that_returns`), for an update beside an overtaken one
(`kept_collection_never_fits_after_an_edition_overtakes_its_update`), or for one preview among many files
(`limited_mirror_finds_no_room_for_one_preview_among_many_files`). It deleted a copy for an edition that could never fit
(`mirror_deletes_its_copy_for_an_edition_that_can_never_fit`).

**Cause.** Previews did not ask whether deleting was allowed, and were charged for every file of their collection. A pruned copy
was charged for files that it would link. Every draft of a kept collection was protected. An update kept its small size after it
had lost the copy to build on.

**Fix.** Previews obey the same ban as copies, and are charged by their own manifest. What will be linked is not charged. An
overtaken draft may go, on the publisher's proof, if a whole copy stays. Without a base, an update has its whole size.

**Test.** The last five tests of `tests/client/test_kept_collections.py`.

**Cost.** What an overtaken update had fetched is fetched again, if there is no room for both.

**Failed attempts.** None.
