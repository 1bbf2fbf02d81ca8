# A clock in the wrong time zone hid collections

**Found by.** The independent review of e2e0ed49.

**How it showed.** A seeder whose clock was eight hours out reported `sharing`, and readers were told that nobody was
seeding. A seeder whose clock was corrected by a day was unfindable for up to six minutes.

**Cause.** Positions on the ring took their day from the local clock, which was read every five minutes.

**Fix.** They take it from the clock as corrected by the signed list, and a seeder notices a correction within 5 s. A
clock that is ahead cannot be told from an outage of the directories until a second list arrives. Until then, a seeder
announces for both times, and a reader that finds nobody is told about its clock.

**Test.** `tests/rendezvous/service/test_wrong_clock.py`.

**Cost.** A reader whose clock is hours ahead may wait for the next list. During a long outage of the directories,
seeders announce up to twice as much.
