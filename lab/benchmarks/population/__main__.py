"""python -m lab.benchmarks.population steady|crowd|plot; see journal/performance-history.md."""

import gc
import json
from pathlib import Path

from lab.benchmarks.population import crowd, steady
from lab.benchmarks.population.sharing import share_lists
from lab.options import new_parser


def show(figures: dict) -> None:
    print(
        json.dumps(json.loads(json.dumps(figures), parse_float=lambda text: float(f"{float(text):.4g}"))),
        flush=True,
    )


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("what", choices=["steady", "crowd", "plot"])
    parser.add_argument("results", nargs="*", type=Path, help="for plot: what runs of steady printed")
    parser.add_argument("--relays", type=int, default=3000)
    parser.add_argument("--users", type=int, help="by default 40,000, or a crowd of 5,000, to 3,000 relays")
    parser.add_argument(
        "--collections", type=int, help="by default 10,000 to 3,000 relays, and at least 1,000"
    )
    parser.add_argument("--hours", type=int, default=6)
    options = parser.parse_args()
    if options.what == "plot":
        from lab.benchmarks.population.plot import plot, table

        runs = [json.loads(path.read_text().splitlines()[-1]) for path in options.results]
        plot(runs)
        print(table(runs))
        return
    share_lists()
    gc.set_threshold(200_000, 20, 50)  # with millions of live objects, collecting would be most of the run
    scale = options.relays / 3000
    if options.what == "crowd":
        show(crowd.run(options.seed, options.relays, options.users or round(5000 * scale)))
        return
    users = options.users or round(40_000 * scale)
    collections = options.collections or max(steady.COLLECTIONS_PER_ARCHIVE, round(10_000 * scale))
    for figures in steady.run(options.seed, options.relays, users, collections, options.hours):
        show(figures)


main()
