# A large archive became unfindable after four hours

**Found by.** The independent review of e2e0ed49.

**How it showed.** Readers found almost none of a seeder's 3,500 collections four hours after it started, and the
seeder reported no trouble.

**Cause.** The interval between announcements grew with the number of collections, past the four hours for which a
relay keeps a slot. A slot that had once been stored counted as stored for ever.

**Fix.** The interval is at most a third of the longest lifetime, and follows the lifetime that was actually requested.
A slot that is not renewed in time stops counting, so the seeder reports `waiting`, and its status says that it is not
findable. A download that completes and goes on seeding is now watched in the same way.

**Test.** `tests/rendezvous/service/test_renewal.py`.

**Cost.** Above about 900 collections, a seeder announces more than 0.75 times a second: about three times a second for
3,500.
