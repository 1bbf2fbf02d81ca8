"""The downloader's end of one connection: what it has been asked for, and how well it delivers."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from lanternfish.host import Host
from lanternfish.rendezvous import Connection, SeederDescriptor
from lanternfish.swarm import messages
from lanternfish.swarm.download.connection_state import TRANSITIONS, Signal, State
from lanternfish.swarm.messages import DownloaderMessage, SeederMessage
from lanternfish.transport import Downlink, Receiver
from lanternfish.wire import parity
from lanternfish.wire.sizes import CHUNK

# The rate is averaged over this long, or over this many chunks if that takes longer.
RATE_WINDOW_S = 1.0
RATE_WINDOW_CHUNKS = 16
MIN_CHUNKS_PER_S = 0.25

# About what arrives while a request waits for an acknowledgement to carry it.
CHUNKS_PER_ACK = 16

# What a new connection is expected to deliver at most.
MAX_INITIAL_CHUNKS_PER_S = 100.0
INITIAL_ESTIMATE_WEIGHT_S = 0.5  # it weighs as much as this much measuring

# Slow start. Until a download has measured any connection, a new one may be on relays that give it a cell a
# second. So it is asked for one flight, and for more only when more have come than relays let a new circuit
# send out of turn. By then it has shown its pace.
INITIAL_WINDOW_CHUNKS = 40
SLOW_START_EXIT_CHUNKS = 24
SLOW_START_CHUNKS_PER_S = 4.0  # what its silences are judged by meanwhile

# Measuring starts a round trip after the first request. That figure is the seeder's word, so it has a limit.
MAX_MEASUREMENT_DELAY_S = 5.0

# A first guess at a connection's round trip, as a multiple of that of our own half.
PUBLIC_SEEDER_RTT_FACTOR, HIDDEN_SEEDER_RTT_FACTOR = 1.4, 2
PIPELINE_RTTS, PIPELINE_SLACK_S = 2.2, 0.3  # see `DownloadConnection.horizon`
# The pause that loss alone may explain, beyond a round trip: these seconds, and the time of these chunks.
SILENCE_SLACK_S, MAX_LOSS_BURST_CHUNKS = 0.6, 12
# An idle connection carries a keepalive every ten seconds, and loses one in three on a bad path.
IDLE_SILENCE_TIMEOUT_S = 45.0
# The answers to those keepalives show that the circuit works, so it is pinged only when two are missing.
CIRCUIT_PING_AFTER_S = 25.0

# A relay whose line has slowed lets a trickle through, so its connections are never silent. They lose more
# than any sound path does, and fall to a part of their usual rate.
DEGRADED_LOSS_FRACTION = 0.5
DEGRADED_USUAL_RATE_FRACTION = 0.4
USUAL_RATE_DECAY_S = 8.0  # a past rate fades by a factor of e in this time
# In the unit of `DownloadConnection.silence`. A false suspicion costs only one extra connection for a while.
SUSPECT_SILENCE_RATIO = 0.4
DEAD_SILENCE_RATIO = 2.0

RESPONSIVE_WITHIN_S = 0.7  # a connection that was heard this recently may carry an invitation
IDLE_AFTER_S = 1.0  # seconds for which its peer has had no piece that we need

# In our own uplink, so that our seeding does not hold up our downloading.
ACKNOWLEDGEMENT_WEIGHT = 16

# After failing to answer, a peer is left alone for twice as long each time, and only briefly if we have
# nobody else.
MAX_PEER_BACKOFF_S = 60.0
MAX_BACKOFF_WITHOUT_CONNECTIONS_S = 2.0
MAX_COUNTED_FAILURES = 6  # more are not counted, since the rest is then at its longest
ALIVE_SILENCE_RATIO = 1.0  # a peer that delivered this recently is alive
IDLE_PEER_BACKOFF_S = 15.0
PEER_UPLINK_FULL_TIMEOUT_S = 10.0  # how long a peer's uplink is taken to be full, after the last sign of it


@dataclass(eq=False, slots=True)
class PeerState:
    """What one download knows about one peer. Others read the fields, and only these methods change them."""

    descriptor: SeederDescriptor
    has: int = 0  # parcels
    taken: int = 0  # parcels that it is sending to others who seed
    connections: list["DownloadConnection"] = field(default_factory=list)
    invitations: int = 0
    invited_at: float = -math.inf
    late_invitations: int = 0  # those of them that are too late to count on
    failures: int = 0  # since it last answered
    backoff_until: float = 0
    tried_at: float = -math.inf
    idle_at: float = -math.inf  # when it last turned out to have nothing that we need
    last_rate: float | None = None  # of the last connection to it that closed; zero if that brought nothing
    has_served: bool = False
    banned: bool = False
    irreplaceable: bool = False  # it has pieces that the rest of the swarm lacks
    full_until: float = 0  # its own uplink is what holds our connections back

    @property
    def connections_counted_on(self) -> int:
        """Open, or soon to be."""
        sound = sum(connection.state in (State.ACTIVE, State.IDLE) for connection in self.connections)
        return sound + self.invitations - self.late_invitations

    def is_full(self, now: float) -> bool:
        return now < self.full_until

    def is_available(self, stranded: bool, now: float) -> bool:
        """Whether it may be sent an invitation. A `stranded` download has no connection to anybody."""
        forgiven = max(0, self._backoff - MAX_BACKOFF_WITHOUT_CONNECTIONS_S) if stranded else 0
        if self.banned or now < self.backoff_until - forgiven:
            return False
        if self.failures and self.invitations > self.late_invitations:
            return False  # one at a time, until it answers again
        return not any(connection.state is State.IDLE for connection in self.connections)

    def announced(self, descriptor: SeederDescriptor) -> None:
        if descriptor != self.descriptor:
            self.descriptor, self.backoff_until = descriptor, 0
            if self.has_served:  # it is evidently back
                self.failures = 0

    def tried(self, now: float) -> None:
        """A stalled download's search has come to it."""
        self.tried_at = now

    def invited(self, now: float) -> None:
        self.invitations += 1
        self.invited_at = now

    def count_late(self, invitations: int) -> None:
        """Lateness is put down to the path only if the peer has answered before."""
        self.late_invitations = invitations if self.connections or self.last_rate is not None else 0

    def unanswered(self, now: float) -> None:
        self.invitations -= 1
        self.late_invitations = 0
        # Invitations that went out together count as one failure. If the peer still delivers, the path failed
        # and not the peer.
        alive = any(connection.silence(now) < ALIVE_SILENCE_RATIO for connection in self.connections)
        if now >= self.backoff_until and not alive:
            self.failures = min(self.failures + 1, MAX_COUNTED_FAILURES)
            self.backoff_until = now + self._backoff

    def withdrew_invitation(self) -> None:
        self.invitations -= 1

    def answered(self, now: float) -> None:
        self.invitations -= 1
        self.failures, self.backoff_until = 0, now

    def connected(self, connection: "DownloadConnection", has: int, now: float) -> None:
        self.has = has | (self.has if self.connections else 0)
        self.connections.append(connection)
        if not any(each.watching for each in self.connections):
            connection.watch(now)

    def disconnected(self, connection: "DownloadConnection", now: float) -> None:
        self.connections.remove(connection)
        served = connection.delivered and now <= connection.had_work_at + IDLE_AFTER_S
        self.last_rate = connection.rate_when_heard if served else 0
        self.has_served |= connection.delivered > 0
        if not self.connections:
            self.has = self.taken = 0
        elif connection.watching:
            self.connections[0].watch(now)

    def hear(self, kind: int, parcels: int, now: float) -> None:
        if kind == SeederMessage.HAVE:
            self.has |= parcels
        elif kind == SeederMessage.LACK:
            self.has &= ~parcels
        elif kind == SeederMessage.TAKEN:
            self.taken |= parcels
        elif kind == SeederMessage.FULL:
            self.full_until = now + PEER_UPLINK_FULL_TIMEOUT_S

    def clamp_holdings(self, at_least: int, at_most: int) -> None:
        self.has, self.taken = (self.has | at_least) & at_most, self.taken & at_most

    def set_irreplaceable(self, has_unique_pieces: bool) -> None:
        self.irreplaceable = has_unique_pieces

    def had_nothing(self, now: float) -> None:
        self.idle_at = now

    def evicted_as_idle(self, now: float) -> None:
        """It had nothing for us, and its place went to another peer."""
        self.backoff_until = now + IDLE_PEER_BACKOFF_S

    def ban(self) -> None:
        self.banned = True

    @property
    def _backoff(self) -> float:
        return min(MAX_PEER_BACKOFF_S, float(2**self.failures - 1))


class DownloadConnection:
    """One connection to a seeder, with its requests, its measured rate and its `State`."""

    def __init__(
        self,
        host: Host,
        peer: PeerState,
        established: Connection,
        now: float,
        *,
        on_message: Callable[["DownloadConnection", bytes, float], None],
        on_close: Callable[["DownloadConnection", float], None],
        downlink: Downlink | None,
        slow_start: bool,
    ) -> None:
        self.peer = peer
        self.circuit = established.circuit
        self.opened_at = now
        hello = messages.Hello.decode(established.hello)
        self.watching = hello.watch
        self.share = hello.share
        self.urgent = False  # the next requests leave at once, in two copies
        self.has_parity = peer.descriptor.has_parity and parity.AVAILABLE
        self.asked: dict[int, int] = {}  # chunks by parcel, oldest request first
        self.asked_at: dict[int, float] = {}
        self.due_at: dict[int, float] = {}  # when its turn should come
        self.served_up_to = now  # seeders work in order, so whatever was asked before this was sent and lost
        self.outstanding = 0
        self.delivered = 0
        initial_rate = min(hello.fair_rate / 2, MAX_INITIAL_CHUNKS_PER_S)
        self.rate: float = max(MIN_CHUNKS_PER_S, initial_rate)  # chunks a second, while it has work
        self.usual_rate = 0.0  # the same, but slow to fall, and only once it has been measured
        self.measured_for: float = 0
        self.state = State.ACTIVE
        self.had_work_at = now  # when its peer last had a piece that we need
        self._drain_deadline = math.inf
        self._counted, self._counted_at = 0, now
        self._slow_start = slow_start
        self.rate_when_heard = self.rate  # unspoilt by a silence, which says nothing of the relays' load
        self._expected_since = now
        self._wants: list[tuple[int, int]] = []
        self._cancels: list[tuple[int, int]] = []
        self.receiver = Receiver(
            host,
            established.keys,
            now,
            wake=self.circuit.wake,
            on_message=partial(on_message, self),
            rtt=self.circuit.rtt
            * (PUBLIC_SEEDER_RTT_FACTOR if peer.descriptor.public else HIDDEN_SEEDER_RTT_FACTOR),
            downlink=downlink,
        )
        self.circuit.source = self.receiver.poll
        self.circuit.weight = ACKNOWLEDGEMENT_WEIGHT
        self.circuit.watch(CIRCUIT_PING_AFTER_S, now)
        established.attach(self.receiver.receive, lambda now: on_close(self, now))

    @property
    def pipeline_time(self) -> float:
        """How many seconds of work keep the seeder busy.

        One round trip is in flight, a third of one is being repaired, and a request waits for the next
        acknowledgement, which may be lost. The rest lets the rate grow.
        """
        return PIPELINE_RTTS * self.receiver.rtt + PIPELINE_SLACK_S + CHUNKS_PER_ACK / self.rate

    @property
    def max_outstanding(self) -> float:
        return math.inf if self.is_proven else INITIAL_WINDOW_CHUNKS - self.delivered

    @property
    def is_proven(self) -> bool:
        return not self._slow_start or self.delivered >= SLOW_START_EXIT_CHUNKS

    @property
    def is_measured(self) -> bool:
        return self.measured_for > RATE_WINDOW_S

    @property
    def is_irreplaceable(self) -> bool:
        """It is our last connection to a peer that has what nobody else has."""
        others = (other for other in self.peer.connections if other is not self and other.takes_requests)
        return self.peer.irreplaceable and not any(others)

    @property
    def takes_requests(self) -> bool:
        return self.state is not State.DRAINING

    def observe(self, min_rate: float, now: float) -> Signal:
        """Judges the connection's health. Below `min_rate` a connection that has work counts as degraded."""
        silence = self.silence(now)
        if silence > DEAD_SILENCE_RATIO or now > self._drain_deadline:
            return Signal.DEAD
        choked = (
            self.receiver.loss > DEGRADED_LOSS_FRACTION
            and self.rate < DEGRADED_USUAL_RATE_FRACTION * self.usual_rate
        )
        crawling = self.is_measured and self.rate < min_rate
        if self.outstanding and (silence > SUSPECT_SILENCE_RATIO or choked or crawling):
            return Signal.DEGRADED
        drained = not self.takes_requests and not self.outstanding
        return Signal.NO_WORK if drained or now > self.had_work_at + IDLE_AFTER_S else Signal.HEALTHY

    def advance(self, signal: Signal, now: float) -> bool:
        """Follows the table of transitions, and returns whether the state changed."""
        state = TRANSITIONS.get((self.state, signal))
        if state is State.DRAINING:
            self._drain_deadline = now + (2 * self.pipeline_time if self.delivered else 0)
        self.state = state or self.state
        return state is not None

    def demote(self) -> None:
        self.rate = max(MIN_CHUNKS_PER_S, self.rate / 2)

    def finish_time(self, more: int = 0) -> float:
        """Seconds until what it has been asked for, and `more` chunks asked for now, should be here."""
        return max((self.outstanding + more) / self.rate, self.receiver.rtt + more / self.rate if more else 0)

    def silence(self, now: float) -> float:
        """How long it has been silent, as a multiple of the longest pause that loss alone would explain."""
        if not self.outstanding:
            return 2 * (now - max(self.receiver.heard_at, self.opened_at)) / IDLE_SILENCE_TIMEOUT_S
        silent = now - max(self.receiver.heard_at, self._expected_since)
        rate = self.rate_when_heard if self.is_proven else min(self.rate_when_heard, SLOW_START_CHUNKS_PER_S)
        return silent / (self.receiver.rtt + SILENCE_SLACK_S + MAX_LOSS_BURST_CHUNKS / rate)

    def can_carry_invitation(self, now: float) -> bool:
        return now < self.receiver.heard_at + RESPONSIVE_WITHIN_S and self.takes_requests

    def inherit(self, rate: float) -> None:
        """A sibling has failed, and its part of the peer's uplink will come here."""
        self.rate += rate

    def measure(self, now: float) -> None:
        elapsed, arrived = now - self._counted_at, self.delivered - self._counted
        self._counted, self._counted_at = self.delivered, now
        if elapsed <= 0:
            return
        if not self.outstanding or now < self._expected_since:
            # It lacked work for some of the time, so it is at least this fast, and may be faster.
            self.rate = max(self.rate, arrived / elapsed)
            return
        self.measured_for += elapsed
        memory = min(
            max(RATE_WINDOW_S, RATE_WINDOW_CHUNKS / self.rate),
            INITIAL_ESTIMATE_WEIGHT_S + self.measured_for / 2,
        )
        weight = 1 - math.exp(-elapsed / memory)
        self.rate = max(MIN_CHUNKS_PER_S, self.rate + weight * (arrived / elapsed - self.rate))
        if self.is_measured:
            self.usual_rate = max(self.rate, self.usual_rate * math.exp(-elapsed / USUAL_RATE_DECAY_S))
        if arrived:
            self.rate_when_heard = self.rate

    def ask(self, number: int, chunks: int, now: float) -> None:
        first_flight_done = self._slow_start and self.is_proven
        if not self.outstanding or first_flight_done:
            self._expected_since = now + min(self.receiver.rtt, MAX_MEASUREMENT_DELAY_S)
            self._slow_start &= not first_flight_done
        before = self.asked.get(number, 0)
        self.asked[number] = before | chunks
        self.asked_at[number] = now
        self.due_at[number] = now + min(self.outstanding / self.rate, 2 * self.pipeline_time)
        self.outstanding += (chunks & ~before).bit_count()
        self._wants.append((number, chunks))

    def asked_in_hello(self, number: int, unwanted: int) -> None:
        """Notes that the seeder already has our request for this parcel, of which we no longer want some."""
        self._wants = [want for want in self._wants if want[0] != number]
        if unwanted:
            self._cancels.append((number, unwanted))

    def settle(self, number: int, chunks: int) -> int:
        """No longer waits for these chunks. Returns those that it was waiting for."""
        asked = self.asked.get(number, 0)
        if chunks := chunks & asked:
            self.outstanding -= chunks.bit_count()
            if asked == chunks:
                del self.asked[number], self.asked_at[number], self.due_at[number]
            else:
                self.asked[number] = asked ^ chunks
        return chunks

    def cancel(self, number: int, chunks: int) -> None:
        if chunks := self.settle(number, chunks):
            self._cancels.append((number, chunks))

    def flush(self, now: float) -> None:
        """Sends what `ask` and `cancel` have gathered."""
        if not (self._cancels or self._wants):
            return
        cancels: dict[int, int] = {}
        for number, chunks in self._cancels:
            cancels[number] = cancels.get(number, 0) | chunks
        wants = [(number, chunks & self.asked.get(number, 0)) for number, chunks in self._wants]
        self._cancels, self._wants = [], []
        for message in messages.span_messages(DownloaderMessage.CANCEL, cancels.items()):
            self.receiver.send(message, now)
        for message in messages.span_messages(DownloaderMessage.WANT, wants):
            self.receiver.send(message, now, urgent=self.urgent or self._expected_since >= now)
        self.urgent = False

    def watch(self, now: float) -> None:
        """Asks for the peer's holdings, and for news of them. One connection to each peer carries those."""
        self.watching = True
        self.tell(DownloaderMessage.WATCH, now)

    def tell(self, kind: DownloaderMessage, now: float, body: bytes = b"", urgent: bool = False) -> None:
        self.receiver.send(bytes([kind]) + body, now, urgent=urgent)

    def status(self, now: float) -> dict[str, Any]:
        return {
            "relays": [relay.id.hex()[:8] for relay in self.circuit.path],
            "seeder": self.peer.descriptor.key.hex()[:8],
            "public": self.peer.descriptor.public,
            "health": "silent" if self.silence(now) > 1 else "flowing" if self.outstanding else "idle",
            "rate": round(self.rate * CHUNK) if self.outstanding else 0,
            "rtt_ms": round(self.receiver.rtt * 1000),
            "loss": round(self.receiver.loss, 3),
        }

    def close(self, now: float) -> None:
        self.state = State.CLOSED
        self.receiver.close()
        self.circuit.close(now)
