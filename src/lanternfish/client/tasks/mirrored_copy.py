"""Watches over a mirror's copies: whose they are, whether they are still there, and what they serve."""

import contextlib
from collections.abc import Callable, Iterator, Sized
from functools import partial
from pathlib import Path

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.tasks.fetching import AwaitableDownload
from lanternfish.client.tasks.saved_copy import find_gone_and_resized
from lanternfish.crypto import derive_key
from lanternfish.host import Host, PathQueue
from lanternfish.node.user import SAVED_SEEDER_SECRET_KEY
from lanternfish.store import Disk
from lanternfish.store.saved import LocalCollection
from lanternfish.swarm.upload import Seeding

COPY_PRESENCE_CHECK_INTERVAL_S = 30.0  # The interval between checks that each saved copy is still on disk.
MAX_FILES_PER_PRESENCE_CHECK = 15_000  # Among all copies. With more, each file is looked for in its turn.


def job_queue_of(folder: Path | str) -> str:
    """Each mirror folder has its own job queue, so that one whose disk hangs stops no other."""
    return PathQueue("mirror", folder)


def home_mark(host: Host, uri: CatalogueUri) -> str:
    """Tells this home's mirror of a catalogue from other homes' in the same folder."""
    return derive_key(
        host.persistent_secret(SAVED_SEEDER_SECRET_KEY), b"lanternfish mirror" + uri.key, 6
    ).hex()


async def watch_saved_copy(
    host: Host, disk: Disk, queue: str, fetching: AwaitableDownload, copies: Sized
) -> bool:
    """Returns True once the download has closed or needs repair, or False if any of its files has gone."""

    def note_lost_files(has_lost_files: bool) -> None:
        if download.seeding:
            download.seeding.note_lost_files(has_lost_files)

    download, looked_at, wrong_sized = fetching.download, 0, set[int]()
    if not (download.saved and download.manifest):
        return True
    copy = LocalCollection(download.saved, download.manifest, range(len(download.manifest.files)))
    while not await fetching.news.wait_until(
        lambda: download.closed or not download.saved, COPY_PRESENCE_CHECK_INTERVAL_S
    ):
        count = min(len(copy.files), 1 + MAX_FILES_PER_PRESENCE_CHECK // max(1, len(copies)))
        files = [(looked_at + step) % len(copy.files) for step in range(count)]
        looked_at += count
        look = partial(find_gone_and_resized, disk, copy, files)
        gone, resized = await host.await_job_noting_silence(queue, look, partial(note_lost_files, True))
        if gone:
            return False
        wrong_sized = wrong_sized.difference(files).union(resized)
        note_lost_files(bool(wrong_sized))
    return True


class ServedTotal:
    """Adds up what seedings have served, including those that have ended."""

    def __init__(self) -> None:
        self._ended = 0.0
        self._open: dict[Callable[[], Seeding | None], None] = {}

    @property
    def total_bytes(self) -> int:
        return round(self._ended + sum(map(_served_by, self._open)))

    @contextlib.contextmanager
    def counting(self, find_seeding: Callable[[], Seeding | None]) -> Iterator[None]:
        self._open[find_seeding] = None
        try:
            yield
        finally:
            del self._open[find_seeding]
            self._ended += _served_by(find_seeding)


def _served_by(find_seeding: Callable[[], Seeding | None]) -> float:
    return seeding.served.total_bytes if (seeding := find_seeding()) else 0
