# A wrapped lasting link gets another collection

**Found by.** The independent review of a58953ad.

**How it showed.** A link to `maps-1890` that was broken after `maps` saved `maps`, with status 0.

**Cause.** A name in a link has no length, end mark or checksum.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
