# A seeding daemon that started before IPv4 was up never turned to TCP

**Found by.** An independent tester of the network's fixes.

**How it showed.** Only `seed` relays had IPv6, and UDP was blocked over IPv4. The daemon had a share, and its download got no byte in 140 s.

**Cause.** [The first fix for machines without IPv4](a_share_stops_an_ipv6_readers_downloads.md) stayed on IPv6 while either side worked there, and knew only the route at the start.

**Fix.** A download that has no guard on IPv6 always takes those of IPv4, which TCP may reach.

**Test.** `test_a_seeder_that_started_without_ipv4_takes_download_guards_there_for_tcp` in `tests/directory/test_blocked.py`.

**Cost.** In such a network, a download stops the shares of a machine on which only IPv6 has UDP.

**Failed attempts.** None.
