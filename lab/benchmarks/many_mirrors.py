"""What hundreds of idle mirrors of one catalogue cost, and how soon they obey a takedown, in the simulator.

    python -m lab.benchmarks.many_mirrors [MIRRORS] [--shards PROCESSES] [--seed N]

Each mirror takes about five processor seconds. `idle_mirrors` is the same scene on real processes.
"""

import gc
import json
import math
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

from lab.options import new_parser
from lab.rigs.mirrors import Mirror, Publisher
from lab.shards import Shard, in_shards
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.workload import percentile, rounded
from lab.world import Original, World
from lanternfish.directory import periods
from lanternfish.rendezvous.messages import MIN_ANNOUNCEMENT_POW_SCORE
from lanternfish.rendezvous.service import placement

KEPT, WITHDRAWN = Original.make("letters", [5000]), Original.make("diary", [5000])
ARRIVALS_PER_S, SETTLING_S, IDLE_S, TAKEDOWN_S, STEP_S = 20, 30, 40, 70, 10


def play(count: int, folder: Path, sim: Shard) -> Iterator[dict[str, list[float]]]:
    """Yields what this shard's mirrors have done so far, after each step."""

    def note_bid(host, subject, salt, target, on_found):
        if target > MIN_ANNOUNCEMENT_POW_SCORE and host.instance_id.startswith(b"mirror"):
            bids.append(target)
        return search(host, subject, salt, target, on_found)

    def watch() -> None:
        for mirror, arrived_at in arrivals.items():
            if mirror.serves(WITHDRAWN):
                times["obeyed"].pop(mirror, None)  # It may have been dark for another reason.
                if mirror.serves(KEPT):
                    times["whole"].setdefault(mirror, sim.now - arrived_at)
            elif sim.now >= published_at:
                times["obeyed"].setdefault(mirror, sim.now - published_at)
                if mirror.serves(KEPT):
                    times["serving_again"].setdefault(mirror, sim.now - published_at)
        sim._schedule(sim.now + 0.5, lambda _: watch(), None)

    def figures() -> dict[str, list[float]]:
        return {name: [*each.values()] for name, each in times.items()} | {"bids": bids, "now": [sim.now]}

    def steps(seconds: int) -> Iterator[dict[str, list[float]]]:
        for _ in range(seconds // STEP_S):
            sim.run(STEP_S)
            yield figures()

    def take_down() -> None:
        publisher.call("publish", keep=True, without=[str(publisher.folder / WITHDRAWN.name)])

    # On a testing network every node fetches a relay list each three seconds, which would dwarf the rest.
    periods.TEST_NETWORK_TIMINGS = replace(periods.TEST_NETWORK_TIMINGS, consensus=30, follow=60)
    folder, bids, search = Path(tempfile.mkdtemp(dir=folder)), [], placement.ProofOfWorkSearch
    placement.ProofOfWorkSearch = note_bid
    times, arrivals, published_at = {"whole": {}, "obeyed": {}, "serving_again": {}}, {}, math.inf
    world = World(sim.seed, sim.weather, relays=40, sim=sim)
    publisher = Publisher(world, folder / "publisher")
    link = sim.lead(publisher.machine, lambda: publisher.publish(KEPT, WITHDRAWN)["link"])
    watch()
    for number in range(1, count + 1):
        mirror = Mirror(world, link, folder / str(number), public=True)
        if sim.owns(mirror.machine):
            arrivals[mirror] = sim.now
        sim.run(1 / ARRIVALS_PER_S)
        if number % (STEP_S * ARRIVALS_PER_S) == 0:
            yield figures()
    yield from steps(SETTLING_S + IDLE_S)
    published_at = sim.now
    sim.lead(publisher.machine, take_down)
    yield from steps(TAKEDOWN_S)


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("mirrors", type=int, nargs="?", default=100)
    parser.add_argument("--shards", type=int, default=1)
    options = parser.parse_args()
    gc.set_threshold(500_000, 50, 100)  # It only makes the run faster.
    with tempfile.TemporaryDirectory() as scratch:
        scene = partial(play, options.mirrors, Path(scratch))
        for shares in in_shards(options.shards, options.seed, ROUGH_WITHOUT_JITTER, scene):
            so_far = {name: [each for share in shares for each in share[name]] for name in shares[0]}
            print(f"{so_far.pop('now')[0]:.0f} s:", {k: len(v) for k, v in so_far.items()}, file=sys.stderr)
    bids = so_far.pop("bids")
    figures = {"mirrors": options.mirrors, "seed": options.seed, "bids": len(bids)}
    figures["highest_bid"] = max(bids, default=0)
    for name, seconds in so_far.items():
        everybody = seconds + [math.inf] * (options.mirrors - len(seconds))
        figures |= {f"{name}_s_p{p}": percentile(everybody, p) for p in (50, 95, 100)}
    print(json.dumps(rounded(figures)))


if __name__ == "__main__":
    main()
