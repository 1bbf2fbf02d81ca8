"""How many connections a seeder must time to name a reader's guard, where the middles are outbound-only.

    python -m lab.experiments.outbound_delay [--seeds 20] [--delays-ms 0 60 220]

This is a model of the attack `anchor_round_trips`, for several ranges of the reader's secret delay. It
favours the attacker, who knows every round trip between relays, and also the reader's to its guards. Each
figure counts the runs in which a true guard was among the attacker's best three.
"""

from collections import Counter
from random import Random

import numpy as np

from lab.experiments.outbound_exposure import draw_list
from lab.options import new_parser
from lanternfish.directory import Side
from lanternfish.directory.anchors import AnchorGuardAssignment
from lanternfish.directory.client.outbound_middles import MAX_OUTBOUND_MIDDLE_FRACTION
from lanternfish.directory.client.weights import PathWeights

CONNECTIONS = (125, 250, 500, 1000, 2000, 4000)
RENDEZVOUS_POINTS = 600
SHORTEST_MS, LONGEST_MS = 80, 300  # The range of a link's round trip.
JITTER_MS = 3
BINS = 1100  # Round trips are counted in bins of one millisecond.


def run(seed: int, max_delay_ms: int) -> list[int]:
    """Returns the numbers of connections at which the attacker's best three included a true guard."""
    random, listed = np.random.default_rng(seed), draw_list(0.3, Random(seed))
    anchors, candidates = AnchorGuardAssignment(listed), PathWeights(listed).guards[Side.DOWNLOAD].relays
    number = {relay.id: index for index, relay in enumerate(listed.outbound)}

    def links(*shape: int) -> np.ndarray:
        return random.integers(SHORTEST_MS, LONGEST_MS, shape)

    # For each candidate, the round trip from that guard to each rendezvous point through each of its middles.
    to_points = links(RENDEZVOUS_POINTS, len(number))
    middles = [[number[relay.id] for relay in anchors.relays_anchored_at(guard)] for guard in candidates]
    routes = [to_points[:, each] + links(len(each)) for each in middles]
    capacities = np.array([guard.capacity for guard in candidates])
    guards = random.choice(len(candidates), 3, replace=False, p=capacities / capacities.sum())
    to_guards = links(3)

    points, measured = random.integers(RENDEZVOUS_POINTS, size=CONNECTIONS[-1]), []
    for point, used in zip(points, random.integers(3, size=len(points)), strict=True):
        choices = routes[guards[used]][point]
        beyond = (
            random.choice(choices)
            if len(choices) and random.random() < MAX_OUTBOUND_MIDDLE_FRACTION
            else links(2).sum()
        )
        measured.append(to_guards[used] + beyond + random.normal(0, 2) + random.uniform(0, max_delay_ms))
    # Row n holds what each measurement would leave for the route, if the reader had used guard n.
    remainders = np.rint(np.array(measured) - to_guards[:, None]).astype(int).clip(0, BINS - 1)

    # Row r of `blur` is the distribution of the measurements of a route whose round trip is r.
    excess = np.arange(BINS) - np.arange(2 * LONGEST_MS)[:, None]
    blur = sum(np.exp(-(((excess - delay) / JITTER_MS) ** 2) / 2) for delay in range(max_delay_ms + 1))
    blur /= blur.sum(axis=1, keepdims=True)
    usual = (np.bincount(links(10**6, 2).sum(axis=1), minlength=len(blur)) / 10**6 @ blur)[remainders]

    def log_likelihoods(route: np.ndarray) -> np.ndarray:
        counts = np.zeros((RENDEZVOUS_POINTS, len(blur)))
        np.add.at(counts, (np.arange(RENDEZVOUS_POINTS)[:, None], route), 1 / max(1, route.shape[1]))
        gain = (
            MAX_OUTBOUND_MIDDLE_FRACTION
            * ((counts @ blur)[points, remainders] - usual)
            / (usual.sum(axis=0) + 1e-6)
        )
        return np.log(np.maximum(1e-3, 1 + gain)).cumsum(axis=1).max(axis=0)

    scores = np.array([log_likelihoods(route) for route in routes])
    return [count for count in CONNECTIONS if set(guards) & set(np.argsort(-scores[:, count - 1])[:3])]


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--delays-ms", type=int, nargs="+", default=[0, 60, 220])
    options = parser.parse_args()
    for delay in options.delays_ms:
        wins = Counter(count for seed in range(1, options.seeds + 1) for count in run(seed, delay))
        print(f"delay of 0-{delay} ms:", {count: wins[count] for count in CONNECTIONS}, flush=True)


if __name__ == "__main__":
    main()
