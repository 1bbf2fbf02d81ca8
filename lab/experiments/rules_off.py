"""Plays a workload in the simulator with some of the swarm's rules switched off.

    python -m lab.experiments.rules_off youth dash --seed 1
    python -m lab.experiments.rules_off help+insurance short
    python -m lab.experiments.rules_off none flash

It is also a plugin for pytest, to show that a rule's test fails without the rule:

    python -m pytest -p lab.experiments.rules_off --off youth tests/swarm

switches.py lists the rules, and journal/rules-off.md has the results.
"""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from lab.days import day
from lab.experiments.switches import RULES
from lab.options import new_parser
from lab.random_workloads import random_workload
from lab.rehearsal import Rehearsal
from lab.workload import Cast, Workload

ROOT = Path(__file__).parents[2]

# Reduced versions of larger workloads, which run in a minute or two. Each gives the fraction of the
# downloaders and of each file to keep. Link speeds are not scaled, because several rules depend on them.
CUT_DOWN = {
    "crush": ("overload", 0.5, 0.4),
    "flash": ("flash-crowd", 0.5, 0.25),
    "swarms": ("three-swarms", 0.6, 0.3),
}


def load(name: str) -> Workload:
    """Loads a workload by its name in a `workloads` folder or in `CUT_DOWN`, or as `random-N` or `day-N`."""
    if name.startswith("day-"):
        return day(int(name.removeprefix("day-")))
    if name.startswith("random-"):
        return random_workload(int(name.removeprefix("random-")))
    if name not in CUT_DOWN:
        paths = (ROOT / folder / "workloads" / f"{name}.json" for folder in ("lab/benchmarks", "yardstick"))
        return Workload.load(next(path for path in paths if path.exists()))
    whole, people, size = CUT_DOWN[name]
    workload = load(whole)
    for collection in workload.collections:
        collection.files[:] = [
            replace(files, bytes=tuple(round(size * each) for each in files.bytes))
            for files in collection.files
        ]
    downloaders = [replace(group, count=round(people * group.count)) for group in workload.downloaders]
    return replace(workload, name=name, downloaders=downloaders)


def play(name: str, seed: int) -> dict[str, object]:
    rehearsal = Rehearsal(Cast(load(name), seed))
    rehearsal.play()
    return rehearsal.figures()


def switch_off(rules: str, patch: pytest.MonkeyPatch) -> None:
    for rule in rules.split("+"):
        if rule != "none":
            RULES[rule](patch)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--off", default="none", help="rules to switch off, with + between")


@pytest.fixture(autouse=True, scope="session")
def _rules_off(request: pytest.FixtureRequest) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        switch_off(request.config.getoption("--off"), patch)
        yield


if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("rules", help=f"with + between: none, {', '.join(RULES)}")
    parser.add_argument("workload")
    options = parser.parse_args()
    switch_off(options.rules, pytest.MonkeyPatch())
    print(json.dumps(play(options.workload, options.seed)))
