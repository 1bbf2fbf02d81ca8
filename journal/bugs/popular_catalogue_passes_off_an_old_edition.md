# A popular catalogue's update called an old edition the newest

**Found by.** An independent tester of the core.

**How it showed.** With 14 mirrors, ten lookups a second and no fault, 4 of 6 updates succeeded with the earlier edition.

**Cause.** A hot topic's first page is a random sample of three slots, after which a reader left. Any seeder will do for a download,
but most pointers are mirrors' old ones. The sample also counted as a replica's whole answer.

**Fix.** A lookup of pointers reads each relay that it visits to the end, and only that counts as an answer.

**Test.** `test_a_popular_catalogues_newest_pointer_is_found_among_many_old_ones` in `tests/client/test_restarted_ring.py`.

**Cost.** A page for every three announcers at each visit, out of the 100 that a relay sends in a second. By calculation, a catalogue with
64 announcers uses them all at six updates a second. Updates then slow down, and one that has not read its replicas in 25 s passes them over.

**Failed attempts.** None.
