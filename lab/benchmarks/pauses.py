"""One run of the judge's crowd test, plain or provoked, with the machine's pauses beside its figures.

    python -m lab.benchmarks.pauses --seed 1 [--scene SCENE]        real processes; needs root

The crowd starts from 60 to 90 s into the run. At 210 s the judge gives a quarter of it lossy lines with
queues of two seconds. Each scene adds to that:

    plain       nothing
    lossy       a second quarter gets such lines
    vanishing   a second quarter loses its lines, at 215 s
    liar        from 120 s on, a neighbour near the relays reports a queue and heavy loss that do not exist
    symmetric   the relays' downlinks are no faster than their uplinks
    sudden      the crowd starts within three seconds

Each phase shows the delay added to quiet circuits, and the gaps between the cells of the busy circuits whose
lines are good. `misses` lists the figures that break the promise, whatever their cause.

An idle process on each core does nothing but sleep and note when it wakes late. A pause that one of them saw
too was the machine's, and not ours. Each pause is shown as [seconds into the run, milliseconds, ...].
`added_p99_less_pauses_ms` subtracts from each probe the longest such pause that it may have met.
"""

import json
import multiprocessing
import os
import sys
import time
from functools import partial

from lab.benchmarks.crowd import AMPLE, INSTRUMENTED, Window, gaps_by_circuit, impair
from lab.benchmarks.emulated import emulated, judge
from lab.options import new_parser
from lanternfish.runtime import running_command_statuses
from lanternfish.runtime.home import Home
from lanternfish.runtime.pauses import MIN_RECORDED_LOOP_PAUSE_S

SCENES = "plain", "lossy", "vanishing", "liar", "symmetric", "sudden"
IDLE = 25, 60
PHASES = {"starting": (60, 100), "settling": (100, 150), "loaded": (150, 210), "impaired": (210, 280)}
MAX_ADDED_MS = 50
FEW_CIRCUITS, MAX_GAP_AMONG_FEW_MS, MAX_GAP_MS = 50, 250, 3000
SLEEP_INTERVAL_S = 0.005
UPLINK_SAMPLE_INTERVAL_S = 2
EVENT_LAG_S = 0.2  # The judge reads an event up to about this long after it was printed.
SHOWN = 5  # This many of the longest pauses of each kind are shown.

Pause = tuple[float, float, int]  # When it began, its length in seconds, and its core.


def watch_core(core: int, pauses: multiprocessing.Queue) -> None:
    os.sched_setaffinity(0, {core})
    due = time.monotonic()
    while True:
        if (late := time.monotonic() - due) >= MIN_RECORDED_LOOP_PAUSE_S:
            pauses.put((due, late, core))
        due = time.monotonic() + SLEEP_INTERVAL_S
        time.sleep(SLEEP_INTERVAL_S)


def statuses(node: judge.Node) -> list[dict]:
    return running_command_statuses(Home(node.folder / "home"))


class ProvokedNetwork(judge.Network):
    """The judge's network, with a scene added to its crowd test, and a record of the relays' rates."""

    def __init__(self, *arguments, scene: str, relay_mbit: float) -> None:
        super().__init__(*arguments)
        self.scene, self.relay_mbit = scene, relay_mbit
        self.uplinks: list[tuple[float, float, int]] = []  # The time, the lowest Mbit/s, and all cuts so far.

    def start_relays(self, groups: list[dict]) -> None:
        line = dict.fromkeys(
            ["up_mbit", "down_mbit"] if self.scene == "symmetric" else ["up_mbit"], self.relay_mbit
        )
        super().start_relays([group | line for group in groups])

    def add_downloader(self, group: dict, *arguments) -> judge.Node:
        start = {"start_s": [60, 63]} if self.scene == "sudden" else {}
        return super().add_downloader(group | start, *arguments)

    def begin(self) -> None:
        crowd = self.of("downloader")
        second_quarter = crowd[len(crowd) // 4 : len(crowd) // 2]
        if self.scene == "lossy":
            self.agenda.append((210, lambda: impair(self, second_quarter)))
        elif self.scene == "vanishing":
            self.agenda += [(215, node.host.cut) for node in second_quarter]
        elif self.scene == "liar":
            liar = self.add("liar", AMPLE, argv=["ping", self.links["note"], "--interval", "1"])
            for relay in self.of("relay"):
                self.wan.link(liar.host, relay.host, rtt_ms=20, loss_pct=0)
            self.agenda.append((120, lambda: self.start(liar)))
        self.agenda.append((0, self._sample_uplinks))
        super().begin()

    def _sample_uplinks(self) -> None:
        if links := [status["links"] for relay in self.of("relay") for status in statuses(relay)]:
            mbit = min(each["uplink_rate"] for each in links) * 8e-6
            self.uplinks.append((self.now(), mbit, sum(each["uplink_cuts"] for each in links)))
        self.agenda.append((self.now() + UPLINK_SAMPLE_INTERVAL_S, self._sample_uplinks))

    def bystanders(self) -> list[judge.Node]:
        crowd = self.of("downloader")
        return crowd[len(crowd) // (2 if self.scene in ("lossy", "vanishing") else 4) :]


def recorded_pauses(net: judge.Network, nodes: list[judge.Node]) -> list[list]:
    """Returns the longest event-loop pauses that these nodes recorded since the pings began."""
    began = time.time() - net.now()
    pauses = [
        [
            round(pause["at"] - began, 1),
            round(1000 * pause["duration_s"]),
            pause["cause"],
            pause["longest_step"],
        ]
        for node in nodes
        for status in statuses(node)
        for pause in status.get("pauses", {}).get("longest", [])
        if pause["at"] > began
    ]
    return sorted(pauses, key=lambda pause: -pause[1])[:SHOWN]


def probes(net: judge.Network, window: Window, pauses: list[Pause]) -> list[tuple[float, float, float]]:
    """Returns each echo's time, its milliseconds, and those of the machine's longest pause meanwhile."""
    found = []
    for pong in (pong for pinger in net.of("pinger") for pong in pinger.said("pong", *window)):
        sent_at = pong["t"] - EVENT_LAG_S - pong["rtt_ms"] / 1000
        paused_s = max((late for at, late, _ in pauses if sent_at - late < at < pong["t"]), default=0)
        found.append((pong["t"], pong["rtt_ms"], 1000 * paused_s))
    return found


def describe_phase(net: ProvokedNetwork, window: Window, pauses: list[Pause]) -> dict:
    idle_ms = judge.percentile([ms - paused for _, ms, paused in probes(net, IDLE, pauses)], 99)
    raw_idle_ms = judge.percentile([ms for _, ms, _ in probes(net, IDLE, [])], 99)
    echoes = probes(net, window, pauses)
    circuits = [gaps for node in net.bystanders() for gaps in gaps_by_circuit(net, node, window) if gaps]
    gaps = [gap for each in circuits for gap in each]
    uplinks = [sample for sample in net.uplinks if window[0] <= sample[0] < window[1]]
    return {
        "added_p99_ms": judge.percentile([ms for _, ms, _ in echoes], 99) - raw_idle_ms,
        "added_p99_less_pauses_ms": judge.percentile([ms - paused for _, ms, paused in echoes], 99) - idle_ms,
        "echoes": len(echoes),
        "slowest_probes": sorted(echoes, key=lambda echo: -echo[1])[:SHOWN],
        "gap_p99_ms": 1000 * judge.percentile(gaps, 99),
        "longest_gap_ms": 1000 * judge.percentile(gaps, 100),
        "busy_circuits": len(circuits),
        "lowest_uplink_mbit": min((mbit for _, mbit, _ in uplinks), default=None),
        "uplink_cuts_so_far": max((cuts for *_, cuts in uplinks), default=None),
        "idle_pause_count": sum(window[0] <= at < window[1] for at, _, _ in pauses),
    }


def measure(net: ProvokedNetwork, circuits: int, seen_by_idlers: multiprocessing.Queue) -> dict:
    figures = judge.run_crowd(net, circuits)
    # The last seeder is the one that answers the pings.
    roles = {"relay": net.of("relay"), "pinger": net.of("pinger"), "echoer": net.of("seeder")[-1:]}
    figures |= {f"{role}_pauses": recorded_pauses(net, nodes) for role, nodes in roles.items()}
    figures["liar_echoes"] = sum(len(liar.said("pong")) for liar in net.of("liar"))
    seen = [seen_by_idlers.get() for _ in range(seen_by_idlers.qsize())]
    pauses = [(at - net.epoch, late, core) for at, late, core in seen if at > net.epoch]
    longest = sorted(pauses, key=lambda pause: -pause[1])[:SHOWN]
    figures["idle_pauses"] = [[round(at, 1), round(1000 * late), core] for at, late, core in longest]
    figures |= net.finish()
    phases = {name: describe_phase(net, window, pauses) for name, window in PHASES.items()}
    most_gap_ms = MAX_GAP_AMONG_FEW_MS if circuits <= FEW_CIRCUITS else MAX_GAP_MS
    misses = [
        f"{name} {figure}"
        for name, phase in phases.items()
        for figure, bound in (("added_p99_ms", MAX_ADDED_MS), ("gap_p99_ms", most_gap_ms))
        if not phase[figure] <= bound
    ]
    return figures | phases | {"misses": misses}


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("--scene", choices=SCENES, default="plain")
    parser.add_argument("--circuits", type=int, default=2000)
    parser.add_argument("--relay-mbit", type=float, default=50)
    options = parser.parse_args()
    seen_by_idlers = multiprocessing.Queue()
    for core in os.sched_getaffinity(0):
        multiprocessing.Process(target=watch_core, args=(core, seen_by_idlers), daemon=True).start()
    network = partial(ProvokedNetwork, scene=options.scene, relay_mbit=options.relay_mbit)
    with emulated(options.seed, command=INSTRUMENTED, network=network) as net:
        result = measure(net, options.circuits, seen_by_idlers)
    rounded = json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 2))
    print(json.dumps(vars(options) | rounded))
    sys.exit(bool(result["violations"] or result["misses"]))


if __name__ == "__main__":
    main()
