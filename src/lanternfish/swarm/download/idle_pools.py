"""Keeps a collection's connections open for a while after a fetch has finished.

A user who lists a collection's files and then opens one, or who views one photo after another, would
otherwise wait for a lookup and a rendezvous each time. With the connections still open, each request takes
one round trip.
"""

from lanternfish.host import Host
from lanternfish.manifest import ShareUri
from lanternfish.swarm.download.connection_pool import ConnectionPool

IDLE_POOL_LIFETIME_S = 60.0
# When more idle connection pools than this are kept, the one that has been idle longest is closed.
MAX_IDLE_POOLS = 4
IDLE_POOL_REVIEW_INTERVAL_S = 2.0


class IdleConnectionPools:
    """Holds the connection pools that no fetch is using, at most one for each collection."""

    def __init__(self, host: Host) -> None:
        # Each collection's idle connection pool and its expiry time, oldest first.
        self._pools: dict[ShareUri, tuple[ConnectionPool, float]] = {}
        self._timer = host.timer(self._review)

    def keep(self, uri: ShareUri, pool: ConnectionPool, now: float) -> None:
        if earlier := self.take(uri):
            earlier.close(now)
        self._pools[uri] = pool, now + IDLE_POOL_LIFETIME_S
        self._timer.set(now)

    def take(self, uri: ShareUri) -> ConnectionPool | None:
        return self._pools.pop(uri)[0] if uri in self._pools else None

    def close(self, now: float) -> None:
        while self._pools:
            self._pools.popitem()[1][0].close(now)

    def _review(self, now: float) -> None:
        for uri, (pool, expires_at) in list(self._pools.items()):
            if now >= expires_at or len(self._pools) > MAX_IDLE_POOLS or not pool.connections:
                del self._pools[uri]
                pool.close(now)
            else:
                pool.maintain_while_idle(now)
        if self._pools:
            self._timer.set(now + IDLE_POOL_REVIEW_INTERVAL_S)
