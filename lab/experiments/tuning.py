"""Plays a workload in the simulator with other `MultipathParameters` for every download.

    python -m lab.experiments.tuning duel-busy --seed 1 priority_exponent=0 public_preference=1
    python -m lab.experiments.tuning random-7 --seed 7

journal/ordering.md has the results.
"""

import json

from lab.experiments.rules_off import load
from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.workload import Cast
from lanternfish.swarm.download.tuning import MultipathParameters

if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("workload")
    parser.add_argument("settings", nargs="*", metavar="NAME=VALUE")
    options = parser.parse_intermixed_args()
    settings = (setting.split("=") for setting in options.settings)
    tuning = MultipathParameters(**{name: json.loads(value) for name, value in settings})
    rehearsal = Rehearsal(Cast(load(options.workload), options.seed), tuning=tuning)
    rehearsal.play()
    print(json.dumps(rehearsal.figures()))
