"""The record of the files and folders that exclusions have kept out, and of where they were.

An exclusion is a pattern of paths, so a rename or a copy is enough to slip past it. `review.py` uses this
record to notice when that may have happened. Every call blocks.
"""

import contextlib
import os
from collections.abc import Iterable
from functools import cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from lanternfish.library.choices import LATEST, Choices, Withheld
from lanternfish.library.database import Database
from lanternfish.store import LOCAL, EntryKind, below, walk
from lanternfish.store.disk import Stat
from lanternfish.store.selection import Selection, SelectionRules
from lanternfish.store.source import read_or_nothing

MAX_UNWATCHED = 20_000  # beyond it, the entries that were made longest ago are forgotten
SAMPLE = 4096  # bytes from each end of a file


class Entry(NamedTuple):
    """An excluded file, as it was at some request. A folder's size and date are zero."""

    encoded_path: bytes
    size: int = 0
    modified: int = 0

    @property
    def path(self) -> Path:
        return Path(os.fsdecode(self.encoded_path))


# An entry is watched (True) until the file is edited, or its owner has accounted for its disappearance.
Record = dict[Entry, bool]


def excluded_entries(root: Path, rules: SelectionRules, selection: Selection) -> list[Entry]:
    """All that a selection excludes. The root counts too, since its exclusions do not move with it."""
    entries = [Entry(bytes(root))] if any(rules.exclude or ()) else []
    for top in (below(root, *parts) for parts in selection.excluded):
        with contextlib.suppress(OSError):  # a private folder need not be readable
            for parts, stat in walk(LOCAL, top):
                if stat.kind is EntryKind.FILE:
                    entries.append(Entry(bytes(top.joinpath(*parts)), stat.size, stat.modified))
                elif stat.kind is EntryKind.FOLDER:
                    entries.append(Entry(bytes(top.joinpath(*parts))))
    return entries


def missing_entries(record: Record) -> list[Entry]:
    """The watched entries that are no longer in their places, or only by way of a symbolic link."""
    is_real = cache(lambda folder: LOCAL.resolve(folder) == folder)

    def is_in_place(entry: Entry) -> bool:
        with contextlib.suppress(OSError):
            stat = LOCAL.stat(entry.path)
            return is_real(entry.path.parent) and stat is not None and stat.kind is not EntryKind.OTHER
        return False

    return [entry for entry, watched in record.items() if watched and not is_in_place(entry)]


class Lookalikes:
    """Finds the excluded files of which another file may be a copy."""

    def __init__(self, entries: Iterable[Entry]) -> None:
        self._index: dict[tuple[int, str | int], list[Entry]] = {}
        self._sample = cache(_sample)
        for entry in (entry for entry in entries if entry.size):
            self._index.setdefault((entry.size, entry.path.name), []).append(entry)
            self._index.setdefault((entry.size, entry.modified), []).append(entry)

    def originals_of(self, path: Path, stat: Stat) -> list[Entry]:
        """They have its size, and its name or date. If one is still there, its content must match too."""
        alike = (
            *self._index.get((stat.size, path.name), ()),
            *self._index.get((stat.size, stat.modified), ()),
        )
        sample = self._sample(Entry(bytes(path), stat.size, stat.modified)) if alike else None
        return [entry for entry in alike if sample is None or self._sample(entry) in (None, sample)]


def _sample(entry: Entry) -> int | None:
    """A hash of a file's two ends, or None if the file is no longer as the entry describes it."""
    with contextlib.suppress(OSError):
        if LOCAL.stat(entry.path) == (EntryKind.FILE, entry.size, entry.modified):
            offsets = 0, max(0, entry.size - SAMPLE)
            return hash(tuple(read_or_nothing(LOCAL, entry.path, offset, SAMPLE) for offset in offsets))
    return None


def load(database: Database, choices: Choices) -> Record | None:
    """Returns None if the record has been damaged."""
    if not (row := choices.withheld.get(LATEST)):
        return {}
    with contextlib.suppress(msgspec.DecodeError):
        content = database.document(row.document) or b""
        return dict(msgspec.msgpack.decode(content, type=list[tuple[Entry, bool]]))
    return None


def encode(record: Record) -> bytes:
    forgotten = set([entry for entry, watched in record.items() if not watched][:-MAX_UNWATCHED])
    return msgspec.msgpack.encode([item for item in record.items() if item[0] not in forgotten])


def update(database: Database, draft: Choices, changes: Record) -> None:
    """In a transaction: merges a request's changes into the record, and replaces a damaged record."""
    record = (load(database, draft) or {}) | changes
    draft.withheld[LATEST] = Withheld(database.add_document(encode(record)))
