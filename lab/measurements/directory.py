"""Measurements of the directory protocol and of path selection. `lab/benchmarks/directory.py` runs them."""

import time
from collections import Counter
from random import Random
from statistics import quantiles

from lab import MBIT
from lab.rigs.directory import (
    Federation,
    OfflineDirectoryClient,
    directory_client,
    fake_relay,
    listing,
    saturate,
)
from lab.weather import ROUGH, WORST_IN_PAIRS
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector


def show(name: str, values: list[float]) -> None:
    cuts = quantiles(values, n=100, method="inclusive")
    figures = {"min": min(values), "p50": cuts[49], "p95": cuts[94], "p99": cuts[98], "max": max(values)}
    print(f"{name:46} n={len(values):<5}", *(f"{key}={value:.2f}" for key, value in figures.items()))


def cold() -> None:
    """Measures the seconds from a user's first start until it has a consensus of 60 relays."""
    for name, weather in ("ordinary links", ROUGH), ("worst links", WORST_IN_PAIRS):
        federation = Federation(1, weather, relays=60).settled()
        for state in "all up", "one down":
            times = []
            for _ in range(500):
                user = federation.user()
                times.append(federation.sim.run_until(lambda user=user: directory_client(user).current))
                user.kill()
            show(f"{name}, {state}", times)
            federation.c.kill()


def liveness() -> None:
    federation = Federation(1, WORST_IN_PAIRS, relays=20).settled()
    sizes = []
    directory_client(federation.a).on_consensus.append(
        lambda consensus, now: sizes.append(len(consensus.records))
    )
    sent = sum(relay.up.bytes for relay in federation.relays)
    federation.periods(1200)
    sent = sum(relay.up.bytes for relay in federation.relays) - sent
    print(f"an hour: {len(sizes)} lists of 1200, {sum(size < 20 for size in sizes)} missing a live relay")
    print(f"a relay sends {sent / 20 / 3600 / 125:.1f} kbit/s")
    times = []
    for relay in federation.relays * 5:
        federation.sim.run(federation.sim.random.uniform(0, 3))
        relay.kill()
        times.append(federation.sim.run_until(lambda relay=relay: not listing(relay, federation.a)))
        relay.events.clear()
        relay.restart()
        federation.settled()
    show("seconds for a dead relay to leave", times)


def ratings() -> None:
    """Measures relays' listed capacity as a fraction of their real capacity, with 100 Mbit/s authorities."""
    kinds = {
        "honest, 5 to 50 Mbit/s": ((5, 50), 1, False),
        "honest, 5 to 10 Mbit/s, saturated": ((5, 10), 1, True),
        "honest, 150 to 300 Mbit/s": ((150, 300), 1, False),
        "claims tenfold, has 1 to 50 Mbit/s": ((1, 50), 10, False),
        "claims tenfold, has 70 to 100 Mbit/s": ((70, 100), 10, False),
    }
    for name, (speeds, boast, busy) in kinds.items():
        shares = []
        for seed in range(4):
            federation = Federation(seed, ROUGH, relays=1)
            for _ in range(8):
                up = federation.sim.random.uniform(*speeds) * MBIT
                relay = federation.relay(up, claim=boast * up)
                if busy:
                    saturate(federation, relay, federation.relays[0])
            federation.settled()
            shares += [
                listing(relay, federation.a).capacity / relay.up.rate for relay in federation.relays[1:]
            ]
        show(name, shares)


def heavy_tailed(count: int) -> list:
    random = Random(1)
    speeds = (5 * (1 - random.random() * (1 - 30**-0.8)) ** -1.25 for _ in range(count))
    return [fake_relay(n, capacity=round(speed * MBIT)) for n, speed in enumerate(sorted(speeds))]


def filling() -> None:
    """Measures each relay's load relative to its capacity, where 1 is even.

    All paths are assumed to have five relays and equal rates.
    """
    relays, load = heavy_tailed(120), Counter()
    reader = OfflineDirectoryClient(relays)
    for _ in range(4000):
        reader.host._memory.clear()
        downloader, seeder = (PathSelector(reader.host, reader.directory_client, side) for side in Side)
        ours, theirs = Counter(), Counter()
        for _ in range(12):
            path = downloader.choose_path(0, busy=ours)
            ours.update(relay.id for relay in path)
            theirs.update(relay.id for relay in seeder.choose_path(0, busy=theirs)[:2])
        load += ours + theirs
    even = load.total() / sum(relay.capacity for relay in relays)
    for name, part in ("all", relays), ("slowest third", relays[:40]), ("fastest tenth", relays[-12:]):
        show(name, [load[relay.id] / relay.capacity / even for relay in part])


def choosing() -> None:
    reader = OfflineDirectoryClient(heavy_tailed(3000))
    paths = PathSelector(reader.host, reader.directory_client, Side.DOWNLOAD)
    for name, count in ("the first path from a list of 3,000", 1), ("each further one", 10_000):
        started = time.process_time()
        for _ in range(count):
            paths.choose_path(0)
        print(f"{name}: {(time.process_time() - started) / count * 1e6:.0f} us")
