# A seeding download stopped for good on a list with one relay

**Found by.** The independent check of the promises.

**How it showed.** In a storm, `get --seed` adopted a list with a single seed relay, and never asked for another list.

**Cause.** A node whose seeding guards were all claimed by a download contacted nobody. That included a node whose own
download had no guard either, and which only a newer list could have helped.

**Fix.** A node that is downloading always asks for lists, from the authorities if it has no guard.

**Test.** `tests/promises/test_shrunken_list.py`.

**Cost.** None.
