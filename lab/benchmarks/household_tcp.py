"""What a download over TCP leaves to a household's own download, on a downlink of 10 Mbit/s. Needs root.

python -m lab.benchmarks.household_tcp [--background] [--udp]
"""

from typing import NamedTuple

from lab.benchmarks.emulated import emulated, mbit_until
from lab.benchmarks.household import AMPLE, SECONDS, SETTLE_TIME, THIS_PROGRAM
from lab.options import new_parser

LINE = {"up_mbit": 5, "down_mbit": 10}


class Shares(NamedTuple):
    """Rates in Mbit/s. The household's download comes after ours has had the line alone."""

    ours_alone: float
    ours: float
    households: float


def measure(seed: int, *, background: bool, udp: bool = False) -> Shares:
    with emulated(seed) as net:
        net.make_collection("bulk", [{"count": 1, "bytes": [100_000_000] * 2}])
        net.start_relays([AMPLE | {"count": 6}])
        net.start_seeders([AMPLE | {"collections": ["bulk"], "public": True}])
        group = LINE | {"start_s": 0, "patient": background} | ({} if udp else {"nat": "no-udp"})
        reader = net.add_downloader(group, "bulk")
        server = net.add("server", {"up_mbit": 1000, "down_mbit": 1000}).host
        net.wan.link(reader.host, server, rtt_ms=20, loss_pct=0)
        server.spawn([*THIS_PROGRAM, "serve"], net.root / "uploads")
        net.begin()
        net.wait(SETTLE_TIME)
        alone, before = mbit_until(net, reader, net.now() + SECONDS / 2), reader.verified
        said = reader.host.run([*THIS_PROGRAM, "use", "download", server.address]).stdout
        net.wait(0.1)
        return Shares(alone, round((reader.verified - before) * 8e-6 / SECONDS, 1), float(said.split()[0]))


if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("--background", action="store_true")
    parser.add_argument("--udp", action="store_true", help="the control, in which the reader has UDP")
    options = parser.parse_args()
    print(measure(options.seed, background=options.background, udp=options.udp))
