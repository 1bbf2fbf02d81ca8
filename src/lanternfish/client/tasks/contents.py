"""A download's files and pieces as the page and the player see them, whether or not it is running."""

from collections.abc import Collection
from functools import partial
from typing import Any, Protocol

from lanternfish.client import events
from lanternfish.client.task import TaskContext
from lanternfish.client.tasks.stored_download import PlaybackStore
from lanternfish.host import no_op_callback
from lanternfish.library.records import ResumeData
from lanternfish.library.requests import DownloadRequest
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.store import PartialCopySize, PieceSet
from lanternfish.swarm.download import Download, disk_job_queue_name

# A stopped download's files can be opened for playback. They are closed again after this long without a read.
PLAYBACK_STORE_IDLE_S = 20


class _Owner(Protocol):
    """The part of a `DownloadTask` on which its contents depend."""

    download: Download | None

    @property
    def request(self) -> DownloadRequest: ...

    @property
    def resume_data(self) -> ResumeData: ...

    @property
    def is_running(self) -> bool: ...

    @property
    def missing_files_event(self) -> events.WaitingEvent | None: ...

    def update_resume_data(self, **changes: Any) -> None: ...


class DownloadContents:
    """Reads pieces through the running download, or else opens its files for a short while."""

    def __init__(self, client: TaskContext, task: _Owner, uri: ShareUri) -> None:
        self.manifest: Manifest | None = None
        self._client = client
        self._host = client.host
        self._task = task
        self._queue = disk_job_queue_name(uri, task.request.to)
        # The pieces on disk, as last known. This is used only while the download is not running.
        self._held: Collection[int] = ()
        self._contents_requested = False
        self._playback_store = PlaybackStore(uri)
        self._playback_timer = self._host.timer(self.close_files)

    def stored_pieces(self) -> Collection[int]:
        return download.held if (download := self._task.download) and download.store else self._held

    def remember_pieces(self) -> None:
        """Call this before the download stops."""
        self._held = self.stored_pieces()

    def load_manifest_and_pieces(self, now: float) -> None:
        """Loads the list of files and pieces for a download that has not run since the daemon started."""

        def found(contents: tuple[Manifest, PieceSet, PartialCopySize | None], now: float) -> None:
            self.manifest, self._held, part = contents
            known = self._task.resume_data
            # Earlier releases did not record the size of a partial copy.
            if known.saved and part and not known.part:
                self._task.update_resume_data(part=part)

        if self._may_open_for_playback and not (self._contents_requested or self.manifest):
            self._contents_requested = True
            self._host.run(
                self._queue,
                partial(self._playback_store.load_manifest_and_pieces, self._task.request),
                found,
                no_op_callback,
            )
            self.close_files(now)

    @property
    def is_at_work(self) -> bool:
        """Whether the download is running, and waits neither for its folder nor for its disk."""
        return bool((download := self._task.download) and not (download.closed or download.has_disk_trouble))

    def can_supply_piece(self, file: int, piece: int) -> bool:
        """Returns whether the download has this piece of a chosen file, or will fetch it."""
        chosen = self._task.request.files
        is_held = piece in self.stored_pieces() and not self._task.missing_files_event
        # While it works through an earlier edition, it fetches nothing.
        is_busy = bool((download := self._task.download) and download.is_reading_own_files) and not is_held
        is_coming = self.is_at_work and not is_busy
        return (chosen is None or file in chosen) and (is_coming if self._task.is_running else is_held)

    async def read_piece_for_playback(self, coming: list[int]) -> bytes | None:
        """Reads the first of the `coming` pieces for playback, or returns None if it has not arrived yet.

        Any of the pieces that are missing are moved to the front of the download.
        """
        held, download = self.stored_pieces(), self._task.download
        if download and (missing := [piece for piece in coming if piece not in held]):
            download.prioritise_pieces(missing, self._host.now)
        if coming[0] in held and download and download.store:
            return await self._host.await_job_unless_silent(
                self._queue, partial(download.store.read_piece, coming[0])
            )
        if coming[0] in held and self._may_open_for_playback:
            self._playback_timer.set(self._host.now + PLAYBACK_STORE_IDLE_S)
            return await self._host.await_job_unless_silent(
                self._queue, partial(self._playback_store.read_piece, self._task.request, coming[0])
            )
        return None

    @property
    def _may_open_for_playback(self) -> bool:
        return not self._task.is_running

    def close_files(self, now: float) -> None:
        if self._contents_requested or self._playback_timer.armed or self._playback_store.is_open:
            self._playback_timer.cancel()
            self._host.run(self._queue, self._playback_store.close, no_op_callback, no_op_callback)
