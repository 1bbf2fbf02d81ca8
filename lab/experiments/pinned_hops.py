"""Runs any command with another way of sharing circuits among a user's own guards and lanes.

    python -m lab.experiments.pinned_hops own_rates lab simulate yardstick/workloads/evening.json
    yardstick/judge.py run WORKLOAD --command "python -m lab.experiments.pinned_hops unaware lanternfish"

Only this process is changed, so the command must start no workers. The designs that never left the flow model
are in pinned_hops_model.patch. journal/pinned-hops.md has the results.
"""

import math
import runpy
import sys
from collections.abc import Callable, Container, Mapping, Sequence
from weakref import WeakKeyDictionary

import pytest

from lanternfish.directory import Relay, Side
from lanternfish.directory.client import PathSelector, guards
from lanternfish.directory.client.lanes import Lane, Lanes
from lanternfish.directory.client.pinned_loads import MIN_LOAD_WEIGHT_FACTOR, PinnedLoads
from lanternfish.directory.client.tenure import RelayListingHistory
from lanternfish.swarm.download.connection import DownloadConnection


def unaware(patch: pytest.MonkeyPatch) -> None:
    """No class of load is heeded."""
    patch.setattr(PinnedLoads, "record", lambda *_: None)


def own_rates(patch: pytest.MonkeyPatch) -> None:
    """No class is heeded. A downloader weighs its guards as a seeder does its lanes, by their rates."""
    unaware(patch)
    measured: WeakKeyDictionary[PathSelector, Lanes] = WeakKeyDictionary()
    estimate, note = DownloadConnection.update_rate_estimate, PathSelector.on_rate_measured
    score = PathSelector._guard_score

    def report(connection: DownloadConnection, now: float) -> None:
        estimate(connection, now)
        if connection.has_measured_rate and connection.outstanding:
            connection.circuit.report_rate(connection.rate, now)

    def note_by_guard(paths: PathSelector, path: Sequence[Relay], rate: float, now: float) -> None:
        if paths.side is Side.SEED:
            return note(paths, path, rate, now)
        if paths not in measured:
            measured[paths] = Lanes(paths._host, "never saved", paths._directory_client.periods)
        blank = Lane(b"", 0, 0, RelayListingHistory(0))
        return measured[paths].by_guard.setdefault(path[0].id, blank).note_rate(rate, now)

    def score_by_rate(paths: PathSelector, guard: Relay, busy: Mapping[bytes, int], now: float) -> float:
        lanes, factor = measured.get(paths), 1.0
        if lanes and guard.id in lanes.by_guard:
            factor = max(MIN_LOAD_WEIGHT_FACTOR, lanes.weight_factor(lanes.by_guard[guard.id], now))
        return factor * score(paths, guard, busy, now)

    patch.setattr(DownloadConnection, "update_rate_estimate", report)
    patch.setattr(PathSelector, "on_rate_measured", note_by_guard)
    patch.setattr(PathSelector, "_guard_score", score_by_rate)


def unbounded(patch: pytest.MonkeyPatch) -> None:
    """Every pinned hop's class counts in full. A liar gains, and a peer can find a seeder's guard."""
    heard: WeakKeyDictionary[PathSelector, dict[bytes, int]] = WeakKeyDictionary()

    def record(paths: PathSelector, path: Sequence[Relay], loads: Sequence[int], _now: float) -> None:
        heard.setdefault(paths, {})[path[0].id] = max(loads[: 2 if paths.side is Side.SEED else 1])

    def weighted(score: Callable[..., float]) -> Callable[..., float]:
        def by_load(paths: PathSelector, guard: Relay, busy: Mapping[bytes, int], now: float) -> float:
            return score(paths, guard, busy, now) * math.sqrt(0.5) ** heard.get(paths, {}).get(guard.id, 0)

        return by_load

    patch.setattr(PathSelector, "on_loads_reported", record)
    for name in "_guard_score", "_lane_score":
        patch.setattr(PathSelector, name, weighted(getattr(PathSelector, name)))


def six_lanes(patch: pytest.MonkeyPatch) -> None:
    """A seeder uses its reserves all the time, so twice as many guards see its address."""
    in_use, usual = guards.Guards.in_use, guards.PRIMARY_GUARD_COUNT

    def all_in_use(own: guards.Guards, now: float, barred: Container[bytes] = ()) -> list[Relay]:
        is_seeder = any(guard.side is Side.SEED for guard in own._members)
        guards.PRIMARY_GUARD_COUNT = 2 * usual if is_seeder else usual
        chosen = in_use(own, now, barred)
        guards.PRIMARY_GUARD_COUNT = usual
        return chosen

    patch.setattr(guards.Guards, "in_use", all_in_use)


DESIGNS: dict[str, Callable[[pytest.MonkeyPatch], None]] = {
    design.__name__: design for design in (unaware, own_rates, unbounded, six_lanes)
}

if __name__ == "__main__":
    _, name, *sys.argv = sys.argv
    DESIGNS[name](pytest.MonkeyPatch())
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
