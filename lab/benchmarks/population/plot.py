"""Draws and tabulates each kind of node's cost against the size of the network."""

from pathlib import Path

from matplotlib.figure import Figure

PICTURE = Path(__file__).parents[3] / "docs" / "images" / "population.png"

# Each panel's title, its budget if it has one, and the figures that its lines show.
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
    ("Seeder of 1,000 collections: kbit/s", 200, {"busiest": "archive_kbit"}),
    (
        "Relay with no downloads: kbit/s",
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
    """Plots the runs' costs. If several runs have the same number of relays, only the last is drawn."""
    runs = sorted({run["relays"]: run for run in runs}.values(), key=lambda run: run["relays"])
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
            axes.set_ylim(0, 1.1 * axes.get_ylim()[1])
        axes.legend()
    PICTURE.parent.mkdir(exist_ok=True)
    figure.savefig(PICTURE, dpi=90)


# Each table row's title, its budget, and the figures shown in each of its cells.
ROWS = [
    ("hours simulated", "6", ["hours"]),
    ("users, all online at the end", "40,000", ["users_arrived"]),
    ("collections", "10,000", ["collections"]),
    ("relays replaced", "", ["relays_replaced"]),
    (
        "new user: KB before its first circuit, mean / most",
        "400",
        ["first_list_kb.mean", "first_list_kb.max"],
    ),
    ("new user: seconds to the list, p50 / p99", "", ["first_list_s.p50", "first_list_s.p99"]),
    (
        "idle user: KB received an hour, mean / p99 / most",
        "50",
        [f"idle_down_kb_per_hour.{part}" for part in ("mean", "p99", "max")],
    ),
    ("idle user: kbit/s, most", "20", ["idle_kbit.max"]),
    ("busiest seeder of 1,000 collections: kbit/s", "200", ["archive_kbit"]),
    ("relay with no downloads: kbit/s, mean / most", "", ["relay_kbit.mean", "relay_kbit.max"]),
    (
        "directory: kbit/s sent / received / in its busiest minute",
        "10,000",
        ["directory_up_kbit", "directory_down_kbit", "directory_busiest_minute_kbit"],
    ),
    ("directory: cores", "1", ["directory_cores"]),
    ("lookups: failed / made", "0.1%", ["lookups_failed", "lookups"]),
    ("lookups: seconds, p50 / p99", "", ["lookup_s.p50", "lookup_s.p99"]),
]


def table(runs: list[dict]) -> str:
    def shown(value: float) -> str:
        return f"{value:,.0f}" if value >= 10 else f"{value:.2g}"

    rows = [["relays", "target", *(shown(run["relays"]) for run in runs)], ["---"] * (2 + len(runs))]
    for title, budget, names in ROWS:
        rows.append(
            [title, budget, *(" / ".join(shown(_figure(run, name)) for name in names) for run in runs)]
        )
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)
