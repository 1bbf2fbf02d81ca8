"""Times middle relays against neighbours.c, and prints each one's median cost of a forwarded cell.

    unshare -n .venv/bin/python -m lab.benchmarks.relay_cost --cores 2,3 --loads sat,thin ../other . .:pure

Each relay is a checkout with its own .venv, and `:pure` runs it uncompiled. The relays run in turn on the
first core, and their neighbours on the others. `ratio` compares `us`, the microseconds a cell, with the first
relay's. Needs Linux, root, a C compiler and OpenSSL's headers.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path
from statistics import median

from lab.options import new_parser

HERE = Path(__file__).parent
PORT = 7400
# Links, circuits, Mbit/s (0 saturates), cells in a train, and loss.
LOADS = {
    "sat": (4, 16, 0, 16, 0),
    "wide": (200, 2000, 0, 1, 0.03),
    "slow": (60, 30, 6, 1, 0.03),
    "thin": (120, 60, 20, 1, 0.03),
    "crowd": (200, 2000, 50, 1, 0.03),
    "fast": (200, 240, 115, 1, 0.03),
}


def measure(variant, load, neighbours, options):
    checkout, _, pure = variant.partition(":")
    core, others = options.cores.split(",", 1)
    shape = [str(each) for each in LOADS[load]]
    command = [
        "taskset",
        "-c",
        core,
        f"{checkout}/.venv/bin/python",
        HERE / "relay.py",
        str(PORT),
        *shape[:3],
    ]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, env=os.environ | {"LANTERNFISH_PURE": pure}
    ) as relay:
        try:
            assert relay.stdout.readline() == b"ready\n"
            arguments = [str(PORT), str(relay.pid), *shape, str(options.seconds)]
            return json.loads(subprocess.check_output(["taskset", "-c", others, neighbours, *arguments]))
        finally:
            relay.terminate()


def main():
    parser = new_parser(__doc__)
    parser.add_argument("relays", nargs="+")
    parser.add_argument("--loads", default="sat,wide,thin", help=", ".join(LOADS))
    parser.add_argument("--cores", default="0,1")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=4)
    options = parser.parse_args()
    if subprocess.check_output(["ip", "-o", "address"]):
        parser.error("run this in a network namespace of its own, with `unshare -n`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder:
        neighbours = f"{folder}/neighbours"
        build = ["cc", "-O2", "-std=gnu2x", HERE / "neighbours.c", "-o", neighbours, "-lcrypto", "-lm"]
        subprocess.run(build, check=True)
        for load in options.loads.split(","):
            rounds = [
                [measure(variant, load, neighbours, options) for variant in options.relays]
                for _ in range(options.rounds)
            ]
            for number, variant in enumerate(options.relays):
                runs = [each[number] | {"ratio": each[number]["us"] / each[0]["us"]} for each in rounds]
                figures = " ".join(f"{key} {median(run[key] for run in runs):.4g}" for key in runs[0])
                print(load, variant, figures, [run["us"] for run in runs], flush=True)


if __name__ == "__main__":
    main()
