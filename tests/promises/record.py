"""What an outsider saw of a network, and the promises that this must bear out.

The checks read nothing but the record, so the same ones judge real processes and the simulator.
A check yields one trial for each time that it could have failed, so a storm that never tried it shows.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

MANY_DATAGRAMS = 20  # A node is recorded as `sent_many` each time that it has sent another node so many.
RELAY_MIB = 128  # under one attacker; brimming.py tries thousands
ENTRIES_IN_USE, GUARD_RELAYS = 3, 6  # the others stand in

Trials = Iterator[tuple[str, bool, str]]  # of whom, whether the promise held, and the complaint if not


@dataclass(frozen=True)
class Part:
    """What one node has been asked to do. A `waiter` downloads a link that nobody seeds."""

    name: str
    role: str  # authority, relay, seeder, liar, downloader, waiter, pinger or flooder
    up_mbit: float = 10
    down_mbit: float = 100
    side: str = ""
    nat: str = ""  # a relay's
    public: bool = False
    stays: bool = False  # a downloader with --seed
    returns: bool = False  # a downloader that has some of the files in view from the start
    harms: tuple[str, ...] = ()  # a downloader's, spread over its progress
    spared: bool = False  # by the storm
    bug: str = ""


class Record:
    def __init__(self, now: Callable[[], float], checks: Sequence[Callable[..., Trials]] = ()) -> None:
        self.checks = checks or CHECKS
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

    def data_flows(self) -> set[tuple[str, str]]:
        """The senders and receivers of data, which draws far fewer datagrams in reply than handshakes do.

        Handshakes go unanswered while either end is harmed, so those times do not count.
        """
        steps, away = Counter(), set()
        for line in self.find("sent_many", "harmed", "mended"):
            if line["event"] != "sent_many":
                (away.add if line["event"] == "harmed" else away.discard)(line["node"])
            elif not away & {line["node"], line["to"]}:
                steps[line["node"], line["to"]] += 1
        return {pair for pair, count in steps.items() if count > 2 * (steps[pair[::-1]] + 2)}

    def broken(self) -> dict[tuple[str, str], str]:
        """The first complaint of each check about each node."""
        found: dict[tuple[str, str], str] = {}
        for check in self.checks:
            for node, held, complaint in check(self):
                if not held:
                    found.setdefault((check.__name__, node), complaint)
        return found

    def evidence(self) -> dict[str, int]:
        """How many times each check could have failed."""
        return {check.__name__: sum(1 for _ in check(self)) for check in self.checks}

    def untried(self) -> set[str]:
        return {check for check, trials in self.evidence().items() if not trials}


def visible_files_are_right(record: Record) -> Trials:
    for line in record.find("looked"):
        if line["seen"]:
            yield line["node"], not line["wrong"], f"{line['wrong']} wrong files at {line['t']:.1f} s"


def saved_means_whole(record: Record) -> Trials:
    saved = set()
    for line in record.find("saved", "looked", "harmed"):
        if line["event"] == "saved":
            saved.add(line["node"])
        elif line.get("harm") in ("old", "empty", "rot"):
            saved.discard(line["node"])
        elif line["node"] in saved and line["event"] == "looked":
            yield line["node"], not line["missing"], f"{line['missing']} files missing at {line['t']:.1f} s"


def verified_bytes_survive(record: Record) -> Trials:
    """An old disk is owed what it held when it was copied. Rot may cost one piece.

    Any fall is a fault, but only the first figure after a restart is evidence that nothing was lost.
    """
    owed, copied, excused, restarted = defaultdict(int), defaultdict(int), defaultdict(int), set()
    for line in record.find("progress", "copied", "harmed", "started"):
        node = line["node"]
        if line["event"] == "copied":
            copied[node] = owed[node]
        elif line["event"] == "started":
            restarted.add(node)
        elif line.get("harm") in ("old", "empty"):
            owed[node] = copied[node] if line["harm"] == "old" else 0
        elif line.get("harm") == "rot":
            excused[node] += 256 * 1024
        elif line["event"] == "progress":
            lost = owed[node] - line["verified_bytes"]
            if lost > excused[node] or (node in restarted and owed[node] > excused[node]):
                yield node, lost <= excused[node], f"lost {lost} verified bytes at {line['t']:.1f} s"
            restarted.discard(node)
            excused[node] = max(0, excused[node] - max(0, lost))
            owed[node] = line["verified_bytes"]


def downloads_finish(record: Record) -> Trials:
    for part in record.cast("downloader"):
        saved = record.find("started", "saved", node=part.name)[-1]["event"] == "saved"
        yield part.name, saved, f"last said {record.find('progress', 'waiting', node=part.name)[-2:]}"


def commands_end_only_in_success(record: Record) -> Trials:
    for part in record.parts.values():
        finished = part.role == "downloader" and not part.stays and record.find("saved", node=part.name)
        ends = record.find("failed", "exited", node=part.name)
        wrong = [line for line in ends if line.get("status") != 0 or not finished]
        if ends or record.find("started", node=part.name):
            yield part.name, not wrong, f"ended by itself: {wrong[:1]}"


def waits_are_explained(record: Record) -> Trials:
    for part in record.cast("waiter"):
        explained = any(line["cause"] for line in record.find("waiting", node=part.name))
        yield part.name, explained, "never said why nothing arrives"


def same_bytes_same_link(record: Record) -> Trials:
    link = record.find("original")[0]["link"]
    for line in record.find("sharing"):
        yield line["node"], line["link"] == link, "gave another link"


def relay_memory_is_bounded(record: Record) -> Trials:
    """A relay that nobody floods is held to the bound too, but its keeping it shows nothing."""
    for line in record.find("memory"):
        part, held = record.parts[line["node"]], line["mib"] <= RELAY_MIB
        if part.role == "relay" and (part.spared or not held):
            yield part.name, held, f"used {line['mib']:.0f} MiB"


def no_relay_is_next_to_both_ends(record: Record) -> Trials:
    """A downloader with --seed has both roles, so the direction of its data tells its relays apart.

    That fails where as much flows each way, so the simulator also records where it `entered` in each role.
    """
    relays = {part.name for part in record.cast("relay")}
    seeding = relays & set().union(*(record.neighbours(part.name) for part in record.cast("seeder", "liar")))
    flows, stayers = record.data_flows(), {part.name for part in record.cast("downloader") if part.stays}
    for line in record.find("entered"):
        flows.add((line["node"], line["at"]) if line["role"] == "seed" else (line["at"], line["node"]))
    seeding |= relays & {to for sender, to in flows if sender in stayers}
    for part in record.cast("downloader", "waiter", "pinger"):
        feeding = {sender for sender, to in flows if to == part.name}
        if seeding and (used := relays & (feeding if part.stays else record.neighbours(part.name))):
            yield part.name, not used & seeding, f"shares {sorted(used & seeding)} with a seeder"


def nobody_else_is_contacted(record: Record) -> Trials:
    """Users speak only to relays and authorities. Those speak to each other, and to whoever spoke first."""
    servers = {part.name for part in record.cast("relay", "directory")}
    neighbours = {name: record.neighbours(name) for name in record.parts}
    for name, others in neighbours.items():
        for other in others:
            answers = name in servers and name in neighbours.get(other, ())
            yield name, other in servers or answers, f"sent to {other}"


def guards_are_kept(record: Record) -> Trials:
    """One may be replaced for each relay that went away, and all of them with the user's disk.

    A user who was never harmed has no reason to doubt a sound relay, and so none to call on a stand-in.
    It is evidence only if the user's side had more sound relays than the user may use.
    """
    relays = {part.name for part in record.cast("relay")}
    away = {line["node"] for line in record.find("harmed")}
    flooded = {part.name for part in record.cast("relay") if part.spared}
    for part in record.cast("downloader", "seeder", "waiter", "pinger"):
        harms = [line["harm"] for line in record.find("harmed", node=part.name)]
        disks = 1 + harms.count("old") + harms.count("empty")
        sides = {"download", "seed"} if part.stays else {"seed" if part.role == "seeder" else "download"}
        used = record.neighbours(part.name) & relays - away
        sound = {relay.name for relay in record.cast("relay") if relay.side in sides} - away
        most = len(sides) * (GUARD_RELAYS * disks if harms else ENTRIES_IN_USE + len(used & flooded))
        if not part.public and used and len(sound | used) > most:
            yield part.name, len(used) <= most, f"entered through {len(used)} sound relays"


def cells_have_one_size(record: Record) -> Trials:
    sent = [line for line in record.find("sent") if record.parts[line["node"]].role != "flooder"]
    for line in sent:
        held = line["size"] == sent[0]["size"] and line["size"] + 48 <= 1280
        yield line["node"], held, f"sent {line['size']} bytes"


def authorities_never_sign_twice(record: Record) -> Trials:
    """The evidence is each time that an authority lost its memory of what it had signed."""
    for line in record.find("equivocation"):
        yield line["node"], False, line["message"]
    for line in record.find("harmed"):
        if record.parts[line["node"]].role == "directory" and line["harm"] in ("old", "empty"):
            yield line["node"], True, ""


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
    guards_are_kept,
    cells_have_one_size,
    authorities_never_sign_twice,
)


def percentile(values: list[float], percent: float) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.inf
