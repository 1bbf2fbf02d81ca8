# One absent catalogue stopped every search in Python

**Found by.** An independent tester of the clients.

**How it showed.** With one archive of its invitation offline, `search()` waited for ever, or raised `Refused`.

**Cause.** It required every catalogue that had never arrived to be fetched first.

**Fix.** If any catalogue is held, a search waits once for the others, for 30 s, and then warns and goes on.

**Test.** `tests/cli/test_absent_catalogue.py`.

**Cost.** None.

**Failed attempts.** None.
