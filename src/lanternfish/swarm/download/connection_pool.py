"""The connections of one download. This module opens them, and is the only module that closes them.

`multipath` decides how many connections there should be, and `peer_ranking` decides to which peers.
`connection_state` defines their states.
"""

import math
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Protocol

from lanternfish.crypto import derive_key
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, CircuitManager
from lanternfish.rendezvous import Connection, SeederDescriptor
from lanternfish.rendezvous.client import CircuitPool, IntroductionBatcher, RendezvousCircuit, SeederLookup
from lanternfish.swarm import messages
from lanternfish.swarm.download.connection import (
    MAX_BACKOFF_WITHOUT_CONNECTIONS_S,
    DownloadConnection,
    PeerState,
)
from lanternfish.swarm.download.connection_state import ConnectionSignal, ConnectionState
from lanternfish.swarm.download.fixed_size import FixedSizePlaces
from lanternfish.swarm.download.multipath import MultipathController
from lanternfish.swarm.download.peer_list import PeerList
from lanternfish.swarm.download.peer_ranking import rank_peers
from lanternfish.swarm.download.peer_turns import MIN_TURN_FAIR_RATE, PROBATION_S, PeerTurns
from lanternfish.swarm.download.stall_recovery import PEER_TRIAL_TIMEOUT_S, StallRecovery
from lanternfish.swarm.download.trace import DownloadTraceWriter
from lanternfish.swarm.download.tuning import DEFAULT_MULTIPATH_PARAMETERS, MultipathParameters
from lanternfish.swarm.messages import DownloaderHello, DownloaderMessage, FirstPieceShare, SeederMessage
from lanternfish.swarm.packed_parcel import PLAIN
from lanternfish.swarm.wait import WaitReason
from lanternfish.transport import DownlinkAllocator
from lanternfish.wire import Malformed, Reader

MAX_PENDING_INVITATIONS = 16

# Up to this many idle connections may be kept in addition to the pool's size, because they cost almost
# nothing.
MAX_IDLE_CONNECTIONS = 8

# After this many failed invitations, a peer's descriptor is presumed outdated, and any other descriptor of
# that peer is accepted.
FAILURES_BEFORE_DESCRIPTOR_REFRESH = 4

# While every connection is idle, peers are asked for their lists of pieces again at this interval. HAVE and
# LACK messages can be reordered, which could otherwise leave the download believing for ever that a peer
# lacks a piece.
HOLDINGS_REFRESH_INTERVAL_S = 15.0

# The enum member is converted once here, because looking it up for every chunk would be slow.
_CHUNK = int(SeederMessage.CHUNK)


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


class ConnectionPool:
    """Finds one collection's seeders, and keeps as many connections as `MultipathController` asks for."""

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
        self.seeds = False  # Whether the downloader will seed the pieces that this pool fetches.
        # Called when the owner has finished with the pool. Code that replaces this callback must eventually
        # close the pool.
        self.on_released: Callable[[float], None] = self.close
        self._places = FixedSizePlaces() if size else None
        self._searched_at = -math.inf  # When the last search during a stall ended, or infinity during one.
        self._host = host
        self._tuning = tuning
        self._trace = DownloadTraceWriter(host, now)
        self._circuits = circuits
        self._downlink = downlink
        self._directory_client = directory_client
        self._uri = uri
        self._owner = owner
        self._secret = host.random.randbytes(32)
        self._invited: dict[RendezvousCircuit, PeerState] = {}
        self._invited_for_turn: set[RendezvousCircuit] = set()  # These are in `_invited` too.
        self._refresh_holdings_at = now
        self._invite_soon = host.timer(self._invite)
        self._circuit_pool = CircuitPool(host, circuits) if circuit_pool is None else circuit_pool
        self._circuit_pool.on_ready = self._invite
        self._circuit_pool.on_failed = self._on_unanswered
        self._stall_recovery = StallRecovery(
            host, circuits, now, invite=self._send_invitation, on_unanswered=self._on_unanswered
        )
        self._turns = PeerTurns(
            host, circuits, now, invite=self._invite_for_turn, on_unanswered=self._on_unanswered
        )
        self._finder = SeederLookup(host, circuits, directory_client, uri, now, self._on_descriptor)
        # Only the first introductions reuse the lookup circuits. Later ones use new middle relays, so that
        # colluding seeders cannot recognise the download.
        self._introducers = IntroductionBatcher(
            host, circuits, lambda: [] if self.connections else self._finder.circuit_paths()
        )
        self._peer_list = PeerList(self._finder.forget_signer)

    @property
    def peers(self) -> list[PeerState]:
        return [peer for peer in self._peer_list.peers.values() if peer.connections]

    def ignore_own_key(self, key: bytes) -> None:
        """Stops the pool from connecting to this node's own seeder, whose descriptor lookups also return."""
        self._peer_list.own_key = key

    def allows_redundant_requests(self, now: float) -> bool:
        """Whether to send redundant requests, which save a round trip but waste bandwidth on busy relays."""
        return self.multipath.relays_have_room and not self._circuits.budget.is_backing_off(now)

    def wait_reason(self, now: float) -> WaitReason:
        """Returns the most likely reason why no data is arriving, for display to the user."""
        if self._directory_client.is_offline and (cause := self._directory_client.wait_reason):
            return WaitReason("blocked", cause)
        if self._directory_client.current is None:
            cause = self._directory_client.wait_reason or "asking the directories"
            return WaitReason("relay list", cause, self._directory_client.next_request_in_s(now))
        if self._directory_client.is_ipv4_silent and (cause := self._directory_client.wait_reason):
            return WaitReason("busy", cause)
        if self._circuits.budget.is_backing_off(now):
            cause = "relays are busy or do not answer, so new circuits are tried more slowly for now"
            return WaitReason("busy", cause, self._circuits.build_delay_s(now))
        if not self._peer_list.peers:
            return WaitReason("lookup", self._finder.wait_reason, self._finder.poll_interval_s)
        if not self.connections:
            own_guards, known = self._circuits.seed_guards, self._peer_list.peers.values()
            if own_guards and own_guards.download_waits and any(peer.descriptor.public for peer in known):
                return WaitReason(
                    "meeting", own_guards.download_wait_reason, MAX_BACKOFF_WITHOUT_CONNECTIONS_S
                )
            cause = f"none of {len(self._peer_list.peers)} known seeders has answered yet"
            return WaitReason("meeting", cause, MAX_BACKOFF_WITHOUT_CONNECTIONS_S)
        cause = "no seeder that we can reach is sending the missing pieces"
        return WaitReason("transfer", cause, self._finder.poll_interval_s)

    def adjust_connections(self, chunks_left: int, now: float) -> None:
        self._observe(now)
        for connection in self._places.end_probations(self.connections, now) if self._places else ():
            self.drop_connection(connection, now)
        backing_off = self._circuits.budget.is_backing_off(now)
        self.multipath.update_connection_target(self._established(now), chunks_left, backing_off, now)
        self._trace.log_controller_state(self.multipath, self.connections, chunks_left, backing_off, now)
        for connection in self._surplus(now):
            self._signal(connection, ConnectionSignal.SURPLUS, now)
        if backing_off:
            self._withdraw_surplus_invitations(now)
        late = self._late_invitations(now)
        for peer in self._peer_list.peers.values():
            peer.set_overdue_invitations(late.count(peer))
        self._refresh_holdings(now)
        self._stall_recovery.check_for_stall(self._peer_list.peers.values(), self.connections, now)
        if self._stall_recovery.searching:
            self._searched_at = math.inf
        else:
            self._searched_at = min(self._searched_at, now)
        self._finder.flood_alarm_raised = self._stall_recovery.alarmed
        self._invite(now)
        if chunks_left and self._allows_turn(now):
            self._turns.give_turn_if_due(self._peer_list.peers.values(), now)

    def on_verified(self) -> None:
        """Records that the chunks received lately were real progress."""
        self._stall_recovery.on_verified()

    def maintain_while_idle(self, now: float) -> None:
        """Replaces `adjust_connections` while no pieces are wanted, and only closes dead connections."""
        for connection in list(self.connections):
            # The idle time is reset, so that no connection counts as idle when pieces are wanted again.
            connection.had_work_at = now
            self._signal(connection, connection.classify_health(0, now), now)
        self._stall_recovery.reset_while_idle(now)
        self._finder.flood_alarm_raised = False
        self._finder.wants_more_seeders = False

    def change_owner(self, owner: ConnectionPoolOwner, now: float) -> None:
        self._owner = owner
        self.maintain_while_idle(now)

    @property
    def lookup(self) -> SeederLookup:
        return self._finder

    def drop_connection(self, connection: DownloadConnection, now: float) -> None:
        self._signal(connection, ConnectionSignal.DEAD, now)

    def ban(self, peer: PeerState, now: float) -> None:
        if not peer.banned:
            peer.ban()
            self._host.drops["lying seeder"] += 1
            for connection in list(peer.connections):
                self.drop_connection(connection, now)

    def close(self, now: float) -> None:
        self._invite_soon.cancel()
        self._finder.close(now)
        self._circuit_pool.close(now)
        self._stall_recovery.close(now)
        self._turns.close(now)
        for rendezvous in self._invited:
            rendezvous.close(now)
        for connection in self.connections:
            connection.close(now)
        self.connections, self._invited = [], {}

    def _on_descriptor(self, descriptor: SeederDescriptor, now: float) -> None:
        """Adds a peer that a lookup found.

        Invitations wait until the lookup's whole answer has been handled.
        """
        if not self.connections:
            self._invite_soon.set(now)
        peer = self._peer_list.add_from_descriptor(descriptor, now)
        for rendezvous in [rendezvous for rendezvous, invited in self._invited.items() if invited is peer]:
            rendezvous.update_descriptor(descriptor, now)

    def _allows_turn(self, now: float) -> bool:
        """Whether a turn may begin. In a pool of a fixed size, it must wait until the last one has ended."""
        sent_after = now - self._tuning.invitation_late_after_s
        is_inviting = any(each.invited_at > sent_after for each in self._invited_for_turn)
        return not self._places or (self._places.allows_turn(now) and not is_inviting)

    def _in_state(self, state: ConnectionState) -> list[DownloadConnection]:
        return [connection for connection in self.connections if connection.state is state]

    def _established(self, now: float) -> list[DownloadConnection]:
        """Returns the connections that count towards the pool's size."""
        active = self._in_state(ConnectionState.ACTIVE)
        return [each for each in active if now >= each.probation_until]

    def _observe(self, now: float) -> None:
        """Measures every connection, and updates each connection's state according to its health."""
        for connection in self.connections:
            connection.update_rate_estimate(now)
        best = max(
            (connection.rate for connection in self.connections if connection.has_measured_rate), default=0
        )
        min_rate = 0 if self.multipath.fixed else self._tuning.degraded_rate_fraction * best
        for connection in list(self.connections):
            self._signal(connection, connection.classify_health(min_rate, now), now)

    def _surplus(self, now: float) -> list[DownloadConnection]:
        """Returns the connections that the download should close or drain."""
        active, idle = self._established(now), self._in_state(ConnectionState.IDLE)
        surplus = []
        if len(active) >= max(1, self.multipath.size - 1):
            # Suspect connections are closed once enough active connections have replaced them.
            surplus += self._in_state(ConnectionState.SUSPECT)
        if worst := self.multipath.connection_to_drop(active, bool(self._candidates(now)), now):
            surplus.append(worst)
        best = max(self.connections, key=lambda connection: connection.delivered, default=None)
        if self._stall_recovery.searching and best and best.delivered:
            # The peers that a search tries count as active, with guessed rates, before they send anything.
            surplus = [connection for connection in surplus if connection is not best]
        longest_idle = min(idle, key=lambda connection: connection.had_work_at, default=None)
        if longest_idle and self._should_evict_idle(longest_idle, now):
            longest_idle.peer.on_evicted_as_idle(now)
            surplus.append(longest_idle)
        # A stalled download opens far more connections than its target size. The excess connections that have
        # delivered nothing are closed.
        excess = len(self.connections) - len(surplus) - self.multipath.size - MAX_IDLE_CONNECTIONS
        useless = [
            connection
            for connection in self.connections
            if not connection.delivered and now > connection.opened_at + PEER_TRIAL_TIMEOUT_S
        ]
        return surplus + useless[: max(0, excess)]

    def _should_evict_idle(self, idle: DownloadConnection, now: float) -> bool:
        if self.multipath.fixed or idle.asked or now <= idle.had_work_at + self._tuning.max_idle_time_s:
            return False
        return any(not peer.connections for peer in self._peer_list.invitable_peers(False, now))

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

    def _withdraw_surplus_invitations(self, now: float) -> None:
        """Cancels surplus invitations.

        While relays are refusing circuits, surplus invitations would compete with the necessary ones.
        """
        for rendezvous, peer in reversed(list(self._invited.items())):
            is_needed = rendezvous.is_invitation_delivered or rendezvous in self._invited_for_turn
            if self._vacancies(now) < 0 and not is_needed:
                rendezvous.close(now)
                del self._invited[rendezvous]
                peer.on_invitation_withdrawn()

    def _late_invitations(self, now: float) -> list[PeerState]:
        """Returns the peer of each overdue invitation. Such an invitation may still succeed."""
        sent_before = now - self._tuning.invitation_late_after_s
        return [
            peer
            for rendezvous, peer in self._invited.items()
            if rendezvous.invited_at < sent_before and rendezvous not in self._invited_for_turn
        ]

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
                self._circuit_pool.close_spares_through(relay, now)

    def _refresh_holdings(self, now: float) -> None:
        if not self._all_idle():
            self._refresh_holdings_at = now + HOLDINGS_REFRESH_INTERVAL_S
        elif now >= self._refresh_holdings_at:
            self._refresh_holdings_at = now + HOLDINGS_REFRESH_INTERVAL_S
            for connection in self.connections:
                if connection.watching:
                    connection.subscribe_to_holdings(now)

    def _all_idle(self) -> bool:
        return all(connection.state is ConnectionState.IDLE for connection in self.connections)

    def _vacancies(self, now: float) -> int:
        """Returns how many more invitations to send.

        Only active connections and invitations that are not overdue count towards the pool's size.
        """
        size = self.multipath.size
        active = self._in_state(ConnectionState.ACTIVE)
        extra = 0 if self._places else sum(now < each.probation_until for each in active)
        vacancies = size + extra + len(self._invited_for_turn) - len(self.connections) - len(self._invited)
        if self.multipath.fixed or self._circuits.budget.is_backing_off(now):
            return vacancies
        states = Counter(connection.state for connection in self.connections)
        leaving = (
            len(self._late_invitations(now))
            + states[ConnectionState.SUSPECT]
            + states[ConnectionState.DRAINING]
        )
        return vacancies + min(states[ConnectionState.IDLE], MAX_IDLE_CONNECTIONS) + min(leaving, size)

    def _in_use(self) -> list[Circuit]:
        lasting = [connection.circuit for connection in self.connections if connection.takes_requests]
        return lasting + [rendezvous.circuit for rendezvous in self._invited]

    def _candidates(self, now: float) -> list[PeerState]:
        stranded = not self.connections and not self._circuits.budget.is_backing_off(now)
        ranked = rank_peers(self._peer_list.peers.values(), stranded, self.multipath, self._host.random, now)
        owed_to = self._places.owed_to if self._places else None
        return sorted(ranked, key=lambda peer: peer is not owed_to)

    def _invite(self, now: float) -> None:
        if self._directory_client.current is None:
            return
        spares = self._circuit_pool
        while self._vacancies(now) > 0 and len(self._invited) < MAX_PENDING_INVITATIONS and len(spares):
            reachable = (
                peer for peer in self._candidates(now) if spares.spares_suitable_for(peer.descriptor, now)
            )
            peer = next(reachable, None)
            if not (peer and (rendezvous := spares.take_best_spare(peer.descriptor, self._in_use(), now))):
                break
            self._send_invitation(rendezvous, peer, now)
        self._replenish_circuit_pool(now)

    def _replenish_circuit_pool(self, now: float) -> None:
        known = [peer for peer in self._peer_list.peers.values() if not peer.banned]
        vacancies = max(0, self._vacancies(now))
        wanted = min(self.multipath.size // self._tuning.connections_per_spare, self._tuning.max_spares)
        if self._candidates(now) or not (known or self._circuits.budget.is_backing_off(now)):
            wanted += min(vacancies, MAX_PENDING_INVITATIONS)
        # A public seeder needs a rendezvous point on the seed side. Such a rendezvous point also suits a
        # hidden seeder.
        public = any(peer.descriptor.public for peer in known)
        for_public = wanted * public if known else wanted // 2
        for_hidden, own_guards = wanted - for_public, self._circuits.seed_guards
        if own_guards and own_guards.download_waits and any(not peer.descriptor.public for peer in known):
            # There is no such rendezvous point for now. One attempt is enough to notice when there is.
            for_public, for_hidden = min(1, for_public), wanted
        self._circuit_pool.replenish(for_public, for_hidden, now)
        self._finder.wants_more_seeders = self._all_idle()
        self._finder.congested = self.multipath.is_congested

    def _invite_for_turn(self, rendezvous: RendezvousCircuit, peer: PeerState, now: float) -> None:
        self._invited_for_turn.add(rendezvous)
        self._send_invitation(rendezvous, peer, now)

    def _send_invitation(self, rendezvous: RendezvousCircuit, peer: PeerState, now: float) -> None:
        least_rate = MIN_TURN_FAIR_RATE * (rendezvous in self._invited_for_turn)
        hello = DownloaderHello(
            token=derive_key(self._secret, peer.descriptor.key, messages.DOWNLOAD_TOKEN_SIZE),
            fair_rate=messages.round_up_rate(max(least_rate, 2 * self.multipath.typical_rate)),
            rtt=rendezvous.circuit.rtt,
            watch=not peer.connections and not peer.invitations,
            wants_manifest=self._owner.wants_manifest() and not self._is_enclosed(peer),
            seeds=self.seeds,
            share=self._owner.first_piece_request(peer, now),
        )
        # Sending the invitation over an open connection avoids building a circuit to one of the peer's
        # introduction points.
        carriers = [each for each in peer.connections if each.can_carry_invitation(now) and not peer.failures]
        carrier = max(
            carriers, key=lambda each: (each.state is not ConnectionState.SUSPECT, each.rate), default=None
        )
        via = partial(self._introduce, carrier) if carrier else None
        peer.on_invited(now)
        if self._places and peer is self._places.owed_to:
            self._places.owed_to = None
        self._stall_recovery.record_peer_trial(peer, now)
        self._invited[rendezvous] = peer
        on_open = partial(self._on_open, rendezvous)
        rendezvous.invite(
            peer.descriptor,
            self._uri,
            hello.encode(),
            now,
            via=via,
            introducers=self._introducers,
            clock_error_s=self._finder.clock_error_for_s(peer.descriptor.key, now),
            on_open=on_open,
        )
        if via and any(connection.state is ConnectionState.SUSPECT for connection in peer.connections):
            rendezvous.resend_via_intro_points(now)
        elif carrier:
            pending = [each for each in carrier.carried_invitations if each.is_invitation_pending]
            carrier.carried_invitations = [*pending, rendezvous]

    def _is_enclosed(self, peer: PeerState) -> bool:
        """Whether the peer's greeting will contain the manifest without being asked for it."""
        return peer.descriptor.complete and self._uri.manifest_size < messages.GREETING_SIZE

    def _introduce(self, connection: DownloadConnection, introduction: bytes, now: float) -> None:
        if connection in self.connections:
            connection.send_message(DownloaderMessage.INTRODUCE, now, introduction, urgent=True)

    def _on_unanswered(self, rendezvous: RendezvousCircuit, now: float) -> None:
        self._invited_for_turn.discard(rendezvous)
        if peer := self._invited.pop(rendezvous, None):
            peer.on_invitation_timeout(now)
            # The descriptor is kept if busy relays refused the introduction, because waiting will help and
            # another lookup will not.
            was_refused = self._circuits.budget.is_backing_off(now) and not rendezvous.is_invitation_delivered
            if peer.failures >= FAILURES_BEFORE_DESCRIPTOR_REFRESH and not was_refused:
                self._finder.forget_signer(peer.descriptor.key)

    def _on_open(self, rendezvous: RendezvousCircuit, established: Connection, now: float) -> None:
        peer = self._invited.pop(rendezvous)
        is_turn = rendezvous in self._invited_for_turn
        self._invited_for_turn.discard(rendezvous)
        peer.on_invitation_answered(now)
        try:
            has = messages.read_seeder_greeting(established.greeting)
        except Malformed:
            self.ban(peer, now)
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
            slow_start=is_turn or not self.multipath.has_measured,
        )
        connection.probation_until += PROBATION_S * is_turn
        # A stalled download tries many peers at once, which must not cut each other off.
        places = None if rendezvous.invited_at <= self._searched_at else self._places
        if places and (leaver := places.make_way(connection, self.connections, self.multipath.size, now)):
            self.drop_connection(leaver, now)
        peer.on_connected(connection, has, now)
        self.connections.append(connection)
        self._trace.log_connection_opened(connection, now)
        self._owner.on_open(connection, messages.read_enclosed_manifest(established.greeting, self._uri), now)
        self._owner.on_holdings(connection, now)

    def _on_message(self, connection: DownloadConnection, message: bytes, now: float) -> None:
        if message[0] == _CHUNK:
            number = message[1] << 16 | message[2] << 8 | message[3]
            self._owner.on_chunk(connection, number, message[4], message[5:], PLAIN, now)
            return
        if message[0] == SeederMessage.PACKED:
            self._owner.on_chunk(connection, *messages.read_packed_chunk(message), now)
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
