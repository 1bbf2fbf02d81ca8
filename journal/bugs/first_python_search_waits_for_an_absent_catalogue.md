# A new home's first search still waited for an absent catalogue

**Found by.** An independent tester of the gate.

**How it showed.** One catalogue of the invitation arrived in seconds, but `search()` never returned.

**Cause.** [The first fix](python_search_waits_for_an_absent_catalogue.md) asked whether any catalogue was held only before it
waited.

**Fix.** With several catalogues, the first wait is always the brief one. If none has arrived by its end, the search waits for
them all, as before.

**Test.** `test_a_first_search_does_not_wait_for_every_catalogue` in `tests/cli/test_absent_catalogue.py`.

**Cost.** None.

**Failed attempts.** None.
