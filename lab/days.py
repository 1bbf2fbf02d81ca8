"""Generates the busy hours of ordinary days: steady arrivals of widely mixed sizes, on about 50 relays.

Readers arrive about as fast as the relays can serve them, or somewhat faster. The ideal, which counts three
relays for each byte, has no backlog then, so late downloads show every fault in the order of service.
"""

from random import Random
from statistics import fmean

from lab.workload import Collection, Fault, Files, Group, Links, Workload

KINDS = "mixed", "hot", "failing"
DOWNLOADS, COLLECTIONS = 130, 24
SMALLEST_BYTES, LARGEST_BYTES = 5e6, 250e6
# Each class of relay, with its fraction of the relays and the range of its uplinks in Mbit/s.
RELAY_CLASSES = (0.06, (50, 80)), (0.2, (18, 30)), (0.4, (8, 15)), (0.34, (3, 7))
CAPACITY_PER_USEFUL_BYTE = 7.4
HOT_FRACTION = 0.4  # Of a hot day's downloads.


def day(number: int) -> Workload:
    """The same number always gives the same day, and successive numbers take the `KINDS` in turn."""
    random, kind = Random(f"day {number}"), KINDS[number % len(KINDS)]
    relay_count = random.randint(46, 54)
    classes = [(round(relay_count * part), uplinks) for part, uplinks in RELAY_CLASSES]
    # One size is drawn from each stratum, so that every day has both small and large collections.
    strata = [(stratum + random.random()) / COLLECTIONS for stratum in range(COLLECTIONS)]
    random.shuffle(strata)
    sizes = {
        f"c{rank}": round(SMALLEST_BYTES * (LARGEST_BYTES / SMALLEST_BYTES) ** stratum**2)
        for rank, stratum in enumerate(strata)
    }
    names = list(sizes)
    wants = {name: (rank + 1) ** -0.5 for rank, name in enumerate(names)}
    if kind == "hot":
        sizes["c0"] = round(random.uniform(20e6, 40e6))
        wants["c0"] = (sum(wants.values()) - 1) * HOT_FRACTION / (1 - HOT_FRACTION)
    seeders = [Group(2, (20, 45), (100, 200), collections=names[first::6]) for first in range(6)]
    seeders.append(Group(1, (60, 100), (100, 200), collections=names[1::4], public=True))

    useful_bytes_per_s = (
        sum(count * fmean(mbit) for count, mbit in classes) * 1e6 / 8 / CAPACITY_PER_USEFUL_BYTE
    )
    total_bytes = DOWNLOADS * fmean(sizes.values(), list(wants.values()))
    seconds = round(total_bytes / useful_bytes_per_s / random.uniform(1.0, 1.5))
    faults = [
        Fault(seconds // 3, "kill", "relay", 2, "busiest", undo_after_s=60),
        Fault(seconds // 3, "kill", "relay", 4, "random"),
        Fault(seconds // 3, "throttle", "relay", 3, "random", undo_after_s=60, mbit=2),
        Fault(seconds // 3, "kill", "seeder", 1, "busiest", undo_after_s=30),
    ]
    return Workload(
        name=f"day-{number}",
        about=f"A {kind} day.",
        seed=number,
        deadline_s=4 * seconds,
        links=Links(),
        relays=[Group(count, uplinks, (100, 250)) for count, uplinks in classes],
        collections=[Collection(name, [Files(1, (size, size))]) for name, size in sizes.items()],
        seeders=seeders,
        downloaders=[
            Group(DOWNLOADS // 2, (4, 25), (15, 120), wants=wants, start_s=(0, seconds), stay=stay)
            for stay in (True, False)
        ],
        faults=faults if kind == "failing" else [],
    )
