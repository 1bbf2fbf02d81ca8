"""The seeder's end of a connection: what to send next, when, and how often to hear back.

The uplink pulls cells with `poll`. The congestion controller says how fast they may go, and `Flight` tracks
which have arrived. This module joins the two. It also probes a silent path, and in the end gives it up.
"""

import math
from bisect import bisect
from collections import deque
from collections.abc import Callable

from lanternfish.crypto import Keys, Opener, Sealer
from lanternfish.host import Host, ignore
from lanternfish.transport.backlog import BacklogController
from lanternfish.transport.congestion import Controller
from lanternfish.transport.frames import ANSWER, DATA, PING, PLAINTEXT, PONG, SPACINGS, Ack, header
from lanternfish.transport.recovery import Flight, Message
from lanternfish.transport.upstream import Inbox
from lanternfish.wire import Malformed
from lanternfish.wire.sizes import MESSAGE, PAYLOAD

# No new message is taken beyond this many in flight: 20 MB, or 90 Mbit/s over a round trip of two seconds.
MAX_IN_FLIGHT = 16384
MAX_PONGS_WAITING = 8  # the oldest is dropped

DEAD_AFTER = 60.0  # of silence; a live receiver speaks every ten seconds, and repeats itself if unanswered

# Timers are late and coarse. A sender may catch up on this much of its schedule, and is woken no more often.
CATCH_UP = 0.02
TICK = 0.004

# When nothing more is coming, the receiver is asked to answer within this time.
PROMPT_HOLD = 0.025
MAX_HOLD = 10.0

# Tail-loss probes in each round trip of a stall. Half may go unanswered. After a while they grow rarer.
PROBES = 2
ROUND_TRIPS_BEFORE_BACKOFF = 4

# An acknowledgement costs relays as much as a data cell. So one comes for every 32 cells, or more if that
# still leaves several a round trip, or fewer if the connection is so slow that 32 would take too long.
USUAL_SPACING = 32
ACKS_A_ROUND_TRIP = 2.5
SLOW_ACK_INTERVAL = 1.5
SLOW_SPACING = 20
# Among thousands of circuits even 20 cells take ten seconds, and repairs and requests would wait as long. So
# the very slowest connections acknowledge after fewer still.
CRAWL_ACK_INTERVAL = 5.0
CRAWL_SPACING = 12
# Where relays give a circuit this much they have room, and it is worth hearing sooner that a path has died.
ROOMY_RATE, ROOMY_SPACING = 90.0, 16

# A new connection knows nothing of its path, so it asks for acknowledgements more often.
FIRST_SPACING = 4
FIRST_ACK_INTERVAL = 0.2

# Each new round trip counts for an eighth of the average, as in TCP. Where acknowledgements are seconds
# apart, it counts for more, so that the average still forgets a passing queue in about RTT_MEMORY seconds.
# The downloader asks ahead in proportion to this average.
MIN_RTT_WEIGHT, MAX_RTT_WEIGHT = 1 / 8, 1 / 2
RTT_MEMORY = 8.0

# `delivery` is averaged over about this many cells, which gives it to within one percentage point.
DELIVERY_CELLS = 1000
MIN_DELIVERY_CELLS = 600  # With fewer, it would mostly show the losses of the connection's first burst.

# One number in about this many is skipped, to catch a receiver that acknowledges what it never got.
SKIP_ONE_IN = 256


class Sender:
    def __init__(
        self,
        host: Host,
        keys: Keys,
        now: float,
        *,
        wake: Callable[[float], object],
        supply: Callable[[float], bytes | None],
        on_message: Callable[[bytes, float], object],
        on_dead: Callable[[float], object],
        fair_rate: float,
        rtt: float,
        controller: Callable[[float, float], Controller] = BacklogController,
    ) -> None:
        self.rtt = rtt
        self._host = host
        self._sealer = Sealer(keys.send)
        self._opener = Opener(keys.receive)
        self._wake = wake
        self._supply = supply
        self._on_message = on_message
        self._on_dead = on_dead
        self._closed = False

        self._controller = controller(fair_rate, rtt)
        self._flight = Flight()
        self._settled = self._arrived = 0.0
        self._inbox = Inbox()
        self._pongs: deque[bytes] = deque(maxlen=MAX_PONGS_WAITING)
        self._owes_answer = False
        self._newest_ack = -1
        self._next_skip = host.random.randrange(1, SKIP_ONE_IN // 4)

        self._next_at = now
        self._dry = True
        self._probe_at = math.inf
        self._progress_at = now  # when a cell was last acknowledged, or the flight began
        self._timer = host.timer(wake)
        self._death = host.timer(self._die, now + DEAD_AFTER)
        self._plan_feedback()

    @property
    def rate(self) -> float:
        """Cells a second that the path is thought to carry."""
        return self._controller.rate

    @property
    def unacknowledged(self) -> int:
        return self._flight.unacknowledged

    @property
    def delivery(self) -> float | None:
        """The chance that a cell arrives, once known."""
        return self._arrived / self._settled if self._settled >= MIN_DELIVERY_CELLS else None

    def missed_acks(self, now: float) -> float:
        """How many acknowledgements should have come since the last one that did."""
        return self._flight.sent_before(now - self.rtt) / max(self._spacing, ROOMY_SPACING)

    def nudge(self, now: float) -> None:
        """Wakes the sender, when there is new data."""
        if not self._closed:
            self._timer.set_by(max(now, self._next_at))

    def withdraw(self, unwanted: Callable[[bytes], bool]) -> None:
        self._flight.withdraw(unwanted)

    def close(self) -> None:
        self._closed = True
        self._timer.close()
        self._death.close()
        # The callbacks refer to the owner. That reference cycle would keep the whole flight in memory until
        # the next full garbage collection, which may be hours away.
        self._supply = self._on_message = self._on_dead = ignore

    def poll(self, now: float) -> bytes | None:
        """The next payload, if one may leave now. Otherwise `wake` will be called when it is worth asking."""
        if self._closed:
            return None
        if self._pongs:
            return self._control(PONG, self._pongs.popleft())
        if now < self._next_at:
            self._timer.set(max(self._next_at, now + TICK))
            return self._control(ANSWER) if self._owes_answer and self._dry else None
        flight = self._flight
        if flight.sent - flight.reported >= self._window and flight.unacknowledged:
            return self._stalled(now)
        message = flight.next_lost() if flight.lost else None
        if message is None:
            body = self._supply(now) if flight.unacknowledged < MAX_IN_FLIGHT else None
            if self._closed:
                return None
            if body is None and not self._dry:
                self._controller.paused()
            self._dry = body is None
            if body is None:
                return self._stalled(now)
            if not flight.unacknowledged:
                self._progress_at = now
            message = flight.admit(body)
        self._probe_at = math.inf
        return self._transmit(message, self._header, now)

    def _transmit(self, message: Message, head: bytes, now: float) -> bytes:
        sealer = self._sealer
        if sealer.count >= self._next_skip:
            self._flight.skip(sealer.count)
            sealer.skip()
            self._next_skip = sealer.count + self._host.random.randrange(2 * SKIP_ONE_IN)
        self._flight.record(message, sealer.count, now)
        earliest = now - CATCH_UP - self._host.lag
        self._next_at = (self._next_at if self._next_at > earliest else earliest) + self._controller.sent(now)
        self._owes_answer = False
        assert message.body is not None
        return sealer.seal(head + message.body.ljust(MESSAGE, b"\0"))

    def _control(self, kind: int, content: bytes = b"") -> bytes:
        self._owes_answer = False
        head = header(kind, self._spacing, self._hold, self.rtt, self._inbox.delivered)
        return self._sealer.seal((head + content).ljust(PLAINTEXT, b"\0"))

    def _stalled(self, now: float) -> bytes | None:
        """Sends a tail-loss probe if one is due. A loss shows only when a later cell arrives."""
        if self._flight.unacknowledged:
            pause = max(PROMPT_HOLD, 2 / self.rate)
            if self._probe_at == math.inf:
                self._probe_at = now + max(pause, self.rtt / PROBES / 2)
            elif now >= self._probe_at and (message := self._flight.next_probe()) is not None:
                silence = now - self._progress_at
                self._probe_at = now + max(
                    pause, max(self.rtt, silence / ROUND_TRIPS_BEFORE_BACKOFF) / PROBES
                )
                head = header(DATA, self._spacing, PROMPT_HOLD, self.rtt, self._inbox.delivered)
                return self._transmit(message, head, now)
            self._timer.set(max(self._probe_at, now + TICK))
        return self._control(ANSWER) if self._owes_answer else None

    def receive(self, payload: bytes, now: float) -> None:
        if self._closed:
            return
        plaintext = self._opener.open(payload) if len(payload) == PAYLOAD else None
        if plaintext is None:
            self._host.drops["channel cell forged or repeated"] += 1
            return
        self._death.set(now + DEAD_AFTER)
        if plaintext[0] == PING:
            self._pongs.append(plaintext[1:9])
            self._wake(now)
            return
        try:
            ack = Ack.parse(plaintext)
            if self._opener.number > self._newest_ack:
                self._newest_ack = self._opener.number
                self._learn(ack, now)
        except Malformed:
            # The cell was authentic, so this is the receiver's own doing.
            self._host.drops["acknowledgement false or malformed"] += 1
            self._die(now)
            return
        # Probes and withdrawals let a few cells past the window, which a receiver could exploit without end.
        if self._sealer.exhausted or self._flight.sent - self._flight.reported > 2 * MAX_IN_FLIGHT:
            self._die(now)
            return
        messages = self._inbox.accept(ack.first_message, ack.messages)
        self._owes_answer |= ack.wants_answer or bool(ack.messages)
        self._plan_feedback()
        for message in messages:
            if not self._closed:
                self._on_message(message, now)
        if not self._closed:
            self._wake(now)

    def _learn(self, ack: Ack, now: float) -> None:
        if ack.end > self._sealer.count:
            raise Malformed("acknowledged a cell that was never sent")
        self._controller.allow(ack.max_rate)
        flight = self._flight
        reported, arrived = flight.reported, flight.arrived
        samples = flight.settle(ack, self.rtt)
        kept = math.exp((reported - flight.reported) / DELIVERY_CELLS)
        self._settled = self._settled * kept + flight.reported - reported
        self._arrived = self._arrived * kept + flight.arrived - arrived
        if samples:
            last = samples[-1]
            rtt = max(0.001, now - last.sent - max(0.0, ack.time - last.arrived))
            weight = min(max(MIN_RTT_WEIGHT, (now - self._progress_at) / RTT_MEMORY), MAX_RTT_WEIGHT)
            self.rtt = self.rtt + weight * (rtt - self.rtt) if reported else rtt
            self._progress_at = now
            self._controller.acknowledged(samples, rtt, now)

    def _plan_feedback(self) -> None:
        rate = self._controller.rate
        least = min(SLOW_SPACING, max(CRAWL_SPACING, rate * CRAWL_ACK_INTERVAL))
        # Where our own uplink is the limit, a round trip holds fewer cells than the path would carry.
        in_flight = min(rate * self.rtt, self._flight.sent - self._flight.reported)
        usual = max(min(USUAL_SPACING, rate * SLOW_ACK_INTERVAL), least)
        wanted = max(in_flight / ACKS_A_ROUND_TRIP, ROOMY_SPACING if rate >= ROOMY_RATE else usual)
        wanted = min(wanted, max(FIRST_SPACING, rate * FIRST_ACK_INTERVAL) + self._flight.reported / 2)
        self._spacing = every = SPACINGS[bisect(SPACINGS, wanted) - 1]
        self._hold = min(MAX_HOLD, max(PROMPT_HOLD, 2 * every / rate))
        self._header = header(DATA, self._spacing, self._hold, self.rtt, self._inbox.delivered)
        self._window = min(MAX_IN_FLIGHT, self._controller.window + 4 * every)

    def _die(self, now: float) -> None:
        on_dead = self._on_dead
        self.close()
        on_dead(now)
