# Packed downloads count as a fraction

**Found by.** The independent review of a58953ad.

**How it showed.** Three whole downloads of text were exported as fewer.

**Cause.** The packed bytes that were sent are divided by the collection's own size.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
