# Sound TIFF scans are shown as garbage

**Found by.** The independent review of a58953ad.

**How it showed.** 26 of 86 valid files were scrambled, blank or turned, without a notice.

**Cause.** The page shows whatever its decoder returns, and reads no orientation.

**Fix.** Open.

**Test.** An expected failure in `tests/cli/test_open_bugs_of_the_page.py`.

**Cost.** None.

**Failed attempts.** None.
