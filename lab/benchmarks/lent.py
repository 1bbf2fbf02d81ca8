"""What a workload's mirrors gain for its readers, in the simulator.

    python -m lab.benchmarks.lent lab/benchmarks/workloads/small-lent.json --seed 1 [--without-mirrors]

The mirrors are public seeders that are full beforehand. Each draws collections by its group's `wants`, and
keeps those that fit. Under the judge they fill by their own policy instead.
"""

import gc
import json
from itertools import pairwise
from pathlib import Path
from random import Random
from statistics import fmean

from lab.internet import MBIT, draw
from lab.options import new_parser
from lab.rehearsal import TRAFFIC_WINDOW, Rehearsal
from lab.workload import Cast, Group, Workload, rounded
from lab.world import User
from lanternfish.rendezvous.service import MIRRORED


class RehearsalWithMirrors(Rehearsal):
    def __init__(self, cast: Cast, groups: list[Group]) -> None:
        self._groups = groups
        self._mirrors: list[User] = []
        self._lent: list[tuple[int, int]] = []  # The downloads in progress, and what mirrors had sent.
        self._connections: list[int] = []
        super().__init__(cast)

    def _start_seeders(self) -> None:
        super()._start_seeders()
        random, scale = Random(f"mirrors {self.cast.seed}"), self.cast.scale
        for group in [each for each in self._groups for _ in range(each.count)]:
            room, held = group.disk_bytes * scale, []
            for name in sorted(group.wants, key=lambda name: random.expovariate(group.wants[name])):
                if self.cast.size(name) <= room:
                    room -= self.cast.size(name)
                    held.append(self.originals[name])
            up, down = (draw(mbit, random) * scale * MBIT for mbit in (group.up_mbit, group.down_mbit))
            self._mirrors.append(self.world.seeder(*held, public=True, up=up, down=down, listing=MIRRORED))

    def _sample(self) -> None:
        super()._sample()
        fetches = [user.download.fetch for user in self.users.values() if user.wanted and not user.saved_at]
        self._connections += [len(fetch.pool.connections) for fetch in fetches if fetch]
        self._lent.append((len(fetches), sum(one.machine.up.bytes for one in self._mirrors)))

    def figures(self) -> dict:
        most, relays = max(self._lent)[0], self.cast.of("relay")
        sent = [after[1] - before[1] for before, after in pairwise(self._lent) if 2 * before[0] >= most]
        served = sum(each.served.total_bytes for one in self._mirrors for each in one.seedings)
        figures = {
            "seconds_mean": fmean(row["seconds"] for row in self.downloads()),
            "connections_mean": fmean(self._connections),
            "mirrors_busy": fmean(sent)
            / TRAFFIC_WINDOW
            / max(1, sum(m.machine.up.rate for m in self._mirrors)),
            "mirrors_share": served / sum(user.verified for user in self.users.values()),
        }
        for side in "seed", "download":
            figures[f"{side}_side_busy"] = self._busy([relay for relay in relays if relay.side == side])
        return super().figures() | rounded(figures)


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--scale", type=float, default=1.0, help="of link speeds and of sizes")
    parser.add_argument("--without-mirrors", action="store_true")
    options = parser.parse_args()
    gc.set_threshold(500_000, 50, 100)  # It only makes the run faster.
    workload = Workload.load(options.workload)
    groups = [] if options.without_mirrors else workload.mirrors
    rehearsal = RehearsalWithMirrors(Cast(workload, options.seed, options.scale), groups)
    rehearsal.play()
    print(json.dumps(rehearsal.figures()))


if __name__ == "__main__":
    main()
