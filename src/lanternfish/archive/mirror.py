"""Keeps a copy of all that a catalogue lists, and seeds it, the catalogue included.

It deletes nothing. A collection that leaves the catalogue is no longer seeded, and its files stay.
"""

from collections import deque
from functools import partial
from pathlib import Path

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.order import Order
from lanternfish.archive.pointer import CatalogueUri, Pointer, time_of
from lanternfish.archive.publisher import CataloguePublisher
from lanternfish.archive.subscriber import Subscriber, place_for
from lanternfish.archive.subscriptions import Subscriptions
from lanternfish.host import ignore
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.store import Destination

AT_ONCE = 3
STALL_TIMEOUT = 60.0  # a download that receives nothing for this long gives up its turn
REVIEW_INTERVAL = 5.0


class CatalogueMirror:
    def __init__(
        self, user: UserNode, uri: CatalogueUri, subscriptions: Subscriptions, folder: Path, now: float
    ) -> None:
        self.links: frozenset[str] = frozenset()  # all that the edition lists
        self._user = user
        self._uri = uri
        self._disk = subscriptions.disk
        self._folder = folder
        self._publisher: CataloguePublisher | None = None
        self._version: int | None = None
        self._told = False
        self._waiting: deque[tuple[ShareUri, float]] = deque()  # each with when it may next be tried
        self._fetching: dict[ShareUri, Order] = {}
        self._seeding: dict[ShareUri, Order] = {}
        self._timer = user.host.timer(self._review, now + REVIEW_INTERVAL)
        self._subscriber = Subscriber(user, uri, subscriptions, folder, now, on_edition=self._on_edition)

    def close(self, now: float) -> None:
        self._timer.cancel()
        for part in self._subscriber, self._publisher, *self._fetching.values(), *self._seeding.values():
            if part:
                part.close(now)

    def _on_edition(self, pointer: Pointer, catalogue: Catalogue, now: float) -> None:
        if self._publisher:
            self._publisher.close(now)
        self._publisher = CataloguePublisher(self._user, pointer, now, ignore)
        self._follow(pointer.version, catalogue, now)
        self._review(now)

    def _follow(self, version: int, catalogue: Catalogue, now: float) -> None:
        if version == self._version:
            return
        self._version, self._told = version, False
        listed = dict.fromkeys(ShareUri.parse(item.link) for item in catalogue.collections)
        self.links = frozenset(map(str, listed))
        for orders in self._fetching, self._seeding:
            for uri in [uri for uri in orders if uri not in listed]:
                orders.pop(uri).close(now)
        started = self._fetching | self._seeding
        self._waiting = deque((uri, now) for uri in listed if uri not in started)
        self._report("edition", f"Following {catalogue.title}, which lists {len(listed)} in all.")

    def _review(self, now: float) -> None:
        self._timer.set(now + REVIEW_INTERVAL)
        known = self._subscriber.subscription
        if self._version is None and known and known.catalogue and known.version is not None:
            # After a restart, a newer edition that nobody seeds must not keep us from serving what we have.
            self._follow(known.version, known.catalogue, now)
        if self._version is None:
            cause = self._subscriber.refusal or self._subscriber.waiting
            self._user.host.report(
                "waiting", link=str(self._uri), stage="catalogue", cause=cause, retry_s=REVIEW_INTERVAL
            )
            return
        for uri, order in list(self._fetching.items()):
            if self._waiting and now > order.moved_at + STALL_TIMEOUT:
                self._fetching.pop(uri).close(now)
                self._waiting.append((uri, now + REVIEW_INTERVAL))
        while self._waiting and len(self._fetching) < AT_ONCE and self._waiting[0][1] <= now:
            uri, _ = self._waiting.popleft()
            claim = partial(Destination, uri, place_for(uri, self._folder), disk=self._disk)
            self._fetching[uri] = Order(self._user, uri, claim, now, partial(self._on_end, uri), seed=True)
        if not self._waiting and not self._fetching and not self._told:
            self._told = True
            self._report("mirrored", "Everything in this edition is saved, and is being seeded.")

    def _on_end(self, uri: ShareUri, path: Path | None, now: float) -> None:
        order = self._fetching.pop(uri)
        if path:
            self._seeding[uri] = order
        else:
            self._waiting.append((uri, now + STALL_TIMEOUT))
        self._review(now)

    def _report(self, event: str, message: str) -> None:
        edition = self._version and time_of(self._version)
        self._user.host.report(event, link=str(self._uri), edition=edition, message=message)
