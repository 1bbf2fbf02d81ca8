"""Measurements of building a circuit. `lab/benchmarks/circuit_build.py` runs them."""

import json
import math
from collections.abc import Callable

from lab import Weather
from lab.rigs.onion import CircuitTestbed
from lab.weather import WORST

SEEDS = 1000
WEATHERS = {
    "190 ms, 3%": Weather(rtt=0.19, loss=0.03, jitter=0.005),
    "300 ms, 5% in runs of 3": WORST,
}


def one_pass(bed: CircuitTestbed) -> bool:
    return bed.build().reply is not None


def percentile(values: list[float], percent: int) -> float:
    return round(sorted(values)[math.ceil(len(values) * percent / 100) - 1], 2)


def measure(weather: Weather, warm: bool, build: Callable[[CircuitTestbed], bool]) -> dict[str, float]:
    times, cells = [], 0
    for seed in range(SEEDS):
        bed = CircuitTestbed(seed, weather)
        while warm and not one_pass(bed):
            pass
        bed.sim.run(3)
        started, before = bed.sim.now, sum(machine.up.packets for machine in bed.machines)
        built = build(bed)
        times.append(bed.sim.now - started if built else math.inf)
        bed.sim.run(1)
        cells += sum(machine.up.packets for machine in bed.machines) - before
    return {
        **{f"p{percent}_s": percentile(times, percent) for percent in (50, 95, 99)},
        "failed": times.count(math.inf) / SEEDS,
        "relay_cells": round(cells / SEEDS, 1),
    }


def dead_hop(weather: Weather, position: int) -> dict[str, float]:
    attempts = []
    for seed in range(SEEDS):
        bed = CircuitTestbed(seed, weather)
        one_pass(bed)
        bed.machines[position].kill()
        attempts.append(bed.build())
    times = [attempt.took for attempt in attempts]
    named = sum(attempt.circuit.failed_at == position for attempt in attempts) / SEEDS
    return {"p50_s": percentile(times, 50), "p95_s": percentile(times, 95), "rightly_named": named}


def report(build: Callable[[CircuitTestbed], bool], **labels: object) -> None:
    for name, weather in WEATHERS.items():
        for warm in False, True:
            print(json.dumps({**labels, "links": name, "open": warm, **measure(weather, warm, build)}))
