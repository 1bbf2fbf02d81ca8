"""Follows one catalogue: finds the newest pointer, remembers it, and only then fetches its edition."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from lanternfish.archive.catalogue import FILE_NAME, MAX_CATALOGUE, Catalogue
from lanternfish.archive.order import Order
from lanternfish.archive.pointer import CatalogueUri, Pointer
from lanternfish.archive.subscriptions import Subscription, Subscriptions
from lanternfish.directory import Side
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.client import Lookup
from lanternfish.store import Destination, Kind, StoreError, staging_name
from lanternfish.swarm import DiskQueue
from lanternfish.wire import Malformed

# The first ring relay to answer may be behind, or lying. The others get this long to speak.
SETTLING = 4.0
RETRY = 10.0


class Subscriber:
    def __init__(
        self,
        user: UserNode,
        uri: CatalogueUri,
        subscriptions: Subscriptions,
        folder: Path,
        now: float,
        *,
        on_edition: Callable[[Pointer, Catalogue, float], object] | None = None,
        public: bool = False,
        claim: Callable[[ShareUri], Destination] | None = None,
    ) -> None:
        """Editions are saved below `folder`, or wherever `claim` puts them.

        With `on_edition` they are seeded too, the one held included.
        """
        self.uri = uri
        self.subscription: Subscription | None = None
        self.heard: Pointer | None = None  # the newest on the ring, which may be older than what we know
        self.refusal: str | None = None  # why the newest edition is of no use
        self._user = user
        self._subscriptions = subscriptions
        self._claim = claim or (lambda uri: Destination(uri, place_for(uri, folder), disk=subscriptions.disk))
        self._on_edition = on_edition
        self._public = public
        self._heard_at = now
        self._ordered: Pointer | None = None
        self._orders: dict[ShareUri, Order] = {}  # the edition that is held is seeded until the next is
        self._held: ShareUri | None = None
        self._retry = user.host.timer(self._place_order)
        self._disk_queue = DiskQueue(user.host, "catalogues", self._on_refused)
        self._disk_queue.run(partial(subscriptions.get, uri), self._on_record)
        decode, circuits = partial(Pointer.decode, uri), user.circuits(Side.DOWNLOAD)
        self._lookup = Lookup(
            user.host, circuits, user.directory_client, uri.topic, now, decode, self._on_pointer
        )

    def is_settled(self, now: float) -> bool:
        """Whether the ring has answered, and nothing newer is on its way."""
        if not self.heard or not self.subscription or now < self._heard_at + SETTLING:
            return False
        done = self.subscription.up_to_date or self.refusal is not None
        return done and self.subscription.newest.version >= self.heard.version

    @property
    def editions(self) -> list[ShareUri]:
        """The editions in use, which are at most two: the one that is seeded, and the one being fetched."""
        return [*self._orders]

    @property
    def waiting(self) -> str:
        if self._disk_queue.trouble:
            return self._disk_queue.trouble
        if self.heard:
            return "the newest edition has not arrived"
        return self._user.directory_client.waiting or "neither its publisher nor a mirror has been found"

    def close(self, now: float) -> None:
        self._lookup.close(now)
        self._retry.cancel()
        self._disk_queue.close(lambda: None)
        self._close_orders(None, now)

    def _close_orders(self, spared: ShareUri | None, now: float) -> None:
        for uri in [uri for uri in self._orders if uri != spared]:
            self._orders.pop(uri).close(now)

    def _on_pointer(self, pointer: Pointer, now: float) -> None:
        def see() -> Subscription | None:
            self._subscriptions.see(pointer)
            return self._subscriptions.get(self.uri)

        if not self.heard:
            self._heard_at = now
        self.heard = pointer
        self._lookup.eager = self._on_edition is None
        self._disk_queue.run(see, self._on_record)

    def _on_record(self, subscription: Subscription | None, now: float) -> None:
        self.subscription = subscription
        wanted = subscription and (self._on_edition or not subscription.up_to_date)
        if subscription and wanted and subscription.newest != self._ordered:
            self._ordered, self.refusal = subscription.newest, None
            self._place_order(now)

    def _place_order(self, now: float) -> None:
        assert self._ordered
        self._retry.cancel()
        uri = self._ordered.edition
        self._close_orders(self._held if self._held != uri else None, now)
        self._orders[uri] = Order(
            self._user,
            uri,
            partial(self._claim, uri),
            now,
            partial(self._on_fetched, self._ordered),
            seed=self._on_edition is not None,
            public=self._public,
            largest=MAX_CATALOGUE,
        )

    def _on_fetched(self, pointer: Pointer, path: Path | None, now: float) -> None:
        if path:
            self._disk_queue.run(partial(self._keep, pointer, path), partial(self._on_kept, pointer))
        else:
            self._retry.set(now + RETRY)

    def _keep(self, pointer: Pointer, path: Path) -> tuple[Catalogue, Subscription | None]:
        disk = self._subscriptions.disk
        entry = disk.stat(path)
        try:
            if path.name != FILE_NAME or not entry or entry.kind is not Kind.FILE:
                raise Malformed
            catalogue = Catalogue.decode(disk.read(path, 0, MAX_CATALOGUE))
        except Malformed:
            raise StoreError("its newest edition is not a catalogue; tell its publisher") from None
        self._subscriptions.hold(pointer, catalogue)
        return catalogue, self._subscriptions.get(self.uri)

    def _on_kept(self, pointer: Pointer, kept: tuple[Catalogue, Subscription | None], now: float) -> None:
        self._on_record(kept[1], now)
        if self._on_edition and pointer == self._ordered:
            self._held = pointer.edition
            self._close_orders(self._held, now)
            self._on_edition(pointer, kept[0], now)

    def _on_refused(self, message: str, now: float) -> None:
        self.refusal = message
        self._user.host.report("failed", link=str(self.uri), message=message)


def place_for(uri: ShareUri, folder: Path) -> Path:
    """Each collection has a folder of its own, since a revised collection keeps its name."""
    return folder / staging_name(uri)[:12]
