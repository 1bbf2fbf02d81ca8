"""Rendezvous circuits that a long-running node builds in advance, so that its next download starts sooner."""

from lanternfish.host import Host
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client.circuit_pool import CircuitPool

# The number of circuits kept ready for public seeders, and again for hidden seeders. More circuits do not
# make downloads start sooner (journal/daemon.md).
SPARE_CIRCUITS_PER_SEEDER_KIND = 2
CIRCUIT_POOL_REFILL_INTERVAL_S = 2.0

# Preemptive circuits are replaced much less often than a download's spare circuits, because every idle user
# adds this load to the network.
MAX_PREEMPTIVE_IDLE_S = 600.0

# Pings make up most of an idle node's traffic, so preemptive circuits are pinged rarely until a download
# takes them over.
IDLE_PING_INTERVAL_S = 30.0
DOWNLOADING_PING_INTERVAL_S = 4.0


class PreemptiveCircuits:
    """Keeps a small pool of rendezvous circuits open while no download needs them."""

    def __init__(self, host: Host, circuits: CircuitManager, now: float) -> None:
        self._host = host
        self._circuits = circuits
        self._circuit_pool = CircuitPool(host, circuits)
        self._timer = host.timer(self._replenish, now)

    def __len__(self) -> int:
        return len(self._circuit_pool)

    def hand_over_pool(self, now: float) -> CircuitPool:
        """Gives the current pool to a download that is starting, and begins a new pool."""
        circuit_pool, self._circuit_pool = self._circuit_pool, CircuitPool(self._host, self._circuits)
        circuit_pool.reset_idle_times(now)
        circuit_pool.set_ping_interval(DOWNLOADING_PING_INTERVAL_S, now)
        # Refilling is postponed, so that the new builds do not delay the download's first lookups.
        self._timer.set(now + CIRCUIT_POOL_REFILL_INTERVAL_S)
        return circuit_pool

    def close(self, now: float) -> None:
        self._timer.cancel()
        self._circuit_pool.close(now)

    def _replenish(self, now: float) -> None:
        self._timer.set(now + CIRCUIT_POOL_REFILL_INTERVAL_S)
        self._circuit_pool.replenish(
            SPARE_CIRCUITS_PER_SEEDER_KIND, SPARE_CIRCUITS_PER_SEEDER_KIND, now, MAX_PREEMPTIVE_IDLE_S
        )
        self._circuit_pool.set_ping_interval(IDLE_PING_INTERVAL_S, now)
