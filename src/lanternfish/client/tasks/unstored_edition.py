"""Reads a catalogue's newest edition into memory, for a mirror whose disk cannot take it.

An edition may withdraw a collection, and that must not wait for room.
"""

import contextlib
from collections.abc import Callable
from functools import partial

from lanternfish.archive.catalogue import MAX_CATALOGUE_BYTES, MAX_EDITION_MANIFEST_BYTES, Catalogue
from lanternfish.archive.pointer import SignedEditionPointer
from lanternfish.client.task import close_on_exit
from lanternfish.client.tasks.subscriber import (
    EDITION_PATIENCE_S,
    CatalogueSubscriber,
    as_needed_by_mirror,
)
from lanternfish.host import ConditionVariable, no_op_callback
from lanternfish.library.subscriptions import SubscriptionTable, holding_whole_editions
from lanternfish.node.user import UserNode
from lanternfish.runtime.errors import Refused
from lanternfish.swarm.download import OnDemandFetcher
from lanternfish.wire import Malformed

# The disk must have held up an edition at two checks in a row, which are this far apart.
DISK_CHECK_INTERVAL_S = 5.0
_JOB_QUEUE = "unstored editions"


class UnstoredEditionReader:
    """Stands by a mirror's subscriber, and notifies its `news` when `edition` changes."""

    def __init__(
        self,
        user: UserNode,
        subscriber: CatalogueSubscriber,
        table: SubscriptionTable,
        using_reserve: Callable[[], contextlib.AbstractContextManager[None]],
    ) -> None:
        self.edition: tuple[int, Catalogue] | None = None  # Its version, and what a mirror needs of it.
        self._user = user
        self._host = user.host
        self._subscriber = subscriber
        self._table, self._using_reserve = table, using_reserve
        self._read_version = 0

    async def run(self) -> None:
        while True:
            pointer = self._held_up()
            await self._host.sleep(DISK_CHECK_INTERVAL_S)
            if pointer and pointer == self._held_up():
                try:
                    await self._read(pointer)
                except Malformed:  # The subscriber reports that, once it can store the edition.
                    self._read_version = pointer.version

    def _held_up(self) -> SignedEditionPointer | None:
        pointer = self._subscriber.held_up_by_disk
        return pointer if pointer and pointer.version > self._read_version else None

    async def _read(self, pointer: SignedEditionPointer) -> None:
        def from_home() -> tuple[int, Catalogue] | None:
            with contextlib.suppress(OSError, Refused), holding_whole_editions():
                known = self._table.get(self._subscriber.uri, self._subscriber.subscription)
                if known and known.catalogue and known.version:
                    return known.version, as_needed_by_mirror(known.catalogue)
            return None

        def decode() -> Catalogue:
            with holding_whole_editions():
                return as_needed_by_mirror(Catalogue.decode(document))

        def store() -> None:
            with holding_whole_editions():
                self._table.store_if_newer(pointer, Catalogue.decode(document), may_add=False)

        def store_pointer() -> None:
            """With this, a restart never leads back to what the edition has withdrawn."""
            with contextlib.suppress(OSError, Refused), self._using_reserve():
                self._table.store_if_newer(pointer, may_add=False)

        job, known = self._host.await_blocking_job, self._subscriber.subscription
        if known and known.newest.version < pointer.version:
            await job(_JOB_QUEUE, store_pointer)
        if stored := await job(_JOB_QUEUE, from_home):
            self._follow(*stored)
        if self._held_up() == pointer and (document := await self._fetch(pointer)):
            catalogue = await job(_JOB_QUEUE, decode)
            self._follow(pointer.version, catalogue)
            # If the home has room, the edition then outlasts a restart.
            self._host.run(_JOB_QUEUE, store, no_op_callback, no_op_callback)

    def _follow(self, version: int, catalogue: Catalogue) -> None:
        if version > self._read_version:
            self._read_version, self.edition = version, (version, catalogue)
            self._subscriber.news.notify()

    async def _fetch(self, pointer: SignedEditionPointer) -> bytes:
        """Returns an edition's file, or nothing if its seeders have fallen silent."""
        host, news, parts = self._host, ConditionVariable(self._host), dict[int, bytes]()
        if pointer.edition.manifest_size > MAX_EDITION_MANIFEST_BYTES:
            raise Malformed("the edition lists more than one file")
        fetcher = self._user.open_on_demand_fetcher(pointer.edition, host.now, news.notify)
        with close_on_exit(host, fetcher):
            while not (manifest := fetcher.manifest) or len(parts) < manifest.piece_count:
                if fetcher.refusal or (manifest and manifest.total_bytes > MAX_CATALOGUE_BYTES):
                    raise Malformed("the edition is not a catalogue")
                lacking = [n for n in range(manifest.piece_count if manifest else 0) if n not in parts]
                if lacking:
                    fetcher.want_pieces(lacking, host.now)
                received = fetcher.received_chunks
                has_news = partial(_has_news, fetcher, lacking)
                if (
                    not await news.wait_until(has_news, EDITION_PATIENCE_S)
                    and fetcher.received_chunks == received
                ):
                    return b""
                for piece in lacking:
                    if manifest and (parcel := fetcher.cached_parcel(piece)):
                        parts[piece] = b"".join(part for _, part in manifest.unpack_parcel(piece, parcel))
        return b"".join(parts[piece] for piece in sorted(parts))


def _has_news(fetcher: OnDemandFetcher, lacking: list[int]) -> bool:
    return any(map(fetcher.cached_parcel, lacking)) if lacking else bool(fetcher.manifest or fetcher.refusal)
