"""Shares one large collection twice, and opens three of its files from Python, on real processes. Needs root.

    python -m lab.benchmarks.large_collection FILES BYTES_EACH [--seed N]

Links are fast and clean, and the files have just been written, so the processor is the limit. A `share` is
timed from its launch until its link can be found, or until it is refused.
"""

import sys

from lab.benchmarks.emulated import emulated, judge
from lab.options import new_parser

CLEAN_LINKS = {"rtt_ms": (1, 1), "loss_pct": (0, 0), "jitter_ms": 0}
FAST = {"up_mbit": 1000, "down_mbit": 1000, "buffer_ms": 50}
PATIENCE_S = 900
OPEN_EACH = """
import sys, time
from lanternfish.api import Lanternfish

with Lanternfish() as node:
    for path in sys.argv[2:]:
        began = time.monotonic()
        with node.open(sys.argv[1], path) as file:
            opened = time.monotonic() - began
            assert file.read(1)
            print(f"Opened: {opened:.3f} s, and read after {time.monotonic() - began:.2f} s")
"""


def share(net: judge.Network, seeder: judge.Node) -> str | None:
    """Returns the link, unless the collection is refused."""

    def has_answered() -> bool:
        seeder.sample()
        return bool(seeder.said("sharing", began)) or not seeder.process

    began, seeder.peak_mib, seeder.cpu_s = net.now(), 0, {}
    net.start(seeder)
    assert net.wait(PATIENCE_S, has_answered)
    links = [event["link"] for event in seeder.said("sharing", began)]
    figures = f"{net.now() - began:.1f} s, {seeder.peak_mib:.0f} MiB, {sum(seeder.cpu_s.values()):.1f}"
    print(f"{'Shared' if links else 'Refused'}: {figures} processor seconds", flush=True)
    return links[0] if links else None


def measure(net: judge.Network, files: int, size: int) -> None:
    net.make_collection("papers", [{"count": files, "bytes": [size, size]}])
    folder = net.root / "originals" / "papers"
    net.start_relays([FAST | {"count": 8}])
    seeder, reader = net.add("seeder", FAST, argv=["share", folder]), net.add("downloader", FAST)
    if not share(net, seeder):
        print(seeder.said("failed"))
        return
    net.hurt(seeder, "kill", None)
    link = share(net, seeder)
    paths = net.random.sample(sorted(judge.files_in(folder)), 3)
    done = reader.host.run([sys.executable, "-c", OPEN_EACH, link, *paths], env=net.environment(reader))
    assert not done.returncode, done.stderr
    print(done.stdout, end="")


if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("files", type=int)
    parser.add_argument("bytes_each", type=int)
    arguments = parser.parse_args()
    with emulated(arguments.seed, CLEAN_LINKS) as network:
        measure(network, arguments.files, arguments.bytes_each)
