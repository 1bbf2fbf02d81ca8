"""Seeds exactly the links that the user's stored choices allow. No other code serves the user's shares.

Each servable link includes the exclusion rules that currently apply. When those rules change, the link stops
being served at once, and is served again only after its list of files has been checked against the new rules.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Protocol

from lanternfish.archive.companions import PartsSource
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.anthologies import AnthologySeeder
from lanternfish.client.disks import find_disk, find_disk_unless_silent
from lanternfish.client.task import TaskContext, close_on_exit, user_message_for_error
from lanternfish.host import ConditionVariable, PathQueue, Semaphore, TaskGroup
from lanternfish.library import served_links
from lanternfish.library.changes import changed_keys
from lanternfish.library.choices import ServableLink
from lanternfish.library.gate import OwnCollection
from lanternfish.library.records import PublishedEdition
from lanternfish.manifest import Anthology, ManifestFile, ShareUri
from lanternfish.rendezvous.service import Listing
from lanternfish.runtime.errors import Refused
from lanternfish.store import SharedPath, StoreError
from lanternfish.swarm.upload import Seeding
from lanternfish.swarm.wait import WaitReason

SEED_RETRY_INTERVAL_S = 30
# Further seeds on one disk wait to be opened. Otherwise one turn of the event loop could start thousands.
MAX_SEEDS_OPENING = 8
# Likewise for the steps before that, so that a seed which a reader awaits finds their job queues short.
MAX_SEEDS_PREPARING = 32

# A shared link's files are checked for changes at this interval. The interval is lengthened for each file in
# the link and for each seeded link, which bounds the load on the disk.
SHARED_FILE_CHECK_INTERVAL_S = 5
CHECK_DELAY_PER_FILE_S = 0.002
CHECK_DELAY_PER_SEED_S = 0.01


class SeedingContext(TaskContext, Protocol):
    """What the code that serves the user's own files may use of the `Client`."""

    seeds: "SeedManager"


class Seed:
    """Serves one link from one path, and retries periodically if the link cannot be served."""

    def __init__(self, client: SeedingContext, offer: ServableLink) -> None:
        self.offer = offer
        self.shared_path: SharedPath | None = None
        self.seeding: Seeding | None = None
        self.refusal: str | None = None  # The reason that the link is not being served, if it is not.
        self.intact_bytes: int | None = None
        # A message saying which of the link's files cannot be served, and what the user should do.
        self.file_warning: str | None = None
        self.previews_warning: str | None = None
        self.lost_files: frozenset[int] | None = None  # Their indexes, once the files have been checked.
        self._disk = ""  # Each disk has its own job queues, so that one which hangs stops no other's seeds.
        self._is_awaited = False  # Whether a reader has asked for the link before it was open.
        self._companions: TaskGroup | None = None
        self._scanned = client.seeds.just_scanned.get(offer[:2])
        self._client = client
        self._host = client.host
        self.coroutine = client.host.supervise(self._run)

    @property
    def is_announced(self) -> bool:
        return bool(self.seeding and self.seeding.findable)

    @property
    def outage(self) -> WaitReason | None:
        """Why a link that has been announced cannot be found at present."""
        return self.seeding.waiting if self.seeding and self.seeding.findable else None

    @property
    def check_queue(self) -> str:
        """The job queue for work that looks at this link's files."""
        return PathQueue("share checks", self.offer.root, self._disk)

    @property
    def _opening_queue(self) -> str:
        return PathQueue("links", self.offer.root, self._disk)

    @property
    def job_queues(self) -> list[str]:
        """The queues whose silence means that readers of this link may get nothing."""
        return [self.check_queue] if self.shared_path else [self.check_queue, self._opening_queue]

    async def _run(self) -> None:
        # Opening a large catalogue's links takes seconds, so it is done while the lookup is under way.
        if not self._client.seeds.catalogue_of(self.offer.link):
            await self._client.seeds.wait_for_edition_lookup(self.offer.root)
        while True:
            try:
                with ExitStack() as held:
                    await self._prepare(held)
                    await self._serve()
            except Exception as error:
                self.shared_path = self.seeding = self.file_warning = self.lost_files = None
                self.refusal = user_message_for_error(error)
                self._client.seeds.notify_path_watchers(self.offer.root)
            await self._host.sleep(SEED_RETRY_INTERVAL_S)

    async def _prepare(self, held: ExitStack) -> None:
        def hurry(now: float) -> None:
            self._is_awaited = True
            self.coroutine.wake()

        client = self._client
        held.enter_context(client.user_node.expected.expecting(ShareUri.parse(self.offer.link), hurry))
        with await client.seeds.preparing_slots.acquire(lambda: self._is_awaited):
            held.enter_context(await client.lock_seeding_roles("public" if self.offer.public else "hidden"))
            disk = await find_disk_unless_silent(self._host, root := Path(self.offer.root))
        self._disk = disk or await find_disk(self._host, root)

    async def _serve(self) -> None:
        def check_files() -> served_links.ShareHealth:
            served_links.require_path_not_redirected(self.offer.root)
            return served_links.share_health(shared_path, public=self.offer.public)

        host, seeds, database = self._host, self._client.seeds, self._client.library.database
        slots = seeds.opening_slots[self._disk]
        with await slots.acquire(lambda: self._is_awaited):
            opening = partial(served_links.open_servable_link, database, self.offer, self._scanned)
            self._scanned = None
            shared_path = await host.await_blocking_job(self._opening_queue, opening)
        await seeds.wait_for_edition_lookup(self.offer.root)
        if reason := self._client.gate.why_withheld(OwnCollection(shared_path.manifest)):
            raise Refused(reason)
        user, listing = self._client.user_node, Listing(seeds.catalogue_of(self.offer.link))
        with (
            close_on_exit(
                host, user.start_seeding(shared_path, host.now, public=self.offer.public, listing=listing)
            ) as seeding,
            TaskGroup(host) as self._companions,
        ):
            self.shared_path = shared_path
            self.seeding = seeding
            self.refusal = None
            if seeds.anthology:
                seeds.anthology.add(seeding, host.now)
            seeds.notify_path_watchers(self.offer.root)
            while True:
                health = await host.await_job_noting_silence(
                    self.check_queue, check_files, partial(seeding.note_lost_files, True)
                )
                self.intact_bytes, file_warning, self.lost_files = health
                self.follow_previews()
                seeding.note_lost_files(file_warning is not None)
                if file_warning != self.file_warning:
                    self.file_warning = file_warning
                    seeding.recheck_damaged_pieces(host.now)
                    seeds.notify_path_watchers(self.offer.root)
                    # The files may have come back because their disk was mounted.
                    self._disk = await find_disk(host, Path(self.offer.root))
                files = len(shared_path.manifest.files)
                await host.sleep(
                    SHARED_FILE_CHECK_INTERVAL_S
                    + CHECK_DELAY_PER_FILE_S * files
                    + CHECK_DELAY_PER_SEED_S * len(seeds)
                )

    def follow_previews(self) -> None:
        """Serves the previews that the catalogue lists for this link, each while its file is served."""
        link = self._client.seeds.previews.get((self.offer.root, self.offer.link))
        if self._companions and self.shared_path and (lost := self.lost_files) is not None:
            self._companions.cancel_all_except([key := (link, lost)])
            self.previews_warning = link and self.previews_warning
            if link and key not in self._companions and len(lost) < len(self.shared_path.manifest.files):
                self._companions.spawn(key, self._serve_previews(self.shared_path, link, lost))

    async def _serve_previews(self, shared_path: SharedPath, link: str, lost: frozenset[int]) -> None:
        from lanternfish.archive.previews import PREVIEWS_FOLDER, PreviewCache, pictures_in, pieces_without

        def open_listed() -> PartsSource | None:
            return source if (source := cache.open(manifest)) and str(source.manifest.uri) == link else None

        def find_lacking() -> list[ManifestFile]:
            home.ensure_folder(PREVIEWS_FOLDER)
            return cache.lacking(pictures_in(manifest))

        host, home, manifest = self._host, self._client.library.home, shared_path.manifest
        cache, queue = PreviewCache(home.path), PathQueue("previews", self.offer.root, self._disk)
        if not (source := await host.await_blocking_job("previews", open_listed)):
            with suppress(OSError, StoreError):  # The home has lost them, and they come out the same again.
                for file in await host.await_blocking_job("previews", find_lacking):
                    await host.await_blocking_job(queue, partial(cache.make, shared_path, file))
            source = await host.await_blocking_job("previews", open_listed)
        self.previews_warning = (
            None if source else f"The previews of {self.offer.root} have been lost. Publish again."
        )
        self._client.seeds.notify_path_watchers(self.offer.root)
        if source:
            choosing = partial(pieces_without, source.manifest, [manifest.files[index] for index in lost])
            pieces = await host.await_blocking_job("previews", choosing)
            seeding = self._client.user_node.start_seeding(
                source, host.now, public=self.offer.public, pieces=pieces
            )
            seeding.is_reported = False
            with close_on_exit(host, seeding):
                await host.wait_until_cancelled()


class SeedManager:
    """Starts and stops a client's seeds, each of which is identified by a shared path and a link."""

    def __init__(self, client: SeedingContext) -> None:
        self._client = client
        self.preparing_slots = Semaphore(client.host, MAX_SEEDS_PREPARING)
        self.opening_slots = defaultdict[str, Semaphore](lambda: Semaphore(client.host, MAX_SEEDS_OPENING))
        self._seeds: dict[tuple[str, str], Seed] = {}
        # The files of the links that are being issued, so that their seeds need not read the records back.
        self.just_scanned = dict[tuple[str, str], SharedPath]()
        self._roots: dict[str, list[str]] = {}  # The shared paths from which each link is served.
        self._links: dict[str, list[str]] = {}  # The links that are served from each shared path.
        self._offers: Mapping[tuple[str, str], ServableLink] = {}
        self._withdrawn: frozenset[bytes] = frozenset()  # The withdrawn content at the last reconciliation.
        # Whether this process has asked the ring for a newer edition of the user's catalogue.
        self.has_looked_up_edition = False
        self.watched_until = -math.inf  # When it last stopped listening for one, with a quorum behind it.
        self._lookup_news = ConditionVariable(client.host)
        self._is_publishing = False
        self.anthology: AnthologySeeder | None = None
        # The links that the user's catalogue lists, if it is a large one, with the topic of its seeders.
        self._catalogued: dict[str, ShareUri] = {}
        self.previews: dict[tuple[str, str], str] = {}  # Their companions' links, by path and link.
        self._edition: PublishedEdition | None = None  # The edition from which they were taken.
        # For each shared path, the signals to notify when one of its seeds changes.
        self.watchers: dict[str, list[ConditionVariable]] = {}

    def __len__(self) -> int:
        return len(self._seeds)

    def get(self, root: str, link: str) -> Seed | None:
        return self._seeds.get((root, link))

    def roots_of(self, link: str) -> list[str]:
        return self._roots.get(link, [])

    def catalogue_of(self, link: str) -> ShareUri | None:
        return self._catalogued.get(link)

    @contextmanager
    def issuing(self, scanned: Iterable[SharedPath]) -> Iterator[None]:
        """Gives these files to the seeds that start before the context exits."""
        found = {(str(one.path), str(one.manifest.uri)): one for one in scanned}
        self.just_scanned |= found
        try:
            yield
        finally:
            for key in found:
                self.just_scanned.pop(key, None)

    @contextmanager
    def serving(self, anthology: Anthology | None, *, public: bool) -> Iterator[None]:
        """Also serves the seeds that are in this anthology through it, until the context exits."""
        if not anthology:
            yield
            return
        seedings = filter(None, (seed.seeding for seed in self._seeds.values()))
        seeder = AnthologySeeder(self._client.user_node, anthology, seedings, public=public)
        try:
            with close_on_exit(self._client.host, seeder) as self.anthology:
                yield
        finally:
            self.anthology = None

    def other_links_of_path(self, root: str, link: str) -> list[Seed]:
        """Returns the seeds that serve other links, such as earlier editions, from the same path."""
        return [self._seeds[root, other] for other in self._links.get(root, ()) if other != link]

    def served_files(self, link: str) -> SharedPath | None:
        """Returns the files that are being served under this link, or None if it is not being served."""
        seeds = (self._seeds[root, link] for root in self._roots.get(link, ()))
        return next((seed.shared_path for seed in seeds if seed.shared_path), None)

    def names_of_lost_files(self, link: str) -> set[str]:
        """Returns the files that every path of a link has lost, unless it has lost them all."""
        seeds = [self._seeds[root, link] for root in self._roots.get(link, ())]
        lost = frozenset.intersection(*(one.lost_files or frozenset() for one in seeds)) if seeds else ()
        files = shared.manifest.files if lost and (shared := self.served_files(link)) else ()
        return {"/".join(files[index].path) for index in lost} if len(lost) < len(files) else set()

    def has_lost_file(self, link: str, index: int) -> bool:
        """Whether every path from which a link is to be served lacks this file, or has yet to be checked."""
        lost = [self._seeds[root, link].lost_files for root in self._roots.get(link, ())]
        return bool(lost) and all(one is None or index in one for one in lost)

    async def wait_for_edition_lookup(self, root: str) -> None:
        """Holds back a published path's links until the publication has looked for a newer edition.

        The home may have been restored from a backup that lacks the newer edition's exclusions.
        """
        if not self.has_looked_up_edition and self._client.choices.overlaps_edition(root):
            await self._lookup_news.wait_until(lambda: self.has_looked_up_edition or not self._is_publishing)

    def note_edition_lookup(self) -> None:
        """Releases those links. Call this once the seeds have been reconciled with the lookup's result."""
        self.has_looked_up_edition = True
        self._lookup_news.notify()

    def reconcile_seeds(self, offers: Mapping[tuple[str, str], ServableLink], now: float) -> None:
        if offers is self._offers:
            return
        choices, changed = self._client.choices, changed_keys(self._offers, offers)
        self._offers, gate = offers, self._client.gate
        ended = [key for key in changed if key in self._seeds and offers.get(key) != self._seeds[key].offer]
        if choices.withdrawn_contents != self._withdrawn:
            self._withdrawn = choices.withdrawn_contents
            ended += [
                key
                for key, seed in self._seeds.items()
                if seed.refusal
                or (seed.shared_path and gate.why_withheld(OwnCollection(seed.shared_path.manifest)))
            ]
        for root, link in dict.fromkeys(ended):
            self._seeds.pop((root, link)).coroutine.cancel(now)
            for index, key, value in (self._roots, link, root), (self._links, root, link):
                index[key].remove(value)
                if not index[key]:
                    del index[key]
            self.notify_path_watchers(root)
        self._follow_publication(now)
        for root, link in *changed, *ended:
            if (offer := offers.get((root, link))) and not self.get(root, link):
                self._roots.setdefault(link, []).append(root)
                self._links.setdefault(root, []).append(link)
                self._seeds[root, link] = Seed(self._client, offer)
                self.notify_path_watchers(root)

    def _follow_publication(self, now: float) -> None:
        choices = self._client.choices
        publications = (choices.transfers[id] for id in choices.publications())
        self._is_publishing = any(one.answered and not one.paused for one in publications)
        self._lookup_news.notify()
        if (edition := choices.published_edition if self._is_publishing else None) is self._edition:
            return
        self._catalogued, self._edition = {}, edition
        if edition and (topic := CatalogueUri.parse(edition.link).seeders_topic(len(edition.listed()))):
            self._catalogued = {listing.link: topic for listing in edition.listed()}
        listed = edition.listed() if edition else ()
        self.previews = {(one.root, one.link): one.previews for one in listed if one.previews}
        for seed in self._seeds.values():
            seed.follow_previews()
            if seed.seeding:
                seed.seeding.set_catalogue(self.catalogue_of(seed.offer.link), now)

    def retry_link(self, root: str, link: str, now: float) -> None:
        """Immediately retries a link that could not be served."""
        if (seed := self.get(root, link)) and seed.refusal:
            seed.coroutine.cancel(now)
            self._seeds[root, link] = Seed(self._client, seed.offer)

    def notify_link_watchers(self, link: str) -> bool:
        """Wakes the tasks that watch a link, and returns whether the link is one of this client's seeds."""
        for root in self._roots.get(link, ()):
            self.notify_path_watchers(root)
        return link in self._roots

    def notify_path_watchers(self, root: str) -> None:
        for signal in self.watchers.get(root, ()):
            signal.notify()
