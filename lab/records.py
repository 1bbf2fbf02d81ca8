"""Records the events on one machine of a distributed run, and summarises them for collection."""

import gzip
import json
import math
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import takewhile
from pathlib import Path

import msgspec

from lab import originals
from lanternfish.host import Event

RACK = "rack"  # The source name of events about the machine itself, as opposed to one of its nodes.
RECORD_FILE, DIGEST_FILE = "record.jsonl", "machine.digest"
SAMPLE_INTERVAL = 10
# The cumulative counters in each sample, which restart from zero when a process restarts.
COUNTERS = (
    "observed_s",
    "cpu_s",
    "runnable_s",
    "disk_s",
    "connection_s",
    "sent",
    "received",
    "released",
    "late",
)


class Recorder:
    """Appends the events of all a machine's processes to one JSON Lines file.

    Keep that file on a disk that injected faults do not affect.
    """

    def __init__(self, folder: Path, epoch: float) -> None:
        self.folder = folder
        self._epoch = epoch
        self._file = os.open(folder / RECORD_FILE, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def now(self) -> float:
        return time.time() - self._epoch

    def write(self, who: str, /, **event: object) -> None:
        line = json.dumps(event | {"who": who, "t": round(self.now(), 2)}, default=str)
        os.write(self._file, f"{line}\n".encode())


def read(folder: Path) -> Iterator[Event]:
    with (folder / RECORD_FILE).open("rb") as file:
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
    manifest_s: float | None = None
    first_verified_s: float | None = None
    half_verified_s: float | None = None
    all_verified_s: float | None = None
    observed_s: float = 0
    runnable_s: float = 0  # The time for which its event loop was ready to run, but had no core.
    connection_s: float = 0  # The sum of the lifetimes of a download's connections.
    waits: dict[str, float] = field(default_factory=dict)  # The seconds for which a download awaited each.
    sent: dict[int, float] = field(default_factory=dict)  # A relay's bytes, by sampling interval.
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
        draft = path.with_name(f"{path.name}.draft")
        draft.write_bytes(gzip.compress(msgspec.json.encode(self)))
        draft.replace(path)

    @classmethod
    def load(cls, path: Path) -> "Digest":
        return msgspec.json.decode(gzip.decompress(path.read_bytes()), type=cls)


def digest(folder: Path, homes: Path) -> Digest:
    """Summarises a machine's event record, and compares all its downloaded files with the originals."""
    return Summary(folder, homes).conclude()


class Summary:
    """Follows a machine's record as it grows. Each saved download is compared with its original."""

    def __init__(self, folder: Path, homes: Path) -> None:
        self.digest = Digest()
        self.series: dict[str, defaultdict[int, float]] = defaultdict(lambda: defaultdict(float))
        self.drops: Counter[str] = Counter()
        self.wanted: dict[str, str] = {}
        self._folder, self._homes = folder, homes
        self._read_to = 0
        self._compared: set[str] = set()
        self._samples: dict[str, Event] = {}  # The latest sample of counters from each running process.
        # The last time that each downloader verified new data since it was last started.
        self.gained_s: dict[str, float] = {}

    @property
    def has_unsaved_downloads(self) -> bool:
        return any(self.digest.lives[name].saved_s is None for name in self.wanted)

    def update(self) -> Digest:
        with (self._folder / RECORD_FILE).open("rb") as file:
            file.seek(self._read_to)
            for line in takewhile(lambda line: line.endswith(b"\n"), file):
                self._read_to += len(line)
                self.hear(json.loads(line))
        self.digest.series = {name: dict(series) for name, series in self.series.items()}
        self.digest.drops = dict(self.drops)
        for name in self.wanted:
            if self.digest.lives[name].saved_s is not None:
                self._compare(name)
        return self.digest

    def conclude(self) -> Digest:
        """Also checks the unsaved downloads, whose files must no longer be changing."""
        self.update()
        for name in self.wanted:
            self._compare(name)
            life = self.digest.lives[name]
            if life.saved_s is None and name in self.gained_s:
                life.longest_stall_s = max(life.longest_stall_s, self.digest.end_s - self.gained_s[name])
        return self.digest

    def _compare(self, name: str) -> None:
        if name in self._compared:
            return
        self._compared.add(name)
        life, collection = self.digest.lives[name], self.wanted[name]
        wrong, missing = originals.compare(
            self._folder / "originals" / collection, self._homes / name / "out" / collection
        )
        life.checked = not wrong and not missing
        if wrong or (missing and life.saved_s is not None):
            life.violations.append(f"{wrong} wrong files, {missing} missing")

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
                self._compared.discard(who)
            case "ready" | "sharing" if life.ready_s is None:
                life.ready_s = t
            case "online" if life.online_s is None:
                life.online_s = t
            case "manifest" if life.manifest_s is None:
                life.manifest_s = t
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
        gains = {counter: event[counter] - before.get(counter, 0) for counter in COUNTERS}
        for counter, gain in gains.items():
            self._add(f"{life.role} {counter}", event["t"], gain)
        life.observed_s += gains["observed_s"]
        life.runnable_s += gains["runnable_s"]
        life.connection_s += gains["connection_s"]
        for reason, count in _gains("drops", before, event):
            self.drops[f"{life.role} {reason}"] += round(count)
        for wait, seconds in _gains("waits", before, event):
            life.waits[wait] = life.waits.get(wait, 0) + seconds
            self._add(f"downloader waits for {wait}", event["t"], seconds)
        for use, size in _gains("capacity", before, event):
            self._add(f"relay capacity: {use}", event["t"], size)
        life.peak_mib = max(life.peak_mib, round(event["peak_mib"], 1))
        if before and (elapsed := event["t"] - before["t"]) >= 1:
            life.most_cores = max(life.most_cores, round((event["cpu_s"] - before["cpu_s"]) / elapsed, 2))
        if life.role == "directory":
            life.most_missed_lists = max(life.most_missed_lists, event["status"]["periods_without_list"])
        if life.role == "relay":
            life.most_circuits = max(life.most_circuits, event["status"]["circuits"])
            interval = _interval_of(event["t"])
            life.sent[interval] = life.sent.get(interval, 0) + gains["sent"]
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
            if life.half_verified_s is None and 2 * verified >= event["total_bytes"]:
                life.half_verified_s = t
            if life.all_verified_s is None and verified == event["total_bytes"]:
                life.all_verified_s = t
        life.verified = verified

    def _add(self, series: str, t: float, amount: float) -> None:
        self.series[series][_interval_of(t)] += amount


def _interval_of(t: float) -> int:
    return math.floor(t / SAMPLE_INTERVAL) * SAMPLE_INTERVAL


def _gains(group: str, before: Event, sample: Event) -> Iterator[tuple[str, float]]:
    """Yields how much each of a group of named counters has grown between two samples."""
    for name, total in sample.get(group, {}).items():
        yield name, total - before.get(group, {}).get(name, 0)


def _content_sent(sample: Event) -> int:
    """The bytes of content that a user had uploaded when this sample was taken."""
    status = sample.get("status", {})
    seedings = status.get("shares", []) + [download["seeding"] for download in status.get("downloads", [])]
    return sum(seeding["sent_bytes"] for seeding in seedings if seeding)
