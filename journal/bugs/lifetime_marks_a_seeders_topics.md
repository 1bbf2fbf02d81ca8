# The lifetime of its announcements marked all of a seeder's topics

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** It was found by reading. A seeder of 6 to 900 collections asked every ring relay for the same lifetime,
which was one of about 3,600 values. A ring relay could group the topics of one seeder by it, without having any link.

**Cause.** The lifetime is three renewal intervals, and the interval was exactly proportional to the number of slots.

**Fix.** The interval is rounded to 30 s times a power of two, up to 80 minutes, so it has nine values. A ring relay still
learns the rough size of an archive, and sees announcements change together when a seeder restarts.

**Test.** `test_the_interval_does_not_tell_ring_relays_how_many_collections_a_seeder_has` in
`tests/rendezvous/service/test_renewal.py`.

**Cost.** Such a seeder renews up to 41% more often, or waits up to 41% longer between renewals. No format changed.
