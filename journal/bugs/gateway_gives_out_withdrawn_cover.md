# A gateway gave out a withdrawn cover and description

**Found by.** The independent review of a58953ad.

**How it showed.** After `share --exclude cover.jpg --exclude bag-info.txt`, the edition was no longer seeded, but a visitor's
search still returned the picture and the text.

**Cause.** The reading room had its own rule for catalogues, which asked only whether the home's own was public.

**Fix.** [The gate](../one-gate.md) withholds an edition that quotes an excluded file from every audience.

**Test.** `test_an_edition_that_quotes_a_withdrawn_file_is_not_offered` in `tests/daemon/test_reading_room.py`.

**Cost.** Visitors lose the whole of the home's own catalogue until it is published again.

**Failed attempts.** None.
