"""Generates random workloads, so that a design is not judged only on those that it was tuned on.

Relay bandwidth is the bottleneck in most of them. Each is small enough to simulate in a few minutes.
"""

from random import Random
from statistics import fmean

from lab.workload import Collection, Fault, Files, Group, Links, Workload

# For each class of relay, a mix lists its fraction of the relays and the range of its uplinks in Mbit/s.
RELAY_MIXES = (
    ((0.07, (50, 80)), (0.2, (18, 30)), (0.4, (8, 15)), (0.33, (3, 6))),
    ((0.1, (25, 45)), (0.9, (3, 8))),
    ((1.0, (4, 20)),),
)
RELAYED_BYTES_PER_BYTE = 6
TOTAL_MEGABYTES = 500


def random_workload(number: int) -> Workload:
    """The same number always gives the same workload."""
    random = Random(f"workload {number}")
    relay_count = random.choice([14, 20, 30])
    classes = [(max(1, round(relay_count * part)), uplinks) for part, uplinks in random.choice(RELAY_MIXES)]
    relays = [Group(count, uplinks, (80, 200)) for count, uplinks in classes]
    smallest = random.choice([4, 8])
    size_range = random.choice([2, 5, 10])
    megabytes = [smallest * size_range ** random.random() for _ in range(random.choice([3, 8, 16]))]
    collections = [
        Collection(f"c{rank}", [Files(1, (round(size * 1e6), round(size * 1e6)))])
        for rank, size in enumerate(megabytes)
    ]
    names = [collection.name for collection in collections]
    seeder_groups = min(len(names), random.choice([2, 4, 6]))
    seeders = [
        Group(random.choice([1, 2, 3]), (15, 45), 100, collections=names[first::seeder_groups])
        for first in range(seeder_groups)
    ]
    if random.random() < 0.5:
        seeders.append(Group(1, 40, 100, collections=names[::3], public=True))

    skew = random.choice([0, 0.8, 1])
    wants = {name: (rank + 1) ** -skew for rank, name in enumerate(names)}
    downloads = round(TOTAL_MEGABYTES / fmean(megabytes, list(wants.values())))
    capacity_mbit = sum(count * fmean(uplinks) for count, uplinks in classes)
    busy_s = TOTAL_MEGABYTES * 8 * RELAYED_BYTES_PER_BYTE / capacity_mbit
    start_s = (0, busy_s * random.choice([0.1, 0.5, 0.8]))
    staying = round(downloads * random.choice([0, 0.5]))
    mobile = round(downloads * random.choice([0, 0.15]))
    downloaders = [
        Group(staying, (4, 25), (15, 120), wants=wants, start_s=start_s, stay=True),
        Group(mobile, (0.5, 2), (2, 8), buffer_ms=1000, wants=wants, start_s=start_s),
        Group(downloads - staying - mobile, (4, 25), (15, 120), wants=wants, start_s=start_s),
    ]
    faults = random.choice(
        [
            [],
            [Fault(busy_s / 3, "kill", "relay", 1, "random")],
            [Fault(busy_s / 3, "kill", "relay", 1, "busiest", undo_after_s=30)],
            [Fault(busy_s / 3, "throttle", "relay", 1, "busiest", undo_after_s=30, mbit=4)],
        ]
    )
    return Workload(
        name=f"random-{number}",
        seed=number,
        deadline_s=6 * busy_s,
        links=Links(),
        relays=relays,
        collections=collections,
        seeders=seeders,
        downloaders=downloaders,
        faults=faults,
    )
