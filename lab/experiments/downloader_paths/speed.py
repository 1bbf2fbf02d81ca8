"""What a downloader's middle costs: a workload in the simulator, with each way of choosing it.

python -m lab.experiments.downloader_paths.speed yardstick/workloads/peak.json --scale 0.5 --seeds 1 2 3
"""

import json
from statistics import mean

from lab.experiments.downloader_paths.middles import MIDDLES
from lab.variants import play_variants


def main() -> None:
    for _, name, rehearsal in play_variants(__doc__, "--middles", MIDDLES):
        ratio_mean = round(mean(row["ratio"] for row in rehearsal.downloads()), 3)
        print(json.dumps({"middles": name, "ratio_mean": ratio_mean, **rehearsal.figures()}), flush=True)


if __name__ == "__main__":
    main()
