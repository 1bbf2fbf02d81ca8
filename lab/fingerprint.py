"""Hashes every datagram of a simulated run, to show that a code change does not alter its behaviour."""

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
    """Replaces ML-KEM with a deterministic hash, for runs that are compared byte for byte.

    The real ML-KEM takes randomness from the operating system. That changes each link's keys, but not any
    node's behaviour.
    """

    def encapsulate(public: bytes) -> tuple[bytes, bytes]:
        ciphertext = hashlib.shake_128(public).digest(hybrid.KEM_CIPHERTEXT_SIZE)
        return decapsulate(b"", ciphertext), ciphertext

    def decapsulate(seed: bytes, ciphertext: bytes) -> bytes:
        return hashlib.sha256(ciphertext).digest()

    with patch.multiple(hybrid, kem_encapsulate=encapsulate, kem_decapsulate=decapsulate):
        yield


@repeatable_kem()
def fingerprint(cast: Cast) -> dict[str, int | str]:
    """Simulates a workload, and returns a hash of each datagram's bytes, sender, destination and time."""
    digest, count = hashlib.sha256(), 0

    def tap(sender: Machine, address: Address, datagram: bytes, now: float) -> None:
        nonlocal count
        count += 1
        digest.update(f"{now!r} {sender.name} {address} {len(datagram)} ".encode() + datagram)

    Rehearsal(cast, tap).play()
    return {"datagrams": count, "sha256": digest.hexdigest()}
