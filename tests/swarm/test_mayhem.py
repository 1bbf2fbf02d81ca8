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

FAULTS_END = 40.0
MAX_FAULT = 30.0
TIME_TO_FINISH = 150.0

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


@pytest.mark.parametrize("seed", SEEDS)
def test_every_download_finishes_and_is_right(seed):
    check_downloads(Mayhem(seed))


@pytest.mark.parametrize("seed", SEEDS)
def test_every_download_finishes_and_is_right_on_links_that_reorder(seed):
    check_downloads(Mayhem(seed, reorder=0.25, max_hold=(0.02, 0.2, 1.0)[seed % 3]))


def check_downloads(mayhem: Mayhem) -> None:
    sim = mayhem.world.sim
    sim.run(FAULTS_END + MAX_FAULT)
    sim.run_until(lambda: all(reader.saved_at for reader in mayhem.readers), TIME_TO_FINISH, step=0.5)
    for reader in mayhem.readers:
        reader.check(whole=True)
        assert not reader.machine.reported("failed")
        assert not reader.machine.host.drops["lying seeder"]
