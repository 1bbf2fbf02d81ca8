"""Tells a path that is too narrow for cells from one that carries no UDP at all.

    PROBE    nonce | mac         answered by the nonce alone

It is the only datagram that is shorter than a cell, and only `doctor` sends it. Each goes with a cell of
noise, which is answered by a RESET. A responder applies one rate limit to both answers, so being busy does
not make its path look narrow.
"""

from collections.abc import Sequence

from lanternfish.host import Host
from lanternfish.link import handshake
from lanternfish.link.cell import INDEX_SIZE
from lanternfish.wire import Address

NONCE_SIZE = 24
PROBE_INTERVAL_S = 0.25
ANSWERS_TO_PROVE_SMALL_MTU = 8  # to PROBEs. At 5% loss, as many cells go unanswered once in 100 million times


def question(responder: bytes, nonce: bytes) -> bytes:
    return nonce + handshake.mac(responder, b"probe", nonce)


def answer(responder: bytes, datagram: bytes) -> bytes | None:
    return datagram[:NONCE_SIZE] if datagram == question(responder, datagram[:NONCE_SIZE]) else None


class PathProbe:
    """After `start`, probes the responders, given by address and key, until it has a verdict."""

    def __init__(self, host: Host, responders: Sequence[tuple[Address, bytes]]) -> None:
        self._host = host
        self._responders = responders
        self._nonce = host.random.randbytes(NONCE_SIZE)
        self._index = host.random.randbytes(INDEX_SIZE)
        self._short_answers = 0
        self.cells_pass = False
        self._timer = host.timer(self._ask)

    @property
    def too_narrow(self) -> bool:
        return self._short_answers >= ANSWERS_TO_PROVE_SMALL_MTU and not self.cells_pass

    def start(self, at: float) -> None:
        self._timer.set(at)

    def stop(self) -> None:
        self._timer.cancel()

    def receive(self, datagram: bytes) -> None:
        self._short_answers += datagram == self._nonce
        self.cells_pass |= datagram.startswith(self._index) and bool(handshake.read_reset(datagram))

    def _ask(self, now: float) -> None:
        if self.cells_pass or self.too_narrow:
            return
        for address, key in self._responders:
            self._host.outbox.append((handshake.pad(self._index, self._host.random), address))
            self._host.outbox.append((question(key, self._nonce), address))
        self._timer.set(now + PROBE_INTERVAL_S)
