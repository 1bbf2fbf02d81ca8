"""When each step of a cold download is done, up to its first pieces. In virtual seconds, over many seeds.

python -m lab.benchmarks.cold_start yardstick/workloads/single-hidden.json [--seeds 20]
"""

import statistics
from collections import defaultdict
from pathlib import Path

from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.workload import Cast, Workload

STEPS = {
    "relay list": lambda user, fetch: user.machine.node.directory_client.current,
    "first peer": lambda user, fetch: fetch.pool.dialler.queue.peers,
    "first invitation": lambda user, fetch: fetch.pool.dialler.calls,
    "first channel": lambda user, fetch: fetch.pool.connections,
    "manifest": lambda user, fetch: user.download.manifest,
    "first 100 chunks": lambda user, fetch: fetch.table.received_chunks >= 100,
    "first piece": lambda user, fetch: user.verified,
    "4 MB": lambda user, fetch: user.verified >= 4e6,
}


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seeds", type=int, default=20)
    options = parser.parse_args()
    times = defaultdict(list)
    for seed in range(1, options.seeds + 1):
        rehearsal = Rehearsal(Cast(Workload.load(options.workload), seed, 1.0))
        rehearsal.sim.run(0.02)
        user = next(user for user in rehearsal.users.values() if user.wanted)
        for name, done in STEPS.items():
            while user.download.fetch and not done(user, user.download.fetch):
                rehearsal.sim.run(0.02)
            times[name].append(rehearsal.now)
    for name, each in times.items():
        print(f"{name:17} mean {statistics.mean(each):5.2f}, least {min(each):5.2f}, most {max(each):5.2f}")


if __name__ == "__main__":
    main()
