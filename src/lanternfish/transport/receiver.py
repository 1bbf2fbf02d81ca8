"""The downloader's end of a connection, which delivers messages and reports which cells arrived and when.

Congestion control runs at the sender, and the header of every cell tells the receiver how soon to
acknowledge. The receiver only passes on the rate limit that `DownlinkAllocator` sets.
"""

import math
from collections import deque
from collections.abc import Callable

from lanternfish.crypto import SessionKeys
from lanternfish.crypto.sealing import CellDecryptor, CellEncryptor
from lanternfish.host import Host, no_op_callback
from lanternfish.transport.downlink import DownlinkAllocator
from lanternfish.transport.frames import (
    ACK_BITMAP_BITS,
    ANSWER,
    DATA,
    DURATION_BY_BYTE_CODE_S,
    FRAME_HEADER_SIZE,
    FRAME_PLAINTEXT_SIZE,
    MAX_ARRIVAL_TIMES_PER_ACK,
    PING,
    PONG,
    Ack,
    decode_spacing,
)
from lanternfish.transport.upstream import MessageBatch, UpstreamSendQueue
from lanternfish.wire.buffers import copy_part
from lanternfish.wire.sizes import CIRCUIT_PAYLOAD_SIZE

KEEPALIVE_INTERVAL_S = 10.0
# After this many seconds without a cell from the seeder, acknowledgements request an answer.
WANT_ANSWER_AFTER_S = 9.0

# An upstream message waits at least this many seconds, unless it is urgent, so that messages written together
# share a cell.
COALESCE_DELAY_S = 0.005

# An unanswered acknowledgement is retransmitted after half a round trip, and then with exponential backoff.
# The interval stays between MIN_ACK_RETRANSMIT_INTERVAL_S and MAX_ACK_RETRANSMIT_INTERVAL_S seconds.
MAX_ACK_RETRANSMIT_INTERVAL_S = 4.0
MIN_ACK_RETRANSMIT_INTERVAL_S = 0.02
ACK_RETRANSMIT_BACKOFF_FACTOR = 1.5

# A clock's skew can fingerprint its machine, so each connection masks the real skew by adding a random skew
# of up to this fraction to the times that it reports.
MAX_CLOCK_SKEW = 100e-6

MAX_PINGS_WAITING = 8  # When more pings than this are waiting to be sent, the oldest is dropped.
_CELL_NUMBER_LIMIT = 2**32 - 1  # An acknowledgement has four bytes for the number after a cell's.
_BITMAP_MASK = (1 << ACK_BITMAP_BITS) - 1


class _Receiver:
    """The downloader's end of one connection: receives data cells, acknowledges them, and sends messages.

    The receiver calls `wake` when it has a cell to send, and the owner then fetches the cell with
    `next_payload`.
    """

    def __init__(
        self,
        host: Host,
        keys: SessionKeys,
        now: float,
        *,
        wake: Callable[[float], object],
        on_message: Callable[[bytes, float], object],
        rtt: float,
        downlink: DownlinkAllocator | None = None,
    ) -> None:
        self.rtt = rtt
        self.heard_at = now
        self.on_pong: Callable[[int, float], object] = no_op_callback
        self.is_background: Callable[[], bool] = lambda: False
        self._drops = host.drops
        self._streams, self._arrival = host.streams, host.unrested_arrival
        self._sealer = CellEncryptor(keys.send, has_notes=True)
        self._opener = CellDecryptor(keys.receive, has_notes=True)
        self._wake = wake
        self._on_message = on_message
        self._downlink = downlink or DownlinkAllocator(host, lambda now: None)
        self._downlink.add_connection(self)
        self._closed = False

        self._started = now
        self._clock_speed = 1 + host.random.uniform(-MAX_CLOCK_SKEW, MAX_CLOCK_SKEW)
        self._newest = -1  # The highest cell number received, counting control cells as well as data.
        self._header = b""
        self._every = 1
        self._mark_every = 1
        self._hold = 0.0

        self._end = 0
        self._end_at = now
        # How long TCP held up that cell. Reported times leave it out, or the sender would see a queue.
        self._end_lag_s = 0.0
        # The bitmap leaves out the newest `_in_sequence` cells, which arrived one after the other.
        self._bitmap = self._in_sequence = 0
        self._unreported = 0
        self._marks: deque[tuple[int, float]] = deque(maxlen=MAX_ARRIVAL_TIMES_PER_ACK)
        self._meter = _Meter(now)

        self._outbox = UpstreamSendQueue()
        # One batch of upstream messages for each acknowledgement that is about to be sent.
        self._runs: deque[MessageBatch] = deque()
        self._pings: deque[int] = deque(maxlen=MAX_PINGS_WAITING)
        self._due = False
        self._copies = 1
        self._retries = 0
        self._waiting_since = now  # When the seeder last confirmed a message, or none was unconfirmed.
        self._timer = host.timer(self._acknowledge, now)

    @property
    def unconfirmed_upstream_bytes(self) -> int:
        """The bytes of upstream messages that the seeder has not yet confirmed."""
        return self._outbox.backlog

    @property
    def rate(self) -> float:
        """The recent arrival rate in cells per second. On a silent connection, each keepalive lowers it."""
        return self._meter.rate

    @property
    def loss(self) -> float:
        return self._meter.loss

    def exchange_notes(self, note: int) -> int:
        """Puts a note on every later cell, and returns the sender's latest."""
        self._sealer.note = note
        return self._opener.note

    def send(self, message: bytes, now: float, urgent: bool = False) -> None:
        if not self._outbox.backlog:
            self._waiting_since = now
        self._outbox.add(message)
        self._retries = 0
        if urgent:
            self._copies = 2
        if not self._closed:
            # While data is arriving, the message can wait for the next regular acknowledgement.
            self._timer.set_no_later_than(
                now if urgent else max(now + COALESCE_DELAY_S, self._end_at + self._delay_s(now))
            )

    def acknowledge_early(self, now: float) -> None:
        """Acknowledges early, unless retransmissions for the last acknowledgement may be in flight."""
        if self._unreported and self._end_at > self._meter.added_at + self.rtt + 1 / max(self.rate, 1):
            self._timer.set_no_later_than(now)

    def announce_allowance(self, now: float) -> None:
        """Acknowledges at once and in duplicate, so that the sender learns of a changed allowance."""
        self._copies = 2
        self._timer.set_no_later_than(now)

    def ping(self, seq: int, now: float) -> None:
        if not self._closed:
            self._pings.append(seq)
            self._wake(now)

    def close(self) -> None:
        self._closed = True
        self._downlink.remove_connection(self)
        self._timer.cancel()

    def receive(self, payload: bytes, now: float) -> None:
        if self._closed:
            return
        plaintext = self._opener.open(payload) if len(payload) == CIRCUIT_PAYLOAD_SIZE else None
        number = self._opener.number
        if plaintext is None or number >= _CELL_NUMBER_LIMIT:
            self._drops["channel cell forged or repeated"] += 1
            return
        self.heard_at = now
        kind = plaintext[0] >> 4 & 7
        if number > self._newest:
            self._newest = number
            if not (self._header and plaintext.startswith(self._header)) or kind == ANSWER:
                self._apply_header(plaintext[:FRAME_HEADER_SIZE], now)
        if kind == DATA:
            self._record(number, now)
            self._on_message(copy_part(plaintext, FRAME_HEADER_SIZE, len(plaintext)), now)
        elif kind == PONG:
            self.on_pong(int.from_bytes(plaintext[FRAME_HEADER_SIZE : FRAME_HEADER_SIZE + 8]), now)
        elif kind != ANSWER:
            self._drops["channel cell malformed"] += 1

    def _apply_header(self, header: bytes, now: float) -> None:
        self._header = header
        self._every = decode_spacing(header[0])
        self._mark_every = max(min(8, 1 + self._every // 8), self._every // 10)
        self._hold = DURATION_BY_BYTE_CODE_S[header[1]]
        self.rtt = DURATION_BY_BYTE_CODE_S[header[2]]
        if self._outbox.apply_confirmation(header[3]):
            self._retries, self._waiting_since = 0, now
        if self._unreported or self._outbox.has_unsent:
            self._timer.set_no_later_than(now + self._hold)
        elif not self._outbox.backlog:
            self._timer.set(now + KEEPALIVE_INTERVAL_S)

    def _record(self, number: int, now: float) -> None:
        self._downlink.arrived += 1
        self._unreported = unreported = self._unreported + 1
        ahead = number + 1 - self._end
        if ahead > 0:
            if ahead > 1:
                self._bitmap = self._complete_bitmap() << min(ahead - 1, ACK_BITMAP_BITS)
            self._in_sequence += 1
            self._end = number + 1
            lag_s = self._streams.lag_s
            at = max(self._end_at, self._arrival(now))
            self._end_lag_s = lag_s and min(lag_s, self._end_lag_s + at - self._end_at)
            self._end_at = at
            if not unreported % self._mark_every:
                self._marks.append((number, self._clock(at)))
        elif (behind := -ahead) < ACK_BITMAP_BITS:
            self._bitmap = self._complete_bitmap() | 1 << behind
        if unreported >= self._every:
            self._acknowledge(now)
        elif unreported == 1:
            self._timer.set(min(now + self._delay_s(now), self._timer.due))

    def _delay_s(self, now: float) -> float:
        """How long an acknowledgement may wait for more cells.

        If a confirmation is overdue, the arriving cells were queued before the seeder knew how slow the path
        is. The short delay that they ask for would then draw an acknowledgement for each one.
        """
        overdue_s = now - self._waiting_since - self.rtt if self._outbox.backlog else 0.0
        return max(self._hold, min(overdue_s, MAX_ACK_RETRANSMIT_INTERVAL_S))

    def _complete_bitmap(self) -> int:
        self._bitmap = ((self._bitmap + 1 << self._in_sequence) - 1) & _BITMAP_MASK
        self._in_sequence = 0
        return self._bitmap

    def _clock(self, now: float) -> float:
        return (now - self._end_lag_s - self._started) * self._clock_speed

    def _acknowledge(self, now: float) -> None:
        if not self._due:
            self._due = True
            self._wake(now)

    def next_payload(self, now: float) -> bytes | None:
        """Returns the next payload to send, if there is one.

        An acknowledgement is built at the moment it is sent, so that its contents are up to date.
        """
        if self._closed:
            return None
        if self._pings:
            return self._sealer.seal(
                (bytes([PING]) + self._pings.popleft().to_bytes(8)).ljust(FRAME_PLAINTEXT_SIZE, b"\0")
            )
        if not self._runs:
            if not self._due:
                return None
            self._begin_round(now)
        ack = Ack(
            self._unanswered(now),
            self._clock(now),
            self._end,
            self._complete_bitmap().to_bytes(ACK_BITMAP_BITS // 8),
            tuple(self._marks),
            self._downlink.max_rate(self, now),
            *self._runs.popleft(),
            self._downlink.queue_s,
        )
        return self._sealer.seal(ack.encode())

    def _unanswered(self, now: float) -> bool:
        return self._newest < 0 or now - self.heard_at > WANT_ANSWER_AFTER_S

    def _begin_round(self, now: float) -> None:
        self._runs.extend(self._outbox.batches_to_send() * self._copies)
        if self._end and (not self._marks or self._marks[-1][0] < self._end - 1):
            self._marks.append((self._end - 1, self._clock(self._end_at)))
        self._meter.add(self._unreported, self._end, self.rtt, now)
        wait = KEEPALIVE_INTERVAL_S
        if self._outbox.backlog or self._unanswered(now):
            retry = min(
                MAX_ACK_RETRANSMIT_INTERVAL_S,
                max(MIN_ACK_RETRANSMIT_INTERVAL_S, self.rtt / 2)
                * ACK_RETRANSMIT_BACKOFF_FACTOR ** min(self._retries, 16),
            )
            # The sender allows a long acknowledgement delay on a slow connection to save cells. While data is
            # arriving, retransmissions must not cancel that saving.
            wait = max(retry, 2 * self._delay_s(now) if self._unreported else 0)
            self._retries += not self._unreported
        self._timer.set(now + min(wait, KEEPALIVE_INTERVAL_S))
        self._unreported = 0
        self._copies = 1
        self._due = False


class Receiver(_Receiver):
    """A receiver whose methods can be wrapped to observe arrivals, which a compiled class does not allow."""


class _Meter:
    """Moving averages of a connection's arrival rate and loss rate over the last few seconds."""

    __slots__ = ("_arrived", "_end", "_seconds", "_sent", "added_at", "loss", "rate")

    def __init__(self, now: float) -> None:
        self.rate = self.loss = 0.0
        self._arrived = self._sent = self._seconds = 0.0
        self._end = 0
        self.added_at = now

    def add(self, arrived: int, end: int, rtt: float, now: float) -> None:
        kept = math.exp((self.added_at - now) / max(1.0, 2 * rtt))
        self._arrived = self._arrived * kept + arrived
        self._sent = self._sent * kept + end - self._end
        self._seconds = self._seconds * kept + now - self.added_at
        self._end, self.added_at = end, now
        self.rate = self._arrived / max(self._seconds, 0.1)
        if arrived:
            self.loss = max(0.0, 1 - self._arrived / max(self._sent, 1))
