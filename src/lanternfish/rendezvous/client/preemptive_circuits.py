"""Rendezvous circuits that a long-running node keeps ready, for whichever download starts next."""

from lanternfish.host import Host
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client.circuit_pool import CircuitPool

SPARE_CIRCUITS_PER_SEEDER_KIND = (
    2  # circuits for public seeders, and for hidden ones; more gain nothing (journal/daemon.md)
)
REPLENISH_INTERVAL_S = 2.0

# Much longer than a download keeps its spares: every idle user of the network pays this cost.
MAX_PREEMPTIVE_IDLE_S = 600.0

# Pings are most of what an idle node sends. So they are rare, until a download relies on the circuits.
IDLE_PING_INTERVAL_S = 30.0
DOWNLOADING_PING_INTERVAL_S = 4.0


class PreemptiveCircuits:
    def __init__(self, host: Host, circuits: CircuitManager, now: float) -> None:
        self._host = host
        self._circuits = circuits
        self._circuit_pool = CircuitPool(host, circuits)
        self._timer = host.timer(self._replenish, now)

    def __len__(self) -> int:
        return len(self._circuit_pool)

    def hand_over(self, now: float) -> CircuitPool:
        circuit_pool, self._circuit_pool = self._circuit_pool, CircuitPool(self._host, self._circuits)
        circuit_pool.reset_idle_times(now)
        circuit_pool.set_ping_interval(DOWNLOADING_PING_INTERVAL_S, now)
        self._timer.set(
            now + REPLENISH_INTERVAL_S
        )  # so that new builds do not delay the download's first lookups
        return circuit_pool

    def close(self, now: float) -> None:
        self._timer.cancel()
        self._circuit_pool.close(now)

    def _replenish(self, now: float) -> None:
        self._timer.set(now + REPLENISH_INTERVAL_S)
        self._circuit_pool.replenish(
            SPARE_CIRCUITS_PER_SEEDER_KIND, SPARE_CIRCUITS_PER_SEEDER_KIND, now, MAX_PREEMPTIVE_IDLE_S
        )
        self._circuit_pool.set_ping_interval(IDLE_PING_INTERVAL_S, now)
