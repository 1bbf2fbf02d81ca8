# A testing network whose authorities all lose their disks is briefly founded again

**How it showed.** All three authorities of a `--testing` network were wiped and restarted together. For a few seconds they
signed empty lists, which a newcomer would have used, until a relay gave them the real list.

**Cause.** Founding waits half a period for relays to knock. Relays knock after three missed probes, which is three minutes
on a real network, but three whole periods on a testing one.

**Fix.** Open. The new lists have low counters, so no node that holds the real list accepts them, unless it runs an earlier
release. Real networks are not affected.

**Test.** `test_a_testing_network_is_not_founded_again_when_all_its_authorities_lose_their_disks`, an expected failure.

**Cost.** None.

**Failed attempts.** None was built. Waiting long enough would add ten seconds to the start of every testing network.
