"""What idle mirrors of one catalogue cost, and how soon they obey a takedown, on real processes. Needs root.

    python -m lab.benchmarks.idle_mirrors MIRRORS [--collections N] [--disk SIZE] [--at-once] [--no-priority]

Links have round trips of 80-300 ms and lose 1-5%. `many_mirrors` is the same scene in the simulator.
"""

import argparse
import json
import os
import shlex
import sys
from pathlib import Path

from lab.benchmarks.emulated import LANTERNFISH, emulated, judge, resident_mib
from lab.benchmarks.large_archive import AMPLE, megabytes
from lab.workload import percentile, rounded

ARRIVAL_GAP_S, SETTLING_S, IDLE_S, PATIENCE_S = 1, 30, 60, 300
NICENESS = 15


def processor_s(nodes: list[judge.Node]) -> list[float]:
    for node in nodes:
        node.sample()
    return [sum(node.cpu_s.values()) for node in nodes]


def give_way(node: judge.Node) -> None:
    """Real relays do not share their processors with a hundred mirrors."""
    os.setpriority(os.PRIO_PROCESS, node.process.pid, NICENESS)
    if (group := Path(f"/proc/{node.process.pid}/autogroup")).exists():
        group.write_text(str(NICENESS))


def measure(net: judge.Network, options: argparse.Namespace) -> dict:
    def publish(*arguments: object) -> dict:
        printed = net.ask(publisher, "catalogue", "publish", *map(str, arguments), "--json")
        return next(event for event in map(json.loads, printed.splitlines()) if event["event"] == "published")

    def await_all(name: str, kind: str, since: float) -> None:
        net.wait(PATIENCE_S, lambda: all(one.said(kind, since) for one in mirrors))
        times = [
            min((e["t"] - since for e in one.said(kind, since)), default=float("inf")) for one in mirrors
        ]
        figures.update({f"{name}_s_p{p}": percentile(times, p) for p in (50, 95, 100)})
        print(rounded(figures), file=sys.stderr)

    figures, originals = {"mirrors": options.mirrors, "seed": options.seed}, net.root / "originals"
    for name in "diary", *(f"letters{n}" for n in range(options.collections - 1)):
        net.make_collection(name, [{"count": 1, "bytes": [5000, 5000]}])
    net.start_relays([AMPLE | {"count": 12}])
    publisher = net.add("seeder", AMPLE, argv=["daemon"])
    net.start_all("seeder", "ready")
    link = publish("--subfolders", originals, "--title", "Archive")["link"]
    mirrors = [net.add("mirror", AMPLE) for _ in range(options.mirrors)]
    began = net.now()
    for mirror in mirrors:
        mirror.argv = ["catalogue", "mirror", link, "--to", mirror.folder / "out", "--public"]
        mirror.argv += ["--disk", options.disk] if options.disk else []
        net.start(mirror)
        if not options.no_priority:
            give_way(mirror)
        net.wait(0 if options.at_once else ARRIVAL_GAP_S)
    await_all("mirrored", "mirrored", began)
    net.wait(SETTLING_S)
    others = [*net.of("relay"), publisher]
    before, sent, began = processor_s(mirrors + others), sum(map(megabytes, mirrors)), net.now()
    net.wait(IDLE_S)
    idle_s = net.now() - began
    used = [100 * (b - a) / idle_s for a, b in zip(before, processor_s(mirrors + others), strict=True)]
    figures |= {f"idle_core_pct_p{p}": percentile(used[: len(mirrors)], p) for p in (50, 100)}
    figures |= {"relays_core_pct": sum(used[len(mirrors) : -1]), "publisher_core_pct": used[-1]}
    figures["idle_kbit_each"] = 8000 * (sum(map(megabytes, mirrors)) - sent) / idle_s / len(mirrors)
    figures["mirror_mib_p100"] = max(map(resident_mib, mirrors))
    began = net.now()
    publishing = net.checker.submit(publish, "--keep", "--without", originals / "diary")
    await_all("obeyed", "edition", began)
    await_all("serving_again", "mirrored", began)
    publishing.result()
    return figures | {"lateness": net.wan.lateness(), "violations": net.violations}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mirrors", type=int)
    parser.add_argument("--collections", type=int, default=2)
    parser.add_argument("--disk", help="the limit of each mirror")
    parser.add_argument("--at-once", action="store_true", help="start all in the same second")
    parser.add_argument("--no-priority", action="store_true", help="do not run the relays first")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--command", type=shlex.split, default=LANTERNFISH)
    arguments = parser.parse_args()
    with emulated(arguments.seed, {}, command=arguments.command) as network:
        print(json.dumps(rounded(measure(network, arguments))))
