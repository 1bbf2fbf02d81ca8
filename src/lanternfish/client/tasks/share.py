"""Hashes the user's files to issue links for them, and then reports on the state of those links.

The `seeds` module does the actual seeding, which continues while a path is being hashed again.
"""

import contextlib
from abc import abstractmethod
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from pathlib import Path, PurePath
from typing import Any, NamedTuple

from msgspec.structs import replace

from lanternfish.client.disks import find_disk
from lanternfish.client.events import (
    Event,
    HashingStarted,
    SeededPiecesDamaged,
    ShareAnnounced,
    TaskFailed,
    TransferChangedNotice,
    WaitingEvent,
)
from lanternfish.client.seeds import SHARED_FILE_CHECK_INTERVAL_S, Seed, SeedingContext
from lanternfish.client.task import DISK_RETRY_S, TransferTask, user_message_for_error
from lanternfish.host import PathQueue, TaskGroup
from lanternfish.library import links, served_links
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.damage import AlteredCopiesError, KnownDamage
from lanternfish.library.records import ResumeData, Transfer
from lanternfish.library.roles import seeding_roles_of
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import Manifest, shown
from lanternfish.store.selection import join_truncated

# A report examines every seed of the task, so changes are batched for this long for each hundred paths.
REPORT_DELAY_PER_100_PATHS_S = 0.015
CUT_OFF_REVIEW_INTERVAL_S = 1
# A commit costs as much as the home is large, so shares gather for this long for each hundred transfers.
COMMIT_DELAY_PER_100_TRANSFERS_S = 0.03


class _OwnLinks(NamedTuple):
    """A task's links, with the choices and the transfer from which they were worked out."""

    choices: LibrarySnapshot | None
    transfer: Transfer
    with_paths: list[tuple[str, str]]
    alone: frozenset[str]


class SeedingTask(TransferTask):
    """The base class for tasks that issue links for the user's own files: shares and publications."""

    client: SeedingContext
    _ISSUED_DESPITE_DOUBT = ""  # What a request with files in doubt has done besides serving the others.

    def __init__(self, client: SeedingContext, id: str, transfer: Transfer) -> None:
        super().__init__(client, id, transfer)
        # Warnings about the shared paths, as they were when the task started.
        self._warnings: str | None = None
        self._damage: dict[str, KnownDamage] = {}  # By the real path, for those that have corrupted files.
        self._outcome: Event | None = None
        self._links = _OwnLinks(None, transfer, [], frozenset())
        self._question: dict[str, str] | None = None  # The one that the latest error has asked.

    @abstractmethod
    async def _issue(self, transfer: Transfer, readings: dict[str, links.ScannedPath]) -> str | None:
        """Stores the new links, and returns any warning that applies to the request as a whole."""

    @abstractmethod
    def _current_outcome(self) -> Event | None:
        """Returns the event that reports success, or None if downloaders cannot find the links yet."""

    def _unserved_notice(self) -> str | None:
        """Returns a notice about any issued links that are not being served while the task's others are."""
        return None

    async def _issue_if_pending(self) -> bool:
        """Issues new links if the user's latest request is still pending, and returns whether it did.

        Only an explicit request gives a path a new link. After a restart, the links already issued are kept.
        """
        while self.transfer.has_pending_request:
            try:
                await self._read_and_issue()
                return True
            except links.ScanSupersededError:
                await self.client.run_library_transaction(self.client.library.database.read_snapshot)
            except Exception as error:
                if not self.transfer.answered:
                    raise
                await self._record_refusal(self.note_error(error))
        return False

    async def _collect_warnings(self) -> None:
        """Collects the warnings about links that were issued earlier. This waits for each path's disk."""
        warnings = []
        for root, link in self._main_links():
            await self.news.wait_until(partial(self._is_opened, root, link))
            if (seed := self.client.seeds.get(root, link)) and seed.shared_path:
                work = partial(served_links.unshared_file_warnings, seed.shared_path, self.client.choices)
                warnings.append(await self.host.await_blocking_job(seed.check_queue, work))
        self._warnings = _joined(warnings)
        self.news.notify()

    async def _read_and_issue(self) -> None:
        readings: dict[str, links.ScannedPath] = {}
        attempt = partial(self._try_to_read_and_issue, self.transfer, readings)
        await self.client.wait_out_full_disk(attempt, self)

    async def _try_to_read_and_issue(
        self, transfer: Transfer, readings: dict[str, links.ScannedPath]
    ) -> None:
        """Makes one attempt. `readings` keeps what has been hashed, for the attempt after a wait for room."""
        host, unchanged = self.host, dict[str, links.ScannedPath]()
        if transfer.unchanged:
            served = {seed.offer[:2]: seed.shared_path for seed in self._seeds() if seed.shared_path}
            recall = partial(links.recall_unchanged_paths, self.client.library, self.id, transfer, served)
            readings |= (unchanged := await host.await_blocking_job(f"recalling {self.id}", recall))
        for path in (path for path in transfer.roots if path not in unchanged):
            # Each disk has one job queue for hashing, because it is fastest when it is read sequentially.
            queue = PathQueue("hashing", path, await find_disk(host, Path(transfer.roots[path])))
            # The owner may have deleted or changed some of the files to make room.
            if path in readings and await host.await_reading(queue, readings[path].is_current):
                continue
            self.emit_event(HashingStarted(f"Reading {path}"))
            reading = partial(links.scan_path, self.client.library, self.id, transfer, path)
            readings[path] = await host.await_reading(queue, reading)
        with self.client.seeds.issuing(one.shared_path for one in readings.values() if not one.kept):
            warning = await self._issue(transfer, readings)
        # Issuing a link again repairs its stored record, so retry any link that could not be served.
        for root, link in self._main_links():
            self.client.seeds.retry_link(root, link, host.now)
        # What has changed comes before the omissions that every edition repeats.
        ordered = sorted(readings.values(), key=lambda one: one.remarks == one.lasting_remarks)
        self._warnings = _joined([warning, *(reading.remarks for reading in ordered)])

    async def _follow_repairs(self, root: str, damage: KnownDamage) -> None:
        queue = PathQueue("hashing", root, await find_disk(self.host, Path(root)))
        while notice := damage.notice:
            await self.host.sleep(SHARED_FILE_CHECK_INTERVAL_S)
            await self.host.await_reading(queue, damage.forget_repaired_files)
            if damage.notice != notice:
                self.news.notify()

        def without_doubt(transfer: Transfer) -> Transfer:
            return replace(
                transfer, in_doubt={at: one for at, one in transfer.in_doubt.items() if at != root}
            )

        amend = partial(self.client.library.amend_transfer, self.id, self.transfer.round, without_doubt)
        await self.client.run_library_transaction(amend)

    def note_error(self, error: Exception) -> str:
        self._question = error.question if isinstance(error, AlteredCopiesError) else None
        return super().note_error(error)

    @property
    def late_question(self) -> dict[str, str] | None:
        """The question with which the latest request has failed, once its files had been read."""
        if self.failure:
            return self._question
        return self.transfer.late_question if self.transfer.refusal else None

    async def _record_refusal(self, refusal: str) -> None:
        """Records that the latest request failed, so that the task continues with its existing links.

        If the failure cannot be recorded, the request stays pending and is tried again.
        """
        library = self.client.library
        record = partial(
            links.record_request_refusal, library, self.id, self.transfer, refusal, self._question
        )
        try:
            await self.client.run_library_transaction(record)
        except OSError as error:
            self.emit_event(WaitingEvent("disk", user_message_for_error(error), DISK_RETRY_S, self.link))
            await self.host.sleep(DISK_RETRY_S)
        except links.ScanSupersededError:
            await self.client.run_library_transaction(library.database.read_snapshot)

    async def drop_pending_request(self) -> None:
        if self.transfer.has_pending_request:
            self.stop(self.host.now)
            await self._record_refusal("it was interrupted")

    async def _report_seed_changes(self) -> None:
        """Reports an event for each change in the state of the task's seeds, until the task is stopped."""
        self._damage = {
            root: KnownDamage(Path(root), files) for root, files in self.transfer.in_doubt.items()
        }
        with TaskGroup(self.host) as group:
            for root, damage in self._damage.items():
                group.spawn(root, self._follow_repairs(root, damage))
            await self._report_each_change()

    async def _report_each_change(self) -> None:
        findable: set[str] = set()
        reported_notice = reported_error = reported_outage = None
        while True:
            if (notice := self._notice()) != reported_notice and notice:
                self.emit_event(TransferChangedNotice(self.link or "", notice))
            if (error := self.error) != reported_error and error:
                self.emit_event(TaskFailed(self.link, error))
            reported_notice, reported_error = notice, error
            in_doubt, wait = self._paths_in_doubt(), self._wait_for_owner()
            in_doubt += self.transfer.roots.values() if self.transfer.unanswered else ()
            # A request that finds its seeds running must not succeed on the word of an earlier one.
            cut_off = (
                None if self._outcome else next(filter(None, (one.outage for one in self._seeds())), None)
            )
            if cut_off and cut_off != reported_outage:
                self.emit_event(WaitingEvent(cut_off.stage, cut_off.cause, None, self.link))
            reported_outage = cut_off
            for seed in (one for one in self._seeds() if one.offer.root not in in_doubt and not cut_off):
                if seed.shared_path and seed.is_announced and seed.offer.link not in findable:
                    findable.add(seed.offer.link)
                    self.emit_event(ShareAnnounced(seed.shared_path.manifest.name, seed.offer.link))
            if wait and wait != self._latest.get(WaitingEvent):
                self.emit_event(wait)
            if (outcome := None if in_doubt or cut_off else self._current_outcome()) != self._outcome:
                self._outcome = outcome
                if outcome and not isinstance(outcome, ShareAnnounced):
                    self.emit_event(outcome)
                self.client.news.notify()
            await (self.host.sleep(CUT_OFF_REVIEW_INTERVAL_S) if cut_off else self.news.wait())
            if hundreds := len(self.transfer.roots) // 100:
                await self.host.sleep(hundreds * REPORT_DELAY_PER_100_PATHS_S)

    def _paths_in_doubt(self) -> list[str]:
        """Their intact files are served, but their links may name content that the owner has replaced."""
        return [root for root, damage in self._damage.items() if damage.notice]

    def _wait_for_owner(self) -> WaitingEvent | None:
        if question := self.transfer.unanswered:
            return WaitingEvent("question", f"only what was given out before is served. {question}", None)
        if not (roots := self._paths_in_doubt()):
            return None
        names = join_truncated([shown(PurePath(root).name) for root in roots], MAX_NAMES_SHOWN)
        cause = (
            f"files of {names} have changed although their size and date have not, so only the others are"
            f" served. {self._ISSUED_DESPITE_DOUBT}Repair them with `lanternfish verify`, or `touch` any that"
            " you edited and start again"
        )
        return WaitingEvent("damaged", cause, None)

    @contextlib.contextmanager
    def _watching_seeds(self) -> Iterator[None]:
        watchers = self.client.seeds.watchers
        roots = dict.fromkeys([*self.transfer.roots.values(), *(root for root, _ in self._main_links())])
        for root in roots:
            watchers.setdefault(root, []).append(self.news)
        try:
            yield
        finally:
            self._outcome = self._warnings = None
            self._damage = {}
            for root in roots:
                watchers[root].remove(self.news)
                if not watchers[root]:
                    del watchers[root]

    def _main_links(self) -> list[tuple[str, str]]:
        return self._own_links().with_paths

    def _own_links(self) -> _OwnLinks:
        """Each of a catalogue's collections causes news, so its links are not listed anew each time."""
        choices, transfer = self.client.choices, self.transfer
        if self._links.choices is not choices or self._links.transfer is not transfer:
            pairs = choices.current_paths_and_links(transfer)
            self._links = _OwnLinks(choices, transfer, pairs, frozenset(link for _, link in pairs))
        return self._links

    def awaited_queues(self) -> Iterable[str | None]:
        opening = (seed.coroutine.awaited_queue for seed in self._seeds() if not seed.shared_path)
        return *super().awaited_queues(), *opening

    def watched_queues(self) -> Iterable[str | None]:
        return *self.awaited_queues(), *(queue for seed in self._seeds() for queue in seed.job_queues)

    def _seeds(self) -> list[Seed]:
        return list(filter(None, (self.client.seeds.get(*key) for key in self._main_links())))

    def _is_opened(self, root: str, link: str) -> bool:
        seed = self.client.seeds.get(root, link)
        return seed is None or bool(seed.shared_path or seed.refusal)

    def _why_not_served(self, root: str, link: str) -> str | None:
        if seed := self.client.seeds.get(root, link):
            return seed.refusal
        return self.client.choices.why_not_served(root, link) if self.is_running else None

    def _earlier_links_notice(self) -> str | None:
        if (
            self.transfer.has_pending_request
        ):  # The pending request will report what happens to the earlier links.
            return None
        others = (seed for key in self._main_links() for seed in self.client.seeds.other_links_of_path(*key))
        if not (refused := [seed for seed in others if seed.refusal]):
            return None
        names = join_truncated(
            sorted({shown(PurePath(seed.offer.root).name) for seed in refused}), MAX_NAMES_SHOWN
        )
        return f"An earlier link to {names} is not served, since {refused[0].refusal}."

    def _notice(self) -> str | None:
        refused = (
            self.transfer.refusal and f"The last request failed, and issued no link: {self.transfer.refusal}."
        )
        file_warnings = _joined([seed.file_warning or seed.previews_warning for seed in self._seeds()])
        warnings = _joined([self._warnings, *(damage.notice for damage in self._damage.values())])
        return _joined(
            [refused, self._unserved_notice(), self._earlier_links_notice(), file_warnings or warnings]
        )

    @property
    def success_event(self) -> Event | None:
        return self._outcome

    @property
    def has_unservable_files(self) -> bool:
        """Whether readers cannot finish one of its links, since files are no longer as it has them."""
        return bool(self._paths_in_doubt()) or any(seed.file_warning for seed in self._seeds())

    @property
    def refusal_reason(self) -> str | None:
        return self.error or self.transfer.refusal

    @property
    def needs_download_guards(self) -> bool:
        return False

    @property
    def seeded_links(self) -> Collection[str]:
        return [link for _, link in self._main_links()] if self.goal_reached else []

    def is_subject_of_event(self, event: Event, link: str) -> bool:
        announcing = isinstance(event, WaitingEvent) and event.stage == "announcing"
        if not (announcing or isinstance(event, SeededPiecesDamaged)):
            return False
        return link in self._own_links().alone

    def _activity(self) -> dict[str, Any]:
        if self.transfer.has_pending_request:
            return {"state": "reading"}
        if wait := self._wait_for_owner():
            return {"state": "waiting", "waiting": wait.summary_fields()}
        return {"state": "seeding" if self.goal_reached else "announcing"}


class ShareTask(SeedingTask):
    """Shares one file or folder, and reports on the state of its link."""

    async def run(self) -> None:
        with (
            await self.client.lock_seeding_roles(
                *seeding_roles_of(self.transfer.request), tentatively=True, task=self
            ),
            self._watching_seeds(),
        ):
            if not await self._issue_if_pending():
                await self._collect_warnings()
            await self._report_seed_changes()

    async def _issue(self, transfer: Transfer, readings: dict[str, links.ScannedPath]) -> None:
        await self.client.seeds.wait_for_edition_lookup(*transfer.roots.values())
        client, [reading] = self.client, readings.values()
        await client.agenda.share_commits.perform(
            self.host,
            (self.id, transfer, reading),
            lambda shares: client.run_library_transaction(
                partial(links.commit_shares, client.library, shares)
            ),
            len(client.transfers) // 100 * COMMIT_DELAY_PER_100_TRANSFERS_S,
        )

    def _current_outcome(self) -> Event | None:
        seed = self._seed()
        if seed and seed.shared_path and seed.is_announced:
            return ShareAnnounced(seed.shared_path.manifest.name, seed.offer.link)
        return None

    def is_success_event(self, event: Event) -> bool:
        return isinstance(event, ShareAnnounced)

    def is_settled(self) -> bool:
        return self.is_running and not (self.failure or self.transfer.paused)

    @property
    def subject(self) -> str:
        return next(iter(self.transfer.roots.values()))

    def _seed(self) -> Seed | None:
        return next(iter(self._seeds()), None)

    @property
    def error(self) -> str | None:
        if self.failure or self.transfer.has_pending_request or not self.is_running:
            return self.failure
        [root] = self.transfer.roots.values()
        if why := self._why_not_served(root, self.link or ""):
            return f"{shown(self.path)} is not served, since {why}. Share it again"
        return None

    @property
    def path(self) -> str:
        return next(iter(self.transfer.roots))

    @property
    def collection_paths(self) -> list[str]:
        return [self.path]

    @property
    def resume_data(self) -> ResumeData:
        """Progress figures derived from the issued link, because a share stores no resume data."""
        [root], seed, link = self.transfer.roots.values(), self._seed(), self.link
        issued = next(
            (one for one in self.client.choices.issued_links_of_path(root) if one.link == link), None
        )
        if issued is None:
            return ResumeData(name=shown(PurePath(self.path).name))
        intact = issued.size if seed is None or seed.intact_bytes is None else seed.intact_bytes
        return ResumeData(
            name=issued.name, verified_bytes=intact, total_bytes=issued.size, notice=self._notice()
        )

    def activity_status(self, now: float) -> dict[str, Any]:
        seed = self._seed()
        return (seed.seeding.status(now) if seed and seed.seeding else {}) | self._activity()

    @property
    def manifest(self) -> Manifest | None:
        seed = self._seed()
        return seed.shared_path.manifest if seed and seed.shared_path else None

    def stored_pieces(self) -> Collection[int]:
        return range(self.manifest.piece_count if self.manifest else 0)


def _joined(sentences: list[str | None]) -> str | None:
    return " ".join(filter(None, sentences)) or None
