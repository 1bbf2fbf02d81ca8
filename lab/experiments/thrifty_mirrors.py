"""The `lanternfish` command, with mirrors that save on their upkeep in the ways that THRIFT names.

    THRIFT=polling,renewals,points python -m lab.benchmarks.idle_mirrors 10 \
        --command "python -m lab.experiments.thrifty_mirrors"

`polling` asks for the relay list as seldom as on a real network. `renewals` announces half as often.
`points` gives all collections the same introduction points. journal/many-mirrors.md has the results.
"""

import os
import sys
from dataclasses import replace

from lanternfish.cli import main
from lanternfish.directory import periods
from lanternfish.rendezvous.service import announcer, listener, placement

if __name__ == "__main__":
    ways = os.environ["THRIFT"].split(",") if sys.argv[1:3] == ["catalogue", "mirror"] else []
    if "polling" in ways:
        follow = periods.PRODUCTION_TIMINGS.follow
        periods.TEST_NETWORK_TIMINGS = replace(periods.TEST_NETWORK_TIMINGS, follow=follow)
    if "renewals" in ways:
        placement.MIN_REANNOUNCE_INTERVAL_S *= 2
        announcer.MIN_REANNOUNCE_INTERVAL_S *= 2
    if "points" in ways:
        listener.MAX_INTRO_CIRCUIT_SETS = 1
    main()
