"""Watches what has become of a download's saved files. The destination, and not the home, knows that."""

import contextlib
import math
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from lanternfish.host import Host, PathQueue
from lanternfish.manifest import shown
from lanternfish.store import LOCAL_DISK, Disk, PartialCopySize, partial_copy_size
from lanternfish.store.saved import DownloadRecord, LocalCollection

# The interval between checks that a saved download is still there. It is lengthened for each transfer, which
# bounds the load on the disk.
CHECK_INTERVAL_S = 5
CHECK_DELAY_PER_TRANSFER_S = 0.02
# Its files are counted at those checks too, but all transfers together look for at most this many a second.
MAX_FILES_COUNTED_PER_S = 500
MANIFEST_COST_FILES = 100  # Each count first reads the manifest, which is charged as this many files.

ChosenFiles = Sequence[int] | None  # None means all.


class Deletions(NamedTuple):
    """The saved files that are no longer in a download's folder."""

    files: int
    first: Path
    rest: PartialCopySize | None  # What is still there.

    @property
    def notice(self) -> str:
        others = f" and {self.files - 1} more are" if self.files > 1 else " is"
        return (
            f"{shown(self.first.name)}{others} no longer in its folder. To restore that, download it again."
        )


class SavedCopy(NamedTuple):
    """What a check has found."""

    is_gone: bool = False
    deletions: Deletions | None = None
    files_counted: int = 0  # By this check. It is 0 if `deletions` is an earlier one's.
    # The collection's resolved path, followed by its new path if it has moved since.
    real_paths: tuple[str, ...] = ()
    has_resized_file: bool = False


class SavedCopyWatcher:
    """Checks one download's destination in the background, as often as the number of transfers allows."""

    def __init__(self, host: Host, staging: Path, on_found: Callable[[SavedCopy], object]) -> None:
        """`on_found` is given the state from before each check, once `found` has the new one."""
        self.found = SavedCopy()
        self.has_looked = False
        self.awaited_queue: str | None = None
        self._host = host
        self._staging = staging
        self._on_found = on_found
        self._check_at, self._counted_at = 0.0, math.inf

    @property
    def is_looking(self) -> bool:
        return self._check_at == math.inf

    def start_afresh(self, *real_paths: str) -> None:
        """Forgets what was found, including by a check that is under way, because the files may change."""
        self.found = SavedCopy(real_paths=real_paths or self.found.real_paths)

    def mark_as_gone(self) -> None:
        self.found = self.found._replace(is_gone=True)

    def check_soon(self) -> None:
        if not self.is_looking:
            self._check_at = 0.0

    def check(
        self, saved: str | None, chosen: ChosenFiles, mount: str | None, transfers: int, now: float
    ) -> None:
        """Starts a check if one is due. `saved` is the path at which the download was saved, if it was."""

        def done(found: SavedCopy, now: float) -> None:
            self._check_at = now + CHECK_INTERVAL_S + CHECK_DELAY_PER_TRANSFER_S * transfers
            earlier, self.awaited_queue = self.found, None
            if earlier is before:
                self.found = found
                if found.files_counted:
                    self._counted_at = now
            self._on_found(earlier)
            self.has_looked = True

        if now >= self._check_at:
            before, self._check_at = self.found, math.inf
            self._counted_at = min(self._counted_at, now - CHECK_INTERVAL_S)
            rate = MAX_FILES_COUNTED_PER_S / max(transfers, 1)
            allowed = rate * (now - self._counted_at)
            look = partial(_look, self._staging, saved, chosen, before, allowed)
            failed = before._replace(is_gone=bool(saved), files_counted=0)
            self.awaited_queue = PathQueue("file checks", self._staging.parent.parent, mount)
            self._host.run(self.awaited_queue, look, done, lambda _, now: done(failed, now))


def _look(
    staging: Path, saved: str | None, chosen: ChosenFiles, before: SavedCopy, allowed: float
) -> SavedCopy:
    """Counts the files only if there are no more than `allowed`, or the first missing one is back."""
    first = before.real_paths[:1]
    moved = [path for one in first if (path := str(LOCAL_DISK.resolve(Path(one)))) != one]
    paths = (*first, *moved) if moved else before.real_paths
    if not saved:
        return SavedCopy(real_paths=paths)
    record = LOCAL_DISK.stat(staging / "saved")
    marks = LOCAL_DISK.read(staging / "saved", 0, record.size) if record else b""
    # The folder may have been restored from a backup, or another command may have saved other files there.
    has_chosen = 0 not in marks if chosen is None else all(any(marks[file : file + 1]) for file in chosen)
    if not (record and has_chosen and LOCAL_DISK.stat(Path(saved))):
        return before._replace(is_gone=True, files_counted=0, real_paths=paths)
    with contextlib.suppress(OSError):  # A file that cannot be looked for is not known to have gone.
        is_back = before.deletions and LOCAL_DISK.stat(before.deletions.first)
        is_due = is_back or len(marks) + MANIFEST_COST_FILES <= allowed
        if is_due and (manifest := DownloadRecord(LOCAL_DISK, staging, None).manifest()):
            files = [file for file, mark in enumerate(marks[: len(manifest.files)]) if mark]
            copy = LocalCollection(Path(saved), manifest, files)
            gone, resized = find_gone_and_resized(LOCAL_DISK, copy, files)
            return SavedCopy(False, _deletions(copy, gone), len(files), paths, bool(resized))
    return SavedCopy(False, before.deletions, 0, paths, before.has_resized_file)


def find_gone_and_resized(
    disk: Disk, copy: LocalCollection, files: Iterable[int]
) -> tuple[list[int], list[int]]:
    """Returns those of the files that are missing, and those that have the wrong size. This blocks."""
    gone, resized = [], []
    for file in files:
        if not (entry := disk.stat(copy.path_of(file))):
            gone.append(file)
        elif entry.size != copy.manifest.files[file].size:
            resized.append(file)
    return gone, resized


def _deletions(copy: LocalCollection, gone: list[int]) -> Deletions | None:
    if not gone:
        return None
    rest = partial_copy_size(copy.manifest, {*copy.files}.difference(gone))
    return Deletions(len(gone), copy.path_of(gone[0]), rest)
