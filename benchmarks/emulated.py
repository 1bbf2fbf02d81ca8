"""What the benchmarks on the yardstick's emulator share. They run real processes, and need root."""

import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

YARDSTICK = Path(__file__).parents[1] / "yardstick"
sys.path.insert(0, str(YARDSTICK))  # it is a folder of scripts, and not a package

import judge  # noqa: E402
from wan import Wan  # noqa: E402

TYPICAL_LINKS = {"rtt_ms": (190, 190), "loss_pct": (3, 3)}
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


def resident_mib(node: judge.Node) -> float:
    return int(Path(f"/proc/{node.process.pid}/status").read_text().split("VmRSS:")[1].split()[0]) / 1024
