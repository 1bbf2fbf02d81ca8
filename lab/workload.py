"""Workloads in the format of the yardstick's judge, and the set of nodes that a seed draws from one.

The simulator and the real machines read the same files, and are measured against the same ideal times.
"""

import math
import runpy
import statistics
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any, Literal

import msgspec

from lab.internet import Range, Weather, draw
from lab.simulator import Nat

Role = Literal["directory", "relay", "seeder", "downloader", "idler"]
Harm = Literal["kill", "wipe", "pause", "cut", "throttle"]

AUTHORITIES = 3
IDEAL = Path(__file__).parents[1] / "yardstick" / "ideal.py"


class Links(msgspec.Struct, frozen=True):
    """A workload's ranges of round-trip time and loss between any two nodes."""

    rtt_ms: tuple[float, float] = (80, 300)
    loss_pct: tuple[float, float] = (1, 5)
    jitter_ms: float = 5
    burst: float = 1


class Mangle(msgspec.Struct, frozen=True):
    """The percentages of datagrams that a workload's network corrupts and duplicates."""

    garble_pct: float = 0
    duplicate_pct: float = 0


class Files(msgspec.Struct, frozen=True):
    """A number of files in a test collection, and the range of their sizes."""

    count: int
    bytes: tuple[int, int]


class Collection(msgspec.Struct, frozen=True):
    """A test collection in a workload: its name and its files."""

    name: str
    files: list[Files]


class Group(msgspec.Struct, frozen=True, omit_defaults=True):
    """A number of similar nodes in a workload, with the ranges that their properties are drawn from."""

    count: int
    up_mbit: Range
    down_mbit: Range
    buffer_ms: float = 250
    mtu: float = math.inf  # Packets larger than this are silently dropped.
    nat: Nat = ""  # The kind of NAT that the nodes are behind. This applies only to relays.
    # The collections that each node seeds. This and the next two fields apply only to seeders.
    collections: list[str] = []
    public: bool = False
    corrupt_pct: float = 0
    # The relative probability that a node wants each collection. This and the next three fields apply only to
    # downloaders.
    wants: dict[str, float] = {}
    start_s: Range = 0
    stay: bool = False
    patient: bool = False  # A background download, which must finish but is left out of the ratios.
    publishes: bool = False  # Whether a seeder is the publisher of the mirrors' catalogue.
    disk_bytes: int = 0  # The limit of a mirror, which finds the demand of `wants` before the run.
    settle: bool = False  # Whether mirrors learn that demand first, and then fill one after another.


class Fault(msgspec.Struct, frozen=True, omit_defaults=True):
    """A failure that a workload injects into some of its nodes at a given time."""

    at_s: float
    do: Harm
    role: Role
    count: int
    pick: Literal["random", "busiest"]
    undo_after_s: float = math.inf
    mbit: float = 0


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """A test scenario: the network's conditions, its nodes, their collections, and the faults to inject."""

    name: str
    about: str = ""
    seed: int
    deadline_s: float
    links: Links
    mangle: Mangle = Mangle()
    relays: list[Group]
    collections: list[Collection]
    seeders: list[Group]
    downloaders: list[Group]
    idlers: list[Group] = []  # Users who are online but download nothing. The yardstick's judge ignores them.
    mirrors: list[Group] = []  # Only the yardstick's judge runs these, and the ideal never counts them.
    faults: list[Fault] = []

    @classmethod
    def load(cls, path: Path) -> "Workload":
        return msgspec.json.decode(path.read_bytes(), type=cls)

    @property
    def weather(self) -> Weather:
        links = self.links
        return Weather(
            rtt=(links.rtt_ms[0] / 1000, links.rtt_ms[1] / 1000),
            loss=(links.loss_pct[0] / 100, links.loss_pct[1] / 100),
            jitter=links.jitter_ms / 1000,
            burst=links.burst,
            garble=self.mangle.garble_pct / 100,
            duplicate=self.mangle.duplicate_pct / 100,
        )


@dataclass(frozen=True, slots=True)
class Outage:
    """A period during which one node is down or throttled."""

    start_s: float
    end_s: float
    harm: Harm
    mbit: float = 0


@dataclass(eq=False)
class Member:
    """One node drawn from a workload. yardstick/ideal.py reads these fields by name."""

    name: str
    role: Role
    up_mbit: float
    down_mbit: float
    buffer_ms: float = 250
    side: str = ""
    collections: list[str] = field(default_factory=list)
    public: bool = False
    corrupt_pct: float = 0
    start_s: float = 0
    stay: bool = False
    patient: bool = False
    mtu: float = math.inf
    nat: Nat = ""
    outages: list[Outage] = field(default_factory=list)

    @property
    def wiped_at(self) -> list[int]:
        return [int(outage.start_s) for outage in self.outages if outage.harm == "wipe"]

    def capacity(self, t: float) -> tuple[float, float]:
        limit = min((each.mbit for each in self.outages if each.start_s <= t < each.end_s), default=math.inf)
        return min(self.up_mbit, limit), min(self.down_mbit, limit)


class Cast:
    """The nodes and files that one seed draws from a workload.

    `scale` multiplies every link's speed and every file's size, so that download times stay about the same.
    """

    def __init__(self, workload: Workload, seed: int, scale: float = 1) -> None:
        self.workload = workload
        self.seed = seed
        self.scale = scale
        # Values are drawn in the same order as in the yardstick's judge, so that a seed gives the same nodes
        # there.
        self.random = random = Random(seed)
        self.members = [Member(f"directory{n}", "directory", 100, 100) for n in range(AUTHORITIES)]
        self._counts: Counter[Role] = Counter()
        self.files = {
            collection.name: [
                round(random.randint(*files.bytes) * scale)
                for files in collection.files
                for _ in range(files.count)
            ]
            for collection in workload.collections
        }
        relays = [self._add("relay", group) for group in workload.relays for _ in range(group.count)]
        for rank, relay in enumerate(sorted(relays, key=lambda relay: (relay.nat, -relay.up_mbit))):
            relay.side = ("seed", "download")[rank % 2]
        for group in workload.seeders:
            for _ in range(group.count):
                self._add("seeder", group).collections = group.collections
        for group in workload.downloaders:
            for name in random.choices(list(group.wants), list(group.wants.values()), k=group.count):
                self._add("downloader", group).collections = [name]
        for group in workload.idlers:
            for _ in range(group.count):
                self._add("idler", group)

    def of(self, role: Role) -> list[Member]:
        return [member for member in self.members if member.role == role]

    def size(self, collection: str) -> int:
        return sum(self.files[collection])

    def outage(self, fault: Fault) -> Outage:
        return Outage(fault.at_s, fault.at_s + fault.undo_after_s, fault.do, fault.mbit * self.scale)

    def ideal_seconds(
        self, downloaders: Sequence[Member], more_seeders: Sequence[Member] = ()
    ) -> dict[Member, float]:
        """Returns each download's ideal duration, omitting any download that the outages make impossible."""
        ideal: dict[Member, float] = runpy.run_path(str(IDEAL))["ideal_seconds"](
            self.of("relay"),
            [*self.of("seeder"), *more_seeders],
            downloaders,
            {name: self.size(name) for name in self.files},
            statistics.mean(self.workload.links.loss_pct),
        )
        return ideal

    def _add(self, role: Role, group: Group) -> Member:
        start_s = draw(group.start_s, self.random)
        up, down = (draw(mbit, self.random) * self.scale for mbit in (group.up_mbit, group.down_mbit))
        member = Member(f"{role}{self._counts[role]}", role, up, down, group.buffer_ms)
        member.start_s, member.mtu = start_s, group.mtu
        member.nat, member.patient = group.nat, group.patient
        member.public, member.corrupt_pct, member.stay = group.public, group.corrupt_pct, group.stay
        self._counts[role] += 1
        self.members.append(member)
        return member


def percentile(values: Sequence[float], percent: float) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.inf


def rounded(figures: dict[str, Any]) -> dict[str, Any]:
    """Rounds a dictionary's floats, and replaces infinities with None, because JSON has no infinity."""
    return {
        name: (round(value, 3) if math.isfinite(value) else None) if isinstance(value, float) else value
        for name, value in figures.items()
    }
