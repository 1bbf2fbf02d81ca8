"""Keeps copies of what a catalogue lists, and seeds them, the catalogue included.

With no limit on its disk it takes everything and deletes nothing. With one, a `curator` chooses.
Either way, a collection that leaves the catalogue is no longer seeded.
"""

from collections import deque
from collections.abc import Collection, Iterable
from functools import partial
from pathlib import Path

from lanternfish.archive.catalogue import Catalogue, Item
from lanternfish.archive.copies import Copies
from lanternfish.archive.curator import Curator
from lanternfish.archive.edition_cache import EditionCache
from lanternfish.archive.editions import Editions
from lanternfish.archive.mirror_policy import Turn
from lanternfish.archive.order import QUEUE, Order
from lanternfish.archive.pointer import CatalogueUri, Pointer, time_of
from lanternfish.archive.publisher import CataloguePublisher
from lanternfish.archive.subscriber import Subscriber
from lanternfish.archive.subscriptions import Subscriptions
from lanternfish.host import ignore
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode

AT_ONCE = 3
STALL_TIMEOUT = 60.0  # a download that receives nothing for this long gives up its turn
REVIEW_INTERVAL = 5.0


class CatalogueMirror:
    def __init__(
        self,
        user: UserNode,
        uri: CatalogueUri,
        subscriptions: Subscriptions,
        folder: Path,
        now: float,
        *,
        public: bool = False,
        disk: int | None = None,
    ) -> None:
        self.links: frozenset[str] = frozenset()  # all that the edition lists
        self.saved: dict[ShareUri, Path] = {}  # where those are that are whole, and being seeded
        self.title: str | None = None
        self.public = public
        self._user = user
        self._uri = uri
        self._disk = subscriptions.disk
        self._items: dict[ShareUri, Item] = {}
        self._wanted: dict[ShareUri, None] = {}
        self._copies = Copies(self._disk, folder, uri, limit=disk)
        self._editions = Editions(self._disk, folder, uri)
        self._edition_cache = EditionCache(self._disk, folder, uri)
        self._curator = None if disk is None else Curator(user, uri, self, self._copies, disk)
        self._publisher: CataloguePublisher | None = None
        self._version: int | None = None
        self._told = False
        self._waiting: deque[tuple[ShareUri, float]] = deque()  # each with when it may next be tried
        self._fetching: dict[ShareUri, Order] = {}
        self._turns: dict[ShareUri, Turn] = {}
        self._seeding: dict[ShareUri, Order] = {}
        self._timer = user.host.timer(self._review, now + REVIEW_INTERVAL)
        self._subscriber = Subscriber(
            user,
            uri,
            subscriptions,
            folder,
            now,
            on_edition=self._on_edition,
            public=public,
            claim=self._edition_cache.claim,
        )

    @property
    def started(self) -> Collection[ShareUri]:
        return self._fetching | self._seeding

    @property
    def progress(self) -> tuple[int, int]:
        """The bytes of the collections that are whole, and of all that it means to hold."""
        sizes = {uri: self._items[uri].bytes for uri in self._wanted if uri in self._items}
        return sum(size for uri, size in sizes.items() if uri in self.saved), sum(sizes.values())

    def hold(self, uris: Iterable[ShareUri], now: float) -> None:
        """Fetches and seeds these, in order, and stops with any other."""
        wanted = self._wanted = dict.fromkeys(uris)
        for orders in self._fetching, self._seeding:
            for uri in [uri for uri in orders if uri not in wanted]:
                orders.pop(uri).close(now)
        self.saved = {uri: path for uri, path in self.saved.items() if uri in wanted}
        started = self.started
        self._waiting = deque((uri, now) for uri in wanted if uri not in started)
        self._timer.set_by(now)

    def close(self, now: float) -> None:
        self._timer.cancel()
        for part in (
            self._curator,
            self._subscriber,
            self._publisher,
            *self._fetching.values(),
            *self._seeding.values(),
        ):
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
        self._version, self._told, self.title = version, False, catalogue.title
        self._items = {ShareUri.parse(item.link): item for item in catalogue.collections}
        self.links = frozenset(map(str, self._items))
        if self._curator:
            self._curator.offer(self._items, now, reserved=len(catalogue.encode()))
        else:
            self.hold(self._items, now)
        self._report("edition", f"Following {catalogue.title}, which lists {len(self._items)} in all.")

    def _review(self, now: float) -> None:
        self._timer.set(now + REVIEW_INTERVAL)
        if self._curator and (editions := self._subscriber.editions):
            # If this fails, the next review tries again.
            self._user.host.run(QUEUE, partial(self._edition_cache.keep_only, editions), ignore, ignore)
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
            too_slow = self._turns[uri].is_over(order.verified_bytes, now)
            if self._waiting and (too_slow or now > order.moved_at + STALL_TIMEOUT):
                self._fetching.pop(uri).close(now)
                self._waiting.append((uri, now + REVIEW_INTERVAL))
        while self._waiting and len(self._fetching) < AT_ONCE and self._waiting[0][1] <= now:
            uri, _ = self._waiting.popleft()
            self._fetching[uri] = self._order(uri, now)
            self._turns[uri] = Turn(uri.manifest_size, now)
        self._turns = {uri: self._turns[uri] for uri in self._fetching}
        choosing = self._curator is not None and not self._curator.has_chosen
        if not (self._waiting or self._fetching or self._told or choosing):
            self._told, what = (
                True,
                "All that is chosen for now" if self._curator else "Everything in this edition",
            )
            self._report("mirrored", f"{what} is saved, and is being seeded.")

    def _order(self, uri: ShareUri, now: float) -> Order:
        claim = partial(self._copies.claim, uri, self._editions.latest, keep=not self._curator)
        # A curator has reserved only the room that the catalogue says is needed.
        largest = self._items[uri].bytes if self._curator else None
        on_end = partial(self._on_end, uri)
        return Order(self._user, uri, claim, now, on_end, seed=True, public=self.public, largest=largest)

    def _on_end(self, uri: ShareUri, path: Path | None, now: float) -> None:
        order = self._fetching.pop(uri)
        if path:
            self._seeding[uri], self.saved[uri] = order, path
            # If this fails it costs only room, and the next start tries again.
            self._user.host.run("editions", partial(self._editions.add, path), ignore, ignore)
        else:
            self._waiting.append((uri, now + STALL_TIMEOUT))
        self._review(now)

    def _report(self, event: str, message: str) -> None:
        edition = self._version and time_of(self._version)
        self._user.host.report(event, link=str(self._uri), edition=edition, message=message)
