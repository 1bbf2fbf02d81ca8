"""Turns readings from small networks into an attacker's chance of naming a guard among 680 candidates.

Each trial joins one run's guards with other candidates drawn from all the runs. After each cycle the attacker
drops the least likely ones. It is given whichever way of doing so works best on these readings, which
flatters every probe alike.
"""

from dataclasses import dataclass
from itertools import product

import numpy as np

CANDIDATES = 680  # As among 3,000 relays.
TRIALS_PER_RUN = 10
KEPT_FRACTIONS, FEWEST_KEPT = (1, 0.7, 0.5, 0.3), 12
CAPACITY_POWERS = 0, 0.25, 0.5  # A fast relay's readings vary less, so they may count for more.
# The ranges of capacity, in cells a second, to which the attacker may limit its search.
CAPACITY_RANGES = (0, np.inf), (1200, np.inf), (2500, np.inf), (0, 1500), (0, 2500), (0, 4000), (0, 8000)


@dataclass(frozen=True)
class Candidate:
    cells_per_s: float  # Its capacity.
    is_guard: bool
    readings: list[float]  # With the transfer off and on in turn, beginning and ending with off.


@dataclass(frozen=True, order=True)
class Search:
    chance: float  # That a true guard is ranked first.
    cells: float  # For each of the 680 candidates: all that the attacker sent and received.
    cycles: int


def searches(
    runs: list[list[Candidate]], reading_cells: float, transfer_cells: float, toll_cells: float = 0
) -> list[Search]:
    """Tries every way of searching. It pays for each reading, cycle of the transfer and new candidate."""
    found = []
    for compares in False, True:  # On a quiet network, the readings with the transfer off are not needed.
        scores, capacities = _trials(runs, compares)
        for power, kept, (least, most) in product(CAPACITY_POWERS, KEPT_FRACTIONS, CAPACITY_RANGES):
            weighted = scores * (capacities**power)[:, :, None]
            is_left = (capacities >= least) & (capacities < most)
            totals = np.random.default_rng(0).random(capacities.shape) * 1e-9  # Ties fall at random.
            cells = (toll_cells + compares * reading_cells) * is_left.mean()
            for cycle in range(scores.shape[2]):
                cells += (1 + compares) * reading_cells * is_left.mean() + transfer_cells / CANDIDATES
                totals = np.where(is_left, totals + weighted[:, :, cycle], -np.inf)
                found.append(Search(float((totals.argmax(1) >= CANDIDATES - 3).mean()), cells, cycle + 1))
                count = max(FEWEST_KEPT, int(is_left.sum(1).mean() * kept))
                is_left &= totals >= np.partition(totals, -count, 1)[:, [-count]]
    return found


def best_within(found: list[Search], cells: float) -> Search | None:
    return max((one for one in found if one.cells <= cells), key=lambda s: (s.chance, -s.cells), default=None)


def _trials(runs: list[list[Candidate]], compares: bool) -> tuple[np.ndarray, np.ndarray]:
    """Returns the scores by trial, candidate and cycle, and the capacities. The last three are the guards."""

    def arrays(candidates: list[Candidate]) -> tuple[np.ndarray, np.ndarray]:
        readings = np.array([one.readings for one in candidates], float)
        around = (readings[:, :-2:2] + readings[:, 2::2]) / 2
        return readings[:, 1::2] - compares * around, np.array([one.cells_per_s for one in candidates])

    random, scores, capacities = np.random.default_rng(0), [], []
    others, others_capacities = arrays([one for run in runs for one in run if not one.is_guard])
    cycles = others.shape[1]
    for run in runs * TRIALS_PER_RUN:
        guards, guards_capacities = arrays(([one for one in run if one.is_guard] * 3)[:3])
        drawn = random.integers(len(others), size=CANDIDATES - 3)
        # A difference between two readings of another relay is as likely to have either sign.
        signs = random.choice([-1, 1] if compares else [1], (len(drawn), 1))
        parts = others[drawn] * signs, guards
        scores.append(np.vstack([np.roll(part, random.integers(cycles), 1) for part in parts]))
        capacities.append(np.concatenate([others_capacities[drawn], guards_capacities]))
    return np.array(scores), np.array(capacities)
