"""Remembers the files that each path's exclusions have left out, so that they are recognised in another path.

A file is known by its size and a sample of its bytes, so an exclusion never costs a reading of all that it
covers. Everything here blocks, and only the request's own paths are read.
"""

import hashlib
import os
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import ContentId, content_of_hashed, read_content
from lanternfish.library.database import Database
from lanternfish.library.records import SharedPathRecord, hashed_record_key
from lanternfish.store import LOCAL_DISK, EntryKind, join_manifest_path
from lanternfish.store.dates import is_date_of_copy
from lanternfish.store.disk import FileStat
from lanternfish.store.mounts import disks_of
from lanternfish.store.selection import FileSelection

# The most excluded files and folders that a review examines in one path, nearest first. Others stay unknown.
MAX_EXAMINED = 2000
MAX_REMEMBERED = 2 * MAX_EXAMINED  # For one path. Beyond this, those that left it longest ago are forgotten.
SAMPLES = 8  # Spread evenly from a file's start to its end.
SAMPLE_BYTES = 4096
DIGEST_BYTES = 8


class _Note(NamedTuple):
    """An excluded file. The home keeps only hashes of its name and bytes."""

    name: bytes
    state: bytes  # Of its path, size, date and inode. While those stay the same, it is not read again.
    size: int
    sample: bytes
    modified: int = 0

    def proves(self, file: Path, stat: FileStat) -> bool:
        """Whether a file with this sample is this file. Different pages may agree in their blank parts."""
        if not self.size:
            return self.name == _name_of(file.name)
        return self.size <= SAMPLES * SAMPLE_BYTES or is_date_of_copy(stat.modified, self.modified)


class ExcludedFiles:
    """What the home's paths have excluded, including what one review finds."""

    def __init__(
        self, database: Database, choices: LibrarySnapshot, selections: Mapping[str, FileSelection]
    ) -> None:
        self._database, self._choices = database, choices
        self._notes: dict[str, list[_Note]] = {}
        self._samples: dict[str, dict[int, list[_Note]]] = {}
        self._names: dict[str, set[bytes]] = {}  # Only of paths whose excluded files have all been noted.
        self._changed: set[str] = set()
        self._contents: dict[str, set[ContentId]] = {}
        for root, selection in selections.items():
            if selection.excluded or self._notes_of(root):
                self._examine(root, selection)

    def has_copy(self, origin: str, file: Path, stat: FileStat) -> bool:
        """Whether a file is one that the real path `origin`, or one above or inside it, has excluded."""
        if origin not in self._samples:
            self._samples[origin] = defaultdict(list)
            for root in origin, *self._choices.related_paths(origin):
                for note in self._notes_of(root):
                    self._samples[origin][note.size].append(note)
        notes = self._samples[origin].get(stat.size, ())
        sample = _sample_if_readable(file, stat) if notes else None
        return any(note.sample == sample and note.proves(file, stat) for note in notes)

    def may_have_namesake(self, origin: str, name: str) -> bool:
        """Whether `origin` has excluded a file of this name, or may have done so without a note of it."""
        return origin not in self._names or _name_of(name) in self._names[origin]

    def is_excluded_elsewhere(self, root: str, file: Path, stat: FileStat) -> bool:
        """Whether a path apart from `root` may have excluded this file, and it is not public all the same.

        It is public if an edition or one of those paths gives it out. Another share may be for one person.
        """
        notes = self._origins.get(stat.size)
        if not (notes and stat.size and (sample := _sample_if_readable(file, stat))):
            return False
        origins = notes.get(sample, set())
        # A path that has excluded the file itself may be the same collection, under a new name.
        if root in origins or all(self._is_same_tree(one, root) for one in origins):
            return False
        content = read_content(file, stat)
        paths = filter(None, (self._choices.paths.get(hashed_record_key(one)) for one in {*origins, root}))
        return content not in self._listed_contents and not any(
            content in self._contents_of(link.document) for path in paths for link in path.links[:1]
        )

    def record(self, draft: LibrarySnapshot) -> None:
        """Call this inside a transaction."""
        for root in self._changed:
            if path := draft.paths.get(key := hashed_record_key(root)):
                document = self._database.add_document(msgspec.msgpack.encode(self._notes[root]))
                draft.paths[key] = replace(path, excluded_files=document)

    def _is_same_tree(self, origin: str, root: str) -> bool:
        path = self._choices.paths.get(hashed_record_key(origin), SharedPathRecord())
        return any(_overlap(place, root) for place in (origin, *self._choices.later_places_of(path)))

    def _examine(self, root: str, selection: FileSelection) -> None:
        known, found, is_whole = self._notes_of(root), list[_Note](), True
        by_state = {note.state: note for note in known}
        for entry in _walk_excluded(Path(root), selection):
            if not entry:
                is_whole = False
                continue
            file, stat, inode = entry
            state = _digest(ascii((str(file), stat.size, stat.modified, inode)).encode())
            if note := by_state.get(state):
                found.append(note)
            elif sample := _sample_if_readable(file, stat):
                found.append(_Note(_name_of(file.name), state, stat.size, sample, stat.modified))
            else:
                is_whole = False
        present = {(note.name, note.sample) for note in found}
        earlier = [note for note in known if (note.name, note.sample) not in present]
        self._notes[root] = (found + earlier)[:MAX_REMEMBERED]
        if self._notes[root] != known:
            self._changed.add(root)
        if is_whole and known:
            self._names[root] = {note.name for note in self._notes[root]}

    def _notes_of(self, root: str) -> list[_Note]:
        if root not in self._notes:
            path = self._choices.paths.get(hashed_record_key(root))
            content = path and path.excluded_files and self._database.load_document(path.excluded_files)
            self._notes[root] = msgspec.msgpack.decode(content, type=list[_Note]) if content else []
        return self._notes[root]

    @cached_property
    def _origins(self) -> dict[int, dict[bytes, set[str]]]:
        """The real paths that have excluded each file, by its size and its sample."""
        origins: dict[int, dict[bytes, set[str]]] = defaultdict(lambda: defaultdict(set))
        recorded = (one.root for one in self._choices.paths.values() if one.root and one.excluded_files)
        for root in {*recorded, *self._changed}:
            for note in self._notes_of(root):
                origins[note.size][note.sample].add(root)
        return origins

    @cached_property
    def _listed_contents(self) -> set[ContentId]:
        edition = self._choices.published_edition
        documents = map(self._choices.document_of_listing, edition.listings if edition else ())
        return {content for document in documents if document for content in self._contents_of(document)}

    def _contents_of(self, document: str) -> set[ContentId]:
        """Returns those of a link's contents that have the size of an excluded file."""
        if document not in self._contents:
            files = self._database.file_hashes_of_link(document).values()
            self._contents[document] = {content_of_hashed(one) for one in files if one.size in self._origins}
        return self._contents[document]


def _walk_excluded(root: Path, selection: FileSelection) -> Iterator[tuple[Path, FileStat, int] | None]:
    """Yields each excluded file with its inode number, and None wherever some may have been missed."""
    other_disks = {*disks_of(root)[1:]}  # One may have been excluded because it hangs.
    waiting = deque(join_manifest_path(root, *parts) for parts in selection.excluded[: MAX_EXAMINED + 1])
    for _ in range(MAX_EXAMINED):
        if not waiting:
            return
        try:
            if str(path := waiting.popleft()) in other_disks or not (stat := LOCAL_DISK.stat(path)):
                yield None
            elif stat.kind is EntryKind.FOLDER:
                room = max(0, MAX_EXAMINED + 1 - len(waiting))
                waiting += (path / name for name in LOCAL_DISK.list_folder(path)[:room])
            elif stat.kind is EntryKind.FILE:
                yield path, stat, LOCAL_DISK.inode_and_ctime(path)[0]
        except OSError:  # An excluded folder may be unreadable, which is not an error.
            yield None
    if waiting:
        yield None


def _sample_if_readable(file: Path, stat: FileStat) -> bytes | None:
    last = max(0, stat.size - SAMPLE_BYTES)
    try:
        starts = [last * n // (SAMPLES - 1) for n in range(SAMPLES)]
        is_small = stat.size <= SAMPLES * SAMPLE_BYTES
        spans = [(0, stat.size)] if is_small else [(at, SAMPLE_BYTES) for at in starts]
        parts = [LOCAL_DISK.read(file, at, size) for at, size in spans]
    except OSError:
        return None
    return _digest(b"".join(parts))


def _name_of(name: str) -> bytes:
    return _digest(ascii(name).encode())


def _digest(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()[:DIGEST_BYTES]


def _overlap(one: str, other: str) -> bool:
    one, other = os.path.join(one, ""), os.path.join(other, "")
    return one.startswith(other) or other.startswith(one)
