"""What the judge's crowd test does not show, on the same three 50 Mbit/s relays. Real processes; needs root.

    python -m lab.benchmarks.crowd --circuits 50    gaps between the cells of bulk circuits, and 64 KB fetches
    python -m lab.benchmarks.crowd --circuits 2000
    python -m lab.benchmarks.crowd --flood --seconds 600    a tenth of the circuits ignore all feedback

Without --flood, a last phase gives a quarter of the crowd 30% loss and a slow hop, as in the judge. Gaps are
then those of the other three quarters.
"""

import itertools
import json
import sys
from collections import defaultdict
from pathlib import Path

from lab.benchmarks.emulated import emulated, judge, resident_mib
from lab.benchmarks.instrumented import ARRIVAL
from lab.options import new_parser

AMPLE = {"count": 1, "up_mbit": 200, "down_mbit": 200, "public": True}
IDLE, JOINING, LOADED_FROM, IMPAIRED_TIME = (15, 60), [60, 90], 130, 70
FETCH_EVERY = 4
INSTRUMENTED = (sys.executable, str(Path(__file__).with_name("instrumented.py")))
Window = tuple[float, float]


class Crowd:
    """A network of three relays that carries many bulk circuits, pings and small downloads at once."""

    def __init__(self, net: judge.Network, circuits: int, flood: bool) -> None:
        self.net = net
        for name, size in {"bulk": 500_000_000, "flood": 200_000_000, "note": 1000, "page": 65536}.items():
            net.make_collection(name, [{"count": 1, "bytes": [size, size]}])
        net.start_relays([{"count": 3, "up_mbit": 50, "down_mbit": 200}])
        shared_paths = [["bulk"]] * 8 + [["note", "page"]] + [["flood"]] * 2 * flood
        net.start_seeders([AMPLE | {"collections": names} for names in shared_paths])
        self.pingers = [
            net.add("pinger", AMPLE, argv=["ping", net.links["note"], "--interval", "1"]) for _ in range(10)
        ]
        size = 40 if circuits % 40 == 0 else 25
        names = ["flood" if flood and n < size // 10 else "bulk" for n in range(size)]
        everyone = [
            net.add_downloader(AMPLE | {"start_s": JOINING}, name, "--circuits", circuits // size)
            for name in names
        ]
        self.honest = [node for node in everyone if node.collections == ["bulk"]]
        self.fetchers: list[judge.Node] = []
        self.memory: list[tuple[float, float]] = []

    def fetch_during(self, since: float, until: float) -> None:
        """Schedules small downloads in a period. Each is a new process with an empty home folder."""
        for at in range(int(since), int(until) - 10, max(FETCH_EVERY, int(until - since) // 20)):
            self.fetchers.append(self.net.add_downloader(AMPLE | {"start_s": at}, "page"))

    def run_until(self, end: float) -> None:
        while self.net.now() < end:
            self.net.wait(min(5, end - self.net.now()))
            self.memory.append((self.net.now(), max(map(resident_mib, self.net.of("relay")))))

    def quiet(self, window: Window) -> dict[str, float]:
        echoes = [event["rtt_ms"] for pinger in self.pingers for event in pinger.said("pong", *window)]
        fetchers = [node for node in self.fetchers if window[0] <= node.start_s < window[1]]
        fetches = [(node.saved_s or float("inf")) - node.start_s for node in fetchers]
        return {
            "echo_p99_ms": judge.percentile(echoes, 99),
            "probe_loss": 1 - len(echoes) / len(self.pingers) / (window[1] - window[0]),
            **{f"fetch_64kb_p{p}_s": judge.percentile(fetches, p) for p in (50, 95)},
        }

    def bulk(self, nodes: list[judge.Node], window: Window) -> dict[str, float]:
        gaps = [gap for node in nodes for each in gaps_by_circuit(self.net, node, window) for gap in each]
        verified = [
            sum(
                max((e["verified_bytes"] for e in node.said("progress", until=t)), default=0)
                for node in nodes
            )
            for t in window
        ]
        return {
            **{f"gap_p{p}_ms": 1000 * judge.percentile(gaps, p) for p in (50, 99, 99.9)},
            "mbit_each_user": (verified[1] - verified[0]) * 8e-6 / (window[1] - window[0]) / len(nodes),
        }


def impair(net: judge.Network, victims: list[judge.Node]) -> None:
    """Gives users the judge's bad line: slow, lossy, and with a queue of two seconds."""
    for victim in victims:
        victim.host.shape(0.2, 0.2, 2000)
        for relay in net.of("relay"):
            net.wan.link(victim.host, relay.host, rtt_ms=1000, loss_pct=30)


def gaps_by_circuit(net: judge.Network, node: judge.Node, window: Window) -> list[list[float]]:
    """Returns the waits between cells that ended in a period, for each of a downloader's circuits."""
    log, arrivals = (node.folder / "home.arrivals").read_bytes(), defaultdict(list)
    for connection, at in ARRIVAL.iter_unpack(log[: len(log) - len(log) % ARRIVAL.size]):
        arrivals[connection].append(at - net.epoch)
    return [
        [later - earlier for earlier, later in itertools.pairwise(times) if window[0] <= later < window[1]]
        for times in arrivals.values()
    ]


def measure(net: judge.Network, circuits: int, flood: bool, seconds: float) -> dict[str, object]:
    crowd = Crowd(net, circuits, flood)
    loaded = LOADED_FROM, LOADED_FROM + seconds
    crowd.fetch_during(*IDLE)
    crowd.fetch_during(*loaded)
    net.begin()
    for pinger in crowd.pingers:
        net.start(pinger)
    crowd.run_until(loaded[1])
    quarter = len(crowd.honest) // 4
    impaired = loaded[1], loaded[1] + IMPAIRED_TIME
    if not flood:
        impair(net, crowd.honest[:quarter])
    crowd.run_until(net.now() + 5 if flood else impaired[1] + 5)
    result = {"idle": crowd.quiet(IDLE), "loaded": crowd.quiet(loaded) | crowd.bulk(crowd.honest, loaded)}
    if not flood:
        echoes = {key: value for key, value in crowd.quiet(impaired).items() if "fetch" not in key}
        result["impaired"] = echoes | crowd.bulk(crowd.honest[quarter:], impaired)
    result["relay_mib_each_minute"] = [mib for _, mib in crowd.memory[::12]]
    return result | net.finish()


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("--circuits", type=int, default=2000)
    parser.add_argument("--flood", action="store_true")
    parser.add_argument("--seconds", type=float, default=70, help="of full load")
    options = parser.parse_args()
    with emulated(options.seed, command=INSTRUMENTED) as net:
        result = measure(net, options.circuits, options.flood, options.seconds)
    rounded = json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 3))
    print(json.dumps(vars(options) | rounded))


if __name__ == "__main__":
    main()
