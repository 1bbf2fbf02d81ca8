"""Reads the copies of mirrors that are stopped, or wait to begin, so that viewing them needs no network."""

import contextlib
from functools import partial
from pathlib import Path
from typing import NamedTuple

from lanternfish.archive.copies import mirrored_copy_folder
from lanternfish.client.client import Client
from lanternfish.client.tasks.mirror import MirrorTask
from lanternfish.host import ConditionVariable
from lanternfish.host.bounds import evict_oldest_entries
from lanternfish.manifest import ShareUri
from lanternfish.store import DownloadDestination, StoreError
from lanternfish.store.stored_pieces import StoredPieces

# A mirror's disk that has not answered for this long is passed over, since it may not even have the copy.
DISK_PATIENCE_S = 3
SEARCH_LIFETIME_S = 20  # After this long, a copy is looked for again.
MAX_REMEMBERED_SEARCHES = 128  # Beyond this, the oldest is repeated when it is needed.


class StoppedCopy(NamedTuple):
    """A copy's pieces, and the job queue on which they are read."""

    pieces: StoredPieces
    queue: str


class StoppedMirrors:
    """Opens copies on the queue with which their mirror starts, so that it never finds one locked."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._host = client.host
        # What each mirror's folder had of a link, and when. Nothing of it holds a lock or an open file.
        self._found: dict[tuple[str, str], tuple[StoppedCopy | None, float]] = {}
        self._busy_since: dict[str, float] = {}  # By folder.
        self._news = ConditionVariable(client.host)

    async def copies_of(self, link: str) -> list[StoppedCopy]:
        mirrors = [task for task in self._client.transfers.values() if isinstance(task, MirrorTask)]
        return [copy for mirror in mirrors if (copy := await self._copy_in(mirror, link))]

    async def _copy_in(self, mirror: MirrorTask, link: str) -> StoppedCopy | None:
        def note(outcome: object, now: float) -> None:
            del self._busy_since[folder]
            copy = StoppedCopy(outcome, queue) if isinstance(outcome, StoredPieces) else None
            self._found[folder, link] = copy, now
            evict_oldest_entries(self._found, MAX_REMEMBERED_SEARCHES)
            self._news.notify()

        host, folder, queue = self._host, mirror.path, mirror.job_queue
        self._found = {key: one for key, one in self._found.items() if host.now < one[1] + SEARCH_LIFETIME_S}
        while (folder, link) not in self._found:
            if mirror.opens_its_copies:
                return None
            if folder not in self._busy_since:
                self._busy_since[folder] = host.now
                host.run(queue, partial(_open_copy, ShareUri.parse(link), Path(folder)), note, note)
            since = self._busy_since[folder]
            has_answered = partial(lambda since: self._busy_since.get(folder) != since, since)
            if not await self._news.wait_until(has_answered, since + DISK_PATIENCE_S - host.now):
                return None
        return self._found[folder, link][0]


def _open_copy(uri: ShareUri, folder: Path) -> StoredPieces:
    destination = DownloadDestination(uri, mirrored_copy_folder(uri, folder), begin=False)
    with contextlib.ExitStack() as on_failure:
        on_failure.callback(destination.close)
        if (manifest := destination.stored_manifest()) is None:
            raise StoreError("no part of this collection is stored on disk")
        pieces = destination.open_for_reading(manifest)
        on_failure.pop_all()
    return pieces
