# `relay --family` showed a traceback for text that is not UTF-8

**Found by.** The independent review of e2e0ed49.

**How it showed.** A phrase typed in a Latin-1 terminal ended the command with a `UnicodeEncodeError`.

**Cause.** The phrase was encoded only when the relay described itself.

**Fix.** The option refuses such a phrase. Accepting the raw bytes would put the relay in a different family from one
that was given the same phrase in UTF-8.

**Test.** `test_bad_settings_are_refused` in `tests/cli/test_volunteer.py`.

**Cost.** None.

**Failed attempts.** None.
