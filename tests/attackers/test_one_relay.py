"""The fifth promise: no single relay sees both ends. `one_relay.py` runs the same check at length."""

import socket
from unittest.mock import patch

import pytest

from lab import MBIT
from lab.rigs.one_relay import audit, without_sides
from lab.rigs.recording import Auditor
from lab.rigs.rendezvous import SimulatedUser
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import SHARED, Original, World
from lanternfish.directory import Side
from lanternfish.onion import SeedGuards
from lanternfish.onion.relay_claims import RelayClaims
from lanternfish.store import SharedPath
from tests.attackers.side_channels.both_addresses import shares

# Without the rule on sides, a run of 30 transfers has two or three breaches on average, and one run in five
# has none. The control therefore averages over more runs, because four can fall short by chance.
SEEDS, CONTROL_SEEDS = range(101, 105), range(101, 117)


@pytest.mark.parametrize(
    ("seed", "transfers"),
    [
        *(pytest.param(seed, 30, marks=[] if seed in SEEDS else pytest.mark.slow) for seed in CONTROL_SEEDS),
        pytest.param(102, 250, marks=pytest.mark.slow),
    ],
)
def test_no_relay_is_next_to_both_ends_or_reads_an_address(seed, transfers):
    found = audit(seed, transfers)
    assert found["channels"] >= transfers and 0 < found["to public seeders"] < found["channels"]
    assert found["next to both ends of anything"] == 0
    assert found["public ends at a guard of the downloader"] == 0 < found["both users known to one relay"]
    assert found["short downloader paths"] == 0
    assert found["addresses read"] == 0


@pytest.mark.parametrize("seed", SEEDS)
def test_the_promise_holds_among_relays_behind_nat_which_are_only_ever_downloaders_middles(seed):
    found = audit(seed, 30, outbound=True)
    assert found["outbound middles of downloaders"] > 10 and found["outbound relays anywhere else"] == 0
    assert found["next to both ends of anything"] == found["public ends at a guard of the downloader"] == 0
    assert found["short downloader paths"] == found["addresses read"] == 0


@pytest.mark.parametrize("seed", SEEDS)
def test_each_checked_run_fails_without_the_sides_rule(seed):
    with without_sides():
        assert audit(seed, 30)["next to both ends of anything"] > 0


@pytest.mark.slow
def test_the_check_fails_without_the_sides_rule():
    with without_sides():
        runs = [audit(seed, 30) for seed in CONTROL_SEEDS]
    assert all(run["next to both ends of anything"] >= run["next to both ends of a channel"] for run in runs)
    assert sum(run["next to both ends of a channel"] for run in runs) >= len(CONTROL_SEEDS)


@pytest.mark.parametrize("spell", [str.encode, socket.inet_aton])
def test_the_check_fails_if_a_user_sends_its_address_along(spell):
    auditor = Auditor()
    with auditor.reading_everything():
        world = World(1, ROUGH_WITHOUT_JITTER, relays=8)
        user = SimulatedUser(world)
        auditor.follow(user.machine)
        circuits = user.node.circuit_manager(Side.DOWNLOAD)
        world.sim.run(3)
        assert not auditor.addresses_were_read()
        for _ in range(10):
            request, ignore = b"\xff" + spell(user.machine.address[0]), lambda *_: None
            path = circuits.paths.choose_path(world.sim.now)
            circuits.build(path, request, world.sim.now, on_open=ignore, on_cell=ignore, on_close=ignore)
        world.sim.run(3)
    assert auditor.addresses_were_read()


def fetch_and_seed(relays: int, seeds_from: float) -> Auditor:
    """From a public seeder. The downloader begins to seed something else part-way, or this from the start."""
    auditor = Auditor()
    with auditor.reading_everything():
        world = World(1, ROUGH_WITHOUT_JITTER, relays=relays)
        for relay in world.relays:
            auditor.recruit(relay)
        talk = Original.make("talk", [2_000_000])
        auditor.follow(world.seeder(talk, public=True, up=MBIT).machine)
        world.settle()
        reader = world.downloader(talk, seed=not seeds_from, circuits=8)
        auditor.follow(reader.machine)
        if seeds_from:
            world.sim.run(seeds_from)
            reader.disk.put(SHARED / "note", {"note": b"note"})
            reader.machine.node.start_seeding(
                SharedPath.open(SHARED / "note", None, disk=reader.disk), world.sim.now
            )
        world.sim.run_until(lambda: reader.saved_at, 120)
    return auditor


@pytest.mark.parametrize("seeds_from", [0, 8])
def test_no_guard_of_a_downloader_carries_a_public_seeders_end(seeds_from):
    assert fetch_and_seed(10, seeds_from).at_a_guard_of_the_downloader() == 0
    with (  # The claims alone must suffice.
        patch.object(SeedGuards, "_avoided", return_value=[]),
        patch.object(SeedGuards, "_barred", return_value=[]),
    ):
        assert fetch_and_seed(10, seeds_from).at_a_guard_of_the_downloader() == 0
        with (
            patch.object(RelayClaims, "is_claimed", return_value=False),
            patch.object(SeedGuards, "is_barred", return_value=False),
        ):
            assert fetch_and_seed(10, seeds_from).at_a_guard_of_the_downloader() > 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="more users both seed and download than there are relays"
)
def test_no_relay_knows_the_addresses_of_two_people_who_both_seed_and_download():
    assert shares(pairs=300)["hidden seeder, and both do both"] == 0


def test_three_relays_suffice_for_a_public_seeder_and_a_downloader_who_seeds():
    auditor = fetch_and_seed(3, 0)
    assert auditor.connections() and auditor.at_a_guard_of_the_downloader() == 0
