"""What a lane's successive middles say of its guard. This is a model, in which no cell is sent.

Each time that churn replaces a lane's middle, a peer can measure the lane again. The attacker is given every
round trip and loss between relays, and knows which measurements belong to one guard. It ranks the candidates
by their exact likelihood.

    python -m tests.attackers.side_channels.successive_middles
"""

import numpy as np

from lanternfish.directory.client.lanes import MAX_SECRET_DELAY_S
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


if __name__ == "__main__":
    main()
