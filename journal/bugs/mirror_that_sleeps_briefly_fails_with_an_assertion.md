# A mirror failed with an assertion after a pause of its machine

**Found by.** A tester of mirrors, on real processes.

**How it showed.** A mirror that was fetching a large catalogue's small collections was suspended for 12 s, and then exited with an
`AssertionError`.

**Cause.** The anthology's idle timer ran while collections were awaited, and each waiter kept putting it off. After a pause it could fire
before any of them, and drop the connections that they used.

**Fix.** The timer runs only while nothing is awaited.

**Test.** `test_a_fetcher_outlasts_a_pause_of_its_machine` in `tests/client/test_large_catalogues.py`.

**Cost.** None.

**Failed attempts.** None.
