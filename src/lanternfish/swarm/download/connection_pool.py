"""The connections of one download: opens them, watches them, and replaces them.

`multipath` says how many, and with whom.
"""

from functools import partial
from typing import Protocol

from lanternfish.crypto import derive
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, Circuits
from lanternfish.rendezvous import Connection, SeederDescriptor
from lanternfish.rendezvous.client import CircuitPool, Finder, RendezvousCircuit
from lanternfish.swarm import messages
from lanternfish.swarm.download.connection import MAX_REST_WHEN_STRANDED, DownloadConnection, PeerState
from lanternfish.swarm.download.multipath import Multipath
from lanternfish.swarm.download.peer_list import PeerList
from lanternfish.swarm.download.stall_recovery import StallRecovery
from lanternfish.swarm.messages import Down, Hello, Up
from lanternfish.swarm.wait import Wait
from lanternfish.transport import Downlink
from lanternfish.wire import Malformed, Reader

MAX_INVITATIONS = 16

# Rendezvous circuits kept ready: one for every few connections, so none on a crowded network.
CONNECTIONS_PER_SPARE = 3
MAX_SPARES = 2

# Connections to peers that have nothing for us just now cost next to nothing, so they do not count towards
# the size of the connection pool. This many of them may be kept on top of it.
MAX_STARVED = 8
STARVED_TOO_LONG = 12.0  # then it makes way for a peer that we are not connected to

# A connection is given up once it has been silent for this many times what loss would explain.
DEAD_SILENCE = 2.0

# A relay that has slowed to a crawl spoils several connections at once, too many for resampling.
CRAWLING = 0.08  # of the best connection's rate

LATE = 3.5  # for an invitation, of which 95% are answered in 2.1 s

FAILURES_WHEN_OUTDATED = 4  # then any record of the peer's is as likely to work as the one we have

# News of holdings can cross on its way, and leave us believing for good that a peer lacks what we need.
RECOUNT_WHEN_STARVED = 15.0

_CHUNK = int(Down.CHUNK)  # looked up once, not for every chunk


class PoolOwner(Protocol):
    """What a connection pool works for."""

    def wants_manifest(self) -> bool: ...

    def on_enclosure(self, encoded: bytes, now: float) -> None:
        """What may be the whole manifest came with a greeting."""

    def on_chunk(
        self, connection: DownloadConnection, number: int, index: int, chunk: bytes, now: float
    ) -> None: ...

    def on_holdings(self, connection: DownloadConnection, now: float) -> None:
        """The connection is new, or its peer's holdings have changed."""

    def on_lost(self, connection: DownloadConnection, now: float) -> None: ...


class ConnectionPool:
    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        directory_client: DirectoryClient,
        uri: ShareUri,
        owner: PoolOwner,
        now: float,
        circuit_pool: CircuitPool | None = None,
        downlink: Downlink | None = None,
        size: int | None = None,
    ) -> None:
        """With a `size`, it keeps exactly that many connections."""
        self.connections: list[DownloadConnection] = []
        self.multipath = Multipath(host.random, now, size)
        self.seeds = False  # whether what it fetches will be passed on
        self._host = host
        self._circuits = circuits
        self._downlink = downlink
        self._directory_client = directory_client
        self._uri = uri
        self._owner = owner
        self._secret = host.random.randbytes(32)
        self._invited: dict[RendezvousCircuit, PeerState] = {}
        self._recount_at = now
        self._circuit_pool = CircuitPool(host, circuits) if circuit_pool is None else circuit_pool
        self._circuit_pool.on_ready = self._invite
        self._circuit_pool.on_failed = self._on_unanswered
        self._stall_recovery = StallRecovery(
            host,
            circuits,
            now,
            invite=self._send_invitation,
            on_unanswered=self._on_unanswered,
            drop=self.drop,
        )
        self._finder = Finder(host, circuits, directory_client, uri, now, self._on_descriptor)
        self._peer_list = PeerList(self._finder.forget)

    @property
    def peers(self) -> list[PeerState]:
        return [peer for peer in self._peer_list.peers.values() if peer.connections]

    def leave_out(self, key: bytes) -> None:
        """For our own record, which lookups bring like any other."""
        self._peer_list.own_key = key

    def affords_copies(self, now: float) -> bool:
        """Asking twice saves a round trip. That is not worth it where relays' bytes are scarce."""
        return self.multipath.relays_have_room and not self._circuits.budget.strained(now)

    def waiting(self, now: float) -> Wait:
        """For when nothing arrives."""
        if self._directory_client.current is None:
            cause = self._directory_client.waiting or "asking the directories"
            return Wait("relay list", cause, self._directory_client.retry_in(now))
        if self._circuits.budget.strained(now):
            cause = "the network is busy, and relays are asking us to wait our turn"
            return Wait("busy", cause, self._circuits.wait(now))
        if not self._peer_list.peers:
            return Wait("lookup", self._finder.waiting, self._finder.interval)
        if not self.connections:
            cause = f"none of {len(self._peer_list.peers)} known seeders has answered yet"
            return Wait("meeting", cause, MAX_REST_WHEN_STRANDED)
        cause = "no seeder that we can reach is sending the missing pieces"
        return Wait("transfer", cause, self._finder.interval)

    def review(self, chunks_left: int, now: float) -> None:
        self._examine(now)
        working = self._working(now)
        self.multipath.update(working, chunks_left, self._circuits.budget.strained(now), now)
        if worst := self.multipath.to_retire(working, bool(self._candidates(now)), now):
            worst.retire(now)
        self._count_late(now)
        self._tend_starved(now)
        self._stall_recovery.review(
            self._peer_list.peers.values(), self.connections, self.multipath.size, now
        )
        self._finder.alarmed = self._stall_recovery.alarmed
        self._invite(now)

    def drop(self, connection: DownloadConnection, now: float) -> None:
        connection.close(now)
        self.connections.remove(connection)
        connection.peer.disconnected(connection, now)
        self._owner.on_lost(connection, now)

    def ban(self, peer: PeerState, now: float) -> None:
        if not peer.banned:
            peer.ban()
            self._host.drops["lying seeder"] += 1
            for connection in list(peer.connections):
                self.drop(connection, now)

    def close(self, now: float) -> None:
        self._finder.close(now)
        self._circuit_pool.close(now)
        self._stall_recovery.close(now)
        for rendezvous in self._invited:
            rendezvous.close(now)
        for connection in self.connections:
            connection.close(now)
        self.connections, self._invited = [], {}

    def _on_descriptor(self, descriptor: SeederDescriptor, now: float) -> None:
        """A lookup's answer names several peers. The next review invites them, having seen them all."""
        peer = self._peer_list.learn(descriptor)
        for rendezvous in [rendezvous for rendezvous, invited in self._invited.items() if invited is peer]:
            rendezvous.follow(descriptor, now)

    def _examine(self, now: float) -> None:
        """Doubts the connections that ail, and drops those that are dead, finished or replaced."""
        for connection in self.connections:
            connection.measure(now)
        best = max((connection.rate for connection in self.connections if connection.is_measured), default=0)
        for connection in list(self.connections):
            crawling = connection.is_measured and connection.outstanding and connection.rate < CRAWLING * best
            ailing = connection.ailing(now) or bool(crawling and not self.multipath.fixed)
            if ailing and not connection.doubted:
                self._doubt_path(connection, now)
                _pass_on_rate(connection, now)
            connection.doubted = ailing
            replaced = ailing and len(self._working(now)) >= max(1, self.multipath.size - 1)
            if connection.silence(now) > DEAD_SILENCE or connection.has_retired(now) or replaced:
                self.drop(connection, now)

    def _working(self, now: float) -> list[DownloadConnection]:
        """The connections that can be counted on."""
        return [
            connection
            for connection in self.connections
            if not (connection.retires_at or connection.doubted or connection.starved(now))
        ]

    def _count_late(self, now: float) -> None:
        """Such invitations are replaced at once, and may still succeed."""
        late = [peer for rendezvous, peer in self._invited.items() if now > rendezvous.invited_at + LATE]
        for peer in self._peer_list.peers.values():
            peer.count_late(late.count(peer))

    def _doubt_path(self, bad: DownloadConnection, now: float) -> None:
        """The fault may be in the seeder's half. It is not at a relay that carries a sound connection."""
        sound = [
            connection
            for connection in self.connections
            if connection.rate > 2 * bad.rate and connection.silence(now) < 0.5
        ]
        for relay in bad.circuit.suspects(now):
            if not any(relay in connection.circuit.path for connection in sound):
                # A guard is a suspect only if our own link to it shows trouble too.
                for _ in range(2 if relay is bad.circuit.path[0] else 1):
                    self._circuits.paths.doubt(relay, now)
                self._circuit_pool.avoid(relay, now)

    def _tend_starved(self, now: float) -> None:
        idlest = min(self.connections, key=lambda connection: connection.fed_at, default=None)
        if idlest and now > idlest.fed_at + STARVED_TOO_LONG and not idlest.asked:
            others = self._peer_list.available(False, now)
            if not self.multipath.fixed and any(not peer.connections for peer in others):
                idlest.peer.made_way(now)
                self.drop(idlest, now)
        if not all(connection.starved(now) for connection in self.connections):
            self._recount_at = now + RECOUNT_WHEN_STARVED
        elif now >= self._recount_at:
            self._recount_at = now + RECOUNT_WHEN_STARVED
            for connection in self.connections:
                if connection.watching:
                    connection.watch(now)

    def _vacancies(self, now: float) -> int:
        """How many more to invite. Starved and doubtful connections leave their places free."""
        size, held = self.multipath.size, len(self.connections) + len(self._invited)
        if self.multipath.fixed or self._circuits.budget.strained(now):
            return size - held
        starved = sum(connection.starved(now) for connection in self.connections)
        late = sum(now > rendezvous.invited_at + LATE for rendezvous in self._invited)
        doubtful = late + len(self.connections) - len(self._working(now)) - starved
        return size - held + min(starved, MAX_STARVED) + min(doubtful, size)

    def _in_use(self) -> list[Circuit]:
        sound = [connection.circuit for connection in self.connections if not connection.retires_at]
        return sound + [rendezvous.circuit for rendezvous in self._invited]

    def _candidates(self, now: float) -> list[PeerState]:
        stranded = not self.connections and not self._circuits.budget.strained(now)
        return self.multipath.rank(self._peer_list.available(stranded, now), now)

    def _invite(self, now: float) -> None:
        if self._directory_client.current is None:
            return
        spares = self._circuit_pool
        while self._vacancies(now) > 0 and len(self._invited) < MAX_INVITATIONS and len(spares):
            reachable = (peer for peer in self._candidates(now) if spares.suitable(peer.descriptor, now))
            peer = next(reachable, None)
            if not (peer and (rendezvous := spares.take(peer.descriptor, self._in_use(), now))):
                break
            self._send_invitation(rendezvous, peer, now)
        self._restock(now)

    def _restock(self, now: float) -> None:
        known = [peer for peer in self._peer_list.peers.values() if not peer.banned]
        vacancies = max(0, self._vacancies(now))
        wanted = min(self.multipath.size // CONNECTIONS_PER_SPARE, MAX_SPARES)
        if self._candidates(now) or not (known or self._circuits.budget.strained(now)):
            wanted += min(vacancies, MAX_INVITATIONS)
        # A public seeder needs a rendezvous point on its own side, which would suit a hidden one as well.
        public = any(peer.descriptor.public for peer in known)
        for_public = wanted * public if known else wanted // 2
        self._circuit_pool.stock(for_public, wanted - for_public, now)
        self._finder.eager = all(connection.starved(now) for connection in self.connections)
        self._finder.crowded = self.multipath.crowded

    def _send_invitation(self, rendezvous: RendezvousCircuit, peer: PeerState, now: float) -> None:
        hello = Hello(
            token=derive(self._secret, peer.descriptor.key, messages.TOKEN),
            fair_rate=messages.coarse(2 * self.multipath.typical_rate),
            rtt=rendezvous.circuit.rtt,
            watch=not peer.connections and not peer.invitations,
            wants_manifest=self._owner.wants_manifest() and not self._is_enclosed(peer),
            seeds=self.seeds,
        )
        # Through an open connection if there is a lively one, which spares the peer's introduction points.
        lively = [each for each in peer.connections if each.lively(now) and not peer.failures]
        carrier = max(lively, key=lambda each: (not each.doubted, each.rate), default=None)
        via = partial(self._introduce, carrier) if carrier else None
        peer.invited(now)
        self._stall_recovery.note_trial(peer, now)
        self._invited[rendezvous] = peer
        on_open = partial(self._on_open, rendezvous)
        rendezvous.invite(peer.descriptor, self._uri, hello.encode(), now, via=via, on_open=on_open)
        if via and any(connection.doubted for connection in peer.connections):
            rendezvous.post(now)

    def _is_enclosed(self, peer: PeerState) -> bool:
        """Whether the manifest will come with the greeting anyway."""
        return peer.descriptor.complete and self._uri.manifest_size < messages.GREETING_SIZE

    def _introduce(self, connection: DownloadConnection, introduction: bytes, now: float) -> None:
        if connection in self.connections:
            connection.tell(Up.INTRODUCE, now, introduction, urgent=True)

    def _on_unanswered(self, rendezvous: RendezvousCircuit, now: float) -> None:
        if peer := self._invited.pop(rendezvous, None):
            peer.unanswered(now)
            if peer.failures >= FAILURES_WHEN_OUTDATED:
                self._finder.forget(peer.descriptor.key)

    def _on_open(self, rendezvous: RendezvousCircuit, established: Connection, now: float) -> None:
        peer = self._invited.pop(rendezvous)
        peer.answered(now)
        try:
            has = messages.read_greeting(established.greeting)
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
            on_close=self.drop,
            downlink=self._downlink,
            slow_start=not self.multipath.has_measured,
        )
        peer.connected(connection, has, now)
        self.connections.append(connection)
        self._owner.on_enclosure(messages.read_enclosure(established.greeting, self._uri), now)
        self._owner.on_holdings(connection, now)

    def _on_message(self, connection: DownloadConnection, message: bytes, now: float) -> None:
        if message[0] == _CHUNK:
            number = message[1] << 16 | message[2] << 8 | message[3]
            self._owner.on_chunk(connection, number, message[4], message[5:], now)
            return
        try:
            parcels = messages.read_set(Reader(message[1:]))
        except Malformed:
            self._host.drops["malformed news"] += 1
            return
        connection.peer.hear(message[0], parcels, now)
        self._owner.on_holdings(connection, now)


def _pass_on_rate(failing: DownloadConnection, now: float) -> None:
    """Its siblings are asked for more at once. Measuring their gain first would take a round trip."""
    if failing.peer.is_full(now):
        heirs = [each for each in failing.peer.connections if each is not failing and not each.ailing(now)]
        for heir in heirs:
            heir.inherit(failing.usual_rate / len(heirs))
