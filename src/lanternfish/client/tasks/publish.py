"""Signs a new edition of the user's catalogue on request, and announces the most recently signed edition."""

import contextlib
from functools import partial
from typing import Any

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer, unix_time_of_version
from lanternfish.client.anthologies import anthology_of
from lanternfish.client.events import EditionPublished, Event, WaitingEvent
from lanternfish.client.seeds import SeedingContext
from lanternfish.client.task import close_on_exit
from lanternfish.client.tasks.announcing import (
    ask_ring,
    look_up_catalogue_pointer,
)
from lanternfish.client.tasks.desk import Desk
from lanternfish.client.tasks.own_edition import OwnEdition, remember_pointer, sign_takedown
from lanternfish.client.tasks.previews import make_previews
from lanternfish.client.tasks.share import SeedingTask
from lanternfish.crypto import KEY_SIZE
from lanternfish.directory import Side
from lanternfish.host import TaskGroup, no_op_callback
from lanternfish.library import editions, keys, lineage, links, requests, takedown
from lanternfish.library.gate import Edition
from lanternfish.library.records import PublishedEdition, ResumeData, Transfer
from lanternfish.library.roles import seeding_roles_of
from lanternfish.library.usage import SAVED_USAGE_KEY, UsageTotals
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import StoreError
from lanternfish.store.selection import join_truncated
from lanternfish.swarm.upload import Seeding

USAGE_COUNT_INTERVAL_S = 60
# After a start, the collections wait at least three times this long for ring relays that do not answer.
SILENT_RING_PATIENCE_S = 40
# A new request interrupts the watch for a newer edition. What it had heard stands for this long.
MAX_UNWATCHED_S = 60


class PublishTask(SeedingTask):
    """Publishes the user's own catalogue, and keeps its latest edition available."""

    _ISSUED_DESPITE_DOUBT = "The new edition is out, and lists those files as they were before. "

    def __init__(self, client: SeedingContext, id: str, transfer: Transfer) -> None:
        super().__init__(client, id, transfer)
        self._own: OwnEdition | None = None  # The edition that is being served.
        self._opened: tuple[PublishedEdition, Catalogue] | None = None
        self._has_looked_up = False  # Whether this run has asked the ring for a newer edition before signing.
        self._served: PublishedEdition | None = None  # The edition that this run has been allowed to serve.
        self._obstacle: str | None = None  # Why a takedown cannot be signed.
        self._ring_wait: WaitingEvent | None = None  # Why the lookup for a newer edition is still unanswered.

    @property
    def desk(self) -> Desk | None:
        return self._own.desk if self._own else None

    async def run(self) -> None:
        client, self._has_looked_up = self.client, False
        self._ring_wait = self._served = self._obstacle = None
        with (
            await client.lock_seeding_roles(*seeding_roles_of(self.request), tentatively=True, task=self),
            self._watching_seeds(),
            TaskGroup(self.host) as group,
        ):
            group.spawn("counting", self._count_usage())
            await client.run_library_transaction(client.library.database.read_snapshot)
            if (last := client.choices.published_edition) and last.taken_down is None:
                with contextlib.suppress(OSError):  # The gate withholds it for as long as that matters.
                    await client.run_library_transaction(partial(editions.examine_edition, client.library))
            while self.transfer.has_pending_request and self._is_superseded:
                await self._record_refusal("another edition was signed before it could be carried out")
            if self._edition and not client.seeds.has_looked_up_edition:
                group.spawn("patience", self._release_seeds_if_only_own_ring_is_silent())
                await self._look_for_newer_edition(CatalogueUri.parse(self._edition.link))
                group.cancel("patience")
            # Keep announcing the previous edition, because hashing the files for the next one may take hours.
            if self.transfer.has_pending_request and client.choices.published_edition:
                group.spawn("announcing", self._announce_previous_edition())
            if not await self._issue_if_pending():
                # The edition is in the home, so it is served even while a collection's disk hangs.
                group.spawn("warnings", self._collect_warnings())
            group.cancel("announcing")
            self._served = self._obstacle = None
            group.spawn("narrating", self._report_seed_changes())
            newer = await self._announce()
            await remember_pointer(self.client, newer)
            raise lineage.refusal_for_newer_edition(newer)

    async def _count_usage(self) -> None:
        """Adds what the collections' seeds send to the saved totals, until the task is stopped."""

        def served_bytes() -> dict[Seeding, int]:
            listed = {one.root: one.key for one in self._edition.listings} if self._edition else {}
            for seed in self._seeds():
                if seed.seeding and seed.offer.root in listed:
                    credited.setdefault(seed.seeding, listed[seed.offer.root])
            return {seeding: round(seeding.served.total_bytes) for seeding in credited}

        host, credited = self.host, dict[Seeding, str]()
        counted = served_bytes()
        while True:
            try:
                await host.sleep(USAGE_COUNT_INTERVAL_S)
            finally:
                before, counted = counted, served_bytes()
                if used := [one for one in counted if counted[one] != before.get(one, 0)]:
                    totals = UsageTotals(host.load_saved_value(SAVED_USAGE_KEY))
                    for seeding in used:
                        totals.add(credited[seeding], counted[seeding] - before.get(seeding, 0))
                    host.save_value(SAVED_USAGE_KEY, totals.encode())
            credited = {seeding: key for seeding, key in credited.items() if not seeding.closed}

    async def _look_up_newest_pointer(self, uri: CatalogueUri) -> SignedEditionPointer | None:
        def explain(cause: str) -> None:
            self._ring_wait = WaitingEvent("announcing", cause, None)
            if self._ring_wait != self._latest.get(WaitingEvent):
                self.emit_event(self._ring_wait)

        is_listening = bool(self._own and self._own.watch and self._own.watch.final_answer)
        trusts_until = self.client.seeds.watched_until + MAX_UNWATCHED_S
        has_listened = is_listening or self.host.now < trusts_until
        answer = await ask_ring(
            self.client.user_node,
            uri,
            Side.SEED,
            explain,
            has_listened=has_listened,
            trusts_until=trusts_until,
        )
        if self._ring_wait:
            self._ring_wait = None
            self._latest.pop(WaitingEvent, None)
        return answer.newest

    async def _look_for_newer_edition(self, uri: CatalogueUri) -> None:
        newest, edition = await self._look_up_newest_pointer(uri), self.client.choices.published_edition
        if newest and not (edition and edition.pointer == newest.encode()):
            await remember_pointer(self.client, newest)
        self._has_looked_up = True
        self.client.seeds.note_edition_lookup()

    async def _release_seeds_if_only_own_ring_is_silent(self) -> None:
        """Serves the collections without an answer, once other ring relays have shown that the network works.

        The catalogue's own ring relays gain nothing by this, since they could as well deny a newer edition.
        The lookup goes on, and a late answer still stops the links.
        """
        host = self.host
        while True:
            await host.sleep(SILENT_RING_PATIENCE_S)
            elsewhere = CatalogueUri(host.random.randbytes(KEY_SIZE))
            lookup = look_up_catalogue_pointer(self.client.user_node, elsewhere, Side.SEED, no_op_callback)
            with close_on_exit(host, lookup):
                await host.sleep(SILENT_RING_PATIENCE_S)
                if lookup.answered:
                    break
        await host.sleep(SILENT_RING_PATIENCE_S)  # The network may have returned only a moment ago.
        self.client.seeds.note_edition_lookup()

    async def _announce_previous_edition(self) -> None:
        """A command serves nothing before it has signed, except an edition that takes something down."""
        await self.client.news.wait_until(lambda: self._edition or self._last.takedown)
        # Errors are ignored, because the edition that is being prepared may fix them.
        with contextlib.suppress(Refused, StoreError, OSError):
            await remember_pointer(self.client, await self._announce())

    async def _sign_takedown(self) -> None:
        """Signs the last edition without what has been taken down, once the ring has shown no newer one."""
        if not self._has_looked_up:
            await self._look_for_newer_edition(CatalogueUri.parse(self._last.link))
        self._obstacle = await sign_takedown(self.client, self)
        self.news.notify()
        self.client.news.notify()

    async def _wait_until_servable(self) -> None:
        while self._why_edition_is_withheld():
            if self._is_takedown_due():
                await self._sign_takedown()
            elif self._obstacle and self.client.choices.outdating_version:
                return
            else:
                await self.client.news.wait()
                self._has_looked_up = False

    def _is_takedown_due(self) -> bool:
        return self._last.takedown == "unsigned" and not self._obstacle

    async def _announce(self) -> SignedEditionPointer:
        """Seeds and announces the last edition indefinitely, or returns a newer pointer if one exists.

        A home that was restored from a backup may hold a revoked key or an outdated edition. Readers would
        ignore its pointer, and announcing that pointer could displace the newer one from the ring.
        """
        await self._wait_until_servable()
        edition = self._last
        # The edition was published anonymously, so seeding it publicly would reveal the publisher's address.
        if self.request.public and not edition.public:
            raise Refused("The last edition was hidden, so it is not seeded publicly. Publish it again.")
        uri, public = CatalogueUri.parse(edition.link), self.request.public
        own = SignedEditionPointer.decode(uri, edition.pointer)
        followed = self.client.choices.catalogues.get(edition.link)
        heard = [
            own,
            *([SignedEditionPointer.decode(uri, followed.newest)] if followed and followed.newest else []),
        ]
        if self._why_edition_is_withheld():
            return heard[-1]
        self._served = edition
        with contextlib.ExitStack() as held:
            served = await OwnEdition.open(self.client, edition, held, public=public)
            self._opened = edition, served.catalogue
            self.news.notify()
            if topic := uri.seeders_topic(len(edition.listed())):
                anthology = await self.host.await_blocking_job(
                    "library", partial(anthology_of, topic, served.catalogue)
                )
                held.enter_context(self.client.seeds.serving(anthology, public=public))
            if not self._has_looked_up:
                heard += filter(None, [await self._look_up_newest_pointer(uri)])
            if (newest := max(heard, key=lambda pointer: pointer.version)) is not own:
                return newest
            self._own = served
            held.callback(setattr, self, "_own", None)
            return await served.announce(self.news.notify, self.emit_event, self)

    async def _issue(self, transfer: Transfer, readings: dict[str, links.ScannedPath]) -> str | None:
        host, library = self.host, self.client.library
        unmade = await make_previews(self, {path: one.shared_path for path, one in readings.items()})
        # A home without a key begins a new catalogue, of which nobody can have an edition.
        if uri := await host.await_blocking_job("covers", partial(keys.catalogue_uri_if_any, library.home)):
            await self._look_for_newer_edition(uri)
        else:
            self.client.seeds.note_edition_lookup()
        draft = await host.await_blocking_job(
            "covers", partial(editions.draft_edition, library, transfer, readings, host.unix_time(host.now))
        )
        await self.client.run_library_transaction(
            partial(
                editions.commit_published_edition,
                library,
                self.id,
                transfer,
                readings,
                draft,
                host.unix_time(host.now),
            )
        )
        return " ".join(filter(None, [*draft.remarks, unmade])) or None

    @property
    def error(self) -> str | None:
        if self.failure or self.transfer.has_pending_request or not (why := self._why_edition_is_withheld()):
            return self.failure
        if self._last.takedown == "unsigned":
            if not self._obstacle:
                return None  # It is about to be signed.
            return f"Mirrors have not been told of your takedown, since {self._obstacle}"
        if self._last.taken_down is None:
            return None
        return f"The latest edition is not served, since {why}. Publish it again"

    def describe_takedown(self) -> dict[str, Any] | None:
        """Says what has been taken down since the last publication, and whether mirrors have been told."""
        if not self.client.choices.published_edition:
            return None
        obstacle = self._obstacle or (self.failure and "the publication has failed")
        if self.full_disk_wait and self._last.takedown == "unsigned":
            obstacle = self.full_disk_wait.cause
        if self.transfer.paused:
            obstacle = f"the publication is paused. Continue it with `lanternfish resume {self.id}`"
        return takedown.describe(self.client.choices, obstacle)

    def extra_summary(self) -> dict[str, Any]:
        return {"mirrors": self.desk.describe() if self.desk else None}

    def _why_edition_is_withheld(self) -> str | None:
        edition = self.client.choices.published_edition
        return self.client.gate.why_withheld(Edition(edition.link)) if edition else None

    def is_outdated_by_exclusions(self) -> bool:
        served, last = self._served, self.client.choices.published_edition
        is_reduced = served and last and served.number == last.number and served.pointer != last.pointer
        return bool(is_reduced or (served and self._why_edition_is_withheld()))

    def _current_outcome(self) -> Event | None:
        if not (self._own and (announcer := self._own.announcer)):
            return None
        pointer, seeding = self._own.pointer, self._own.seeding
        if (
            announcer.findable
            and seeding.findable
            and all(one.is_announced or one.refusal for one in self._seeds())
        ):
            uri = CatalogueUri(pointer.key)
            return EditionPublished(str(uri), unix_time_of_version(pointer.version), uri.fingerprint)
        return None

    def is_success_event(self, event: Event) -> bool:
        return isinstance(event, EditionPublished)

    def _unserved_notice(self) -> str | None:
        down = self.describe_takedown()
        return (
            " ".join(filter(None, [down["message"] if down else None, self._listed_but_unserved()])) or None
        )

    def _listed_but_unserved(self) -> str | None:
        if (
            not (self._opened and self._edition and self.is_running)
            or self._opened[0].pointer != self._edition.pointer
            or self._edition.takedown == "unsigned"
            or self.transfer.has_pending_request
        ):
            return None
        causes = {link: self._why_not_served(root, link) for root, link in self._main_links()}
        unserved = [
            f"{shown(item.name)}, since {cause}"
            for item in self._opened[1].collections
            if (cause := causes.get(item.link, "this home does not know its path"))
        ]
        if not unserved:
            return None
        names = join_truncated(unserved, MAX_NAMES_SHOWN, "; ")
        return (
            f"The latest edition lists collections that are not served: {names}."
            " It goes on naming their files. Run `lanternfish catalogue publish` again, and name each one's"
            " path to serve it, or give it to --without."
        )

    @property
    def request(self) -> requests.PublishCatalogueRequest:
        assert isinstance(self.transfer.request, requests.PublishCatalogueRequest)
        return self.transfer.request

    @property
    def _is_superseded(self) -> bool:
        """Whether another command has published an edition since this request was made."""
        edition = self.client.choices.published_edition
        return edition is not None and edition.number != self.transfer.follows

    @property
    def _last(self) -> PublishedEdition:
        if not (edition := self.client.choices.published_edition):
            raise Refused("The home's record of its last edition has been lost. Publish it again.")
        return edition

    @property
    def _edition(self) -> PublishedEdition | None:
        return self.client.choices.published_edition if self.transfer.answered else None

    @property
    def collection_paths_and_links(self) -> list[tuple[str, str | None]]:
        """The path and link of each collection in the current edition.

        Before the first edition has been signed, these are the requested paths, with no links.
        """
        if self._edition:
            return [(listing.path, listing.link) for listing in self._edition.listings]
        return [(path, None) for path in self.request.paths]

    @property
    def path(self) -> str:
        return next(iter(self.collection_paths), "")

    @property
    def collection_paths(self) -> list[str]:
        return [path for path, _ in self.collection_paths_and_links]

    @property
    def resume_data(self) -> ResumeData:
        """The catalogue's progress, computed from its current edition because this task saves none."""
        if (edition := self._edition) is None:
            return ResumeData(name=self.request.title)
        intact = edition.size
        if self.goal_reached:
            intact = sum({one.offer.link: one.intact_bytes or 0 for one in self._seeds()}.values())
        return ResumeData(
            name=edition.title, verified_bytes=intact, total_bytes=edition.size, notice=self._notice()
        )

    def activity_status(self, now: float) -> dict[str, Any]:
        seedings = filter(None, (seed.seeding for seed in self._seeds()))
        sent = sum(one.status(now)["sent_bytes"] for one in seedings)
        # Whatever keeps the edition itself from being announced holds up the collections too.
        own = self._own
        waiting = own.seeding.status(now)["waiting"] if own else None
        if own and own.announcer and not waiting and (cause := own.announcer.wait_reason):
            waiting = WaitingEvent("announcing", cause, None).summary_fields()
        waiting = self._ring_wait.summary_fields() if self._ring_wait else waiting
        return {"waiting": waiting, **self._activity(), "sent_bytes": sent}
