# A gateway hangs after a correction

**Found by.** The independent review of a58953ad.

**How it showed.** For up to an hour, it answered 200 for the ended link, and sent nothing.

**Cause.** It updates catalogues only hourly, and waits for a piece without end.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
