"""What an outsider saw of a network, and the promises that this must bear out.

The checks read nothing but the record, so the same ones judge real processes and the simulator.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

RELAY_MIB = 128  # under one attacker; brimming.py tries thousands
ENTRY_RELAYS = 6  # three in use, and three to stand in

Complaints = Iterator[tuple[str, str]]  # about whom, and what


@dataclass(frozen=True)
class Part:
    """What one node has been asked to do. A `waiter` downloads a link that nobody seeds."""

    name: str
    role: str  # directory, relay, seeder, liar, downloader, waiter, pinger or flooder
    up_mbit: float = 10
    down_mbit: float = 100
    side: str = ""
    public: bool = False
    stays: bool = False  # a downloader with --seed
    harms: tuple[str, ...] = ()  # a downloader's, spread over its progress
    spared: bool = False  # by the storm
    bug: str = ""


class Record:
    def __init__(self, now: Callable[[], float]) -> None:
        self.parts: dict[str, Part] = {}
        self.lines: list[dict[str, Any]] = []
        self._now = now

    def add(self, node: str, event: str, /, **fields: object) -> None:
        self.lines.append(fields | {"t": self._now(), "node": node, "event": event})

    def find(self, *events: str, node: str | None = None) -> list[dict[str, Any]]:
        return [line for line in self.lines if line["event"] in events and node in (None, line["node"])]

    def cast(self, *roles: str) -> list[Part]:
        return [part for part in self.parts.values() if part.role in roles]

    def neighbours(self, name: str) -> set[str]:
        return {line["to"] for line in self.find("sent", node=name)}

    def broken(self) -> dict[tuple[str, str], str]:
        """The first complaint of each check about each node."""
        found: dict[tuple[str, str], str] = {}
        for check in CHECKS:
            for node, complaint in check(self):
                found.setdefault((check.__name__, node), complaint)
        return found


def visible_files_are_right(record: Record) -> Complaints:
    for line in record.find("looked"):
        if line["wrong"]:
            yield line["node"], f"{line['wrong']} wrong or partial files at {line['t']:.1f} s"


def saved_means_whole(record: Record) -> Complaints:
    saved = set()
    for line in record.find("saved", "looked", "harmed"):
        if line["event"] == "saved":
            saved.add(line["node"])
        elif line.get("harm") in ("old", "empty", "rot"):
            saved.discard(line["node"])
        elif line["node"] in saved and line.get("missing"):
            yield line["node"], f"saved, but {line['missing']} files are missing at {line['t']:.1f} s"


def verified_bytes_survive(record: Record) -> Complaints:
    """An old disk is owed what it held when it was copied. Rot may cost one piece."""
    owed, copied, excused = defaultdict(int), defaultdict(int), defaultdict(int)
    for line in record.find("progress", "copied", "harmed"):
        node = line["node"]
        if line["event"] == "copied":
            copied[node] = owed[node]
        elif line.get("harm") in ("old", "empty"):
            owed[node] = copied[node] if line["harm"] == "old" else 0
        elif line.get("harm") == "rot":
            excused[node] += 256 * 1024
        elif line["event"] == "progress":
            if (lost := owed[node] - line["verified_bytes"]) > excused[node]:
                yield node, f"lost {lost} verified bytes at {line['t']:.1f} s"
            excused[node] = max(0, excused[node] - max(0, lost))
            owed[node] = line["verified_bytes"]


def downloads_finish(record: Record) -> Complaints:
    for part in record.cast("downloader"):
        story = record.find("started", "saved", node=part.name)
        if story[-1]["event"] != "saved":
            yield part.name, f"not saved; last said {record.find('progress', 'waiting', node=part.name)[-2:]}"


def commands_end_only_in_success(record: Record) -> Complaints:
    for line in record.find("failed", "exited"):
        part = record.parts[line["node"]]
        finished = part.role == "downloader" and not part.stays and record.find("saved", node=part.name)
        if line.get("status") != 0 or not finished:
            yield part.name, f"ended by itself: {line}"


def waits_are_explained(record: Record) -> Complaints:
    for part in record.cast("waiter"):
        if not any(line["cause"] for line in record.find("waiting", node=part.name)):
            yield part.name, "never said why nothing arrives"


def same_bytes_same_link(record: Record) -> Complaints:
    link = record.find("original")[0]["link"]
    for line in record.find("sharing"):
        if line["link"] != link:
            yield line["node"], "gave another link"


def relay_memory_is_bounded(record: Record) -> Complaints:
    for line in record.find("memory"):
        if record.parts[line["node"]].role == "relay" and line["mib"] > RELAY_MIB:
            yield line["node"], f"used {line['mib']:.0f} MiB"


def no_relay_is_next_to_both_ends(record: Record) -> Complaints:
    """Datagrams do not show in which role a downloader with --seed sent them: tests/attackers has those."""
    relays = {part.name for part in record.cast("relay")}
    seeding = relays & set().union(*(record.neighbours(part.name) for part in record.cast("seeder", "liar")))
    for part in record.cast("downloader", "waiter", "pinger"):
        if not part.stays and (both := record.neighbours(part.name) & seeding):
            yield part.name, f"shares {sorted(both)} with a seeder"


def nobody_else_is_contacted(record: Record) -> Complaints:
    """Users speak only to relays and directories. Those speak to each other, and to whoever spoke first."""
    servers = {part.name for part in record.cast("relay", "directory")}
    for name in record.parts:
        for other in record.neighbours(name) - servers:
            if name not in servers or name not in record.neighbours(other):
                yield name, f"sent to {other}"


def entry_relays_are_kept(record: Record) -> Complaints:
    """One may be replaced for each relay that went away, and all of them with the user's disk."""
    relays = {part.name for part in record.cast("relay")}
    for part in record.cast("downloader", "seeder", "waiter", "pinger"):
        used = record.neighbours(part.name) & relays
        away = used & {line["node"] for line in record.find("harmed")}
        disks = 1 + sum(line["harm"] in ("old", "empty") for line in record.find("harmed", node=part.name))
        if not part.public and len(used - away) > ENTRY_RELAYS * disks * (1 + part.stays):
            yield part.name, f"entered through {len(used)} relays"


def cells_have_one_size(record: Record) -> Complaints:
    sent = [line for line in record.find("sent") if record.parts[line["node"]].role != "flooder"]
    for line in sent:
        if line["size"] != sent[0]["size"] or line["size"] + 48 > 1420:
            yield line["node"], f"sent {line['size']} bytes"


def directories_never_sign_twice(record: Record) -> Complaints:
    for line in record.find("equivocation"):
        yield line["node"], line["message"]


CHECKS = (
    visible_files_are_right,
    saved_means_whole,
    verified_bytes_survive,
    downloads_finish,
    commands_end_only_in_success,
    waits_are_explained,
    same_bytes_same_link,
    relay_memory_is_bounded,
    no_relay_is_next_to_both_ends,
    nobody_else_is_contacted,
    entry_relays_are_kept,
    cells_have_one_size,
    directories_never_sign_twice,
)


def percentile(values: list[float], percent: float) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.inf
