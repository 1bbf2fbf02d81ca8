"""Destroying circuits after they have opened wins a guard nothing, and does not let a seeder steer a user."""

import pytest

from lab.rigs.rendezvous import Downloader, Seeder
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.onion import circuits
from tests.attackers.side_channels.late_failures import attack


@pytest.mark.parametrize("seed", [1, 2])
def test_a_guard_that_destroys_spares_gets_fewer_and_the_user_is_warned_but_not_herded(seed):
    part, warnings, guards = attack(seed, 0.9)
    assert part < 0.25
    assert (warnings, guards) == (1, 3)


@pytest.mark.parametrize("seed", [1, 2])
def test_destroying_circuits_in_use_moves_nothing_whether_the_guard_or_a_seeder_does_it(seed):
    part, warnings, guards = attack(seed, 0.9, spare=False)
    assert part == pytest.approx(attack(seed, 0).part, abs=0.07)
    assert (warnings, guards) == (0, 3)


@pytest.mark.parametrize("spare", [True, False])
def test_if_cuts_go_unnoticed_the_guard_gets_more(monkeypatch, spare):
    monkeypatch.setattr(circuits, "CLOSED_BY_OTHERS_REASONS", ())
    part, warnings, _ = attack(1, 0.9, spare=spare)
    assert part > 0.55 and not warnings


def test_a_seeder_that_cuts_every_connection_through_one_guard_gets_it_neither_blamed_nor_replaced():
    world = World(1, ROUGH_WITHOUT_JITTER, relays=24)
    sim, seeder, user = world.sim, Seeder(world), Downloader(world)
    seeder.offer()
    sim.run_until(lambda: seeder.findable)
    user.search()
    sim.run_until(lambda: user.peers)
    (descriptor,) = user.peers.values()
    guards = user.circuits.paths.refresh_guards(sim.now)
    held = []
    for number in range(120):
        held.append(user.meet(descriptor, hello=bytes([number])))
        sim.run(0.5)
        for connection in seeder.connections:
            if held[connection.hello[0]].circuit.path[0] == guards[0]:
                connection.circuit.close(sim.now)
        if number >= 20:
            held[number - 20].close(sim.now)
    first_hops = [each.circuit.path[0] for each in held]
    assert set(first_hops) == set(guards) == set(user.circuits.paths.refresh_guards(sim.now))
    assert first_hops[60:].count(guards[0]) / 60 == pytest.approx(1 / 3, abs=0.1)
    assert not user.machine.reported("warning")
