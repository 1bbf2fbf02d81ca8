"""What spare chunks save and cost: the time and the relayed bytes of short downloads, and a player's seek.

    python -m lab.experiments.endgame [--seeds 24] [--jobs 4] [--without-library]

In virtual time, from a hidden seeder, on links of 80-300 ms and 1-5% loss. `--without-library` plays nodes
that lack the erasure code. The report gives the median and the 95th percentile over the seeds.
"""

import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from lab import MBIT
from lab.options import new_parser
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.workload import percentile
from lab.world import Original, World

POSITION = 150  # The number of the piece that the player jumps to.
READ_AHEAD = 64


def seeded(size: int, seed: int) -> tuple[World, Original]:
    world, original = World(seed, ROUGH_WITHOUT_JITTER), Original.make("tape", [size])
    world.seeder(original, up=20 * MBIT)
    world.settle()
    return world, original


def relayed(world: World) -> int:
    return sum(relay.up.bytes for relay in world.relays)


def download(size: int, seed: int) -> tuple[float, float]:
    world, original = seeded(size, seed)
    before, reader = relayed(world), world.downloader(original)
    seconds = world.sim.run_until(lambda: reader.saved_at, 120)
    world.sim.run(2)  # Run a little longer, so that the cells still in flight are counted.
    return seconds, (relayed(world) - before) / size


def seek(pieces: int, seed: int) -> tuple[float, float]:
    world, original = seeded(60_000_000, seed)
    download = world.downloader(original).download
    world.sim.run(9)
    began, before, verified = world.sim.now, relayed(world), download.verified_bytes
    for piece in range(POSITION, POSITION + pieces):
        while piece not in download.held:
            coming = [each for each in range(piece, piece + READ_AHEAD) if each not in download.held]
            download.prioritise_pieces(
                [each for each in coming if each < download.manifest.piece_count], world.sim.now
            )
            world.sim.run(0.1)
    return world.sim.now - began, (relayed(world) - before) / (download.verified_bytes - verified)


def click(seed: int) -> tuple[float, float]:
    """Measures how soon a daemon with spare circuits gets a manifest and the start of a recording."""
    world, original = seeded(20_000_000, seed)
    sim, node = world.sim, world.seeder().machine.node
    node.keep_circuits_ready(True, sim.now)
    sim.run(5)
    began, before, viewer = (
        sim.now,
        relayed(world),
        node.open_on_demand_fetcher(original.uri, sim.now, lambda now: None),
    )
    sim.run_until(lambda: viewer.manifest)
    sim.run(0.1)  # Allow for the time that the web page takes to make its request.
    for piece in 0, 1:
        viewer.want_pieces(range(piece, piece + READ_AHEAD), sim.now)
        sim.run_until(partial(viewer.cached_parcel, piece))
    return sim.now - began, (relayed(world) - before) / sum(map(len, viewer._cache.values()))


TRIALS = {
    "200 KB saved": partial(download, 200_000),
    "1 MB saved": partial(download, 1_000_000),
    "15 MB saved": partial(download, 15_000_000),
    "2 pieces after a seek": partial(seek, 2),
    "60 pieces after a seek": partial(seek, 60),
    "2 pieces after a click": click,
}


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("--seeds", type=int, default=24)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--without-library", action="store_true")
    options = parser.parse_args()
    if options.without_library:
        from lanternfish.wire import parity

        parity.AVAILABLE = False
    print("| | median | p95 | relayed for each byte |\n|---|---|---|---|")
    with ProcessPoolExecutor(options.jobs) as pool:
        for name, trial in TRIALS.items():
            times, costs = zip(*pool.map(trial, range(1, options.seeds + 1)), strict=True)
            figures = statistics.median(times), percentile(times, 95), statistics.fmean(costs)
            print(f"| {name} |", *(f"{figure:.2f} |" for figure in figures), flush=True)


if __name__ == "__main__":
    main()
