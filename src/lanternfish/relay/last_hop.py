"""The last hop of a circuit, which is a service or, at a rendezvous point, a splice to another circuit."""

from collections.abc import Callable

from lanternfish.host import no_op_callback
from lanternfish.link import Link
from lanternfish.onion import CircuitEnd, LastHopService
from lanternfish.onion.handshake import HopHandshake, HopVerdict
from lanternfish.onion.layers import PING_COMMAND, PONG_COMMAND, encode_cell_plaintext
from lanternfish.relay.hop import Hop, HopTable


class LastHop(Hop):
    """A circuit's state at its final relay.

    The hop answers pings, and passes all other cells to its service or to the circuit that it is spliced
    with.
    """

    __slots__ = ("_pong", "end", "partner")

    def __init__(
        self, table: HopTable, link: Link, circuit_id: int, proposed: HopHandshake, now: float
    ) -> None:
        super().__init__(table, link, circuit_id, proposed, now)
        # The service's handle on this circuit, or None once the service has closed it.
        self.end: ServiceEnd | None = None
        self.partner: LastHop | None = None
        # The result of a request that was deferred until the originator's first cell. It is returned in each
        # PONG.
        self._pong = b""

    def start_service(self, service: LastHopService | None, request: bytes, now: float) -> None:
        self.end = ServiceEnd(self)
        reply = service(self.end, request, now) if service else None
        if self.closed:
            return
        self._conclude(HopVerdict.REFUSED if reply is None else HopVerdict.ACCEPTED, 0, reply or b"", now)
        if reply is None or self.end is None:
            self.end = self._opener = self._sealer = None

    def splice(self, other: "LastHop") -> None:
        self.partner, other.partner = other, self
        self._flow_queue.pair_with(other._flow_queue)

    def hang_up(self, now: float) -> None:
        self.end = None
        if self._proposed is None:
            self.destroy(now)
        else:
            # The circuit stays open for now, because the service's reply to the CREATE has not been sent yet.
            self._release(now)

    def _forward(self, inner: bytes, now: float) -> None:
        if self.end is not None and self.end.on_confirmed is not None:
            action, self.end.on_confirmed = self.end.on_confirmed, None
            self._pong = action(now)
        if inner[0] == PING_COMMAND:
            self.send_to_originator(encode_cell_plaintext(PONG_COMMAND, self._pong), now)
        elif self.partner is not None:
            self.partner.send_to_originator(inner, now)
        elif self.end is not None:
            self.end.on_cell(inner[0], inner[1:], now)

    def _release(self, now: float) -> None:
        end, partner = self.end, self.partner
        self.end = self.partner = None
        if partner is not None:
            partner.partner = None
            partner.destroy(now)
        if end is not None:
            on_close = end.on_close
            end.forget_service()
            on_close(now)


class ServiceEnd:
    """The handle through which a service at the last hop, such as a rendezvous point, uses a circuit."""

    __slots__ = ("_hop", "on_cell", "on_close", "on_confirmed")

    def __init__(self, hop: LastHop) -> None:
        self._hop = hop
        self.on_cell: Callable[[int, bytes, float], object] = no_op_callback
        self.on_close: Callable[[float], object] = no_op_callback
        self.on_confirmed: Callable[[float], bytes] | None = None

    def send(self, command: int, payload: bytes, now: float) -> None:
        self._hop.send_to_originator(encode_cell_plaintext(command, payload), now)

    def splice(self, other: CircuitEnd) -> None:
        assert isinstance(other, ServiceEnd)
        self._hop.splice(other._hop)

    def close(self, now: float) -> None:
        self.forget_service()
        self._hop.hang_up(now)

    def forget_service(self) -> None:
        """Drops the service's callbacks.

        Their reference cycle would otherwise keep the hop in memory until a full garbage collection.
        """
        self.on_cell = self.on_close = no_op_callback
        self.on_confirmed = None
