"""How long a player waits after a jump to a part of a recording that has not been fetched.

    python -m lab.benchmarks.seeking [--trials 10]

In virtual time, on the target's links, from a hidden seeder, in the middle of a download at full speed.
The wait ends when the two pieces at the new position are verified and on disk.
"""

import statistics

from lab import MBIT
from lab.options import new_parser
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import Original, World
from lanternfish.daemon.page.playback import MAX_READ_AHEAD_PIECES

POSITION = 300  # The number of the piece that the player jumps to.


def trial(tape: Original, seed: int) -> float:
    world = World(seed, ROUGH_WITHOUT_JITTER)
    world.seeder(tape, up=20 * MBIT)
    world.settle()
    sim, reader = world.sim, world.downloader(tape)
    sim.run(15)
    began, download = sim.now, reader.download
    download.prioritise_pieces(range(POSITION, POSITION + MAX_READ_AHEAD_PIECES), began)
    sim.run_until(lambda: {POSITION, POSITION + 1} <= download.held, 60, step=0.05)
    return sim.now - began


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("--trials", type=int, default=10)
    trials, tape = parser.parse_args().trials, Original.make("tape", [100_000_000])
    waits = [trial(tape, seed) for seed in range(trials)]
    print(f"median {statistics.median(waits):.1f} s, worst {max(waits):.1f} s")


if __name__ == "__main__":
    main()
