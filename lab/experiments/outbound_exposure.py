"""What a hostile relay learns of downloaders' guards, as an ordinary middle and as an outbound-only one.

    python -m lab.experiments.outbound_exposure [--readers 1000] [--circuits 200] [--hidden 0.3]

Readers draw rendezvous paths with the production code, from a list of 3,000 reachable relays and `--hidden`
times their capacity in outbound-only ones. Every relay of 20 to 50 Mbit/s is taken as hostile in turn, and is
assumed to recognise each reader's circuits, as it could with the help of a seeder.

A last hop sees only the middle relay. But an outbound-only middle relay is linked to few guards, so seeing
several of them on one downloader's circuits narrows down that downloader's guards. The attacker picks the
most likely guard.
"""

import json
import math
from collections import Counter, defaultdict
from random import Random
from statistics import mean

from lab import MBIT
from lab.options import new_parser
from lab.population import RELAY_KINDS
from lab.rigs.directory import OfflineDirectoryClient, fake_outbound_relay, fake_relay
from lab.workload import rounded
from lanternfish.directory import Relay, RelayList, Side
from lanternfish.directory.anchors import AnchorGuardAssignment
from lanternfish.directory.client import PathSelector

RELAYS = 3000
HOSTILE = (20 * MBIT, 50 * MBIT)
SIGHTINGS = (1, 2, 3, 5, 10, 20)


def draw_list(hidden: float, random: Random) -> RelayList:
    def capacity() -> int:
        _, up, *_ = random.choices(RELAY_KINDS, [kind[0] for kind in RELAY_KINDS])[0]
        return round(random.uniform(*up) * MBIT)

    relays = [fake_relay(number, capacity=capacity()) for number in range(RELAYS)]
    relays += [fake_outbound_relay(RELAYS + number, capacity()) for number in range(round(hidden * RELAYS))]
    return RelayList(1, relays)


def draw_paths(listed: RelayList, seed: int, circuits: int) -> list[tuple[Relay, ...]]:
    reader = OfflineDirectoryClient((), seed)
    reader.directory_client.current = listed
    paths = PathSelector(reader.host, reader.directory_client, Side.DOWNLOAD)
    return [paths.with_outbound_middle(paths.choose_path(0), 0) for _ in range(circuits)]


def as_middle(relays: tuple[Relay, ...], readers: list[list[tuple[Relay, ...]]]) -> dict[str, float]:
    hostile = {relay.id for relay in relays if HOSTILE[0] <= relay.capacity <= HOSTILE[1]}
    if not hostile:
        return {}
    seen = Counter(
        (middle.id, number)
        for number, paths in enumerate(readers)
        for _, middle, _ in paths
        if middle.id in hostile
    )
    circuits = sum(map(len, readers))
    return {
        "circuits_per_million": 1e6 * seen.total() / len(hostile) / circuits,
        "readers_whose_guard_it_sees_pct": 100 * len(seen) / len(hostile) / len(readers),
    }


def as_last_hop(listed: RelayList, readers: list[list[tuple[Relay, ...]]]) -> dict[str, float]:
    anchors = AnchorGuardAssignment(listed)
    # For each outbound-only middle relay, by id: its anchor guards, and how much seeing that relay raises
    # each guard's log-likelihood.
    guards_of = defaultdict(list)
    for guard in listed.relays:
        anchored = anchors.relays_anchored_at(guard)
        for middle in anchored:
            guards_of[middle.id].append((guard, math.log1p(len(listed.outbound) / len(anchored) / 2)))

    def names_a_guard(paths: list[tuple[Relay, ...]], sightings: int) -> bool:
        scores: dict[Relay, float] = {}
        for _, middle, _ in paths[:sightings]:
            for guard, evidence in guards_of[middle.id]:
                scores[guard] = scores.get(guard, math.log(guard.capacity)) + evidence
        return max(scores, key=scores.get, default=None) in {guard for guard, _, _ in paths}

    return {
        f"{count} sightings": mean(names_a_guard(paths, count) for paths in readers) for count in SIGHTINGS
    }


def main() -> None:
    parser = new_parser(__doc__)
    for name, default in {"readers": 1000, "circuits": 200, "hidden": 0.3}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    listed = draw_list(options.hidden, Random(options.seed))
    readers = [draw_paths(listed, seed, options.circuits) for seed in range(options.readers)]
    print("ordinary middle", json.dumps(rounded(as_middle(listed.relays, readers))))
    print("outbound-only middle", json.dumps(rounded(as_middle(listed.outbound, readers))))
    print("last hop names a guard", json.dumps(rounded(as_last_hop(listed, readers))))


if __name__ == "__main__":
    main()
