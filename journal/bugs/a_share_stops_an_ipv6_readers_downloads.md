# A share stopped the downloads of a machine that had only IPv6

**Found by.** An independent tester of the network's core.

**How it showed.** The `download` relays had IPv6, and the `seed` relays had not. After one `share`, the daemon's next download got no byte in 150 s,
and blamed its entry relays. The other way round, a download stopped a share.

**Cause.** [An earlier fix](daemon_started_before_ipv4_never_turns_to_tcp.md) sent every user to IPv4 as soon as any side in use had no guard on IPv6.

**Fix.** A machine that began without a route to IPv4, and has had no answer there, stays on IPv6 while its downloads have guards there.

**Open.** A process has one version of IP for both sides, so two cases remain. Where only `seed` relays have IPv6, a download still stops a share. And a share still stops downloads on
a machine that has, or had, a route to IPv4 on which nothing answers. An independent tester of the fix showed the second on real processes (`a_share_stops_downloads_where_ipv4_has_failed`).

**Test.** `test_a_side_without_ipv6_does_not_stop_the_other_on_a_machine_that_has_only_ipv6` in `tests/directory/test_blocked.py`. Three of its cases are expected failures.

**Cost.** None.

**Failed attempts.** Staying on IPv6 while either side worked there mended the first open case. But [a daemon that had started before its route](seeding_daemon_started_before_ipv4_never_turns_to_tcp.md)
then never turned to TCP, so that part was undone.

**Rejected unbuilt.** Ignoring the `seed` side on every machine would mend the second. But a seeder whose IPv6 came back first after an outage could then serve nobody until its next poll.
