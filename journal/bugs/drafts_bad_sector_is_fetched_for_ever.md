# A draft's sector that stayed bad was fetched again for ever

**Found by.** The author of [the rule for read errors](../read-errors.md), by reading.

**How it showed.** The download said that a piece could not be read, fetched it, and said so again.

**Cause.** A draft was only overwritten in place, which helps only if the disk remaps the sector.

**Fix.** A draft's fetched parts are also kept as spares, as a saved file's are. At the last step, a draft that still cannot be read is copied with
them, and replaced only if the copy matches its root.

**Test.** `test_a_draft_whose_sector_stays_bad_is_copied_and_saved`.

**Cost.** Such a file is read once more, and needs room for a second copy.

**Failed attempts.** None.
