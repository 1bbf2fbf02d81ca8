"""Circuits to rendezvous points, built before they are needed.

A new connection then costs one introduction.
"""

from collections import Counter
from collections.abc import Callable, Iterable

from lanternfish.directory import Relay
from lanternfish.host import Host, ignore
from lanternfish.onion import Circuit, CircuitManager
from lanternfish.rendezvous.client.rendezvous_circuit import RendezvousCircuit
from lanternfish.rendezvous.descriptors import SeederDescriptor

MAX_CONCURRENT_BUILDS = 12

# A spare circuit is closed after this long, since keeping it alive costs relays as much as building another.
MAX_SPARE_IDLE_S = 20.0

# The wait after a failure, so that a dead network is not asked in a tight loop.
BUILD_FAILURE_BACKOFF_S = 0.25

# A build that takes longer is probably stuck at a relay in trouble, so another is begun beside it.
SLOW_BUILD_THRESHOLD_S = 2.0

# Or the guard that answers first would get every connection. A spare that is still being built is waited for
# if it shares this many hops fewer.
UNFINISHED_CIRCUIT_PENALTY_HOPS = 2.5

FRESH_PATH_AGE_S = 0.7  # a path this new was chosen with the present trouble in mind


class CircuitPool:
    def __init__(self, host: Host, circuits: CircuitManager) -> None:
        self._host = host
        self._circuits = circuits
        self.on_ready: Callable[[float], None] = ignore
        self.on_failed: Callable[[RendezvousCircuit, float], None] = ignore  # for one that was taken
        self._spares: dict[RendezvousCircuit, bool] = {}  # every spare, ready or not
        self._ready_since: dict[RendezvousCircuit, float] = {}  # since when
        self._resume_at = 0.0

    def __len__(self) -> int:
        return len(self._ready_since)

    def replenish(
        self, for_public: int, for_hidden: int, now: float, max_idle_time: float = MAX_SPARE_IDLE_S
    ) -> None:
        for rendezvous, since in list(self._ready_since.items()):
            if now > since + max_idle_time:
                self._discard(rendezvous, now)
        counted = [
            side
            for rendezvous, side in self._spares.items()
            if rendezvous in self._ready_since or now < rendezvous.begun_at + SLOW_BUILD_THRESHOLD_S
        ]
        for seed_side, wanted in (True, for_public), (False, for_hidden):
            for _ in range(wanted - counted.count(seed_side)):
                building = len(self._spares) - len(self._ready_since)
                if (
                    now >= self._resume_at
                    and building < MAX_CONCURRENT_BUILDS
                    and not self._circuits.build_delay_s(now)
                ):
                    rendezvous = RendezvousCircuit(
                        self._host,
                        self._circuits,
                        now,
                        seed_side=seed_side,
                        on_ready=self._became_ready,
                        on_failed=self._failed,
                    )
                    self._spares[rendezvous] = seed_side

    def reset_idle_times(self, now: float) -> None:
        """Restarts every spare circuit's idle time."""
        self._ready_since = dict.fromkeys(self._ready_since, now)

    def set_ping_interval(self, interval: float, now: float) -> None:
        for rendezvous in self._ready_since:
            rendezvous.circuit.set_ping_interval(interval, now)

    def suitable(self, descriptor: SeederDescriptor, now: float) -> list[RendezvousCircuit]:
        """The spares for that seeder that are ready, or soon will be."""
        return [
            spare
            for spare in self._spares
            if spare.is_usable_for(descriptor)
            and (spare in self._ready_since or now < spare.begun_at + SLOW_BUILD_THRESHOLD_S)
        ]

    def take(
        self, descriptor: SeederDescriptor, in_use: Iterable[Circuit], now: float
    ) -> RendezvousCircuit | None:
        """The spare that has least in common with those circuits, so that one relay's death takes few."""
        used = Counter(relay.id for circuit in in_use for relay in circuit.path)

        def cost(spare: RendezvousCircuit) -> float:
            shared = sum(used[relay.id] for relay in spare.circuit.path)
            return shared + (0 if spare in self._ready_since else UNFINISHED_CIRCUIT_PENALTY_HOPS)

        best = min(self.suitable(descriptor, now), key=cost, default=None)
        if best is None or best not in self._ready_since:
            return None
        del self._ready_since[best], self._spares[best]
        return best

    def avoid(self, relay: Relay, now: float) -> None:
        for rendezvous in [rendezvous for rendezvous in self._spares if rendezvous.passes_through(relay)]:
            if now > rendezvous.begun_at + FRESH_PATH_AGE_S:
                self._discard(rendezvous, now)

    def close(self, now: float) -> None:
        for rendezvous in list(self._spares):
            self._discard(rendezvous, now)

    def _discard(self, rendezvous: RendezvousCircuit, now: float) -> None:
        del self._spares[rendezvous]
        self._ready_since.pop(rendezvous, None)
        rendezvous.close(now)

    def _became_ready(self, rendezvous: RendezvousCircuit, now: float) -> None:
        self._ready_since[rendezvous] = now
        self.on_ready(now)

    def _failed(self, rendezvous: RendezvousCircuit, now: float) -> None:
        if rendezvous in self._spares:
            self._discard(rendezvous, now)
            self._resume_at = now + BUILD_FAILURE_BACKOFF_S
        else:
            self.on_failed(rendezvous, now)
