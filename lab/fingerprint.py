"""One hash of all that a run sends. A change that keeps it has changed no behaviour in that run."""

import hashlib

from lab.rehearsal import Rehearsal
from lab.simulator import Machine
from lab.workload import Cast
from lanternfish.wire import Address


def fingerprint(cast: Cast) -> dict[str, int | str]:
    """Covers each datagram's bytes, sender, destination and time."""
    digest, count = hashlib.sha256(), 0

    def tap(sender: Machine, address: Address, datagram: bytes, now: float) -> None:
        nonlocal count
        count += 1
        digest.update(f"{now!r} {sender.name} {address} {len(datagram)} ".encode() + datagram)

    Rehearsal(cast, tap).play()
    return {"datagrams": count, "sha256": digest.hexdigest()}
