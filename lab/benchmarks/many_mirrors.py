"""What hundreds of idle mirrors of one catalogue cost, and how soon they obey a takedown, in the simulator.

python -m lab.benchmarks.many_mirrors [MIRRORS] [SEED]
"""

import json
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from lab.rigs.mirrors import Mirror, Publisher
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.workload import percentile, rounded
from lab.world import Original, World
from lanternfish.directory import periods
from lanternfish.rendezvous.messages import MIN_ANNOUNCEMENT_POW_SCORE
from lanternfish.rendezvous.service import placement

KEPT, WITHDRAWN = Original.make("letters", [5000]), Original.make("diary", [5000])
ARRIVALS_PER_S, IDLE_S, PATIENCE_S = 10, 60, 300


def measure(count: int, seed: int, folder: Path) -> dict[str, float]:
    def note_bid(host, subject, salt, target, on_found):
        if target > MIN_ANNOUNCEMENT_POW_SCORE and host is not publisher.client.host:
            bids.append(target)
        return search(host, subject, salt, target, on_found)

    def note_obedience() -> bool:
        for mirror in mirrors:
            if not mirror.serves(WITHDRAWN):
                obeyed.setdefault(mirror, sim.now - began)
            if mirror in obeyed and mirror.serves(KEPT):
                back.setdefault(mirror, sim.now - began)
        return len(back) == count or sim.now > began + PATIENCE_S

    # On a testing network every node fetches a relay list each three seconds, which would dwarf the rest.
    periods.TEST_NETWORK_TIMINGS = replace(periods.TEST_NETWORK_TIMINGS, consensus=30, follow=60)
    world = World(seed, ROUGH_WITHOUT_JITTER, relays=40)
    sim, publisher, mirrors = world.sim, Publisher(world, folder / "publisher"), []
    publisher.publish(KEPT, WITHDRAWN)
    for number in range(count):
        mirrors.append(Mirror(world, publisher.link, folder / str(number), public=True))
        sim.run(1 / ARRIVALS_PER_S)
    sim.run_until(lambda: all(one.serves(KEPT) and one.serves(WITHDRAWN) for one in mirrors), 900, step=1)
    print(f"Every mirror is whole at {sim.now:.0f} s.", file=sys.stderr)
    bids, search = [], placement.ProofOfWorkSearch
    placement.ProofOfWorkSearch = note_bid
    sim.run(IDLE_S)
    placement.ProofOfWorkSearch = search
    print(f"They have made {len(bids)} bids in {IDLE_S} s.", file=sys.stderr)
    began, obeyed, back = sim.now, {}, {}
    publisher.call("publish", keep=True, without=[str(publisher.folder / WITHDRAWN.name)])
    sim.run_until(note_obedience, 2 * PATIENCE_S, step=0.5)
    figures = {"mirrors": count, "seed": seed, "bids": len(bids), "highest_bid": max(bids, default=0)}
    for name, times in {"obeyed": obeyed, "serving_again": back}.items():
        everybody = [times.get(mirror, float("inf")) for mirror in mirrors]
        figures |= {f"{name}_s_p{p}": percentile(everybody, p) for p in (50, 95, 100)}
    return figures


if __name__ == "__main__":
    count, seed = [*map(int, sys.argv[1:]), *(100, 1)[len(sys.argv) - 1 :]]
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(rounded(measure(count, seed, Path(scratch)))))
