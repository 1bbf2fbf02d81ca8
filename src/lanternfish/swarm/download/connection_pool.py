"""The open connections of one download. This module judges them, and is the only one that closes them.

`multipath` decides how many there should be, `dialler` opens them, and `connection_state` has their states.
"""

from collections.abc import Callable
from typing import Protocol

from lanternfish.crypto import derive_key
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, no_op_callback
from lanternfish.manifest import ShareUri
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous import Connection
from lanternfish.rendezvous.client import CircuitPool, SeederLookup
from lanternfish.swarm import messages
from lanternfish.swarm.download.bench import Bench
from lanternfish.swarm.download.chunk_intake import ChunkRouter
from lanternfish.swarm.download.connection import (
    MAX_BACKOFF_WITHOUT_CONNECTIONS_S,
    DownloadConnection,
    PeerState,
)
from lanternfish.swarm.download.connection_state import ConnectionSignal, ConnectionState
from lanternfish.swarm.download.dialler import MAX_IDLE_CONNECTIONS, Call, Dialler
from lanternfish.swarm.download.multipath import MultipathController
from lanternfish.swarm.download.progress import TRIED_IN_VAIN_AFTER_S
from lanternfish.swarm.download.trace import DownloadTraceWriter
from lanternfish.swarm.download.tuning import DEFAULT_MULTIPATH_PARAMETERS, MultipathParameters
from lanternfish.swarm.download.weight import share_out
from lanternfish.swarm.messages import DownloaderHello, FirstPieceShare
from lanternfish.swarm.wait import WaitReason
from lanternfish.transport import DownlinkAllocator
from lanternfish.wire import Malformed, Reader

# A trial's connection is not compared with the others until its rate has been measured for the first time,
# or the second has passed.
PROBATION_MEASURED_S, MAX_PROBATION_S = 3.5, 10.0
# It may start at this rate, in cells per second, however slow the connected peers are.
MIN_TRIAL_FAIR_RATE = 64
# With a fixed number of connections, it keeps its place if it reaches this fraction of an absent peer's rate.
MIN_RATE_FRACTION_TO_STAY = 0.5

# While every connection is idle, peers are asked for their lists of pieces again at this interval. HAVE and
# LACK messages can be reordered, which could otherwise leave the download believing for ever that a peer
# lacks a piece.
HOLDINGS_REFRESH_INTERVAL_S = 15.0

VoucherCheck = Callable[[bytes, bytes], bool]


class ConnectionPoolOwner(Protocol):
    """The user of a connection pool, such as a download, which receives its chunks and events."""

    def wants_manifest(self) -> bool: ...

    def first_piece_request(self, peer: PeerState, now: float) -> FirstPieceShare | None:
        """Returns the part of the first piece to request from a peer in the handshake, if any."""

    def on_open(self, connection: DownloadConnection, enclosure: bytes, now: float) -> None:
        """Called when a connection opens.

        `enclosure` came in the seeder's greeting, and may be the manifest.
        """

    def on_chunk(
        self, connection: DownloadConnection, number: int, index: int, chunk: bytes, label: bytes, now: float
    ) -> None: ...

    def on_holdings(self, connection: DownloadConnection, now: float) -> None:
        """Called when a connection opens, and whenever its peer's list of pieces changes."""

    def on_lost(self, connection: DownloadConnection, now: float) -> None: ...


class ConnectionPool(ChunkRouter):
    """Keeps as many connections to one collection's seeders as `MultipathController` asks for."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        uri: ShareUri,
        owner: ConnectionPoolOwner,
        now: float,
        circuit_pool: CircuitPool | None = None,
        downlink: DownlinkAllocator | None = None,
        size: int | None = None,
        tuning: MultipathParameters = DEFAULT_MULTIPATH_PARAMETERS,
    ) -> None:
        """If `size` is given, the pool keeps exactly that many connections."""
        self.connections: list[DownloadConnection] = []
        self.multipath = MultipathController(tuning, now, size)
        self._bench = Bench(self.multipath.size, self.connections, self.drop_connection)
        self.seeds = False  # Whether the downloader will seed the pieces that this pool fetches.
        # If set, only peers are used whose key and voucher it accepts. Their greetings have no manifest.
        self.check_voucher: VoucherCheck | None = None
        self.on_remark: Callable[[DownloadConnection, bytes], object] = no_op_callback
        # Called when the owner has finished with the pool. Code that replaces this callback must eventually
        # close the pool.
        self.on_released: Callable[[float], None] = self.close
        self._host = host
        self._tuning = tuning
        self._trace = DownloadTraceWriter(host, now)
        self._circuits = circuits
        self._downlink = downlink
        self._directory_client = directory_client
        self._uri = uri
        self._owner = owner
        self._secret = host.random.randbytes(32)
        self._refresh_holdings_at = self._weighed_at = now
        self.dialler = Dialler(
            host,
            circuits,
            directory_client,
            uri,
            now,
            spares=CircuitPool(host, circuits) if circuit_pool is None else circuit_pool,
            multipath=self.multipath,
            connections=self.connections,
            hello_for=self._hello_for,
            on_answered=self._on_answered,
        )

    @property
    def peers(self) -> list[PeerState]:
        return [
            peer
            for peer in self.dialler.queue.peers.values()
            if any(not c.is_benched for c in peer.connections)
        ]

    def ignore_own_key(self, key: bytes) -> None:
        """Stops the pool from connecting to this node's own seeder, whose descriptor lookups also return."""
        self.dialler.queue.own_key = key

    def allows_redundant_requests(self, now: float) -> bool:
        """Whether to send redundant requests, which save a round trip but waste bandwidth on busy relays."""
        return self.multipath.relays_have_room and not self._is_backing_off(now)

    def finds_relays_full(self, now: float) -> bool:
        """Whether the relays are known to be the limit, and not a seeder's uplink or an outage just past."""
        is_evident = any(c.has_measured_rate and not c.peer.is_uplink_full(now) for c in self.connections)
        return (is_evident and not self.multipath.relays_have_room) or self._is_backing_off(now)

    def wait_reason(self, now: float, advice_without_seeders: str = "") -> WaitReason:
        """Returns the most likely reason why no data is arriving, for display to the user."""
        if self._directory_client.is_offline and (cause := self._directory_client.wait_reason):
            return WaitReason("blocked", cause)
        if self._directory_client.current is None:
            cause = self._directory_client.wait_reason or "asking the directories"
            return WaitReason("relay list", cause, self._directory_client.next_request_in_s(now))
        if self._directory_client.is_ipv4_silent and (cause := self._directory_client.wait_reason):
            return WaitReason("busy", cause)
        if cause := self._circuits.paths.wait_reason():
            return WaitReason("busy", cause)
        if self._circuits.budget.is_backing_off(now):
            cause = "relays are busy or do not answer, so new circuits are tried more slowly for now"
            return WaitReason("busy", cause, self._circuits.build_delay_s(now))
        if not self.dialler.queue.peers:
            cause = self.lookup.wait_reason + advice_without_seeders * self.lookup.answered
            return WaitReason("lookup", cause, self.lookup.poll_interval_s)
        if not self.connections:
            own_guards, known = self._circuits.seed_guards, self.dialler.queue.peers.values()
            if own_guards and own_guards.download_waits and any(peer.descriptor.public for peer in known):
                return WaitReason(
                    "meeting", own_guards.download_wait_reason, MAX_BACKOFF_WITHOUT_CONNECTIONS_S
                )
            cause = f"no seeder has answered yet ({len(self.dialler.queue.peers)} found)"
            cause += ": they may be offline, or their own relays may be busy"
            return WaitReason("meeting", cause + advice_without_seeders, MAX_BACKOFF_WITHOUT_CONNECTIONS_S)
        cause = "no seeder that we can reach is sending the missing pieces"
        return WaitReason("transfer", cause, self.dialler.lookup.poll_interval_s)

    def is_limited_at_an_end(self, now: float) -> bool:
        """Whether the user's own downlink is full, or the uplink of every peer that is sending."""
        sending = [each.peer.is_uplink_full(now) for each in self.connections if each.outstanding]
        return bool(sending) and (all(sending) or bool(self._downlink and self._downlink.is_bottleneck))

    def set_ration(self, ration: int | None, now: float) -> None:
        """Fixes the number of connections while the guards have a line. For zero, see `wind_down`."""
        self.multipath.set_ration(ration)
        self.dialler.on_rationed(now)

    def wind_down(self, now: float) -> None:
        """Replaces `adjust_connections` during a wait, and closes each connection once it has delivered."""
        for connection in list(self.connections):
            self._signal(connection, ConnectionSignal.SURPLUS, now)
            self._signal(connection, connection.classify_health(0, now), now)
            if connection.state is ConnectionState.CLOSED and not connection.delivered:
                connection.peer.on_turned_away()
        self.dialler.rest(now)

    def adjust_connections(self, chunks_left: int, now: float) -> None:
        self._bench.review(self.dialler.progress.is_flowing(now), now)
        self._observe(now)
        self._end_trials(now)
        backing_off = self._is_backing_off(now)
        self.multipath.update_connection_target(self._established(now), chunks_left, backing_off, now)
        self._weigh(now)
        self._trace.log_controller_state(self.multipath, self.connections, chunks_left, backing_off, now)
        for connection in self._surplus(now):
            self._signal(connection, ConnectionSignal.SURPLUS, now)
        self._refresh_holdings(now)
        self.dialler.lookup.wants_more_seeders = self._all_idle()
        self.dialler.review(chunks_left > 0, now)

    def on_verified(self) -> None:
        """Records that the chunks received lately were real progress."""
        self.dialler.progress.on_verified(self._host.now)

    def maintain_while_idle(self, now: float) -> None:
        """Replaces `adjust_connections` while no pieces are wanted, and only closes dead connections."""
        for connection in list(self.connections):
            # The idle time is reset, so that no connection counts as idle when pieces are wanted again.
            connection.had_work_at = now
            self._signal(connection, connection.classify_health(0, now), now)
        self.dialler.rest(now)

    def change_owner(self, owner: ConnectionPoolOwner, now: float) -> None:
        self._owner, self.multipath.background = owner, False
        self.set_ration(None, now)
        self.maintain_while_idle(now)

    @property
    def lookup(self) -> SeederLookup:
        return self.dialler.lookup

    def drop_connection(self, connection: DownloadConnection, now: float) -> None:
        self._signal(connection, ConnectionSignal.DEAD, now)

    def ban(self, peer: PeerState, now: float) -> None:
        if not peer.banned:
            peer.ban()
            self._host.drops["lying seeder"] += 1
            for connection in list(peer.connections):
                self.drop_connection(connection, now)

    def close(self, now: float) -> None:
        self.dialler.close(now)
        for connection in self.connections:
            connection.close(now)
        self.connections.clear()

    def _is_backing_off(self, now: float) -> bool:
        return self.multipath.ration is not None or self._circuits.budget.is_backing_off(now)

    def _in_state(self, state: ConnectionState) -> list[DownloadConnection]:
        return [connection for connection in self.connections if connection.state is state]

    def _established(self, now: float) -> list[DownloadConnection]:
        """Returns the connections that count towards the pool's size."""
        active = self._in_state(ConnectionState.ACTIVE)
        return [each for each in active if not each.is_on_probation(now)]

    def _observe(self, now: float) -> None:
        """Measures every connection, and updates each connection's state according to its health."""
        for connection in self.connections:
            connection.update_rate_estimate(now)
        measured = [each for each in self.connections if each.has_measured_rate and not self.multipath.fixed]
        best = max(measured, key=lambda connection: connection.rate, default=None)
        for connection in list(self.connections):
            min_rate = 0.0
            if best:  # A connection is not degraded for being slow by as much as it gives way.
                lightness = min(1, connection.weight.felt / best.weight.felt)
                min_rate = self._tuning.degraded_rate_fraction * best.rate * lightness
            self._signal(connection, connection.classify_health(min_rate, now), now)

    def _weigh(self, now: float) -> None:
        elapsed_s, self._weighed_at = now - self._weighed_at, now
        for connection in self.connections:
            connection.weight.follow(connection.delivered, elapsed_s)
        rates = {
            each.weight: each.rate_when_heard for each in self._established(now) if each.has_measured_rate
        }
        share_out(self.multipath.mean_weight, rates, elapsed_s)
        for connection in self.connections:
            connection.exchange_notes()

    def _end_trials(self, now: float) -> None:
        for trial in [each for each in self.connections if each.is_on_trial and now >= each.kept_until]:
            is_judged = trial.measured_for > PROBATION_MEASURED_S or trial.state is ConnectionState.IDLE
            if is_judged or now >= trial.opened_at + MAX_PROBATION_S:
                trial.is_on_trial = False
                # With a fixed number there is no surplus to close, so a slow peer must give its place back.
                if self.multipath.fixed and self._is_outclassed(trial, now):
                    self.drop_connection(trial, now)

    def _is_outclassed(self, trial: DownloadConnection, now: float) -> bool:
        others = (peer for peer in self.dialler.queue.invitable(False, now) if peer is not trial.peer)
        best = max((peer.last_rate or 0 for peer in others if not peer.failures), default=0)
        return trial.rate * (trial.state is ConnectionState.ACTIVE) < MIN_RATE_FRACTION_TO_STAY * best

    def _surplus(self, now: float) -> list[DownloadConnection]:
        """Returns the connections that the download should close or drain."""
        active, idle = self._established(now), self._in_state(ConnectionState.IDLE)
        surplus = []
        if len(active) >= max(1, self.multipath.size - 1):
            # Suspect connections are closed once enough active connections have replaced them.
            surplus += self._in_state(ConnectionState.SUSPECT)
        invitable = self.dialler.queue.invitable(False, now)
        if worst := self.multipath.connection_to_drop(active, bool(invitable), now):
            surplus.append(worst)
        longest_idle = min(idle, key=lambda connection: connection.had_work_at, default=None)
        if (
            longest_idle
            and self._has_idled_too_long(longest_idle, now)
            and any(not p.connections for p in invitable)
        ):
            longest_idle.peer.on_evicted_as_idle(now)
            surplus.append(longest_idle)
        # A stalled download opens far more connections than its target size. The excess connections that have
        # delivered nothing are closed.
        excess = len(self.connections) - len(surplus) - self.multipath.size - MAX_IDLE_CONNECTIONS
        useless = [
            connection
            for connection in self.connections
            if not (connection.delivered or connection.is_benched)
            and now > connection.opened_at + TRIED_IN_VAIN_AFTER_S
        ]
        return surplus + useless[: max(0, excess)]

    def _has_idled_too_long(self, idle: DownloadConnection, now: float) -> bool:
        return not idle.asked and now > idle.had_work_at + self._tuning.max_idle_time_s

    def _signal(self, connection: DownloadConnection, signal: ConnectionSignal, now: float) -> None:
        if not connection.apply_signal(signal, now):
            return
        self._trace.log_state_transition(connection, signal, now)
        if signal is ConnectionSignal.DEGRADED:
            self._penalise_path(connection, now)
            _pass_on_rate(connection, now)
            # Invitations that went over this connection would otherwise be repeated only after seconds.
            while connection.carried_invitations:
                connection.carried_invitations.pop().resend_via_intro_points(now)
        if connection.state is ConnectionState.IDLE:
            connection.peer.on_no_wanted_pieces(now)
        if connection.state is ConnectionState.CLOSED:
            self._remove(connection, now)

    def _remove(self, connection: DownloadConnection, now: float) -> None:
        connection.close(now)
        self.connections.remove(connection)
        connection.peer.on_disconnected(connection, now)
        self._owner.on_lost(connection, now)

    def _penalise_path(self, bad: DownloadConnection, now: float) -> None:
        """Lowers the weights of a degraded connection's relays, unless a healthy connection uses them."""
        sound = [
            connection
            for connection in self.connections
            if connection.rate > 2 * bad.rate and connection.silence_ratio(now) < 0.5
        ]
        guard = bad.circuit.path[0]
        other_guards = [each.circuit.path[0] for each in self.connections if each.circuit.path[0] != guard]
        for relay in bad.circuit.suspect_hops(now):
            # A relay that is the guard of another connection is judged only by the connections that start at
            # it.
            if relay in other_guards or any(relay in connection.circuit.path for connection in sound):
                continue
            self._circuits.paths.penalise_relay(relay, now)
            # The guard is penalised twice, because it is suspected only if the user's own link to it also
            # shows trouble, which is stronger evidence.
            if relay is guard:
                self._circuits.paths.penalise_relay(relay, now)
                self.dialler.spares.close_spares_through(relay, now)

    def _refresh_holdings(self, now: float) -> None:
        if not self._all_idle():
            self._refresh_holdings_at = now + HOLDINGS_REFRESH_INTERVAL_S
        elif now >= self._refresh_holdings_at:
            self._refresh_holdings_at = now + HOLDINGS_REFRESH_INTERVAL_S
            for connection in self.connections:
                if connection.watching:
                    connection.subscribe_to_holdings(now)

    def _all_idle(self) -> bool:
        return all(each.state is ConnectionState.IDLE for each in self.connections)

    def _hello_for(self, call: Call, rtt: float, now: float) -> bytes:
        peer, least_rate = call.peer, MIN_TRIAL_FAIR_RATE * call.is_trial
        # The seeder sends at the hinted rate until it hears back, and full relays would drop the excess.
        headroom = 1 if self.finds_relays_full(now) else 2
        return DownloaderHello(
            token=derive_key(self._secret, peer.descriptor.key, messages.DOWNLOAD_TOKEN_SIZE),
            fair_rate=messages.round_up_rate(max(least_rate, headroom * self.multipath.typical_rate)),
            rtt=rtt,
            watch=not peer.connections and not peer.invitations,
            wants_manifest=self._owner.wants_manifest() and not self._is_enclosed(peer),
            seeds=self.seeds,
            share=self._owner.first_piece_request(peer, now),
            wants_voucher=self.check_voucher is not None,
        ).encode()

    def _is_enclosed(self, peer: PeerState) -> bool:
        """Whether the peer's greeting will contain the manifest without being asked for it."""
        return peer.descriptor.complete and self._uri.manifest_size < messages.GREETING_SIZE

    def _on_answered(self, call: Call, established: Connection, now: float) -> None:
        peer = call.peer
        try:
            has = messages.read_seeder_greeting(established.greeting)
        except Malformed:
            self.ban(peer, now)
        check = self.check_voucher
        if check and not (
            peer.connections or check(peer.descriptor.key, messages.read_voucher(established.greeting))
        ):
            peer.ban()
        if peer.banned:
            established.circuit.close(now)
            return
        connection = DownloadConnection(
            self._host,
            peer,
            established,
            now,
            on_message=self._on_message,
            on_close=self.drop_connection,
            downlink=self._downlink,
            slow_start=call.is_trial or not self.multipath.has_measured,
        )
        connection.is_on_trial = call.is_trial
        connection.receiver.is_background = lambda: self.multipath.background
        if self.multipath.fixed and len(self.connections) >= self.multipath.size:
            if (
                call.during_stall or self._bench
            ):  # The many peers that a stall brings must not cut each other off.
                self._bench.add(connection)
            else:
                self.drop_connection(
                    min(self.connections, key=lambda c: (c.is_on_probation(now), c.rate)), now
                )
        peer.on_connected(connection, has, now)
        self.connections.append(connection)
        self._trace.log_connection_opened(connection, now)
        self._owner.on_open(connection, messages.read_enclosed_manifest(established.greeting, self._uri), now)
        self._owner.on_holdings(connection, now)

    def _on_news(self, connection: DownloadConnection, message: bytes, now: float) -> None:
        if message[0] == messages.SeederMessage.REMARK and self.check_voucher:
            self.on_remark(connection, message[1:])
            return
        if not connection.peer.admit_holdings_message(now):
            self._host.drops["too much news"] += 1
            self.drop_connection(connection, now)
            return
        try:
            parcels = messages.read_bitset(Reader(message[1:]))
        except Malformed:
            self._host.drops["malformed news"] += 1
            return
        connection.peer.on_holdings_message(message[0], parcels, now)
        self._owner.on_holdings(connection, now)


def _pass_on_rate(failing: DownloadConnection, now: float) -> None:
    """Shares a failing connection's rate among the other connections to a peer whose uplink is full.

    They then request more at once, instead of a round trip later when the gain has been measured.
    """
    if failing.peer.is_uplink_full(now):
        siblings = (each for each in failing.peer.connections if each is not failing)
        heirs = [
            each
            for each in siblings
            if each.classify_health(0, now) in (ConnectionSignal.HEALTHY, ConnectionSignal.NO_WORK)
        ]
        for heir in heirs:
            heir.inherit_rate(failing.usual_rate / len(heirs))
