"""Replaces the descriptor of a collection that a large seeder has stopped offering.

That descriptor would go on claiming a whole copy for hours, and its introduction circuits stay open for
the seeder's other collections, so whoever counts copies would believe it. The last one claims no such copy.
"""

from collections.abc import Callable
from typing import TYPE_CHECKING

from lanternfish.host import Host, evict_oldest_entries, no_op_callback
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.service.announcer import PublishedDescriptor

if TYPE_CHECKING:
    from lanternfish.rendezvous.service.listener import OfferedCollection

# A collection is often offered again at once, and a seeder that is stopping needs no farewells.
FAREWELL_DELAY_S = 10.0
FAREWELL_REVIEW_INTERVAL_S = 3.0
FAREWELL_PATIENCE_S = 60.0
MAX_CONCURRENT_FAREWELLS = 16
MAX_WAITING_FAREWELLS = 20_000  # Beyond this, the oldest descriptors are left to expire.

Farewell = Callable[[float], PublishedDescriptor | None]


def say_farewell(offer: "OfferedCollection", now: float) -> PublishedDescriptor | None:
    """Publishes a closed offer's last descriptor, unless its introduction circuits have closed too."""
    listener, circuits = offer._listener, offer._intro_circuits
    if circuits not in listener._sets or not (standing := listener._standing.get(offer._uri, now)):
        return None
    # A later offer must not rely on the descriptor that this one replaces.
    listener._standing.put(offer._uri, standing._replace(renew_at_unix=0), now)
    published = offer._take_slots(False, no_op_callback)
    published.publish(offer._seeder_keys.sign(listener._public, False, circuits.circuit_addresses), now)
    return published


class Farewells:
    """Announces one listener's last descriptors, a few at a time."""

    def __init__(self, host: Host) -> None:
        self._waiting: dict[ShareUri, tuple[Farewell, float]] = {}  # Each with the time when it is due.
        # Each with the time at which it ends.
        self._announcing: dict[ShareUri, tuple[PublishedDescriptor, float]] = {}
        self._timer = host.timer(self._review)

    def add(self, uri: ShareUri, farewell: Farewell, now: float) -> None:
        self._waiting[uri] = farewell, now + FAREWELL_DELAY_S
        evict_oldest_entries(self._waiting, MAX_WAITING_FAREWELLS)
        self._timer.set_no_later_than(now + FAREWELL_DELAY_S)

    def cancel(self, uri: ShareUri, now: float) -> None:
        """A new offer takes the same ring slots, which a farewell must not overwrite."""
        self._waiting.pop(uri, None)
        if uri in self._announcing:
            self._announcing.pop(uri)[0].close(now)

    def _review(self, now: float) -> None:
        for uri, (published, ends_at) in [*self._announcing.items()]:
            if now >= ends_at:
                self.cancel(uri, now)
            elif published.is_stored:  # The slower replicas get until the next review.
                self._announcing[uri] = published, now
        while self._waiting and len(self._announcing) < MAX_CONCURRENT_FAREWELLS:
            uri, (farewell, due) = next(iter(self._waiting.items()))
            if now < due:
                break
            del self._waiting[uri]
            if last := farewell(now):
                self._announcing[uri] = last, now + FAREWELL_PATIENCE_S
        if self._waiting or self._announcing:
            self._timer.set(now + FAREWELL_REVIEW_INTERVAL_S)
