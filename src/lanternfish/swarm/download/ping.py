"""Pings a seeder with single cells, to measure the round-trip time of an otherwise idle circuit."""

from dataclasses import asdict

from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host
from lanternfish.manifest import ShareUri
from lanternfish.onion import CircuitManager
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.connection_pool import ConnectionPool
from lanternfish.swarm.wait import WaitReason

PINGER_REVIEW_INTERVAL_S = 0.25

# At most this many pings are awaiting a reply. Older pings are forgotten as lost.
MAX_UNANSWERED_PINGS = 256

# The circuit is replaced after this many consecutive lost pings, if it has also been silent for this many
# seconds.
BROKEN_AFTER_LOST_PINGS = 12
BROKEN_AFTER_SILENCE_S = 8.0


class Pinger:
    """Keeps one connection to a collection's seeder, and reports the round-trip time of each ping on it."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        uri: ShareUri,
        interval: float,
        now: float,
    ) -> None:
        self.report = host.report  # Takes each event's kind and fields.
        self._host = host
        self._interval = interval
        self._pool = ConnectionPool(host, circuits, directory_client, uri, self, now, size=1)
        self.seq = 0
        self._sent_at: dict[int, float] = {}
        self._losses = 0
        self._waiting: WaitReason | None = None
        self._review_timer = host.timer(self._review, now)
        self._probe_timer = host.timer(self._probe, now)

    def close(self, now: float) -> None:
        self._review_timer.cancel()
        self._probe_timer.cancel()
        self._pool.close(now)

    def wants_manifest(self) -> bool:
        return False

    def first_piece_request(self, peer: PeerState, now: float) -> None:
        pass

    def on_open(self, connection: DownloadConnection, enclosure: bytes, now: float) -> None:
        pass

    def on_chunk(
        self, connection: DownloadConnection, number: int, index: int, chunk: bytes, label: bytes, now: float
    ) -> None:
        pass

    def on_holdings(self, connection: DownloadConnection, now: float) -> None:
        connection.receiver.on_pong = self._on_pong

    def on_lost(self, connection: DownloadConnection, now: float) -> None:
        self._losses = 0

    def _review(self, now: float) -> None:
        self._review_timer.set(now + PINGER_REVIEW_INTERVAL_S)
        for connection in self._pool.connections:
            connection.had_work_at = now
        self._pool.adjust_connections(0, now)
        waiting = None if self._pool.connections else self._pool.wait_reason(now)
        if waiting and waiting != self._waiting:
            self.report("waiting", **asdict(waiting))
        self._waiting = waiting

    def _probe(self, now: float) -> None:
        self._probe_timer.set(now + self._interval)
        self._host.interactive_at = now
        for connection in self._pool.connections[:1]:
            if (
                self._losses >= BROKEN_AFTER_LOST_PINGS
                and now > connection.receiver.heard_at + BROKEN_AFTER_SILENCE_S
            ):
                self._pool.drop_connection(connection, now)
                return
            self.seq += 1
            self._losses += 1
            self._sent_at[self.seq] = now
            self._sent_at.pop(self.seq - MAX_UNANSWERED_PINGS, None)
            connection.receiver.ping(self.seq, now)

    def _on_pong(self, seq: int, now: float) -> None:
        if (sent_at := self._sent_at.pop(seq, None)) is not None:
            self._losses = 0
            self.report("pong", seq=seq, rtt_ms=round((now - sent_at) * 1000, 2))
