"""The originator's end of one circuit: CREATE retransmission, onion layers and keepalive pings."""

from collections.abc import Callable, Sequence
from enum import Enum
from functools import partial
from typing import Protocol

from lanternfish.crypto.sealing import CellDecryptor, CellEncryptor
from lanternfish.directory import Relay
from lanternfish.host import Host, no_op_callback
from lanternfish.link import DATA_CELL_KIND, CellKind, Link
from lanternfish.onion.handshake import CreatedStatus, HopReport, HopVerdict, OriginatorHandshake
from lanternfish.onion.lane_delay import DelayedLink
from lanternfish.onion.layers import (
    CIRCUIT_KEEPALIVE_S,
    END_TO_END_DATA_COMMAND,
    PING_COMMAND,
    PONG_COMMAND,
    encode_cell_plaintext,
    onion_layer_size,
)
from lanternfish.onion.outbound import OutboundCircuit, destroy_cell_copy_count
from lanternfish.wire.buffers import copy_part
from lanternfish.wire.sizes import ONION_LAYERS

# A CREATE cell and its reply cross six lossy links. Waiting a round trip to detect a loss would double the
# build time, so the originator sends further copies before any reply is due. journal/circuit-building.md has
# the measurements.
CREATE_SECOND_COPY_DELAY_S = 0.03
CREATE_RETRANSMIT_INTERVAL_S = 0.4
# While relays are refusing circuits, the originator omits the second copy and retransmits at this interval.
LOW_RETRY_CREATE_INTERVAL_S = 0.8
# A build fails if the guard sends no cell for this long. A live guard answers every retransmitted CREATE.
GUARD_SILENCE_TIMEOUT_S = 3.0
# The overall limit on building a circuit. Relays report an unresponsive next hop sooner, so only a faulty
# guard lets this timeout expire.
CIRCUIT_BUILD_TIMEOUT_S = 8.0

# A circuit is closed after this many consecutive unanswered pings. One ping in four is lost on the worst
# links, so a working circuit is closed by mistake about once in 50,000 checks.
MAX_UNANSWERED_PINGS = 8
MIN_PING_INTERVAL_S = 0.4
# Most pings are answered, so the originator waits this many round trips before retransmitting the first ping.
FIRST_PING_TIMEOUT_RTTS = 1.25

# After a healthy delay report on the link to the guard, the guard is not blamed for a slow circuit for this
# long.
GUARD_HEALTH_REPORT_VALID_S = 0.6


class CloseReason(Enum):
    """The reason that a circuit ended. The values are phrases that are shown to the user."""

    BUSY = "a relay is too busy"
    UNREACHABLE = "a relay does not answer"
    NOT_LISTED = "a relay is no longer listed"
    REFUSED = "the last relay refused the request"
    GARBLED = "a relay's reply failed authentication"
    FORGED = "a relay forged or replayed a cell"
    TIMED_OUT = "building the circuit took too long"
    GUARD_LOST = "the first relay does not answer"
    DESTROYED = "a relay closed the circuit"
    SILENT = "the circuit stopped responding"


_NEXT_HOP_FAILURES = {
    HopVerdict.NEXT_BUSY: CloseReason.BUSY,
    HopVerdict.NEXT_UNREACHABLE: CloseReason.UNREACHABLE,
    HopVerdict.NEXT_NOT_LISTED: CloseReason.NOT_LISTED,
}


class CircuitOwner(Protocol):
    """Receives a circuit's opening, rate measurements and closing, for use in choosing later paths."""

    def on_circuit_opened(self, circuit: "Circuit", now: float) -> None: ...

    def on_rate_measured(self, circuit: "Circuit", rate: float, now: float) -> None: ...

    def on_circuit_ended(self, circuit: "Circuit", why: CloseReason | None, now: float) -> None: ...


class Circuit:
    """A circuit that this node built, through which it exchanges cells with the last hop.

    `on_open` receives the last hop's reply to `request`. `on_close` is called if the circuit ends for any
    reason other than a call to `close`.
    """

    def __init__(
        self,
        host: Host,
        owner: CircuitOwner,
        link: Link,
        path: Sequence[Relay],
        request: bytes,
        now: float,
        on_open: Callable[[bytes, float], object],
        on_cell: Callable[[int, bytes, float], object],
        on_close: Callable[[CloseReason, float], object],
        *,
        padded: bool = False,
        low_retry: bool = False,
        delayed_link: DelayedLink | None = None,
    ) -> None:
        self.path = tuple(path)
        self.is_open = self.has_opened = False
        self.closed = False
        # True while no peer knows of this circuit and we chose all its hops. Only one of those relays can
        # then have caused a failure.
        self.spare = False
        self.rtt = 0.0  # The round-trip time to the last hop, in seconds, excluding queueing delay.
        self.loads: tuple[int, ...] = ()  # The class of load that each hop gave when the circuit opened.
        # The index in `path` of the relay at which the circuit failed, if that is known.
        self.failed_at: int | None = None
        self.on_cell = on_cell
        self.on_close = on_close
        # Supplies the payloads of outgoing CARRY cells on demand. See `notify_data_ready`.
        self.source: Callable[[float], bytes | None] | None = None

        self._host = host
        self._owner = owner
        self._on_open = on_open
        # The callback given to `confirm_to_last_hop`. It is set only until the last hop's PONG arrives.
        self._on_confirmed: Callable[[bytes, float], object] | None = None
        self._handshake: OriginatorHandshake | None = OriginatorHandshake(path, request, host.random, padded)
        self._sealers: list[CellEncryptor] = []  # The innermost layer comes first.
        self._openers: list[CellDecryptor] = []  # The outermost layer comes first.
        self._size = onion_layer_size(min(len(path), ONION_LAYERS) - 1)
        self._built_at = self._heard_at = self._sent_at = now
        self._started_at = now  # Timeouts count from this time, which a tiny upload limit postpones.
        self._ping_after_s = CIRCUIT_KEEPALIVE_S
        self._unanswered_pings = 0  # Reset whenever a cell arrives from the last hop.
        self._pinged_at = now

        self._link = link
        self._secret_delay_s = delayed_link.delay if delayed_link else 0.0
        outbound = OutboundCircuit(
            partial(delayed_link.receive, self._receive) if delayed_link else self._receive,
            self._on_link_lost,
        )
        self._id = outbound.attach_to_link(link, host.random, silent=delayed_link is not None)
        self._flow_queue = link.create_flow_queue(self._id, through=delayed_link)
        self._flow_queue.push(CellKind.CREATE, self._handshake.create, now)
        self._retransmit_interval_s = (
            LOW_RETRY_CREATE_INTERVAL_S if low_retry else CREATE_RETRANSMIT_INTERVAL_S
        )
        self._timer = host.timer(
            self._on_timer, now + (self._retransmit_interval_s if low_retry else CREATE_SECOND_COPY_DELAY_S)
        )

    @property
    def failed_relay(self) -> Relay | None:
        return None if self.failed_at is None else self.path[self.failed_at]

    @property
    def weight(self) -> float:
        """The circuit's weight in the fair queue of this node's uplink."""
        return self._flow_queue.weight

    @weight.setter
    def weight(self, weight: float) -> None:
        self._flow_queue.weight = weight

    @property
    def loads_beyond_guard(self) -> list[int]:
        """The latest classes of load of the middle and the last hop. A circuit of one hop has none."""
        return [opener.note for opener in self._openers] if len(self.path) > 1 else []

    def defer(self, deference: int) -> None:
        """Asks the relays, with every later cell, to give this circuit less weight. See `layers.py`."""
        for sealer in self._sealers:
            sealer.note = deference

    def suspect_hops(self, now: float) -> tuple[Relay, ...]:
        """Returns the relays that may be slowing the circuit, omitting the guard if its link is healthy."""
        return self.path[1:] if now < self._link.healthy_at + GUARD_HEALTH_REPORT_VALID_S else self.path

    def send(self, command: int, payload: bytes, now: float) -> None:
        """Sends one cell to the last hop, without retransmission. Does nothing unless the circuit is open."""
        if self.is_open:
            self._flow_queue.push(DATA_CELL_KIND, self._wrap(command, payload, now), now)

    def notify_data_ready(self, now: float) -> None:
        """Signals that `source` has data to send.

        The uplink then calls `source` whenever there is room for a cell, until `source` returns None.
        """
        if self.is_open:
            self._flow_queue.wake(now)

    def confirm_to_last_hop(
        self, now: float, on_confirmed: Callable[[bytes, float], object] = no_op_callback
    ) -> None:
        """Pings the last hop until it answers, which proves to that relay that the CREATE was not a replay.

        `on_confirmed` receives the payload of the PONG. If no PONG arrives, the circuit closes as
        unresponsive.
        """
        self._on_confirmed = on_confirmed
        self._ping(now)

    def set_ping_interval(self, interval: float, now: float) -> None:
        """Pings the last hop whenever either end is silent for `interval` seconds. Failed pings close it."""
        self._ping_after_s = interval
        if self.is_open:
            self._timer.set_no_later_than(max(now, self._heard_at + interval))

    def report_rate(self, rate: float, now: float) -> None:
        """Reports the circuit's throughput, in chunks a second, for use in choosing later paths."""
        self._owner.on_rate_measured(self, rate, now)

    def close(self, now: float) -> None:
        self._end(None, now)

    def abort(self, why: CloseReason, now: float) -> None:
        """Closes the circuit and, unlike `close`, passes the reason to the `on_close` callback."""
        self._end(why, now)

    def _on_timer(self, now: float) -> None:
        if delay_s := self._flow_queue.retry_delay_s:
            self._started_at += delay_s
            self._timer.set(now + delay_s + self._retransmit_interval_s)
        elif self._handshake is None:
            self._check_alive(now)
        elif now - max(self._started_at, self._link.heard_at) > GUARD_SILENCE_TIMEOUT_S:
            self._on_link_lost(now)
        elif now - self._started_at > CIRCUIT_BUILD_TIMEOUT_S:
            self._end(CloseReason.TIMED_OUT, now)
        else:
            # Skip this retransmission if the link is not yet open or the previous copy is still queued,
            # because further copies would only accumulate in the queue.
            if not self._flow_queue.queued_cell_count and (
                self._link.is_open or now - self._started_at < CREATE_RETRANSMIT_INTERVAL_S
            ):
                self._flow_queue.push(CellKind.CREATE, self._handshake.create, now)
            self._timer.set(now + self._retransmit_interval_s)

    def _receive(self, kind: CellKind, body: bytes, now: float) -> None:
        if kind is DATA_CELL_KIND and self.is_open:
            self._unwrap(body, now)
        elif kind is CellKind.DESTROY:
            self._end(CloseReason.DESTROYED, now)
        elif kind is CellKind.CREATED and self._handshake is not None:
            if body[0] == CreatedStatus.ANSWERED:
                self._on_created(self._handshake.read(body[1:]), now)
            elif body[0] == CreatedStatus.BUSY:
                self._fail(CloseReason.BUSY, 0, now)

    def _on_created(self, reports: list[HopReport], now: float) -> None:
        verdict = reports[-1].verdict if reports else HopVerdict.ACCEPTED
        if verdict is HopVerdict.REFUSED:
            self._end(CloseReason.REFUSED, now)
        elif len(reports) < len(self.path):
            self._fail(_NEXT_HOP_FAILURES.get(verdict, CloseReason.GARBLED), len(reports), now)
        else:
            self._open(reports, now)

    def _open(self, reports: list[HopReport], now: float) -> None:
        self._handshake = None
        layered = reports[-ONION_LAYERS:]
        self._sealers = [CellEncryptor(report.keys.send, has_notes=True) for report in reversed(layered)]
        self._openers = [CellDecryptor(report.keys.receive, has_notes=True) for report in layered]
        for opener, report in zip(self._openers, layered, strict=True):
            opener.note = report.load
        # The round-trip time is estimated from the hops' reports. The measured build time includes link
        # handshakes and retransmissions, so it serves only as an upper bound.
        reported = self._link.rtt + self._secret_delay_s + sum(report.rtt for report in reports)
        self.rtt = min(reported, now - self._built_at)
        self.loads = tuple(report.load for report in reports)
        self.is_open = self.has_opened = True
        self._heard_at = self._sent_at = now
        self._flow_queue.source = self._pull
        self._timer.set(now + min(self._ping_after_s, CIRCUIT_KEEPALIVE_S))
        self._owner.on_circuit_opened(self, now)
        on_open, self._on_open = self._on_open, no_op_callback
        on_open(reports[-1].inner, now)
        if self.source is not None:
            self.notify_data_ready(now)

    def _pull(self, now: float) -> bytes | None:
        payload = self.source(now) if self.source is not None else None
        return None if payload is None else self._add_layers(END_TO_END_DATA_COMMAND, payload, now)

    def _wrap(self, command: int, payload: bytes, now: float) -> bytes:
        return self._add_layers(command, payload, now)

    def _add_layers(self, command: int, payload: bytes, now: float) -> bytes:
        # Compiled, a call to this needs no search for an override, as a call to `_wrap` does.
        self._sent_at = now
        body = encode_cell_plaintext(command, payload)
        for sealer in self._sealers:
            body = sealer.seal(body)
        return body

    def _unwrap(self, body: bytes, now: float) -> None:
        for opener in self._openers:
            inner = opener.open(body, 0, self._size)
            if inner is None:
                # Links authenticate every cell, and the last hop encrypts whatever a peer sends, so one of
                # the circuit's own relays must have forged this cell. Closing the circuit at once stops that
                # relay from signalling to an accomplice with a pattern of forgeries.
                self._host.drops["layer forged or replayed"] += 1
                self._end(CloseReason.FORGED, now)
                return
            body = inner
        self._heard_at = now
        if self._on_confirmed is None:
            self._unanswered_pings = 0
        if body[0] != PONG_COMMAND:
            self.on_cell(body[0], copy_part(body, 1, len(body)), now)
        elif self._on_confirmed is not None:
            on_confirmed, self._on_confirmed = self._on_confirmed, None
            self._unanswered_pings = 0
            on_confirmed(body[1:], now)

    def _check_alive(self, now: float) -> None:
        # Relays count only the originator's cells as activity, and may evict an idle circuit. Incoming cells
        # therefore postpone a ping only if they could be answers to something that we sent.
        active_at = min(self._heard_at, self._sent_at + self.rtt)
        due = min(active_at + self._ping_after_s, self._sent_at + CIRCUIT_KEEPALIVE_S)
        if self._unanswered_pings:
            due = (
                self._pinged_at
                + self._ping_interval_s()
                + (self.rtt if self._unanswered_pings == MAX_UNANSWERED_PINGS else 0)
            )
        if now < due:
            self._timer.set(due)
        elif self._unanswered_pings == MAX_UNANSWERED_PINGS:
            self._end(CloseReason.SILENT, now)
        else:
            self._ping(now)

    def _ping(self, now: float) -> None:
        self._unanswered_pings += 1
        self._pinged_at = now
        self._timer.set(now + self._ping_interval_s())
        self.send(PING_COMMAND, b"", now)

    def _ping_interval_s(self) -> float:
        if self._on_confirmed is not None or self._unanswered_pings == 1:
            return max(MIN_PING_INTERVAL_S, FIRST_PING_TIMEOUT_RTTS * self.rtt)
        return max(MIN_PING_INTERVAL_S, self.rtt / 2, self._ping_after_s / (2 * MAX_UNANSWERED_PINGS))

    def _on_link_lost(self, now: float) -> None:
        self._fail(CloseReason.GUARD_LOST, 0, now)

    def _fail(self, why: CloseReason, position: int, now: float) -> None:
        self.failed_at = position
        self._end(why, now)

    def _end(self, why: CloseReason | None, now: float) -> None:
        if self.closed:
            return
        self.closed, self.is_open = True, False
        self._timer.cancel()
        self._link.circuits.pop(self._id, None)
        if why is not CloseReason.DESTROYED:
            for _ in range(destroy_cell_copy_count(self._id)):
                self._flow_queue.push(CellKind.DESTROY, b"", now)
        self._flow_queue.close()
        on_close = self.on_close
        self._handshake = self._on_confirmed = self.source = self._flow_queue.source = None
        self._on_open = self.on_cell = self.on_close = no_op_callback
        self._owner.on_circuit_ended(self, why, now)
        if why is not None:
            on_close(why, now)
