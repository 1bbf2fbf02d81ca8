"""The connections of one download: opens them, watches them, and replaces them.

`peer_list` says with whom.
"""

from functools import partial
from typing import Protocol

from lanternfish.crypto import derive
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuits
from lanternfish.rendezvous import Connection, SeederDescriptor
from lanternfish.rendezvous.client import CircuitPool, Finder, RendezvousCircuit
from lanternfish.swarm import messages
from lanternfish.swarm.download import sizing
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.flood_alarm import FloodAlarm
from lanternfish.swarm.download.peer_list import MAX_REST_WHEN_STRANDED, PeerList
from lanternfish.swarm.download.stall_recovery import StallRecovery
from lanternfish.swarm.messages import Down, Hello, Up
from lanternfish.swarm.wait import Wait
from lanternfish.transport import Downlink
from lanternfish.wire import Malformed, Reader

MAX_INVITATIONS = 16
SPARE_CIRCUITS = 2

# Connections to peers that have nothing for us just now cost next to nothing, so they do not count towards
# the size of the connection pool. This many of them may be kept on top of it.
MAX_STARVED = 8

# A connection is given up once it has been silent for this many times what loss would explain.
DEAD_SILENCE = 2.0

# Slow connections are replaced one by one. But a relay that has slowed to a crawl spoils several at once.
REPLACE_INTERVAL = 1.5
CRAWLING = 0.08


LATE = 3.5  # for an invitation, of which 95% are answered in 2.1 s
MAX_DOUBTFUL = 6  # connections to one peer that are being replaced before they have failed

FAILURES_WHEN_OUTDATED = 4  # then any record of the peer's is as likely to work as the one we have

# News of holdings can cross on its way, and leave us believing for good that a peer lacks what we need.
RECOUNT_WHEN_STARVED = 15.0

FULL_FOR = 10.0  # how long a line is taken to be full, after the last sign of it
DOWNLINK_FULL_FOR = 5.0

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
    ) -> None:
        self.connections: list[DownloadConnection] = []
        self.size = 1  # how many connections should be at work
        self.seeds = False  # whether what it fetches will be passed on
        self._host = host
        self._paths = circuits.paths
        self._downlink = downlink
        self._directory_client = directory_client
        self._uri = uri
        self._owner = owner
        self._secret = host.random.randbytes(32)
        self._peer_list = PeerList(host.random)
        self._invited: dict[RendezvousCircuit, PeerState] = {}
        self._doubtful = 0
        self._replace_at = self._recount_at = self._downlink_full_until = now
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
        self._alarm = FloodAlarm(now)
        self._finder = Finder(host, circuits, directory_client, uri, now, self._on_descriptor)

    @property
    def peers(self) -> list[PeerState]:
        return [peer for peer in self._peer_list.peers.values() if peer.connections]

    def leave_out(self, key: bytes) -> None:
        """For our own record, which lookups bring like any other."""
        self._peer_list.own_key = key

    def resize(self, pieces: int | None, pieces_left: int, now: float) -> None:
        """Chooses `size`.

        A connection pool that is never resized keeps exactly the size that it was given.
        """
        self._peer_list.fixed = False
        self.size = sizing.pool_size(
            pieces, pieces_left, self._peer_list.others_downloading, self._circuit_pool.rivals
        )
        rate = sum(peer.rate for peer in self.peers)
        if self._downlink and self._downlink.is_full:
            self._downlink_full_until = now + DOWNLINK_FULL_FOR
        if now < self._downlink_full_until:
            self.size = min(self.size, sizing.through_a_full_downlink(rate))

    def waiting(self, now: float) -> Wait:
        """For when nothing arrives."""
        if self._directory_client.current is None:
            cause = self._directory_client.waiting or "asking the directories"
            return Wait("relay list", cause, self._directory_client.retry_in(now))
        if not self._peer_list.peers:
            return Wait("lookup", self._finder.waiting, self._finder.interval)
        if not self.connections:
            cause = f"none of {len(self._peer_list.peers)} known seeders has answered yet"
            return Wait("meeting", cause, MAX_REST_WHEN_STRANDED)
        cause = "no seeder that we can reach is sending the missing pieces"
        return Wait("transfer", cause, self._finder.interval)

    def review(self, now: float) -> None:
        self._peer_list.take_stock(self._circuit_pool.rivals)
        for connection in list(self.connections):
            connection.measure(now)
            if connection.ailing(now) and not connection.doubted:
                self._doubt_path(connection, now)
            connection.doubted = connection.ailing(now)
            if connection.silence(now) > DEAD_SILENCE or connection.has_retired(now):
                self.drop(connection, now)
        if now >= self._replace_at:
            self._replace_one(now)
        self._count_doubtful(now)
        self._recount_if_starved(now)
        self._stall_recovery.review(self._peer_list.peers.values(), self.connections, self.size, now)
        self._finder.alarmed = self._alarm.rings(self._peer_list.peers.values(), self.connections, now)
        self._invite(now)

    def drop(self, connection: DownloadConnection, now: float) -> None:
        peer = connection.peer
        connection.close(now)
        self.connections.remove(connection)
        peer.connections.remove(connection)
        peer.doubtful = 0
        peer.worth = 0 if connection.starved(now) else connection.rate
        if not peer.connections:
            peer.has = peer.taken = 0
        elif connection.watching:
            peer.connections[0].watching = True
            peer.connections[0].tell(Up.WATCH, now)
        self._owner.on_lost(connection, now)

    def ban(self, peer: PeerState, now: float) -> None:
        if not peer.banned:
            peer.banned = True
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

    def _count_doubtful(self, now: float) -> None:
        """Their replacements are invited at once, without waiting to be sure."""
        late = [peer for rendezvous, peer in self._invited.items() if now > rendezvous.invited_at + LATE]
        late += [
            connection.peer for connection in self.connections if connection.retires_at or connection.doubted
        ]
        self._doubtful = 0 if self._peer_list.fixed else min(len(late), self.size)
        for peer in self._peer_list.peers.values():
            has_answered = peer.connections or peer.worth is not None
            peer.doubtful = min(late.count(peer), MAX_DOUBTFUL) if has_answered else 0

    def _doubt_path(self, bad: DownloadConnection, now: float) -> None:
        """The fault may be in the seeder's half. It is not at a relay that carries a sound connection."""
        sound = [
            connection
            for connection in self.connections
            if connection.rate > 2 * bad.rate and connection.silence(now) < 0.5
        ]
        for relay in bad.circuit.suspects(now):
            if not any(relay in connection.circuit.path for connection in sound):
                self._paths.doubt(relay, now)
                self._circuit_pool.avoid(relay, now)

    def _replace_one(self, now: float) -> None:
        connections = [connection for connection in self.connections if not connection.retires_at]
        worst = self._peer_list.to_replace(connections, self.size, self._vacancies(now) <= 0, now)
        if worst is None:
            return
        if worst.outstanding and worst.rate < CRAWLING * max(
            connection.rate for connection in connections if connection.delivered or connection is worst
        ):
            self._doubt_path(worst, now)
            self.drop(worst, now)
        else:
            self._replace_at = now + REPLACE_INTERVAL
            worst.retire(now)

    def _recount_if_starved(self, now: float) -> None:
        if not all(connection.starved(now) for connection in self.connections):
            self._recount_at = now + RECOUNT_WHEN_STARVED
        elif now >= self._recount_at:
            self._recount_at = now + RECOUNT_WHEN_STARVED
            for connection in self.connections:
                if connection.watching:
                    connection.tell(Up.WATCH, now)

    def _vacancies(self, now: float) -> int:
        starved = (
            0 if self._peer_list.fixed else sum(connection.starved(now) for connection in self.connections)
        )
        return (
            self.size
            + min(starved, MAX_STARVED)
            + self._doubtful
            - len(self.connections)
            - len(self._invited)
        )

    def _invite(self, now: float) -> None:
        if self._directory_client.current is None:
            return
        while self._vacancies(now) > 0 and len(self._invited) < MAX_INVITATIONS and len(self._circuit_pool):
            for peer in self._peer_list.to_invite(self.connections, now):
                if rendezvous := self._circuit_pool.take(peer.descriptor):
                    self._send_invitation(rendezvous, peer, now)
                    break
            else:
                break
        self._restock(now)

    def _restock(self, now: float) -> None:
        peers = [peer.descriptor for peer in self._peer_list.peers.values() if not peer.banned]
        vacancies = max(0, self._vacancies(now))
        room = sum(self._peer_list.room(s, not self.connections, now) for s in self._peer_list.peers.values())
        wanted = int(min(vacancies, room if peers else vacancies, MAX_INVITATIONS)) + SPARE_CIRCUITS
        public = sum(descriptor.public for descriptor in peers) / len(peers) if peers else 0.5
        for_public = max(1, round(wanted * public)) if public else 0
        self._circuit_pool.stock(for_public, max(1, wanted - for_public) if public < 1 else 0, now)
        self._finder.eager = vacancies > 0 or len(peers) < self.size

    def _send_invitation(self, rendezvous: RendezvousCircuit, peer: PeerState, now: float) -> None:
        hello = Hello(
            token=derive(self._secret, peer.descriptor.key, messages.TOKEN),
            # A fixed connection pool opens all at once, and each circuit was told what just one more would
            # get.
            fair_rate=messages.coarse(
                rendezvous.circuit.fair_rate / (self.size if self._peer_list.fixed else 1)
            ),
            rtt=rendezvous.circuit.rtt,
            watch=not peer.connections and not peer.invitations,
            wants_manifest=self._owner.wants_manifest(),
            seeds=self.seeds,
        )
        # Through an open connection if there is a lively one, which spares the peer's introduction points.
        lively = [
            connection for connection in peer.connections if connection.lively(now) and not peer.failures
        ]
        via = (
            partial(self._introduce, max(lively, key=lambda connection: connection.rate)) if lively else None
        )
        peer.invitations += 1
        self._alarm.note_trial(peer, now)
        self._invited[rendezvous] = peer
        on_open = partial(self._on_open, rendezvous)
        rendezvous.invite(peer.descriptor, self._uri, hello.encode(), now, via=via, on_open=on_open)
        if via and any(connection.doubted for connection in peer.connections):
            rendezvous.post(now)

    def _introduce(self, connection: DownloadConnection, introduction: bytes, now: float) -> None:
        if connection in self.connections:
            connection.tell(Up.INTRODUCE, now, introduction, urgent=True)

    def _on_unanswered(self, rendezvous: RendezvousCircuit, now: float) -> None:
        if peer := self._invited.pop(rendezvous, None):
            peer.invitations -= 1
            peer.doubtful = 0
            self._peer_list.unanswered(peer, now)
            if peer.failures >= FAILURES_WHEN_OUTDATED:
                self._finder.forget(peer.descriptor.key)

    def _on_open(self, rendezvous: RendezvousCircuit, established: Connection, now: float) -> None:
        peer = self._invited.pop(rendezvous)
        peer.invitations -= 1
        peer.failures = peer.doubtful = 0
        peer.rest_until = now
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
        )
        if not connection.watching and not any(other.watching for other in peer.connections):
            connection.watching = True
            connection.tell(Up.WATCH, now)
        peer.has = has | (peer.has if peer.connections else 0)
        peer.connections.append(connection)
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
        if message[0] == Down.HAVE:
            connection.peer.has |= parcels
        elif message[0] == Down.LACK:
            connection.peer.has &= ~parcels
        elif message[0] == Down.TAKEN:
            connection.peer.taken |= parcels
        elif message[0] == Down.FULL:
            connection.peer.full_until = now + FULL_FOR
        self._owner.on_holdings(connection, now)
