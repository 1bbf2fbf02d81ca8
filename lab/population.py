"""Workloads shaped like the target network, at any size: uneven relays, uneven popularity, and churn."""

import math

from lab.workload import Collection, Fault, Files, Group, Links, Workload

DOWNLOADS_A_COLLECTION = 20
DOWNLOADS_A_SEEDER = 3
MIN_SEEDERS = 4
STAYING = 0.7  # of the downloaders
CHURN_AN_HOUR = 0.05
CHURN_EVERY = 60
RETURN_AFTER = 120

# Shares of the relays, with their uplinks and downlinks in Mbit/s, and their buffers in ms.
RELAY_KINDS = [
    (0.1, (80, 150), (200, 400), 100),
    (0.4, (20, 50), (80, 200), 250),
    (0.5, (5, 15), (30, 80), 500),
]


def population(
    relays: int, users: int, downloads: int, megabytes: float, speed: float, spread_s: float
) -> Workload:
    """`speed` scales the users' links, and so the machines' load. Relays keep the target's speeds."""

    def user(count: int, up: tuple[float, float], down: tuple[float, float], **fields: object) -> Group:
        scaled = [(low * speed, high * speed) for low, high in (up, down)]
        return Group(count, *scaled, **fields)  # type: ignore[arg-type]

    names = [f"collection{rank}" for rank in range(math.ceil(downloads / DOWNLOADS_A_COLLECTION))]
    zipf = {name: 1 / (rank + 1) for rank, name in enumerate(names)}
    seeders = []
    for name, weight in zipf.items():
        count = max(MIN_SEEDERS, round(downloads / DOWNLOADS_A_SEEDER * weight / sum(zipf.values())))
        public = count // 4
        seeders += [user(count - public, (15, 30), (100, 100), collections=[name])]
        seeders += [user(public, (30, 60), (100, 100), collections=[name], public=True)]
    size = round(megabytes * 1e6)
    staying = round(downloads * STAYING)
    deadline_s = 3600
    leaving = math.ceil(relays * CHURN_AN_HOUR * CHURN_EVERY / 3600)
    return Workload(
        name="population",
        about=f"{relays} relays and {users} users, of whom {downloads} download {megabytes:g} MB each.",
        seed=1,
        deadline_s=deadline_s,
        links=Links(),
        relays=[Group(round(relays * share), up, down, buffer) for share, up, down, buffer in RELAY_KINDS],
        collections=[Collection(name, [Files(1, (size, size)), Files(20, (0, 200_000))]) for name in names],
        seeders=seeders,
        downloaders=[
            user(staying, (5, 30), (30, 150), wants=zipf, start_s=(0, spread_s), stay=True),
            user(downloads - staying, (2, 5), (15, 30), wants=zipf, start_s=(0, spread_s), buffer_ms=800),
        ],
        idlers=[Group(max(0, users - downloads - sum(group.count for group in seeders)), (5, 30), (30, 150))],
        faults=[
            Fault(at_s, "wipe", "relay", leaving, "random", RETURN_AFTER)
            for at_s in range(CHURN_EVERY, deadline_s, CHURN_EVERY)
        ],
    )
