"""The Markdown tables of docs/performance.md and of the README. No run is left out or averaged away."""

import math
from collections.abc import Iterable, Sequence
from statistics import median
from typing import Any

from lab.performance.runs import Results, Run, group, values

# For each field of the judge's output: its label, and its decimal places.
FIELDS = {
    "ratio_p50": ("time ÷ ideal, p50", 2),
    "ratio_p95": ("time ÷ ideal, p95", 2),
    "ratio_p100": ("time ÷ ideal, worst", 2),
    "seconds_p50": ("seconds, p50", 0),
    "seconds_p95": ("seconds, p95", 0),
    "goodput_mbit_p50": ("Mbit/s for each download, p50", 1),
    "first_verified_s_p95": ("seconds to the first piece, p95", 1),
    "longest_stall_s": ("longest stall, seconds", 0),
    "relays_busy": ("share of relay capacity used", 2),
    "relay_bytes_per_verified_byte": ("relayed bytes for each verified byte", 2),
    "patient_ratio_p100": ("time ÷ ideal, worst in the background", 2),
    "all_relays_cpu_s_per_gb": ("relays' processor seconds for each verified GB", 0),
    "relay_peak_mib": ("largest relay, MiB", 0),
    "client_peak_mib": ("largest client, MiB", 0),
    "added_p99_ms": ("delay added to a quiet circuit, p99, ms", 0),
    "goodput_mbit": ("total Mbit/s", 1),
    "fairness": ("Jain's fairness index", 2),
    "bystanders_keep": ("others' rate after a quarter turn lossy ÷ before", 2),
    "machines": ("machines", 0),
    "relays": ("relay processes", 0),
    "users_online": ("users online", 0),
    "most_downloads_at_once": ("most downloads at once", 0),
    "downloads_judged": ("surviving downloads with a live source", 0),
    "downloads_checked": ("downloads saved and compared with the original", 0),
    "verified_gb": ("GB verified", 0),
    "machines_busy": ("share of processor time used", 2),
    "public_share": ("share of content from public seeders", 2),
    "resumed": ("downloads resumed after a crash", 0),
    "resumed_with_less": ("of which lost verified bytes", 0),
    "lateness": ("share of datagrams sent over 20 ms late", 3),
    "violation_count": ("violations", 0),
}
COSTS = (
    "first_verified_s_p95 relays_busy relay_bytes_per_verified_byte all_relays_cpu_s_per_gb client_peak_mib"
)
CROWD = "added_p99_ms goodput_mbit fairness bystanders_keep relay_peak_mib"
MANY_MACHINES = """machines relays users_online most_downloads_at_once downloads_judged downloads_checked
    verified_gb ratio_p50 ratio_p95 ratio_p100 seconds_p50 seconds_p95 first_verified_s_p95 resumed
    resumed_with_less relays_busy machines_busy relay_bytes_per_verified_byte public_share relay_peak_mib
    client_peak_mib lateness violation_count"""
NOT_MEASURED = "This has not been measured on this commit."

# The rows of the README: workload, field, and label. A row appears only if both systems were measured.
README_ROWS = [
    ("duel-roomy", "ratio_p95", "Slowest downloads when relays have spare capacity (time ÷ ideal)"),
    ("duel-busy", "ratio_p95", "Slowest downloads when relays are full (time ÷ ideal)"),
    ("overload", "ratio_p95", "Slowest downloads under heavy overload (time ÷ ideal)"),
    ("crowd", "added_p99_ms", "Delay that 2,000 other transfers add to a small message (ms)"),
    ("single-public", "goodput_mbit_p50", "One download alone, from a public seeder (Mbit/s)"),
    ("single-hidden", "goodput_mbit_p50", "One download alone, from a hidden seeder (Mbit/s)"),
]  # fmt: skip
README_FEATURES = [
    ["Built for", "sharing archives", "any TCP application"],
    ["Lost packets are repaired by", "the two ends", "each hop"],
    ["Verified, resumable downloads", "yes", "left to the application"],
    ["Public network in long use", "no", "yes"],
]


def table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [f"| {' | '.join(row)} |" for row in rows]
    if not lines:
        return NOT_MEASURED
    return "\n".join([f"| {' | '.join(header)} |", "|---" * len(header) + "|", *lines])


def labels(fields: Iterable[str]) -> list[str]:
    return [FIELDS[field][0] for field in fields]


def number(value: float, field: str) -> str:
    if math.isinf(value):
        return "unfinished"
    return f"{value:.1g}" if 0 < value < 0.095 else f"{value:,.{FIELDS[field][1]}f}"


def span(figures: Sequence[float], field: str) -> str:
    """The lowest and the highest figure."""
    return "-".join(dict.fromkeys(number(pick(figures), field) for pick in (min, max))) if figures else ""


def misses(value: float, target: dict[str, Any]) -> bool:
    return bool(value < target["limit"] if target.get("at_least") else value > target["limit"])


def each_run(runs: Iterable[Run], field: str, target: dict[str, Any] | None = None) -> str:
    """Every run's figure, in bold if it misses the target, with a dagger if the machine was overloaded."""
    cells = []
    for run in runs:
        if (value := run.value(field)) is not None:
            text = f"**{number(value, field)}**" if target and misses(value, target) else number(value, field)
            cells.append(text + "†" * run.overloaded)
    return ", ".join(cells)


def where(runs: Iterable[Run]) -> str:
    """Each kind of machine, with the highest load that was seen on it."""
    places = []
    for machine, there in group(runs, lambda run: run.fields["machine"]).items():
        loads = [run.fields["load"] for run in there if run.fields["load"] is not None]
        places.append(f"{machine} (load {max(loads):.0f})" if loads else machine)
    return "; ".join(places)


def seeds(runs: Iterable[Run]) -> str:
    return ", ".join(str(run.fields["seed"]) for run in runs)


def commits(runs: Iterable[Run]) -> str:
    return ", ".join(dict.fromkeys(run.fields["commit"][:7] for run in runs))


def downloads(results: Results) -> dict[str, list[Run]]:
    return group(run for run in results.ours if run.workload != "crowd")


def summary(results: Results) -> str:
    runs = results.ours + results.many_machines
    folder = f"lab/results/{results.commit}"
    text = f"Every Lanternfish figure on this page is from commit **{results.commit}**. "
    if before := [run for run in runs if "stands_for" in run.fields]:
        text = f"This page describes the release as built from commit **{results.commit}**. "
        text += f"Of its runs, {len(before)} are of earlier builds, which the tables name.\n"
    text += f"The raw results of the {len(runs)} runs are in [{folder}](../{folder})."
    if transcribed := sum(bool(run.fields.get("transcribed")) for run in runs):
        text += f"\nOf these, {transcribed} were transcribed from a summary, and have only some fields."
    if results.earlier:
        text += f"\n[A separate table](../{folder}/earlier.md) compares them with an earlier release."
    failed = [run for run in runs + results.tor if run.fields.get("violations")]
    if not failed:
        return text + "\n\nNo run recorded a violation of a promise, or a download that missed its deadline."
    text += "\n\n**These runs recorded violations:**\n"
    for run in failed:
        violations = " ".join("; ".join(run.fields["violations"][:3]).split())
        text += f"\n- `{run.workload}`, seed {run.fields['seed']}, {run.system}: {violations}"
    return text


def times(results: Results) -> str:
    fields = "ratio_p50", "ratio_p95", "ratio_p100"
    rows = [
        [f"`{name}`", commit, seeds(runs), *(each_run(runs, field) for field in fields), where(runs)]
        for name, all_runs in downloads(results).items()
        for commit, runs in group(all_runs, lambda run: commits([run])).items()
    ]
    return table(["workload", "commit", "seeds", *labels(fields), "machine"], rows)


def against_targets(results: Results, targets: list[dict[str, Any]]) -> str:
    rows = []
    for target in targets:
        field, runs = target["field"], group(results.ours).get(target["workload"], [])
        if figures := values(runs, field):
            limit = f"{'≥' if target.get('at_least') else '≤'} {target['limit']}"
            met = f"{sum(not misses(value, target) for value in figures)} of {len(figures)}"
            rows.append([target["workload"], *labels([field]), limit, each_run(runs, field, target), met])
    return table(["workload", "figure", "target", "each run", "runs that met it"], rows)


def costs(results: Results) -> str:
    fields = COSTS.split()
    rows = [
        [name, *(span(values(runs, field), field) for field in fields)]
        for name, runs in downloads(results).items()
    ]
    return table(["workload", *labels(fields)], [row for row in rows if any(row[1:])])


def compared_with_tor(results: Results) -> dict[str, dict[str, list[Run]]]:
    """For each download workload that Tor ran, the runs of each system."""
    return {
        name: group(downloads(results).get(name, []) + runs, lambda run: run.system)
        for name, runs in group(results.tor).items()
        if name not in ("crowd", "cpu")
    }


def beside_tor(results: Results) -> str:
    fields = "ratio_p50", "ratio_p95", "goodput_mbit_p50"
    rows = [
        [name, system, seeds(runs), *(each_run(runs, field) for field in fields), where(runs)]
        for name, systems in compared_with_tor(results).items()
        for system, runs in systems.items()
    ]
    return table(["workload", "system", "seeds", *labels(fields), "machine"], rows)


def crowd(results: Results) -> str:
    systems = group(group(results.ours + results.tor).get("crowd", []), lambda run: run.system)
    rows = [[*labels([f]), *(each_run(runs, f) for runs in systems.values())] for f in CROWD.split()]
    rows.append(["commit", *map(commits, systems.values())])
    rows.append(["machine", *map(where, systems.values())])
    return table(["", *systems], [row for row in rows if any(row[1:])])


def many_machines(results: Results) -> str:
    runs = results.many_machines
    rows = [[*labels([field]), *(each_run([run], field) for run in runs)] for field in MANY_MACHINES.split()]
    rows.append(["commit", *(commits([run]) for run in runs)])
    rows.append(["hardware", *(where([run]) for run in runs)])
    header = ["", *(f"{run.workload}, seed {run.fields['seed']}" for run in runs)]
    return table(header, [row for row in rows if any(row[1:])])


def against_earlier(results: Results) -> str:
    fields = (
        "ratio_p50",
        "ratio_p95",
        "ratio_p100",
        "relays_busy",
        "first_verified_s_p95",
        "relay_bytes_per_verified_byte",
    )
    ours = group(results.ours + results.many_machines)
    rows = [
        [name, commit, seeds(runs), *(each_run(runs, field) for field in fields), where(runs)]
        for name, earlier in group(results.earlier).items()
        for commit, runs in group(earlier + ours.get(name, []), lambda run: commits([run])).items()
    ]
    return table(["workload", "commit", "seeds", *labels(fields), "machine"], rows)


def readme_scale(results: Results) -> str:
    """Two sentences about the largest runs on many machines. Smaller rehearsals are left out."""
    most = max(values(results.many_machines, "relays"), default=0)
    runs = [run for run in results.many_machines if (run.value("relays") or 0) >= 0.9 * most]
    if not runs:
        return "This version has not yet been measured on a large network of real machines."
    figure = {field: span(values(runs, field), field) for field in MANY_MACHINES.split()}
    count = "one run" if len(runs) == 1 else f"{len(runs)} runs"
    return (
        f"The largest test ran {figure['relays']} relays and {figure['users_online']} users on "
        f"{figure['machines']} machines, with {figure['most_downloads_at_once']} downloads at once.\n"
        f"In {count}, the slowest downloads took {figure['ratio_p95']} times the ideal, and the checks found "
        f"{figure['violation_count']} violations ([details](docs/performance.md#on-many-machines))."
    )


def readme_comparison(results: Results, other_systems: dict[str, dict[str, list[float]]]) -> str:
    """Lanternfish beside Tor. Where Tor ran with several settings, its best are shown."""
    rows = list(README_FEATURES)
    for workload, field, label in README_ROWS:
        best = max if field.startswith("goodput") else min
        ours = group(results.ours).get(workload, [])
        recorded = other_systems.get(workload, {})
        tor_runs = group(group(results.tor).get(workload, []), lambda run: run.system).values()
        tor = best(filter(None, (values(runs, field) for runs in tor_runs)), key=median, default=[])
        # Each column is its figures, and the mark of a footnote.
        columns = [
            (values(ours, field), "†" * any(run.overloaded for run in ours)),
            (tor, "") if tor else (recorded.get("tor", []), "\\*"),
        ]
        if all(figures for figures, _ in columns):
            winner = best(median(figures) for figures, _ in columns)
            row = [label]
            for figures, mark in columns:
                text = span(figures, field)
                row.append(f"{f'**{text}**' if median(figures) == winner else text} {mark}".strip())
            rows.append(row)
    return table(["", "Lanternfish", "Tor"], rows)
