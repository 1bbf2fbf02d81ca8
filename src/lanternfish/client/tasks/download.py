"""A download that a person has asked for: claiming its folder, choosing its files, and saving them."""

import contextlib
import math
from collections.abc import Collection
from fnmatch import fnmatchcase
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from lanternfish import system
from lanternfish.client import events
from lanternfish.client.events import Event
from lanternfish.client.task import TransferTask, closing
from lanternfish.host import ignore
from lanternfish.library.choices import ResumeData, Transfer
from lanternfish.library.library import is_staged
from lanternfish.library.requests import Get, visibility_of
from lanternfish.library.roles import roles_of
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.runtime.disks import missing_disk_message, remember_disk
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    LOCAL,
    STAGING_FOLDER,
    Destination,
    PartialCopySize,
    PieceSet,
    PieceStore,
    StoreError,
    below,
    mount_point,
    partial_copy_size,
    saved_at,
    staging_name,
)
from lanternfish.store.saved import DownloadRecord
from lanternfish.swarm.download import Download, store_queue

if TYPE_CHECKING:
    from lanternfish.client.client import Client

# A stopped download is opened to be played, and let go of again so that other commands can have it.
PLAYBACK_STORE_IDLE_S = 20

# A download whose disk is away looks for it this often.
MISSING_DISK_RETRY_S = 3.0

# A finished download's folder is looked for this often, and less often the more transfers there are.
SAVED_FILE_CHECK_INTERVAL_S = 5
CHECK_DELAY_PER_TRANSFER_S = 0.02


class _Claim(NamedTuple):
    destination: Destination
    mount: str
    was_staged: bool


class DownloadTask(TransferTask):
    """Carries out a `Get`."""

    def __init__(self, client: "Client", id: str, transfer: Transfer) -> None:
        super().__init__(client, id, transfer)
        self._uri = ShareUri.parse(self.request.link)
        self.staging = Path(self.path, STAGING_FOLDER, staging_name(self._uri))
        self._queue = store_queue(self._uri)  # the download's own, so that our jobs follow its last one
        self._download: Download | None = None
        self._missing_disk_wait: events.Waiting | None = None  # the wait for a disk or a folder that has gone
        self._manifest: Manifest | None = None
        self._held: Collection[int] = ()  # while there is no download to ask
        self._contents_requested = False
        self._real_paths: list[str] = []  # the collection's real path, and any to which it has moved since
        self._excluded: tuple[int, str | None] = 0, None  # a hash of the exclusions, and their verdict
        self._saved_files_missing = False  # what it had saved, when that was last looked for
        self._next_check_at = 0.0
        self._playback_store = _PlaybackStore(self._uri)
        self._playback_timer = self.host.timer(self._close_playback_store)
        self._look_for_replaced_editions()

    async def run(self) -> None:
        with await self.client.claim(*roles_of(self.request)):
            destination = await self._claim_destination()
            request, host = self.request, self.host
            files = [] if request.only else request.files
            self._download = download = self.client.user.get(
                self._uri,
                destination,
                host.now,
                seed=request.seed,
                circuits=request.circuits,
                files=files,
                task=self.id,
            )
            with closing(host, download):
                manifest = await self.news.until(lambda: download.manifest)
                assert manifest
                self._manifest = manifest
                self._real_paths = [str(below(destination.directory, manifest.name))]
                self._excluded = 0, None
                self.update_resume_data(name=manifest.name)
                if files == []:
                    download.choose(await self._chosen_files(manifest), host.now)
                self.client.changed()
                await self._until_saved(download)
                while request.seed:  # and whenever seeding finds rot, the download mends it
                    await self.news.until(lambda: not download.saved)
                    await self._until_saved(download)

    async def _claim_destination(self) -> Destination:
        """Waits for as long as the disk or the folder that it was being saved to is away."""
        self._close_playback_store(self.host.now)
        while True:
            # An emptied folder cannot be told from another disk in the same place, so its owner decides.
            asked_again = self.resume_data.round != self.transfer.round
            attempt = partial(self._claim_or_explain, self.request, self.resume_data, asked_again)
            found = await self.host.job(self._queue, attempt, undo=_release_claim)
            if isinstance(found, _Claim):
                break
            if (
                absence := events.Waiting("disk", found, MISSING_DISK_RETRY_S, self.link)
            ) != self._missing_disk_wait:
                self._missing_disk_wait = absence
                self.report(absence)
                self.client.changed()
            await self.host.sleep(MISSING_DISK_RETRY_S)
            if self.goal_reached and await self.host.job(self._queue, partial(is_staged, self.request)):
                self._missing_disk_wait = None
                self.client.reconcile(
                    self.host.now
                )  # to wait its turn, as the disk may have brought back thousands
        self._missing_disk_wait, self._saved_files_missing = None, False
        if asked_again:
            self.update_resume_data(round=self.transfer.round, saved=None, notice=None)
        if not found.was_staged:
            self.update_resume_data(verified_bytes=0, saved=None)
        self.update_resume_data(mount=found.mount)
        return found.destination

    def _claim_or_explain(self, request: Get, known: ResumeData, asked_again: bool) -> _Claim | str:
        """The claim, or else what is being waited for. It runs as a job."""
        folder, home = Path(request.to), self.client.library.home
        mount, staged = mount_point(folder), is_staged(request)
        if not staged:
            if known.mount not in (None, mount):
                return (
                    f"it was being saved to the disk at {known.mount}, where {folder} no longer leads. "
                    "Nothing is lost: reconnect its disk, or remove this download to get it elsewhere"
                )
            if cause := missing_disk_message(home, folder):
                return cause
            if known.verified_bytes and not asked_again:
                latest = saved_at(below(folder, known.name)) if known.name else None
                if latest and latest.manifest.uri != self._uri:
                    return (
                        f"another edition has taken its place. Forget this one: lanternfish remove {self.id}"
                    )
                if not (known.name and system.native(below(folder, known.name)).exists()):
                    return (
                        f"what had been fetched has gone from {folder}: reconnect its disk or put it back. "
                        f"To begin again there: lanternfish resume {self.id}"
                    )
        remember_disk(home, folder)
        destination = Destination(
            self._uri,
            folder,
            begin=not staged,
            replace=request.replace,
            fetch_missing=asked_again or not (staged and known.saved),
        )
        return _Claim(destination, mount, staged)

    async def _chosen_files(self, manifest: Manifest) -> list[int] | None:
        """Turns the request's patterns into files, or waits for its owner to choose some."""
        if patterns := self.request.only:
            matches = await self.host.job(self._queue, partial(_match, manifest, patterns))
            files, refusal = (
                [file for files in matches.values() for file in files],
                _unmatched_pattern_message(manifest, matches),
            )
            await self.client.commit(
                partial(self.client.library.replace_patterns_with_files, self.id, patterns, files, refusal)
            )
            if refusal and self.request.files == []:
                raise Refused(refusal)
        if self.request.files == []:
            self.update_resume_data(total_bytes=manifest.total_bytes)
            self.client.changed()
            await self.news.until(lambda: self.request.files != [])
        return self.request.files

    async def _until_saved(self, download: Download) -> None:
        path = str(await self.news.until(lambda: download.saved))
        assert download.store
        download.store.fetch_missing = False
        library, request, chosen = self.client.library, self.request, download.store.chosen
        for other in self.client.transfers.values():  # its removal has yet to be committed
            if isinstance(other, DownloadTask) and other is not self and other.resume_data.saved == path:
                other._saved_files_missing = True
        if request.files and not set(chosen) <= set(
            request.files
        ):  # an update keeps the files that were saved
            await self.client.commit(partial(library.replace_patterns_with_files, self.id, [], list(chosen)))
        if (superseded := self._superseded(path)) or request.replace:
            if not request.seed and any(
                visibility_of(self.client.transfers[id].transfer.request) for id in superseded
            ):
                notice = "The earlier edition is no longer seeded. To seed this one, get it with --seed."
                self.update_resume_data(notice=" ".join(filter(None, [self.resume_data.notice, notice])))
                self.report(events.Changed(request.link, notice))
            await self.client.commit(partial(library.finish_update, self.id, self.transfer.round, superseded))
        if download.saved:
            self.update_resume_data(saved=path, part=download.store.part)
        self.client.changed()

    def _superseded(self, path: str) -> list[str]:
        """The edition that was there, and updates that were asked for earlier and would undo this one."""
        others = [task for task in self.client.transfers.values() if isinstance(task, DownloadTask)]
        overtaken = [task.id for task in others[: others.index(self)] if self.replaces(task)]
        return overtaken + [task.id for task in others if task is not self and task.resume_data.saved == path]

    def stop(self, now: float) -> None:
        if self._download and self._download.store:
            self._held = self._download.held
        super().stop(now)
        self._download = self._missing_disk_wait = None
        self._close_playback_store(now)
        self._look_for_replaced_editions()

    def _look_for_replaced_editions(self) -> None:
        """If an update is stopped just after its swap, the earlier edition must not be shown as saved."""

        def find() -> list[DownloadTask]:
            return [task for task in earlier if is_staged(self.request) and not is_staged(task.request)]

        def found(replaced: list[DownloadTask], now: float) -> None:
            for task in replaced:
                if self.client.transfers.get(task.id) is task:
                    task.update_resume_data(saved=None)
                    self.client.reconcile(now)

        others = self.client.transfers.values() if self.request.replace else ()
        downloads = (task for task in others if isinstance(task, DownloadTask) and task is not self)
        if earlier := [task for task in downloads if task.resume_data.saved and self.replaces(task)]:
            self.host.run(self._queue, find, found, ignore)

    def check_saved_files(self, now: float) -> None:
        """Looks whether a saved download is still in its place, and where a seeded one really lies now."""

        def look() -> tuple[bool, list[str]]:
            missing = bool(saved) and not (LOCAL.stat(self.staging / "saved") and LOCAL.stat(Path(saved)))
            return missing, list(dict.fromkeys([*first, *(str(LOCAL.resolve(Path(one))) for one in first)]))

        def found(result: tuple[bool, list[str]], now: float) -> None:
            self._saved_files_missing = result[0] and self.goal_reached
            self._next_check_at = (
                now + SAVED_FILE_CHECK_INTERVAL_S + CHECK_DELAY_PER_TRANSFER_S * len(self.client.transfers)
            )
            if result[1][1:] and result[1] != self._real_paths:
                self._real_paths, self._excluded = result[1], (0, None)
                self.client.changed()

        if (self.goal_reached or (self.request.seed and self._real_paths)) and now >= self._next_check_at:
            saved = (self.goal_reached and self.resume_data.saved) or ""
            first, self._next_check_at = self._real_paths[:1], math.inf
            self.host.run(
                f"file checks {self.resume_data.mount}", look, found, lambda _, now: found((True, []), now)
            )

    @property
    def missing_files_wait(self) -> events.Waiting | None:
        """Why a finished download must not be shown as saved."""
        if not (self._saved_files_missing and self.goal_reached):
            return None
        cause = (
            f"it is no longer at {self.resume_data.saved}, or another edition has taken its place."
            f" Reconnect its disk, get it again, or forget it: lanternfish remove {self.id}"
        )
        return events.Waiting("disk", cause, None, self.link)

    async def require_matches(self, patterns: list[str]) -> None:
        """Refuses patterns before they are committed, if the list of files is known by then."""

        def unmatched() -> str | None:
            manifest = self._manifest or DownloadRecord(LOCAL, self.staging, None).manifest()
            return _unmatched_pattern_message(manifest, _match(manifest, patterns)) if manifest else None

        if refusal := await self.host.job(self._queue, unmatched):
            raise Refused(refusal)

    async def discard(self) -> None:
        """Once it has been removed: deletes the unfinished data."""
        with contextlib.suppress(StoreError, OSError):  # there may be none
            await self.host.job(
                self._queue, lambda: Destination(self._uri, Path(self.path), begin=False).discard()
            )

    def handle_event(self, event: Event) -> None:
        super().handle_event(event)
        if isinstance(event, events.Progress):
            self.update_resume_data(verified_bytes=event.verified_bytes, total_bytes=event.total_bytes)
            if event.verified_bytes < event.total_bytes:
                self.update_resume_data(saved=None)
        elif isinstance(event, events.SetAside):
            self.update_resume_data(notice=event.message)
            self.client.changed()

    # What the client asks.

    @property
    def request(self) -> Get:
        assert isinstance(self.transfer.request, Get)
        return self.transfer.request

    @property
    def outcome(self) -> events.Saved | None:
        """What was saved before its owner last asked for more does not count."""
        known = self.resume_data
        if known.saved and known.round == self.transfer.round:
            return events.Saved(self.request.link, known.saved, known.part)
        return None

    @property
    def refusal(self) -> str | None:
        return self.error or self.transfer.refusal

    def is_outcome(self, event: Event) -> bool:
        return isinstance(event, events.Saved)

    @property
    def finished(self) -> bool:
        return not self.request.seed and self.outcome is not None

    @property
    def uses_download_relays(self) -> bool:
        return not (self.outcome or self._is_choosing)

    @property
    def needs_checking(self) -> bool:
        """Whether it is saved, and not read back since it started. An absent disk needs no turn."""
        return bool(
            self.outcome and not self._missing_disk_wait and not (self._download and self._download.saved)
        )

    @property
    def _is_choosing(self) -> bool:
        return bool(self._manifest and self.request.files == [] and not self.request.only)

    def is_stuck(self, now: float) -> bool:
        """Whether it is stuck for want of a seeder, or of its disk."""
        waiting = self.activity(now).get("waiting")
        return waiting is not None and waiting["stage"] != "checking"

    def replaces(self, other: "DownloadTask") -> bool:
        """Whether this is an unfinished update of the folder that the other saves to."""
        ours, theirs = self.request, other.request
        return bool(ours.replace) and (theirs.to, theirs.replace or other.resume_data.name) == (
            ours.to,
            ours.replace,
        )

    def excluded_file(self) -> str | None:
        """A file that seeding would give out, although its owner has excluded it from a share."""
        choices = self.client.choices
        if not (self.request.seed and self._manifest and choices.exclusions):
            return None
        if self._excluded[0] != hash(choices.exclusions):
            if self._next_check_at < math.inf:  # it may have been moved a moment ago
                self._next_check_at = 0
                self.check_saved_files(self.host.now)
            names = (choices.excluded_from_copy(place, self._manifest) for place in self._real_paths)
            self._excluded = hash(choices.exclusions), next(filter(None, names), None)
        return self._excluded[1]

    def writes_to(self, link: str) -> bool:
        return link == self.request.link

    def owns_event(self, event: Event, link: str) -> bool:
        if link != self.request.link or not (self._download and self._download.seeding):
            return False
        announcing = isinstance(event, events.Waiting) and event.stage == "announcing"
        return announcing or isinstance(event, events.Sharing | events.Damaged)

    # What the daemon shows.

    @property
    def path(self) -> str:
        return self.request.to

    @property
    def collection_paths(self) -> list[str]:
        return [saved] if (saved := self.resume_data.saved) else []

    @property
    def seeded_links(self) -> Collection[str]:
        return [self.request.link] if self.request.seed and self.goal_reached else []

    def activity(self, now: float) -> dict[str, Any]:
        if (download := self._download) is None:
            return {
                "state": "looking",
                "waiting": self._missing_disk_wait and self._missing_disk_wait.described(),
            }
        if self.goal_reached and download.seeding:
            return {"state": "seeding"} | download.seeding.status(now)
        state = "looking" if not download.manifest else "choosing" if self._is_choosing else "downloading"
        return {"state": state} | download.status(now)

    @property
    def manifest(self) -> Manifest | None:
        return self._manifest

    def held_pieces(self) -> Collection[int]:
        return self._download.held if self._download and self._download.store else self._held

    def load_contents(self, now: float) -> None:
        """Finds the files and pieces of a download that has not run since the daemon started."""

        def found(contents: tuple[Manifest, PieceSet, PartialCopySize | None], now: float) -> None:
            self._manifest, self._held, part = contents
            known = self.resume_data
            if known.saved and part and not known.part:  # earlier releases did not record that
                self.update_resume_data(part=part)

        if self._may_open_for_playback and not (self._contents_requested or self._manifest):
            self._contents_requested = True
            self.host.run(self._queue, partial(self._playback_store.contents, self.request), found, ignore)
            self._close_playback_store(now)

    def can_supply_piece(self, file: int, piece: int) -> bool:
        """Whether it holds this piece of a chosen file, or is at work on it."""
        chosen = self.request.files
        is_held = piece in self.held_pieces() and not self.missing_files_wait
        return (chosen is None or file in chosen) and (self.running or is_held)

    async def parcel(self, coming: list[int]) -> bytes | None:
        """Reads the first of these pieces for a player, or returns None if it has not arrived yet."""
        held, download = self.held_pieces(), self._download
        if download and (missing := [piece for piece in coming if piece not in held]):
            download.prefer(missing, self.host.now)
        if coming[0] in held and download and download.store:
            return await self.host.job(self._queue, partial(download.store.read, coming[0]))
        if coming[0] in held and self._may_open_for_playback:
            self._playback_timer.set(self.host.now + PLAYBACK_STORE_IDLE_S)
            return await self.host.job(
                self._queue, partial(self._playback_store.read, self.request, coming[0])
            )
        return None

    @property
    def _may_open_for_playback(self) -> bool:
        return not self.running and self.client.repairing != self.request.link

    def _close_playback_store(self, now: float) -> None:
        if self._contents_requested or self._playback_timer.armed or self._playback_store.is_open:
            self._playback_timer.cancel()
            self.host.run(self._queue, self._playback_store.close, ignore, ignore)


class _PlaybackStore:
    """The store of a download that is not running, opened to be read. Its methods run as jobs."""

    def __init__(self, uri: ShareUri) -> None:
        self._uri = uri
        self._destination: Destination | None = None
        self._store: PieceStore | None = None

    @property
    def is_open(self) -> bool:
        return self._destination is not None

    def contents(self, request: Get) -> tuple[Manifest, PieceSet, PartialCopySize | None]:
        """An earlier request may have saved more files than this one chose, so the record is asked."""
        store = self._open(request)
        saved = saved_at(store.path)
        files = saved.files if saved and saved.manifest.uri == self._uri else store.chosen
        return store.manifest, store.pieces(), partial_copy_size(store.manifest, files)

    def read(self, request: Get, piece: int) -> bytes:
        return self._open(request).read(piece)

    def close(self) -> None:
        destination, self._destination, self._store = self._destination, None, None
        if destination:
            destination.close()

    def _open(self, request: Get) -> PieceStore:
        if self._store is None:
            self.close()
            self._destination = Destination(self._uri, Path(request.to), begin=False, replace=request.replace)
            if (manifest := self._destination.stored_manifest()) is None:
                raise StoreError("nothing of this collection is stored")
            self._store = self._destination.open(manifest, request.files)
        return self._store


def _release_claim(found: _Claim | str) -> None:
    if isinstance(found, _Claim):
        found.destination.close()


def _unmatched_pattern_message(manifest: Manifest, matches: dict[str, list[int]]) -> str | None:
    for pattern in (pattern for pattern, files in matches.items() if not files):
        return f"no file of {manifest.name} matches {pattern!r}; list them with `files`"
    return None


def _match(manifest: Manifest, patterns: list[str]) -> dict[str, list[int]]:
    """A pattern names a file or a folder inside the collection, and may hold wildcards."""
    paths = ["/".join(file.path) for file in manifest.files]
    return {
        pattern: [
            index
            for index, path in enumerate(paths)
            if f"{path}/".startswith(f"{pattern.rstrip('/')}/") or fnmatchcase(path, pattern)
        ]
        for pattern in patterns
    }
