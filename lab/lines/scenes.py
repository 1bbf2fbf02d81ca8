"""Plays one scene: a node whose bottleneck is a troubled line.

A scene is written as `WHO,TROUBLE:ARGUMENT,...,SETTING=VALUE`, such as `reader,codel,cubic:20:60,mbit=25`.
The troubles are the methods of `TroubledLine`, and the settings are the fields of `Settings`. WHO is

    reader   the downlink of a cold reader, who downloads from one hidden seeder
    seeder   the uplink of that seeder
    relay    the uplink of a relay that always has cells for eight neighbours; only the link layer runs
    user     the same for a user with six guards: a quick approximation of `seeder`
    downlink eight connections through three guards, without circuits: a quick form of `reader`
"""

import math
import runpy
import statistics
from collections.abc import Callable
from dataclasses import asdict, dataclass, replace
from typing import Any

from lab.internet import MBIT, Weather
from lab.lines.modems import rate_at
from lab.lines.troubles import TroubledLine
from lab.processor import PacedMachine
from lab.rigs import connections, link
from lab.simulator import Machine, Simulator
from lab.weather import ROUGH, WORST
from lab.workload import IDEAL
from lab.world import Original, World

_IDEAL = runpy.run_path(str(IDEAL))
PAYLOAD_SHARE, SETUP_TIME = _IDEAL["PAYLOAD_SHARE"], _IDEAL["SETUP_TIME"]

LOOKS_PER_S = 10
MEAN_LOSS_PERCENT = 3
AT_SPEED_FRACTION = 0.8  # A node is back at speed in the first second in which it uses this much of its part.


@dataclass(frozen=True)
class Settings:
    mbit: float = 10  # The troubled line's full rate.
    buffer: float = 250  # The modem's buffer, in milliseconds at the full rate.
    far: float = 30  # The rate of the line at the download's other end, in Mbit/s.
    background: float = 0  # 1 makes it a background download.
    seconds: float = 80  # About how long the ideal transfers for. A run is cut off after twice the ideal.
    worst: float = 0  # 1 gives every link the longest round trip, the most jitter, and loss in bursts.
    turns: float = 0  # 1 makes every machine rest between turns, as real processes do.

    @property
    def weather(self) -> Weather:
        return replace(WORST, jitter=0.02) if self.worst else ROUGH

    @property
    def kind(self) -> type[Machine]:
        return PacedMachine if self.turns else Machine


@dataclass(frozen=True)
class Outcome:
    ratio: float  # Time / ideal. Where only the link layer runs, the fair bytes over the bytes sent.
    dropped: float  # The fraction of all packets that the modem dropped.
    queue_ms: tuple[float, float]  # The median and the 95th percentile of the modem's queue.
    mbit_by_second: list[float]  # The node's traffic through the modem.
    other_mbit: float | None  # The mean rate of the household's traffic.
    other_loss: float | None
    back_s: float | None  # The time from a sudden change until the node was back at speed.
    relayed: float | None  # The bytes that relays sent for each verified byte.


class _Watch:
    """Applies the troubles to a line, and records how the line is used."""

    def __init__(self, sim: Simulator, machine: Machine, direction: str, troubles: list[str]) -> None:
        self._sim, self._began = sim, sim.now
        self._line = TroubledLine(sim, machine, direction)
        for name, *arguments in (trouble.split(":") for trouble in troubles):
            getattr(self._line, name)(*map(float, arguments))
        self._queues: list[float] = []
        self._carried = [self._own_bytes()]

    @property
    def seconds(self) -> float:
        return self._sim.now - self._began

    def fair_mbit(self, second: float) -> float:
        times = (self._began + second + look / LOOKS_PER_S for look in range(LOOKS_PER_S))
        return statistics.fmean(rate_at(self._line.fair_rates, at) for at in times) / MBIT

    def run(self, seconds: float, is_done: Callable[[], object] = lambda: False) -> None:
        while len(self._queues) < seconds * LOOKS_PER_S and not is_done():
            self._sim.run(1 / LOOKS_PER_S)
            self._queues.append(1000 * self._line.modem.delay(self._sim.now))
            self._carried.append(self._own_bytes())

    def saturated(self, seconds: float, most_mbit: float = math.inf) -> Outcome:
        """Runs a node that always has more to transfer."""
        self.run(seconds)
        carried_mbit = (self._carried[-1] - self._carried[0]) / MBIT
        return self.outcome(
            sum(min(most_mbit, self.fair_mbit(t)) for t in range(int(seconds))) / carried_mbit
        )

    def outcome(self, ratio: float, relayed: float | None = None) -> Outcome:
        modem, other, carried = self._line.modem, self._line.other, self._carried
        mbit = [(end - start) / MBIT for start, end in zip(carried, carried[LOOKS_PER_S:], strict=False)]
        return Outcome(
            ratio,
            modem.dropped / (modem.dropped + modem.packets),
            (statistics.median(self._queues), statistics.quantiles(self._queues, n=20)[-1]),
            mbit[::LOOKS_PER_S],
            other.bytes / MBIT / self.seconds if other else None,
            other.dropped / max(1, other.dropped + other.packets) if other else None,
            self._back_s(mbit),
            relayed,
        )

    def _own_bytes(self) -> int:
        return self._line.modem.bytes - (self._line.other.bytes if self._line.other else 0)

    def _back_s(self, mbit: list[float]) -> float | None:
        """Finds the first second at speed that begins five seconds which average that speed too."""
        if self._line.changes_at is None:
            return None
        changed_s = self._line.changes_at - self._began
        after, wanted = (
            mbit[round(changed_s * LOOKS_PER_S) :],
            AT_SPEED_FRACTION * self.fair_mbit(changed_s + 1),
        )
        for look, rate in enumerate(after):
            if min(rate, statistics.fmean(after[look::LOOKS_PER_S][:5])) >= wanted:
                return look / LOOKS_PER_S
        return math.inf


def play(scene: str, seed: int = 1) -> Outcome:
    who, *words = scene.split(",")
    pairs = [word.split("=") for word in words if "=" in word]
    settings = Settings(**{name: float(value) for name, value in pairs})
    stage = {
        "reader": _download,
        "seeder": _download,
        "relay": _saturate,
        "user": _saturate,
        "downlink": _receive,
    }[who]
    return stage(who, [word for word in words if "=" not in word], settings, seed)


def _download(who: str, troubles: list[str], settings: Settings, seed: int) -> Outcome:
    rate, buffer = settings.mbit * MBIT, settings.buffer / 1000
    # A rehearsal on an idle machine gives the line's fair rates, and so the size of the download.
    idle = Simulator(seed)
    plan = _Watch(idle, idle.machine("idle", up=rate), "up", troubles)
    megabits = sum(min(settings.far, plan.fair_mbit(SETUP_TIME + t)) for t in range(int(settings.seconds)))
    original = Original.make("film", [int(megabits * MBIT * PAYLOAD_SHARE)])

    world = World(seed, settings.weather, relays=0)
    world.sim.kind = settings.kind
    for _ in range(12):
        world.relay(up=30 * MBIT)
    is_reader = who == "reader"
    seeder = world.seeder(
        original, up=settings.far * MBIT if is_reader else rate, buffer=0.25 if is_reader else buffer
    )
    world.settle()
    reader = (
        world.downloader(original, down=rate, buffer=buffer, background=bool(settings.background))
        if is_reader
        else world.downloader(original)
    )
    watch = _Watch(
        world.sim, (reader if is_reader else seeder).machine, "down" if is_reader else "up", troubles
    )
    relayed_before = sum(relay.up.bytes for relay in world.relays)
    watch.run(2 * (SETUP_TIME + settings.seconds), lambda: reader.saved_at)

    verified = max(1, reader.verified)
    source = _Party(lambda t: (settings.far if is_reader else watch.fair_mbit(t), 100))
    sink = _Party(lambda t: (20, watch.fair_mbit(t) if is_reader else 100))
    relays = [_Party(lambda t: (30, 100))] * len(world.relays)
    ideal = _IDEAL["ideal_seconds"](relays, [source], [sink], {"film": verified}, MEAN_LOSS_PERCENT)[sink]
    relayed = sum(relay.up.bytes for relay in world.relays) - relayed_before
    return watch.outcome(watch.seconds / ideal, relayed / verified)


class _Party:
    """What the yardstick's ideal needs to know of a node. `capacity(t)` gives (up, down) in Mbit/s."""

    collections, corrupt_pct, wiped_at, stay, start_s = ("film",), 0, (), False, 0

    def __init__(self, capacity: Callable[[float], tuple[float, float]]) -> None:
        self.capacity = capacity


def _saturate(who: str, troubles: list[str], settings: Settings, seed: int) -> Outcome:
    rigs: Any = link
    rig = rigs.LinkTestbed(seed, **asdict(settings.weather))
    rig.kind = settings.kind
    line = {"up": settings.mbit * MBIT, "buffer": settings.buffer / 1000}
    node = rig.relay(settings.mbit, **line) if who == "relay" else rig.user(**line)
    for other in rigs.neighbours(rig, node, 8 if who == "relay" else 6):
        rig.bulk(node, other)
    return _Watch(rig, node, "up", troubles).saturated(settings.seconds)


def _receive(who: str, troubles: list[str], settings: Settings, seed: int) -> Outcome:
    rigs: Any = connections
    line = settings.mbit * MBIT, settings.buffer / 1000
    home = rigs.Home(seed, *line, settings.far * MBIT, settings.background, settings.weather, settings.kind)
    return _Watch(home.rig, home.user, "down", troubles).saturated(settings.seconds, settings.far)
