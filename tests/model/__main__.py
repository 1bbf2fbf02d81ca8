"""Runs the model-based test for longer than CI does, or against a planted bug.

python -m tests.model --steps 100000 --processes 4
python -m tests.model --bug exclusion_lost_in_crash --shrink
"""

import argparse
import contextlib
import json
import logging
import sys
import time
import traceback
import warnings
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait

from tests.model.base import tally
from tests.model.bugs import BUGS
from tests.model.machine import SCENES, explore

RUNS_FOR_A_SEED = 20


def try_seed(scene: str, number: int, bug: str | None, shrink: bool) -> tuple[Counter, str | None]:
    logging.disable(logging.WARNING)  # the daemon rightly warns of the faults that it is given
    warnings.filterwarnings("ignore", "coroutine .* was never awaited")  # by a daemon that was killed
    tally.clear()
    try:
        with BUGS[bug].plant() if bug else contextlib.nullcontext():
            explore(SCENES[scene], RUNS_FOR_A_SEED, number, shrink=shrink)
    except Exception:
        return tally.copy(), f"--scene {scene} --seed {number}\n{traceback.format_exc()}"
    return tally.copy(), None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--steps", type=int, default=5000, help="stop once this many have been made")
    parser.add_argument("--seed", type=int, default=1, help="the first of consecutive seeds")
    parser.add_argument("--scene", choices=SCENES, help="by default, each in turn")
    parser.add_argument("--bug", choices=BUGS)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--shrink", action="store_true", help="shorten a failing run, which takes minutes")
    parser.add_argument("--keep-going", action="store_true", help="do not stop at the first violation")
    options = parser.parse_args()
    only = options.scene or (options.bug and BUGS[options.bug].scene)
    scenes = [only] if only else list(SCENES)

    total, running, number, started = Counter(), set(), options.seed, time.monotonic()
    with ProcessPoolExecutor(options.processes) as pool:
        while True:
            is_over = total["steps"] >= options.steps or (total["violations"] and not options.keep_going)
            while len(running) < options.processes and not is_over:
                scene = scenes[number % len(scenes)]
                running.add(pool.submit(try_seed, scene, number, options.bug, options.shrink))
                number += 1
            if not running:
                break
            finished, running = wait(running, return_when=FIRST_COMPLETED)
            for counts, failure in (future.result() for future in finished):
                total += counts + Counter(violations=bool(failure))
                print(failure or f"{total['steps']} steps", file=sys.stderr, flush=True)
    facts = {"seeds": [options.seed, number - 1], "seconds": round(time.monotonic() - started)}
    print(json.dumps(facts | {"violations": 0} | dict(sorted(total.items()))))
    return bool(total["violations"])


if __name__ == "__main__":
    sys.exit(main())
