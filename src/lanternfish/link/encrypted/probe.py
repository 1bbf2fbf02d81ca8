"""Distinguishes a path whose MTU is too small for cells from a path that blocks UDP entirely.

    PROBE    nonce | mac         answered by the nonce alone

A PROBE is the only datagram that is shorter than a cell, and only the `doctor` command sends it. Each PROBE
is sent together with a full-size cell of random bytes, which is answered by a RESET. The responder applies
one rate limit to both answers, so a busy responder is not mistaken for a small MTU.
"""

from collections.abc import Sequence

from lanternfish.host import Host
from lanternfish.link.cell import SESSION_INDEX_SIZE
from lanternfish.link.encrypted import handshake
from lanternfish.wire import Address

NONCE_SIZE = 24
MTU_PROBE_INTERVAL_S = 0.25
# The path's MTU is judged too small once this many short probes are answered and no full-size cell is. At 5%
# loss, that happens by chance once in 100 million times.
ANSWERS_TO_PROVE_SMALL_MTU = 8


def encode_mtu_probe(responder: bytes, nonce: bytes) -> bytes:
    return nonce + handshake.keyed_blake2s(responder, b"probe", nonce)


def mtu_probe_answer(responder: bytes, datagram: bytes) -> bytes | None:
    return datagram[:NONCE_SIZE] if datagram == encode_mtu_probe(responder, datagram[:NONCE_SIZE]) else None


class PathMtuProbe:
    """Tests whether full-size cells can reach the given nodes, by sending short and full-size probes."""

    def __init__(self, host: Host, responders: Sequence[tuple[Address, bytes]]) -> None:
        self._host = host
        self._responders = responders
        self._nonce = host.random.randbytes(NONCE_SIZE)
        self._index = host.random.randbytes(SESSION_INDEX_SIZE)
        self._short_answers = 0
        self.cells_pass = False
        self._timer = host.timer(self._ask)

    @property
    def is_mtu_too_small(self) -> bool:
        return self._short_answers >= ANSWERS_TO_PROVE_SMALL_MTU and not self.cells_pass

    def start(self, at: float) -> None:
        self._timer.set(at)

    def stop(self) -> None:
        self._timer.cancel()

    def receive(self, datagram: bytes) -> None:
        self._short_answers += datagram == self._nonce
        self.cells_pass |= datagram.startswith(self._index) and bool(handshake.read_link_reset(datagram))

    def _ask(self, now: float) -> None:
        if self.cells_pass or self.is_mtu_too_small:
            return
        for address, key in self._responders:
            self._host.outbox.append((handshake.pad_to_cell_size(self._index, self._host.random), address))
            self._host.outbox.append((encode_mtu_probe(key, self._nonce), address))
        self._timer.set(now + MTU_PROBE_INTERVAL_S)
