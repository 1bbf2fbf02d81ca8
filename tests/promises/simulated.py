"""The same storm in the simulator: longer outages, worse weather, and a look at the disk before every change.

python -m tests.promises.simulated FIRST_SEED LAST_SEED [RELAYS [RELAYS_BEHIND_NAT]]
"""

import copy
import json
import sqlite3
import sys
from collections import Counter
from dataclasses import replace
from random import Random

from lab import MBIT, Machine, Weather
from lab.memory_disk import MemoryDisk
from lab.world import OUT, Original, User, World
from lanternfish.directory import Side
from lanternfish.host import Event
from lanternfish.store import STAGING_FOLDER
from lanternfish.wire import Address
from tests.promises import bugs
from tests.promises.machines.check_paths import circuits_of
from tests.promises.record import CHECKS, MANY_DATAGRAMS, Part, Record
from tests.promises.storm import Storm, figures, head_start, look, usual_cast
from tests.promises.waiting import WAITING_CHECKS

TIMEOUT = 150  # after the last outage has ended; a whole download takes about 10
SCALE = 0.25  # of users' lines, to save time


def copy_of(disk: MemoryDisk) -> MemoryDisk:
    twins = {id(disk.before): None}
    for database in disk._databases:
        twins[id(database)] = twin = type(database)(":memory:", check_same_thread=False)
        twin.before_commit = lambda: None
        sqlite3.Connection.backup(database, twin)
    return copy.deepcopy(disk, twins)


class Node:
    def __init__(self, stage: "Simulated", part: Part) -> None:
        self.part = part
        self.machine: Machine | None = None
        self.user: User | None = None
        self._stage = stage

    @property
    def running(self) -> bool:
        return self.machine is not None and self.machine.running

    def start(self) -> None:
        self._stage.record.add(self.part.name, "started")
        if self.machine:
            self.machine.restart()
        else:
            self._stage.create(self)
        if self.part.role == "downloader":
            self.user.disk.before = lambda operation, path: look(self._stage, self.part.name)

    def kill(self) -> None:
        self.machine.kill()

    def pause(self, paused: bool) -> None:
        self.machine.pause() if paused else self.machine.resume()

    def cut(self, off: bool) -> None:
        self.machine.is_cut = off

    def hold(self, held: bool) -> None:
        """The storm is never late in virtual time."""

    def copy_disk(self) -> None:
        self._memory = dict(self.machine.memory)
        self._disk = copy_of(self.user.disk) if self.part.role == "downloader" else None

    def harm_disk(self, harm: str, random: Random) -> None:
        if harm in ("old", "empty"):
            self.machine.memory = dict(self._memory) if harm == "old" else {}
            if self._disk:
                self.user.disk = copy_of(self._disk) if harm == "old" else MemoryDisk()
        elif harm == "power":
            self.user.disk.cut_power(random)
        elif harm == "rot":
            stored = self.user.disk.contents(OUT / STAGING_FOLDER)
            if drafts := [path for path, content in stored.items() if "/draft/" in path and content]:
                path = random.choice(drafts)
                self.user.disk.rot(OUT / STAGING_FOLDER / path, random.randrange(len(stored[path])))

    def visible(self) -> dict[str, bytes]:
        return self.user.disk.contents(OUT / "box")


class Simulated:
    def __init__(
        self, cast: list[Part], weather: Weather, sizes: list[int], seed: int, *, is_storm: bool = False
    ) -> None:
        self._box = Original.make("box", sizes)
        self.original = self._box.files
        self.world = World(seed, weather, relays=0)
        self.sim = self.world.sim
        self.record = Record(self.now, (*CHECKS, *WAITING_CHECKS) if is_storm else CHECKS)
        self.record.parts = {part.name: part for part in cast}
        self.record.add("", "original", link=str(self._box.uri))
        self.nodes = {part.name: Node(self, part) for part in cast}
        self._by_machine: dict[Machine, Node] = {}
        self._names: dict[str, str] = {}  # by IP address
        self._seen: set[tuple[Machine, str, int]] = set()
        self._entered: set[tuple[str, str, str]] = set()
        self._counts: Counter[tuple[Machine, str]] = Counter()
        self.sim.listeners[:] = [self._hear]  # the world's own checks are not the ones on trial
        self.sim.taps.append(self._tap)
        for part, machine in zip(self.record.cast("directory"), self.world.authorities, strict=True):
            self._enrol(self.nodes[part.name], machine)
        for roles in ["relay"], ["seeder", "liar"]:
            for part in self.record.cast(*roles):
                self.nodes[part.name].start()
            self.world.settle()

    def now(self) -> float:
        return self.sim.now

    def wait(self, seconds: float) -> None:
        self.sim.run(seconds)
        for node in self.nodes.values():
            if node.part.stays and node.running:
                self._note_first_hops(node)

    def _note_first_hops(self, node: Node) -> None:
        listed = node.machine.node.directory_client.current
        for role, circuit in circuits_of({"downloads": [node.user.download.status(self.now())]}):
            if (key := (node.part.name, role, circuit["relays"][0])) not in self._entered:
                for relay in listed.relays:
                    if relay.id.hex().startswith(circuit["relays"][0]):
                        self._entered.add(key)
                        self.record.add(
                            node.part.name, "entered", role=role, at=self._names[relay.address[0]]
                        )

    def create(self, node: Node) -> None:
        part, world = node.part, self.world
        if part.role == "relay":
            self._enrol(node, world.relay(up=part.up_mbit * MBIT, side=Side(part.side), nat=part.nat))
            return
        line = {"up": part.up_mbit * MBIT * SCALE, "down": part.down_mbit * MBIT * SCALE}
        if part.role in ("seeder", "liar"):
            node.user = world.seeder(self._box, public=part.public, **line)
        elif part.role == "pinger":
            node.user = world.seeder(**line)
            node.user.machine.node.ping(self._box.uri, 1, self.now())
        else:
            wanted = self._box if part.role == "downloader" else Original.make("lost", [1])
            node.user = world.downloader(wanted, seed=part.stays, **line)
            if part.returns:
                node.user.disk.put(OUT / "box", head_start(self.original))
        if part.role == "liar":
            shared_path = node.user.seedings[0]._piece_reader._source
            shared_path.read_piece = lambda piece, read=shared_path.read_piece: bugs.flipped(read(piece))
        self._enrol(node, node.user.machine)

    def _enrol(self, node: Node, machine: Machine) -> None:
        node.machine, self._by_machine[machine], self._names[machine.address[0]] = (
            machine,
            node,
            node.part.name,
        )

    def _tap(self, machine: Machine, address: Address, datagram: bytes, now: float) -> None:
        name, to = self._by_machine[machine].part.name, self._names.get(address[0], "a stranger")
        if (key := (machine, address[0], len(datagram))) not in self._seen:
            self._seen.add(key)
            self.record.add(name, "sent", to=to, size=len(datagram))
        self._counts[machine, to] += 1
        if self._counts[machine, to] % MANY_DATAGRAMS == 0:
            self.record.add(name, "sent_many", to=to)

    def _hear(self, machine: Machine, event: Event) -> None:
        part = self._by_machine[machine].part
        self.record.add(part.name, event["event"], **event)
        if event["event"] == "saved":
            look(self, part.name)
            if not part.stays:
                machine.kill()


def weather_a_storm(seed: int, relays: int = 0, behind_nat: int = 0, **reordering: float) -> Record:
    """By default, the seed chooses how many relays there are. Those `behind_nat` come on top."""
    random = Random(seed)
    mangled = random.choice([0, 0, 0.02])
    weather = Weather((0.08, 0.3), (0.01, 0.05), 0.005, random.choice([1, 3]), mangled, mangled)
    sizes = [random.randint(900_000, 1_500_000), *(random.randint(0, 60_000) for _ in range(12)), 0]
    cast = usual_cast(relays or random.choice([8, 12, 20]), 4, random)
    cast += [
        Part(f"home{n}", "relay", side="seed", nat=("symmetric", "firewall")[n % 2])
        for n in range(behind_nat)
    ]
    stage = Simulated(cast, replace(weather, **reordering), sizes, seed, is_storm=True)
    gap_s, longest_s = random.choice([(0.5, 5), (1, 20), (2, 40), (4, 150)])
    storm = Storm(stage, random, gap_s, longest_s)
    storm.blow(rounds=random.choice([1, 2]))
    while not storm.is_over() and stage.now() < storm.mended_at + TIMEOUT:
        storm.wait(1)
    return stage.record


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        record = weather_a_storm(seed, *map(int, sys.argv[3:]))
        print(json.dumps({"seed": seed} | figures(record)), flush=True)
