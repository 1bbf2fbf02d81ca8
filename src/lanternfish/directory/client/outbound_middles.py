"""Chooses outbound-only relays, which are behind NAT, as the middle hops of a downloader's circuits.

An outbound-only relay can serve in only that one position, whereas other relays can fill their uplinks from
several positions. Outbound-only relays therefore get as many middle hops as their capacity can carry, and
reachable relays get the rest.
"""

from collections.abc import Callable, Iterable
from random import Random

from lanternfish.directory.addresses import provider_subnet
from lanternfish.directory.anchors import AnchorGuardAssignment
from lanternfish.directory.client.weights import MIDDLE_TRAFFIC_FRACTION, WeightedRelayPool
from lanternfish.directory.relays import SUBNET_EXTENSION_TYPE, Relay, RelayList

# Outbound-only relays get at most this fraction of middle hops, so that an attacker who adds many of them
# cannot capture every circuit.
MAX_OUTBOUND_MIDDLE_FRACTION = 0.9
# After this many failed draws of an outbound-only relay, a reachable relay is used.
MAX_OUTBOUND_MIDDLE_DRAWS = 8


class OutboundMiddles:
    """Draws middle hops for a downloader's rendezvous circuits from one consensus's outbound-only relays."""

    def __init__(self, listed: RelayList) -> None:
        self._capacity = sum(relay.capacity for relay in listed.relays + listed.outbound)
        self._anchors = AnchorGuardAssignment(listed)
        # The outbound-only relays that each guard can extend to, by guard id.
        self._pools: dict[bytes, WeightedRelayPool] = {}

    def draw(
        self, guard: Relay, last: Relay, random: Random, weight_factor: Callable[[Relay], float]
    ) -> Relay | None:
        """Draws an outbound-only middle relay, or returns None if a reachable relay should be used.

        `weight_factor` scales each relay's weight by a number between 0 and 1. The weight that a relay loses
        is shared among all other relays.
        """
        if guard.id not in self._pools:
            # A relay without an agreed subnet is excluded. It has shown a different subnet to each authority,
            # so its location is unknown.
            placed = [
                relay
                for relay in self._anchors.relays_anchored_at(guard)
                if SUBNET_EXTENSION_TYPE in relay.extensions
            ]
            self._pools[guard.id] = WeightedRelayPool(placed, lambda relay: relay.capacity)
        pool = self._pools[guard.id]
        for _ in range(MAX_OUTBOUND_MIDDLE_DRAWS):
            if not pool.capacity or random.random() >= self._share(guard, pool):
                break
            middle = pool.draw(random, lambda relay: not shares_subnet(relay, (guard, last)))
            if middle and random.random() < weight_factor(middle):
                return middle
        return None

    def _share(self, guard: Relay, pool: WeightedRelayPool) -> float:
        """Returns the fraction of a guard's circuits that its outbound-only relays can carry.

        The fraction allows for the traffic that those relays get from their other anchors. Using one fraction
        for all guards would overload a slow relay that happens to be the only one linked to its guard.
        """
        return min(
            MAX_OUTBOUND_MIDDLE_FRACTION,
            pool.capacity
            / self._anchors.anchor_probability(guard)
            / self._capacity
            / MIDDLE_TRAFFIC_FRACTION,
        )


def shares_subnet(outbound: Relay, others: Iterable[Relay]) -> bool:
    seen_at = outbound.extensions.get(SUBNET_EXTENSION_TYPE)
    return any(
        provider_subnet(address, testing=False) == seen_at for other in others for address in other.addresses
    )
