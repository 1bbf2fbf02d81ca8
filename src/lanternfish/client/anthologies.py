"""Serves and fetches an edition's anthology, through which mirrors get its small collections together."""

import contextlib
import math
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any
from weakref import WeakValueDictionary

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.host import ConditionVariable, Semaphore, no_op_callback
from lanternfish.manifest import Anthology, ShareUri, WholeCollection
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.service import Listing
from lanternfish.store import DamagedPiecesError
from lanternfish.swarm.download.fetch import PieceFetcher
from lanternfish.swarm.messages import manifest_parcel_count
from lanternfish.swarm.upload import Seeding
from lanternfish.swarm.upload.seeding import always

# A collection is left to an ordinary download once it has waited this long and no connected seeder has it.
UNHELD_COLLECTION_PATIENCE_S = 5.0
# So are all the collections of the edition, once none has arrived for this long.
ANTHOLOGY_PATIENCE_S = 30.0
IDLE_ANTHOLOGY_LIFETIME_S = 10.0
# A mirror has at most this many small collections on their way to its disk, which take at most 32 MiB.
MAX_PREFETCHED_COLLECTIONS = 128
MAX_CONCURRENT_SAVES = 16  # Each takes forty syncs, which a file system commits together.
# A collection from an anthology evidently has another seeder, and announcing it costs more than fetching it
# did. The mirror therefore spreads those announcements over this long.
PREFETCHED_ANNOUNCEMENT_SPREAD_S = 600.0


def anthology_of(topic: ShareUri, catalogue: Catalogue) -> Anthology:
    return Anthology(topic, ((ShareUri.parse(item.link), item.bytes) for item in catalogue.collections))


class AnthologySeeder:
    """Serves each small collection for exactly as long as the seeding that was added for it stays open."""

    def __init__(
        self,
        user: UserNode,
        anthology: Anthology,
        members: Iterable[Seeding],
        *,
        public: bool,
        may_serve: Callable[[], bool] = always,
        is_mirrored: bool = False,
    ) -> None:
        self.manifest = anthology
        listing = Listing(is_edition=True, is_mirrored=is_mirrored)
        self._start = partial(user.start_seeding, self, public=public, listing=listing, may_serve=may_serve)
        self._members: dict[int, Seeding] = {}
        self._seeding: Seeding | None = None
        for member in members:
            self.add(member, user.host.now)

    def add(self, member: Seeding, now: float) -> None:
        uri = member.manifest.uri
        if (piece := self.manifest.piece_of.get(uri)) is None or member.closed or piece in self._members:
            return
        if uri.manifest_size + member.manifest.total_bytes != self.manifest.parcel_size(piece):
            return  # The catalogue has stated a false size.
        self._members[piece], member.on_closed = member, partial(self._remove, piece)
        if self._seeding:
            self._seeding.add_held_pieces(1 << piece, now)
        else:
            self._seeding = self._start(now, pieces=1 << piece)
            self._seeding.is_reported = False
            self._seeding.served.on_served = self._credit

    def close(self, now: float) -> None:
        while self._members:
            self._members.popitem()[1].on_closed = no_op_callback
        if self._seeding:
            self._seeding.close(now)

    def pieces(self) -> set[int]:
        return set(self._members)

    def read_piece(self, piece: int) -> bytes:
        if (member := self._members.get(piece)) is None:
            raise OSError("the collection is no longer served")
        try:
            parcels = [*map(member.source.read_piece, range(member.manifest.piece_count))]
        except DamagedPiecesError as error:
            # The collection's own seeding finds and reports the damage, when the mirror turns to that.
            raise OSError("the collection is damaged") from error
        return WholeCollection(member.manifest, parcels).encode()

    def _credit(self, piece: int, fraction: float) -> None:
        if member := self._members.get(piece):
            member.served.total_bytes += fraction * member.manifest.total_bytes

    def _remove(self, piece: int, now: float) -> None:
        assert self._seeding
        del self._members[piece]
        self._seeding.remove_held_pieces(1 << piece)
        self._seeding.disconnect_all(now)  # Some of its chunks may be waiting to be sent.


class AnthologyFetcher:
    """Fetches whole collections for one mirror, over connections that it keeps while any are wanted."""

    def __init__(self, user: UserNode, anthology: Anthology) -> None:
        self.anthology = anthology
        self._user = user
        self._awaited: dict[int, ConditionVariable] = {}
        self._arrived: dict[int, bytes] = {}  # Only awaited pieces are kept.
        self._fetcher: PieceFetcher | None = None
        self._gives_up_at = math.inf
        self._idle_timer = user.host.timer(self._disconnect)
        self._closed = False

    async def fetch(self, uri: ShareUri) -> WholeCollection | None:
        """Returns None if the collection cannot be had in this way."""
        host, began = self._user.host, self._user.host.now
        if self._closed or (piece := self.anthology.piece_of.get(uri)) is None:
            return None
        if not self._fetcher:
            self._fetcher = self._user.open_piece_fetcher(self.anthology.uri, began, self._on_piece)
            self._gives_up_at = began + ANTHOLOGY_PATIENCE_S
        self._idle_timer.cancel()
        fetcher, self._awaited[piece] = self._fetcher, ConditionVariable(host)
        fetcher.want_pieces(self.anthology, 1 << piece, began)
        try:
            while piece not in self._arrived:
                if host.now > self._gives_up_at:
                    self.close(host.now)
                if self._closed or (
                    host.now > began + UNHELD_COLLECTION_PATIENCE_S and self._is_unheld(piece)
                ):
                    return None
                await self._awaited[piece].wait_until(lambda: piece in self._arrived, 1)
            return self.anthology.open_parcel(piece, self._arrived[piece])
        finally:
            fetcher.drop_unrequested_pieces(1 << piece)
            self._arrived.pop(piece, None)
            del self._awaited[piece]
            if not (self._awaited or self._closed):
                self._idle_timer.set(host.now + IDLE_ANTHOLOGY_LIFETIME_S)

    def close(self, now: float) -> None:
        self._closed = True
        self._disconnect(now)

    def _is_unheld(self, piece: int) -> bool:
        """Whether seeders are connected, and none of them has this piece."""
        assert self._fetcher
        peers, number = self._fetcher.pool.peers, manifest_parcel_count(self.anthology.uri) + piece
        return bool(peers) and not any(peer.has >> number & 1 for peer in peers)

    def _on_piece(self, piece: int, parcel: bytes, now: float) -> None:
        assert self._fetcher
        self._fetcher.table.free_completed_parcels()
        self._gives_up_at = now + ANTHOLOGY_PATIENCE_S
        if piece in self._awaited:
            self._arrived[piece] = parcel
            self._awaited[piece].notify()

    def _disconnect(self, now: float) -> None:
        self._idle_timer.cancel()
        if self._fetcher:
            self._fetcher.close(now)
        self._fetcher = None


class MirrorAnthology:
    """Fetches and serves the anthology of whichever edition a mirror follows, if that is a large one."""

    def __init__(
        self, user: UserNode, uri: CatalogueUri, public: bool, may_serve: Callable[[], bool]
    ) -> None:
        self.saving_slots = Semaphore(user.host, MAX_CONCURRENT_SAVES)
        self._user = user
        self._uri = uri
        self._public = public
        self._may_serve = may_serve
        self._room = Semaphore(user.host, MAX_PREFETCHED_COLLECTIONS)
        self._topic: ShareUri | None = None
        self._fetcher: AnthologyFetcher | None = None
        self._seeder: AnthologySeeder | None = None
        self._seedings: WeakValueDictionary[ShareUri, Seeding] = WeakValueDictionary()

    def follow(self, catalogue: Catalogue, items: Mapping[ShareUri, CatalogueEntry], now: float) -> None:
        self._topic = self._uri.seeders_topic(len(catalogue.collections))
        seedings = list(self._seedings.values())
        for seeding in seedings:
            seeding.set_catalogue(self._topic, now)
        self.close(now)
        if self._topic:
            anthology = Anthology(self._topic, ((uri, item.bytes) for uri, item in items.items()))
            self._fetcher = AnthologyFetcher(self._user, anthology)
            self._seeder = AnthologySeeder(
                self._user,
                anthology,
                seedings,
                public=self._public,
                may_serve=self._may_serve,
                is_mirrored=True,
            )

    async def prefetch(self, uri: ShareUri | None) -> tuple[WholeCollection | None, contextlib.ExitStack]:
        """Tries to fetch a collection. Also returns its place in memory, to be released once it is saved."""
        with contextlib.ExitStack() as room:
            if uri and self._fetcher and uri in self._fetcher.anthology.piece_of:
                room.enter_context(await self._room.acquire())
                tried = None
                while self._fetcher and self._fetcher is not tried:  # A new edition may arrive meanwhile.
                    if whole := await (tried := self._fetcher).fetch(uri):
                        return whole, room.pop_all()
        return None, room

    def download_options(self, whole: WholeCollection | None) -> dict[str, Any]:
        """Returns the options for `UserNode.start_download`, for a collection that the edition lists."""
        delay_s = self._user.host.random.uniform(0, PREFETCHED_ANNOUNCEMENT_SPREAD_S) if whole else 0
        listing = Listing(self._topic, delay_s, is_mirrored=True)
        return {"listing": listing, "in_memory": whole}

    def serve(self, seeding: Seeding | None, now: float) -> None:
        if seeding:
            self._seedings[seeding.manifest.uri] = seeding
            seeding.set_catalogue(self._topic, now)
            if self._seeder:
                self._seeder.add(seeding, now)

    def close(self, now: float) -> None:
        for part in self._fetcher, self._seeder:
            if part:
                part.close(now)
        self._fetcher = self._seeder = None
