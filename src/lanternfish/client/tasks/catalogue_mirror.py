"""Downloads and seeds the collections that a catalogue lists, and seeds the catalogue itself.

A mirror without a disk limit downloads every collection and deletes nothing. With a limit, the `curator`
module chooses the collections. In both cases, a collection that is removed from the catalogue is no longer
seeded. While it may have missed such a removal, the mirror is dark: it serves no collection at all.
"""

import contextlib
import math
from collections import deque
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from itertools import filterfalse
from pathlib import Path

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.copies import MirrorFolder
from lanternfish.archive.editions import MirrorEditionDeduplicator
from lanternfish.archive.kept import KeptCollections
from lanternfish.archive.mirror_policy import DownloadTimeSlice
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.archive.read_only_copy import UNWRITABLE_ERRORS, ReadOnlyCopy
from lanternfish.client.anthologies import MirrorAnthology
from lanternfish.client.events import Event, WaitingEvent
from lanternfish.client.task import close_on_exit
from lanternfish.client.tasks import mirror_events
from lanternfish.client.tasks.curator import MirrorCurator, SharedCopyFinder
from lanternfish.client.tasks.fetching import AwaitableDownload, event_for_disk_error, wait_until_writable
from lanternfish.client.tasks.mirror_permit import MirrorPermit
from lanternfish.client.tasks.mirrored_companions import (
    MIRRORED_PREVIEWS_FOLDER,
    DescriptionsPasser,
    MirroredCompanions,
)
from lanternfish.client.tasks.mirrored_copy import ServedTotal, home_mark, job_queue_of, watch_saved_copy
from lanternfish.client.tasks.reporting import Reporter
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE, CatalogueSubscriber
from lanternfish.client.tasks.unstored_edition import UnstoredEditionReader
from lanternfish.host import Semaphore, TaskGroup, no_op_callback
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.service import MIRRORED
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    STAGING_FOLDER,
    Disk,
    DownloadDestination,
    PieceSource,
    StoreError,
    downloads_saved_in_folder,
    staging_folder_name,
)
from lanternfish.swarm.download import Download

MAX_CONCURRENT_MIRROR_DOWNLOADS = 3
# The most tasks that wait for their first slot. Further collections wait without a task, since one takes
# 4 kB, and a stranger's catalogue can list 150,000 collections.
MAX_QUEUED_MIRROR_DOWNLOADS = 2000
# A download that receives nothing for this long yields its slot to a waiting download.
MIRROR_STALL_TIMEOUT_S = 60.0
MIRROR_REVIEW_INTERVAL_S = 5.0
REPAIR_POLL_INTERVAL_S = 0.5
# A mirror that may not serve stays announced for this long, since announcing a large one again takes hours.
ANNOUNCED_WHILE_DARK_S = 60.0
UNSEEDED_EDITION_RETRY_S = 3600.0  # For an earlier edition that is allowed, and that nobody has sent.
# A mirrored catalogue's title is truncated to this length, because its publisher is not trusted.
MAX_TITLE_CHARS = 200
UNANNOUNCED_CAUSE = "everything is saved, but readers cannot find this mirror yet. Seeding needs UDP"


class CatalogueMirror:
    """Mirrors one catalogue while `run` is running, with one coroutine for each collection."""

    def __init__(
        self,
        user: UserNode,
        uri: CatalogueUri,
        subscriptions: SubscriptionTable,
        folder: Path,
        report: Callable[[Event], object],
        *,
        disk: Disk,
        real_folder: Path | None = None,
        editions_queue: str = CATALOGUE_JOB_QUEUE,
        public: bool = False,
        limit: int | None = None,
        keep: Collection[str] = (),
        is_limit_recorded: bool = False,
        is_private: Callable[[str], bool] = lambda link: False,
        has_private_file: Callable[[Manifest], bool] = lambda manifest: False,
        make_room: Callable[[int], None] = lambda collections: None,
        shared_among: SharedCopyFinder | None = None,
        note_copy: Callable[[Path], None] = lambda staging: None,
        note_origin: Callable[[str], None] = lambda link: None,
        repairing: Collection[str] = (),
        using_reserve: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext,
        pass_on_descriptions: DescriptionsPasser | None = None,
    ) -> None:
        """Collections whose links `is_private` accepts are neither downloaded nor seeded.

        Each manifest is shown to `has_private_file` before any of its pieces is seeded. `make_room` is given
        the length of each edition before it is followed, and may raise to end the mirror. `note_copy` is
        given the staging folder of each saved copy, in a job, and `note_origin` each link before its fetch.
        """
        self.skipped: dict[str, str] = {}  # The names of those collections, by link.
        self._is_private = is_private
        self._has_private_file = has_private_file
        self._make_room, self.kept = make_room, KeptCollections(keep if limit else ())
        self._note_copy, self._repairing = note_copy, repairing
        self._note_origin = note_origin
        self.links: frozenset[str] = frozenset()  # The links of all collections in the current edition.
        self.listed: Sequence[ShareUri] = ()  # The same, in the order of reports to the publisher.
        self.followed_version = 0
        self.served = ServedTotal()
        self._optional: set[ShareUri] = set()  # The earlier editions that it lacks. Perhaps everybody does.
        self._called: set[ShareUri] = set()  # The unfinished collections for which a crowd is waiting.
        self.title: str | None = None
        self.public = public
        # The queue for locking copies and for scanning the folder, which must not run at the same time.
        self.job_queue = job_queue_of(real_folder or folder)
        self._deduplication_queue = f"editions {real_folder or folder}"
        self.started: set[ShareUri] = set()  # The collections that are being downloaded or seeded.
        self.saved: dict[ShareUri, Path] = {}  # The paths of the complete collections that are being seeded.
        self.stores: dict[ShareUri, PieceSource] = {}  # From where the same collections are read.
        # The paths of the wanted collections that have been complete at some time, including any now under
        # repair.
        self.places: dict[ShareUri, Path] = {}
        self.troubles: dict[ShareUri, str] = {}  # Why each unwritable copy could not be opened.
        self._user = user
        self._host = user.host
        self._disk = disk
        self._link = str(uri)
        self._report = report
        # The collections' sizes according to their manifests, because a catalogue may state false sizes.
        self._sizes: dict[ShareUri, int] = {}
        self._stored_bytes: dict[ShareUri, int] = {}  # Of the unfinished copies that yielded their slots.
        # The saved copies that have yet to be checked again, or cannot be read. They count as saved.
        self._unchecked: set[ShareUri] = set()
        self._items: dict[ShareUri, CatalogueEntry] = {}
        self._wanted: dict[ShareUri, None] = {}
        # The wanted collections that have no task yet, and those whose task has never had a slot.
        self._without_keeper: deque[ShareUri] = deque()
        self._before_first_turn: dict[ShareUri, None] = {}
        self._copies = MirrorFolder(disk, folder, uri, limit, home_mark(user.host, uri), keep)
        self._subscriptions = subscriptions
        self._editions = MirrorEditionDeduplicator(disk, folder, uri)
        self._curator = (
            None
            if limit is None
            else MirrorCurator(
                user, self._link, self, self._copies, limit, report, is_limit_recorded, shared_among
            )
        )
        self._subscriber = CatalogueSubscriber(
            user,
            uri,
            subscriptions,
            folder,
            report,
            disk=disk,
            seed=True,
            public=public,
            job_queue=editions_queue,
        )
        self._unstored = UnstoredEditionReader(user, self._subscriber, subscriptions, using_reserve)
        self._news = self._subscriber.news
        self._earlier: dict[ShareUri, CatalogueEntry] = {}
        self._slots = Semaphore(user.host, MAX_CONCURRENT_MIRROR_DOWNLOADS)
        # Saved copies are opened apart, or they would wait for every collection that has no seeder.
        self._opening_slots = Semaphore(user.host, MAX_CONCURRENT_MIRROR_DOWNLOADS)
        self._permit = MirrorPermit(user.host, self._subscriber, lambda: (self._edition() or (0,))[0])
        self.may_serve: Callable[[], bool] = self._permit.may_serve
        previews = folder / MIRRORED_PREVIEWS_FOLDER / uri.fingerprint
        self.companions = MirroredCompanions(
            user, self, disk, previews, self._news, report, pass_on_descriptions
        )
        self.reporter: Reporter = Reporter(user, self._subscriber, self)
        self._anthology = MirrorAnthology(user, uri, public, self._permit.may_serve)
        self._closed: set[ShareUri] = set()  # Those that have been dark for so long that they have no tasks.
        self._withdrawals: tuple[int, list[str]] = 0, []
        self.withdrawal_notice: str | None = None  # Names what the last edition has made it stop serving.
        self.arriving: dict[ShareUri, Download] = {}  # The unsaved downloads that have a slot.

    @property
    def downloads(self) -> list[Download]:
        """Those of collections, previews and editions that are under way."""
        return [*self.arriving.values(), *self.companions.arriving, *self._subscriber.arriving]

    @property
    def own_wait(self) -> WaitingEvent | None:
        """Why the mirror is not complete, if no collection's download can say so."""
        return (self._curator and self._curator.waiting) or self.companions.waiting

    @property
    def saved_and_wanted_bytes(self) -> tuple[int, int]:
        """The bytes that are stored of the collections that are wanted, and their total size."""
        needed = (uri for uri in self._wanted if uri in self._items and uri not in self._optional)
        sizes = {uri: self._sizes.get(uri, self._items[uri].bytes) for uri in needed}
        whole = self._unchecked.union(self.saved)
        arriving = {uri: one.verified_bytes for uri, one in self.arriving.items() if one.store}
        parts = self._stored_bytes | arriving
        begun = sum(min(size, sizes.get(uri, 0)) for uri, size in parts.items() if uri not in whole)
        return begun + sum(sizes.get(uri, 0) for uri in whole), sum(sizes.values())

    @property
    def is_complete(self) -> bool:
        return self.has_all_originals and self.companions.is_complete

    @property
    def has_all_originals(self) -> bool:
        if not self._wanted and self._curator and self._curator.is_empty_handed:
            return False
        optional = sum(uri in self._wanted for uri in self._optional)
        return len(self.saved) + optional == len(self._wanted) and self.knows_what_it_wants

    @property
    def knows_what_it_wants(self) -> bool:
        return self._curator.has_chosen if self._curator else bool(self._permit.served_version)

    @property
    def is_current(self) -> bool:
        return self._subscriber.is_current and not (self.awaits_room_for_edition or self.darkness)

    @property
    def is_findable(self) -> bool:
        subscriber, has_udp = self._subscriber, self._user.tcp_fallback.transport != "tcp"
        return has_udp and subscriber.is_announced and not subscriber.why_unfindable and self.is_current

    @property
    def awaits_room_for_edition(self) -> bool:
        """Whether the edition that is being followed is one that a disk could not take."""
        known, unstored = self._subscriber.subscription, self._unstored.edition
        return unstored is not None and unstored[0] > ((known and known.version) or 0)

    async def run(self) -> None:
        subscriber = self._subscriber
        with (
            close_on_exit(self._host, self._anthology),
            TaskGroup(self._host) as parts,
            TaskGroup(self._host) as self._keepers,
        ):
            parts.spawn(subscriber, subscriber.run())
            parts.spawn(self._unstored, self._unstored.run())
            if self._curator:
                parts.spawn("pruning", subscriber.prune_editions())
            parts.spawn(self._permit, self._permit.run(self._subscriptions, self._report))
            parts.spawn("closing", self._stop_announcing_while_dark())
            await self._catch_up()
            self._make_room(len(self._listed()))
            with contextlib.suppress(OSError):  # Each download reports what is wrong with the disk.
                self._unchecked = await self._host.await_blocking_job(self.job_queue, self._recorded_copies)
            if self._curator:
                parts.spawn(self._curator, self._curator.run())
            parts.spawn(self.reporter, self.reporter.run())
            parts.spawn(self.companions, self.companions.run(lambda: self.reporter.summonses))
            while edition := self._edition():
                with TaskGroup(self._host) as of_edition:
                    await self._follow(*edition, of_edition)
            raise StoreError("the home's record of this catalogue has gone")

    @property
    def darkness(self) -> WaitingEvent | None:
        return self._permit.darkness

    async def _stop_announcing_while_dark(self) -> None:
        """Readers would wait for a mirror that stayed announced, and other holders would count its copies."""

        def has_caught_up() -> bool:
            return not self._permit.lacked_change

        while True:
            await self._news.wait_until(
                lambda: self._permit.served_version and (self._closed or not has_caught_up())
            )
            while not await self._news.wait_until(has_caught_up, ANNOUNCED_WHILE_DARK_S):
                self._closed = {uri for uri in self._items if not self._permit.spares(uri)}
                whole = self._unchecked | (self._closed & self.saved.keys())
                self.set_wanted_collections([*self._wanted])
                self._unchecked = whole
            if self._closed:
                self._closed = set()
                self.set_wanted_collections([*self._wanted])

    async def _catch_up(self) -> None:
        def may_begin() -> bool:
            return not self.darkness or (self._permit.is_partly_dark and self._subscriber.is_current)

        while not await self._news.wait_until(
            lambda: self._edition() and may_begin(), MIRROR_REVIEW_INTERVAL_S
        ):
            if not self._edition():
                self._report(self._subscriber.make_waiting_event(MIRROR_REVIEW_INTERVAL_S, self._link))
        links = (link for one in self._listed() for link in one.links) if self.darkness else ()
        self._closed = {uri for uri in map(ShareUri.parse, links) if not self._permit.spares(uri)}

    def _listed(self) -> tuple[CatalogueEntry, ...]:
        return edition[1].collections if (edition := self._edition()) else ()

    def _recorded_copies(self) -> set[ShareUri]:
        uris = (ShareUri.parse(item.link) for item in self._listed())
        return {*filter(self._copies.is_recorded_as_saved, uris)}

    def set_wanted_collections(self, uris: Iterable[ShareUri]) -> None:
        """Downloads and seeds these collections, in this order, and stops all others."""
        self._wanted = dict.fromkeys(uris)
        self._keepers.cancel_all_except(running := self._wanted.keys() - self._closed)
        self._called &= self._wanted.keys()
        self._sizes = {uri: size for uri, size in self._sizes.items() if uri in self._wanted}
        self._stored_bytes = {uri: size for uri, size in self._stored_bytes.items() if uri in self._wanted}
        self.troubles = {uri: cause for uri, cause in self.troubles.items() if uri in self._wanted}
        self.places = {uri: path for uri, path in self.places.items() if uri in self._wanted}
        self._before_first_turn = {uri: None for uri in self._before_first_turn if uri in running}
        self._without_keeper = deque(
            one for one in self._wanted if one in running and one not in self._keepers
        )
        self._start_keepers()
        self._news.notify()

    def is_publishers_seeder(self, uri: ShareUri, key: bytes, voucher: bytes) -> bool:
        known = self._subscriber.subscription
        return known is not None and known.newest.vouches_for_seeder(uri, key, voucher)

    async def answer_call(self, uri: ShareUri) -> None:
        """Fetches a crowded collection before any other, and in the foreground."""
        if uri not in self._items or (self._curator and not await self._curator.answer_call(uri)):
            return
        if uri not in self.saved and uri in self._wanted and uri not in self._closed:
            self._called.add(uri)
            if download := self.arriving.get(uri):
                download.background = False
            elif uri not in self.started:
                self._without_keeper = deque(one for one in self._without_keeper if one != uri)
                self._keepers.spawn(uri, self._keep_copy(uri))

    def reopen_copy(self, uri: ShareUri) -> None:
        """Stops serving a copy until any repair of it has ended, and it has been read through again."""
        if uri in self._keepers:
            self._keepers.spawn(uri, self._keep_copy(uri))

    def _start_keepers(self) -> None:
        while self._without_keeper and len(self._before_first_turn) < MAX_QUEUED_MIRROR_DOWNLOADS:
            self._before_first_turn[uri := self._without_keeper.popleft()] = None
            self._keepers.spawn(uri, self._keep_copy(uri))

    def _edition(self) -> tuple[int, Catalogue] | None:
        """Returns the version and contents of the latest edition that has been downloaded, or None."""
        if self.awaits_room_for_edition:
            return self._unstored.edition
        known = self._subscriber.subscription
        return (
            (known.version, known.catalogue)
            if known and known.catalogue and known.version is not None
            else None
        )

    async def _follow(self, version: int, catalogue: Catalogue, group: TaskGroup) -> None:
        """Mirrors the collections in one edition, and returns when another edition has arrived."""

        def is_replaced() -> bool:
            return (self._edition() or [None])[0] != version

        def stands_in() -> bool:
            return self.is_complete and self.is_findable

        def may_report() -> bool:
            return is_replaced() or stands_in()

        self._make_room(sum(1 + len(item.earlier or ()) for item in catalogue.collections))
        allowed = catalogue.allowed_editions()
        earlier = {ShareUri.parse(item.link): item for item in allowed}
        lacking = await self._lacking_among(
            earlier, (ShareUri.parse(one.link) for one in catalogue.collections)
        )
        self.title, served = catalogue.title[:MAX_TITLE_CHARS], self._names_of_served_copies(version)
        self._items, self.links = {}, frozenset()  # The last edition makes room for these tables.
        self.listed = [ShareUri.parse(item.link) for item in (*catalogue.collections, *allowed)]
        self._items = dict(zip(self.listed, catalogue.collections, strict=False))
        self._optional = {uri for uri in lacking if uri not in self._items and uri not in self.saved}
        self._earlier, self.followed_version = earlier, version
        self.companions.follow(catalogue, self._items, group)
        self._anthology.follow(catalogue, self._items, self._host.now)
        self._items |= {uri: item for uri, item in self._earlier.items() if uri not in self._items}
        self.links = frozenset(item.link for item in self._items.values())
        self.skipped = {item.link: item.name for item in self._items.values() if self._is_private(item.link)}
        self._items = {uri: item for uri, item in self._items.items() if item.link not in self.skipped}
        if self._curator:
            self._curator.set_candidate_collections(self._items, earlier, self._subscriber.edition_bytes)
        else:
            self.set_wanted_collections(sorted(self._items, key=lambda uri: uri not in self._unchecked))
            self.companions.want_previews_of(self._items)
        self._permit.served_version = version
        self._news.notify()
        gone = [name for name, link in served if link not in self.links]
        names = [one.name for one in catalogue.collections]
        self._withdrawals = (version, gone) if gone else self._withdrawals
        self.withdrawal_notice = mirror_events.describe_withdrawals(*self._withdrawals, names)
        told = self.title, len(names), self.withdrawal_notice if gone else None, self.reporter.name
        self._report(mirror_events.for_edition(self._link, version, *told))
        await self._news.wait_until(lambda: is_replaced() or self.is_complete)
        while not is_replaced():
            if stands_in():
                self._report_up_to_date(version)
                await self._news.wait_until(lambda: is_replaced() or not self.is_current)
            elif await self._news.wait_until(may_report, MIRROR_REVIEW_INTERVAL_S):
                continue
            elif self.darkness:
                continue  # That is reported apart, whether or not the mirror is complete.
            elif not self.is_current:
                self._report(self._subscriber.make_waiting_event(MIRROR_REVIEW_INTERVAL_S, self._link))
            elif self.is_complete:
                cause = self._subscriber.why_unfindable or UNANNOUNCED_CAUSE
                self._report(WaitingEvent("announcing", cause, None, self._link))

    def forget_edition(self) -> None:
        """Frees most of a stopped mirror's memory, which would otherwise await the garbage collector."""
        self._items, self._earlier, self._wanted, self._without_keeper = {}, {}, {}, deque()
        self.links, self.listed = frozenset(), ()
        self.kept.follow({})
        self._subscriber.subscription = self._unstored.edition = None

    def _names_of_served_copies(self, version: int) -> list[tuple[str, str | None]]:
        """Returns the name and link of each collection that was served before the edition of this version.

        After a start, the home knows only the names of those that the edition has withdrawn.
        """
        if self._permit.served_version:
            items = filter(None, map(self._items.get, {**self.places, **self._stored_bytes, **self.arriving}))
            return [(item.name, item.link) for item in items]
        known, resumed = self._subscriber.subscription, self._subscriber.resumed_version
        return [(name, None) for name in known.withdrawn_names] if known and 0 < resumed < version else []

    async def _lacking_among(
        self, allowed: Collection[ShareUri], listed: Iterable[ShareUri]
    ) -> set[ShareUri]:
        """Returns those of an edition's allowed earlier editions of which this mirror has no copy."""
        if allowed:  # What has been withdrawn stops now, since the disk may hang.
            self._keepers.cancel_all_except({*allowed, *listed})
            with contextlib.suppress(OSError):  # Each download reports what is wrong with the disk.
                find = partial(set[ShareUri], filterfalse(self._copies.is_recorded_as_saved, allowed))
                return await self._host.await_blocking_job(self.job_queue, find)
        return {*allowed}

    def _report_up_to_date(self, version: int) -> None:
        is_newest = not (known := self._subscriber.subscription) or known.has_newest_edition
        self._report(
            mirror_events.for_completion(
                self._link, version, bool(self._curator), bool(self.skipped), is_newest
            )
        )

    async def _keep_copy(self, uri: ShareUri) -> None:
        while True:
            while str(uri) in self._repairing:
                await self._host.sleep(REPAIR_POLL_INTERVAL_S)
            has_failed = True
            try:
                has_failed = await self._fetch_and_seed(uri)
            except (StoreError, OSError) as error:
                self._report(event := event_for_disk_error(error, str(uri), MIRROR_STALL_TIMEOUT_S))
                self.troubles[uri] = event.cause if isinstance(event, WaitingEvent) else event.message
                if isinstance(error, OSError) and error.errno in UNWRITABLE_ERRORS:
                    has_failed = not await self._seed_read_only_copy(uri)
            finally:
                self.started.discard(uri)
                if has_failed:
                    self._unchecked.discard(uri)
                self.saved.pop(uri, None)
                self.stores.pop(uri, None)
            if self._curator and uri in self._copies.refused_sizes:
                self._curator.reconsider()
            await self._host.sleep(MIRROR_STALL_TIMEOUT_S if has_failed else MIRROR_REVIEW_INTERVAL_S)
            if uri in self._optional and not self._stored_bytes.get(uri):
                await self._host.sleep(UNSEEDED_EDITION_RETRY_S)

    async def _seed_read_only_copy(self, uri: ShareUri) -> bool:
        """Seeds a saved copy until its disk can be written again. Returns False if there is no such copy."""
        host, folder = self._host, self._copies.folder_of_copy(uri)
        try:
            copy = await host.await_blocking_job(
                self.job_queue, partial(ReadOnlyCopy, self._disk, uri, folder)
            )
        except (StoreError, OSError):
            return False
        if self._has_private_file(copy.manifest):
            return False
        permit = partial(self._permit.may_serve_copy, uri)
        seeding = self._user.start_seeding(
            copy, host.now, public=self.public, listing=MIRRORED, may_serve=permit
        )
        with close_on_exit(host, seeding), self.served.counting(lambda: seeding):
            self._anthology.serve(seeding, host.now)
            self._sizes[uri] = copy.manifest.total_bytes
            self.saved[uri] = self.places[uri] = copy.path
            self.stores[uri] = copy
            self._optional.discard(uri)
            self._news.notify()
            claim = partial(self._copies.open_copy, uri)
            await wait_until_writable(host, self.job_queue, partial(copy.watch_while, claim))
        self._unchecked.add(uri)
        return True

    async def _fetch_and_seed(self, uri: ShareUri) -> bool:
        """Downloads and seeds one collection until that has to stop.

        Returns True if the download failed, or False if it yielded its slot or its copy disappeared from
        disk.
        """

        def is_incomplete() -> bool:
            return fetching.download.verified_bytes < fetching.download.total_bytes

        def is_called() -> bool:
            return uri in self._called

        def must_yield_slot() -> bool:
            if is_incomplete():
                self._unchecked.discard(uri)
            if fetching.download.is_reading_own_files:  # That would begin again in its next turn.
                turn.renew(host.now)
            too_slow = turn.has_expired(fetching.download.verified_bytes, host.now)
            is_stuck = too_slow or fetching.idle_s() > MIRROR_STALL_TIMEOUT_S
            return is_stuck and (slots.has_waiters or uri in self._optional)

        def former_links() -> Collection[str]:
            with contextlib.suppress(OSError, Refused):  # The copy does not depend on the home's disk.
                return self._subscriptions.find_earlier_editions(str(uri))
            return ()

        def claim() -> DownloadDestination:
            destination = self._copies.open_copy(
                uri, self._editions.latest_saved_edition, former_links=former_links
            )
            with contextlib.suppress(OSError):
                held.extend(
                    holding.path for holding in downloads_saved_in_folder(destination.directory, self._disk)
                )
            return destination

        host = self._host
        held: list[Path] = []
        with contextlib.ExitStack() as seeding:
            is_stored = uri in self._unchecked or uri in self.places
            whole, room = await self._anthology.prefetch(None if is_stored else uri)
            slots = self._opening_slots if is_stored else self._slots
            with room, await (self._anthology.saving_slots if whole else slots).acquire(is_called):
                if whole and self._has_private_file(whole.manifest):
                    return False
                self.started.add(uri)
                self._before_first_turn.pop(uri, None)
                self._start_keepers()
                # The curator has reserved only the size that the catalogue states, so a larger collection is
                # refused.
                largest = self._items[uri].bytes if self._curator else math.inf
                self._note_origin(str(uri))
                fetching = await AwaitableDownload.open_destination_and_start(
                    self._user,
                    uri,
                    claim,
                    self.job_queue,
                    seed=True,
                    public=self.public,
                    background=not is_called(),
                    may_serve=partial(self._permit.may_serve_copy, uri),
                    **self._anthology.download_options(whole),
                )
                del whole
                self.troubles.pop(uri, None)
                seeding.enter_context(fetching)
                seeding.enter_context(self.served.counting(lambda: fetching.download.seeding))
                if held:
                    self.places[uri] = held[0]
                turn = DownloadTimeSlice(uri.manifest_size, host.now)
                self.arriving[uri] = fetching.download
                try:
                    path = await fetching.wait_until_saved(
                        must_yield_slot, MIRROR_REVIEW_INTERVAL_S, largest, self._has_private_file
                    )
                finally:
                    del self.arriving[uri]
                self._stored_bytes.pop(uri, None)
                self._called.discard(uri)
                if not path:
                    self._stored_bytes[uri] = fetching.download.verified_bytes
            download = fetching.download
            # If seeding finds damaged pieces, the download fetches them again and the loop repeats.
            while path and not download.closed:
                assert download.manifest and download.store
                self.stores[uri] = download.store
                self._anthology.serve(download.seeding, host.now)
                self._sizes[uri] = download.manifest.total_bytes
                self.saved[uri] = self.places[uri] = path
                self._unchecked.discard(uri)
                self._optional.discard(uri)
                self._news.notify()
                # A failure wastes only disk space, and the next start tries again.
                record = partial(self._record_copy, uri, path, is_latest=uri not in self._earlier)
                host.run(self._deduplication_queue, record, no_op_callback, no_op_callback)
                if not await watch_saved_copy(host, self._disk, self.job_queue, fetching, self.saved):
                    return False
                del self.saved[uri], self.stores[uri]
                self._unchecked.add(uri)
                await fetching.news.wait_until(lambda: download.closed or download.saved or is_incomplete())
                self._unchecked.discard(uri)
                await fetching.news.wait_until(lambda: download.closed or download.saved)
            return download.closed

    def _record_copy(self, uri: ShareUri, path: Path, *, is_latest: bool) -> None:
        """Notes a saved copy, after hard-linking the files that its edition has not changed. This blocks."""
        self._editions.record_and_deduplicate(path, is_latest=is_latest)
        self._note_copy(path.parent / STAGING_FOLDER / staging_folder_name(uri))
