"""Lanes on a running network: they stay ready, backup lanes take over, and a peer cannot break them."""

import pytest

from lab import MBIT
from lab.rigs.lanes import lasting_middles
from lab.rigs.rendezvous import Downloader, Seeder, machine_of, uri_for
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import Original, World
from lanternfish.directory import Side
from lanternfish.directory.client.lanes import LANE_STAYS_WARM_S
from lanternfish.host import no_op_callback
from lanternfish.onion import CloseReason
from lanternfish.relay.admission import CircuitRefusal
from lanternfish.rendezvous.service import announcer
from lanternfish.rendezvous.service.intro_circuits import SHARED_LANE_TOLERATED_S


def seeded(seed: int):
    world = World(seed, ROUGH_WITHOUT_JITTER, relays=24)
    seeder = Seeder(world)
    offer = seeder.offer()
    world.sim.run_until(lambda: seeder.findable)
    world.sim.run(3)
    return world, seeder, offer


def warm_guards(world, seeder):
    now = world.sim.now
    return [guard for guard, lane in seeder.circuits.paths.lanes_in_use(now) if lane.is_warm(now)]


def test_an_idle_seeder_keeps_every_lane_warm(monkeypatch):
    monkeypatch.setattr(announcer, "MIN_REANNOUNCE_INTERVAL_S", 3600)
    world, seeder, _ = seeded(1)
    world.sim.run(LANE_STAYS_WARM_S + 10)
    assert len(warm_guards(world, seeder)) == 3


@pytest.mark.parametrize("harm", ["dead", "flooded"])
@pytest.mark.parametrize("seed", [1, 2])
def test_backup_lanes_replace_all_three_failed_middles_without_choosing_new_relays(seed, harm):
    world, seeder, offer = seeded(seed)
    paths, sim = seeder.circuits.paths, world.sim
    guards, drawn = paths.refresh_guards(sim.now), dict(paths._lane_middles)
    for middle in lasting_middles(paths, sim.now):
        machine = machine_of(world, middle.id)
        if harm == "dead":
            machine.cut()
        else:
            machine.node.circuit_table._admission.admit_or_refuse = lambda *_: CircuitRefusal.PROCESSOR
    seeder.offer(uri_for("another"))  # Gives the seeder circuits to build.
    sim.run_until(lambda: set(warm_guards(world, seeder)) - set(guards), 12)
    assert all(drawn[id].id == middle.id for id, middle in paths._lane_middles.items())
    Downloader(world).search().reach(offer.key, timeout=60)


def test_failures_that_a_peer_causes_do_not_activate_a_backup_lane():
    world, seeder, _ = seeded(3)
    circuits, sim = seeder.circuits, world.sim
    guards = circuits.paths.refresh_guards(sim.now)
    for _ in range(40):
        path = circuits.paths.path_to_rendezvous(guards[0], sim.now, circuits.circuits_per_relay)
        circuit = circuits.build(
            path, b"", sim.now, on_open=no_op_callback, on_cell=no_op_callback, on_close=no_op_callback
        )
        # This happens when a last hop's DESTROY overtakes its CREATED.
        circuit._fail(CloseReason.UNREACHABLE, 1, sim.now)
        sim.run(0.5)
        assert circuits.paths.refresh_guards(sim.now) == guards


def test_refusals_do_not_make_a_seeder_test_its_lanes_more_and_more():
    world, seeder, _ = seeded(3)
    paths, sim = seeder.circuits.paths, world.sim
    tested_at = set()
    for _ in range(100):
        guard, lane = paths.lanes_in_use(sim.now)[0]
        paths.on_failure_beyond_guard(guard, sim.now)
        sim.run(0.3)
        tested_at.add(lane.tested_at)
    assert 5 <= len(tested_at) <= 12


def test_new_connections_avoid_a_lane_whose_middle_has_become_slow():
    world = World(1, ROUGH_WITHOUT_JITTER, relays=24)
    film = Original.make("film", [12_000_000])
    seeder = world.seeder(film, up=4 * MBIT)
    world.settle()
    sim, circuits = world.sim, seeder.machine.node.circuit_manager(Side.SEED)
    slow = lasting_middles(circuits.paths, sim.now)[0]
    world.downloader(film, circuits=6)
    sim.run(8)
    machine_of(world, slow.id).up.rate = 0.4 * MBIT
    sim.run(8)
    assert all(
        circuits.paths.path_to_rendezvous(slow, sim.now, circuits.circuits_per_relay)[1].id != slow.id
        for _ in range(20)
    )


def test_a_seeder_does_not_answer_along_a_lane_where_a_build_has_stalled():
    world, seeder, _ = seeded(1)
    circuits, sim = seeder.circuits, world.sim
    stalled, *others = circuits.paths.refresh_guards(sim.now)
    circuits.circuits_per_relay.update({guard.id: 20 for guard in others})
    path = circuits.paths.path_from_guard(stalled, sim.now)
    machine_of(world, path[1].id).pause()
    circuits.build(
        path, b"", sim.now, on_open=no_op_callback, on_cell=no_op_callback, on_close=no_op_callback
    )
    assert seeder.listener._path_to(path[2], sim.now)[0] == stalled
    sim.run(1.5)
    assert seeder.listener._path_to(path[2], sim.now)[0] in others


def test_a_broken_introduction_circuit_returns_to_its_lane_only_after_a_while():
    def lanes() -> set[bytes]:
        return {member.circuit.path[0].id for member in members if member.circuit}

    for seed in range(1, 20):  # In so small a network, the three circuits often share a relay.
        world, _, offer = seeded(seed)
        members = offer._intro_circuits._members
        if len({relay.id for member in members for relay in member.circuit.path}) == 9:
            break
    assert len(before := lanes()) == 3
    members[0].circuit.abort(CloseReason.DESTROYED, world.sim.now)
    world.sim.run_until(lambda: members[0].is_open, 5)
    assert len(lanes()) == 2
    world.sim.run(SHARED_LANE_TOLERATED_S + 5)
    assert lanes() == before
    assert all(member.is_open for member in members)
