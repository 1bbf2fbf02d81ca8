# A relay that started before its IPv4 route asked for the list only over IPv6

**Found by.** An independent tester of the operator's tools.

**How it showed.** A relay started when its machine had an IPv6 route, but no IPv4 lease yet. Its IPv6 carried no UDP. The directories listed it, but
it never got a list or said `ready`.

**Cause.** Every command chose its IP version once, from the routes at its start. Only a user ever tries the other version.

**Fix.** Relays and directories always use the directories' first addresses, as their registration already did.

**Test.** `test_only_a_user_takes_a_missing_ipv4_route_for_lasting`.

**Cost.** None.

**Failed attempts.** None.
