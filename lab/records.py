"""Records the events on one machine of a distributed run, and summarises them for collection."""

import gzip
import json
import math
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from lab import originals
from lanternfish.host import Event

RACK = "rack"  # The source name of events about the machine itself, as opposed to one of its nodes.
SAMPLE_INTERVAL = 10
# The cumulative counters in each sample, which restart from zero when a process restarts.
COUNTERS = ("cpu_s", "sent", "received", "released", "late")


class Recorder:
    """Appends the events of all a machine's processes to one JSON Lines file.

    Keep that file on a disk that injected faults do not affect.
    """

    def __init__(self, folder: Path, epoch: float) -> None:
        self.folder = folder
        self._epoch = epoch
        self._file = os.open(folder / "record.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def now(self) -> float:
        return time.time() - self._epoch

    def write(self, who: str, /, **event: object) -> None:
        line = json.dumps(event | {"who": who, "t": round(self.now(), 2)}, default=str)
        os.write(self._file, f"{line}\n".encode())


def read(folder: Path) -> Iterator[Event]:
    with (folder / "record.jsonl").open("rb") as file:
        yield from (json.loads(line) for line in file if line.endswith(b"\n"))


@dataclass
class Life:
    """The summary of what happened to one node during a run."""

    role: str
    public: bool = False
    starts: list[float] = field(default_factory=list)
    # The time at which the relay was first listed, or the seeder's collection could first be found.
    ready_s: float | None = None
    online_s: float | None = None  # The time at which a user first had the consensus.
    peak_mib: float = 0
    most_circuits: int = 0
    most_cores: float = 0  # The most processor time for each second, between any two samples.
    most_missed_lists: int = 0  # The most periods in a row for which an authority had no new list.
    verified: int = 0
    first_verified_s: float | None = None
    longest_stall_s: float = 0
    # The verified bytes before and after each restart of the downloader.
    resumed: list[tuple[int, int]] = field(default_factory=list)
    saved_s: float | None = None
    checked: bool = False  # Whether the downloaded files are complete and identical to the originals.
    waiting: str = ""
    violations: list[str] = field(default_factory=list)


@dataclass
class Digest:
    """The summary of one machine's part in a distributed run, small enough to collect from every machine."""

    index: int = 0
    compiled: bool = False
    end_s: float = 0
    lives: dict[str, Life] = field(default_factory=dict)
    # Each time series, as sums over the sampling intervals, keyed by the interval's start.
    series: dict[str, dict[int, float]] = field(default_factory=dict)
    drops: dict[str, int] = field(default_factory=dict)

    def save(self, path: Path) -> None:
        path.write_bytes(gzip.compress(msgspec.json.encode(self)))

    @classmethod
    def load(cls, path: Path) -> "Digest":
        return msgspec.json.decode(gzip.decompress(path.read_bytes()), type=cls)


def digest(folder: Path, homes: Path) -> Digest:
    """Summarises a machine's event record, and compares its downloaded files with the originals."""
    summary = _Summary()
    for event in read(folder):
        summary.hear(event)
    result = summary.digest
    result.series = {name: dict(series) for name, series in summary.series.items()}
    result.drops = dict(summary.drops)
    for name, collection in summary.wanted.items():
        life = result.lives[name]
        wrong, missing = originals.compare(
            folder / "originals" / collection, homes / name / "out" / collection
        )
        life.checked = not wrong and not missing
        if life.saved_s is None and name in summary.gained_s:
            life.longest_stall_s = max(life.longest_stall_s, result.end_s - summary.gained_s[name])
        if wrong or (missing and life.saved_s is not None):
            life.violations.append(f"{wrong} wrong files, {missing} missing")
    return result


class _Summary:
    def __init__(self) -> None:
        self.digest = Digest()
        self.series: dict[str, defaultdict[int, float]] = defaultdict(lambda: defaultdict(float))
        self.drops: Counter[str] = Counter()
        self.wanted: dict[str, str] = {}
        self._samples: dict[str, Event] = {}  # The latest sample of counters from each running process.
        # The last time that each downloader verified new data since it was last started.
        self.gained_s: dict[str, float] = {}

    def hear(self, event: Event) -> None:
        who, kind, t = event["who"], event["event"], event["t"]
        self.digest.end_s = max(self.digest.end_s, t)
        if who == RACK:
            self._hear_rack(event)
            return
        if kind == "cast":
            self.digest.lives.setdefault(who, Life(event["role"], event.get("public", False)))
            if event["role"] == "downloader":
                self.wanted[who] = event["collections"][0]
        life = self.digest.lives[who]
        match kind:
            case "started":
                life.starts.append(t)
                self._samples.pop(who, None)
                self.gained_s.pop(who, None)
            case "wiped":
                life.verified, life.saved_s = 0, None
            case "ready" | "sharing" if life.ready_s is None:
                life.ready_s = t
            case "online" if life.online_s is None:
                life.online_s = t
            case "sample":
                self._sample(life, event)
            case "progress":
                self._progress(life, event)
            case "saved" if life.saved_s is None:
                life.saved_s = t
            case "waiting":
                life.waiting = f"{event.get('stage')}: {event.get('cause')}"
            case "failed" | "crashed":
                life.violations.append(f"{kind}: {event.get('message') or event['trace'][-300:]}")
            case "ended" if event["status"] < 0:
                life.violations.append(f"ended by signal {-event['status']}")

    def _hear_rack(self, event: Event) -> None:
        if event["event"] == "started":
            self.digest.index, self.digest.compiled = event["index"], event["compiled"]
            return
        before, self._samples[RACK] = self._samples.get(RACK, event), event
        for counter in "ticks", "idle_ticks":
            self._add(counter, event["t"], event[counter] - before[counter])

    def _sample(self, life: Life, event: Event) -> None:
        before, self._samples[event["who"]] = self._samples.get(event["who"], {}), event
        for counter in COUNTERS:
            self._add(f"{life.role} {counter}", event["t"], event[counter] - before.get(counter, 0))
        for reason, count in event["drops"].items():
            self.drops[f"{life.role} {reason}"] += count - before.get("drops", {}).get(reason, 0)
        life.peak_mib = max(life.peak_mib, round(event["peak_mib"], 1))
        if before and (elapsed := event["t"] - before["t"]) >= 1:
            life.most_cores = max(life.most_cores, round((event["cpu_s"] - before["cpu_s"]) / elapsed, 2))
        if life.role == "directory":
            life.most_missed_lists = max(life.most_missed_lists, event["status"]["periods_without_list"])
        if life.role == "relay":
            life.most_circuits = max(life.most_circuits, event["status"]["circuits"])
        if uploaded := _content_sent(event) - _content_sent(before):
            self._add("public content" if life.public else "hidden content", event["t"], max(0, uploaded))

    def _progress(self, life: Life, event: Event) -> None:
        who, t, verified = event["who"], event["t"], event["verified_bytes"]
        if verified < life.verified:
            life.violations.append(f"lost {life.verified - verified} verified bytes at {t:.0f} s")
        if life.verified and who not in self.gained_s:
            life.resumed.append((life.verified, verified))
            self.gained_s[who] = t
        if verified > life.verified:
            life.longest_stall_s = max(life.longest_stall_s, round(t - self.gained_s.get(who, t), 1))
            self.gained_s[who] = t
            self._add("verified", t, verified - life.verified)
            if life.first_verified_s is None:
                life.first_verified_s = t
        life.verified = verified

    def _add(self, series: str, t: float, amount: float) -> None:
        self.series[series][math.floor(t / SAMPLE_INTERVAL) * SAMPLE_INTERVAL] += amount


def _content_sent(sample: Event) -> int:
    """The bytes of content that a user had uploaded when this sample was taken."""
    status = sample.get("status", {})
    seedings = status.get("shares", []) + [download["seeding"] for download in status.get("downloads", [])]
    return sum(seeding["sent_bytes"] for seeding in seedings if seeding)
