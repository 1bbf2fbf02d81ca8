# A former computer signs over an edition that nobody announces

**Found by.** A review of the known limits.

**How it showed.** A second computer takes a collection down, and goes offline. No mirror is online either. The first computer
then publishes unasked, and lists that collection again.

**Cause.** The ring forgets a pointer minutes after its last announcer has gone. The first computer then sees just what the only
publisher of an unmirrored catalogue sees at every start.

**Fix.** Open. The first computer now [needs a quorum](mirror_serves_on_less_than_a_quorum.md), so it hears of any edition that
somebody announces.

**Test.** `test_a_former_computer_does_not_list_again_what_an_unannounced_edition_took_down` in
`tests/client/test_finishing_takedowns.py`, as an expected failure.

**Cost.** None.

**Failed attempts.** None was built. Asking whenever the ring has no pointer would refuse every script that publishes without a
daemon or a mirror. Asking only if the key has been backed up would do that to all careful owners, and miss a copied key. Neither
would end the leak, since the first computer serves its last edition at each start without signing anything. Only a pointer that
the network keeps for weeks can tell the two cases apart.
