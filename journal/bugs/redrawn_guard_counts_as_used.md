# A guard that was drawn again counted as one through which the home had seeded

**Found by.** The project's slow tests.

**How it showed.** In a network with four `seed` relays, `get --seed` waited for good after the list had shrunk and grown again.

**Cause.** The record that a guard is unused names its term, and a new draw began another. That was harmless while a download
could fall back on a used guard.

**Fix.** The record follows the guard into its new term.

**Test.** The case `get --seed` in `tests/promises/test_shrunken_list.py`.

**Cost.** None.

**Failed attempts.** None.
