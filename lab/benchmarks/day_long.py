"""Does a download last through a whole day's churn? `python -m lab.benchmarks.day_long [SEED]`

At the peak, a download gets about 2 Mbit/s, so the largest collection (20 GB) takes a day. This is that
download at a tenth of its size and speed, in the simulator. It prints a line for each hour.
"""

import json
import math
import sys
import time
from dataclasses import replace
from unittest.mock import patch

from lab import world
from lab.population import CHURN_PER_HOUR, RELAY_KINDS, RETURN_AFTER_S
from lab.rehearsal import Rehearsal
from lab.workload import Cast, Collection, Fault, Files, Group, Links, Workload, rounded
from lanternfish.directory import periods
from lanternfish.directory.periods import HOUR

DEADLINE_HOURS = 48
SCALE = 0.1
NETWORK_PART = 0.008
# The periods of a real network, without the days that its first relays wait to be trusted.
TIMINGS = replace(periods.PRODUCTION_TIMINGS, stable_after=0, unproven=math.inf, unscanned=math.inf)


def workload() -> Workload:
    relays = [Group(round(count * NETWORK_PART), *line) for count, *line in RELAY_KINDS]
    churn_interval = round(HOUR / CHURN_PER_HOUR / sum(group.count for group in relays))
    deadline = DEADLINE_HOURS * HOUR
    faults = [
        Fault(at_s, "wipe", "relay", 1, "busiest" if turn % 2 else "random", RETURN_AFTER_S)
        for turn, at_s in enumerate(range(churn_interval, deadline, churn_interval))
    ]
    faults += [Fault(at_s, "kill", "seeder", 1, "busiest", HOUR) for at_s in range(HOUR, deadline, 4 * HOUR)]
    faults += [
        Fault(3.5 * HOUR, "kill", "downloader", 1, "random", 60),
        Fault(7.5 * HOUR, "kill", "directory", 1, "random", 2 * HOUR),
        Fault(11.5 * HOUR, "cut", "downloader", 1, "random", 600),
        Fault(15.5 * HOUR, "pause", "downloader", 1, "random", HOUR),
    ]
    return Workload(
        name="day-long",
        seed=1,
        deadline_s=deadline,
        links=Links(),
        relays=relays,
        collections=[Collection("maps", [Files(100, (200_000_000, 200_000_000))])],
        seeders=[Group(2, (15, 30), (100, 100), collections=["maps"])],
        downloaders=[Group(1, 5, 2.2, wants={"maps": 1})],
        faults=faults,
    )


@patch.object(periods, "TEST_NETWORK_TIMINGS", TIMINGS)
@patch.object(world, "SETTLING_TIME", 2 * HOUR)
def main(seed: int = 1) -> None:
    rehearsal = Rehearsal(Cast(workload(), seed, SCALE))
    (reader,) = rehearsal.cast.of("downloader")
    for hour in range(1, DEADLINE_HOURS + 1):
        saved = rehearsal.play(HOUR)
        row = {"hour": hour, "mb": rehearsal.users[reader].verified / 1e6, "cpu_s": time.process_time()}
        print(json.dumps(rounded(row)), flush=True)
        if saved:
            break
    print(json.dumps(rounded(rehearsal.downloads()[0]) | rehearsal.figures()))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
