# A second copy seeded from the same home hid the first

**Found by.** The independent review of e2e0ed49.

**How it showed.** With `share` and `get --seed` in one home, or in copies of one home, readers saw only the partial
copy, and that copy could not finish.

**Cause.** A seeder's key depended only on the home and the collection, so the two processes overwrote each other's
slots, and the download took the whole copy for itself.

**Fix.** Each stored copy has its own keys, which are new at each start, and its own ring slots. A whole copy's slots
depend on its path, on the identity of the home's folder and on the machine's boot, so they last across restarts but
differ in a copied home or on a cloned machine. A copy that is partial when seeding starts gets random ones.
The connection key is derived from the home's secret and the
signing key, so a mirror still recognises every copy from its own home, and does not count it as a witness.

**Test.** `tests/swarm/upload/test_copies.py`, and the test of instance ids in `tests/system/test_files.py`.

**Cost.** The old descriptor stays until it expires, like that of a seeder that has left, when an unfinished download
restarts, and after a reboot. Systems other than Linux give no boot id, so there the slots depend on the hour in which the
program started, and two clones that start in the same hour share them. Expiry takes 90 s for a few collections,
and four hours for a thousand. A snapshot of a running machine's memory still has the original's slots until it reboots.

**Failed attempts.** At first, a whole copy's key depended only on the home's secret and the path. Two cloned machines
then shared it, and readers reached one of them at a time. Next, systems other than Linux took new slots at every start. A
large archive in a crash loop then filled its topics with dead descriptors: a cold download of 1 MB took 5 s without any, 6 s
with one, 10 s with three and 20 s after 70 restarts. A crash loop now leaves one an hour, and a reboot still leaves one.
