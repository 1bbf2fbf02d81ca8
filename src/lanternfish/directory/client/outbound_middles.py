"""How a downloader chooses outbound-only relays as middles.

These relays can take only one place in a path, where every other relay has several to fill its uplink. So
they get as many of the circuits in that place as their capacity can carry, and reachable relays get the rest.
"""

from collections.abc import Callable, Iterable
from random import Random

from lanternfish.directory.addresses import subnet
from lanternfish.directory.anchors import Anchors
from lanternfish.directory.client.weights import MIDDLE_TRAFFIC_FRACTION, WeightedRelayPool
from lanternfish.directory.relays import SUBNET, Relay, RelayList

# Reachable relays always keep some circuits, so a flood of outbound-only relays cannot take them all.
MAX_OUTBOUND_MIDDLE_FRACTION = 0.9
MAX_OUTBOUND_MIDDLE_DRAWS = 8  # then a reachable relay is taken


class OutboundMiddles:
    """The outbound-only relays of one list, as candidates for the middle of a rendezvous circuit."""

    def __init__(self, listed: RelayList) -> None:
        self._capacity = sum(relay.capacity for relay in listed.relays + listed.outbound)
        self._anchors = Anchors(listed)
        self._pools: dict[bytes, WeightedRelayPool] = {}  # by the guard's id

    def draw(
        self, guard: Relay, last: Relay, random: Random, weight_factor: Callable[[Relay], float]
    ) -> Relay | None:
        """Draws the middle between these hops, or returns None if a reachable relay is to be drawn instead.

        `weight_factor` is between 0 and 1. Whatever a relay loses by it is shared among all other relays.
        """
        if guard.id not in self._pools:
            # A relay without a verdict has shown each authority another subnet, so it may be anywhere.
            placed = [relay for relay in self._anchors.anchored_at(guard) if SUBNET in relay.extensions]
            self._pools[guard.id] = WeightedRelayPool(placed, lambda relay: relay.capacity)
        pool = self._pools[guard.id]
        for _ in range(MAX_OUTBOUND_MIDDLE_DRAWS):
            if not pool.capacity or random.random() >= self._share(guard, pool):
                break
            middle = pool.draw(random, lambda relay: not _shares_subnet(relay, (guard, last)))
            if middle and random.random() < weight_factor(middle):
                return middle
        return None

    def _share(self, guard: Relay, pool: WeightedRelayPool) -> float:
        """The part of this guard's circuits that its anchored relays can carry, beside their other anchors'.

        One share for all guards would overload a slow relay that happens to be alone at its anchor.
        """
        return min(
            MAX_OUTBOUND_MIDDLE_FRACTION,
            pool.capacity
            / self._anchors.anchor_probability(guard)
            / self._capacity
            / MIDDLE_TRAFFIC_FRACTION,
        )


def _shares_subnet(outbound: Relay, others: Iterable[Relay]) -> bool:
    seen_at = outbound.extensions.get(SUBNET)
    return any(subnet(address, testing=False) == seen_at for other in others for address in other.addresses)
