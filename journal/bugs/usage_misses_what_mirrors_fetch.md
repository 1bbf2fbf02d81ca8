# What a mirror fetches together is not counted

**Found by.** The independent review of a58953ad.

**How it showed.** After a mirror had fetched 32 small collections, each had no downloads.

**Cause.** The anthology's seeding is credited to no collection.

**Fix.** The anthology credits each piece that it serves to the collection that the piece is.

**Test.** `test_what_a_mirror_fetches_together_is_counted` in `tests/client/test_citing.py`.

**Cost.** None.

**Failed attempts.** None.
