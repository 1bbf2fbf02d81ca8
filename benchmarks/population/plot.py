"""Draws each kind of node's cost against the size of the network."""

from pathlib import Path

from matplotlib.figure import Figure

PICTURE = Path(__file__).parents[2] / "docs" / "images" / "population.png"

# Title, the budget if there is one, and the lines.
PANELS = [
    (
        "New user: KB before its first circuit",
        400,
        {"mean": "first_list_kb.mean", "most": "first_list_kb.max"},
    ),
    (
        "Idle user: KB received an hour",
        50,
        {"mean": "idle_down_kb_per_hour.mean", "99th percentile": "idle_down_kb_per_hour.p99"},
    ),
    ("Seeder of 1,000 collections: kbit/s, both ways", 200, {"busiest": "archive_kbit"}),
    (
        "Relay with no downloads: kbit/s, both ways",
        None,
        {"mean": "relay_kbit.mean", "most": "relay_kbit.max"},
    ),
    (
        "Directory: kbit/s",
        10_000,
        {
            "sent": "directory_up_kbit",
            "received": "directory_down_kbit",
            "busiest minute": "directory_busiest_minute_kbit",
        },
    ),
    ("Directory: cores", 1, {"busiest": "directory_cores"}),
]


def _figure(run: dict, name: str) -> float:
    key, _, part = name.partition(".")
    value = run[key][part] if part else run[key]
    return max(value) if isinstance(value, list) else value


def plot(runs: list[dict]) -> None:
    runs.sort(key=lambda run: run["relays"])
    sizes = [run["relays"] for run in runs]
    figure = Figure(figsize=(12, 6.5), layout="constrained")
    for axes, (title, budget, lines) in zip(figure.subplots(2, 3).flat, PANELS, strict=True):
        for label, name in lines.items():
            axes.plot(sizes, [_figure(run, name) for run in runs], "o-", label=label)
        if budget:
            axes.axhline(budget, color="grey", linestyle="--", label="budget")
        axes.set(title=title, xscale="log", xlabel="relays")
        axes.set_xticks(sizes, map(str, sizes))
        if title.startswith("Directory"):
            axes.set_yscale("log")
        else:
            axes.set_ylim(bottom=0)
        axes.legend()
    PICTURE.parent.mkdir(exist_ok=True)
    figure.savefig(PICTURE, dpi=90)
