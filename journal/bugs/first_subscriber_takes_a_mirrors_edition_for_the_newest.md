# A subscriber took an outdated mirror's edition for the newest

**Found by.** A review of the known limits.

**How it showed.** While the publisher was offline, `catalogue subscribe` fetched an outdated mirror's edition, and said nothing.

**Cause.** The ring holds only what somebody announces, and the update did not ask who that was.

**Fix.** Only a running publisher announces a summons. An update that fetches an edition without hearing one warns that this is
only the newest that a mirror has.

**Test.** `test_a_subscriber_is_told_when_it_has_only_a_mirrors_word` in `tests/client/test_finishing_takedowns.py`.

**Cost.** A warning whenever an edition is fetched from mirrors alone. The reader still cannot get an edition that nobody
announces.

**Failed attempts.** None.
