"""Plots the trace of one download's controller: see `lanternfish.swarm.download.trace`."""

from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

from lanternfish.host import Event

STATE_COLOURS = {"ACTIVE": "tab:green", "IDLE": "0.75", "SUSPECT": "tab:red", "DRAINING": "tab:orange"}


def draw(events: list[Event], path: Path) -> None:
    figure = Figure(figsize=(12, 9), layout="constrained")
    sizes, rates, states = figure.subplots(3, sharex=True)
    reviews = [event for event in events if event["event"] == "review"]
    seconds = [review["seconds"] for review in reviews]

    sizes.step(seconds, [review["size"] for review in reviews], where="post", label="wanted")
    sizes.step(seconds, [len(review["rates"]) for review in reviews], where="post", label="open")
    backing_off = [review["backing_off"] for review in reviews]
    sizes.fill_between(seconds, 0, 1, where=backing_off, color="tab:red", label="relays refuse circuits")
    sizes.set(ylabel="connections")
    sizes.legend()

    samples = defaultdict(list)
    for review in reviews:
        for connection, rate in review["rates"]:
            samples[connection].append((review["seconds"], rate))
    for points in samples.values():
        rates.plot(*zip(*points, strict=True), linewidth=0.8)
    rates.set(ylabel="chunks a second, for each connection")

    changes = defaultdict(list)
    for event in events:
        if "connection" in event:
            changes[event["connection"]].append((event["seconds"], event.get("state", "ACTIVE")))
    for connection, history in changes.items():
        ends = [since for since, _ in history[1:]] + [events[-1]["seconds"]]
        for (since, state), until in zip(history, ends, strict=True):
            if state in STATE_COLOURS:
                states.hlines(connection, since, until, color=STATE_COLOURS[state], linewidth=3)
    for state, colour in STATE_COLOURS.items():
        states.plot([], [], color=colour, linewidth=3, label=state.lower())
    states.set(xlabel="seconds", ylabel="connection")
    states.legend()
    figure.savefig(path, dpi=90)
