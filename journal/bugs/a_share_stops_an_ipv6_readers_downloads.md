# A share stopped the downloads of a machine that had only IPv6

**Found by.** An independent tester of the network's core.

**How it showed.** The `download` relays had IPv6, and the `seed` relays had not. After one `share`, the daemon's next download got no byte in 150 s,
and blamed its entry relays. The other way round, a download stopped a share.

**Cause.** [An earlier fix](daemon_started_before_ipv4_never_turns_to_tcp.md) sent every user to IPv4 as soon as any side in use had no guard on IPv6.

**Fix.** A machine that began without a route to IPv4, and has had no answer there, tries IPv4 only if no side in use has guards on IPv6.

**Test.** `test_a_side_without_ipv6_does_not_stop_the_other_on_a_machine_that_has_only_ipv6` in `tests/directory/test_blocked.py`.

**Cost.** If such a machine could reach IPv4 by TCP alone, and only `seed` relays have IPv6, its downloads wait while it shares. A process that began with
IPv4 and has lost it [still needs IPv6 on both sides](directorys_ipv6_keeps_a_reader_off_tcp.md), until it is restarted.

**Failed attempts.** None.
