"""How the relays' classes of load shift circuits among a user's own guards and lanes."""

from collections import Counter

import pytest

from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lab.rigs.rendezvous import Downloader
from lab.world import World
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.client.pinned_loads import LOAD_PENALTY_DECAY_S
from lanternfish.host import no_op_callback
from lanternfish.onion.handshake import MAX_LOAD_CLASS
from lanternfish.rendezvous.client import RendezvousCircuit

RELAYS = [fake_relay(number, capacity=2**22) for number in range(200)]
CIRCUITS = 300


def shares(side, guard_loads, middle_loads=(0, 0, 0), after_s=0.0):
    """Each guard's part of many new circuits, once the relays have given these classes."""
    user = OfflineDirectoryClient(RELAYS)
    paths = PathSelector(user.host, user.directory_client, side)
    guards, busy = paths.refresh_guards(0), Counter()
    for guard, *loads in zip(guards, guard_loads, middle_loads, strict=True):
        paths.on_loads_reported(paths.path_from_guard(guard, 0), (*loads, 0), 0)
    first_hops = Counter()
    for _ in range(CIRCUITS):
        guard, middle, _ = paths.choose_path(after_s, busy=busy)
        first_hops[guard] += 1
        busy.update([guard.id, middle.id] if side is Side.SEED else [guard.id])
    assert set(first_hops) == set(guards)
    return [first_hops[guard] / CIRCUITS for guard in guards]


def test_a_downloaders_loaded_guard_gets_fewer_circuits():
    assert shares(Side.DOWNLOAD, (6, 4, 4)) == pytest.approx([1 / 9, 4 / 9, 4 / 9], abs=0.02)


def test_a_lane_with_a_loaded_middle_gets_fewer_circuits():
    assert shares(Side.SEED, (0, 0, 0), (6, 4, 4)) == pytest.approx([1 / 9, 4 / 9, 4 / 9], abs=0.02)


def test_a_peer_who_counts_circuits_learns_nothing_of_the_classes_of_a_seeders_guards():
    assert shares(Side.SEED, (MAX_LOAD_CLASS, 3, 0), (1, 2, 4)) == shares(Side.SEED, (0, 0, 9), (1, 2, 4))


@pytest.mark.parametrize("honest", [(8, 8), (8, 9), (3, MAX_LOAD_CLASS)])
def test_a_guard_that_claims_to_be_idle_gets_no_more_than_the_best_honest_one(honest):
    liar, best, worst = shares(Side.DOWNLOAD, (0, *honest))
    assert liar == pytest.approx(best, abs=0.03) and liar < 0.5 and worst > 0.05


def test_an_old_class_is_forgotten():
    later = shares(Side.DOWNLOAD, (8, 4, 4), after_s=5 * LOAD_PENALTY_DECAY_S)
    assert later == pytest.approx([1 / 3] * 3, abs=0.02)


def test_the_class_that_a_guard_gives_in_created_moves_the_later_circuits(monkeypatch):
    world = World(1, relays=24)
    sim, user = world.sim, Downloader(world)
    sim.run_until(lambda: user.circuits.paths.refresh_guards(sim.now))
    loaded = user.circuits.paths.refresh_guards(sim.now)[0]
    relay = next(relay for relay in world.relays if relay.address == loaded.address)
    monkeypatch.setattr(relay.node.circuit_table.load, "load_class", lambda now: 8)
    first_hops = Counter()
    for _ in range(60):
        rendezvous = RendezvousCircuit(
            user.host,
            user.circuits,
            sim.now,
            seed_side=False,
            on_ready=no_op_callback,
            on_failed=no_op_callback,
        )
        first_hops[rendezvous.circuit.path[0]] += 1
        sim.run(0.5)
    assert 1 <= first_hops[loaded] <= 6
