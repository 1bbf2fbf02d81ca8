"""Extends a circuit from a guard or middle relay to the next relay, and then forwards its cells."""

from lanternfish.link import DATA_CELL_KIND, CellKind, FlowQueue, Link
from lanternfish.onion.handshake import HOPS_AFTER_GUARD, CreatedStatus, HopHandshake, HopVerdict
from lanternfish.onion.outbound import OutboundCircuit, destroy_cell_copy_count
from lanternfish.relay.hop import Hop, HopTable
from lanternfish.relay.next_hops import NextHopHandshake

# The next relay is reported unreachable once it has ignored this many CREATE cells for this long. That allows
# for a link handshake and a round trip, each with one packet loss.
COPIES_BEFORE_GIVING_UP = 4
SILENT_HOP_TIMEOUT_S = 1.9
# The longer timeout for extending a circuit when the link to the next relay is alive, keyed by the number of
# hops that follow. A guard waits longer than a middle relay, so that the relay nearest to a failure is the
# one that reports it.
LIVE_HOP_TIMEOUT_S = {1: 3.5, 2: 6.0}
# A repeated CREATE is answered with WAITING only after this long. An earlier repeat is just the second copy
# that every originator sends.
WAITING_NOTICE_AFTER_S = 0.3


class ForwardingHop(Hop):
    """A circuit's state at a guard or middle relay, which forwards cells between two links."""

    __slots__ = ("_copies", "_extending", "_handshake", "_next_flow_queue", "_next_id", "_next_link")

    _handshake: NextHopHandshake
    _next_id: int
    _next_link: Link

    def __init__(
        self, table: HopTable, link: Link, circuit_id: int, proposed: HopHandshake, now: float
    ) -> None:
        super().__init__(table, link, circuit_id, proposed, now)
        self._next_flow_queue: FlowQueue | None = None
        self._copies = 0
        # True once the link handshake with the next relay has finished, so that CREATE cells can be
        # forwarded.
        self._extending = False

    def extend(self, next_link: Link, handshake: NextHopHandshake, now: float) -> None:
        self._next_link, self._handshake = next_link, handshake
        is_guard = self._proposed is not None and self._proposed.depth == HOPS_AFTER_GUARD
        outbound = OutboundCircuit(self._backward, self._lose_next)
        self._next_id = outbound.attach_to_link(next_link, self._table.host.random, silent=is_guard)
        self._next_flow_queue = next_link.create_flow_queue(self._next_id)
        self._next_flow_queue.user = self._flow_queue.user
        self._next_flow_queue.pair_with(self._flow_queue)
        if handshake.rtt is None:
            handshake.waiting += (self._proceed,)
        else:
            self._proceed(now)
        self._repeat(now)

    def _proceed(self, now: float) -> None:
        self._extending = True
        if self._proposed is not None and self._next_flow_queue is not None:
            for _ in range(min(self._copies, 2)):
                self._next_flow_queue.push(CellKind.CREATE, self._proposed.inner, now)

    def _repeat(self, now: float) -> None:
        if self._proposed is None or self._next_flow_queue is None:
            super()._repeat(now)
            return
        waited = now - self.heard_at
        alive = self._extending and self._next_link.is_open and self._next_link.heard_at > self.heard_at
        timeout = LIVE_HOP_TIMEOUT_S[self._proposed.depth] if alive else SILENT_HOP_TIMEOUT_S
        if waited > timeout and self._copies >= COPIES_BEFORE_GIVING_UP:
            self.abandon_extension(HopVerdict.NEXT_UNREACHABLE, now)
            return
        self._copies += 1
        # While the link is still opening, only two copies of the CREATE are queued, because more would be
        # useless.
        is_wanted = (
            not self._next_flow_queue.queued_cell_count if self._next_link.is_open else self._copies <= 2
        )
        if self._extending and is_wanted:
            self._next_flow_queue.push(CellKind.CREATE, self._proposed.inner, now)
        if waited > WAITING_NOTICE_AFTER_S and not self._flow_queue.queued_cell_count:
            self._flow_queue.push(CellKind.CREATED, CreatedStatus.WAITING.to_bytes(), now)

    def _set_weight(self, weight: float) -> None:
        super()._set_weight(weight)
        assert self._next_flow_queue is not None
        self._next_flow_queue.weight = weight

    def _forward(self, inner: bytes, now: float) -> None:
        assert self._next_flow_queue is not None
        self._next_flow_queue.push(DATA_CELL_KIND, inner, now)

    def _backward(self, kind: CellKind, body: bytes, now: float) -> None:
        if kind is DATA_CELL_KIND:
            self.send_to_originator(body, now)
        elif kind is CellKind.CREATED:
            self._hear_progress(body, now)
        elif kind is CellKind.DESTROY:
            self._release(now, tell_next=False)
            self._lose_next(now)

    def _hear_progress(self, body: bytes, now: float) -> None:
        if body[0] == CreatedStatus.ANSWERED:
            if self._proposed is not None:
                self._conclude(HopVerdict.ACCEPTED, self._rtt(), body[1:], now)
            else:
                # The next relay retransmitted its CREATED, so this relay retransmits its own.
                self._repeat(now)
        elif body[0] == CreatedStatus.BUSY and self._proposed is not None:
            self.abandon_extension(HopVerdict.NEXT_BUSY, now)

    def _rtt(self) -> float:
        """Returns the round-trip time of the link handshake made for this circuit's user.

        The link's running estimate is not used, because it would reveal whether other users share the link.
        """
        return self._handshake.rtt or 0.0

    def _lose_next(self, now: float) -> None:
        if self._proposed is not None:
            self.abandon_extension(HopVerdict.NEXT_UNREACHABLE, now)
        else:
            self.destroy(now)

    def abandon_extension(self, verdict: HopVerdict, now: float) -> None:
        self._release(now)
        self._conclude(verdict, 0, b"", now)

    def _release(self, now: float, tell_next: bool = True) -> None:
        flow_queue, self._next_flow_queue = self._next_flow_queue, None
        if flow_queue is not None:
            self._next_link.circuits.pop(self._next_id, None)
            if tell_next and self._extending:
                for _ in range(destroy_cell_copy_count(self._next_id)):
                    flow_queue.push(CellKind.DESTROY, b"", now)
            flow_queue.close()
