# Getting a lasting link reports a false `saved`

**Found by.** The independent review of a58953ad.

**How it showed.** The event came before any of the collection, and named a temporary file.

**Cause.** The events of the catalogue's own download are printed.

**Fix.** Open.

**Test.** An expected failure in `tests/cli/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
