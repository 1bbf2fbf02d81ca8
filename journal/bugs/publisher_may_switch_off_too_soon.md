# "You can switch off now" was said before mirrors had all that the owner had asked for

**Found by.** A tester of mirrors.

**How it showed.** It was said while a correction was still unsigned (`switch_off_is_said_while_a_correction_is_unsigned`), and
before the mirror had the previews or the descriptions (`publisher_may_switch_off_before_mirrors_have_previews`,
`publisher_may_switch_off_before_its_mirror_has_the_descriptions_of_files`). The mirror said `mirrored` as early. Of an empty
edition it was never said (`publisher_who_takes_down_its_last_collection_is_never_told_that_mirrors_have_followed`).

**Cause.** The verdict counted one bit for each collection of whichever edition was being announced. Companions were fetched by
two loops that nothing waited for.

**Fix.** `Desk.describe` is the one answer. A report has a bit for each companion, a collection counts only with its own, and
nothing is safe while an edition or a takedown is unsigned, or before a named mirror has reported. An earlier edition whose seed
is still opening is required too. At the mirror, `MirroredCompanions` holds both kinds, and `mirrored` waits for it.

**Test.** The tests of previews, descriptions, a further edition and an empty one in `tests/client/test_switching_off.py`.

**Cost.** The report's format changes, within protocol 5. Both sentences come later by the time that the previews take, up to a
quarter of the originals'. If nobody has the previews, neither is said, and both ends say why.

**Failed attempts.** None.
