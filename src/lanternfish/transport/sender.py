"""The seeder's end of a connection, which decides what to send, when, and how often to be acknowledged.

The uplink pulls cells with `next_payload`. The congestion controller sets the pacing rate, and
`InFlightTracker` tracks which cells have arrived. This module combines the two. It also sends tail-loss
probes when acknowledgements stop, and closes a connection that stays silent.
"""

import math
from collections import deque
from collections.abc import Callable

from lanternfish.crypto import CellDecryptor, CellEncryptor, SessionKeys
from lanternfish.host import Host, no_op_callback
from lanternfish.transport.backlog import BacklogCongestionController
from lanternfish.transport.congestion import CongestionController
from lanternfish.transport.frames import (
    ANSWER,
    DATA,
    FRAME_PLAINTEXT_SIZE,
    PING,
    PONG,
    Ack,
    encode_frame_header,
    round_spacing_down,
)
from lanternfish.transport.recovery import DownstreamMessage, InFlightTracker
from lanternfish.transport.upstream import UpstreamReorderBuffer
from lanternfish.wire import Malformed
from lanternfish.wire.buffers import pad
from lanternfish.wire.sizes import CIRCUIT_PAYLOAD_SIZE, TRANSPORT_MESSAGE_SIZE

# The sender accepts no new message while this many are unacknowledged. The limit equals 20 MB, or 90 Mbit/s
# over a round trip of two seconds.
MAX_CELLS_IN_FLIGHT = 16384
MAX_PONGS_WAITING = 8  # When more replies to pings than this are waiting, the oldest is dropped.

# The idle timeout, in seconds. A live receiver sends a keepalive every ten seconds, and retransmits when it
# gets no answer.
CONNECTION_DEAD_AFTER_S = 60.0

# Timers fire late and have coarse resolution. A sender that has fallen behind its pacing schedule may catch
# up by MAX_PACING_CATCH_UP_S seconds, and the pacing timer is set at least TICK seconds ahead.
MAX_PACING_CATCH_UP_S = 0.02
PACING_GRANULARITY_S = 0.004

# The shortest and longest acknowledgement delays that the sender requests, in seconds. Tail-loss probes
# request the shortest, because no further data follows them.
MIN_ACK_DELAY_S = 0.025
MAX_ACK_DELAY_S = 10.0

# The number of tail-loss probes sent per round trip while the sender is stalled. There are two because half
# of the probes may go unanswered. After ROUND_TRIPS_BEFORE_BACKOFF round trips without progress, the interval
# between probes grows with the length of the silence.
TAIL_LOSS_PROBES_PER_RTT = 2
ROUND_TRIPS_BEFORE_BACKOFF = 4

# An acknowledgement costs relays as much as a data cell, so the sender normally requests only one for every
# 32 cells. The spacing is wider if several acknowledgements still arrive per round trip. The spacing narrows,
# down to SLOW_PATH_CELLS_PER_ACK cells, if 32 cells would take more than SLOW_ACK_INTERVAL_S seconds.
DEFAULT_CELLS_PER_ACK = 32
ACKS_PER_RTT = 2.5
SLOW_ACK_INTERVAL_S = 1.5
SLOW_PATH_CELLS_PER_ACK = 20
# On a relay shared by thousands of circuits, even 20 cells can take ten seconds, and retransmissions and
# requests would wait as long. The slowest connections therefore aim for an acknowledgement every this many
# seconds, but for no more than one per this many cells.
SLOWEST_ACK_INTERVAL_S = 5.0
SLOWEST_PATH_CELLS_PER_ACK = 12
# A circuit that gets this many cells per second is on relays with spare capacity. More frequent
# acknowledgements are affordable there, and reveal a dead path sooner.
UNCONGESTED_RATE, UNCONGESTED_SPACING = 90.0, 16
# An acknowledgement costs the seeder's processor as much as five data cells, so a busy one asks for one only
# this often. A threshold tells the peer less about the load than a proportion would. Only this rule can make
# the spacing wider than MAX_SPACING_BY_RTT_CELLS.
BUSY_LOAD, BUSY_ACK_INTERVAL_S = 0.5, 0.1
MAX_SPACING_BY_RTT_CELLS = 80

# A new connection has no measurements of its path, so it requests acknowledgements more often.
INITIAL_CELLS_PER_ACK = 4
INITIAL_ACK_INTERVAL_S = 0.2

# Each new sample has a weight of one eighth in the smoothed round-trip time, as in TCP. When acknowledgements
# are seconds apart the weight is higher, so that a transient queue still fades from the average in about
# RTT_MEMORY_S seconds. The downloader sizes its request pipeline in proportion to this average.
MIN_RTT_WEIGHT, MAX_RTT_WEIGHT = 1 / 8, 1 / 2
RTT_MEMORY_S = 8.0

# The fraction of cells delivered is averaged over about this many cells, which makes it accurate to about one
# percentage point.
DELIVERY_RATIO_WINDOW_CELLS = 1000
# The fraction of cells delivered is unknown until this many cells are acknowledged or missing. An earlier
# value would mostly reflect the losses of the connection's first burst.
MIN_CELLS_FOR_DELIVERY_RATIO = 600

# About one cell number in this many is skipped, to detect a receiver that acknowledges cells it never
# received (an optimistic acknowledgement attack).
SKIP_CELL_NUMBER_ONE_IN = 256

_NEVER, _CATCH_UP_S = math.inf, MAX_PACING_CATCH_UP_S


class Sender:
    """The seeder's end of one connection: paces and retransmits data, and delivers upstream messages.

    The sender takes new messages from `supply`, and calls `wake` when the owner should call `next_payload`
    again. It calls `on_dead` if the connection times out, the key is exhausted or the receiver breaks the
    protocol.
    """

    def __init__(
        self,
        host: Host,
        keys: SessionKeys,
        now: float,
        *,
        wake: Callable[[float], object],
        supply: Callable[[float], bytes | None],
        on_message: Callable[[bytes, float], object],
        on_dead: Callable[[float], object],
        fair_rate: float,
        rtt: float,
        controller: Callable[[float, float], CongestionController] = BacklogCongestionController,
        uplink_wait_s: Callable[[float], float] = lambda now: 0.0,
    ) -> None:
        self.rtt = rtt
        self._host = host
        self._sealer = CellEncryptor(keys.send, has_notes=True)
        self._opener = CellDecryptor(keys.receive, has_notes=True)
        self._wake = wake
        self._supply = supply
        self._on_message = on_message
        self._on_dead = on_dead
        self._uplink_wait_s = uplink_wait_s
        self._closed = False

        self._controller = controller(fair_rate, rtt)
        self._flight = InFlightTracker()
        self._settled = self._arrived = 0.0
        self._inbox = UpstreamReorderBuffer()
        self._pongs: deque[bytes] = deque(maxlen=MAX_PONGS_WAITING)
        self._owes_answer = False
        self._newest_ack = -1
        self._next_skip = host.random.randrange(1, SKIP_CELL_NUMBER_ONE_IN // 4)

        self._next_at = now
        self._app_limited = True
        self._probe_at = math.inf
        # The time of the latest acknowledged sample, or of the first message sent after an idle period.
        self._progress_at = now
        self._timer = host.timer(wake)
        self._idle_timer = host.timer(self._die, now + CONNECTION_DEAD_AFTER_S)
        self._plan_feedback()

    @property
    def rate(self) -> float:
        """The estimated capacity of the path, in cells per second."""
        return self._controller.rate

    @property
    def unacknowledged_messages(self) -> int:
        return self._flight.unacknowledged

    @property
    def delivery_fraction(self) -> float | None:
        """The fraction of recent cells that arrived, or None until enough cells have been sent to tell."""
        return self._arrived / self._settled if self._settled >= MIN_CELLS_FOR_DELIVERY_RATIO else None

    def exchange_notes(self, note: int) -> int:
        """Puts a note on every later cell, and returns the receiver's latest."""
        self._sealer.note = note
        return self._opener.note

    def missed_acks(self, now: float) -> float:
        """Estimates how many acknowledgements are overdue, from the cells in flight for over a round trip."""
        return self._flight.count_sent_before(now - self.rtt) / max(self._spacing, UNCONGESTED_SPACING)

    def expect_rate(self, rate: float) -> None:
        """Lets the sender try this many cells per second at once, unless its path is known to be slower."""
        self._controller.expect_rate(rate)
        self._plan_feedback()

    def notify_data_ready(self, now: float) -> None:
        """Tells the sender that new data is available, so that it wakes as soon as pacing allows."""
        if not self._closed:
            self._timer.set_no_later_than(max(now, self._next_at))

    def cancel_messages(self, unwanted: Callable[[bytes], bool]) -> None:
        self._flight.cancel_messages(unwanted)

    def close(self) -> None:
        self._closed = True
        self._timer.close()
        self._idle_timer.close()
        # The callbacks refer to the sender's owner. That reference cycle would keep every unacknowledged
        # message in memory until the next full garbage collection, which may be hours away.
        self._supply = self._on_message = self._on_dead = no_op_callback

    def next_payload(self, now: float) -> bytes | None:
        """Returns the next payload if one may be sent now. Otherwise `wake` signals when to poll again."""
        if self._closed:
            return None
        if self._pongs:
            return self._control(PONG, self._pongs.popleft())
        if now < self._next_at:
            self._timer.set(max(self._next_at, now + PACING_GRANULARITY_S))
            return self._control(ANSWER) if self._owes_answer and self._app_limited else None
        flight = self._flight
        if flight.sent - flight.reported >= self._window and flight.unacknowledged:
            return self._stalled(now)
        message = flight.pop_lost_message() if flight.lost else None
        if message is None:
            body = self._supply(now) if flight.unacknowledged < MAX_CELLS_IN_FLIGHT else None
            if self._closed:
                return None
            if body is None and not self._app_limited:
                self._controller.on_app_limited()
            self._app_limited = body is None
            if body is None:
                return self._stalled(now)
            if not flight.unacknowledged:
                self._progress_at = now
            message = flight.add_message(body)
        self._probe_at = _NEVER
        return self._transmit(message, self._header, now)

    def _transmit(self, message: DownstreamMessage, head: bytes, now: float) -> bytes:
        sealer = self._sealer
        number = sealer.count
        if number >= self._next_skip:
            self._flight.record_skipped_number(number)
            sealer.skip_cell_number()
            number += 1
            self._next_skip = number + self._host.random.randrange(2 * SKIP_CELL_NUMBER_ONE_IN)
        self._flight.on_cell_sent(message, number, now)
        earliest = now - _CATCH_UP_S - self._host.lag
        self._next_at = (
            self._next_at if self._next_at > earliest else earliest
        ) + self._controller.on_cell_sent(now)
        self._owes_answer = False
        assert message.body is not None
        return sealer.seal(head + pad(message.body, TRANSPORT_MESSAGE_SIZE))

    def _control(self, kind: int, content: bytes = b"") -> bytes:
        self._owes_answer = False
        head = encode_frame_header(kind, self._spacing, self._hold, self.rtt, self._inbox.delivered)
        return self._sealer.seal((head + content).ljust(FRAME_PLAINTEXT_SIZE, b"\0"))

    def _stalled(self, now: float) -> bytes | None:
        """Sends a tail-loss probe if one is due, or else any answer that the receiver has requested.

        Probes are needed because a loss is detected only when a later cell arrives.
        """
        if self._flight.unacknowledged:
            pause = max(MIN_ACK_DELAY_S, 2 / self.rate)
            if self._probe_at == math.inf:
                self._probe_at = now + max(pause, self.rtt / TAIL_LOSS_PROBES_PER_RTT / 2)
            elif now >= self._probe_at and (message := self._flight.choose_tail_loss_probe()) is not None:
                silence = now - self._progress_at
                self._probe_at = now + max(
                    pause, max(self.rtt, silence / ROUND_TRIPS_BEFORE_BACKOFF) / TAIL_LOSS_PROBES_PER_RTT
                )
                head = encode_frame_header(
                    DATA, self._spacing, MIN_ACK_DELAY_S, self.rtt, self._inbox.delivered
                )
                return self._transmit(message, head, now)
            self._timer.set(max(self._probe_at, now + PACING_GRANULARITY_S))
        return self._control(ANSWER) if self._owes_answer else None

    def receive(self, payload: bytes, now: float) -> None:
        if self._closed:
            return
        plaintext = self._opener.open(payload) if len(payload) == CIRCUIT_PAYLOAD_SIZE else None
        if plaintext is None:
            self._host.drops["channel cell forged or repeated"] += 1
            return
        self._idle_timer.set(now + CONNECTION_DEAD_AFTER_S)
        if plaintext[0] == PING:
            self._pongs.append(plaintext[1:9])
            self._host.interactive_at = now
            self._wake(now)
            return
        try:
            ack = Ack.parse(plaintext)
            if self._opener.number > self._newest_ack:
                self._newest_ack = self._opener.number
                self._process_ack(ack, now)
        except Malformed:
            # The cell passed authentication, so the receiver itself broke the protocol. Close the connection.
            self._host.drops["acknowledgement false or malformed"] += 1
            self._die(now)
            return
        # Close the connection if the key is exhausted or the window is far exceeded. Probes and withdrawn
        # messages let a few cells past the window, which a hostile receiver could otherwise exploit to grow
        # the sender's memory without limit.
        if (
            self._sealer.is_key_exhausted
            or self._flight.sent - self._flight.reported > 2 * MAX_CELLS_IN_FLIGHT
        ):
            self._die(now)
            return
        messages = self._inbox.insert_and_pop_ready(ack.first_message, ack.messages)
        self._owes_answer |= ack.wants_answer or bool(ack.messages)
        self._plan_feedback()
        for message in messages:
            if not self._closed:
                self._on_message(message, now)
        if not self._closed:
            self._wake(now)

    def _process_ack(self, ack: Ack, now: float) -> None:
        if ack.end > self._sealer.count:
            raise Malformed("the receiver acknowledged a cell that was never sent")
        self._controller.set_receiver_rate_limit(ack.max_rate, ack.downlink_wait_s + self._uplink_wait_s(now))
        flight = self._flight
        reported, arrived = flight.reported, flight.arrived
        samples = flight.apply_ack(ack, self.rtt)
        kept = math.exp((reported - flight.reported) / DELIVERY_RATIO_WINDOW_CELLS)
        self._settled = self._settled * kept + flight.reported - reported
        self._arrived = self._arrived * kept + flight.arrived - arrived
        if samples:
            last = samples[-1]
            rtt = max(0.001, now - last.sent - max(0.0, ack.time - last.arrived))
            weight = min(max(MIN_RTT_WEIGHT, (now - self._progress_at) / RTT_MEMORY_S), MAX_RTT_WEIGHT)
            self.rtt = self.rtt + weight * (rtt - self.rtt) if reported else rtt
            self._progress_at = now
            self._controller.on_acknowledged(samples, rtt, now)

    def _plan_feedback(self) -> None:
        rate = self._controller.rate
        least = min(SLOW_PATH_CELLS_PER_ACK, max(SLOWEST_PATH_CELLS_PER_ACK, rate * SLOWEST_ACK_INTERVAL_S))
        # When the seeder's own uplink is the bottleneck, fewer cells are in flight than the path's
        # bandwidth-delay product.
        in_flight = min(rate * self.rtt, self._flight.sent - self._flight.reported)
        usual = max(min(DEFAULT_CELLS_PER_ACK, rate * SLOW_ACK_INTERVAL_S), least)
        wanted = max(in_flight / ACKS_PER_RTT, UNCONGESTED_SPACING if rate >= UNCONGESTED_RATE else usual)
        wanted = min(wanted, MAX_SPACING_BY_RTT_CELLS)
        if self._host.load > BUSY_LOAD:
            wanted = max(wanted, rate * BUSY_ACK_INTERVAL_S)
        wanted = min(
            wanted, max(INITIAL_CELLS_PER_ACK, rate * INITIAL_ACK_INTERVAL_S) + self._flight.reported / 2
        )
        self._spacing = every = round_spacing_down(wanted)
        self._hold = min(MAX_ACK_DELAY_S, max(MIN_ACK_DELAY_S, 2 * every / rate))
        self._header = encode_frame_header(DATA, self._spacing, self._hold, self.rtt, self._inbox.delivered)
        self._window = min(MAX_CELLS_IN_FLIGHT, self._controller.window + 4 * every)

    def _die(self, now: float) -> None:
        on_dead = self._on_dead
        self.close()
        on_dead(now)
