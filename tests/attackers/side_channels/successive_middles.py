"""What a lane's successive middles say of its guard. This is a model, in which no cell is sent.

Each time that churn replaces a lane's middle, a peer can measure the lane again. The attacker is given every
round trip and loss between relays, and knows which measurements belong to one guard. It ranks the candidates
by their exact likelihood. The last two lines count the middles that production code shows in a day, to a peer
that floods every one of them until it is off the list.

    python -m tests.attackers.side_channels.successive_middles
"""

import numpy as np

from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.client.lanes import MAX_SECRET_DELAY_S
from lanternfish.directory.periods import DAY, HOUR
from tests.attackers.becoming_a_guard import strand
from tests.attackers.side_channels.rig import BEST

CANDIDATES, RUNS = 680, 300
MIDDLES = 1, 2, 3, 5, 10
ROUND_TRIPS = 0.08, 0.3
LOSSES = 0.01, 0.05
TIMING_ERROR = 0.002
LOSS_ERROR = 0.003  # after some thousands of cells


def is_named(random: np.random.Generator, middles: int, max_delay: float, reads_loss: bool) -> bool:
    """Whether the true guard, which is candidate 0, is among the best three."""
    round_trips = random.uniform(*ROUND_TRIPS, (CANDIDATES, middles))
    seen = round_trips[0] + random.uniform(*ROUND_TRIPS) + random.uniform(0, max_delay, middles)
    # A candidate's likelihood is the range of round trips to the seeder that would explain all that was seen.
    remainders = seen - round_trips
    shortest = np.maximum(ROUND_TRIPS[0], remainders.max(axis=1) - max_delay)
    longest = np.minimum(ROUND_TRIPS[1], remainders.min(axis=1))
    odds = np.maximum(0, longest - shortest)
    if reads_loss:
        losses = random.uniform(*LOSSES, (CANDIDATES, middles))
        lost = losses[0] + random.uniform(*LOSSES) + random.normal(0, LOSS_ERROR, middles)
        errors = (lost - losses)[:, :, None] - np.linspace(*LOSSES, 41)
        odds *= np.exp(-(errors**2).sum(axis=1) / (2 * LOSS_ERROR**2)).sum(axis=1)
    odds *= 1 + 1e-6 * random.random(CANDIDATES)  # breaks ties
    return (odds > odds[0]).sum() < BEST


def middles_under_floods(seed: int, spares: bool) -> list[int]:
    """Returns the number of middles through which each guard has been seen after a day."""
    relays, seen = [fake_relay(number) for number in range(300)], {}
    node = OfflineDirectoryClient(relays, seed)
    paths = PathSelector(node.host, node.directory_client, Side.SEED)
    for now in range(0, DAY, HOUR):
        strand(paths, now, lambda _: spares)
        paths.refresh_guards(now)
        for guard_id, middle in paths._lane_middles.items():
            seen.setdefault(guard_id, set()).add(middle.id)
            relays = [relay for relay in relays if relay.id != middle.id]
        node.publish(relays, at=now + HOUR)
    return [len(middles) for middles in seen.values()]


def main() -> None:
    random = np.random.default_rng(1)
    for name, max_delay, reads_loss in (
        ("round trips, with no secret delay", TIMING_ERROR, False),
        ("round trips", MAX_SECRET_DELAY_S, False),
        ("round trips and loss", MAX_SECRET_DELAY_S, True),
    ):
        named = {n: sum(is_named(random, n, max_delay, reads_loss) for _ in range(RUNS)) for n in MIDDLES}
        print(
            f"{name}, by middles seen:", ", ".join(f"{n}: {count / RUNS:.0%}" for n, count in named.items())
        )
    for spares in False, True:
        days = [middles_under_floods(seed, spares) for seed in range(10)]
        found = [any(is_named(random, n, MAX_SECRET_DELAY_S, True) for n in day) for day in days * 10]
        in_all, most = (np.mean([count(day) for day in days]) for count in (sum, max))
        print(
            f"a day of floods, {'with' if spares else 'without'} spares: {in_all} middles,",
            f"{most} of them for one guard, and a guard named in {np.mean(found):.0%}",
        )


if __name__ == "__main__":
    main()
