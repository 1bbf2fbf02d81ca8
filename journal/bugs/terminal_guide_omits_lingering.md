# The terminal guide's daemon stopped at logout

**Found by.** The independent review of e2e0ed49.

**How it showed.** Found by reading. A user's systemd services stop when the user logs out, and do not start at boot.

**Cause.** The guide did not mention `loginctl enable-linger`.

**Fix.** The guide gives that command, and says why.

**Test.** `test_a_guide_that_starts_a_user_service_keeps_it_running_after_logout` in `tests/test_documents.py`.

**Cost.** None.

**Failed attempts.** None.
