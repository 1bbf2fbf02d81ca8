# A daemon that started before IPv4 was up never turned to TCP

**Found by.** An independent tester of the network's core.

**How it showed.** The machine had IPv6 a moment before its IPv4 route, UDP was blocked over IPv4, and only a directory had IPv6. A download
waited for good. So would one on a machine whose only way to IPv4 is a proxy.

**Cause.** [A user returned to IPv4 for lack of guards on IPv6](directorys_ipv6_keeps_a_reader_off_tcp.md) only if it had been on IPv4 before.

**Fix.** It does so [unless its downloads have guards on IPv6](a_share_stops_an_ipv6_readers_downloads.md). IPv6 without guards is of no use, whatever the machine's routes were at the start.

**Test.** `test_a_reader_who_starts_without_ipv4_takes_its_guards_there_until_a_relay_has_ipv6` in `tests/directory/test_blocked.py`.

**Cost.** A machine that really has only IPv6, in a network whose relays have none, is told that its guards cannot be reached.
