"""One run of the judge's crowd test, with the pauses of the relays and of the machine beside its figures.

    python -m lab.benchmarks.pauses --seed 1        real processes; needs root

An idle process on each core does nothing but sleep and note when it wakes late. A pause that one of them saw
too was the machine's, and not ours. Each pause is shown as [seconds into the run, milliseconds, ...].
"""

import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from lab.options import new_parser
from lanternfish.runtime import running_command_statuses
from lanternfish.runtime.home import Home
from lanternfish.runtime.pauses import MIN_RECORDED_LOOP_PAUSE_S

JUDGE = Path(__file__).parents[2] / "yardstick" / "judge.py"
SLEEP_INTERVAL_S = 0.005
# The nodes are asked for their pauses this many seconds after the pings start. The judge stops the pings
# after 280.
ASK_AFTER_S = 278
UPLINK_SAMPLE_INTERVAL_S = 2
SHOWN = 5  # This many of the longest pauses of each kind are shown.


def watch_core(core: int, pauses: multiprocessing.Queue) -> None:
    os.sched_setaffinity(0, {core})
    due = time.time()
    while True:
        if (late := time.time() - due) >= MIN_RECORDED_LOOP_PAUSE_S:
            pauses.put((due, late, core))
        due = time.time() + SLEEP_INTERVAL_S
        time.sleep(SLEEP_INTERVAL_S)


def recorded_pauses(run: Path, role: str, began: float) -> list[list]:
    """Returns the longest event-loop pauses that the nodes in one role recorded since `began`."""
    pauses = [
        [
            round(pause["at"] - began, 1),
            round(1000 * pause["duration_s"]),
            pause["cause"],
            pause["longest_step"],
        ]
        for home in run.glob(f"{role}*/home")
        for status in running_command_statuses(Home(home))
        for pause in status.get("pauses", {}).get("longest", [])
        if pause["at"] > began
    ]
    return sorted(pauses, key=lambda pause: -pause[1])[:SHOWN]


def watch_uplinks(run: Path, began: float) -> list[list]:
    """Waits until `ASK_AFTER_S`, and returns [second, relay, Mbit/s] for each sample that follows a cut."""
    samples, cuts = [], {}
    while time.time() < began + ASK_AFTER_S - UPLINK_SAMPLE_INTERVAL_S:
        time.sleep(UPLINK_SAMPLE_INTERVAL_S)
        for home in run.glob("relay*/home"):
            for links in (status["links"] for status in running_command_statuses(Home(home))):
                if links["uplink_cuts"] > cuts.get(home, 0):
                    second, mbit = round(time.time() - began), round(links["uplink_rate"] * 8e-6, 1)
                    samples.append([second, home.parent.name, mbit])
                cuts[home] = links["uplink_cuts"]
    return samples


def slowest_probes(run: Path) -> list[list]:
    """Returns [pinger, sequence number, milliseconds] for the slowest probes. One is sent each second."""
    probes = [
        [events.parent.name, event["seq"], round(event["rtt_ms"])]
        for events in run.glob("pinger*/events")
        for event in map(json.loads, events.read_text().splitlines())
        if event["event"] == "pong"
    ]
    return sorted(probes, key=lambda probe: -probe[2])[: 2 * SHOWN]


def measure(seed: int, run: Path) -> dict:
    seen_by_idlers = multiprocessing.Queue()
    for core in os.sched_getaffinity(0):
        multiprocessing.Process(target=watch_core, args=(core, seen_by_idlers), daemon=True).start()
    arguments = ["crowd", "--seed", str(seed), "--keep", run, "--command", f"{sys.executable} -m lanternfish"]
    with subprocess.Popen([sys.executable, JUDGE, *arguments], stdout=subprocess.PIPE) as judge:
        while judge.poll() is None and not (run / "pinger0" / "events").exists():
            time.sleep(0.05)
        began = time.time()
        cuts = watch_uplinks(run, began) if judge.poll() is None else []
        # The last seeder is the one that answers the pings.
        roles = {"relay_pauses": "relay", "pinger_pauses": "pinger", "echoer_pauses": "seeder8"}
        pauses = {name: recorded_pauses(run, role, began) for name, role in roles.items()}
        figures = json.loads(judge.communicate()[0])
    idle = [seen_by_idlers.get() for _ in range(seen_by_idlers.qsize())]
    idle = [[round(at - began, 1), round(1000 * late), core] for at, late, core in idle if at > began]
    idle = [pause for pause in idle if pause[0] < ASK_AFTER_S + 2]
    idle.sort(key=lambda pause: -pause[1])
    figures |= {"uplink_cuts": cuts, "slowest_probes": slowest_probes(run)}
    return figures | pauses | {"idle_pauses": idle[:SHOWN], "idle_pause_count": len(idle)}


if __name__ == "__main__":
    seed = new_parser(__doc__).parse_args().seed
    with tempfile.TemporaryDirectory() as folder:
        print(json.dumps(measure(seed, Path(folder, "run"))))
