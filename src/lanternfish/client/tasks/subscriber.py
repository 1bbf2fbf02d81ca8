"""Follows one catalogue: finds its newest pointer, stores that pointer, and then downloads the edition.

Storing the pointer first means that no older edition can later pass for the newest. While the newest cannot
be had, the subscriber fetches one between that and the edition that it holds, which is shown as outdated.
"""

import contextlib
import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from lanternfish.archive.catalogue import (
    CATALOGUE_FILE_NAME,
    MAX_CATALOGUE_BYTES,
    MAX_EDITION_MANIFEST_BYTES,
    Catalogue,
    CatalogueEntry,
)
from lanternfish.archive.edition_cache import EditionCache
from lanternfish.archive.pointer import (
    CatalogueUri,
    SignedEditionPointer,
    key_generation_of_version,
    newest_of,
)
from lanternfish.archive.publisher import InMemoryEditionSource
from lanternfish.archive.read_only_copy import UNWRITABLE_ERRORS
from lanternfish.client.events import Event, TaskFailed, WaitingEvent
from lanternfish.client.task import close_on_exit, user_message_for_error
from lanternfish.client.tasks.announcing import (
    POINTER_LOOKUP_GRACE_S,
    CataloguePointerAnnouncer,
    PointerWatch,
)
from lanternfish.client.tasks.fetching import AwaitableDownload, event_for_disk_error, wait_until_writable
from lanternfish.directory import Side
from lanternfish.host import ConditionVariable, TaskGroup, no_op_callback
from lanternfish.library.subscriptions import (
    FetchPurpose,
    Subscription,
    SubscriptionTable,
    holding_whole_editions,
)
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.service import MIRRORED
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL_DISK, Disk, DownloadDestination, EntryKind, StoreError
from lanternfish.swarm.disk_queue import DISK_RETRY_INTERVAL_S
from lanternfish.swarm.download import Download
from lanternfish.swarm.upload import Seeding
from lanternfish.wire import Malformed

CATALOGUE_JOB_QUEUE = "catalogues"
EDITION_RETRY_S = 10.0
# An edition counts as unobtainable while nothing of it has arrived for this long.
EDITION_PATIENCE_S = 30.0
FALLBACK_POLL_INTERVAL_S = 1
PRUNE_INTERVAL_S = 5


class CatalogueSubscriber:
    """Keeps the stored copy of one catalogue up to date, for as long as `run` is running."""

    def __init__(
        self,
        user: UserNode,
        uri: CatalogueUri,
        subscriptions: SubscriptionTable,
        folder: Path,
        report: Callable[[Event], object] = no_op_callback,
        *,
        disk: Disk = LOCAL_DISK,
        seed: bool = False,
        public: bool = False,
        purpose: FetchPurpose = "subscribe",
        job_queue: str = CATALOGUE_JOB_QUEUE,
    ) -> None:
        """Creates a subscriber that saves editions under `folder`.

        If `seed` is True, the subscriber also seeds the editions, starting with the one that it already has.
        A folder on a disk that may hang needs its own `job_queue`.
        """
        self.uri = uri
        # Its catalogue is cut down to what a mirror needs, since a whole one can take 100 MB.
        self.subscription: Subscription | None = None
        self.refusal: str | None = None  # The reason that the newest edition cannot be used, if there is one.
        # The size of the latest edition that was fetched. Decoding may cut a catalogue to far less than this.
        self.edition_bytes = 0
        self.news = ConditionVariable(user.host)
        self.ring = PointerWatch(user, uri, Side.DOWNLOAD, self.news.notify)
        self._user = user
        self._host = user.host
        self._subscriptions = subscriptions
        self._cache = EditionCache(disk, folder, uri)
        self._report = report
        self._disk = disk
        self._job_queue = job_queue
        self._seed = seed
        self._purpose = purpose
        self._public = public
        # An update must not bring back a catalogue from which the user has unsubscribed since it began.
        self._was_followed, self.is_unsubscribed = purpose == "update", False
        self._has_stopped = False  # Nor must a job that outlives `run`, for instance on a hung disk.
        self._storage_error: str | None = None
        self._requested: SignedEditionPointer | None = None
        self._seeded: SignedEditionPointer | None = None
        self.resumed_version = 0  # That of the edition which a mirror's folder had at the start.
        self.is_announced = False  # Whether readers have been able to find the edition that is seeded.
        self._seeding: Seeding | None = None
        self._fallback: SignedEditionPointer | None = None  # The older edition that was last tried.
        self._tried: set[int] = set()  # The versions that have had their turn as the fallback.
        self._fell_back_at = math.inf  # Since when an older edition has stood in for the newest.
        self._fetching: dict[int, AwaitableDownload] = {}  # The editions being downloaded, by version.
        self._storing = 0  # The number of downloaded editions that are being stored.

    @property
    def newest_on_ring(self) -> SignedEditionPointer | None:
        """The newest pointer found on the ring, which may be older than the stored one."""
        return self.ring.newest

    @property
    def newest(self) -> SignedEditionPointer | None:
        """The newest pointer that has been heard of, whether or not the home has been able to store it."""
        return newest_of(self.subscription.newest if self.subscription else None, self.ring.newest)

    @property
    def has_storage_error(self) -> bool:
        return self._storage_error is not None

    @property
    def has_asked_ring(self) -> bool:
        return self.ring.answer is not None

    @property
    def _has_first_answer(self) -> bool:
        return bool(self.ring.lookup and self.ring.lookup.answered)

    @property
    def why_unfindable(self) -> str | None:
        """Why readers can no longer find the edition that is seeded, if that is known."""
        seeding = self._seeding
        return seeding.waiting.cause if seeding and seeding.findable and seeding.waiting else None

    @property
    def is_behind(self) -> bool:
        """Whether the stored edition is not known to be the newest."""
        known, heard = self.subscription, self.newest_on_ring
        if not (known and heard and self._has_first_answer):
            return True
        return not known.has_newest_edition or heard.version > known.newest.version

    @property
    def arriving(self) -> list[Download]:
        return [one.download for one in self._fetching.values()]

    def is_receiving(self, within_s: float, now: float) -> bool:
        """Whether some of an edition has arrived lately, or a whole one is being stored."""
        if self._storing and not self._storage_error:
            return True
        return any(one.download.silent_s(now) < within_s for one in self._fetching.values())

    @property
    def has_fallback_to_try(self) -> bool:
        """Whether the ring offers an advance on the held edition that has not been tried."""
        return bool(self._untried_fallbacks())

    def has_finished_updating(self, now: float) -> bool:
        """Returns whether the ring has had time to answer, and no newer edition can be had."""
        if self.is_unsubscribed:
            return True
        if not (self.newest_on_ring and self.subscription and (answer := self.ring.answer)):
            return False
        has_heard_all = answer.is_complete and self.ring.lookup and self.ring.lookup.has_read_everything
        if not has_heard_all and now < self.ring.first_pointer_at + POINTER_LOOKUP_GRACE_S:
            return False
        if self.refusal:
            done = not self._untried_fallbacks()
        else:
            # The newest gets more time, since whatever held it up may have held up the older one too.
            makes_do = now > self._fell_back_at + EDITION_PATIENCE_S and self._is_newest_unobtainable
            done = self.subscription.has_newest_edition or makes_do
        return done and self.subscription.newest.version >= self.newest_on_ring.version

    @property
    def is_current(self) -> bool:
        """Whether the ring has had time to answer, if only with nothing, and no newer edition can be had."""
        known, heard = self.subscription, self.newest_on_ring
        if not (self.has_asked_ring and known) or (heard and heard.version > known.newest.version):
            return False
        if self._seed and not (self._seeded and self._seeded.version >= (known.version or 0)):
            return False  # The home has an edition that the mirror cannot serve.
        return known.has_newest_edition or self._is_newest_unobtainable

    @property
    def _is_newest_unobtainable(self) -> bool:
        return bool(self.refusal or (self.subscription and self._is_stalled(self.subscription.newest)))

    @property
    def held_up_by_disk(self) -> SignedEditionPointer | None:
        """The newest pointer, if its edition is lacking, and its download cannot begin or cannot store it."""
        known, newest = self.subscription, self.newest
        if not newest or self.refusal or (known and (known.version or 0) >= newest.version):
            return None
        if self._storing and not self._storage_error:  # Storing a very large edition takes many seconds.
            return None
        fetching = self._fetching.get(newest.version)
        return None if fetching and not fetching.download.has_disk_trouble else newest

    def _is_stalled(self, pointer: SignedEditionPointer) -> bool:
        fetching = self._fetching.get(pointer.version)
        return fetching is not None and fetching.idle_s() > EDITION_PATIENCE_S

    @property
    def wait_reason(self) -> str:
        if self.is_unsubscribed:
            return "you have unsubscribed from it meanwhile"
        if self._storage_error:
            return self._storage_error
        if self.newest_on_ring and not self._has_first_answer:
            return "the relays that list it have just restarted, and may not know its newest edition yet"
        if not (self.is_behind or self.has_asked_ring):
            return "some of the relays that list it have not answered, and may know of a newer edition"
        if self.newest_on_ring:
            has_older = self.subscription and self.subscription.catalogue
            return "the newest edition has not arrived" + ", so the one here is outdated" * bool(has_older)
        return self._user.directory_client.wait_reason or "neither its publisher nor a mirror has been found"

    def make_waiting_event(self, retry_s: float, link: str | None = None) -> WaitingEvent:
        """Returns an event that explains why the newest edition has not arrived.

        The event gives no retry time if the node is cut off from the whole network.
        """
        directory_client = self._user.directory_client
        if directory_client.is_offline and directory_client.wait_reason:
            return WaitingEvent("blocked", directory_client.wait_reason, None, link)
        return WaitingEvent("catalogue", self.refusal or self.wait_reason, retry_s, link)

    async def run(self) -> None:
        try:
            await self._run()
        finally:
            self._has_stopped = True

    async def _run(self) -> None:
        with TaskGroup(self._host) as editions, TaskGroup(self._host) as rest:
            rest.spawn("asking", self.ring.run(is_in_a_hurry=not self._seed))
            if self._seed:
                rest.spawn("passing on", self._announce_unserved_edition())
                await self._resume_stored_edition(editions)
            while True:
                heard = self.ring.pointers
                known = await self._remember(self.newest_on_ring)
                if known and known.newest != self._requested and (self._seed or not known.has_newest_edition):
                    self._requested, self.refusal = known.newest, None
                    # The current edition continues to be seeded until the next one has been downloaded.
                    if self._seeded and self._seeded.edition == known.newest.edition:
                        self._seeded = None  # Only the pointer is new, and the folder cannot be opened twice.
                    editions.cancel_all_except([self._seeded])
                    editions.spawn(known.newest, self._fetch(known.newest, editions))
                    self._fallback, self._fell_back_at = None, math.inf
                    self._tried.clear()
                    rest.spawn("falling back", self._fall_back(editions))
                del known  # Its edition would stay in memory beside the next.
                await self.news.wait_until(partial(lambda heard: self.ring.pointers is not heard, heard))

    async def _fall_back(self, editions: TaskGroup) -> None:
        """Tries the older editions on the ring in turn, for as long as the newest is unobtainable."""
        while self.subscription and not self._has_edition(self.subscription.newest):
            await self._host.sleep(FALLBACK_POLL_INTERVAL_S)
            if not (self._is_newest_unobtainable and (untried := self._untried_fallbacks())):
                if self._is_newest_unobtainable and self.subscription and self.subscription.catalogue:
                    self._fell_back_at = min(self._fell_back_at, self._host.now)
                if self._seed or not self.refusal:  # After a refusal, an update ends with the first round.
                    self._tried.clear()
                continue
            self._fallback = older = untried[0]
            editions.spawn(older, self._fetch(older, editions))
            while older in editions and not (self._has_edition(older) or self._is_stalled(older)):
                await self._host.sleep(FALLBACK_POLL_INTERVAL_S)
            if self._has_edition(older):
                self._fell_back_at = self._host.now
            else:
                editions.cancel(older)
            self._tried.add(older.version)

    def _untried_fallbacks(self) -> list[SignedEditionPointer]:
        """Returns the editions that would be an advance. A replaced key may be a thief's, so it has none."""
        if not (known := self.subscription):
            return []
        return [
            one
            for one in self.ring.pointers
            if (known.version or 0) <= one.version < known.newest.version
            and key_generation_of_version(one.version) == key_generation_of_version(known.newest.version)
            and not (self._has_edition(one) or one.version in self._tried)
            and one.edition != known.newest.edition
        ]

    def _has_edition(self, pointer: SignedEditionPointer) -> bool:
        """Whether this edition or a later one is stored, or for a mirror, is being served."""
        held = self._seeded if self._seed else self.subscription
        return bool(held and (held.version or 0) >= pointer.version)

    async def _announce_unserved_edition(self) -> None:
        """Tells readers of the newest edition while a mirror serves an older one, which they would trust."""

        def unserved() -> SignedEditionPointer | None:
            newest = self.newest
            return newest if newest and self._seeded and not self._has_edition(newest) else None

        host = self._host
        while pointer := await self.news.wait_until(unserved):
            announcer = CataloguePointerAnnouncer(
                self._user, pointer, host.now, no_op_callback, is_publisher=False
            )
            with close_on_exit(host, announcer):
                await self.news.wait_until(lambda: unserved() != pointer)

    async def _resume_stored_edition(self, editions: TaskGroup) -> None:
        """Seeds the newest edition in the folder, even if the home knows only of an older or a newer one."""
        find = partial(self._cache.find_newest_edition, holding_whole_editions)
        with contextlib.suppress(OSError, StoreError, Malformed):
            if held := await self._host.await_blocking_job(self._job_queue, find):
                pointer, path = held
                self.resumed_version = pointer.version
                await self._remember(pointer, path)
                self._requested = self._seeded = pointer
                self.news.notify()
                editions.spawn(pointer, self._fetch(pointer, editions))

    async def prune_editions(self) -> None:
        """Periodically deletes all stored editions except those being seeded or downloaded."""
        while True:
            await self._host.sleep(PRUNE_INTERVAL_S)
            if in_use := [one.edition for one in (self._seeded, self._requested, self._fallback) if one]:
                # A failed deletion is retried at the next interval.
                with contextlib.suppress(OSError, StoreError):
                    await self._host.await_blocking_job(
                        self._job_queue, partial(self._cache.delete_all_except, in_use)
                    )

    async def _fetch(self, pointer: SignedEditionPointer, editions: TaskGroup) -> None:
        host, uri = self._host, pointer.edition

        def claim() -> DownloadDestination:
            # The home's copy of an edition may be the only one left. The download reports any trouble.
            with contextlib.suppress(OSError, StoreError, Refused):
                if self._seed and (source := self._stored_copy_of(uri)):
                    self._cache.restore(source)
            return self._cache.open_destination(uri)

        while True:
            try:
                if uri.manifest_size > MAX_EDITION_MANIFEST_BYTES:
                    raise Malformed("the edition lists more than one file")
                with await AwaitableDownload.open_destination_and_start(
                    self._user,
                    uri,
                    claim,
                    self._job_queue,
                    seed=self._seed,
                    public=self._public,
                    listing=MIRRORED,
                    background=self._seed,  # Only a mirror seeds editions, and nobody waits for its updates.
                ) as fetching:
                    # An update ends with its own verdict, whereas a mirror has to report failures as it goes.
                    fetching.download.reports_only = ("waiting", "failed") if self._seed else ("waiting",)
                    self._fetching[pointer.version] = fetching
                    try:
                        path = await fetching.wait_until_saved(max_bytes=MAX_CATALOGUE_BYTES)
                    finally:
                        self._fetching.pop(pointer.version, None)
                    if path:
                        if self._seed:
                            # On a full disk the edition is still seeded, and the next start tries again.
                            with contextlib.suppress(OSError):
                                await host.await_blocking_job(
                                    self._job_queue, partial(self._cache.store_pointer, pointer)
                                )
                        self._storing += 1
                        try:
                            await self._remember(pointer, path)
                        finally:
                            self._storing -= 1
                        if not self._seed:
                            return
                        with self._announcing(pointer, fetching.download.seeding, editions):
                            await fetching.news.wait_until(lambda: fetching.download.closed)
            except Malformed:
                if pointer == self._fallback:
                    return
                self.refusal = "its newest edition is not a catalogue; tell its publisher"
                self._report(TaskFailed(str(self.uri), self.refusal))
                self.news.notify()
                return
            except (StoreError, OSError) as error:
                self._report(event_for_disk_error(error, str(uri), EDITION_RETRY_S))
                if self._seed and isinstance(error, OSError) and error.errno in UNWRITABLE_ERRORS:
                    await self._seed_from_memory(pointer, editions)
            await host.sleep(EDITION_RETRY_S)

    def _announcing(
        self, pointer: SignedEditionPointer, seeding: Seeding | None, editions: TaskGroup
    ) -> contextlib.AbstractContextManager[object]:
        """Makes an edition the one that is seeded, and announces it."""
        self._seeded, self._seeding, self.is_announced = pointer, seeding, False
        self.news.notify()
        editions.cancel_all_except([pointer, self._requested])
        host = self._host
        announcer = CataloguePointerAnnouncer(
            self._user, pointer, host.now, self._on_announced, is_publisher=False
        )
        return close_on_exit(host, announcer)

    async def _seed_from_memory(self, pointer: SignedEditionPointer, editions: TaskGroup) -> None:
        """Seeds the home's copy of an edition, if it has one, until the folder can be written again."""

        def load() -> InMemoryEditionSource | None:
            with contextlib.suppress(OSError, Refused):
                return self._stored_copy_of(uri)
            return None

        host, uri = self._host, pointer.edition
        if source := await host.await_blocking_job(self._job_queue, load):
            await self._remember(None)
            seeding = self._user.start_seeding(source, host.now, public=self._public, listing=MIRRORED)
            seeding.is_reported = False
            with close_on_exit(host, seeding), self._announcing(pointer, seeding, editions):
                await wait_until_writable(host, self._job_queue, partial(self._cache.open_destination, uri))

    def _stored_copy_of(self, edition: ShareUri) -> InMemoryEditionSource | None:
        with holding_whole_editions():
            document = self._subscriptions.stored_document(self.uri)
            source = InMemoryEditionSource(document) if document else None
            return source if source and source.manifest.uri == edition else None

    def _on_announced(self, now: float) -> None:
        self.is_announced = True
        self.news.notify()

    def _read(self, path: Path) -> bytes:
        try:
            entry = self._disk.stat(path)
            if path.name != CATALOGUE_FILE_NAME or not entry or entry.kind is not EntryKind.FILE:
                raise Malformed("the downloaded edition is not a catalogue file")
            return self._disk.read(path, 0, MAX_CATALOGUE_BYTES)
        except OSError as error:  # The edition must be fetched again, so `_remember` must not retry.
            raise StoreError(user_message_for_error(error)) from None

    def _cut_down(self, known: Subscription | None) -> Subscription | None:
        before = self.subscription and self.subscription.catalogue
        if not (known and (whole := known.catalogue)) or whole is before:
            return known
        if self._seed:
            self.edition_bytes = self.edition_bytes or len(whole.encode())
        needed = as_needed_by_mirror(whole) if self._seed else Catalogue(whole.title, whole.publisher, ())
        return replace(known, catalogue=needed)

    async def _remember(
        self, pointer: SignedEditionPointer | None, edition: Path | None = None
    ) -> Subscription | None:
        """Stores a pointer and optionally its edition's file, retrying until the write to disk succeeds."""

        # One job decodes the edition and lets go of it, so that one queue never holds several at once.
        def commit() -> Subscription | None:
            document = self._read(edition) if edition else None
            with holding_whole_editions():
                catalogue = None if document is None else Catalogue.decode(document)
                size = len(document or b"")
                del document
                if pointer:
                    may_add = not (self._was_followed or self._has_stopped)
                    self._subscriptions.store_if_newer(pointer, catalogue, self._purpose, may_add=may_add)
                if not self._seed:
                    is_followed = self._subscriptions.is_followed(self.uri)
                    self.is_unsubscribed = self._was_followed and not is_followed
                    self._was_followed |= is_followed
                self.edition_bytes = size or self.edition_bytes
                return self._cut_down(self._subscriptions.get(self.uri, self.subscription))

        while True:
            try:
                self.subscription, self._storage_error = (
                    await self._host.await_blocking_job(self._job_queue, commit),
                    None,
                )
                self.news.notify()
                return self.subscription
            except (OSError, Refused) as error:
                self._storage_error = user_message_for_error(error)
            await self._host.sleep(DISK_RETRY_INTERVAL_S)


def as_needed_by_mirror(whole: Catalogue) -> Catalogue:
    items = (
        CatalogueEntry(
            one.name,
            one.link,
            one.files,
            one.bytes,
            earlier=one.earlier,
            cited_as=one.cited_as,
            id=one.id,
            described=one.described,
            previews=one.previews,
        )
        for one in whole.collections
    )
    return Catalogue(whole.title, whole.publisher, tuple(items), whole.descriptions)
