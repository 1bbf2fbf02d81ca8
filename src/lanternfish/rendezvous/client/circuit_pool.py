"""Circuits to rendezvous points, built before they are needed.

A new connection then costs one introduction.
"""

from collections import Counter
from collections.abc import Callable, Iterable

from lanternfish.directory import Relay
from lanternfish.host import Host, ignore
from lanternfish.onion import Circuit, Circuits
from lanternfish.rendezvous.client.rendezvous_circuit import RendezvousCircuit
from lanternfish.rendezvous.descriptors import SeederDescriptor

MAX_BUILDING = 12

# A spare circuit is closed after this long, since keeping it alive costs relays as much as building another.
MAX_IDLE_TIME = 20.0

# The wait after a failure, so that a dead network is not asked in a tight loop.
PAUSE = 0.25

# A build that takes longer is probably stuck at a relay in trouble, so another is begun beside it.
SLOW_BUILD = 2.0

# Or the guard that answers first would get every connection. A spare that is still being built is waited for
# if it shares this many hops fewer.
WORTH_A_WAIT = 2.5

JUST_CHOSEN = 0.7  # a path this new was chosen with the present trouble in mind


class CircuitPool:
    def __init__(self, host: Host, circuits: Circuits) -> None:
        self._host = host
        self._circuits = circuits
        self.on_ready: Callable[[float], None] = ignore
        self.on_failed: Callable[[RendezvousCircuit, float], None] = ignore  # for one that was taken
        self._seed_side: dict[RendezvousCircuit, bool] = {}  # every spare, ready or not
        self._ready: dict[RendezvousCircuit, float] = {}  # since when
        self._resume_at = 0.0

    def __len__(self) -> int:
        return len(self._ready)

    def stock(
        self, for_public: int, for_hidden: int, now: float, max_idle_time: float = MAX_IDLE_TIME
    ) -> None:
        for rendezvous, since in list(self._ready.items()):
            if now > since + max_idle_time:
                self._discard(rendezvous, now)
        counted = [
            side
            for rendezvous, side in self._seed_side.items()
            if rendezvous in self._ready or now < rendezvous.begun_at + SLOW_BUILD
        ]
        for seed_side, wanted in (True, for_public), (False, for_hidden):
            for _ in range(wanted - counted.count(seed_side)):
                building = len(self._seed_side) - len(self._ready)
                if now >= self._resume_at and building < MAX_BUILDING and not self._circuits.wait(now):
                    rendezvous = RendezvousCircuit(
                        self._host,
                        self._circuits,
                        now,
                        seed_side=seed_side,
                        on_ready=self._became_ready,
                        on_failed=self._failed,
                    )
                    self._seed_side[rendezvous] = seed_side

    def freshen(self, now: float) -> None:
        """Restarts every spare circuit's idle time."""
        self._ready = dict.fromkeys(self._ready, now)

    def watch(self, interval: float, now: float) -> None:
        for rendezvous in self._ready:
            rendezvous.circuit.watch(interval, now)

    def suitable(self, descriptor: SeederDescriptor, now: float) -> list[RendezvousCircuit]:
        """The spares for that seeder that are ready, or soon will be."""
        return [
            spare
            for spare in self._seed_side
            if spare.suits(descriptor) and (spare in self._ready or now < spare.begun_at + SLOW_BUILD)
        ]

    def take(
        self, descriptor: SeederDescriptor, beside: Iterable[Circuit], now: float
    ) -> RendezvousCircuit | None:
        """The spare that has least in common with those circuits, so that one relay's death takes few."""
        used = Counter(relay.id for circuit in beside for relay in circuit.path)

        def cost(spare: RendezvousCircuit) -> float:
            shared = sum(used[relay.id] for relay in spare.circuit.path)
            return shared + (0 if spare in self._ready else WORTH_A_WAIT)

        best = min(self.suitable(descriptor, now), key=cost, default=None)
        if best is None or best not in self._ready:
            return None
        del self._ready[best], self._seed_side[best]
        return best

    def avoid(self, relay: Relay, now: float) -> None:
        for rendezvous in [rendezvous for rendezvous in self._seed_side if rendezvous.crosses(relay)]:
            if now > rendezvous.begun_at + JUST_CHOSEN:
                self._discard(rendezvous, now)

    def close(self, now: float) -> None:
        for rendezvous in list(self._seed_side):
            self._discard(rendezvous, now)

    def _discard(self, rendezvous: RendezvousCircuit, now: float) -> None:
        del self._seed_side[rendezvous]
        self._ready.pop(rendezvous, None)
        rendezvous.close(now)

    def _became_ready(self, rendezvous: RendezvousCircuit, now: float) -> None:
        self._ready[rendezvous] = now
        self.on_ready(now)

    def _failed(self, rendezvous: RendezvousCircuit, now: float) -> None:
        if rendezvous in self._seed_side:
            self._discard(rendezvous, now)
            self._resume_at = now + PAUSE
        else:
            self.on_failed(rendezvous, now)
