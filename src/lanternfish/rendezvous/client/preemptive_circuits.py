"""Rendezvous circuits that a long-running node keeps ready, for whichever download starts next."""

from lanternfish.host import Host
from lanternfish.onion import Circuits
from lanternfish.rendezvous.client.circuit_pool import CircuitPool

OF_EACH_KIND = 2  # circuits for public seeders, and for hidden ones; more gain nothing (journal/daemon.md)
REVIEW_INTERVAL = 2.0

# Much longer than a download keeps its spares: every idle user of the network pays this cost.
MAX_IDLE_TIME = 600.0

# Pings are most of what an idle node sends. So they are rare, until a download relies on the circuits.
WATCH_WHEN_IDLE = 30.0
WATCH_WHEN_WANTED = 4.0


class PreemptiveCircuits:
    def __init__(self, host: Host, circuits: Circuits, now: float) -> None:
        self._host = host
        self._circuits = circuits
        self._circuit_pool = CircuitPool(host, circuits)
        self._timer = host.timer(self._review, now)

    def __len__(self) -> int:
        return len(self._circuit_pool)

    def hand_over(self, now: float) -> CircuitPool:
        circuit_pool, self._circuit_pool = self._circuit_pool, CircuitPool(self._host, self._circuits)
        circuit_pool.freshen(now)
        circuit_pool.watch(WATCH_WHEN_WANTED, now)
        self._timer.set(now + REVIEW_INTERVAL)  # so that new builds do not delay the download's first lookups
        return circuit_pool

    def close(self, now: float) -> None:
        self._timer.cancel()
        self._circuit_pool.close(now)

    def _review(self, now: float) -> None:
        self._timer.set(now + REVIEW_INTERVAL)
        self._circuit_pool.stock(OF_EACH_KIND, OF_EACH_KIND, now, MAX_IDLE_TIME)
        self._circuit_pool.watch(WATCH_WHEN_IDLE, now)
