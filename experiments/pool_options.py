"""Other rules for the number of connections that a download takes. See journal/fleet-size.md.

    python -m experiments.pool_options flat yardstick/workloads/mixed-sizes.json --scale 0.25

Whatever follows the rule's name is for `benchmarks.swarm`.
"""

import math
import sys

from lab.measurements import swarm
from lanternfish.swarm.download import sizing


def flat(pieces: int, left: int, others: int, rivals: float) -> float:
    """Sixteen for everybody, and a few more in the last 60 MB."""
    when_busy = min(max(16, 24 * math.sqrt(100 / left)), sizing.SWARM_CIRCUITS / (1 + others))
    return min(24, max(when_busy, sizing.QUIET_CIRCUITS / rivals))


def priced(pieces: int, left: int, others: int, rivals: float) -> float:
    """Claims without a ceiling, all divided by how crowded the relays are."""
    claim = 3 * math.sqrt(400 / left) * math.pow(3, min(1, 2 * (1 - left / pieces)))
    claim *= min(1, sizing.SWARM_CLAIMS / (1 + others))
    return min(24 if rivals < sizing.QUIET_RIVALS else 32, sizing.QUIET_CIRCUITS * max(1, claim) / rivals)


def main() -> None:
    rules = {"flat": flat, "priced": priced}
    if len(sys.argv) < 2 or sys.argv[1] not in rules:
        print(__doc__)
        return
    rule = rules[sys.argv.pop(1)]

    def pool_size(pieces: int | None, left: int, others: int, rivals: float) -> int:
        if pieces is None:
            return sizing.first_circuits(rivals)
        size = min(rule(pieces, max(1, left), others, max(1, rivals)), pieces)
        return max(sizing.MIN_CIRCUITS, round(size))

    sizing.pool_size = pool_size
    swarm.main(__doc__)


if __name__ == "__main__":
    main()
