"""Random networks under random faults. `World` raises if a wrong byte is shown or a verified one is lost.

Once the faults are over, every download has an honest source within reach, and must finish.
MAYHEM_SEEDS=0:1000 runs that range instead of the usual few; a failing test's name holds its seed.
"""

import os
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from random import Random

import pytest

from lab import MBIT, Machine, Weather
from lab.world import SHARED, Original, User, World
from lanternfish.swarm.download import ConnectionPool
from tests.swarm.hostile_packers import HONEST_PACKERS, LYING_PACKERS, WASTEFUL_PACKERS
from tests.swarm.hostile_seeders import HostileSeeders, hostile_seeders

FAULTS_END = 40.0
MAX_FAULT = 30.0
TIME_TO_FINISH = 150.0
MAX_SILENCE_AFTER_FAULTS_S = 15

FIRST, LAST = map(int, os.environ.get("MAYHEM_SEEDS", "0:40").split(":"))
SEEDS = [pytest.param(seed, marks=[pytest.mark.slow] * (seed >= 3)) for seed in range(FIRST, LAST)]

Action = Callable[[], object]


class Mayhem:
    def __init__(self, seed: int, **reordering: float) -> None:
        self.random = random = Random(seed)
        garble = random.choice([0, 0, 0.03])
        weather = Weather(
            rtt=(0.08, 0.3), loss=(0.01, 0.05), burst=random.choice([1, 3]), garble=garble, duplicate=garble
        )
        self.world = world = World(seed, replace(weather, **reordering), relays=random.randint(10, 16))
        small = [random.randint(0, 40_000) for _ in range(random.randint(0, 20))]
        self.original = Original.make("box", [random.randint(1, 3_000_000), *small])
        self.add_packers()
        for _ in range(random.randint(1, 2)):
            world.seeder(self.original, public=random.random() < 0.3, up=random.uniform(0.7, 2) * MBIT)
        rotten = world.seeder(self.original, up=MBIT) if random.random() < 0.3 else None
        world.settle()
        if rotten:
            rotten.disk.rot(SHARED / "box" / next(iter(self.original.files)), 0)
        self.readers = [
            world.downloader(self.original, seed=random.random() < 0.5) for _ in range(random.randint(1, 3))
        ]
        self.hurt: set[Machine] = set()
        for _ in range(random.randint(3, 14)):
            world.sim.after(random.uniform(0, FAULTS_END), self.strike)

    def add_packers(self) -> None:
        """Random bytes are never packed."""

    def strike(self) -> None:
        world, random = self.world, self.random
        machine = random.choice(
            random.choice([world.relays, world.relays, world.authorities, [*world.users]])
        )
        if machine in self.hurt:
            return
        self.hurt.add(machine)
        do, undo = random.choice(self.harms(machine, world.users.get(machine)))
        do()
        world.sim.after(random.uniform(0.5, MAX_FAULT), lambda: (undo(), self.hurt.remove(machine)))

    def harms(self, machine: Machine, user: User | None) -> list[tuple[Action, Action]]:
        rate = machine.up.rate
        harms: list[tuple[Action, Action]] = [
            (machine.kill, machine.restart),
            (machine.pause, machine.resume),
            (machine.cut, machine.heal),
            (partial(setattr, machine.up, "rate", rate / 30), partial(setattr, machine.up, "rate", rate)),
        ]
        if user is None:
            return [*harms, (machine.wipe, machine.restart)]
        harms.append((machine.change_address, lambda: None))
        if user.wanted:
            harms += [
                (partial(self.cut_power, user), machine.restart),
                (partial(self.wipe, user), machine.restart),
                (partial(setattr, user.disk, "full", True), partial(setattr, user.disk, "full", False)),
            ]
        return harms

    def cut_power(self, user: User) -> None:
        user.machine.kill()
        user.disk.cut_power(self.random)
        user.check(whole=user.saved_at is not None)

    @staticmethod
    def wipe(user: User) -> None:
        user.wipe()
        user.saved_at = None


class LongMayhem(Mayhem):
    """The downloads outlast the faults."""

    def add_packers(self) -> None:
        self.original = Original.make("box", [16_000_000])


class PackingMayhem(Mayhem):
    """The files shrink by different amounts, and some seeders pack them differently, wrongly or in vain."""

    def __init__(self, seed: int, seeders: HostileSeeders) -> None:
        self.seeders = seeders
        super().__init__(seed)

    def add_packers(self) -> None:
        random, world = self.random, self.world
        self.original = self.original.packable(random.randint(2, 6), *random.choices(range(9), k=4))
        self.seeders.add(world, self.original, random.choice(HONEST_PACKERS))
        kinds = random.choice(LYING_PACKERS), random.choice(WASTEFUL_PACKERS)
        hostile = [self.seeders.add(world, self.original, kind) for kind in kinds]
        self.hostile_keys = {user.seedings[0].key for user in hostile}
        for machine in world.users:  # Slow seeders make the downloads last into the faults.
            machine.up.rate = random.uniform(0.3, 1) * MBIT


@pytest.mark.parametrize("seed", SEEDS if "MAYHEM_SEEDS" in os.environ else SEEDS[:4])
def test_every_download_finishes_and_is_right_among_hostile_packers(seed, monkeypatch):
    banned, ban = set(), ConnectionPool.ban
    monkeypatch.setattr(
        ConnectionPool, "ban", lambda pool, peer, now: (banned.add(peer.descriptor.key), ban(pool, peer, now))
    )
    with hostile_seeders() as seeders:
        finish_downloads(mayhem := PackingMayhem(seed, seeders))
    assert banned <= mayhem.hostile_keys


@pytest.mark.parametrize("seed", SEEDS)
def test_every_download_finishes_and_is_right(seed):
    check_downloads(Mayhem(seed))


@pytest.mark.parametrize("seed", SEEDS)
def test_every_download_finishes_and_is_right_on_links_that_reorder(seed):
    check_downloads(Mayhem(seed, reorder=0.25, max_hold=(0.02, 0.2, 1.0)[seed % 3]))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(FIRST, LAST)[: None if "MAYHEM_SEEDS" in os.environ else 6])
def test_every_download_is_receiving_soon_after_the_last_fault(seed):
    mayhem = LongMayhem(seed)
    sim = mayhem.world.sim
    sim.run(FAULTS_END)
    sim.run_until(lambda: not mayhem.hurt, MAX_FAULT + 1, step=0.25)

    def received(reader: User) -> int:
        return reader.download.fetch.table.received_chunks if reader.download.fetch else 0

    before = {reader: received(reader) for reader in mayhem.readers}
    sim.run_until(
        lambda: all(one.saved_at or received(one) > before[one] for one in before),
        MAX_SILENCE_AFTER_FAULTS_S,
        step=0.5,
    )


def check_downloads(mayhem: Mayhem) -> None:
    finish_downloads(mayhem)
    assert not any(reader.machine.host.drops["lying seeder"] for reader in mayhem.readers)


def finish_downloads(mayhem: Mayhem) -> None:
    sim = mayhem.world.sim
    sim.run(FAULTS_END + MAX_FAULT)
    sim.run_until(lambda: all(reader.saved_at for reader in mayhem.readers), TIME_TO_FINISH, step=0.5)
    for reader in mayhem.readers:
        reader.check(whole=True)
        assert not reader.machine.reported("failed")
