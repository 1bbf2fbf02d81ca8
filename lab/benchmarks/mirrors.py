"""What mirrors that follow demand serve, in the flow model of lab/mirror_model.py. A run takes minutes.

    python -m lab.benchmarks.mirrors zipf=1.0 --seed 2       any field of `Scenario` may be set
    python -m lab.benchmarks.mirrors RIVALRY=2               and so may any constant of the policy

`relays_gbit` is what the relays must send at the peak for each reader to get 1.43 Mbit/s.
"""

import json
from dataclasses import asdict

from lab import MBIT
from lab.mirror_model import HIDDEN_COST, PUBLIC_COST, READER_RATE, Scenario, play
from lab.options import new_parser
from lanternfish.archive import mirror_policy


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("settings", nargs="*", metavar="NAME=VALUE")
    options = parser.parse_args()
    settings = {name: json.loads(value) for name, value in (each.split("=") for each in options.settings)}
    for name in filter(str.isupper, settings):
        # This raises an error for a misspelt constant, which would otherwise silently have no effect.
        getattr(mirror_policy, name)
        setattr(mirror_policy, name, settings[name])
    scenario = Scenario(**{name: value for name, value in settings.items() if name.islower()})
    outcome = play(scenario, options.seed)
    cost = HIDDEN_COST - (HIDDEN_COST - PUBLIC_COST) * outcome.served_at_peak
    figures = {
        "of_best": outcome.served / outcome.best_fixed,
        **asdict(outcome),
        "relays_gbit": scenario.readers * READER_RATE * cost / (1000 * MBIT),
    }
    print(json.dumps(settings | {"seed": options.seed} | {k: round(v, 3) for k, v in figures.items()}))


if __name__ == "__main__":
    main()
