"""The rendezvous point, which joins a downloader's and a seeder's circuits when they present the same cookie.

Each waiting cookie belongs to a circuit, so the relay's limit on circuits also bounds the table of cookies.
"""

from functools import partial

from lanternfish.host import Host
from lanternfish.onion import CircuitEnd
from lanternfish.rendezvous.messages import RENDEZVOUS_COOKIE_SIZE, ServiceCommand
from lanternfish.wire import Reader
from lanternfish.wire.reader import length_prefixed

HANDSHAKE_REPLY_COPIES = 2  # The seeder's handshake reply is forwarded twice, in case one copy is lost.


class RendezvousPoint:
    """Handles downloaders' WAIT requests and seeders' JOIN requests at a relay."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._waiting: dict[bytes, CircuitEnd] = {}

    def register_downloader(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes | None:
        cookie = request.take(RENDEZVOUS_COOKIE_SIZE)
        if cookie in self._waiting:
            self._host.drops["rendezvous cookie already in use"] += 1
            return None
        self._waiting[cookie] = circuit_end
        circuit_end.on_close = partial(self._left, cookie, circuit_end)
        return b""

    def join_seeder_circuit(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes | None:
        cookie, reply = request.take(RENDEZVOUS_COOKIE_SIZE), request.read_length_prefixed()
        downloader = self._waiting.pop(cookie, None)
        if downloader is None:
            self._host.drops["unknown rendezvous cookie"] += 1
            return None
        for _ in range(HANDSHAKE_REPLY_COPIES):
            downloader.send(ServiceCommand.GREETING, length_prefixed(reply), now)
        downloader.splice(circuit_end)
        return b""

    def _left(self, cookie: bytes, circuit_end: CircuitEnd, now: float) -> None:
        if self._waiting.get(cookie) is circuit_end:
            del self._waiting[cookie]
