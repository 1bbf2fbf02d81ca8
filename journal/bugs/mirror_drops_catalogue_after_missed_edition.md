# A mirror said `mirrored`, and offered no edition or an old one

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `mirror_drops_catalogue_after_missed_edition`, a restarted mirror knew of an edition that it could
not fetch, and served none. In `restored_mirror_offers_old_edition`, a mirror with an old home offered edition 1,
although edition 2 was in its folder.

**Cause.** The home kept only the newest pointer, and an edition cannot be offered without its own.

**Fix.** A mirror writes each edition's pointer beside it. At each start it verifies them, and offers the newest intact
edition until a newer one has arrived.

**Test.** `test_a_mirror_offers_the_newest_edition_in_its_folder` in `tests/client/test_other_editions.py`.

**Cost.** One more small file for each edition, and one more read of the catalogue at each start. An existing mirror
gains the file the next time that it seeds its edition.

**Failed attempts.** None.
