"""Keeps a machine's digest up to date, and decides when its part in a distributed run is over.

A machine's relays and seeders serve the other machines' downloads. So each machine tells the others for as
long as it has unsaved downloads, and ends once nobody has said so for a while.
"""

import contextlib
import socket
import time
from collections.abc import Sequence
from pathlib import Path

from lab.layout import CLERK_PORT
from lab.records import DIGEST_FILE, Summary

ROUND_S = 5.0
BUSY = b"busy"


def keep_digest(
    folder: Path, homes: Path, hosts: Sequence[str], index: int, deadline: float, linger_s: float
) -> None:
    """Returns at the Unix time `deadline`, or when no machine has been busy for `linger_s`."""
    summary, busy_at = Summary(folder, homes), time.time()
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.bind((hosts[index], CLERK_PORT))
        line.setblocking(False)
        while time.time() < min(deadline, busy_at + linger_s):
            summary.update().save(folder / DIGEST_FILE)
            for host in hosts if summary.has_unsaved_downloads else ():
                with contextlib.suppress(OSError):  # That machine may be cut off or gone.
                    line.sendto(BUSY, (host, CLERK_PORT))
            time.sleep(min(ROUND_S, linger_s / 2, max(0, deadline - time.time())))
            if _has_heard(line) or summary.has_unsaved_downloads:
                busy_at = time.time()


def _has_heard(line: socket.socket) -> bool:
    heard = False
    with contextlib.suppress(BlockingIOError):
        while True:
            heard |= line.recv(len(BUSY)) == BUSY
    return heard
