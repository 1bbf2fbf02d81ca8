"""Keeps and serves an edition's previews and descriptions at a mirror.

DIR/.previews/CATALOGUE/NAME-ID    one collection's previews, where NAME is a hash of the collection's name
"""

import contextlib
import hashlib
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.custody import companions_of
from lanternfish.archive.editions import link_unchanged_files
from lanternfish.archive.read_only_copy import UNWRITABLE_ERRORS, ReadOnlyCopy
from lanternfish.client.events import Event, WaitingEvent
from lanternfish.client.task import close_on_exit, user_message_for_error
from lanternfish.client.tasks.fetching import AwaitableDownload, wait_until_writable
from lanternfish.client.tasks.mirrored_copy import watch_saved_copy
from lanternfish.host import ConditionVariable, Semaphore, TaskGroup
from lanternfish.manifest import Manifest, ShareUri, shown
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.service import MIRRORED
from lanternfish.store import (
    Disk,
    DownloadDestination,
    PieceStore,
    StoreError,
    downloads_saved_in_folder,
    staging_folder_name,
)
from lanternfish.store.removal import delete_working_files
from lanternfish.swarm.download import Download, disk_job_queue_name

MIRRORED_PREVIEWS_FOLDER = ".previews"
PREVIEWS_REVIEW_INTERVAL_S = 5.0
PREVIEWS_STALL_TIMEOUT_S = 60.0
MAX_RETRY_S = 3600.0  # The pause after a failure doubles up to this, or until the publisher starts again.

# It is given an edition, whether the mirror may serve, and `MirroredCompanions.note_descriptions`.
DescriptionsPasser = Callable[
    [Catalogue, Callable[[], bool], Callable[[bool, str | None], None]], Coroutine[Any, Any, None]
]


class CompanionHolder(Protocol):
    """What a mirror shows to the part of it that keeps the companions."""

    public: bool
    job_queue: str
    saved: dict[ShareUri, Path]
    may_serve: Callable[[], bool]

    @property
    def knows_what_it_wants(self) -> bool: ...

    @property
    def has_all_originals(self) -> bool: ...


class _Previews(NamedTuple):
    link: str
    bytes: int
    name: str  # The collection's.

    @property
    def folder_name(self) -> str:
        name = hashlib.sha256(self.name.encode()).hexdigest()[:12]
        return f"{name}-{staging_folder_name(ShareUri.parse(self.link))}"


class MirroredCompanions:
    """Serves each collection's previews only while the mirror serves that collection."""

    def __init__(
        self,
        user: UserNode,
        mirror: CompanionHolder,
        disk: Disk,
        folder: Path,
        news: ConditionVariable,
        report: Callable[[Event], object],
        pass_on_descriptions: DescriptionsPasser | None,
    ) -> None:
        self.listed: Sequence[str] = ()  # The edition's companions, in the order of reports to the publisher.
        self.served = set[str]()
        self.stores: dict[str, tuple[PieceStore, str]] = {}  # The whole previews, with their job queues.
        self.arriving: list[Download] = []
        self._user, self._host, self._mirror, self._disk = user, user.host, mirror, disk
        self._folder, self._news, self._report = folder, news, report
        self._pass_on_descriptions = pass_on_descriptions
        self._descriptions: str | None = None
        self._awaits_descriptions = False
        self._previews: dict[ShareUri, _Previews] = {}
        self._owners: dict[_Previews, list[ShareUri]] = {}  # Those that are wanted, with their collections.
        self._may_delete = False
        self._tidied_for: Mapping[_Previews, object] | None = None
        self._earlier: dict[_Previews, Path] = {}  # The former previews of the same collection.
        self._troubles: dict[str, WaitingEvent] = {}
        self._slot = Semaphore(user.host, 1)

    @property
    def is_complete(self) -> bool:
        if self._awaits_descriptions or len(self.served) < len(self._owners):
            return False
        return all(one.link in self.served for one in self._owners)

    @property
    def waiting(self) -> WaitingEvent | None:
        return next(iter(self._troubles.values()), None)

    def follow(
        self, catalogue: Catalogue, entries: Mapping[ShareUri, CatalogueEntry], group: TaskGroup
    ) -> None:
        """Turns to an edition, whose descriptions are passed on in the `group`."""
        self.listed, by_link = [*companions_of(catalogue)], dict[str, _Previews]()
        self._previews = {
            uri: by_link.setdefault(
                link := one.previews.companion, _Previews(link, one.previews.bytes, one.name)
            )
            for uri, one in entries.items()
            if one.previews
        }
        self.note_descriptions(False, None)
        self._descriptions = catalogue.descriptions or None
        if self._descriptions and self._pass_on_descriptions:
            self._awaits_descriptions = True
            passing = self._pass_on_descriptions(catalogue, self._mirror.may_serve, self.note_descriptions)
            group.spawn("descriptions", passing)

    def note_descriptions(self, is_served: bool, trouble: str | None) -> None:
        """Without a `trouble`, they have arrived, although an exclusion may keep them from being served."""
        if link := self._descriptions:
            (self.served.add if is_served else self.served.discard)(link)
            self._note_trouble(link, trouble and f"the descriptions of files have not arrived: {trouble}")
        self._awaits_descriptions = bool(trouble)
        self._news.notify()

    def want_previews_of(self, collections: Iterable[ShareUri], *, may_delete: bool = True) -> None:
        owners = defaultdict(list)
        for uri in filter(self._previews.__contains__, collections):
            owners[self._previews[uri]].append(uri)
        if (owners, may_delete) != (self._owners, self._may_delete):
            self._owners, self._may_delete = dict(owners), may_delete
            links = {self._descriptions, *(one.link for one in owners)}
            self._troubles = {link: one for link, one in self._troubles.items() if link in links}

    def _note_trouble(self, link: str, cause: str | None) -> None:
        if not cause:
            self._troubles.pop(link, None)
        elif self._troubles.get(link) != (event := WaitingEvent("lookup", cause, None)):
            self._troubles[link] = event
            self._report(event)

    async def run(self, count_summonses: Callable[[], int]) -> None:
        """A further summons shows that the publisher has started again, which ends the pauses."""

        def state() -> tuple[object, ...]:
            return id(self._owners), mirror.has_all_originals, mirror.knows_what_it_wants

        mirror, summonses, seen = self._mirror, 0, tuple[object, ...]()
        with TaskGroup(self._host) as keepers:
            while True:
                await self._news.wait_until(lambda: state() != seen, PREVIEWS_REVIEW_INTERVAL_S)  # noqa: B023
                seen, owners = state(), self._owners
                held = [one for one, uris in owners.items() if any(uri in mirror.saved for uri in uris)]
                is_summoned, summonses = count_summonses() != summonses, count_summonses()
                keepers.cancel_all_except(
                    {one for one in held if not (is_summoned and one.link in self._troubles)}
                )
                if self._tidied_for is not owners and mirror.knows_what_it_wants:
                    with contextlib.suppress(OSError, StoreError):  # The next review tries again.
                        tidy = partial(self._tidy, [*owners], self._may_delete)
                        self._earlier = await self._host.await_blocking_job(mirror.job_queue, tidy)
                        self._tidied_for = owners
                for one in (one for one in held if one not in keepers):
                    keepers.spawn(one, self._keep(one))

    def _tidy(self, wanted: Iterable[_Previews], may_delete: bool) -> dict[_Previews, Path]:
        """Deletes all other previews, but for those that their successors can reuse, which it returns."""
        disk, folder = self._disk, self._folder
        names, earlier = {one.folder_name: one for one in wanted}, dict[_Previews, Path]()
        by_id = {name.rpartition("-")[2]: name for name in names}
        by_collection = {name.partition("-")[0]: name for name in names}
        for name in sorted({*disk.list_folder(folder)} - names.keys()) if disk.stat(folder) else ():
            same, later = by_id.get(name.rpartition("-")[2]), by_collection.get(name.partition("-")[0])
            if same and not disk.stat(folder / same):  # The collection has been renamed.
                disk.rename(folder / name, folder / same)
            elif later and names[later] not in earlier and self._is_saved(name) and not self._is_saved(later):
                earlier[names[later]] = folder / name
            elif may_delete:
                delete_working_files(disk, folder / name, within=MIRRORED_PREVIEWS_FOLDER)
        return earlier

    def _is_saved(self, name: str) -> bool:
        return any(downloads_saved_in_folder(self._folder / name, self._disk))

    async def _keep(self, previews: _Previews) -> None:
        def may_serve() -> bool:
            return any(uri in mirror.saved for uri in self._owners.get(previews, ())) and mirror.may_serve()

        mirror, pause = self._mirror, PREVIEWS_REVIEW_INTERVAL_S
        terms = {"public": mirror.public, "listing": MIRRORED, "may_serve": may_serve}
        while True:
            try:
                cause = "nobody who has them has answered"
                if await self._fetch_and_seed(previews, terms):
                    cause, pause = (
                        "those that were here are damaged, or have gone",
                        PREVIEWS_REVIEW_INTERVAL_S,
                    )
            except (OSError, StoreError) as error:
                cause = user_message_for_error(error)
                if isinstance(error, OSError) and error.errno in UNWRITABLE_ERRORS:
                    with contextlib.suppress(OSError, StoreError):
                        await self._seed_read_only(previews, terms)
                        continue
            self._note_trouble(
                previews.link, f"the previews of {shown(previews.name)} have not arrived: {cause}"
            )
            await self._host.sleep(pause := min(2 * pause, MAX_RETRY_S))

    def _claim(self, previews: _Previews) -> DownloadDestination:
        def link_earlier(manifest: Manifest) -> None:
            if earlier and manifest.total_bytes <= previews.bytes:
                link_unchanged_files(disk, earlier, manifest, folder)

        disk, folder, former = self._disk, self._folder / previews.folder_name, self._earlier.get(previews)
        earlier = next(downloads_saved_in_folder(former, disk), None) if former else None
        uri = ShareUri.parse(previews.link)
        return DownloadDestination(
            uri, folder, disk=disk, repair=True, earlier=lambda _: earlier, admit=link_earlier
        )

    async def _fetch_and_seed(self, previews: _Previews, terms: dict[str, Any]) -> bool:
        """Returns whether the previews were whole for a time."""
        uri, claim = ShareUri.parse(previews.link), partial(self._claim, previews)
        with contextlib.ExitStack() as held:
            with await self._slot.acquire(), contextlib.ExitStack() as arriving:
                fetching = held.enter_context(
                    await AwaitableDownload.open_destination_and_start(
                        self._user, uri, claim, self._mirror.job_queue, seed=True, background=True, **terms
                    )
                )
                (download := fetching.download).reports_only = ()
                self.arriving.append(download)
                arriving.callback(self.arriving.remove, download)
                await fetching.wait_until_saved(
                    lambda: fetching.idle_s() > PREVIEWS_STALL_TIMEOUT_S,
                    PREVIEWS_REVIEW_INTERVAL_S,
                    previews.bytes,
                )
            if not (download.saved and download.store):
                return False
            self.stores[previews.link] = (
                download.store,
                disk_job_queue_name(uri, self._folder / previews.folder_name),
            )
            held.callback(self.stores.pop, previews.link, None)
            self._note_served(previews, held)
            await watch_saved_copy(self._host, self._disk, self._mirror.job_queue, fetching, self.stores)
            return True

    async def _seed_read_only(self, previews: _Previews, terms: dict[str, Any]) -> None:
        """Seeds previews that were saved earlier, until their disk can be written again."""
        host, queue, folder = self._host, self._mirror.job_queue, self._folder / previews.folder_name
        copy = await host.await_blocking_job(
            queue, partial(ReadOnlyCopy, self._disk, ShareUri.parse(previews.link), folder)
        )
        with contextlib.ExitStack() as held:
            held.enter_context(close_on_exit(host, self._user.start_seeding(copy, host.now, **terms)))
            self._note_served(previews, held)
            await wait_until_writable(host, queue, partial(copy.watch_while, partial(self._claim, previews)))

    def _note_served(self, previews: _Previews, until: contextlib.ExitStack) -> None:
        self.served.add(previews.link)
        until.callback(self.served.discard, previews.link)
        self._note_trouble(previews.link, None)
        if self._earlier.pop(previews, None):
            self._tidied_for = None
        self._news.notify()
