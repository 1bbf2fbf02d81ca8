# A former publisher's home resolves a lasting link to its old edition

**Found by.** The independent review of a58953ad.

**How it showed.** After the archive had moved, the old computer took a replaced edition without a notice.

**Cause.** Both the lookup and the notice are skipped for any catalogue that the home has ever published.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
