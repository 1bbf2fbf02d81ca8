"""The target network's peak as a workload: the whole relay list, carrying a part of the traffic.

The relays' speeds and the number of downloads are both multiplied by that part. Users keep their real speeds.
Popularity has a long tail, and only the most wanted twentieth of the collections have public seeders.
"""

import math

from lab.workload import Collection, Fault, Files, Group, Links, Workload

# The number of relays of each kind, with their uplinks and downlinks in Mbit/s, and their buffers in ms.
RELAY_KINDS = [
    (300, (80, 150), (200, 400), 100),
    (1200, (20, 50), (80, 200), 250),
    (1500, (5, 15), (30, 80), 500),
]
USERS = 40_000
PEAK_DOWNLOADS = 10_000
DEADLINE_S = 3000
ARRIVAL_WINDOW_S = 0, 120

DOWNLOADS_PER_COLLECTION = 5
ZIPF_EXPONENT = 0.9
HIDDEN_SEEDERS_PER_DOWNLOAD = 0.3
PUBLIC_SEEDERS_PER_DOWNLOAD = 0.02
MIRRORED_FRACTION = 1 / 20  # of the collections, which have public seeders
STAYING_FRACTION = 0.7  # of the downloaders, who seed while they download and afterwards

MIRRORS_ONLINE_FRACTION = 0.5
MIRROR_DISK_FRACTION = 50 / 43_000  # of the target's catalogue
ROOM_PER_COLLECTION_BYTES = 236_000_000

CHURN_PER_HOUR = 0.05
CHURN_INTERVAL_S = 60
RETURN_AFTER_S = 120


def population(part: float, network_part: float = 1, mirror_fraction: float = 0) -> Workload:
    """`part` of the peak. A `network_part` below 1 also has fewer relays and users, for a rehearsal.

    With a `mirror_fraction`, small mirrors are added as if that part of the target's users kept one.
    """
    downloads = round(PEAK_DOWNLOADS * part * network_part)
    weights = [(rank + 1) ** -ZIPF_EXPONENT for rank in range(max(1, downloads // DOWNLOADS_PER_COLLECTION))]
    wants = {f"c{rank}": round(weight / sum(weights), 6) for rank, weight in enumerate(weights)}
    seeders = []
    for rank, (name, share) in enumerate(wants.items()):
        hidden = max(2, round(HIDDEN_SEEDERS_PER_DOWNLOAD * downloads * share))
        seeders.append(Group(hidden, (15, 30), (100, 100), collections=[name]))
        if rank < len(wants) * MIRRORED_FRACTION:
            public = max(1, round(PUBLIC_SEEDERS_PER_DOWNLOAD * downloads * share))
            seeders.append(Group(public, (30, 60), (100, 100), collections=[name], public=True))
    relays = [
        Group(round(count * network_part), _scaled(up, part), _scaled(down, part), buffer_ms)
        for count, up, down, buffer_ms in RELAY_KINDS
    ]
    staying = round(STAYING_FRACTION * downloads)
    idlers = round(USERS * network_part) - downloads - sum(group.count for group in seeders)
    relay_count = sum(group.count for group in relays)
    leaving = math.ceil(relay_count * CHURN_PER_HOUR * CHURN_INTERVAL_S / 3600)
    files = [Files(1, (200_000_000, 230_000_000)), Files(20, (0, 200_000))]
    mirrors = round(mirror_fraction * USERS * MIRRORS_ONLINE_FRACTION * part * network_part)
    copies = max(1, round(MIRROR_DISK_FRACTION * len(wants) / (part * network_part)))
    disk_bytes = copies * ROOM_PER_COLLECTION_BYTES
    return Workload(
        name=f"peak-times-{part:g}",
        about=f"{relay_count:,} relays at {part:g} of their speed, "
        f"and {downloads} downloads of 200 MB or more.",
        seed=1,
        deadline_s=DEADLINE_S,
        links=Links(),
        relays=relays,
        collections=[Collection(name, files) for name in wants],
        seeders=seeders,
        downloaders=[
            Group(staying, (5, 30), (30, 150), wants=wants, start_s=ARRIVAL_WINDOW_S, stay=True),
            Group(downloads - staying, (2, 5), (15, 30), 800, wants=wants, start_s=ARRIVAL_WINDOW_S),
        ],
        idlers=[Group(idlers, (5, 30), (30, 150))],
        mirrors=[Group(mirrors, (4, 24), (30, 150), wants=wants, disk_bytes=disk_bytes)] * bool(mirrors),
        faults=[
            Fault(at_s, "wipe", "relay", leaving, "random", RETURN_AFTER_S)
            for at_s in range(CHURN_INTERVAL_S, DEADLINE_S, CHURN_INTERVAL_S)
        ],
    )


def _scaled(mbit: tuple[float, float], part: float) -> tuple[float, float]:
    return mbit[0] * part, mbit[1] * part
