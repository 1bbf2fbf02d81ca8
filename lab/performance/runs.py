"""Reads the raw results of one commit. lab/results/README.md describes the format."""

import json
import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REQUIRED_KEYS = "commit", "machine", "load"
MAX_LATENESS = 0.02  # Above this share of late packets, the emulator itself fell behind.
MAX_WITHHELD = 0.05  # Of the processor time, by a virtual machine's host.


@dataclass(frozen=True)
class Run:
    """One line of results: what the judge or a similar script printed, and where it ran."""

    fields: dict[str, Any]

    @property
    def workload(self) -> str:
        """The workload's name. The scenarios of peer_tor.py get the names of their counterparts."""
        if self.fields.get("scenario") == "single":
            return f"single-{self.fields['mode']}"
        return str(self.fields.get("scenario") or self.fields["name"])

    @property
    def system(self) -> str:
        """What ran: Lanternfish, or Tor with its settings."""
        if "peer" not in self.fields:
            return "Lanternfish"
        settings = ["Tor", self.fields["tcp"].upper(), "tuned" if self.fields["tuned"] else "defaults"]
        if self.workload != "crowd":
            settings.append(f"{self.fields['streams']} circuits")
        if self.fields.get("guards") or self.fields.get("relays") == 0:
            settings.append("with guards")
        return ", ".join(settings)

    @property
    def overloaded(self) -> bool:
        """Whether the machine was too busy for the timings to be trusted."""
        cores = re.match(r"(\d+) cores", self.fields["machine"])
        if cores and (self.fields["load"] or 0) > int(cores[1]):
            return True
        if self.fields.get("withheld", 0) > MAX_WITHHELD:
            return True
        return "machines" not in self.fields and (self.fields.get("lateness") or 0) > MAX_LATENESS

    def value(self, field: str) -> float | None:
        """A figure, or None if it was not recorded. The judge prints null for an unfinished download."""
        if field == "added_p99_ms" and "echo_loaded" in self.fields:
            return float(self.fields["echo_loaded"]["p99_ms"] - self.fields["echo_idle"]["p99_ms"])
        if field == "goodput_mbit_p50" and self.fields.get("scenario") == "single":
            field = "goodput_mbit"
        if field not in self.fields:
            return None
        if self.fields[field] is None:
            return None if field.endswith("busy") else math.inf
        return float(self.fields[field])


@dataclass(frozen=True)
class Results:
    """The runs in one commit's folder, divided by what was measured."""

    commit: str
    ours: list[Run]
    many_machines: list[Run]
    tor: list[Run]
    earlier: list[Run]  # of other commits, made in turn with ours

    @classmethod
    def load(cls, folder: Path) -> "Results":
        """Raises ValueError, naming the line, if a line is not a result."""
        results = cls(folder.name, [], [], [], [])
        runs = [
            _parse(line, f"{path}:{number}")
            for path in sorted(folder.glob("*.jsonl"))
            for number, line in enumerate(path.read_text("utf-8").splitlines(), 1)
            if line.strip()
        ]
        for run in sorted(runs, key=lambda run: (run.workload, run.fields.get("seed", 0))):
            if "peer" in run.fields:
                results.tor.append(run)
            elif not run.fields.get("stands_for", run.fields["commit"]).startswith(results.commit):
                results.earlier.append(run)
            elif "machines" in run.fields:
                results.many_machines.append(run)
            else:
                results.ours.append(run)
        if not results.ours:
            raise ValueError(f"{folder} holds no .jsonl file with a run of commit {results.commit}")
        return results


def _parse(line: str, place: str) -> Run:
    try:
        fields = json.loads(line)
    except ValueError as error:
        raise ValueError(f"{place} is not JSON: {error}") from None
    if missing := [key for key in REQUIRED_KEYS if key not in fields]:
        raise ValueError(f"{place} lacks {', '.join(missing)}: see lab/results/README.md")
    return Run(fields)


def group(runs: Iterable[Run], key: Callable[[Run], str] = lambda run: run.workload) -> dict[str, list[Run]]:
    """Groups runs, by workload unless another key is given, and keeps their order."""
    groups = defaultdict(list)
    for run in runs:
        groups[key(run)].append(run)
    return dict(groups)


def values(runs: Iterable[Run], field: str) -> list[float]:
    """One figure from each of the runs that recorded it."""
    return [value for run in runs if (value := run.value(field)) is not None]
