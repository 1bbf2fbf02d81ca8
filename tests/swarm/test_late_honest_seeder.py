"""A random mix of slow, partial, lying, withholding and flapping seeders, and an honest one that is late.

To try more seeds: LATE_SEEDER_SEEDS=0:1000 pytest tests/swarm/test_late_honest_seeder.py -n auto
"""

import os
from functools import cache
from random import Random

import pytest

from lab import MBIT, Weather
from lab.world import Original, World
from tests.swarm.hostile_seeders import Hostile, HostileSeeders

SEEDS = range(*map(int, os.environ.get("LATE_SEEDER_SEEDS", "0:8").split(":")))
MAX_HOSTILE_KEYS = 8
RECEIVING_WITHIN_S = 120
FINISHED_WITHIN_S = 900
FILE_SIZES = {"note": [15_000], "atlas": [1_000_000], "film": [4_000_000], "scans": [10] * 12_000}


@cache
def original(name: str) -> Original:
    return Original.make(name, FILE_SIZES[name])


def random_faults(random: Random) -> dict:
    kinds = {
        "slow": {"gap_s": random.choice([0.15, 1, 15])},
        "lying": {"wrong": random.choice([range(200), range(11, 170), range(3, 4)])},
        "spoiling": {"spoils_manifest": True},
        "withholding": {"withheld_one_in": random.choice([1, 2, 2, 7, 200])},
        "flapping": {"flap_s": random.choice([0.3, 3, 10])},
        "hanging up": {"hangs_up_after_s": random.choice([1, 4, 15])},
    }
    faults = {"claimed_rtt": random.choice([None, 60]), "chatters": random.random() < 0.7}
    faults["withholds_end"] = True  # No download can end without the honest seeder.
    for kind in random.sample(list(kinds), random.randint(1, 3)):
        faults |= kinds[kind]
    return faults


def play(seed: int, hostile: HostileSeeders, circuits: int | None = None) -> tuple[float, float]:
    """Returns how long after the honest seeder became findable it first delivered, and the download ended."""
    random, world = Random(seed), World(seed, Weather(rtt=(0.08, 0.2), loss=0.02))
    sim, wanted, keys_left = (
        world.sim,
        original(random.choice(list(FILE_SIZES))),
        random.randint(1, MAX_HOSTILE_KEYS),
    )
    while keys_left:
        keys = random.randint(1, keys_left)
        keys_left -= keys
        user = hostile.add(
            world, wanted, Hostile.having(**random_faults(random)), keys, random.random() < 0.7
        )
        for seeding in user.seedings if random.random() < 0.25 else []:
            seeding.remove_held_pieces(random.getrandbits(seeding.manifest.piece_count))
            seeding._offer.set_complete(False, sim.now)
    world.settle()
    reader = world.downloader(wanted, circuits=circuits)
    reader.machine.node.set_rate_limits(None, random.choice([None, None, 0.25 * MBIT, 2 * MBIT]))
    sim.run(random.uniform(10, 90))
    honest = world.seeder(wanted, public=random.random() < 0.3)
    world.settle()

    def is_receiving() -> bool:
        connections = reader.download.fetch.pool.connections if reader.download.fetch else []
        key = honest.seedings[0].key
        return any(each.delivered and each.peer.descriptor.key == key for each in connections)

    first = sim.run_until(lambda: reader.saved_at or is_receiving(), RECEIVING_WITHIN_S, step=0.25)
    return first, first + sim.run_until(lambda: reader.saved_at, FINISHED_WITHIN_S, step=1)


@pytest.mark.slow
@pytest.mark.parametrize("seed", SEEDS)
def test_a_download_soon_receives_from_the_honest_seeder_and_finishes(seed, hostile):
    play(seed, hostile)


@pytest.mark.slow
@pytest.mark.parametrize("seed", sorted({*SEEDS, 10}))
def test_so_does_a_download_with_a_fixed_number_of_circuits(seed, hostile):
    play(seed, hostile, circuits=1 + seed % 3 // 2)


@pytest.mark.parametrize("error_s", [0, 365 * 86400])
def test_a_restarted_seeder_is_soon_found_although_its_clock_was_once_ahead(hostile, error_s):
    world, songs = World(5, Weather(rtt=(0.08, 0.3), loss=0.03)), Original.make("songs", [12_000_000, 900])
    sim = world.sim
    for _ in range(2):
        world.seeder(songs, up=0.1 * MBIT)
    for faults in {"wrong": range(200)}, {"wrong": range(200)}, {"gap_s": 1}:
        hostile.add(world, songs, Hostile.having(**faults), public=False)
    honest = world.seeder(songs)
    world.settle()
    sim.run(20)
    honest.machine.kill()
    honest.machine.clock_error = error_s
    honest.machine.restart()
    sim.run(6)
    honest.machine.host.unix_offset -= error_s
    honest.machine.clock_error = 0
    sim.run(220)
    honest.machine.kill()
    reader = world.downloader(songs)
    sim.run(25)
    honest.machine.restart()

    def is_receiving() -> bool:
        connections, key = reader.download.fetch.pool.connections, honest.seedings[0].key
        return any(each.delivered and each.peer.descriptor.key == key for each in connections)

    sim.run_until(is_receiving, RECEIVING_WITHIN_S, step=2)
