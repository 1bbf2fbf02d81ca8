"""Crowds of cold readers at three small guards, and readers behind a slow line with a long buffer.

Each scene has the sizes of one that failed with real processes. journal/jams.md compares the two.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from lab.internet import MBIT
from lab.processor import StarvedMachine, metered
from lab.simulator import Machine
from lab.weather import ROUGH
from lab.world import Original, User, World
from lanternfish.directory import Side
from lanternfish.host import Event


class Crowd:
    """Three download guards, six other relays and two public seeders, with the readers of one file."""

    def __init__(self, seed: int, size: int, guard_up: float, guard_down: float) -> None:
        world = self.world = World(seed, ROUGH, relays=0)
        world.sim.kind = StarvedMachine
        self.guards = [world.relay(up=guard_up, down=guard_down, side=Side.DOWNLOAD) for _ in range(3)]
        world.sim.kind = Machine
        for _ in range(6):
            world.relay(side=Side.SEED)
        world.settle()
        self.original = Original.make("recording", [size])
        for _ in range(2):
            world.seeder(self.original, public=True, up=40 * MBIT)
        world.settle()
        first = world.downloader(self.original)
        world.sim.run_until(lambda: first.saved_at, 300, step=0.1)
        first.machine.kill()
        self.readers: list[User] = []
        self.began_at = world.sim.now
        world.sim.listeners.append(self._exit_once_saved)

    @classmethod
    @contextmanager
    def at_narrow_guards(cls, seed: int, size: int = 200_000) -> Iterator["Crowd"]:
        """The guards have lines of 5 Mbit/s each way, and a core each."""
        with metered():
            yield cls(seed, size, 5 * MBIT, 5 * MBIT)

    @classmethod
    @contextmanager
    def at_starved_guards(cls, seed: int, size: int = 200_000, cores: float = 0.04) -> Iterator["Crowd"]:
        """The guards have ample lines, and a small part of a core each."""
        with metered():
            crowd = cls(seed, size, 20 * MBIT, 100 * MBIT)
            for guard in crowd.guards:
                assert isinstance(guard, StarvedMachine)
                guard.cores = cores
            yield crowd

    @property
    def saved(self) -> int:
        return sum(reader.saved_at is not None for reader in self.readers)

    def add_reader(self) -> None:
        self.readers.append(self.world.downloader(self.original))

    def arrive(self, readers: int, seconds: float) -> None:
        for number in range(readers):
            self.world.sim.after(seconds * number / readers, self.add_reader)

    def come_in_turn(self, readers: int, at_a_time: int) -> None:
        """Starts the next reader whenever fewer than `at_a_time` are unsaved."""
        while len(self.readers) < min(readers, self.saved + at_a_time):
            self.add_reader()
        if len(self.readers) < readers:
            self.world.sim.after(0.1, partial(self.come_in_turn, readers, at_a_time))

    def _exit_once_saved(self, machine: Machine, event: Event) -> None:
        """A `get` ends with its download, whereas the simulator's node would stay."""
        if event["event"] == "saved":
            self.world.sim.after(0.2, machine.kill)


def throttled_readers(seed: int, buffer_s: float = 8.0) -> tuple[World, list[User]]:
    """Starts three readers of 1 MB, each with an uplink of 64 kbit/s, in a network that has room."""
    world = World(seed, ROUGH, relays=24)
    tape = Original.make("tape", [1_000_000])
    world.seeder(tape, public=True)
    world.settle()
    readers = [world.downloader(tape, up=0.064 * MBIT, down=2 * MBIT, buffer=buffer_s) for _ in range(3)]
    return world, readers


def relays_contacted(world: World, user: User) -> list[Machine]:
    return [relay for relay in world.relays if relay.address in user.machine._spoke_to]


def blames_udp(user: User) -> bool:
    return any("UDP" in event["cause"] for event in user.machine.reported("waiting"))
