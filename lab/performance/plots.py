"""The plots of docs/performance.md. Each dot is one run."""

import math
from pathlib import Path

from matplotlib.figure import Figure

from lab.performance.runs import Run, values

SERIES = ("ratio_p50", "median download", "#8fb8c0", "o"), ("ratio_p95", "95th percentile", "#c2452d", "D")


def draw_ratios(rows: dict[str, list[Run]], title: str, path: Path) -> None:
    """Plots download time over ideal time, with one row for each label, from the top down."""
    figure = Figure(figsize=(9, 1.5 + 0.3 * len(rows)), layout="constrained")
    axes = figure.subplots()
    for field, label, colour, marker in SERIES:
        dots = [(value, row) for row, runs in enumerate(rows.values()) for value in values(runs, field)]
        axes.scatter([x for x, _ in dots], [y for _, y in dots], 28, colour, marker=marker, label=label)
    axes.axvline(1, color="grey", linestyle=":")
    # A run with unfinished downloads has no dot, so the label must say that it is missing.
    unfinished = {label: values(runs, "ratio_p95").count(math.inf) for label, runs in rows.items()}
    names = [f"{label} ({count} unfinished)" if count else label for label, count in unfinished.items()]
    axes.set_yticks(range(len(rows)), names)
    axes.set(title=title, xlabel="download time ÷ ideal time (lower is better)")
    axes.set(xlim=(0, None), ylim=(len(rows) - 0.5, -0.5))
    axes.grid(axis="y", alpha=0.25)
    axes.set_axisbelow(True)
    figure.legend(loc="outside lower center", ncols=2, frameon=False)
    figure.savefig(path, dpi=100)
