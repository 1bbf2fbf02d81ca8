# A Japanese PDF loses its text

**Found by.** The independent review of a58953ad.

**How it showed.** The text was neither drawn nor found, and nothing said so.

**Cause.** The character maps of PDF.js are not shipped.

**Fix.** Open.

**Test.** An expected failure in `tests/cli/test_open_bugs_of_the_page.py`.

**Cost.** None.

**Failed attempts.** None.
