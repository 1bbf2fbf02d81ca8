"""Helpers for the benchmarks on the yardstick's network emulator, which run real processes and need root."""

import socket
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

YARDSTICK = Path(__file__).parents[2] / "yardstick"
# The yardstick is a folder of scripts, not a package, so it is imported through the search path.
sys.path.insert(0, str(YARDSTICK))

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
    network: Callable[..., judge.Network] = judge.Network,
) -> Iterator[judge.Network]:
    """Yields an empty emulated network. Its processes and files are removed afterwards."""
    with tempfile.TemporaryDirectory() as root, Wan(seed, **links) as wan:
        yield network(wan, list(command), Path(root), seed)


def mbit_until(
    net: judge.Network, node: judge.Node, end: float, meanwhile: Callable[[], object] = lambda: None
) -> float:
    """Runs the network until `end`, and returns the rate in Mbit/s at which a downloader verified data."""
    since, verified = net.now(), node.verified
    while net.now() < end:
        net.wait(min(MEANWHILE_EVERY, end - net.now()))
        meanwhile()
    return round((node.verified - verified) * 8e-6 / (end - since), 1)


def exchange_datagrams(node, sock: socket.socket, now: float) -> None:
    """Gives an attacker's node one turn on a socket that does not block."""
    try:
        while True:
            node.receive(*sock.recvfrom(2000), now)
    except BlockingIOError:
        node.host.timers.fire_due_timers(now)
    for datagram, address in node.host.outbox:
        sock.sendto(datagram, address)
    node.host.outbox.clear()


def resident_mib(node: judge.Node) -> float:
    return int(Path(f"/proc/{node.process.pid}/status").read_text().split("VmRSS:")[1].split()[0]) / 1024
