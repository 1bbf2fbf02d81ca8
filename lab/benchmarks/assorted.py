"""Draws small workloads at random, over all that the judge can vary, and plays them in the simulator.

    python -m lab.benchmarks.assorted 1 60               # a line for each, the worst last
    python -m lab.benchmarks.assorted 17 17 --save runs  # runs/assorted-17.json, for the judge

The workloads in yardstick/ are the ones that we have tuned on. These find what they miss.
"""

import math
import os
import statistics
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

import msgspec

from lab.internet import MBIT
from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.workload import Cast, Collection, Fault, Files, Group, Harm, Links, Role, Workload

# The limit on the total bytes of a workload's downloads, which determines how long it takes to simulate.
MAX_BYTES = 150e6
COLUMNS = "ratio", "seconds", "ideal_s", "first_verified_s", "longest_stall_s"


def draw_workload(seed: int) -> Workload:
    random = Random(f"assorted {seed}")

    def spread(low: float, high: float) -> float:
        return round(low * (high / low) ** random.random(), 1)

    def line(low: float, high: float) -> dict[str, Any]:
        up = spread(low, high)
        down = max(3.0, up * random.choice([1, 4, 4, 10]))
        buffer_ms = random.choice([50, 100, 250, 250, 500, 1000])
        return {"up_mbit": (up * 0.7, up * 1.3), "down_mbit": (down, down * 1.3), "buffer_ms": buffer_ms}

    links = Links(
        rtt_ms=random.choice([(80, 300), (80, 300), (80, 120), (250, 300)]),
        loss_pct=random.choice([(1, 5), (1, 5), (1, 2), (4, 5)]),
        jitter_ms=random.choice([5, 5, 15, 30]),
        burst=random.choice([1, 1, 2, 4]),
    )
    relays = [
        Group(random.randint(3, 8), **line(40, 120)),
        Group(random.randint(6, 16), **line(15, 50)),
        Group(random.randint(0, 12), **line(4, 12)),
    ]
    names = "abc"[: random.choice([1, 1, 2, 3])]
    seeders = [
        Group(random.choice([1, 1, 2, 4]), **line(2, 60), collections=[name], public=random.random() < 0.25)
        for name in names
    ]
    seconds = spread(15, 90)
    downloaders, collections = [], []
    for name, seeder in zip(names, seeders, strict=True):
        count, stay = random.choice([1, 1, 2, 4]), random.random() < 0.4
        arrivals = (0, random.choice([0, seconds / 2]))
        downloaders.append(Group(count, **line(0.7, 30), wants={name: 1}, start_s=arrivals, stay=stay))
        mbit = min(_least(seeder.up_mbit) * seeder.count / count, _least(downloaders[-1].down_mbit))
        size = min(mbit * MBIT * seconds, MAX_BYTES / count / len(names))
        files = random.choice([1, 5, 300])
        collections.append(Collection(name, [Files(files, (int(size / files / 2), int(size / files * 1.5)))]))
    faults = [_draw_fault(random, seconds) for _ in range(random.choice([0, 1, 2, 4]))]
    return Workload(
        name=f"assorted-{seed}",
        seed=seed,
        deadline_s=600,
        links=links,
        relays=relays,
        collections=collections,
        seeders=seeders,
        downloaders=downloaders,
        faults=faults,
    )


def _least(mbit: Any) -> float:
    return float(mbit[0])


def _draw_fault(random: Random, seconds: float) -> Fault:
    roles: list[Role] = ["relay", "relay", "relay", "seeder", "downloader"]
    harms: list[Harm] = ["kill", "kill", "pause", "cut", "throttle", "throttle", "wipe"]
    role = random.choice(roles)
    harm = random.choice(harms)
    return Fault(
        at_s=round(random.uniform(5, 5 + seconds * 0.8)),
        do=harm,
        role=role,
        count=random.randint(1, 3) if role == "relay" else 1,
        pick="busiest",
        undo_after_s=random.choice([10, 30, 500] if role == "relay" else [2, 10, 25]),
        mbit=random.choice([0.5, 1, 3]) if harm == "throttle" else 0,
    )


def play(seed: int) -> dict[str, Any]:
    """Simulates one random workload, and returns the measurements of its worst download."""
    rehearsal = Rehearsal(Cast(draw_workload(seed), seed))
    rehearsal.play()
    return rehearsal.downloads()[-1] | {"seed": seed}


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("first", type=int)
    parser.add_argument("last", type=int)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--save", type=Path, metavar="FOLDER", help="write the workloads instead")
    options = parser.parse_args()
    seeds = range(options.first, options.last + 1)
    if options.save:
        for workload in map(draw_workload, seeds):
            (options.save / f"{workload.name}.json").write_bytes(msgspec.json.encode(workload))
        return
    with ProcessPoolExecutor(options.jobs) as pool:
        rows = sorted(pool.map(play, seeds), key=lambda row: row["ratio"])
    print("seed   ratio seconds   ideal   first   stall")
    for row in rows:
        print(f"{row['seed']:4}", *(f"{row[column]:7.2f}" for column in COLUMNS), row["name"])
    print(f"geometric mean {math.exp(statistics.mean(math.log(row['ratio']) for row in rows)):.3f}")


if __name__ == "__main__":
    main()
