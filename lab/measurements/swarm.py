"""Simulates a workload with some constants changed, and shows how relay capacity was used.

`lab/benchmarks/swarm.py` runs it.
"""

import importlib
import json
from collections import Counter
from pathlib import Path

from lab.internet import MBIT
from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.workload import Cast, Workload

STEP_TIME = 10


def timeline(rehearsal: Rehearsal) -> None:
    relays = {rehearsal.machines[relay]: relay.up_mbit * MBIT for relay in rehearsal.cast.of("relay")}
    origins = [rehearsal.machines[seeder] for seeder in rehearsal.cast.of("seeder")]
    sent, verified, done = Counter(), 0, False
    print("   t active feeds idle  relays full bytes/byte  dup%  origins")
    while not done and rehearsal.now < rehearsal.cast.workload.deadline_s:
        began = rehearsal.now
        done = rehearsal.play(STEP_TIME)
        seconds = rehearsal.now - began
        lately = {machine: machine.up.bytes - sent[machine] for machine in [*relays, *origins]}
        sent.update(lately)
        users = [user for user in rehearsal.users.values() if user.wanted]
        gained = sum(user.verified for user in users) - verified
        verified += gained
        fetches = [user.download.fetch for user in users if user.download.fetch and user.machine.running]
        connections = [connection for fetch in fetches for connection in fetch.pool.connections]
        wasted = sum(fetch.table.wasted_chunks for fetch in fetches)
        received = sum(fetch.table.received_chunks for fetch in fetches)
        carried = sum(lately[relay] for relay in relays)
        print(
            f"{rehearsal.now:4.0f} {len(fetches):6} {len(connections):5}",
            f"{sum(not each.outstanding for each in connections):4}",
            f"{carried / seconds / sum(relays.values()):7.2f}",
            f"{sum(lately[relay] > 0.9 * seconds * rate for relay, rate in relays.items()):4}",
            f"{carried / max(1, gained):10.2f} {100 * wasted / max(1, received):5.1f} ",
            *(f"{lately[origin] / seconds / origin.up.rate:.2f}" for origin in origins),
            flush=True,
        )


def main(doc: str | None) -> None:
    parser = new_parser(doc)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--scale", type=float, default=1.0, help="of link speeds and of sizes")
    parser.add_argument("--set", action="append", default=[], metavar="MODULE.NAME=VALUE")
    options = parser.parse_args()
    for setting in options.set:
        target, value = setting.split("=")
        path, name = target.rsplit(".", 1)
        module = importlib.import_module(f"lanternfish.{path}")
        # This raises an error for a misspelt constant, which would otherwise silently have no effect.
        getattr(module, name)
        setattr(module, name, json.loads(value))
    rehearsal = Rehearsal(Cast(Workload.load(options.workload), options.seed, options.scale))
    timeline(rehearsal)
    print("slowest:  start  first  stall  seconds  ideal  ratio")
    for row in rehearsal.downloads()[-10:]:
        columns = "start_s", "first_verified_s", "longest_stall_s", "seconds", "ideal_s", "ratio"
        print(f"{row['collection']:8}", *(f"{row[column]:6.2f}" for column in columns), row["name"])
    relays = sorted(rehearsal.uplinks(), key=lambda row: (row["side"], -row["up_mbit"]))
    print(*(f"{r['side'][0]}{r['up_mbit']:.0f}:{r['utilisation']:.2f}" for r in relays if r["side"]))
    drops = sum((machine.host.drops for machine in rehearsal.machines.values()), Counter())
    print(dict(drops.most_common(8)))
    print(json.dumps(rehearsal.figures()))
