# A seeder's own outage ended its downloads from public seeders for good

**Found by.** An independent tester of the network.

**How it showed.** With two `seed` relays, a hidden seeder's line was down for 110 s. The home then counted both as former guards.

**Cause.** [The fix for former guards](download_meets_at_a_former_guard.md) gave up the last unused relay after a minute of silence, with no evidence that the line worked.

**Fix.** That minute begins only once the other guards' failures are confirmed, by an answer from somebody else. Reserves and spares that are tried during an outage still count as used,
since a packet may have reached them.

**Test.** `test_an_outage_of_the_homes_own_line_leaves_a_relay_for_downloads` in `tests/onion/test_seed_guards.py`.

**Cost.** If its other guards and every directory are dead, a share [does not turn to the last relay](seeder_stays_dark_when_its_guard_and_the_directory_die.md).
