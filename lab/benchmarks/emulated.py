"""What the benchmarks on the yardstick's emulator share. They run real processes, and need root."""

import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

YARDSTICK = Path(__file__).parents[2] / "yardstick"
sys.path.insert(0, str(YARDSTICK))  # it is a folder of scripts, and not a package

import judge  # noqa: E402
from wan import Wan  # noqa: E402

TYPICAL_LINKS = {"rtt_ms": (190, 190), "loss_pct": (3, 3)}
MEANWHILE_EVERY = 15
LANTERNFISH = (sys.executable, "-m", "lanternfish")


@contextmanager
def emulated(
    seed: int,
    links: dict = TYPICAL_LINKS,
    *,
    command: Sequence[str] = LANTERNFISH,
    network: type[judge.Network] = judge.Network,
) -> Iterator[judge.Network]:
    """An empty network. Its processes and files are gone afterwards."""
    with tempfile.TemporaryDirectory() as root, Wan(seed, **links) as wan:
        yield network(wan, list(command), Path(root), seed)


def mbit_until(
    net: judge.Network, node: judge.Node, end: float, meanwhile: Callable[[], object] = lambda: None
) -> float:
    """Lets the network run, and returns the rate at which that downloader verified."""
    since, verified = net.now(), node.verified
    while net.now() < end:
        net.wait(min(MEANWHILE_EVERY, end - net.now()))
        meanwhile()
    return round((node.verified - verified) * 8e-6 / (end - since), 1)


def resident_mib(node: judge.Node) -> float:
    return int(Path(f"/proc/{node.process.pid}/status").read_text().split("VmRSS:")[1].split()[0]) / 1024
