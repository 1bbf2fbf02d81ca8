"""Where the seconds of one fast download go, and what each thread spends on a chunk. Needs root.

    python -m lab.benchmarks.ends [--megabytes 1000] [--rounds 3] [--ends "OTHER/.venv/bin/lanternfish"]...

The network is that of yardstick/workloads/sprint.json. Each `--ends` starts the two users with another
build, in turn. The relays are always this build, so their cost shows how fast the machine was each time.
"""

import argparse
import contextlib
import json
import shlex
import shutil
from pathlib import Path
from typing import NamedTuple

from lab.benchmarks.emulated import YARDSTICK, emulated, judge
from lanternfish.wire.sizes import CHUNK_SIZE

SPRINT = json.loads((YARDSTICK / "workloads" / "sprint.json").read_text())
STEADY_PART = 0.25, 0.9  # As fractions of the file.


class Usage(NamedTuple):
    """What one thread has used so far."""

    running_s: float = 0
    waiting_s: float = 0  # For a processor. Where this is large, the machine is the limit.
    slices: int = 0  # How often it was given a processor.


class Sample(NamedTuple):
    at: float
    verified: int
    threads: dict[str, dict[int, Usage]]


def read_threads(pid: int) -> dict[int, Usage]:
    threads = {}
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            running, waiting, slices = map(int, (task / "schedstat").read_text().split())
            threads[int(task.name)] = Usage(running / 1e9, waiting / 1e9, slices)
    return threads


def describe_threads(before: Sample, after: Sample, name: str, threads: set[int]) -> dict[str, float]:
    running_s, waiting_s, slices = (
        sum(after.threads[name][each][i] - before.threads[name].get(each, Usage())[i] for each in threads)
        for i in range(3)
    )
    seconds = after.at - before.at
    return {
        "us": round(running_s * 1e6 * CHUNK_SIZE / (after.verified - before.verified), 1),
        "busy": round(running_s / seconds, 3),
        "starved": round(waiting_s / seconds, 3),
        "wakes_per_s": round(slices / seconds),
    }


def time_download(net: judge.Network, seeder: judge.Node, size: int) -> dict[str, object]:
    reader = net.add("downloader", SPRINT["downloaders"][0], collections=seeder.collections)
    reader.argv = ["get", seeder.said("sharing")[0]["link"], "--to", reader.folder / "out"]
    began = net.now()
    net.start(reader)
    nodes = {"downloader": reader, "seeder": seeder} | {each.host.name: each for each in net.of("relay")}
    pids = {name: node.process.pid for name, node in nodes.items()}

    def sample_beyond(verified: float) -> Sample:
        assert net.wait(SPRINT["deadline_s"], lambda: reader.verified > verified), net.violations
        return Sample(net.now(), reader.verified, {name: read_threads(pid) for name, pid in pids.items()})

    first, before, after, last = map(sample_beyond, [0, *(size * part for part in STEADY_PART), size - 1])
    assert net.wait(SPRINT["deadline_s"], lambda: not reader.process)
    net.checks.pop().result()
    assert not net.violations, net.violations
    shutil.rmtree(reader.folder / "out")
    rate = (after.verified - before.verified) / (after.at - before.at)
    manifest_at = reader.said("manifest")[0]["t"]
    seconds = {
        "manifest": manifest_at - began,
        "first_piece": first.at - manifest_at,
        "lost_in_ramp": before.at - first.at - before.verified / rate,
        "at_steady_rate": size / rate,
        "lost_in_tail": last.at - after.at - (size - after.verified) / rate,
        "last_step": reader.saved_s - last.at,
    }
    result = {
        "mbit": round(size * 8e-6 / (reader.saved_s - began)),
        "steady_mbit": round(rate * 8e-6),
        "seconds": {phase: round(length, 1) for phase, length in seconds.items()},
    }
    for name in pids:
        loop = max(after.threads[name], key=after.threads[name].__getitem__)  # The busiest thread.
        result[name] = describe_threads(before, after, name, {loop})
        if nodes[name].role != "relay":
            result[f"{name}_workers"] = describe_threads(before, after, name, {*after.threads[name]} - {loop})
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ends", type=shlex.split, action="append")
    parser.add_argument("--megabytes", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=1)
    options = parser.parse_args()
    size = options.megabytes * 10**6
    with emulated(SPRINT["seed"], SPRINT["links"]) as net:
        builds = options.ends or [net.command]
        net.start_relays(SPRINT["relays"])
        net.make_collection("0", [{"count": 1, "bytes": [size, size]}])
        folder = net.root / "originals" / "0"
        for run, net.command in enumerate(builds * options.rounds):
            # Each download has a new seeder, which has yet to measure its line, and a new link.
            folder = folder.rename(folder.with_name(str(run)))
            seeder = net.add("seeder", SPRINT["seeders"][0], collections=[folder.name], public=True)
            seeder.argv = ["share", folder, "--public"]
            net.start(seeder)
            assert net.wait(judge.START_TIMEOUT_S, lambda: net.nodes[-1].said("sharing")), net.violations
            print(json.dumps({"build": run % len(builds)} | time_download(net, seeder, size)), flush=True)
            seeder.process.kill()
            seeder.process = None


if __name__ == "__main__":
    main()
