"""Remembers the files that each path's exclusions have left out, so that they are recognised elsewhere.

A file is known by its size and a sample of its bytes, so an exclusion never costs a reading of all that it
covers. Everything here blocks, and only the request's own paths are read.
"""

import contextlib
import hashlib
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import ContentId, content_of_hashed, read_content, size_of
from lanternfish.library.database import Database
from lanternfish.library.records import SharedPathRecord, hashed_record_key
from lanternfish.library.withdrawals import GivenOut, files_taken_down
from lanternfish.store import LOCAL_DISK, EntryKind, FileSelectionRules, join_manifest_path
from lanternfish.store.disk import FileStat
from lanternfish.store.mounts import disks_of
from lanternfish.store.selection import FileSelection, PathComponents

# The most excluded files and folders that a review examines in one path, nearest first. Others stay unknown.
MAX_EXAMINED = 2000
MAX_REMEMBERED = 2 * MAX_EXAMINED  # For one path. Beyond this, those that left it longest ago are forgotten.
SAMPLES = 8  # Spread evenly from a file's start to its end.
SAMPLE_BYTES = 4096
DIGEST_BYTES = 8


class _Note(NamedTuple):
    """An excluded file. The home keeps only hashes of its place and bytes."""

    place: bytes  # Inside its collection.
    state: bytes  # Of its path, size, date and inode. While those stay the same, it is not read again.
    size: int
    sample: bytes
    modified: int = 0
    answered: tuple[bytes, ...] | None = None  # Once it has vanished, the scopes of the answers since then.


class ExcludedFiles:
    """What the home's paths have excluded, including what one review finds."""

    def __init__(
        self, database: Database, choices: LibrarySnapshot, selections: Mapping[str, FileSelection]
    ) -> None:
        self._database, self._choices = database, choices
        self._notes: dict[str, list[_Note]] = {}
        self._changed: set[str] = set()
        self._contents: dict[str, set[ContentId]] = {}
        for root, selection in selections.items():
            if selection.excluded or self._notes_of(root):
                self._examine(root, selection)

    def resembles_excluded(self, root: str, parts: PathComponents, stat: FileStat) -> bool:
        """Whether some path may have excluded this file, and it is not public all the same.

        It is public if an edition or one of those paths gives it out. Another share may be for one person.
        """
        file = join_manifest_path(Path(root), *parts)
        notes = self._origins.get(stat.size) if stat.size else None
        origins = {*notes.get(_sample_if_readable(file, stat) or b"", ())} if notes else set()
        if not origins:
            return False
        content = read_content(file, stat)
        givers = origins - self._choices.current_settings.taken_back.keys() | {root}
        paths = map(self._choices.record_at, givers)
        return content not in self._listed_contents and not any(
            content in self._contents_of(link.document) for path in paths for link in path.links[:1]
        )

    def was_taken_down(self, root: str, parts: PathComponents, stat: FileStat, *, is_new: bool) -> bool:
        """Whether a takedown has covered this content anywhere, or a file of this name here."""
        if is_new and "/".join(parts) in self._names_taken_down.get(root, ()):
            return True
        alike = self._contents_taken_down.get(stat.size) if stat.size else None
        content = read_content(join_manifest_path(Path(root), *parts), stat) if alike else None
        return bool(alike and content in alike)

    def matches_a_pattern(self, parts: PathComponents) -> bool:
        """Whether some path would exclude this file, if any of the folders above it were a copy of that."""
        return any(self._all_rules.excludes(parts[start:]) for start in range(len(parts)))

    def has_lost_track(self, scope: str | None) -> bool:
        """Whether an excluded file has vanished since the last answer in a scope, or in any if it is None."""
        return any(_name_of(scope) not in one if scope else not one for one in self._answers)

    def note_answer(self, scopes: Iterable[str]) -> None:
        names = {*map(_name_of, scopes)}
        self._changed |= {root for root, note in self._all_notes() if note.answered is not None}
        for root in self._changed:
            self._notes[root] = [
                one if one.answered is None else one._replace(answered=(*sorted({*one.answered, *names}),))
                for one in self._notes[root]
            ]

    def record(self, draft: LibrarySnapshot) -> None:
        """Call this inside a transaction."""
        for root in self._changed:
            path = draft.paths.get(key := hashed_record_key(root), SharedPathRecord(root))
            document = self._database.add_document(msgspec.msgpack.encode(self._notes[root]))
            draft.paths[key] = replace(path, excluded_files=document)

    def _examine(self, root: str, selection: FileSelection) -> None:
        known, found = self._notes_of(root), list[_Note]()
        by_state = {note.state: note for note in known}
        for file, stat, inode in _walk_excluded(Path(root), selection):
            state = _digest(ascii((str(file), stat.size, stat.modified, inode)).encode())
            if note := by_state.get(state):
                found.append(note._replace(answered=None))
            elif sample := _sample_if_readable(file, stat):
                place = _name_of(file.relative_to(root).as_posix())
                found.append(_Note(place, state, stat.size, sample, stat.modified))
        present = {(note.place, note.sample) for note in found}
        traces = {trace for one in present for trace in one}  # An edit leaves one, and a renaming the other.
        earlier = [
            note if traces & {note.place, note.sample} else note._replace(answered=note.answered or ())
            for note in known
            if (note.place, note.sample) not in present
        ]
        self._notes[root] = (found + earlier)[:MAX_REMEMBERED]
        if self._notes[root] != known:
            self._changed.add(root)

    def _notes_of(self, root: str) -> list[_Note]:
        if root not in self._notes:
            document = self._choices.record_at(root).excluded_files
            content = document and self._database.load_document(document)
            self._notes[root] = msgspec.msgpack.decode(content, type=list[_Note]) if content else []
        return self._notes[root]

    @cached_property
    def _origins(self) -> dict[int, dict[bytes, set[str]]]:
        """The real paths that have excluded each file, by its size and its sample."""
        origins: dict[int, dict[bytes, set[str]]] = defaultdict(lambda: defaultdict(set))
        for root, note in self._all_notes():
            origins[note.size][note.sample].add(root)
        return origins

    @cached_property
    def _taken_down(self) -> dict[str | None, GivenOut]:
        found = files_taken_down(self._database, self._choices)
        return {
            root: {one for one in its if one[1] not in self._listed_contents} for root, its in found.items()
        }

    @cached_property
    def _names_taken_down(self) -> dict[str | None, set[str]]:
        return {root: {name for name, _ in files} for root, files in self._taken_down.items()}

    @cached_property
    def _contents_taken_down(self) -> dict[int, set[ContentId]]:
        by_size = defaultdict(set)
        for _, content in chain.from_iterable(self._taken_down.values()):
            by_size[size_of(content)].add(content)
        return by_size

    @cached_property
    def _answers(self) -> set[tuple[bytes, ...]]:
        return {note.answered for _, note in self._all_notes() if note.size and note.answered is not None}

    @cached_property
    def _all_rules(self) -> FileSelectionRules:
        rules = (one.rules for one in self._choices.restricted_paths().values())
        patterns = {pattern for one in rules if one for pattern in one.exclude or () if pattern}
        return FileSelectionRules(exclude=tuple(sorted(patterns)))

    def _all_notes(self) -> Iterator[tuple[str, _Note]]:
        recorded = (one.root for one in self._choices.paths.values() if one.root and one.excluded_files)
        return ((root, note) for root in {*recorded, *self._changed} for note in self._notes_of(root))

    @cached_property
    def _listed_contents(self) -> set[ContentId]:
        edition = self._choices.published_edition
        documents = map(self._choices.document_of_listing, edition.listed() if edition else ())
        return {content for document in documents if document for content in self._contents_of(document)}

    def _contents_of(self, document: str) -> set[ContentId]:
        if document not in self._contents:
            files = self._database.file_hashes_of_link(document).values()
            self._contents[document] = {*map(content_of_hashed, files)}
        return self._contents[document]


def _walk_excluded(root: Path, selection: FileSelection) -> Iterator[tuple[Path, FileStat, int]]:
    """Yields each excluded file with its inode number."""
    other_disks = {*disks_of(root)[1:]}  # One may have been excluded because it hangs.
    waiting = deque(join_manifest_path(root, *parts) for parts in selection.excluded[:MAX_EXAMINED])
    for _ in range(MAX_EXAMINED):
        if not waiting:
            return
        with contextlib.suppress(OSError):  # An excluded folder may be unreadable, which is not an error.
            stat = None if str(path := waiting.popleft()) in other_disks else LOCAL_DISK.stat(path)
            if stat and stat.kind is EntryKind.FOLDER:
                room = max(0, MAX_EXAMINED - len(waiting))
                waiting += (path / name for name in LOCAL_DISK.list_folder(path)[:room])
            elif stat and stat.kind is EntryKind.FILE:
                yield path, stat, LOCAL_DISK.inode_and_ctime(path)[0]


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
