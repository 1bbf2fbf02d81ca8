"""Stops a user's downloads from meeting a public seeder at a guard through which that user seeds.

A public seeder connects directly to the rendezvous point, which is a relay on the `seed` side. If that relay
were also one of the downloader's own guards, it would know both users' addresses, and could link them by
timing.
"""

from collections.abc import Mapping
from functools import partial

from lanternfish.directory import Relay
from lanternfish.directory.client import PathSelector
from lanternfish.host import Host
from lanternfish.onion.circuit import Circuit, CloseReason


class SeedGuards:
    """The set of guards that this user currently uses for seeding."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._paths: PathSelector | None = None  # None until the user starts to seed.
        self._relays: dict[bytes, Relay] = {}  # Keyed by relay id.
        self._watched: list[Circuit] = []

    def __contains__(self, relay: Relay) -> bool:
        return relay.id in self._relays

    def follow_path_selector(self, paths: PathSelector, circuits_per_relay: Mapping[bytes, int]) -> None:
        """Keeps this set up to date with the guards that the seeding role's path selector uses."""
        self._paths = paths
        paths.on_guards = partial(self._update, circuits_per_relay)

    def refresh_guards(self, now: float) -> list[Relay]:
        if self._paths is not None:
            self._paths.refresh_guards(now)
        return list(self._relays.values())

    def close_if_last_hop_becomes_guard(self, circuit: Circuit) -> None:
        """Arranges to close a circuit to a public seeder if its rendezvous point becomes our guard."""
        self._watched = [other for other in self._watched if not other.closed] + [circuit]

    def _update(self, circuits_per_relay: Mapping[bytes, int], in_use: list[Relay], now: float) -> None:
        new = {relay.id: relay for relay in in_use if relay not in self}
        # A guard that is no longer selected stays in the set for as long as it carries any of our circuits.
        self._relays = {
            id: relay for id, relay in self._relays.items() if relay in in_use or id in circuits_per_relay
        } | new
        for circuit in self._watched if new else ():
            if circuit.path[-1].id in new:
                self._host.timer(partial(circuit.abort, CloseReason.OWN_GUARD), now)
