"""How a download divides its weight among its connections, and what reaches the relays and the peer."""

import math
from itertools import pairwise
from unittest.mock import patch

import pytest

from lab import MBIT
from lab.world import Original, World
from lanternfish.onion.layers import MAX_DEFERENCE
from lanternfish.swarm.download.weight import (
    LEAST_WEIGHT,
    MIN_CHUNKS_PER_S,
    ConnectionWeight,
    share_out,
)
from lanternfish.swarm.upload.connection import UploadConnection

IDLE, FULL = 0, 6  # At that class, a full relay gives 64 chunks a second.


def settle(*paths: tuple[list[int], float], mean_weight: float = 1) -> list[float]:
    """Returns the weights of connections with these classes, and these rates at full weight."""
    weights = {ConnectionWeight(): path for path in paths}
    for _ in range(100):
        for weight, (weight.loads, _) in weights.items():
            weight.follow(10_000, 0.3)
        share_out(mean_weight, {each: rate * each.felt for each, (_, rate) in weights.items()}, 0.3)
    return [weight.wanted for weight in weights]


def test_a_path_through_one_full_relay_outweighs_an_equally_fast_one_through_three():
    cheap, dear = settle(([FULL, IDLE, IDLE], 64), ([FULL] * 3, 64))
    assert (cheap, dear) == pytest.approx((1, LEAST_WEIGHT), rel=0.05)


def test_equal_paths_share_the_claim_equally():
    assert settle(*[([FULL] * 3, 64)] * 3, mean_weight=0.5) == pytest.approx([0.5] * 3, rel=0.01)


def test_relays_that_claim_to_be_idle_attract_no_weight_to_a_slow_path():
    honest, lying = settle(([FULL] * 3, 64), ([IDLE] * 3, 15))
    assert lying < 0.7 < honest


def test_no_connection_gives_way_until_it_crawls():
    assert settle(([IDLE] * 3, 500), ([9] * 3, 20))[1] * 20 == pytest.approx(MIN_CHUNKS_PER_S)
    assert settle(([15] * 3, 1), ([12] * 3, 1.5)) == [1] * 2


def test_without_a_claim_nothing_gives_way():
    assert settle(([IDLE] * 3, 500), ([FULL] * 3, 64), mean_weight=math.inf) == [1] * 2


def test_all_five_relays_heed_the_weight_and_the_peer_hears_no_guards_load():
    world, film = World(1, relays=12), Original.make("film", [20_000_000])
    tables = {relay.address: relay.node.circuit_table for relay in world.relays}
    for load, table in enumerate(tables.values(), 1):
        table.load.load_class = lambda now, load=load: load
    world.seeder(film)
    world.settle()
    with (
        patch(
            "lanternfish.swarm.upload.seeding.UploadConnection", collecting(UploadConnection, uploads := [])
        ),
        patch.object(ConnectionWeight, "deference", 2),
    ):
        reader = world.downloader(film)
        world.sim.run_until(lambda: reader.verified > 6_000_000, 60)
    downloads = reader.download.fetch.pool.connections

    def load_of(relay) -> int:
        return tables[relay.address].load.load_class(0)

    hops = [hop for table in tables.values() for hop in table._admission.hops if hop._cells > 500]
    assert len(hops) >= 6
    assert {hop._flow_queue.weight for hop in hops} == {0.5}
    for connection in (each for each in downloads if each.delivered > 500):
        _, middle, last = connection.circuit.path
        assert connection.weight.loads[:2] == [load_of(middle), load_of(last)]
        assert connection.weight.loads[2] in {
            load_of(each.circuit.path[1]) for each in uploads if each.circuit.path[2] == last
        }


def collecting(kind, made: list):
    def make(*arguments, **named):
        made.append(kind(*arguments, **named))
        return made[-1]

    return make


def test_a_seeder_follows_its_downloaders_deference_only_slowly_and_within_the_range():
    world, film = World(1), Original.make("film", [20_000_000])
    seeder = world.seeder(film, up=2 * MBIT)
    world.settle()
    with patch.object(ConnectionWeight, "deference", 15):
        world.downloader(film)
        uploads = seeder.machine.node._seeder._connections
        world.sim.run_until(lambda: uploads, 60)
        (first, *_), notes = uploads, []
        for _ in range(10):
            notes.append(first.circuit._sealers[0].note)
            world.sim.run(0.9)
    assert (notes[0], notes[-1]) == (0, MAX_DEFERENCE)
    assert {after - before for before, after in pairwise(notes)} == {0, 1}
