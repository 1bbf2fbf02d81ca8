"""Plays scenes on shared and changing lines, and prints a row for each run.

    python -m lab.lines reader                     # the reader's scenes for tuning
    python -m lab.lines reader seeder --held-out   # the scenes that no constant was tuned on
    python -m lab.lines seeder,codel,cubic:20:60,mbit=25 --seeds 1 2 3 --trace

`lab/lines/scenes.py` explains how a scene is written, and what the columns mean.
"""

import os
from concurrent.futures import ProcessPoolExecutor

from lab.lines.scenes import Outcome, play
from lab.options import new_parser

TUNING = (
    "mbit=10",
    "video",
    "cubic",
    "bbr",
    "cubic:20:50",
    "handover",
    "swing",
    "call,buffer=20",
    "policer,mbit=4",
    "codel",
    "mobile",
)
TUNING_FOR_READER = ("video:0.2,mbit=25,far=10",)
# Report these, and do not tune on them.
HELD_OUT = (
    "video:0.4,mbit=6,buffer=500",
    "cubic,mbit=4,buffer=1000",
    "cubic,mbit=20,buffer=60",
    "bbr:15:45,mbit=6,buffer=100",
    "codel,cubic",
    "longer:120,mbit=6",
    "wander,mbit=4",
    "swing:8:4,mbit=6",
    "call:0.5,mbit=5,buffer=40",
    "policer:16,call,mbit=8",
    "mobile:0.4,call:0.3,mbit=16,buffer=500",
)


def scenes_of(word: str, held_out: bool) -> list[str]:
    if "," in word:
        return [word]
    troubles = HELD_OUT if held_out else TUNING + TUNING_FOR_READER * (word == "reader")
    # A relay's neighbours dial its listed address, so its paths change without a new address.
    return [f"{word},{each.replace('handover', 'longer') if word == 'relay' else each}" for each in troubles]


def describe(outcome: Outcome) -> str:
    columns = {
        "time/ideal {:5.2f}": outcome.ratio,
        "dropped {:5.1%}": outcome.dropped,
        "queue {0[0]:3.0f}/{0[1]:4.0f} ms": outcome.queue_ms,
        "relayed {:4.1f}": outcome.relayed,
        "other {:4.1f} Mbit/s": outcome.other_mbit,
        "lost {:5.1%}": outcome.other_loss,
        "back in {:.1f} s": outcome.back_s,
    }
    return "  ".join(form.format(value) for form, value in columns.items() if value is not None)


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("scenes", nargs="+")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--held-out", action="store_true")
    parser.add_argument("--with", dest="extra", help="settings to add to every scene, such as seconds=40")
    parser.add_argument("--trace", action="store_true", help="also print the node's Mbit/s in each second")
    options = parser.parse_args()
    scenes = [scene for word in options.scenes for scene in scenes_of(word, options.held_out)]
    runs = [
        (f"{scene},{options.extra}" if options.extra else scene, seed)
        for scene in scenes
        for seed in options.seeds
    ]
    width = max(len(scene) for scene, _ in runs)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for (scene, seed), outcome in zip(runs, pool.map(play, *zip(*runs, strict=True)), strict=True):
            print(f"{scene:{width}} seed {seed}  {describe(outcome)}", flush=True)
            if options.trace:
                print("   ", *(f"{mbit:.1f}" for mbit in outcome.mbit_by_second), flush=True)


if __name__ == "__main__":
    main()
