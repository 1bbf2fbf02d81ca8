"""Fuzzes with coverage guidance, from the corpus on: `python -m tests.fuzz [TARGET ...] --seconds 60`.

Inputs that crash a target, take over 30 s or need over 1 GiB are left in runs/fuzz, beside the logs.

Only uncompiled modules report their coverage. Half of the time therefore goes to the sources, and the
compiled build continues from the inputs that were found there. Set LANTERNFISH_PURE=1 with `--keep`.
"""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.fuzz.script import Script
from tests.fuzz.targets import TARGETS, corpus, save_corpus

RUNS = Path("runs/fuzz")
LIMITS = ("-timeout=30", "-rss_limit_mb=1024", "-max_len=1400", "-len_control=20", "-print_final_stats=1")


def fuzz(target: str, seconds: int, seed: int) -> bool:
    found = RUNS / target
    found.mkdir(parents=True, exist_ok=True)
    for number, data in enumerate(corpus(target)):
        (found / f"kept-{number}").write_bytes(data)
    return all(fuzz_build(target, found, build, (seconds + 1) // 2, seed) for build in ("source", "compiled"))


def fuzz_build(target: str, found: Path, build: str, seconds: int, seed: int) -> bool:
    environment = os.environ | {"LANTERNFISH_PURE": "1" if build == "source" else ""}
    command = [sys.executable, "-m", "tests.fuzz.worker", target, *LIMITS, str(found)]
    command += [f"-max_total_time={seconds}", f"-seed={seed}", f"-artifact_prefix={found}-"]
    run = subprocess.run(
        command,
        env=environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    log = found.with_suffix(".log")
    log.write_text(run.stdout)
    inputs, edges = (
        int(["0", *re.findall(pattern, run.stdout)][-1])
        for pattern in (r"executed_units: (\d+)", r"cov: (\d+)")
    )
    outcome = f"FAILED: see {log}" if run.returncode else "ok"
    print(f"{target:20} {build:8} {inputs:10,} inputs {edges:6,} edges  {outcome}", flush=True)
    return not run.returncode


def steps(target: str, data: bytes) -> set[tuple[str, int, int]]:
    """The pairs of lines that one input runs in succession."""
    taken, previous = set(), {}

    def trace(frame, event, _):
        if "/lanternfish/" not in frame.f_code.co_filename:
            return None
        taken.add((frame.f_code.co_filename, previous.get(frame, 0), frame.f_lineno))
        previous[frame] = frame.f_lineno
        return trace

    sys.settrace(trace)
    try:
        TARGETS[target](Script(data))
    finally:
        sys.settrace(None)
    return taken


def keep_fewest(target: str) -> None:
    inputs = sorted({path.read_bytes() for path in (RUNS / target).iterdir()} - {b""}, key=len)
    left, kept = {data: steps(target, data) for data in inputs}, []
    while left:
        kept.append(max(left, key=lambda data: len(left[data])))
        reached = left[kept[-1]]
        left = {data: new for data, taken in left.items() if (new := taken - reached)}
    save_corpus(target, kept)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", nargs="*", metavar="TARGET", help=", ".join(TARGETS))
    parser.add_argument("--seconds", type=int, default=10, help="for each target")
    parser.add_argument("--seed", type=int, default=0, help="0 draws one")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument(
        "--keep", action="store_true", help="make the corpus the fewest inputs that reach all"
    )
    options = parser.parse_args()
    targets = options.targets or TARGETS
    with ThreadPoolExecutor(options.jobs) as pool:
        if not all(list(pool.map(lambda target: fuzz(target, options.seconds, options.seed), targets))):
            sys.exit(1)
    for target in targets if options.keep else ():
        keep_fewest(target)
