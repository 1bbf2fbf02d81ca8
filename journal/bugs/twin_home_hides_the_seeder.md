# A second copy seeded from the same home hid the first

**How it showed.** With `share` and `get --seed` in one home, or in copies of one home, readers saw only the partial
copy, and that copy could not finish.

**Cause.** A seeder's key depended only on the home and the collection, so the two processes overwrote each other's
slots, and the download took the whole copy for itself.

**Fix.** Each stored copy has its own key. A whole copy's key depends on its path, and lasts across restarts. A copy
that is partial when seeding starts gets a random one. The connection key is derived from the home's secret and the
signing key, so a mirror still recognises every copy from its own home, and does not count it as a witness.

**Test.** `tests/swarm/upload/test_copies.py`.

**Cost.** Every seeder's keys change once, on upgrading. An unfinished download that seeds has new keys after each
restart, and its old descriptor stays until it expires. Two cloned machines with whole copies at the same path still
share a key, and readers reach one of them at a time.
