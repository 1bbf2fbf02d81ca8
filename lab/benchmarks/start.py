"""The first seconds of a download, from a cold start. In virtual time, on links of 190 ms and 3% loss.

    python -m lab.benchmarks.start [--seeds 32] [--jobs 4] [--public] [--new-seeder]

The downloader has no relay list, and the 36 relays are idle, so hardly any link between them is open. The
seeder remembers its line's rate from an earlier run, unless `--new-seeder` is given.
"""

import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from lab import MBIT, Simulator, Weather
from lab.options import new_parser
from lab.rigs.directory import NETWORK, ConsensusServer, Newcomer, consensus_of, fake_relay, secret
from lab.workload import percentile
from lab.world import Original, World
from lanternfish.directory.relays import ONION_KEY_EXTENSION_TYPE
from lanternfish.host import SAVED_CONSENSUS_KEY
from lanternfish.link.lines.saved_rate import SAVED_UPLINK_RATE_KEY
from lanternfish.wire.extensions import Extensions

WEATHER = Weather(rtt=0.19, loss=0.03, jitter=0.005)
RELAYS = 36
SEEDER_UPLINK = 20 * MBIT

# For each row: the sizes of the files, and whether to wait for all of them or only for the first verified
# piece.
DOWNLOADS = {
    "200 KB saved": ([200_000], True),
    "ten files of 100 KB saved": ([100_000] * 10, True),
    "first verified piece of 15 MB": ([15_000_000], False),
}


def download(sizes: list[int], whole: bool, public: bool, new_seeder: bool, seed: int) -> float:
    original = Original.make("collection", sizes)
    world = World(seed, WEATHER, relays=RELAYS)
    seeder = world.seeder(original, public=public, up=SEEDER_UPLINK).machine
    if not new_seeder:
        seeder.kill()
        seeder.memory[SAVED_UPLINK_RATE_KEY] = round(SEEDER_UPLINK).to_bytes(8)
        seeder.restart()
    world.settle()
    world.sim.run(world.sim.random.uniform(0, 3))
    reader = world.downloader(original)
    return world.sim.run_until(lambda: reader.saved_at if whole else reader.verified)


def first_lists(count: int) -> list[float]:
    relays = [
        fake_relay(n, extensions=Extensions({ONION_KEY_EXTENSION_TYPE: secret(-n)})) for n in range(3000)
    ]
    document = consensus_of(relays).encode_document()
    sim = Simulator(1, WEATHER)
    for name in "abc":
        authority = sim.machine(name, up=100 * MBIT, down=100 * MBIT)
        authority._move((f"30.{ord(name)}.0.1", 7000))
        authority.memory = {SAVED_CONSENSUS_KEY: document}
        authority.start(partial(ConsensusServer, name, NETWORK, 100 * MBIT))
    sim.run(2)
    times = []
    for number in range(count):
        user = sim.machine(f"user{number}", up=20 * MBIT, down=20 * MBIT, buffer=0.25, nat=True)
        user.start(partial(Newcomer, NETWORK))
        times.append(sim.run_until(partial(user.reported, "listed")))
        user.kill()
        sim.run(1)
    return times


def show(name: str, times: list[float]) -> None:
    figures = statistics.median(times), percentile(times, 95), max(times)
    print(f"| {name} |", *(f"{figure:.2f} s |" for figure in figures), flush=True)


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("--seeds", type=int, default=32)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--public", action="store_true")
    parser.add_argument("--new-seeder", action="store_true")
    options = parser.parse_args()
    print("| | median | p95 | worst |\n|---|---|---|---|")
    with ProcessPoolExecutor(options.jobs) as pool:
        for name, (sizes, whole) in DOWNLOADS.items():
            trial = partial(download, sizes, whole, options.public, options.new_seeder)
            show(name, list(pool.map(trial, range(1, options.seeds + 1))))
    show("a first list of 3,000 relays", first_lists(options.seeds))


if __name__ == "__main__":
    main()
