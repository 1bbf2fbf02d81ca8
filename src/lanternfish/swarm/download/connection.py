"""The downloader's end of one connection to a seeder: its outstanding requests, its rate and its health."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from lanternfish.host import Host, TokenBucket
from lanternfish.rendezvous import Connection, SeederDescriptor
from lanternfish.rendezvous.client import RendezvousCircuit
from lanternfish.swarm import messages
from lanternfish.swarm.download.connection_state import (
    CONNECTION_STATE_TRANSITIONS,
    ConnectionSignal,
    ConnectionState,
)
from lanternfish.swarm.download.outstanding import OutstandingChunks
from lanternfish.swarm.download.weight import ConnectionWeight
from lanternfish.swarm.messages import DownloaderMessage, SeederMessage
from lanternfish.transport import DownlinkAllocator, Receiver
from lanternfish.wire import parity
from lanternfish.wire.sizes import CHUNK_SIZE

# A connection's rate is averaged over this many seconds, or over this many chunks if that takes longer.
RATE_AVERAGING_WINDOW_S = 1.0
RATE_AVERAGING_WINDOW_CHUNKS = 16
MIN_CHUNKS_PER_S = 0.25

# About this many chunks arrive while a new request waits for an acknowledgement to carry it to the seeder.
CHUNKS_PER_ACK = 16

# The highest initial estimate of a new connection's rate.
MAX_INITIAL_CHUNKS_PER_S = 100.0
# The initial rate estimate carries as much weight as this many seconds of measurement.
INITIAL_ESTIMATE_WEIGHT_S = 0.5

# Slow start. Until a download has measured any connection, a new connection may be on relays that give it
# only one cell per second. It is therefore asked for one small window of chunks. It is asked for more only
# after delivering more chunks than relays send with priority for a new circuit, which shows its sustained
# rate.
INITIAL_WINDOW_CHUNKS = 40
SLOW_START_EXIT_CHUNKS = 24
# The rate assumed for a connection in slow start, when judging whether it has been silent for too long.
SLOW_START_CHUNKS_PER_S = 4.0

# Rate measurement starts one round trip after the first request, but after no more than this long, because
# the seeder can exaggerate the round-trip time.
MAX_MEASUREMENT_DELAY_S = 5.0

# The initial estimate of a connection's round-trip time, as a multiple of that of the downloader's own
# circuit.
PUBLIC_SEEDER_RTT_FACTOR, HIDDEN_SEEDER_RTT_FACTOR = 1.4, 2
# A connection is given enough requests for this many round trips plus this many seconds.
PIPELINE_RTTS, PIPELINE_SLACK_S = 2.2, 0.3
# Packet loss alone can explain a silence of one round trip, plus these seconds, plus the time to send this
# many chunks.
SILENCE_SLACK_S, MAX_LOSS_BURST_CHUNKS = 0.6, 12
# An idle connection is dead after this much silence. It carries a keepalive every ten seconds, and a bad path
# loses one in three.
IDLE_SILENCE_TIMEOUT_S = 45.0
# The connection's keepalives already show that its circuit works, so the circuit itself is pinged only after
# two keepalives go unanswered.
CIRCUIT_PING_AFTER_S = 25.0

# A connection is degraded if its loss exceeds the first fraction while its rate is below the second fraction
# of its usual rate. This detects a relay whose link has slowed down, which still lets some cells through and
# so never looks silent.
DEGRADED_LOSS_FRACTION = 0.5
DEGRADED_USUAL_RATE_FRACTION = 0.4
# A connection has no usual rate until it has been measured for this long. On full relays, a new one starts
# too fast and loses most of its first cells, and so would its replacement.
STARTUP_OVERSHOOT_S = 4.0
USUAL_RATE_DECAY_S = 8.0  # A connection's remembered peak rate decays by a factor of e in this time.
# A connection becomes suspect or dead when its silence reaches these multiples of the longest pause that loss
# could explain. The first is low because a false suspicion only opens one extra connection for a while.
SUSPECT_SILENCE_RATIO = 0.4
DEAD_SILENCE_RATIO = 2.0
SOUND_CONNECTIONS_PER_EXCUSED_ONE = 6

# A connection that received a cell this recently may be used to invite its seeder to open another connection.
RESPONSIVE_WITHIN_S = 0.7
# A connection counts as idle once its peer has had no piece that the download needs for this long.
CONNECTION_IDLE_AFTER_S = 1.0

# The fair-queueing weight of a download's acknowledgements in the user's own uplink, so that seeding does not
# delay downloading.
ACK_FAIR_QUEUE_WEIGHT = 16

# The backoff before inviting a peer again doubles with each unanswered invitation, up to the first limit. The
# second limit applies while the download has no connections at all.
MAX_PEER_BACKOFF_S = 60.0
MAX_BACKOFF_WITHOUT_CONNECTIONS_S = 2.0
# Further failures and visits of a peer are not counted, because its waits have already reached their limits.
MAX_COUNTED_DISAPPOINTMENTS = 10
# A peer counts as alive if one of its connections has been silent for less than this multiple of the longest
# pause that loss could explain.
ALIVE_SILENCE_RATIO = 1.0
IDLE_PEER_BACKOFF_S = 15.0
# A peer's uplink is assumed to be full for this long after the peer last said so.
PEER_UPLINK_FULL_TIMEOUT_S = 10.0

# A peer may send this many messages about its holdings, each of which costs work on large bitsets. A peer
# that sends more is disconnected.
MAX_HOLDINGS_MESSAGES_PER_S, HOLDINGS_MESSAGE_BURST = 30.0, 512
# A connection is closed once the seeder leaves this much of our requests unconfirmed. Honest seeders have
# left up to 69 kB.
MAX_UNCONFIRMED_UPSTREAM_BYTES = 256 * 1024


@dataclass(eq=False, slots=True)
class PeerState:
    """What one download knows about one peer.

    Other classes read the fields, but only these methods change them.
    """

    descriptor: SeederDescriptor
    has: int = 0  # The bitset of parcels that the peer has.
    taken: int = 0  # The bitset of parcels that the peer is sending to other downloaders who will seed them.
    connections: list["DownloadConnection"] = field(default_factory=list)
    invitations: int = 0
    is_untried: bool = True
    waiting_since: float = 0  # When the peer was found, invited or last left: its place in line for a trial.
    # The number of pending invitations to this peer that are too overdue to be relied on.
    late_invitations: int = 0
    failures: int = 0  # The number of failed invitations since the peer last answered.
    backoff_until: float = 0
    # The last time that the peer turned out to have no piece that the download needs.
    idle_at: float = -math.inf
    # The rate of the peer's most recently closed connection, or zero if that connection delivered nothing.
    last_rate: float | None = None
    served_before: bool = False  # Whether a connection that has since closed delivered anything.
    visits: int = 0  # How often the peer's last connection has closed, since its descriptor changed.
    banned: bool = False
    irreplaceable: bool = False  # Whether the peer is the only known source of some needed pieces.
    # Until this time, the peer's own uplink is assumed to be the bottleneck of its connections.
    full_until: float = 0
    holdings_messages: TokenBucket = field(default_factory=lambda: TokenBucket(HOLDINGS_MESSAGE_BURST))

    @property
    def has_served(self) -> bool:
        return self.served_before or any(connection.delivered for connection in self.connections)

    @property
    def connections_counted_on(self) -> int:
        """The number of connections to this peer that are healthy or are expected to open soon.

        One suspect among many still counts, because it will probably recover, and the others take its share.
        """
        states = [connection.state for connection in self.connections]
        sound = states.count(ConnectionState.ACTIVE) + states.count(ConnectionState.IDLE)
        excused = min(states.count(ConnectionState.SUSPECT), sound // SOUND_CONNECTIONS_PER_EXCUSED_ONE)
        return sound + excused + self.invitations - self.late_invitations

    def is_uplink_full(self, now: float) -> bool:
        return now < self.full_until

    def is_available(self, stranded: bool, now: float) -> bool:
        """Whether the peer may be invited now.

        `stranded` means that the download has no connections at all.
        """
        forgiven = max(0, self._backoff - MAX_BACKOFF_WITHOUT_CONNECTIONS_S) if stranded else 0
        if stranded and self.served_before and self.failures:
            # It may return at any moment, and the wait for its answer has been pause enough.
            forgiven = max(
                forgiven, self.backoff_until - self.waiting_since - MAX_BACKOFF_WITHOUT_CONNECTIONS_S
            )
        if self.banned or now < self.backoff_until - forgiven:
            return False
        if self.failures and self.invitations > self.late_invitations:
            return False  # A peer that has failed gets only one invitation at a time, until it answers again.
        return not any(connection.state is ConnectionState.IDLE for connection in self.connections)

    def on_descriptor(self, descriptor: SeederDescriptor) -> None:
        if descriptor != self.descriptor:
            self.descriptor, self.backoff_until = descriptor, 0
            self.visits = 0
            # A peer that has served data and publishes a new descriptor has evidently come back online.
            if self.has_served:
                self.failures = 0

    def on_invited(self, now: float) -> None:
        self.invitations += 1
        self.is_untried, self.waiting_since = False, now

    def set_overdue_invitations(self, invitations: int) -> None:
        """Records how many invitations are overdue.

        They are blamed on the path, and so replaced, only if the peer has answered before.
        """
        self.late_invitations = invitations if self.connections or self.last_rate is not None else 0

    def on_invitation_timeout(self, now: float) -> None:
        self.invitations -= 1
        self.late_invitations = 0
        # Invitations that were sent together count as one failure. If the peer is still delivering on another
        # connection, the path failed and not the peer.
        alive = any(connection.silence_ratio(now) < ALIVE_SILENCE_RATIO for connection in self.connections)
        if now >= self.backoff_until and not alive:
            self.failures = min(self.failures + 1, MAX_COUNTED_DISAPPOINTMENTS)
            self.backoff_until = now + self._backoff

    def on_invitation_withdrawn(self) -> None:
        self.invitations -= 1

    def on_invitation_answered(self, now: float) -> None:
        self.invitations -= 1
        self.failures, self.backoff_until = 0, now

    def on_connected(self, connection: "DownloadConnection", has: int, now: float) -> None:
        self.has = has | (self.has if self.connections else 0)
        self.connections.append(connection)
        if not any(each.watching for each in self.connections):
            connection.subscribe_to_holdings(now)

    def on_disconnected(self, connection: "DownloadConnection", now: float) -> None:
        self.connections.remove(connection)
        served = connection.delivered and now <= connection.had_work_at + CONNECTION_IDLE_AFTER_S
        self.last_rate = connection.rate_when_heard if served else 0
        self.waiting_since = now
        if connection.delivered and not self.served_before:
            self.served_before, self.visits = True, 0
        if not self.connections:
            self.has = self.taken = 0
            self.visits = min(self.visits + 1, MAX_COUNTED_DISAPPOINTMENTS)
        elif connection.watching:
            self.connections[0].subscribe_to_holdings(now)

    def admit_holdings_message(self, now: float) -> bool:
        """Returns whether the peer is within its limit on such messages, and starts a backoff if not."""
        if self.holdings_messages.try_take(MAX_HOLDINGS_MESSAGES_PER_S, now):
            return True
        self.backoff_until = now + IDLE_PEER_BACKOFF_S
        return False

    def on_holdings_message(self, kind: int, parcels: int, now: float) -> None:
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

    def on_turned_away(self) -> None:
        """Undoes a visit in which the peer was asked for nothing."""
        self.visits, self.last_rate = max(0, self.visits - 1), None

    def set_irreplaceable(self, has_unique_pieces: bool) -> None:
        self.irreplaceable = has_unique_pieces

    def on_no_wanted_pieces(self, now: float) -> None:
        self.idle_at = now

    def on_evicted_as_idle(self, now: float) -> None:
        """Starts a backoff for a peer that had no needed pieces and was replaced by another peer."""
        self.backoff_until = now + IDLE_PEER_BACKOFF_S

    def ban(self) -> None:
        self.banned = True

    @property
    def _backoff(self) -> float:
        return min(MAX_PEER_BACKOFF_S, float(2**self.failures - 1))


class DownloadConnection(OutstandingChunks):
    """One connection to a seeder, with its outstanding requests, measured rate and `ConnectionState`."""

    def __init__(
        self,
        host: Host,
        peer: PeerState,
        established: Connection,
        now: float,
        *,
        on_message: Callable[["DownloadConnection", bytes, float], None],
        on_close: Callable[["DownloadConnection", float], None],
        downlink: DownlinkAllocator | None,
        slow_start: bool,
    ) -> None:
        super().__init__(now)
        self.peer = peer
        self.circuit = established.circuit
        self.opened_at = now
        self.is_on_trial = False
        self.is_benched = False  # See `bench.py`.
        self.kept_until = now
        hello = messages.DownloaderHello.decode(established.hello)
        self.watching = hello.watch
        self.share = hello.share
        self.carried_invitations: list[RendezvousCircuit] = []  # Those sent over this connection.
        self.urgent = False  # If set, the next requests are sent immediately and in duplicate.
        self.has_parity = peer.descriptor.has_parity and parity.AVAILABLE
        initial_rate = min(hello.fair_rate / 2, MAX_INITIAL_CHUNKS_PER_S)
        # The connection's estimated rate in chunks per second, while it has outstanding requests.
        self.rate: float = max(MIN_CHUNKS_PER_S, initial_rate)
        # The connection's recent peak rate, which decays slowly. It is zero until the rate has been measured.
        self.usual_rate = 0.0
        self.measured_for: float = 0
        self.state = ConnectionState.ACTIVE
        # The last time that this connection's peer had a piece that the download needs.
        self.had_work_at = now
        self._drain_deadline = math.inf
        self._counted = 0
        self._counted_at = now
        self._slow_start = slow_start
        # The rate estimate when a chunk last arrived. It ignores silences, which indicate a fault and not the
        # relays' load.
        self.rate_when_heard = self.rate
        self._expected_since = now
        self._plain_only: set[int] = set()  # Those parcels in `_wants` that the seeder must not pack.
        self._wants: list[tuple[int, int]] = []
        self._cancels: list[tuple[int, int]] = []
        self._hurried: list[int] = []
        self.weight = ConnectionWeight()
        self.receiver = Receiver(
            host,
            established.keys,
            now,
            wake=self.circuit.notify_data_ready,
            on_message=partial(on_message, self),
            rtt=self.circuit.rtt
            * (PUBLIC_SEEDER_RTT_FACTOR if peer.descriptor.public else HIDDEN_SEEDER_RTT_FACTOR),
            downlink=downlink,
        )
        self.circuit.source = self.receiver.next_payload
        self.circuit.weight = ACK_FAIR_QUEUE_WEIGHT
        self.circuit.set_ping_interval(CIRCUIT_PING_AFTER_S, now)
        established.set_callbacks(self.receiver.receive, lambda now: on_close(self, now))

    @property
    def request_pipeline_s(self) -> float:
        """The seconds of requests that must be outstanding to keep the seeder busy.

        One round trip of data is in flight, a third of a round trip is being retransmitted, and a new request
        waits for the next acknowledgement, which may be lost. The remainder lets the rate grow.
        """
        return PIPELINE_RTTS * self.receiver.rtt + PIPELINE_SLACK_S + CHUNKS_PER_ACK / self.rate

    @property
    def max_outstanding_chunks(self) -> float:
        return math.inf if self.is_past_slow_start else INITIAL_WINDOW_CHUNKS - self.delivered

    @property
    def is_past_slow_start(self) -> bool:
        return not self._slow_start or self.delivered >= SLOW_START_EXIT_CHUNKS

    @property
    def has_measured_rate(self) -> bool:
        return self.measured_for > RATE_AVERAGING_WINDOW_S

    @property
    def is_irreplaceable(self) -> bool:
        """Whether this is the download's last connection to a peer that has pieces no other peer has."""
        others = (other for other in self.peer.connections if other is not self and other.takes_requests)
        return self.peer.irreplaceable and not any(others)

    @property
    def takes_requests(self) -> bool:
        return self.state is not ConnectionState.DRAINING and not self.is_benched

    @property
    def _is_deaf(self) -> bool:
        return self.receiver.unconfirmed_upstream_bytes > MAX_UNCONFIRMED_UPSTREAM_BYTES

    @property
    def _suspect_silence(self) -> float:
        """With so few chunks outstanding that all may have been lost, a round trip of silence is normal."""
        return SUSPECT_SILENCE_RATIO if self.outstanding > CHUNKS_PER_ACK else 1

    def classify_health(self, min_rate: float, now: float) -> ConnectionSignal:
        """Classifies the connection's health.

        A connection with outstanding requests is degraded if it is slower than `min_rate`.
        """
        silence = self.silence_ratio(now)
        if silence > DEAD_SILENCE_RATIO or now > self._drain_deadline or self._is_deaf:
            return ConnectionSignal.DEAD
        choked = (
            self.receiver.loss > DEGRADED_LOSS_FRACTION
            and self.rate < DEGRADED_USUAL_RATE_FRACTION * self.usual_rate
        )
        crawling = self.has_measured_rate and self.rate < min_rate and not self.is_on_probation(now)
        if self.outstanding and (silence > self._suspect_silence or choked or crawling):
            return ConnectionSignal.DEGRADED
        drained = not (self.takes_requests or self.outstanding or self.is_benched)
        return (
            ConnectionSignal.NO_WORK
            if drained or now > self.had_work_at + CONNECTION_IDLE_AFTER_S
            else ConnectionSignal.HEALTHY
        )

    def apply_signal(self, signal: ConnectionSignal, now: float) -> bool:
        """Applies a signal to the connection's state machine. Returns whether the state changed."""
        state = CONNECTION_STATE_TRANSITIONS.get((self.state, signal))
        if state is ConnectionState.DRAINING:
            self._drain_deadline = now + (2 * self.request_pipeline_s if self.delivered else 0)
        self.state = state or self.state
        return state is not None

    def keep_for_turn(self, now: float) -> None:
        """Keeps the connection open for a moment, because its peer has a turn at a parcel or is next.

        The other peers' rates are then no reason to drop it, since what they send may never be verified.
        """
        self.had_work_at = now
        self.kept_until = now + CONNECTION_IDLE_AFTER_S

    def is_on_probation(self, now: float) -> bool:
        """Whether the connection is extra to the download's target, and is not compared with the others."""
        return self.is_on_trial or now < self.kept_until

    def halve_rate_estimate(self) -> None:
        self.rate = max(MIN_CHUNKS_PER_S, self.rate / 2)

    def time_to_finish_s(self, more: int = 0) -> float:
        """Estimates the seconds until the outstanding chunks, plus `more` new chunks, will have arrived."""
        return max((self.outstanding + more) / self.rate, self.receiver.rtt + more / self.rate if more else 0)

    def silence_ratio(self, now: float) -> float:
        """Returns the current silence, as a multiple of the longest pause that loss alone could explain."""
        if not self.outstanding:
            return 2 * (now - max(self.receiver.heard_at, self.opened_at)) / IDLE_SILENCE_TIMEOUT_S
        silent = now - max(self.receiver.heard_at, self._expected_since)
        rate = (
            self.rate_when_heard
            if self.is_past_slow_start
            else min(self.rate_when_heard, SLOW_START_CHUNKS_PER_S)
        )
        return silent / (self.receiver.rtt + SILENCE_SLACK_S + MAX_LOSS_BURST_CHUNKS / rate)

    def has_fallen_silent(self, now: float) -> bool:
        """Whether the connection is still active, although it is silent for long enough to be suspect."""
        is_busy = self.state is ConnectionState.ACTIVE and self.outstanding > 0
        return is_busy and self.silence_ratio(now) > self._suspect_silence

    def seems_cut_off(self, now: float) -> bool:
        """Whether the connection is suspect for being silent or choked, and not just for being slow."""
        is_suspect = self.state is ConnectionState.SUSPECT
        return is_suspect and self.classify_health(0, now) is ConnectionSignal.DEGRADED

    def can_carry_invitation(self, now: float) -> bool:
        return now < self.receiver.heard_at + RESPONSIVE_WITHIN_S and self.takes_requests

    def inherit_rate(self, rate: float) -> None:
        """Adds a failed connection's rate to this one's estimate.

        Both lead to the same peer, so the failed connection's share of that peer's uplink will move to this
        one.
        """
        self.rate += rate

    def update_rate_estimate(self, now: float) -> None:
        elapsed, arrived = now - self._counted_at, self.delivered - self._counted
        self._counted, self._counted_at = self.delivered, now
        if elapsed <= 0:
            return
        if not self.outstanding or now < self._expected_since:
            # The connection had no requests for part of the interval, so the measured rate is only a lower
            # bound.
            self.rate = max(self.rate, arrived / elapsed)
            return
        self.measured_for += elapsed
        memory = min(
            max(RATE_AVERAGING_WINDOW_S, RATE_AVERAGING_WINDOW_CHUNKS / self.rate),
            INITIAL_ESTIMATE_WEIGHT_S + self.measured_for / 2,
        )
        weight = 1 - math.exp(-elapsed / memory)
        self.rate = max(MIN_CHUNKS_PER_S, self.rate + weight * (arrived / elapsed - self.rate))
        if self.measured_for > STARTUP_OVERSHOOT_S:
            self.usual_rate = max(self.rate, self.usual_rate * math.exp(-elapsed / USUAL_RATE_DECAY_S))
        if arrived:
            self.rate_when_heard = self.rate

    def exchange_notes(self) -> None:
        """Asks all five relays for the connection's weight, and learns the loads of the middle three."""
        deference = self.weight.deference
        self.circuit.defer(deference)
        self.weight.loads = [*self.circuit.loads_beyond_guard, self.receiver.exchange_notes(deference)]

    def request_chunks(self, number: int, chunks: int, now: float, plain_only: bool = False) -> None:
        if plain_only:
            self._plain_only.add(number)
        first_flight_done = self._slow_start and self.is_past_slow_start
        if not self.outstanding or first_flight_done:
            self._expected_since = now + min(self.receiver.rtt, MAX_MEASUREMENT_DELAY_S)
            self._slow_start &= not first_flight_done
        before = self.asked.get(number, 0)
        self.asked[number] = before | chunks
        self.asked_at[number] = now
        self.due_at[number] = now + min(self.outstanding / self.rate, 2 * self.request_pipeline_s)
        self.outstanding += (chunks & ~before).bit_count()
        self._wants.append((number, chunks))

    def record_handshake_request(self, number: int, unwanted: int) -> None:
        """Records that the handshake already requested this parcel, and cancels the `unwanted` chunks."""
        self._wants = [want for want in self._wants if want[0] != number]
        if unwanted:
            self._cancels.append((number, unwanted))

    def cancel(self, number: int, chunks: int) -> None:
        if chunks := self.remove_outstanding(number, chunks):
            self._cancels.append((number, chunks))

    def hurry(self, numbers: list[int], now: float) -> None:
        """Asks the seeder to send what is outstanding of these parcels first, in this order."""
        self._hurried = [number for number in numbers if number in self.asked]
        for number in self._hurried:
            self.due_at[number] = min(self.due_at[number], now + self.receiver.rtt / 2)

    def flush_requests(self, now: float) -> None:
        """Sends the messages that `request_chunks`, `cancel` and `hurry` have queued."""
        if not (self._cancels or self._wants or self._hurried) or self._is_deaf:
            return
        cancels: dict[int, int] = {}
        for number, chunks in self._cancels:
            cancels[number] = cancels.get(number, 0) | chunks
        wants = [
            (
                number | messages.PLAIN_ONLY_FLAG * (number in self._plain_only),
                chunks & self.asked.get(number, 0),
            )
            for number, chunks in self._wants
        ]
        self._cancels, self._wants, self._plain_only = [], [], set()
        for message in messages.encode_chunk_range_messages(DownloaderMessage.CANCEL, cancels.items()):
            self.receiver.send(message, now)
        for message in messages.encode_chunk_range_messages(DownloaderMessage.WANT, wants):
            self.receiver.send(message, now, urgent=self.urgent or self._expected_since >= now)
        if self._hurried:
            numbers = b"".join(number.to_bytes(3) for number in self._hurried)
            self.send_message(DownloaderMessage.HURRY, now, numbers, urgent=True)
        self.urgent, self._hurried = False, []

    def subscribe_to_holdings(self, now: float) -> None:
        """Subscribes to the peer's list of pieces and its changes.

        Only one connection per peer subscribes.
        """
        self.watching = True
        self.send_message(DownloaderMessage.WATCH, now)

    def send_message(
        self, kind: DownloaderMessage, now: float, body: bytes = b"", urgent: bool = False
    ) -> None:
        self.receiver.send(bytes([kind]) + body, now, urgent=urgent)

    def status(self, now: float) -> dict[str, Any]:
        return {
            "relays": [relay.id.hex()[:8] for relay in self.circuit.path],
            "seeder": self.peer.descriptor.key.hex()[:8],
            "public": self.peer.descriptor.public,
            "health": "silent" if self.silence_ratio(now) > 1 else "flowing" if self.outstanding else "idle",
            "rate": round(self.rate * CHUNK_SIZE) if self.outstanding else 0,
            "rtt_ms": round(self.receiver.rtt * 1000),
            "loss": round(self.receiver.loss, 3),
        }

    def close(self, now: float) -> None:
        self.state = ConnectionState.CLOSED
        self.receiver.close()
        self.circuit.close(now)
