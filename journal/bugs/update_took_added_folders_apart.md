# An update took the reader's own folders apart

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** An empty folder that the reader had added was gone after an update. A download that had been saved
inside the collection was left in two places by a kill. A disk that was mounted inside went to `replaced` with the earlier
edition, from where its files could not be renamed back.

**Cause.** Added files were moved back one by one, and only the collection's top folder was checked for being a mount.

**Fix.** A folder that neither edition has is moved back whole, in one rename. An update refuses a collection with a mount
anywhere inside it.

**Test.** In `tests/store/test_interrupted_updates.py`: `test_an_update_keeps_an_empty_folder_that_the_reader_added`,
`test_a_download_inside_another_is_never_torn_by_an_update_of_the_outer_one`,
`test_an_update_refuses_a_folder_with_a_disk_mounted_inside`.

**Cost.** An update walks the earlier edition once more, and on systems other than Linux, twice more to look for mounts.
