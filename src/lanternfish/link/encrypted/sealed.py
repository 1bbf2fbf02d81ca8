"""The code shared by both ends of an encrypted link: encryption, delay reports and failure detection.

Any cell from the neighbour shows that the neighbour is alive, and circuits carry cells in both directions, so
a busy link needs no keepalives. A link sends pings only when its own cells have gone unanswered for unusually
long.
"""

import math
from abc import abstractmethod
from collections.abc import Callable
from typing import Protocol

from lanternfish.host import TokenBucket
from lanternfish.link.cell import (
    CELL_HEADER_STRUCT,
    CELL_KIND_SHIFT,
    CIRCUIT_ID_MASK,
    DATA_CELL_KIND,
    KIND_AND_CIRCUIT_MASK,
    LOSS_MASK,
    LOSS_SHIFT,
    TIMESTAMP_FLAG,
    CellKind,
)
from lanternfish.link.encrypted.link import Link, LinkDispatcher
from lanternfish.link.encrypted.report_batch import ReportBatch
from lanternfish.link.encrypted.session import Session
from lanternfish.link.lines.meters import DelayMeter, LossMeter
from lanternfish.link.scheduling.uplink import MAX_CREDIT_CELLS, Uplink
from lanternfish.link.sources import netblock_of
from lanternfish.wire import Address
from lanternfish.wire.buffers import copy_part, read_word
from lanternfish.wire.sizes import CELL_BODY_SIZE

# The range of the time for which cells may go unanswered before the link sends a ping. A false alarm doubles
# that time, and steady traffic from the neighbour halves it.
MIN_PING_TIMEOUT_S = 0.5
MAX_PING_TIMEOUT_S = 32.0
# A neighbour that has sent this many cells since the last false alarm counts as sending steadily.
STEADY_TRAFFIC_THRESHOLD_CELLS = 128

# A silent link is declared dead after eight rounds of pings go unanswered. Each entry is the number of pings
# in one round, which makes 24 pings in all. That many are needed because loss comes in bursts: with a mean
# burst of three packets, one burst in 10,000 loses 24 in a row.
PINGS_PER_LIVENESS_ROUND = (1, 2, 2, 3, 3, 4, 4, 5)
LIVENESS_PING_ROUND_S = 0.25

# The fair-queueing weight of a link's control cells. With an ordinary weight, pings and their answers would
# be too late when thousands of flows are queued.
CONTROL_QUEUE_WEIGHT = 16
# Answers to pings are rate-limited, so that a neighbour cannot exploit their high priority in the uplink.
MAX_PONGS_PER_S = 12

# A link that has sent this many cells and heard nothing for this long sends a ping, to get a delay report.
PING_AFTER_UNANSWERED_CELLS = 64
PING_AFTER_SILENCE_S = 0.1

# A link does its periodic work at most this often. This is also the least time between timestamps, which
# keeps their tags distinct.
HOUSEKEEPING_INTERVAL_S = 0.02
# A busy link timestamps a cell at least this often, and more often if the uplink estimator needs more delay
# reports.
MAX_TIMESTAMP_INTERVAL_S = 0.1
# A node that is busy enough to space its turns looks a neighbour up in the relay list only this often.
REPORTER_REUSE_S = 1.0
# The old keys are kept for this long after a rekey, because cells encrypted with them may still be in flight.
OLD_SESSION_GRACE_S = 10

_write_header = CELL_HEADER_STRUCT.pack
_BODY_AT = CELL_HEADER_STRUCT.size
_PADDING = bytes(CELL_BODY_SIZE)
_HOUSEKEEPING_INTERVAL_S, _MAX_TIMESTAMP_INTERVAL_S = HOUSEKEEPING_INTERVAL_S, MAX_TIMESTAMP_INTERVAL_S
_DATA = int(DATA_CELL_KIND)
_PONG = CellKind.PONG << CELL_KIND_SHIFT
_CREATED = CellKind.CREATED << CELL_KIND_SHIFT


class LinkTable(LinkDispatcher, Protocol):
    """The parts of a node's link table that an encrypted link uses."""

    uplink: Uplink
    report_batch: ReportBatch
    is_user: bool
    trusts_dialled: Callable[[Address], bool]
    is_relay: Callable[[Address], bool]
    is_outbound_relay: Callable[[bytes], bool]
    main_address_of: Callable[[Address | bytes], Address | bytes]
    by_index: dict[bytes, tuple["SealedLink", Session]]
    testing: bool
    on_answer_owed: Callable[[Address, float], None]
    on_marked_pong: Callable[[Address, int, float], None]

    def remove(self, link: "SealedLink") -> None: ...


class SealedLink(Link):
    """A link over the network, which encrypts its cells, measures delay and loss, and detects a dead peer."""

    __slots__ = (
        "_control",
        "_heard",
        "_heard_at_false_alarm",
        "_housekeeping_at",
        "_liveness_timer",
        "_losses",
        "_ping_rounds",
        "_ping_timeout",
        "_pinged_at",
        "_pongs",
        "_reporter",
        "_reporter_until",
        "_reports",
        "_retire",
        "_round",
        "_round_time",
        "_sent_at",
        "_session",
        "_sessions",
        "_stamped_at",
        "_streams",
        "_suspected_dead_at",
        "_table",
        "_their_report",
        "_unanswered",
        "_unanswered_since",
        "arrivals",
        "meter",
        "netblock",
    )

    def __init__(self, table: LinkTable, address: Address, outgoing: bool, now: float) -> None:
        super().__init__(table, table.uplink, address, outgoing, now)
        self.netblock = netblock_of(address, table.testing)
        self._table = table
        self._reports = table.report_batch
        self._streams = self._host.streams.open
        self._session: Session | None = None  # While the link is open, the keys for outgoing cells.
        # The sessions whose cells are accepted: the current one, and at most one other during a rekey.
        self._sessions: list[Session] = []
        self._control = self.create_flow_queue(0)
        self._control.weight = CONTROL_QUEUE_WEIGHT
        self._control.head_start = MAX_CREDIT_CELLS
        self._pongs = TokenBucket(sum(PINGS_PER_LIVENESS_ROUND))
        self.meter = DelayMeter(self._host.random)
        self._their_report = 0
        self._housekeeping_at = self._stamped_at = self._pinged_at = self._reporter_until = -math.inf
        self._sent_at = now  # The time at which a cell was last sent, accurate to `HOUSEKEEPING_INTERVAL_S`.
        self._unanswered = 0  # The number of cells sent since the last cell was received.
        self._unanswered_since = now
        # The number of cells received in total, and that total at the last false alarm of a dead neighbour.
        self._heard = self._heard_at_false_alarm = 0
        # While a relay's `Grants` watches this link, each circuit's DATA cells since it last looked.
        self.arrivals: dict[int, int] | None = None
        self._losses = LossMeter()
        self._ping_timeout = MIN_PING_TIMEOUT_S
        self._ping_rounds: tuple[int, ...] = PINGS_PER_LIVENESS_ROUND
        self._round_time = LIVENESS_PING_ROUND_S
        # The current round of liveness pings, or zero if the neighbour is not suspected to be dead.
        self._round = 0
        self._suspected_dead_at = now
        self._liveness_timer = self._host.timer(self._check_liveness)
        self._retire = self._host.timer(self._retire_old_session)

    def receive(self, session: Session, cell: bytes, source: Address, now: float) -> None:
        """Handles a received cell that `session` has decrypted."""
        self.heard_at = now
        self._unanswered = 0
        self._heard += 1
        if source is not self.address and source == self.address:
            self.address = source  # The sockets reuse this object, which makes the next comparison quick.
        if session is not self._session or source is not self.address:
            self._on_new_address_or_keys(session, source, now)
        head, report = read_word(cell, 0), read_word(cell, 4)
        if head >= TIMESTAMP_FLAG or report != self._their_report:
            # Queues keep cells in order, so an overtaken cell's delay is no evidence of a queue. Its number
            # would also make the loss meter count the cells that overtook it as lost.
            if not session.opener.last_cell_was_reordered:
                self._read_report(report, head, now)
            head &= KIND_AND_CIRCUIT_MASK
        kind = head >> CELL_KIND_SHIFT
        if kind == _DATA and (carried := self.circuits.get(head & CIRCUIT_ID_MASK)) is not None:
            if self.arrivals is not None and len(self.arrivals) <= len(self.circuits):
                self.arrivals[head & CIRCUIT_ID_MASK] = self.arrivals.get(head & CIRCUIT_ID_MASK, 0) + 1
            carried.on_cell(DATA_CELL_KIND, copy_part(cell, _BODY_AT, len(cell)), now)
        elif kind <= CellKind.MESSAGE:
            self._deliver(head, cell[_BODY_AT:], now)
        elif kind == CellKind.PING:
            if self._pongs.try_take(MAX_PONGS_PER_S, now):
                self._answer_ping(cell[_BODY_AT : _BODY_AT + 1], now)
        elif kind == CellKind.CLOSE:
            self._end(now)
        elif kind == CellKind.GRANT and (self.outgoing or self.reporter[1]):
            self.grant.accept(cell[_BODY_AT:], now)
        elif kind != CellKind.PONG:
            self._on_control(kind, cell[_BODY_AT:], now)
        elif cell[_BODY_AT]:
            self._table.on_marked_pong(self.address, cell[_BODY_AT], now)

    def transmit(self, head: int, body: bytes, now: float) -> None:
        self._uplink.count_departure(now)
        if head != _PONG:
            if not self._unanswered:
                self._unanswered_since = now
            self._unanswered += 1
        if now >= self._housekeeping_at or head < _CREATED:
            head |= self._do_housekeeping(head, now)
        self._host.outbox.append((self._seal(head, body), self.address))
        if self._streams and self.address in self._streams:
            self._streams[self.address].on_cell(self, now)

    @property
    def sealed_cells(self) -> int:
        """The number of cells sent under the present keys."""
        return self._session.sealer.count if self._session else 0

    def ping(self, now: float) -> None:
        """Sends a ping to obtain a delay report, unless one was sent very recently."""
        if now - self._pinged_at >= PING_AFTER_SILENCE_S:
            self._pinged_at = now
            self._host.timer(lambda now: self._control.push(CellKind.PING, b"", now), now)

    def send_grant(self, body: bytes, now: float) -> None:
        self._control.push(CellKind.GRANT, body, now)

    def close(self, now: float) -> None:
        if self.is_open:
            self._uplink.send_handshake(self._seal(CellKind.CLOSE << CELL_KIND_SHIFT, b""), self.address, now)
        self._end(now)

    @abstractmethod
    def _on_new_address_or_keys(self, session: Session, source: Address, now: float) -> None:
        """Handles an authentic cell whose source address or session differs from the one used for sending."""

    @abstractmethod
    def _on_control(self, kind: int, body: bytes, now: float) -> None: ...

    def _creating(self, circuit_id: int, now: float) -> None:
        """Shortens the ping timeout when a CREATE is sent.

        A user is waiting for that circuit, so a dead link must be detected quickly.
        """
        self._ping_timeout = MIN_PING_TIMEOUT_S

    def _answer_ping(self, mark: bytes, now: float) -> None:
        self._control.push(CellKind.PONG, mark, now)

    def _seal(self, head: int, body: bytes) -> bytes:
        session = self._session
        assert session is not None
        padding = copy_part(_PADDING, len(body), CELL_BODY_SIZE)
        plaintext = b"".join((_write_header(head, self.meter.report), body, padding))
        return session.sealer.seal(plaintext, session.their_index)

    def _do_housekeeping(self, head: int, now: float) -> int:
        """Does the periodic work that is too costly for every cell.

        Returns flags to set in the cell's head.
        """
        self._sent_at = now
        if head < _CREATED:
            self._creating(head & CIRCUIT_ID_MASK, now)
        if not self._round:
            self._liveness_timer.set_no_later_than(now + self._ping_timeout + self.rtt)
        if (
            self._unanswered >= PING_AFTER_UNANSWERED_CELLS
            and now - self.heard_at >= PING_AFTER_SILENCE_S
            and not self._round
        ):
            self.ping(now)
        self._housekeeping_at = now + _HOUSEKEEPING_INTERVAL_S
        age = now - self._stamped_at
        if age < _HOUSEKEEPING_INTERVAL_S:
            return 0
        if age < _MAX_TIMESTAMP_INTERVAL_S and (
            self.meter.has_echo_backlog() or not self._uplink.claim_timestamp(now)
        ):
            return 0
        self._stamped_at = now
        self.meter.write_timestamp(self._uplink.sent_cells, now)
        return TIMESTAMP_FLAG | self._losses.inward << LOSS_SHIFT

    @property
    def reporter(self) -> tuple[str, bool]:
        """The name under which this link's delays count in a vote, and whether that is a listed relay's.

        All the links of a relay have one name, wherever they were opened, and no other neighbour has it.
        """
        if self.heard_at >= self._reporter_until:
            self._reporter = self._look_up_reporter()
            self._reporter_until = self.heard_at + (REPORTER_REUSE_S if self._host.turn else 0)
        return self._reporter

    def _look_up_reporter(self) -> tuple[str, bool]:
        table, key = self._table, self.neighbour_key
        if table.is_relay(self.address) or (self.outgoing and table.trusts_dialled(self.address)):
            relay = table.main_address_of(self.address)
        elif key and table.is_outbound_relay(key):
            relay = table.main_address_of(key)
        else:
            return self.netblock, False
        return "relay " + (
            relay.hex() if isinstance(relay, bytes) else netblock_of(relay, table.testing)
        ), True

    def _read_report(self, report: int, head: int, now: float) -> None:
        self._their_report = report
        stamped = head >= TIMESTAMP_FLAG
        lag_s = self._host.streams.lag_s if self._streams or self.outgoing else 0.0
        at = min(now, self._host.arrived_at)
        echo = self.meter.read(report, stamped, at - lag_s)
        if lag_s and not self.outgoing:
            return  # TCP hides both queues and losses, so such a reader is no witness of this node's line.
        if stamped:
            assert self._session is not None
            level, number = head >> LOSS_SHIFT & LOSS_MASK, self._session.opener.number
            ticks, doubt_s = self.meter.inward_ticks, self._host.unknown_wait_s
            self._reports.add_timestamp((self, ticks, doubt_s, level, number, self._heard, at), now)
        if echo is not None:
            self._reports.add_echo((self, echo[0], echo[1], echo[2], now), now)

    def _check_liveness(self, now: float) -> None:
        if self._round and self.heard_at >= self._suspected_dead_at:
            self._round, self._heard_at_false_alarm = 0, self._heard
            self._ping_timeout = min(2 * self._ping_timeout, MAX_PING_TIMEOUT_S)
        if not self._round:
            due = self._silence_deadline()
            if now < due:
                self._liveness_timer.set(due)
                return
            self._suspected_dead_at = now
        if self._round == len(self._ping_rounds):
            self._host.drops["link went silent"] += 1
            self._end(now)
            return
        self._table.on_answer_owed(self.address, now)
        for _ in range(self._ping_rounds[self._round]):
            self._control.push(CellKind.PING, b"", now)
        self._round += 1
        waits_for_answer = self._round in (1, len(self._ping_rounds))
        self._liveness_timer.set(now + self._round_time + waits_for_answer * self.rtt)

    def _silence_deadline(self) -> float:
        if not (self.circuits or self.outgoing):
            return math.inf
        # The neighbour has been sending steadily, so even a short silence is suspicious.
        if self._heard - self._heard_at_false_alarm >= STEADY_TRAFFIC_THRESHOLD_CELLS:
            self._ping_timeout = max(self._ping_timeout / 2, MIN_PING_TIMEOUT_S)
            return self.heard_at + self._ping_timeout + self.rtt
        return self._unanswered_since + self._ping_timeout + self.rtt if self._unanswered else math.inf

    def _add_session(self, session: Session) -> None:
        self._retire_old_session()
        self._sessions.append(session)
        self._table.by_index[session.index] = self, session

    def _use(self, session: Session, now: float) -> None:
        if self._session:
            self._session.release_ciphers()
        self._session = session
        self.is_open = True
        if len(self._sessions) > 1:
            self._retire.set(now + OLD_SESSION_GRACE_S)

    def _free_idle_memory(self) -> None:
        """Frees the memory that the link needed when it was busier."""
        # The dictionary is copied because Python does not shrink one when its entries are deleted.
        self.circuits = dict(self.circuits)
        if self._session and not self.circuits:
            self._session.release_ciphers()

    def _retire_old_session(self, now: float = 0) -> None:
        """Discards the keys of every session except the current one."""
        self._retire.cancel()
        for session in list(self._sessions):
            if not self.is_open or session is not self._session:
                self._sessions.remove(session)
                del self._table.by_index[session.index]

    def _suspend(self) -> None:
        # The keys are dropped now, because cancelled timers keep a dead link in memory for a while.
        self._session = None
        self.is_open = False
        self._round = self._unanswered = 0
        self._liveness_timer.cancel()
        self._retire_old_session()

    def _end(self, now: float) -> None:
        if not self.closed:
            self.closed = True
            self._suspend()
            self._uplink.resume(self, now)
            self._table.remove(self)
            self._lose_all_soon(now)
            # The link's reference cycles are broken here. Otherwise only a full garbage collection could free
            # the link, and that pauses every circuit.
            self._liveness_timer.close()
            self._retire.close()
            self._control.forget_link()
            if self._common_flow_queue:
                self._common_flow_queue.forget_link()
