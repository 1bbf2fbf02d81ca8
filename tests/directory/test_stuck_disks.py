"""A relay or an authority that cannot save new lists steps aside, and returns when its disk does."""

from lab.rigs.directory import directory_client, listing, production_federation
from lanternfish.directory.client.unsaved_lists import STUCK_AFTER_S
from lanternfish.directory.periods import MINUTE


def test_nodes_whose_disks_hang_for_an_hour_step_aside_until_the_disks_answer():
    federation = production_federation(relays=4)
    sim, relay, authority = federation.sim, federation.relays[0], federation.c

    def are_serving():
        return bool(listing(relay, federation.a)), authority.node.status(sim.now)["up_to_date"]

    for machine in relay, authority:
        machine.host.saves_at_once = False  # The simulator never reports the end of a write.
    sim.run(STUCK_AFTER_S)
    assert are_serving() == (True, True)
    sim.run(40 * MINUTE)
    assert are_serving() == (False, False)
    assert directory_client(federation.a).status(sim.now)["age_s"] < 700

    for _ in range(40):
        for machine in relay, authority:
            while machine.host.awaiting_save:
                machine.host.awaiting_save.pop().set(sim.now)
        sim.run(MINUTE)
    assert are_serving() == (True, True)
