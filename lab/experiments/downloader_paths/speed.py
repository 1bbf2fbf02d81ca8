"""What a downloader's middle costs: a workload in the simulator, with each way of choosing it.

python -m lab.experiments.downloader_paths.speed yardstick/workloads/peak.json --scale 0.5 --seeds 1 2 3
"""

import json
from pathlib import Path
from statistics import mean

from lab.experiments.downloader_paths.middles import MIDDLES
from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.workload import Cast, Workload


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--scale", type=float, default=0.1, help="of link speeds and of sizes")
    parser.add_argument("--middles", nargs="+", choices=MIDDLES, default=list(MIDDLES))
    options = parser.parse_args()
    for seed in options.seeds:
        for name in options.middles:
            with MIDDLES[name]():
                rehearsal = Rehearsal(Cast(Workload.load(options.workload), seed, options.scale))
                rehearsal.play()
            ratio_mean = round(mean(row["ratio"] for row in rehearsal.downloads()), 3)
            print(json.dumps({"middles": name, "ratio_mean": ratio_mean, **rehearsal.figures()}), flush=True)


if __name__ == "__main__":
    main()
