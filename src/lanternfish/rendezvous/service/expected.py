"""Recognises introductions for collections that a seeder is about to offer, so that those can go first.

Opening ten thousand collections takes far longer than a reader should have to wait for one of them.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from lanternfish.manifest import ShareUri

# This many introductions are kept for each expected collection. Downloaders repeat any others.
MAX_EARLY_INTRODUCTIONS = 8

Callback = Callable[[float], object]


class ExpectedCollections:
    """The collections that one node is opening. Nothing is announced or answered for them."""

    def __init__(self) -> None:
        self.additions = 0  # Counts every collection that has ever been expected.
        self._expected: dict[ShareUri, tuple[Callback, list[Callback]]] = {}

    def __iter__(self) -> Iterator[ShareUri]:
        return iter(self._expected)

    @contextmanager
    def expecting(self, uri: ShareUri, hurry: Callback) -> Iterator[None]:
        """Calls `hurry` once if a downloader asks for the collection before it is offered."""
        self._expected[uri] = hurry, []
        self.additions += 1
        try:
            yield
        finally:
            self._expected.pop(uri, None)

    def hold(self, uri: ShareUri, deliver: Callback, now: float) -> None:
        """Keeps the delivery of an introduction until its collection is offered."""
        if uri in self._expected:
            hurry, deliveries = self._expected[uri]
            if not deliveries:
                hurry(now)
            deliveries[:] = [*deliveries, deliver][-MAX_EARLY_INTRODUCTIONS:]

    def take_deliveries(self, uri: ShareUri) -> list[Callback]:
        return self._expected.pop(uri)[1] if uri in self._expected else []
