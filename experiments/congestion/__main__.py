"""Compares congestion controllers: python -m experiments.congestion [SCENARIO...] [--controller NAME]"""

import argparse
import statistics
from concurrent.futures import ProcessPoolExecutor

from experiments.congestion.scenarios import SCENARIOS


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=[""], help="prefixes of: " + " ".join(SCENARIOS))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    names = [name for name in SCENARIOS if name.startswith(tuple(options.scenarios))]
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = {name: [pool.submit(SCENARIOS[name], seed) for seed in options.seeds] for name in names}
        for name, futures in runs.items():
            results = [future.result() for future in futures]
            means = (f"{key} {statistics.mean(r[key] for r in results):.3g}" for key in results[0])
            print(f"{name:20}", "  ".join(means), flush=True)


if __name__ == "__main__":
    main()
