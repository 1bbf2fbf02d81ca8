"""Shows where the time of a distributed run went: by phase, by what was awaited, and for the slowest."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from statistics import fmean
from typing import Any

from lab.internet import MBIT
from lab.records import SAMPLE_INTERVAL, Life
from lab.report import Report, uplinks_mbit
from lab.workload import Member, percentile

Table = list[dict[str, Any]]

PHASES: dict[str, Callable[[Life], float | None]] = {
    "relay list": lambda life: life.online_s,
    "manifest": lambda life: life.manifest_s,
    "first piece": lambda life: life.first_verified_s,
    "half": lambda life: life.half_verified_s,
    "last piece": lambda life: life.all_verified_s,
    "saved": lambda life: life.saved_s,
}
PERCENTS = 50, 90, 99, 100
# Each group of downloads ends at this percentile of time divided by the ideal.
GROUPS = {"faster half": 50, "50-90%": 90, "90-99%": 99, "slowest 1%": 100}
SIZE_BOUNDS_MBIT = 20, 80
PERIOD_S = 300
AFTERMATH_S = 180


def tables(report: Report) -> list[Table]:
    downloads = [member for member in report.judged if member.name in report.lives]
    if not downloads:
        return []
    ends = [report.saved(member) or math.inf for member in downloads]
    until_s = min(percentile(ends, 90), max(digest.end_s for digest in report.digests))
    return [
        _phases(report, downloads),
        _processors(report, until_s),
        _shares(report, "downloader waits for ", until_s),
        _shares(report, "relay capacity: ", until_s),
        _relay_use(report, until_s),
        _slowest(report, downloads),
        *([_recovery(report)] if report.faults else []),
    ]


def _phases(report: Report, downloads: list[Member]) -> Table:
    """The seconds from each download's own start until the end of each phase."""
    columns = {
        name: [(at(report.lives[member.name]) or math.inf) - member.start_s for member in downloads]
        for name, at in PHASES.items()
    }
    columns["ideal"] = [report.ideal[member] for member in downloads]
    return [
        {"seconds until": name} | {f"{p}%": percentile(seconds, p) for p in PERCENTS}
        for name, seconds in columns.items()
    ]


def _total(report: Report, name: str, until_s: float) -> float:
    return sum(amount for t, amount in report.series(name).items() if 0 <= t < until_s)


def _processors(report: Report, until_s: float) -> Table:
    """The percentage of their time for which processes computed, awaited a core, or had a disk job."""
    parts = {"computing": "cpu_s", "awaiting a core": "runnable_s", "disk job running": "disk_s"}
    return [
        {"% of time": role}
        | {part: 100 * _total(report, f"{role} {name}", until_s) / alive_s for part, name in parts.items()}
        for role in ("relay", "seeder", "downloader", "directory")
        if (alive_s := _total(report, f"{role} observed_s", until_s))
    ]


def _shares(report: Report, prefix: str, until_s: float) -> Table:
    names = {name for digest in report.digests for name in digest.series if name.startswith(prefix)}
    totals = Counter({name: _total(report, name, until_s) for name in sorted(names)})
    return [
        {prefix.strip(): name.removeprefix(prefix), "%": 100 * amount / (totals.total() or 1)}
        for name, amount in totals.most_common()
    ]


def _relay_use(report: Report, until_s: float) -> Table:
    """The percentage of the live relays' uplinks that was used, by side and size, in each period."""
    groups = defaultdict(list)
    for relay in sorted(report.cast.of("relay"), key=lambda relay: (relay.side, relay.up_mbit)):
        if relay.name in report.lives:
            size = ("small", "medium", "large")[sum(relay.up_mbit >= bound for bound in SIZE_BOUNDS_MBIT)]
            groups[f"{relay.side}, {size}"].append(relay)

    def use(relays: list[Member], start: int) -> float:
        times = range(start, min(start + PERIOD_S, math.ceil(until_s)), SAMPLE_INTERVAL)
        sent = sum(report.lives[relay.name].sent.get(t, 0) for relay in relays for t in times)
        offered = sum(relay.capacity(t)[0] for relay in relays for t in times) * MBIT * SAMPLE_INTERVAL
        return 100 * sent / (offered or math.inf)

    return [
        {"% of uplinks used": name, "relays": len(relays)}
        | {f"from {start} s": use(relays, start) for start in range(0, math.ceil(until_s), PERIOD_S)}
        for name, relays in groups.items()
    ]


def _slowest(report: Report, downloads: list[Member]) -> Table:
    """Sets the slowest downloads beside the others, by everything that could explain them."""
    public = report.public_collections()
    readers = Counter(member.collections[0] for member in downloads)
    ranked = sorted(downloads, key=lambda member: report.took[member] / report.ideal[member])

    def describe(member: Member) -> dict[str, float]:
        life, took = report.lives[member.name], report.took[member]
        waits = Counter(life.waits)
        active_s = waits.total() or math.inf
        return {
            "ratio": took / report.ideal[member],
            "seconds": took,
            "MB": report.cast.size(member.collections[0]) / 1e6,
            "readers": readers[member.collections[0]],
            "% public": 100 * (member.collections[0] in public),
            "connections": life.connection_s / active_s,
            "kbit/s each": life.verified * 8e-3 / (life.connection_s or math.inf),
            "% on relays": 100 * waits["relays"] / active_s,
            "% on seeders": 100 * waits["seeders' lines"] / active_s,
            "% awaiting a core": 100 * life.runnable_s / (life.observed_s or math.inf),
            "stall s": life.longest_stall_s,
        }

    rows, start = [], 0
    for name, percent in GROUPS.items():
        end = math.ceil(len(ranked) * percent / 100)
        if start < end:
            rows.append({"means of": name} | _means(map(describe, ranked[start:end])))
        start = end
    return rows


def _recovery(report: Report) -> Table:
    """What was left of the relays in each interval after the first fault, and how well it was used."""
    relays, verified = report.cast.of("relay"), report.series("verified")
    start_s = min(fault.start_s for fault in report.faults)
    whole_mbit = sum(relay.up_mbit for relay in relays)
    return [
        {
            "seconds after the fault": round(t - start_s),
            "% of uplinks alive": 100 * uplinks_mbit(relays, t + SAMPLE_INTERVAL / 2) / whole_mbit,
            "goodput, Mbit/s": verified[t] / SAMPLE_INTERVAL / MBIT,
            "% of what they can carry": 100 * share,
        }
        for t, share in report.goodput_after_faults().items()
        if t < start_s + AFTERMATH_S
    ]


def _means(rows: Iterable[dict[str, float]]) -> dict[str, float]:
    every = list(rows)
    return {name: fmean(row[name] for row in every) for name in every[0]}
