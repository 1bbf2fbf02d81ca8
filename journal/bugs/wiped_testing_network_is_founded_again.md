# A testing network whose authorities all lose their disks is briefly founded again

**How it showed.** All three authorities of a `--testing` network were wiped and restarted together. For a few seconds they
signed empty lists, which a newcomer would have used, until a relay gave them the real list.

**Cause.** Founding waits half a period for relays to knock. Relays knock after three missed probes, which is three minutes
on a real network, but three whole periods on a testing one.

**Fix.** An empty authority that has no relay to ask waits 21 s on a testing network, which is longer than a relay's longest
pause between knocks. One that has admitted a relay asks it for a list, as before, so a new network starts as fast as ever.

One case is open. If a new relay starts together with the wiped authorities, it answers that it has no list, and they sign
a few lists without the other relays. Those have low counters, so no node that holds the real list accepts them, unless it
runs an earlier release. Real networks are not affected, because half of their period is as long as that pause.

**Test.** `test_a_testing_network_is_not_founded_again_when_all_its_authorities_lose_their_disks`, and the two tests after it,
of which the second is an expected failure.

**Cost.** A testing network without a reachable relay signs its first list after 21 s instead of 3 s.

**Failed attempts.** Founding only after some relay had answered kept a network whose only relay is behind a firewall
from ever listing it, and failed eight tests. Waiting the 21 s in every case closes the open case, but the relays of every
testing network were then ready after 27 s instead of 9 to 14 s (seeds 1 to 5). That defeats the purpose of `--testing`.
