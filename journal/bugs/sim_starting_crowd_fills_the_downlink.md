# A starting crowd filled the relays' downlinks

**Found by.** The independent review of e2e0ed49.

**How it showed.** When 2,000 circuits started at once on relays with 50 Mbit/s up and 100 down, quiet circuits gained
277 ms.

**Cause.** Each user had a burst of handshakes to itself, so forty users were admitted almost at once. A connection
sends its first round trip blind, and all those first bursts met in the relays' downlinks, where nothing can reorder
them.

**Fix.** All users who came to a guard in the last 30 s share one rate of new circuits, under which the heaviest is
refused first. Each user's first four circuits are exempt, so nobody can be shut out. Established users are exempt too.
Otherwise a peer could make a hidden seeder build circuits, and watch at which guard the shared limit tightened.

**Test.** `test_two_thousand_circuits_that_start_at_once` in `tests/promises/test_provoked_crowds.py`, and
`test_new_users_share_a_limit_that_spares_their_first_circuits_and_established_users` in
`tests/relay/test_circuit_table.py`.

**Cost.** More of a starting crowd's circuits are refused, with a new reason in the relay's status. The crowd's goodput
in its first 20 s did not fall: 2,700 to 2,900 cells a second, against 2,600. Somebody with several addresses can
estimate how many circuits all of a guard's new users build together. A crowd of established users is not paced, which
is part of [an open bug](bursts_fill_a_relays_downlink.md).

**Failed attempts.** Strict priority alone left 142 to 469 ms, because the queue was not in the scheduler.
