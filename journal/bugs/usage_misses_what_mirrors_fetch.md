# What a mirror fetches together is not counted

**Found by.** The independent review of a58953ad.

**How it showed.** After a mirror had fetched 32 small collections, each had no downloads.

**Cause.** The anthology's seeding is credited to no collection.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
