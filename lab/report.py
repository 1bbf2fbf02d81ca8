"""Merges the machines' digests into one verdict, with the judge's figures and the same ideal."""

import copy
import math
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from statistics import fmean
from typing import Any

from lab.internet import MBIT
from lab.layout import Layout
from lab.records import SAMPLE_INTERVAL, Digest, Life
from lab.workload import Member, Outage, percentile, rounded

RELAY_MEMORY_MIB = 256
VIOLATIONS_SHOWN = 20
BASELINE_S = 60  # The goodput before a disaster is averaged over this long.
# The network has recovered once its goodput is this share of what the live relays can carry, for this long.
RECOVERED_SHARE, RECOVERED_FOR_S = 0.9, 30


@dataclass(frozen=True)
class MachineFault:
    """An outage of whole machines that was caused from outside. The ideal times must allow for it."""

    machines: Sequence[int]
    start_s: float
    end_s: float

    @classmethod
    def parse(cls, text: str) -> "MachineFault":
        """`3,10-19@300+60` is eleven machines away for a minute. Without `+60` they never return."""
        which, _, when = text.partition("@")
        spans = [[int(end) for end in span.split("-")] for span in which.split(",")]
        start, _, length = when.partition("+")
        machines = [index for span in spans for index in range(span[0], span[-1] + 1)]
        return cls(machines, float(start), float(start) + float(length or "inf"))


class Report:
    """The combined result of a run on many machines."""

    def __init__(self, layout: Layout, digests: Iterable[Digest], faults: Sequence[MachineFault]) -> None:
        self.cast = cast = layout.cast
        self.faults = faults
        for fault in faults:
            for member in (member for index in fault.machines for member in layout.machines[index]):
                member.outages.append(Outage(fault.start_s, fault.end_s, "cut"))
        newest = {digest.index: digest for digest in sorted(digests, key=lambda digest: digest.end_s)}
        self.digests = list(newest.values())
        self.machines = len(layout.machines)
        casts = [[member.name for member in members] for members in layout.machines]
        if any([list(digest.lives)] != casts[digest.index : digest.index + 1] for digest in self.digests):
            raise ValueError("a digest is from another run: check the workload, the seed and --machines")
        self.lives = {name: life for digest in self.digests for name, life in digest.lives.items()}
        self.survivors = [member for member in cast.of("downloader") if _survives(member)]
        seeded = {name for seeder in cast.of("seeder") if _survives(seeder) for name in seeder.collections}
        # A reader who saved a collection, and stays, keeps it alive after all its seeders have gone.
        heirs = {
            member.collections[0]: member
            for member in self.survivors
            if member.stay and self.saved(member) and member.collections[0] not in seeded
        }
        alive = seeded | heirs.keys()
        self.judged = [member for member in self.survivors if member.collections[0] in alive]
        # The ideal model would wait for ever for downloads that have no source in it. So it leaves out those
        # that cannot finish, and takes heirs for seeders. Both can only shorten the ideal times.
        self._heirs = list(heirs.values())
        self.ideal = cast.ideal_seconds(self.judged, self._heirs)
        self.took = {member: (self.saved(member) or math.inf) - member.start_s for member in self.judged}
        self.ratios = [self.took[member] / self.ideal[member] for member in self.judged if not member.patient]

    def saved(self, member: Member) -> float | None:
        return self.lives[member.name].saved_s if member.name in self.lives else None

    def series(self, *names: str) -> dict[int, float]:
        total: dict[int, float] = {}
        for digest in self.digests:
            for name in names:
                for t, amount in digest.series.get(name, {}).items():
                    total[t] = total.get(t, 0) + amount
        return dict(sorted(total.items()))

    def under_way(self) -> list[tuple[float, int]]:
        """How many downloads had started and not ended, after each change."""
        changes = []
        for member in self.cast.of("downloader"):
            gone = [outage.start_s for outage in member.outages if outage.end_s == math.inf]
            changes += [(member.start_s, 1), (min([self.saved(member) or math.inf, *gone]), -1)]
        counts, count = [], 0
        for t, change in sorted(changes):
            count += change
            if t < math.inf:
                counts.append((t, count))
        return counts

    def goodput_after_faults(self) -> dict[int, float]:
        """Goodput in each interval after the first fault, as a share of what the live relays can carry.

        They are taken to carry as much for each Mbit/s of their uplinks as all relays did before the fault.
        """
        start_s = min(fault.start_s for fault in self.faults)
        before = 0.0
        for digest in self.digests:  # A destroyed machine's digest ends some time before the fault.
            end = int(min(start_s, digest.end_s)) // SAMPLE_INTERVAL * SAMPLE_INTERVAL
            verified = digest.series.get("verified", {})
            before += fmean(verified.get(t, 0) for t in range(end - BASELINE_S, end, SAMPLE_INTERVAL))
        relays = self.cast.of("relay")
        for_each_mbit = before / uplinks_mbit(relays, start_s - 1)
        return {
            t: amount / max(1, for_each_mbit * uplinks_mbit(relays, t + SAMPLE_INTERVAL / 2))
            for t, amount in self.series("verified").items()
            if t >= start_s
        }

    def figures(self) -> dict[str, Any]:
        relays, downloads = self._lives("relay"), self._lives("downloader")
        gigabytes = max(1, sum(life.verified for life in downloads)) / 1e9
        heard = [member for member in self.judged if member.name in self.lives]
        firsts = [(self.lives[member.name].first_verified_s or math.inf) - member.start_s for member in heard]
        list_waits = [life.online_s - life.starts[0] for life in downloads if life.online_s is not None]
        resumed = [pair for life in downloads for pair in life.resumed]
        roles = "relay", "seeder", "downloader"
        violations = self._violations()
        figures = {
            "name": self.cast.workload.name,
            "seed": self.cast.seed,
            "scale": self.cast.scale,
            "machines": self.machines,
            "compiled": all(digest.compiled for digest in self.digests),
            "relays": len(relays),
            "relays_listed": sum(life.ready_s is not None for life in relays),
            "users_online": sum(life.online_s is not None for life in self.lives.values()),
            **{f"first_list_s_p{p}": percentile(list_waits, p) for p in (50, 95)},
            "most_downloads_at_once": max((count for _, count in self.under_way()), default=0),
            "downloads_surviving": len(self.survivors),
            "downloads_judged": len(self.judged),
            "downloads_checked": sum(life.checked for life in downloads),
            "verified_gb": gigabytes,
            **{f"ratio_p{p}": percentile(self.ratios, p) for p in (50, 95, 100)},
            **{f"seconds_p{p}": percentile(list(self.took.values()), p) for p in (50, 95)},
            "by_kind": {kind: self._times(members) for kind, members in self._kinds().items() if members},
            **(self._disaster() if self.faults else {}),
            "first_verified_s_p95": percentile(firsts, 95),
            "longest_stall_s_p95": percentile([life.longest_stall_s for life in downloads], 95),
            "longest_stall_s": max((self.lives[member.name].longest_stall_s for member in heard), default=0),
            "resumed": len(resumed),
            "resumed_gb": sum(before for before, _ in resumed) / 1e9,
            "resumed_with_less": sum(after < before for before, after in resumed),
            "relay_peak_mib": max((life.peak_mib for life in relays), default=0),
            "relay_most_circuits": max((life.most_circuits for life in relays), default=0),
            "client_peak_mib": max(
                (life.peak_mib for life in self._lives("seeder", "downloader")), default=0
            ),
            "directory_peak_mib": max((life.peak_mib for life in self._lives("directory")), default=0),
            "most_missed_lists": max((life.most_missed_lists for life in self.lives.values()), default=0),
            **{
                f"{role}_most_cores": max((life.most_cores for life in self._lives(role)), default=0)
                for role in ("directory", *roles)
            },
            "all_relays_cpu_s_per_gb": self._since_zero("relay cpu_s") / gigabytes,
            "relay_bytes_per_verified_byte": self._since_zero("relay sent") / 1e9 / gigabytes,
            "public_share": self._since_zero("public content")
            / max(1, self._since_zero("public content", "hidden content")),
            "relays_busy": self._relays_busy(),
            "machines_busy": 1 - self._at_peak("idle_ticks") / max(1, self._at_peak("ticks")),
            "lateness": self._since_zero(*(f"{role} late" for role in roles))
            / max(1, self._since_zero(*(f"{role} released" for role in roles))),
            "violation_count": len(violations),
            "violations": violations[:VIOLATIONS_SHOWN],
        }
        return rounded(figures)

    def drops(self) -> Counter[str]:
        return sum((Counter(digest.drops) for digest in self.digests), Counter())

    def public_collections(self) -> set[str]:
        return {name for seeder in self.cast.of("seeder") if seeder.public for name in seeder.collections}

    def _kinds(self) -> dict[str, list[Member]]:
        """The timed downloads, divided once by their collection's seeders and once by its size."""
        public = self.public_collections()
        sizes = {
            member: self.cast.size(member.collections[0]) for member in self.judged if not member.patient
        }
        middle = percentile(list(sizes.values()), 50)
        return {
            "some public seeders": [member for member in sizes if member.collections[0] in public],
            "only hidden seeders": [member for member in sizes if member.collections[0] not in public],
            "smaller half": [member for member, size in sizes.items() if size <= middle],
            "larger half": [member for member, size in sizes.items() if size > middle],
        }

    def _times(self, members: list[Member]) -> dict[str, Any]:
        columns = {
            "ratio": [self.took[member] / self.ideal[member] for member in members],
            "seconds": [self.took[member] for member in members],
        }
        times = {f"{name}_p{p}": percentile(column, p) for name, column in columns.items() for p in (50, 95)}
        return rounded({"downloads": len(members)} | times)

    def _disaster(self) -> dict[str, float]:
        relays = self.cast.of("relay")
        destroyed = sum(relay.up_mbit for relay in relays if not _survives(relay))
        ideal = self._ideal_among_all()
        ratios = [self.took[member] / ideal[member.name] for member in self.judged if not member.patient]
        return {
            **{f"ratio_among_all_p{p}": percentile(ratios, p) for p in (50, 95, 100)},
            "capacity_destroyed": destroyed / sum(relay.up_mbit for relay in relays),
            "recovery_s": self._recovery_s(),
        }

    def _ideal_among_all(self) -> dict[str, float]:
        """The ideal times, by name, if the downloads that could not finish take their share while they can.

        So that the model comes to an end, everything that was destroyed returns when the run is over.
        """
        cast, end_s = copy.deepcopy(self.cast), max(digest.end_s for digest in self.digests)
        for member in cast.members:
            member.outages = [replace(each, end_s=min(each.end_s, end_s)) for each in member.outages]
        ideal = cast.ideal_seconds(cast.of("downloader"), self._heirs)
        return {member.name: seconds for member, seconds in ideal.items()}

    def _recovery_s(self) -> float:
        """The seconds from the first fault until the network had recovered."""
        shares = self.goodput_after_faults()
        for start in shares:
            span = range(start, start + RECOVERED_FOR_S, SAMPLE_INTERVAL)
            if all(shares.get(t, 0) >= RECOVERED_SHARE for t in span):
                return start - min(fault.start_s for fault in self.faults)
        return math.inf

    def _violations(self) -> list[str]:
        found = [f"{name}: {what}" for name, life in self.lives.items() for what in life.violations]
        if late := sum(seconds == math.inf for seconds in self.took.values()):
            found.insert(0, f"{late} of {len(self.judged)} downloads with a live source were not saved")
        if large := sum(life.peak_mib > RELAY_MEMORY_MIB for life in self._lives("relay")):
            found.insert(0, f"{large} relays used more than {RELAY_MEMORY_MIB} MiB")
        return found

    def _relays_busy(self) -> float:
        """The part of the live relays' uplinks that was used at the peak."""
        relays = [relay for relay in self.cast.of("relay") if relay.name in self.lives]
        mbit = sum(uplinks_mbit(relays, t) for t in self._peak_intervals)
        return self._at_peak("relay sent") / max(1, mbit * MBIT * SAMPLE_INTERVAL)

    @cached_property
    def _peak_intervals(self) -> range:
        """The starts of the sample intervals in which at least half of the most downloads were under way."""
        counts = self.under_way()
        most = max((count for _, count in counts), default=0)
        times = [t for t, count in counts if 2 * count >= most] or [0]
        first, last = (round(t / SAMPLE_INTERVAL) * SAMPLE_INTERVAL for t in (times[0], times[-1]))
        return range(first, last, SAMPLE_INTERVAL)

    def _at_peak(self, name: str) -> float:
        return sum(amount for t, amount in self.series(name).items() if t in self._peak_intervals)

    def _lives(self, *roles: str) -> list[Life]:
        return [life for life in self.lives.values() if life.role in roles]

    def _since_zero(self, *names: str) -> float:
        return sum(amount for t, amount in self.series(*names).items() if t >= 0)


def uplinks_mbit(relays: list[Member], t: float) -> float:
    return sum(relay.capacity(t)[0] for relay in relays)


def _survives(member: Member) -> bool:
    return all(outage.end_s < math.inf or outage.mbit for outage in member.outages)
