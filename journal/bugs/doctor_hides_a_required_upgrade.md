# `doctor` blamed the relays or a firewall while the network required an upgrade

**Found by.** An independent tester of the operator's tools.

**How it showed.** With the directories under `--require 9.0.0`, `doctor` advised trying again later and finding more
volunteers. It never mentioned the upgrade.

**Cause.** `doctor` shows none of its node's events, and none of its checks read the list's advice on releases.

**Fix.** A required upgrade is a `problem` of the new check `release`, which replaces the findings on relays and
circuits. A recommended one is a `warning`.

**Test.** `test_the_doctor_says_that_the_network_asks_for_an_upgrade`.

**Cost.** None.
