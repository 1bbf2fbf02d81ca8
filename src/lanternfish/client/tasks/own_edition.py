"""Signs a takedown, and serves and announces the home's own edition, for a publication or for a courier."""

import contextlib
from collections.abc import Callable
from functools import partial
from typing import Self

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.file_descriptions import open_descriptions, pieces_describing
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.client.events import Event
from lanternfish.client.seeds import SeedingContext
from lanternfish.client.task import Task, close_on_exit
from lanternfish.client.tasks.announcing import CataloguePointerAnnouncer, PointerWatch
from lanternfish.client.tasks.desk import Desk
from lanternfish.directory import Side
from lanternfish.host import ConditionVariable, TaskGroup
from lanternfish.library import editions
from lanternfish.library.library import Library
from lanternfish.library.records import PublishedEdition
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.rendezvous.service import Listing
from lanternfish.swarm.upload import Seeding

FINDABLE_POLL_INTERVAL_S = 0.25
MIRROR_POLL_INTERVAL_S, LOST_FILES_POLL_INTERVAL_S = 1.0, 2.0


async def remember_pointer(client: SeedingContext, pointer: SignedEditionPointer) -> None:
    """Records a pointer from the ring, so that no edition is signed over it without consent."""
    store = partial(SubscriptionTable(client.library.database).store_if_newer, pointer)
    await client.run_library_transaction(store, "catalogues")


async def sign_takedown(client: SeedingContext, task: Task | None) -> str | None:
    """Signs the last edition without what has been taken down, or returns why not. Ask the ring first."""

    def sign() -> str | None:
        editions.sign_takedown(client.library, unix_time)
        return editions.why_takedown_is_not_signed(client.library, client.library.database.choices)

    unix_time = client.host.unix_time(client.host.now)
    return await client.wait_out_full_disk(partial(client.run_library_transaction, sign), task)


class OwnEdition:
    """One signed edition while it is served, with the descriptions of its files but not its collections."""

    def __init__(
        self,
        client: SeedingContext,
        record: PublishedEdition,
        catalogue: Catalogue,
        seeding: Seeding,
        *,
        public: bool,
    ) -> None:
        self.record, self.catalogue, self.seeding = record, catalogue, seeding
        self.pointer = SignedEditionPointer.decode(CatalogueUri.parse(record.link), record.pointer)
        self.announcer: CataloguePointerAnnouncer | None = None
        self.desk: Desk | None = None  # It deals with the mirrors while the edition is announced.
        self.watch: PointerWatch | None = None
        self.descriptions: Seeding | None = None
        self._client, self._host, self._public = client, client.host, public

    @classmethod
    async def open(
        cls, client: SeedingContext, record: PublishedEdition, held: contextlib.ExitStack, *, public: bool
    ) -> Self:
        """Seeds the edition until `held` exits."""
        host, user, job = client.host, client.user_node, partial(client.host.await_blocking_job, "library")
        document, catalogue = await job(partial(editions.open_published_edition, client.library, record))
        describing = partial(open_descriptions, catalogue, client.library.database.load_document)
        companion = None
        if catalogue.descriptions and (source := await job(describing)):
            companion = user.start_seeding(source, host.now, public=public, listing=Listing(is_edition=True))
            held.enter_context(close_on_exit(host, companion)).is_reported = False
        is_large = bool(CatalogueUri.parse(record.link).seeders_topic(len(record.listed())))
        seeding = user.start_seeding(document, host.now, public=public, listing=Listing(is_edition=is_large))
        own = cls(client, record, catalogue, held.enter_context(close_on_exit(host, seeding)), public=public)
        own.descriptions = companion
        return own

    async def _withhold_descriptions_of_lost_files(self, companion: Seeding) -> None:
        """A description is given out only while its file is. A disk that is away has lost no file."""
        seeds, load, withheld = self._client.seeds, self._client.library.database.load_document, 0
        parts = {one.link: one.described.part for one in self.catalogue.collections if one.described}
        known: dict[str, set[str]] = {}
        while True:
            lost = {part: names for link, part in parts.items() if (names := seeds.names_of_lost_files(link))}
            if lost != known:
                known, find = lost, partial(pieces_describing, companion.manifest, lost, load)
                before, withheld = withheld, await self._host.await_blocking_job("library", find)
                companion.remove_held_pieces(withheld)
                companion.add_held_pieces(before & ~withheld, self._host.now)
            await self._host.sleep(LOST_FILES_POLL_INTERVAL_S)

    async def announce(
        self, notify: Callable[[], object], tell: Callable[[Event], object], task: Task | None
    ) -> SignedEditionPointer:
        """Announces the edition until the ring has a newer one, and returns that one's pointer."""
        host, user, news = self._host, self._client.user_node, ConditionVariable(self._host)
        self.watch = watch = PointerWatch(user, CatalogueUri(self.pointer.key), Side.SEED, news.notify)
        announcer = CataloguePointerAnnouncer(user, self.pointer, host.now, lambda _: notify())
        try:
            with close_on_exit(host, announcer), TaskGroup(host) as group:
                self.announcer = announcer
                if self.descriptions:
                    group.spawn("withholding", self._withhold_descriptions_of_lost_files(self.descriptions))
                self.desk = desk = Desk(self._client, self.record, self.pointer, self.catalogue)
                group.spawn(desk, desk.run(tell, public=self._public))
                while not self.seeding.findable:
                    await host.sleep(FINDABLE_POLL_INTERVAL_S)
                notify()
                group.spawn("recording", self._record_progress(announcer, desk, notify, task))
                # A mirror that has a newer edition may have been away at the start.
                group.spawn(watch, watch.run(counts_as_download=False))
                await news.wait_until(lambda: watch.newest and watch.newest.version > self.pointer.version)
                assert watch.newest
                return watch.newest
        finally:
            if watch.final_answer:
                self._client.seeds.watched_until = host.now
            self.announcer = self.desk = self.watch = None

    async def _record_progress(
        self,
        announcer: CataloguePointerAnnouncer,
        desk: Desk,
        notify: Callable[[], object],
        task: Task | None,
    ) -> None:
        async def note(step: Callable[[Library, bytes], None]) -> None:
            commit = partial(
                client.run_library_transaction, partial(step, client.library, self.record.pointer)
            )
            await client.wait_out_full_disk(commit, task)
            notify()

        client = self._client
        while not announcer.findable:
            await self._host.sleep(FINDABLE_POLL_INTERVAL_S)
        if self.record.takedown == "signed":
            await note(editions.note_takedown_announced)
        if self.record.takedown in ("signed", "announced") or not self.record.has_mirrors:
            while not _is_held(desk):
                await self._host.sleep(MIRROR_POLL_INTERVAL_S)
            await note(editions.note_edition_held)


def _is_held(desk: Desk) -> bool:
    """Anybody can pose as a mirror, so strangers count only for a publisher that has named none."""
    found = desk.describe()
    return any(one["has_followed"] for one in found["named"]) if found["named"] else found["followers"] > 0
