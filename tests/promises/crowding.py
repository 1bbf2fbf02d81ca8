"""Quiet circuits beside a crowd, a quarter of which goes bad. In the simulator, so the times are exact.

There are three relays, so every circuit crosses all of them. It is the judge's crowd test at a fifth of the
speed, where each cell takes five times as long to send.

    python -m tests.promises.crowding FIRST_SEED LAST_SEED [CIRCUITS [DOWNLOADERS [RELAY_MBIT]]]
"""

import json
import sys
from collections import defaultdict
from itertools import pairwise

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.transport import Receiver
from tests.promises.bugs import around
from tests.promises.record import percentile

USERS, PINGERS = 12, 4
PHASE_TIME = 20


def measure(
    seed: int,
    circuits: int = 96,
    downloaders: int = USERS,
    relay_mbit: int = 10,
    pooled_gaps: dict[str, list[float]] | None = None,
) -> dict[str, float]:
    """Each phase's gaps are added to `pooled_gaps`, in seconds."""
    world = World(seed, Weather(rtt=0.19, loss=0.03), relays=0)
    sim, bulk, note = world.sim, Original.make("bulk", [20_000_000]), Original.make("note", [1000])
    for _ in range(3):
        world.relay(up=relay_mbit * MBIT)
    for original in bulk, bulk, note:
        world.seeder(original, public=True, up=100 * MBIT)
    world.settle()
    pingers = [world.seeder().machine for _ in range(PINGERS)]
    for pinger in pingers:
        pinger.node.ping(note.uri, 0.5, sim.now)
    arrivals = defaultdict(list)

    def note_arrival(real, receiver, number, now):
        arrivals[receiver].append(now)
        real(receiver, number, now)

    def phase(name: str, users: list) -> dict[str, float]:
        began = sim.now
        arrivals.clear()
        sim.run(PHASE_TIME)
        echoes = [e["rtt_ms"] for pinger in pingers for e in pinger.reported("pong") if e["at"] > began]
        connections = [connection for user in users for connection in user.download.fetch.pool.connections]
        # The ends of the phase count, or a circuit that stalled for good would show no gap. So a
        # connection that replaced another shows a gap since the phase began; `replaced` counts those.
        gaps = [b - a for f in connections for a, b in pairwise([began, *arrivals[f.receiver], sim.now])]
        if pooled_gaps is not None:
            pooled_gaps.setdefault(name, []).extend(gaps)
        figures = {"echo_p99_ms": percentile(echoes, 99), "echoes": len(echoes)}
        if users:
            figures |= {"gap_p99_ms": 1000 * percentile(gaps, 99), "longest_gap_ms": 1000 * max(gaps)}
            figures["gap_p95_ms"] = 1000 * percentile(gaps, 95)
            figures["replaced"] = sum(connection.opened_at > began for connection in connections)
            figures["connections"] = len(connections)
            figures["silent"] = sum(not arrivals[connection.receiver] for connection in connections)
            figures["cells_each"] = len(gaps) / len(users)
        return {f"{name}_{key}": round(value) for key, value in figures.items()}

    sim.run(5)
    figures = phase("idle", [])
    crowd = [world.downloader(bulk, circuits=circuits // downloaders) for _ in range(downloaders)]
    victims, bystanders = crowd[: downloaders // 4], crowd[downloaders // 4 :]
    figures |= phase("starting", [])
    figures["starting_added_p99_ms"] = figures["starting_echo_p99_ms"] - figures["idle_echo_p99_ms"]
    with around(Receiver, "_record", note_arrival):
        figures |= phase("loaded", bystanders)
        for victim in victims:
            victim.machine.down.rate, victim.machine.down.buffer = 0.2 * MBIT, 2
            for relay in world.relays:
                sim.connect(victim.machine, relay, Weather(rtt=1, loss=0.3))
        figures |= phase("impaired", bystanders)
    worst = max(figures["loaded_echo_p99_ms"], figures["impaired_echo_p99_ms"])
    return figures | {"added_p99_ms": worst - figures["idle_echo_p99_ms"]}


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        print(json.dumps({"seed": seed} | measure(seed, *map(int, sys.argv[3:]))), flush=True)
