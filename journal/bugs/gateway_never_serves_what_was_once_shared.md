# A gateway never serves what its home once shared

**Found by.** The independent review of a58953ad.

**How it showed.** Visitors found the collection, but none of its files arrived.

**Cause.** The player waits for a local seed of any link that the home has issued.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
