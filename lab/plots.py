"""Plots the report of a run on many machines as one picture."""

import math
from pathlib import Path

from matplotlib.figure import Figure

from lab.records import SAMPLE_INTERVAL
from lab.report import Report

GBIT = 125e6


def draw(report: Report, path: Path) -> None:
    figure = Figure(figsize=(12, 6.5), layout="constrained")
    traffic, downloads, load, ratios, times, memory = figure.subplots(2, 3).flat

    for series in "relay sent", "verified", "directory sent":
        sums = report.series(series)
        traffic.plot(list(sums), [amount / SAMPLE_INTERVAL / GBIT for amount in sums.values()], label=series)
    traffic.set(title="Traffic", ylabel="Gbit/s")
    traffic.legend()

    downloads.step(*zip(*report.under_way(), strict=True), where="post")
    downloads.set(title="Downloads under way")

    ticks, idle = report.series("ticks"), report.series("idle_ticks")
    busy = {t: 100 * (1 - idle[t] / total) for t, total in ticks.items() if total}
    load.plot(list(busy), list(busy.values()))
    load.set(title="The machines' CPU", ylabel="% busy", ylim=(0, 100))

    for axes in traffic, downloads, load:
        axes.set(xlabel="seconds")
        for fault in report.faults:
            axes.axvline(fault.start_s, color="grey", linestyle=":")

    finite = sorted(ratio for ratio in report.ratios if ratio < math.inf)
    ratios.plot(finite, [100 * (n + 1) / len(report.ratios) for n in range(len(finite))])
    ratios.axhline(95, color="grey", linestyle=":")
    ratios.set(title="Time ÷ ideal time", ylabel="% of downloads", ylim=(0, 100))

    times.scatter([report.ideal[m] for m in report.judged], [report.took[m] for m in report.judged], s=5)
    times.axline((0, 0), slope=1, color="grey", linestyle=":")
    times.set(title="Each download", xlabel="ideal seconds", ylabel="seconds")

    relays = [life for life in report.lives.values() if life.role == "relay"]
    memory.scatter([life.most_circuits for life in relays], [life.peak_mib for life in relays], s=5)
    memory.set(title="Each relay", xlabel="most circuits", ylabel="peak MiB", ylim=(0, None))

    figure.savefig(path, dpi=90)
