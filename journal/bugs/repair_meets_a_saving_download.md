# A repair fails when a download saves at the same moment

**Seen.** Once, in the storm over updates: a `verify` beside a `get` of the same damaged collection ended without `repaired`. Its
output was not kept, and 44 further runs of that scene all passed.

**Cause, inferred.** Both commands wait for the same seeder, and in half of ten timed runs they ended within 80 ms of each other. The
repair gave up at once if the download held the collection's lock. Holding that lock for 0.2 s gives the same outcome.

**Fix.** A repair waits up to five seconds for the lock. The storm is unchanged.
