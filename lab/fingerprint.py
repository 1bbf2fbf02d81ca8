"""One hash of all that a run sends. A change that keeps it has changed no behaviour in that run."""

import hashlib
from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from lab.rehearsal import Rehearsal
from lab.simulator import Machine
from lab.workload import Cast
from lanternfish.crypto import hybrid
from lanternfish.wire import Address


@contextmanager
def repeatable_kem() -> Iterator[None]:
    """Puts a hash in the place of ML-KEM, for runs that are compared byte for byte.

    The real one draws from the operating system. That changes each link's keys, and nothing that a node does.
    """

    def encapsulate(public: bytes) -> tuple[bytes, bytes]:
        ciphertext = hashlib.shake_128(public).digest(hybrid.KEM_CIPHERTEXT)
        return decapsulate(b"", ciphertext), ciphertext

    def decapsulate(seed: bytes, ciphertext: bytes) -> bytes:
        return hashlib.sha256(ciphertext).digest()

    with patch.multiple(hybrid, encapsulate=encapsulate, decapsulate=decapsulate):
        yield


@repeatable_kem()
def fingerprint(cast: Cast) -> dict[str, int | str]:
    """Covers each datagram's bytes, sender, destination and time."""
    digest, count = hashlib.sha256(), 0

    def tap(sender: Machine, address: Address, datagram: bytes, now: float) -> None:
        nonlocal count
        count += 1
        digest.update(f"{now!r} {sender.name} {address} {len(datagram)} ".encode() + datagram)

    Rehearsal(cast, tap).play()
    return {"datagrams": count, "sha256": digest.hexdigest()}
