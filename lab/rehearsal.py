"""Runs a workload in the simulator as the yardstick's judge does with processes, and reports timings."""

import dataclasses
import math
from collections.abc import Callable, Iterator
from functools import partial
from itertools import pairwise
from typing import Any

from lab.internet import MBIT
from lab.processor import PausingMachine
from lab.simulator import Machine, Tap
from lab.workload import Cast, Fault, Harm, Member, Outage, percentile, rounded
from lab.world import SHARED, Original, User, World
from lanternfish.directory import Side
from lanternfish.host import Event
from lanternfish.manifest import MERKLE_BLOCK_SIZE
from lanternfish.swarm.download.tuning import DEFAULT_MULTIPATH_PARAMETERS, MultipathParameters

EXIT_AFTER = 0.2  # A simulated downloader exits this many seconds after saving, as the real command would.
# A fault that targets the "busiest" nodes ranks them by their traffic over this many seconds.
TRAFFIC_WINDOW = 3


class Rehearsal:
    """One simulated run of a workload, with its faults and its measurements."""

    def __init__(
        self,
        cast: Cast,
        *taps: Tap,
        tuning: MultipathParameters = DEFAULT_MULTIPATH_PARAMETERS,
        kind: type[Machine] | None = None,
    ) -> None:
        """Builds and starts the network, up to the moment before the first download.

        Relays pause now and then, unless `kind` gives the class of every machine.
        """
        self.cast = cast
        self._tuning = tuning
        weather = cast.workload.weather
        self.world = world = World(
            cast.seed, dataclasses.replace(weather, garble=0, duplicate=0), relays=0, taps=taps
        )
        self.sim = world.sim
        self.sim.kind = kind or PausingMachine
        self.originals = {name: Original.make(name, sizes) for name, sizes in cast.files.items()}
        self.machines = dict(zip(cast.of("directory"), world.authorities, strict=True))
        self.users: dict[Member, User] = {}
        for member in cast.of("relay"):
            self.machines[member] = world.relay(side=Side(member.side), nat=member.nat, **_shape(member))
            self.machines[member].mtu = member.mtu
        self.sim.kind = kind or Machine
        world.settle()
        self._start_seeders()
        world.settle()
        for member in cast.of("seeder"):
            self._rot(member)
        self.sim.weather = weather
        self.epoch = self.sim.now
        self._traffic: dict[Member, tuple[int, int]] = {}
        # Samples of relay load: the downloads in progress, the relay, the bytes that it sent, and its
        # capacity.
        self._busy_samples: list[tuple[int, Member, float, float]] = []
        self._sent: dict[Member, int] = {}
        for machine in self.machines.values():
            for fifo in machine.up, machine.down:
                fifo.bytes = fifo.packets = fifo.dropped = 0
                fifo.waited = 0
        self.sim.listeners.append(self._hear)
        self._sample()
        for member in cast.of("downloader"):
            self.sim.after(member.start_s, partial(self._start, member))
        for fault in cast.workload.faults:
            self.sim.after(fault.at_s, partial(self._inflict, fault))

    @property
    def now(self) -> float:
        return self.sim.now - self.epoch

    def play(self, seconds: float = math.inf) -> bool:
        """Runs for `seconds`, or until the deadline. Returns whether every download has been saved."""
        downloaders, end = self.cast.of("downloader"), min(self.now + seconds, self.cast.workload.deadline_s)

        def saved() -> bool:
            return all(self._took(member) < math.inf for member in downloaders)

        self.sim.run_until(lambda: saved() or self.now >= end, math.inf, step=0.25)
        return saved()

    def downloads(self) -> list[dict[str, Any]]:
        """Returns a row of measurements for each download that has started, with the worst last."""
        ideal = self.cast.ideal_seconds(self.cast.of("downloader"))
        rows = []
        for member in (member for member in ideal if member in self.users):
            user, took = self.users[member], self._took(member)
            user.check()
            gains = list(_gains(user.machine, self.epoch + member.start_s))
            rows.append(
                {
                    "name": member.name,
                    "collection": member.collections[0],
                    "down_mbit": member.down_mbit,
                    "start_s": member.start_s,
                    "patient": member.patient,
                    "first_verified_s": gains[0] if gains else math.inf,
                    "longest_stall_s": max(
                        (after - before for before, after in pairwise(gains)), default=0.0
                    ),
                    "faults": len(member.outages),
                    "verified": user.verified / max(1, self.cast.size(member.collections[0])),
                    "seconds": took,
                    "ideal_s": ideal[member],
                    "ratio": took / ideal[member],
                }
            )
        return sorted(rows, key=lambda row: row["ratio"])

    def uplinks(self) -> list[dict[str, Any]]:
        """Returns a row of uplink measurements for each relay and each user who seeds."""
        return [
            {
                "name": member.name,
                "side": member.side,
                "up_mbit": member.up_mbit,
                "utilisation": machine.up.bytes / (member.up_mbit * MBIT * self.now),
                "modem_wait_ms": 1000 * machine.up.waited / max(1, machine.up.packets),
                "modem_drops": machine.up.dropped + machine.down.dropped,
                "own_drops": machine.host.drops.total(),
            }
            for member, machine in self.machines.items()
            if member.role in ("relay", "seeder") or member.stay
        ]

    def figures(self) -> dict[str, Any]:
        rows, relays = self.downloads(), self.cast.of("relay")
        carried = sum(self.machines[relay].up.bytes for relay in relays)

        def column(name: str, percent: float) -> float:
            return percentile([row[name] for row in rows if not row["patient"]], percent)

        late = sum(self._took(member) == math.inf for member in self.cast.of("downloader"))
        figures = {
            "name": self.cast.workload.name,
            "seed": self.cast.seed,
            "scale": self.cast.scale,
            "downloads": len(rows),
            **{f"ratio_p{p}": column("ratio", p) for p in (50, 95, 100)},
            **{f"seconds_p{p}": column("seconds", p) for p in (50, 95)},
            "patient_ratio_p100": max((row["ratio"] for row in rows if row["patient"]), default=None),
            "first_verified_s_p95": column("first_verified_s", 95),
            "relay_utilisation": carried / (sum(relay.up_mbit for relay in relays) * MBIT * self.now),
            "relays_busy": self._busy(relays),
            "nat_relays_busy": self._busy([relay for relay in relays if relay.nat]),
            "relay_bytes_per_verified_byte": carried
            / max(1, sum(user.verified for user in self.users.values())),
            "violations": [f"{late} downloads were not saved by the deadline"] * bool(late),
        }
        return rounded(figures)

    def _busy(self, relays: list[Member]) -> float | None:
        """Returns the fraction of these relays' capacity used at the peak, as the judge counts it."""
        most = max((running for running, *_ in self._busy_samples), default=0)
        used = offered = 0.0
        for running, relay, sent, capacity in self._busy_samples:
            if 2 * running >= most and relay in relays:
                used += sent
                offered += capacity
        return used / offered if offered else None

    def _start_seeders(self) -> None:
        for member in self.cast.of("seeder") + self.cast.of("idler"):
            shared = [self.originals[name] for name in member.collections]
            self._enter(member, self.world.seeder(*shared, public=member.public, **_shape(member)))

    def _enter(self, member: Member, user: User) -> None:
        user.machine.mtu = member.mtu
        self.users[member], self.machines[member] = user, user.machine

    def _start(self, member: Member) -> None:
        wanted = self.originals[member.collections[0]]
        user = self.world.downloader(
            wanted, seed=member.stay, background=member.patient, tuning=self._tuning, **_shape(member)
        )
        self._enter(member, user)

    def _took(self, member: Member) -> float:
        saved_at = self.users[member].saved_at if member in self.users else None
        return (saved_at or math.inf) - self.epoch - member.start_s

    def _hear(self, machine: Machine, event: Event) -> None:
        if event["event"] == "saved" and not any(m.stay and self.machines[m] is machine for m in self.users):
            self.sim.after(EXIT_AFTER, machine.kill)

    def _rot(self, member: Member) -> None:
        for name in member.collections if member.corrupt_pct else []:
            for path, content in self.originals[name].files.items():
                for at in range(0, len(content), MERKLE_BLOCK_SIZE):
                    if self.cast.random.random() * 100 < member.corrupt_pct:
                        self.users[member].disk.rot(SHARED / name / path, at)

    def _sample(self) -> None:
        running = sum(m.role == "downloader" and self._took(m) == math.inf for m in self.users)
        for relay in self.cast.of("relay"):
            sent = self.machines[relay].up.bytes
            if relay in self._sent:
                capacity = relay.capacity(self.now - TRAFFIC_WINDOW)[0] * MBIT * TRAFFIC_WINDOW
                self._busy_samples.append((running, relay, sent - self._sent[relay], capacity))
            self._sent[relay] = sent
        for member, machine in self.machines.items():
            self._traffic[member] = (
                self._traffic.get(member, (0, 0))[1],
                machine.up.bytes + machine.down.bytes,
            )
        self.sim.after(TRAFFIC_WINDOW, self._sample)

    def _inflict(self, fault: Fault) -> None:
        members = [
            member
            for member, machine in self.machines.items()
            if member.role == fault.role and machine.running and member.capacity(self.now)[0]
        ]
        self.cast.random.shuffle(members)
        if fault.pick == "busiest":
            lately = {member: after - before for member, (before, after) in self._traffic.items()}
            members.sort(key=lambda member: -lately.get(member, 0))
        members.sort(key=lambda member: self._took(member) < math.inf)
        for member in members[: fault.count]:
            member.outages.append(self.cast.outage(fault))
            self._hurt(member, member.outages[-1])

    def _hurt(self, member: Member, outage: Outage) -> None:
        machine = self.machines[member]

        def shape(mbit: float = math.inf) -> None:
            machine.up.rate, machine.down.rate = (
                min(member.up_mbit, mbit) * MBIT,
                min(member.down_mbit, mbit) * MBIT,
            )

        harms: dict[Harm, tuple[Callable[[], object], Callable[[], object]]] = {
            "kill": (machine.kill, machine.restart),
            "wipe": (self.users.get(member, machine).wipe, machine.restart),
            "pause": (machine.pause, machine.resume),
            "cut": (machine.cut, machine.heal),
            "throttle": (partial(shape, outage.mbit), shape),
        }
        do, undo = harms[outage.harm]
        do()
        self.sim.after(outage.end_s - outage.start_s, undo)


def _shape(member: Member) -> dict[str, Any]:
    return {"up": member.up_mbit * MBIT, "down": member.down_mbit * MBIT, "buffer": member.buffer_ms / 1000}


def _gains(machine: Machine, since: float) -> Iterator[float]:
    """Yields the times at which a downloader's verified bytes reached a new maximum."""
    most = 0
    for event in machine.reported("progress"):
        if event["verified_bytes"] > most:
            most = event["verified_bytes"]
            yield event["at"] - since
