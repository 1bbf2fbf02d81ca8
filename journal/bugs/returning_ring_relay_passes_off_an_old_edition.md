# A ring relay that had been cut off passed off an old edition as the newest

**Found by.** An independent tester of the core.

**How it showed.** Some relays were cut off during a publication, and others just after it. `catalogue update` succeeded with the
earlier edition.

**Cause.** One whole answer was believed after four seconds. A relay knows that it has restarted, but not that it has been cut
off.

**Fix.** A subscriber or a mirror concludes only once three of the four replicas have answered, since an edition is `published`
once two have it. It gives the others 25 s.

**Test.** `test_an_update_does_not_take_the_word_of_one_replica_that_was_cut_off` in `tests/client/test_restarted_ring.py`.

**Cost.** While two replicas are down, or the network is congested, an update takes 25 s. An outage that lasts longer can still
hide the edition.

**Failed attempts.** At first it asked for all three replicas of a network of three, and waited for 25 s without saying why, as a second tester showed.
