"""The faults, and when they strike. The same storm blows over real processes and over the simulator.

Each harm strikes a relay, an authority and a seeder, several at a time. A downloader's harms follow its
progress, so they come in the middle of its download however slow the machine is.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from random import Random
from typing import Protocol

from tests.promises.record import Part, Record, percentile

HARMS = "kill", "pause", "cut", "old", "empty"
DOWNLOADERS_HARMS = *HARMS, "power", "rot"
STEP_TIME = 0.05
LAST_HARM_FRACTION = 0.9  # A downloader's harms are all due before it has verified this much.


class Victim(Protocol):
    running: bool

    def start(self) -> None: ...

    def kill(self) -> None: ...

    def pause(self, paused: bool) -> None: ...

    def cut(self, off: bool) -> None: ...

    def hold(self, held: bool) -> None:
        """A downloader that is held does not finish, so that no harm can come too late."""

    def copy_disk(self) -> None: ...

    def harm_disk(self, harm: str, random: Random) -> None:
        """Once killed. `old` is the last copy. On an `empty` disk, an authority still has its key."""

    def visible(self) -> Mapping[str, bytes]:
        """The files under the collection's name."""


class Stage(Protocol):
    record: Record
    original: Mapping[str, bytes]
    nodes: Mapping[str, Victim]

    def now(self) -> float: ...

    def wait(self, seconds: float) -> None: ...


def usual_cast(relays: int, downloaders: int, random: Random) -> list[Part]:
    """Between them, the downloaders suffer every harm at least twice."""
    harms = list(DOWNLOADERS_HARMS) * max(2, downloaders // 2)
    random.shuffle(harms)
    return [
        *(Part(f"directory{n}", "directory", 100) for n in range(3)),
        *(Part(f"relay{n}", "relay", side=("download", "seed")[n % 2]) for n in range(relays)),
        Part("hidden", "seeder"),
        Part("public", "seeder", public=True),
        Part("liar", "liar", public=True, bug="lies"),
        *(
            Part(
                f"downloader{n}",
                "downloader",
                4,
                6,
                stays=n % 3 == 2,
                returns=n % 2 == 1,
                harms=tuple(harms[n::downloaders]),
            )
            for n in range(downloaders)
        ),
        Part("waiter", "waiter"),
        Part("pinger", "pinger"),
    ]


def look(stage: Stage, name: str) -> None:
    found, original = stage.nodes[name].visible(), stage.original
    wrong = sum(content != original.get(path) for path, content in found.items())
    missing = len(original.keys() - found.keys())
    stage.record.add(name, "looked", seen=len(found), wrong=wrong, missing=missing)


def head_start(original: Mapping[str, bytes]) -> dict[str, bytes]:
    """What a downloader that `returns` has in view. The others show nothing until their last moment."""
    return dict(list(original.items())[1::2])


class Storm:
    def __init__(self, stage: Stage, random: Random, gap_s: float, longest_s: float) -> None:
        self._stage, self._record, self._random = stage, stage.record, random
        self._gap_s, self._longest_s = gap_s, longest_s
        self._hurt: dict[str, tuple[float, Callable[[], None]]] = {}  # until when, and what mends it
        self._pending = {part.name: list(part.harms) for part in self._record.cast("downloader")}
        self._copied: set[str] = set()
        self._done = dict.fromkeys(self._pending, 0.0)  # the share verified, in this life
        self._saved: set[str] = set()
        self._read = 0
        self.mended_at = 0.0  # when the last outage so far ends

    def blow(self, rounds: int) -> None:
        for part in self._record.cast("directory", "relay", "seeder"):
            self._copy(part.name)
        for name in self._pending:
            self._stage.nodes[name].hold(True)
        for part in self._record.cast("downloader", "waiter", "pinger", "flooder"):
            self._stage.nodes[part.name].start()
        deck = [(role, harm) for role in ("directory", "relay", "seeder") for harm in HARMS] * rounds
        self._random.shuffle(deck)
        while deck:
            self.wait(self._gap_s)
            role, harm = deck.pop()
            if whole := [
                p.name for p in self._record.cast(role) if not p.spared and p.name not in self._hurt
            ]:
                self._harm(self._random.choice(whole), harm)
            else:
                deck.insert(0, (role, harm))

    def wait(self, seconds: float, until: Callable[[], object] = lambda: False) -> None:
        end = self._stage.now() + seconds
        while self._stage.now() < end and not until():
            self._stage.wait(STEP_TIME)
            self._follow()
            for name, (when, mend) in list(self._hurt.items()):
                if self._stage.now() >= when:
                    del self._hurt[name]
                    mend()
                    self._record.add(name, "mended")
            for name in self._pending:
                if name not in self._hurt and self._stage.nodes[name].running:
                    self._stalk(name)

    def is_over(self) -> bool:
        return not self._hurt and len(self._saved) == len(self._pending)

    def _follow(self) -> None:
        lines, self._read = self._record.lines[self._read :], len(self._record.lines)
        for line in lines:
            if line["event"] == "progress":
                self._done[line["node"]] = line["verified_bytes"] / line["total_bytes"]
            elif line["event"] == "saved":
                self._saved.add(line["node"])
            elif line["event"] == "started":
                self._done[line["node"]] = 0
                self._saved.discard(line["node"])

    def _stalk(self, name: str) -> None:
        pending, done = self._pending[name], self._done[name]
        due = LAST_HARM_FRACTION * (1 - len(pending) / (1 + len(self._record.parts[name].harms)))
        if done > 0 and name not in self._copied:
            self._copy(name)
        elif pending and done > due:
            self._harm(name, pending.pop(0))
        if name in self._copied and not pending:
            self._stage.nodes[name].hold(False)

    def _copy(self, name: str) -> None:
        self._stage.nodes[name].copy_disk()
        self._record.add(name, "copied")
        self._copied.add(name)

    def _harm(self, name: str, harm: str) -> None:
        node = self._stage.nodes[name]
        if harm in ("pause", "cut"):
            switch = node.pause if harm == "pause" else node.cut
            switch(True)
        else:
            node.kill()
            node.harm_disk(harm, self._random)
        self._record.add(name, "harmed", harm=harm)
        if name in self._pending:
            look(self._stage, name)
        mend = (lambda: switch(False)) if harm in ("pause", "cut") else node.start
        self._hurt[name] = self._stage.now() + self._longest_s * self._random.random() ** 2, mend
        self.mended_at = max(self.mended_at, self._hurt[name][0])


def figures(record: Record) -> dict[str, object]:
    def of(role: str, lines: Iterable[dict]) -> list[dict]:
        return [line for line in lines if record.parts[line["node"]].role == role]

    echoes = [line["rtt_ms"] for line in record.find("pong")]
    saves = [line["t"] for line in record.find("saved")]
    return {
        "harms": dict(Counter(line["harm"] for line in record.find("harmed"))),
        "saved": len({line["node"] for line in record.find("saved")}),
        "looks": len(record.find("looked")),
        "evidence": record.evidence(),
        "saved_after_last_outage_s": round(max(saves, default=0) - record.find("mended")[-1]["t"], 1),
        "relay_peak_mib": round(max((line["mib"] for line in of("relay", record.find("memory"))), default=0)),
        "flood_cells": max((line["cells"] for line in record.find("flooded")), default=0),
        "echoes": len(echoes),
        **{f"echo_p{p}_ms": percentile(echoes, p) for p in (50, 99)},
        "broken": [" ".join([*key, text]) for key, text in record.broken().items()],
    }
