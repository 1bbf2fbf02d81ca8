"""Spare circuits to rendezvous points, which are built before they are needed.

With a spare circuit ready, opening a new connection to a seeder takes only an introduction. A spare
that opens through a loaded relay gets a *rival*, which has that hop drawn again, and the better one is kept.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial

from lanternfish.directory import Relay
from lanternfish.host import Host, no_op_callback
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, CircuitManager
from lanternfish.rendezvous.client.free_hops import MAX_REDRAWS, MIDDLE, FreeHopLoads, burden
from lanternfish.rendezvous.client.rendezvous_circuit import RendezvousCircuit
from lanternfish.rendezvous.descriptors import SeederDescriptor

MAX_CONCURRENT_BUILDS = 12

# A spare circuit is replaced after this long, so that its path reflects recent failures. Its pings cost the
# relays less than a replacement does. One that is not wanted any more is closed sooner.
MAX_SPARE_CIRCUIT_IDLE_S = 90.0
MAX_SURPLUS_CIRCUIT_IDLE_S = 20.0

# The pause after a failed build, which avoids a tight retry loop when the network is down.
BUILD_FAILURE_BACKOFF_S = 0.25

# A build that takes longer than this is probably stuck at a failing relay, so another build is started in
# parallel.
SLOW_BUILD_THRESHOLD_S = 2.0

# When a spare circuit is chosen, one that is still being built counts as sharing this many extra relays with
# the circuits in use. The pool waits for such a circuit if it is still the best. Without this wait, the guard
# that answers fastest would carry every connection.
UNFINISHED_CIRCUIT_PENALTY_HOPS = 2.5

# `close_spares_through` keeps spare circuits younger than this, because their paths were chosen after the
# relay's failure had already been taken into account.
FRESH_PATH_AGE_S = 0.7


class CircuitPool:
    """Keeps a stock of spare rendezvous circuits, and hands out the best one for each new connection."""

    def __init__(self, host: Host, circuits: CircuitManager) -> None:
        self._host = host
        self._circuits = circuits
        self.collection: ShareUri | None = None  # Set by the download that takes the pool.
        self.on_ready: Callable[[float], None] = no_op_callback
        # Called when a circuit fails after it has been taken from the pool.
        self.on_failed: Callable[[RendezvousCircuit, float], None] = no_op_callback
        # Every spare circuit, open or not, with whether it was built for a public seeder.
        self._spares: dict[RendezvousCircuit, bool] = {}
        # The open spare circuits, with the time since which each has been idle.
        self._ready_since: dict[RendezvousCircuit, float] = {}
        # The rivals that are being built, by the open spare that each may replace.
        self._rivals: dict[RendezvousCircuit, RendezvousCircuit] = {}
        self._loads = FreeHopLoads()
        self._resume_at = 0.0

    def __len__(self) -> int:
        return len(self._ready_since)

    def replenish(
        self, for_public: int, for_hidden: int, now: float, max_idle_time: float = MAX_SPARE_CIRCUIT_IDLE_S
    ) -> None:
        """Closes expired spares, and builds more until there are enough for public and hidden seeders."""
        for spare, rival in list(self._rivals.items()):
            if now > rival.begun_at + SLOW_BUILD_THRESHOLD_S:
                self._close_rival(spare, now)
        for rendezvous, since in list(self._ready_since.items()):
            is_surplus = len(self._ready_since) > for_public + for_hidden
            if now > since + (MAX_SURPLUS_CIRCUIT_IDLE_S if is_surplus else max_idle_time):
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
                        collection=self.collection,
                    )
                    self._spares[rendezvous] = seed_side

    def reset_idle_times(self, now: float) -> None:
        """Restarts every spare circuit's idle time."""
        self._ready_since = dict.fromkeys(self._ready_since, now)

    def set_ping_interval(self, interval: float, now: float) -> None:
        for rendezvous in self._ready_since:
            rendezvous.circuit.set_ping_interval(interval, now)

    def spares_suitable_for(self, descriptor: SeederDescriptor, now: float) -> list[RendezvousCircuit]:
        """Returns the spare circuits that can be used for this seeder and are open, or should open soon."""
        return [
            spare
            for spare in self._spares
            if spare.is_usable_for(descriptor)
            and (spare in self._ready_since or now < spare.begun_at + SLOW_BUILD_THRESHOLD_S)
        ]

    def take_best_spare(
        self, descriptor: SeederDescriptor, in_use: Iterable[Circuit], now: float
    ) -> RendezvousCircuit | None:
        """Removes and returns the spare circuit that shares the fewest relays with the circuits `in_use`.

        This limits how many connections one relay's failure can break. Returns None if the best spare is not
        open yet, or has a rival that the download can wait for.
        """
        used = Counter(relay.id for circuit in in_use for relay in circuit.path)

        def is_finished(spare: RendezvousCircuit) -> bool:
            return spare in self._ready_since and not (used and spare in self._rivals)

        def cost(spare: RendezvousCircuit) -> float:
            shared = sum(used[relay.id] for relay in spare.circuit.path)
            return shared + (0 if is_finished(spare) else UNFINISHED_CIRCUIT_PENALTY_HOPS)

        best = min(self.spares_suitable_for(descriptor, now), key=cost, default=None)
        if best is None or not is_finished(best):
            return None
        self._close_rival(best, now)
        del self._ready_since[best], self._spares[best]
        return best

    def close_spares_through(self, relay: Relay, now: float) -> None:
        """Closes the spare circuits that pass through a failing relay."""
        for rendezvous in [rendezvous for rendezvous in self._spares if rendezvous.passes_through(relay)]:
            if now > rendezvous.begun_at + FRESH_PATH_AGE_S:
                self._discard(rendezvous, now)

    def close(self, now: float) -> None:
        for rendezvous in list(self._spares):
            self._discard(rendezvous, now)

    def _discard(self, rendezvous: RendezvousCircuit, now: float) -> None:
        del self._spares[rendezvous]
        self._ready_since.pop(rendezvous, None)
        self._close_rival(rendezvous, now)
        rendezvous.close(now)

    def _became_ready(self, rendezvous: RendezvousCircuit, now: float) -> None:
        self._ready_since[rendezvous] = now
        self._loads.record(rendezvous.circuit.loads, MIDDLE)
        self._build_rival(rendezvous, rendezvous, MAX_REDRAWS, now)
        self.on_ready(now)

    def _build_rival(
        self, spare: RendezvousCircuit, latest: RendezvousCircuit, redraws: int, now: float
    ) -> None:
        """Draws the last hop of `latest` again if that is loaded, or the whole path if its middle is."""
        position = self._loads.first_to_redraw(latest.circuit.loads)
        is_held_back = self._circuits.budget.is_backing_off(now) or self._circuits.build_delay_s(now)
        # Without a collection, the spare may wait for minutes, and its relays' loads will change.
        if not (position and redraws and self.collection) or is_held_back:
            return
        self._rivals[spare] = RendezvousCircuit(
            self._host,
            self._circuits,
            now,
            seed_side=self._spares[spare],
            on_ready=partial(self._rival_opened, spare, position, redraws - 1),
            on_failed=self._failed,
            collection=self.collection,
            beside=None if position == MIDDLE else latest,
        )

    def _rival_opened(
        self, spare: RendezvousCircuit, position: int, redraws: int, rival: RendezvousCircuit, now: float
    ) -> None:
        del self._rivals[spare]
        self._loads.record(rival.circuit.loads, position)
        if burden(rival.circuit.loads) < burden(spare.circuit.loads):
            self._spares[rival], self._ready_since[rival] = self._spares[spare], now
            self._discard(spare, now)
            spare = rival
        else:
            rival.close(now)
        self._build_rival(spare, rival, redraws, now)
        self.on_ready(now)

    def _close_rival(self, spare: RendezvousCircuit, now: float) -> None:
        if rival := self._rivals.pop(spare, None):
            rival.close(now)

    def _failed(self, rendezvous: RendezvousCircuit, now: float) -> None:
        if rendezvous in self._spares:
            self._discard(rendezvous, now)
            self._resume_at = now + BUILD_FAILURE_BACKOFF_S
        elif rendezvous in self._rivals.values():
            self._rivals = {spare: rival for spare, rival in self._rivals.items() if rival is not rendezvous}
            self.on_ready(now)
        else:
            self.on_failed(rendezvous, now)
