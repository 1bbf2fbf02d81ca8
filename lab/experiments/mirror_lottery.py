"""Mirrors that draw their collections by lot, beside today's, which count their rivals. A run takes minutes.

    python -m lab.experiments.mirror_lottery mirrors=10 online=0.5 lifetime_days=90

Any field of `lab.mirror_model.Scenario` may be set. journal/mirror-lottery.md has the results.
"""

import json
from collections.abc import Collection, Mapping
from dataclasses import asdict
from functools import cache
from random import Random

from lab.mirror_model import Scenario, play
from lab.options import new_parser
from lab.workload import rounded
from lanternfish.archive import mirror_policy
from lanternfish.archive.mirror_policy import MirrorPolicy


class Lottery(MirrorPolicy[int]):
    """Holds the lowest lots that fit. A lot is fixed luck divided by demand, so no other mirror is an input.

    The limits on deleting are today's.
    """

    def __init__(self, disk: int, random: Random) -> None:
        super().__init__(disk, random)
        self._luck = cache(lambda key: random.expovariate(1))

    def _ideal_holdings(
        self, offered: Mapping[int, int], held: Mapping[int, int], kept: Collection[int], upload: float
    ) -> dict[int, int]:
        def lot(key: int) -> float:
            bonus = mirror_policy.HELD_COPY_VALUE_FACTOR if key in held else 1
            return self._luck(key) / (demand[key] + for_the_rare) / bonus

        noise, rare = mirror_policy.MIN_DOWNLOADS_PER_PERIOD, mirror_policy.DISK_FRACTION_FOR_RARE_COLLECTIONS
        demand = {key: max(0, self.estimates[key].demand - noise) for key in offered}
        for_the_rare = rare / (1 - rare) * sum(demand.values()) / len(demand) + 1e-12
        ideal = {key: size for key, size in held.items() if key in kept}
        room = self.disk - sum(ideal.values())
        for key in sorted((key for key in offered if key in held or self.estimates[key].seeders), key=lot):
            if key not in ideal and offered[key] <= room:
                ideal[key] = offered[key]
                room -= offered[key]
        return ideal


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("settings", nargs="*", metavar="NAME=VALUE")
    options = parser.parse_args()
    settings = {name: json.loads(value) for name, value in (each.split("=") for each in options.settings)}
    for policy in MirrorPolicy, Lottery:
        outcome = play(Scenario(**settings), options.seed, policy)
        print(json.dumps({"policy": policy.__name__} | settings | rounded(asdict(outcome))), flush=True)


if __name__ == "__main__":
    main()
