"""Remembers which files and folders the user's exclusions have kept private, and where they were.

An exclusion matches paths, so renaming or copying a file is enough to bypass it. `review.py` uses this record
to notice when that may have happened. Every function here blocks.
"""

import contextlib
import os
from collections.abc import Collection, Iterable, Iterator
from functools import cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from lanternfish.library.choices import SINGLE_ROW_KEY, ExcludedFilesRecord, LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.store import LOCAL_DISK, EntryKind, join_manifest_path, walk_folder_tree
from lanternfish.store.disk import FileStat
from lanternfish.store.selection import FileSelection, FileSelectionRules
from lanternfish.store.source import read_or_empty_if_damaged

# The most entries kept for excluded files that are no longer watched. Beyond this, the oldest are forgotten.
MAX_UNWATCHED_ENTRIES = 20_000
DATE_RESOLUTION_NS = 2_000_000_000  # Archives and FAT disks round a copy's date by up to this much.
CONTENT_SAMPLE_BYTES = 4096  # Two files are compared by reading this many bytes from each end.


class ExcludedFile(NamedTuple):
    """An excluded file's path, size and modification time. A folder's size and time are zero."""

    encoded_path: bytes
    size: int = 0
    modified: int = 0

    @property
    def path(self) -> Path:
        return Path(os.fsdecode(self.encoded_path))


# Maps each excluded file to whether it is still watched for disappearing. Watching ends when the file is
# edited, or when the user has confirmed that it is gone.
ExcludedFiles = dict[ExcludedFile, bool]


def excluded_entries(root: Path, rules: FileSelectionRules, selection: FileSelection) -> list[ExcludedFile]:
    """Returns an entry for every file and folder that a selection excludes.

    The shared folder itself is included, because its exclusions would not follow it if it were moved.
    """
    entries = [ExcludedFile(bytes(root))] if any(rules.exclude or ()) else []
    for top in (join_manifest_path(root, *parts) for parts in selection.excluded):
        with contextlib.suppress(OSError):  # An excluded folder may be unreadable, which is not an error.
            for parts, stat in walk_folder_tree(LOCAL_DISK, top):
                if entry := _entry_for(top.joinpath(*parts), stat):
                    entries.append(entry)
    # A folder that is skipped as hidden, or for its name, may hold excluded files and be renamed later.
    for top_parts in (*selection.hidden, *selection.unacceptable) if rules.exclude else ():
        top = join_manifest_path(root, *top_parts)
        with contextlib.suppress(OSError):
            for parts, stat in walk_folder_tree(LOCAL_DISK, top):
                if rules.excludes(top_parts + parts) and (entry := _entry_for(top.joinpath(*parts), stat)):
                    entries.append(entry)
    return entries


def stat_excluded_files(record: ExcludedFiles) -> dict[ExcludedFile, ExcludedFile | None]:
    """Maps each recorded excluded file to the size and date of the file that is at its path now.

    The value is None if the file has gone from its path, or is reachable only via a symbolic link.
    """
    is_real = cache(lambda folder: LOCAL_DISK.resolve(folder) == folder)

    def present(entry: ExcludedFile) -> ExcludedFile | None:
        with contextlib.suppress(OSError):
            if (stat := LOCAL_DISK.stat(entry.path)) and is_real(entry.path.parent):
                return _entry_for(entry.path, stat)
        return None

    return {entry: present(entry) for entry, watched in record.items() if watched}


def watch_again_what_is_back(record: ExcludedFiles) -> ExcludedFiles:
    """Returns the changes for entries that were confirmed as gone and are back, as when a disk returns.

    All that a returned folder held is watched again, so a file that has left it meanwhile is noticed.
    """
    watched = {entry.encoded_path for entry, is_watched in record.items() if is_watched}
    gone = {entry.encoded_path: entry for entry in record if entry.encoded_path not in watched}
    back = {
        entry.path for entry, now in stat_excluded_files(dict.fromkeys(gone.values(), True)).items() if now
    }
    return {
        entry: True
        for entry in gone.values()
        if back and not back.isdisjoint([entry.path, *entry.path.parents])
    }


def files_added_to(folders: Iterable[Path], known: Collection[bytes]) -> Iterator[ExcludedFile]:
    """Yields what has been put into excluded folders since they were recorded. `known` has the rest."""
    for folder in folders:
        with contextlib.suppress(OSError):
            for top in (folder / name for name in LOCAL_DISK.list_folder(folder)):
                found = walk_folder_tree(LOCAL_DISK, top) if bytes(top) not in known else ()
                yield from filter(None, (_entry_for(top.joinpath(*parts), stat) for parts, stat in found))


def _entry_for(path: Path, stat: FileStat) -> ExcludedFile | None:
    if stat.kind is EntryKind.FILE:
        return ExcludedFile(bytes(path), stat.size, stat.modified)
    return ExcludedFile(bytes(path)) if stat.kind is EntryKind.FOLDER else None


class ExcludedCopyFinder:
    """An index of excluded files, for detecting that a file about to be shared is a copy of one."""

    def __init__(self, entries: Iterable[ExcludedFile]) -> None:
        self._index: dict[tuple[int, str | int], list[ExcludedFile]] = {}
        self._by_sample = cache(self._group_by_sample)
        for entry in (entry for entry in entries if entry.size):
            for key in entry.path.name, entry.modified // DATE_RESOLUTION_NS:
                self._index.setdefault((entry.size, key), []).append(entry)

    def originals_of(self, path: Path, stat: FileStat) -> list[ExcludedFile]:
        """Returns the excluded files of which this file may be a copy.

        A match has the same size, and the same name or nearly the same date. If the excluded file
        still exists, a sample of its content must match too.
        """
        date = stat.modified // DATE_RESOLUTION_NS
        names_and_dates: tuple[str | int, ...] = path.name, date - 1, date, date + 1
        keys = [(stat.size, one) for one in names_and_dates if (stat.size, one) in self._index]
        sample = _sample(ExcludedFile(bytes(path), stat.size, stat.modified)) if keys else None
        return [
            entry for key in keys for one in {sample, None} for entry in self._by_sample(key).get(one, ())
        ]

    def _group_by_sample(self, key: tuple[int, str | int]) -> dict[int | None, list[ExcludedFile]]:
        groups: dict[int | None, list[ExcludedFile]] = {}
        for entry in self._index[key]:
            groups.setdefault(_sample(entry), []).append(entry)
        return groups


def _sample(entry: ExcludedFile) -> int | None:
    """Hashes the start and end of a file. Returns None if the file no longer matches its entry."""
    with contextlib.suppress(OSError):
        if LOCAL_DISK.stat(entry.path) == (EntryKind.FILE, entry.size, entry.modified):
            offsets = 0, max(0, entry.size - CONTENT_SAMPLE_BYTES)
            return hash(
                tuple(
                    read_or_empty_if_damaged(LOCAL_DISK, entry.path, offset, CONTENT_SAMPLE_BYTES)
                    for offset in offsets
                )
            )
    return None


def load_excluded_files(database: Database, choices: LibrarySnapshot) -> ExcludedFiles | None:
    """Returns the stored record of excluded files, or None if that record is damaged."""
    if not (row := choices.withheld.get(SINGLE_ROW_KEY)):
        return {}
    with contextlib.suppress(msgspec.DecodeError):
        content = database.load_document(row.document) or b""
        return dict(msgspec.msgpack.decode(content, type=list[tuple[ExcludedFile, bool]]))
    return None


def left_out_collections(choices: LibrarySnapshot) -> tuple[str, ...]:
    return row.left_out if (row := choices.withheld.get(SINGLE_ROW_KEY)) else ()


def encode(record: ExcludedFiles) -> bytes:
    forgotten = set([entry for entry, watched in record.items() if not watched][:-MAX_UNWATCHED_ENTRIES])
    return msgspec.msgpack.encode([item for item in record.items() if item[0] not in forgotten])


def update_excluded_files(
    database: Database, draft: LibrarySnapshot, changes: ExcludedFiles | None, left_out: Iterable[str]
) -> None:
    """Merges a request's changes into the record of excluded files, replacing the record if it is damaged.

    Call this inside a transaction.
    """
    if changes is None and (row := draft.withheld.get(SINGLE_ROW_KEY)):
        document = row.document
    else:
        document = database.add_document(
            encode((load_excluded_files(database, draft) or {}) | (changes or {}))
        )
    draft.withheld[SINGLE_ROW_KEY] = ExcludedFilesRecord(document, tuple(left_out))


def forget_excluded_files(database: Database, draft: LibrarySnapshot, paths: Collection[Path]) -> None:
    """Forgets the files at some paths, whose exclusions have been lifted. Call this inside a transaction."""
    record = load_excluded_files(database, draft) or {}
    if (kept := {entry: watched for entry, watched in record.items() if entry.path not in paths}) != record:
        draft.withheld[SINGLE_ROW_KEY] = ExcludedFilesRecord(
            database.add_document(encode(kept)), left_out_collections(draft)
        )
