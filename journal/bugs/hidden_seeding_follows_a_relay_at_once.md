# A home seeded hidden as soon as its relay had stopped

**Found by.** A review of the open bugs.

**How it showed.** By reading. Lists still showed the address, so anybody could flood that line and see whether the hidden seeder faltered.

**Cause.** Only a relay that was running, or wanted, counted.

**Fix.** A relay that has saved a list has shown its address to the directories. Its home then seeds nothing hidden until its owner deletes the
relay's database, as the refusal says to do once the address has changed. The database is the mark, so that the homes of earlier releases have it too.
A relay that ran before the home's first hidden link does not count, so no upgrade stops a hidden seeder.

Another home on the same machine or line is still not seen.

**Test.** `test_a_home_whose_relay_has_joined_a_network_seeds_hidden_only_on_its_owners_word` in `tests/library/test_relay_beside_seeding.py`.

**Cost.** One more step for a former volunteer. Deleting the database keeps the relay's key.

**Failed attempts.** Two were rejected unbuilt. Waiting until lists have dropped the relay protects nothing, since an attacker keeps old ones. Looking
for the machine's own addresses in the list would miss nearly every home, which is behind a router and never learns its public address.
