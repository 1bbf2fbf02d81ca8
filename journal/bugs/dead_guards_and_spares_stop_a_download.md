# A user whose guards and spares are all dead waits for the next list

**Found by.** The author of [the recovery from dead guards](../dead-guards.md).

**How it showed.** With all twelve gone and no directory, a download stands still, although other relays work.

**Cause.** The limit on spares is what keeps an attacker from steering a user to its own relay.

**Fix.** Open. Nothing is lost, and it goes on when one returns or the list replaces them.

**Test.** `test_a_download_outlives_its_guards_and_all_their_spares` is an expected failure.

**Cost.** None.

**Failed attempts.** None was built. A command that allows a further draw, or advice to use a new home, would be shown just as well to somebody whose
provider has blocked those twelve on purpose.
