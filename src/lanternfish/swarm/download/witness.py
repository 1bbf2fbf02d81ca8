"""Finds out whether somebody else really has a collection, by fetching a few pieces drawn at random.

Anybody with the share URI can forge descriptors and greetings, but not pieces.
"""

from collections.abc import Callable

from lanternfish.host import Host, ignore
from lanternfish.manifest import Manifest
from lanternfish.swarm import bits
from lanternfish.swarm.download.connection_pool import ConnectionPool, PoolOwner
from lanternfish.swarm.download.fetch import Fetch
from lanternfish.swarm.download.throttle import Throttle
from lanternfish.swarm.messages import manifest_parts

SAMPLE = 16  # pieces, or 4 MB at most. A liar who has half of them passes once in 65,000 tries
PATIENCE = 120.0
REVIEW_INTERVAL = 0.5


class Witness:
    """Calls `on_verdict` once: with True if the sample has arrived, and a peer claims every piece."""

    def __init__(
        self,
        host: Host,
        manifest: Manifest,
        new_pool: Callable[[PoolOwner, float], ConnectionPool],
        throttle: Throttle,
        now: float,
        on_verdict: Callable[[bool, float], object],
    ) -> None:
        uri, count = manifest.uri, manifest.piece_count
        self._on_verdict = on_verdict
        self._everything = bits.first(manifest_parts(uri) + count)
        self._missing = bits.of(host.random.sample(range(count), min(SAMPLE, count)))
        self._deadline = now + PATIENCE
        self._fetch = Fetch(
            host,
            uri,
            new_pool,
            throttle,
            now,
            seeding=False,
            on_manifest=ignore,
            on_piece=self._on_piece,
        )
        self._fetch.want(manifest, self._missing, now)
        self._timer = host.timer(self._review, now)

    def close(self, now: float) -> None:
        self._timer.cancel()
        self._fetch.close(now)

    def _on_piece(self, piece: int, parcel: bytes, now: float) -> None:
        self._missing &= ~(1 << piece)
        self._fetch.table.finish()

    def _review(self, now: float) -> None:
        whole = any(peer.has & self._everything == self._everything for peer in self._fetch.pool.peers)
        proven = whole and not self._missing
        if proven or now > self._deadline:
            self.close(now)
            self._on_verdict(proven, now)
        else:
            self._timer.set(now + REVIEW_INTERVAL)
