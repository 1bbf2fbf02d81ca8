"""What a download adds to a ping from the same household, on a slow line with an 800 ms buffer.

The whole system runs in the simulator. Each row is half a minute, so a queue that creeps up would show.
"""

import statistics

from lab import MBIT
from lab.options import new_parser
from lab.weather import ROUGH
from lab.world import Original, World

ROW_TIME = 30


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("--mbit", type=float, default=8)
    parser.add_argument("--rows", type=int, default=8)
    options = parser.parse_args()
    rate = options.mbit * MBIT
    world = World(options.seed, ROUGH, relays=16)
    original = Original.make("film", [int(rate * ROW_TIME * options.rows)])
    for public in True, False, False:
        world.seeder(original, public=public)
    world.settle()
    user = world.downloader(original, up=2 * MBIT, down=rate, buffer=0.8)
    line = user.machine.down
    for row in range(options.rows):
        carried, verified, delays = line.bytes, user.verified, []
        for _ in range(10 * ROW_TIME):
            world.sim.run(0.1)
            delays.append(1000 * line.delay(world.sim.now))
        print(
            f"{row * ROW_TIME:4} s: line {(line.bytes - carried) / rate / ROW_TIME:.1%} used,",
            f"{(user.verified - verified) / rate / ROW_TIME:.1%} verified, {line.dropped} drops;",
            f"ping gains {statistics.median(delays):.0f} ms,",
            f"p95 {statistics.quantiles(delays, n=20)[-1]:.0f} ms",
        )


if __name__ == "__main__":
    main()
