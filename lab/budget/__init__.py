"""The cost budget: what small simulated networks may cost, so that no change slows them unnoticed.

`budget.json` holds each figure on many seeds. A change is over the budget if its mean on the first few is
worse than the recorded mean by more than the recorded spread. Any change draws the random numbers afresh, so
a single seed's figure cannot be compared with its own past.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import fmean
from unittest.mock import patch

from lab.internet import MBIT
from lab.processor import PacedMachine
from lab.rehearsal import Rehearsal
from lab.simulator import Machine
from lab.workload import Cast, Workload
from lanternfish.onion import CircuitManager

FOLDER = Path(__file__).parent
RECORD = FOLDER / "budget.json"
WORKLOADS = "roomy", "full", "overload"
RECORDED_SEEDS, CHECKED_SEEDS = range(1, 9), range(1, 3)
# For each figure, 1 if more is worse, and -1 if less is.
WORSE = {"relayed_bytes_per_byte": 1, "circuits_per_download": 1, "goodput_mbit": -1}

Runs = dict[str, list[float]]


def play(name: str, seed: int) -> dict[str, float]:
    """Returns the figures of one run. An unfinished download makes the goodput zero."""
    cast = Cast(Workload.load(FOLDER / f"{name}.json"), seed)
    # Machines that rest between turns, as processes do, take several times as long to simulate.
    kind = PacedMachine if name == "roomy" else Machine
    rehearsal, build, circuits = Rehearsal(cast, kind=kind), CircuitManager.build, 0

    def count(*arguments: object, **options: object) -> object:
        nonlocal circuits
        circuits += 1
        return build(*arguments, **options)  # type: ignore[arg-type]

    with patch.object(CircuitManager, "build", count):
        rehearsal.play()
    downloads = rehearsal.downloads()
    size = fmean(cast.size(row["collection"]) for row in downloads)
    return {
        "relayed_bytes_per_byte": rehearsal.figures()["relay_bytes_per_verified_byte"],
        "circuits_per_download": circuits / len(downloads),
        "goodput_mbit": size / MBIT / fmean(row["seconds"] for row in downloads),
    }


def measure(seeds: range) -> dict[str, Runs]:
    """Plays every workload on every seed, all at once as far as there are cores."""
    with ProcessPoolExecutor() as pool:
        started = {name: [pool.submit(play, name, seed) for seed in seeds] for name in WORKLOADS}
    return {
        name: {figure: [float(f"{run.result()[figure]:.4g}") for run in runs] for figure in WORSE}
        for name, runs in started.items()
    }


def recorded(name: str) -> Runs:
    runs: Runs = json.loads(RECORD.read_text())[name]
    return runs


def excesses(runs: Runs, budget: Runs) -> list[str]:
    """Describes each figure whose mean is worse than the budget's by more than the budget's spread."""
    found = []
    for figure, sign in WORSE.items():
        mean, usual, spread = (
            fmean(runs[figure]),
            fmean(budget[figure]),
            max(budget[figure]) - min(budget[figure]),
        )
        if sign * (mean - usual) > spread:
            found.append(f"{figure} is {mean:.4g}, against {usual:.4g} with a spread of {spread:.2g}")
    return found
