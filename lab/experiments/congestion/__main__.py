"""Compares congestion controllers. Each figure is the mean over the seeds.

python -m lab.experiments.congestion mesh alone --controllers ours bbr
"""

import statistics
from concurrent.futures import ProcessPoolExecutor

from lab.experiments.congestion.controllers import CONTROLLERS
from lab.options import new_parser
from lab.path_model.scenarios import SCENARIOS


def main():
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("scenarios", nargs="*", default=[""], help="prefixes of: " + " ".join(SCENARIOS))
    parser.add_argument("--controllers", nargs="+", choices=CONTROLLERS, default=["ours"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = {
            (name, controller): [
                pool.submit(scenario, seed, controller=CONTROLLERS[controller]) for seed in options.seeds
            ]
            for name, scenario in SCENARIOS.items()
            if name.startswith(tuple(options.scenarios))
            for controller in options.controllers
        }
        for (name, controller), futures in runs.items():
            results = [future.result() for future in futures]
            means = (f"{key} {statistics.mean(r[key] for r in results):.3g}" for key in results[0])
            print(f"{name:20} {controller:16}", "  ".join(means), flush=True)


if __name__ == "__main__":
    main()
