"""The initiator's end of a link.

The initiator does all retransmission: of the handshake, of rekeying, and after the neighbour has reset the
link.
"""

from collections.abc import Callable
from typing import Protocol

from lanternfish.crypto.hybrid import Initiator
from lanternfish.host import budget, no_op_callback
from lanternfish.link.cell import SESSION_INDEX_SIZE, CellKind
from lanternfish.link.encrypted import handshake
from lanternfish.link.encrypted.link import Link
from lanternfish.link.encrypted.sealed import LinkTable, SealedLink
from lanternfish.link.encrypted.session import Session
from lanternfish.link.lines.meters import DelayMeter
from lanternfish.link.scheduling.uplink import CellAwaitingLink, FlowQueue
from lanternfish.wire import Address, Malformed

# The retransmission schedule for a handshake: the number of HELLO copies in each round, and the seconds to
# wait after that round.
HELLO_RETRY_SCHEDULE = ((2, 0.35), (2, 0.35), (3, 0.4), (3, 0.4), (4, 0.5), (4, 0.5), (5, 0.5), (5, 2.0))
# HELLO retransmissions after this many rounds are rate-limited. HELLOs have priority over every circuit, so
# if many neighbours died at once, the retransmissions would fill the uplink.
HELLO_ROUNDS_WITHOUT_RATE_LIMIT = 2
# The slower handshake schedule for links to an authority, which every node contacts. An authority's silence
# more often means overload than packet loss, and more retransmissions would add to the overload.
LOW_RETRY_HELLO_ROUNDS = ((1, 0.5), (1, 1.5), (1, 3.0))
LOW_RETRY_PING_ROUNDS, LOW_RETRY_PING_ROUND_S = (0, 1, 1), 1.5

# Limits on the cells that are buffered while their links open. Beyond either limit, new cells are dropped.
MAX_HELD_CELLS_PER_LINK = 256
MAX_HELD_CELLS = budget.HELD_CELLS.max_entries

INITIAL_RTT_S = 0.3
# An unused link stays open for this long, because it saves the next circuit a round trip and costs no
# traffic.
OUTGOING_LINK_IDLE_TIMEOUT_S = 300
# Keepalives are sent this often, because a NAT may forget a mapping after 30 seconds.
KEEPALIVE_INTERVAL_S = 25
# A new link that is quiet sends extra pings at these times, to calibrate its baseline delay. A user opens its
# links in a burst that queues in a slow modem, and the delay meter would otherwise take that queueing delay
# for the baseline. A lower baseline is accepted once it has been seen twice.
CALIBRATION_PING_DELAYS_S = 0.8, 1.6, 2.4, 4.0
REKEY_AFTER_S = 600
REKEY_RETRY_AFTER_S = 4
# A dummy link is kept this long after its handshake, so that duplicate replies are absorbed instead of each
# triggering a RESET.
DUMMY_LINK_LINGER_S = 1.0


class OutgoingLinkTable(LinkTable, Protocol):
    """The parts of a node's link table that an outgoing link uses."""

    by_token: dict[bytes, "OutgoingLink"]
    dialling: dict[bytes, "OutgoingLink"]
    held: int
    is_user: bool
    behind_nat: bool
    on_opened: Callable[[Link, bytes, float], None]

    def is_session_index_free(self, index: bytes) -> bool: ...

    def may_retry_hello(self, now: float) -> bool: ...


class OutgoingLink(SealedLink):
    """A link that this node opened to a relay or an authority."""

    __slots__ = (
        "_cookie",
        "_creating_since",
        "_first_answer_after",
        "_held",
        "_hello_round",
        "_index",
        "_initiator",
        "_keyed_at",
        "_low_retry",
        "_outgoing_table",
        "_timer",
        "_token",
        "_unanswered_creates",
        "key",
        "on_handshake",
    )

    def __init__(
        self, table: OutgoingLinkTable, address: Address, key: bytes, now: float, *, low_retry: bool = False
    ) -> None:
        super().__init__(table, address, True, now)
        self.key = key
        # A callback that receives the first handshake's round-trip time, or None if the handshake failed.
        self.on_handshake: Callable[[float | None, float], object] = no_op_callback
        self._first_answer_after: float | None = None
        self.rtt = INITIAL_RTT_S
        self._outgoing_table = table
        self._initiator: Initiator | None = None
        # `_index` is the local index of the session that the handshake in progress will create.
        self._index = self._token = self._cookie = b""
        self._held: list[tuple[FlowQueue, CellAwaitingLink | None]] = []
        self._unanswered_creates: set[int] = set()
        self._creating_since = now
        self._low_retry = low_retry
        if low_retry:
            self._ping_rounds = LOW_RETRY_PING_ROUNDS
            self._round_time = LOW_RETRY_PING_ROUND_S
        self._hello_round = 0
        self._keyed_at = now
        self._timer = self._host.timer(self._on_timer, now)

    @property
    def is_neighbour_busy(self) -> bool:
        return bool(self._cookie) and not self._token

    @property
    def _hello_rounds(self) -> tuple[tuple[int, float], ...]:
        return LOW_RETRY_HELLO_ROUNDS if self._low_retry else HELLO_RETRY_SCHEDULE

    def on_handshake_reply(self, datagram: bytes, now: float) -> None:
        """Handles a datagram that may be the REPLY or the COOKIE for this link's handshake."""
        assert self._initiator
        if self.is_open:
            # The datagram's index belongs to a rekey, whose reply is accepted only inside the encrypted link.
            return
        if cookie := handshake.read_cookie_reply(self._initiator.message, datagram):
            self._note_answer(now)
            if cookie != self._cookie:
                first, self._cookie = not self._cookie, cookie
                self._send_hello(self._hello_rounds[0][0] * first, now)
        elif self._finish(
            datagram[SESSION_INDEX_SIZE : SESSION_INDEX_SIZE + handshake.NOISE_REPLY_SIZE], now
        ):
            if not isinstance(self, DummyLink):
                # The callback runs before buffered cells are released, so that any IDENTITY message precedes
                # the first CREATE.
                self._outgoing_table.on_opened(self, self.key, now)
            self._report_handshake(self._first_answer_after, now)
            self._opened(now)

    def hold_until_open(self, flow_queue: FlowQueue, cell: CellAwaitingLink | None) -> None:
        if self.closed or (cell is None and (flow_queue, None) in self._held):
            return
        if len(self._held) >= MAX_HELD_CELLS_PER_LINK or self._outgoing_table.held >= MAX_HELD_CELLS:
            self._host.drops["link not open"] += 1
            return
        self._held.append((flow_queue, cell))
        self._outgoing_table.held += 1

    def postpone_idle_timeout(self, now: float) -> None:
        if self.is_open and now > self._sent_at + OUTGOING_LINK_IDLE_TIMEOUT_S / 10:
            self.ping(now)  # The ping also resets the idle timeout at the neighbour's end.

    def on_reset_received(self, now: float) -> None:
        """Handles a RESET, which means that the neighbour has restarted or dropped the link and its circuits.

        A circuit that was still being built has lost only a CREATE, which its originator will retransmit. The
        link is reopened for such circuits.
        """
        building = self._unanswered_creates if self.heard_at <= self._creating_since else set()
        if building.isdisjoint(self.circuits):
            self._end(now)
            return
        self._suspend()
        # The delay meter starts again, because the neighbour's end of the new link will use a different clock
        # offset.
        self.meter = DelayMeter(self._host.random)
        self._hello_round = 0
        self._timer.set(now)
        self._lose([circuit_id for circuit_id in self.circuits if circuit_id not in building], now)

    def _creating(self, circuit_id: int, now: float) -> None:
        super()._creating(circuit_id, now)
        if self.heard_at > self._creating_since:
            self._unanswered_creates.clear()
            self._creating_since = now
        self._unanswered_creates.add(circuit_id)

    def _on_timer(self, now: float) -> None:
        if not self.is_open:
            self._dial(now)
            return
        in_use = self.standing or bool(self.circuits)
        if not in_use and now - self._sent_at >= OUTGOING_LINK_IDLE_TIMEOUT_S:
            self.close(now)
            return
        self._free_idle_memory()
        self._timer.set(now + KEEPALIVE_INTERVAL_S)
        if self._initiator or (in_use and now - self._keyed_at >= REKEY_AFTER_S):
            self._initiator = self._initiator or self._initiate(handshake.REKEY_PROLOGUE)
            for body in handshake.split_rekey_message(self._initiator.message):
                self._control.push(CellKind.REKEY, body, now)
            self._timer.set(now + REKEY_RETRY_AFTER_S)
        elif in_use and self._outgoing_table.behind_nat:
            if now < self._sent_at + KEEPALIVE_INTERVAL_S:
                self._timer.set(self._sent_at + KEEPALIVE_INTERVAL_S)
            elif self.circuits:
                self.ping(now)
            else:
                # The keepalive is a PONG, which is not answered and so costs half as much as a PING. A
                # neighbour that has lost the link still answers with a RESET.
                self._control.push(CellKind.PONG, b"", now)

    def _dial(self, now: float) -> None:
        if self._hello_round and (delay_s := self._uplink.retry_delay_s):
            self._timer.set(now + delay_s + INITIAL_RTT_S)
            return
        if self._hello_round == len(self._hello_rounds):
            self._host.drops["no answer to handshake"] += 1
            self._end(now)
            return
        if not self._initiator:
            self._initiator = self._initiate(handshake.LINK_NOISE_PROLOGUE)
            self._keyed_at = now
        copies, wait = self._hello_rounds[self._hello_round]
        self._hello_round += 1
        if self._low_retry and self._cookie:
            # An authority that sends a cookie and then stays silent is overloaded, so the HELLO is not
            # retransmitted.
            copies = 0
        elif self._hello_round > HELLO_ROUNDS_WITHOUT_RATE_LIMIT:
            copies = sum(self._outgoing_table.may_retry_hello(now) for _ in range(copies))
        self._outgoing_table.on_answer_owed(self.address, now)
        self._send_hello(copies, now)
        self._timer.set(now + wait)

    def _initiate(self, prologue: bytes) -> Initiator:
        while True:
            initiator = Initiator(self.key, prologue, self._host.random)
            self._index = initiator.message[:SESSION_INDEX_SIZE]
            if self._outgoing_table.is_session_index_free(self._index):
                self._outgoing_table.dialling[self._index] = self
                return initiator

    def _send_hello(self, copies: int, now: float) -> None:
        assert self._initiator
        hello = handshake.encode_link_hello(self.key, self._initiator.message, self._cookie)
        for _ in range(copies):
            self._uplink.send_handshake(
                handshake.pad_to_cell_size(hello, self._host.random), self.address, now
            )

    def _finish(self, reply: bytes, now: float) -> bool:
        assert self._initiator
        try:
            keys, payload = self._initiator.finish(reply)
        except Malformed:
            self._host.drops["bad handshake"] += 1
            return False
        del self._outgoing_table.dialling[self._index]
        if not self.is_open:
            self._note_answer(now)
            self.rtt = min(now - self._keyed_at, 1.0)
        self._forget_token()
        self._token = payload[SESSION_INDEX_SIZE:]
        self._outgoing_table.by_token.setdefault(self._token, self)
        session = Session(keys, self._index, payload[:SESSION_INDEX_SIZE])
        self._initiator = None
        self._keyed_at = self.heard_at = now
        self._add_session(session)
        self._use(session, now)
        return True

    def _opened(self, now: float) -> None:
        self._timer.set(now + KEEPALIVE_INTERVAL_S)
        for flow_queue, cell in self._release():
            if cell:
                kind, body, circuit_id = cell
                flow_queue.push(kind, body, now, circuit_id)
            else:
                flow_queue.wake(now)
        # A ping is sent at once, because the neighbour does not create its end of the link until a cell
        # arrives, and the delay meter needs an answer for its baseline.
        self.ping(now)
        for delay in (
            CALIBRATION_PING_DELAYS_S if self._outgoing_table.is_user and not self._low_retry else ()
        ):
            self._host.timer(self._calibrate, now + delay)

    def _note_answer(self, now: float) -> None:
        """Records the handshake's round-trip time at the first answer, even if that answer is a COOKIE.

        Otherwise an attacker could double the measured time by loading a relay until it demands cookies.
        """
        if self._first_answer_after is None:
            self._first_answer_after = now - self._keyed_at

    def _report_handshake(self, rtt: float | None, now: float) -> None:
        on_handshake, self.on_handshake = self.on_handshake, no_op_callback
        on_handshake(rtt, now)

    def _calibrate(self, now: float) -> None:
        if self.is_open and now > self._sent_at + CALIBRATION_PING_DELAYS_S[0] / 2:
            self.ping(now)

    def _release(self) -> list[tuple[FlowQueue, CellAwaitingLink | None]]:
        held, self._held = self._held, []
        self._outgoing_table.held -= len(held)
        return held

    def _on_new_address_or_keys(self, session: Session, source: Address, now: float) -> None:
        """Does nothing, because relays keep their addresses, and the initiator uses new keys first."""

    def _on_control(self, kind: int, body: bytes, now: float) -> None:
        if kind == CellKind.CHALLENGE:
            self._control.push(CellKind.RESPONSE, body[: handshake.RESET_TOKEN_SIZE], now)
        elif kind == CellKind.REKEYED and self._initiator:
            if self._finish(body[: handshake.NOISE_REPLY_SIZE], now):
                self.ping(now)
        else:
            self._host.drops["unexpected link cell"] += 1

    def _forget_token(self) -> None:
        if self._outgoing_table.by_token.get(self._token) is self:
            del self._outgoing_table.by_token[self._token]

    def _suspend(self) -> None:
        super()._suspend()
        self._forget_token()
        if self._initiator:
            del self._outgoing_table.dialling[self._index]
        self._initiator = None

    def _end(self, now: float) -> None:
        self._timer.close()
        self._release()
        self._report_handshake(None, now)
        super()._end(now)


class DummyLink(OutgoingLink):
    """A handshake that is performed only to take the same time as a real one, and that opens no link.

    No cell is sent with its keys, so the neighbour soon forgets it.
    """

    __slots__ = ()

    def _opened(self, now: float) -> None:
        self.is_open = False
        self._timer.close()
        self._timer = self._host.timer(self._end, now + DUMMY_LINK_LINGER_S)
