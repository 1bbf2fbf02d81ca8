"""Recognises a file that this home has hashed or downloaded, wherever it has since been moved or copied.

A file is a known one if it has that one's size and date, and either its inode number or its name. Siblings
that were unpacked together can share a name, a size and a date too. So a mere namesake counts only if it has
arrived since the record was made, or has a piece in common with it.

A download is known only while the home lists it, and a mirror's copy while the home follows its catalogue,
since whatever can recognise a file also shows that the home has had it.

The index is derived from the hash caches, the latest links and the fingerprints of downloads, and is rebuilt
if it is lost. Only the home and the files in question are read, since any other disk may hang. Everything
here blocks.
"""

import contextlib
import hashlib
import sqlite3
import threading
import zlib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache, partial
from itertools import chain, islice
from operator import attrgetter, itemgetter
from pathlib import Path
from typing import NamedTuple

import msgspec

from lanternfish import system
from lanternfish.archive.inventory import place_of
from lanternfish.library.contents import ContentId, content_id, content_of_hashed, size_of
from lanternfish.library.database import Database
from lanternfish.manifest import HASH_SIZE, MAX_MANIFEST_BYTES
from lanternfish.manifest.names import file_name_collision_key
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.store import LOCAL_DISK, SharedPath
from lanternfish.store.dates import (
    DATES_FILE,
    ModificationTimes,
    is_date_of_copy,
    is_same_date,
    phase_of,
    phases_of_original,
)
from lanternfish.store.disk import examine_files
from lanternfish.store.hashes import (
    HashedFile,
    HashesByPath,
    hash_cache_path,
    load_cached_hashes,
    read_checksummed_cache,
    write_checksummed_cache,
)
from lanternfish.store.saved import DownloadRecord
from lanternfish.store.source import read_or_empty_if_damaged

_INDEX_FILE = "known.index"
_FINGERPRINTS = ".listed"  # The suffix of a download's fingerprints. Their name starts with `_prefix_of`.
_EARLIER_TRACES = ".saved", "known.db", "known.db-journal"  # Format 4 kept those of every download for good.
# A stranger's catalogue decides how many files a mirror has. It adds none to an index that is this large.
MAX_INDEX_BYTES_FOR_MIRRORS = 256 << 20
_PASSING_ERRORS = sqlite3.SQLITE_BUSY, sqlite3.SQLITE_FULL, sqlite3.SQLITE_CANTOPEN
_SAMPLED_PIECES = 8
_SAMPLE_BYTES = 4
_TRAITS_PER_QUERY, _ROWS_PER_INSERT = 400, 128
_INSERT = "INSERT OR IGNORE INTO files VALUES {}"
_LISTED_TRAITS = "SELECT column1 FROM (VALUES {}) WHERE EXISTS (SELECT 1 FROM files WHERE trait = column1)"
_SCHEMA = """
PRAGMA synchronous = OFF;
CREATE TABLE IF NOT EXISTS sources (checksum PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS files (
    trait, size, phase, content, modified, fingerprint, crc,
    PRIMARY KEY (trait, size, phase, content, modified)
) WITHOUT ROWID;
BEGIN IMMEDIATE;
"""


class _Fingerprint(NamedTuple):
    """What is known of one file. It has neither the file's name nor its place."""

    content: ContentId
    modified: int
    name: int | None  # The `_trait_of_name`.
    inode: int | None  # The `_trait_of_inode`.
    since: int  # A copy has a later change time than this.
    pieces: list[bytes]  # The `_sample_of_pieces`.


class KnownFiles:
    """The index of one home's known files."""

    def __init__(self, home: Home, database: Database) -> None:
        self._home = home
        self._cache = home.path / "hashes"
        self._database = database
        self._lock = threading.RLock()
        self._is_complete = False  # Whether this process has added what a crash may have left out.

    def note_hashed(self, root: Path) -> None:
        """Adds what a path's hash cache holds now."""
        source = hash_cache_path(self._cache, root, ".files")
        self._use_index(lambda index: _add_cache_file(index, source, str(root)))

    def note_download(self, link: str, staging: Path, *, durably: bool = True) -> None:
        """Adds the unedited files of a download, since its record stays behind when they move.

        `link` is that of the transfer for whose sake they are kept.
        """
        with contextlib.suppress(OSError, Refused):
            source = self._source_of_download(link, staging)
            if not _checksum_of(source) and (found := [*_fingerprints_of_download(staging)]):
                self._home.ensure_folder(self._cache.name)
                write_checksummed_cache(LOCAL_DISK, source, found, durably=durably)
                if LOCAL_DISK.stat(self._cache / _INDEX_FILE):  # A home that only downloads needs none.
                    self._use_index(lambda index: _add_cache_file(index, source))

    def note_listed_download(self, link: str, staging: Path) -> None:
        """Notes a download if it is the daemon's. A command's is listed nowhere once the command ends."""
        if self._database.for_daemon and not _checksum_of(self._source_of_download(link, staging)):
            self.note_download(link, staging)
            if not self._database.choices.transfers_with_link(link):  # It may have been removed meanwhile.
                self.forget_unlisted()

    def renew_download(self, link: str, staging: Path) -> None:
        """Adds the present dates of a download that is known already."""
        if any(name.startswith(f"{_prefix_of(link)}-") for name in self._names()):
            self.note_download(link, staging)

    def note_mirrored_copy(self, link: str, staging: Path) -> None:
        """Notes a copy from the catalogue `link`. A mirror has too many to sync."""
        with contextlib.suppress(OSError, Refused):
            entry = LOCAL_DISK.stat(index := self._home.ensure_folder(self._cache.name) / _INDEX_FILE)
            if not entry or entry.size < MAX_INDEX_BYTES_FOR_MIRRORS:
                system.ensure_owner_only_file(index)
                self.note_download(link, staging, durably=False)

    def forget_unlisted(self, removed: str | None = None) -> None:
        """Erases the fingerprints of what the daemon no longer lists, and of a `removed` transfer's link.

        The index goes first, so the next call completes one that has failed.
        """
        names = self._names()
        stale = [name for name in names if name.endswith(_EARLIER_TRACES)]
        if self._database.for_daemon and (noted := [name for name in names if name.endswith(_FINGERPRINTS)]):
            choices = self._database.choices
            links = {*choices.catalogues, *map(choices.link_of_transfer, choices.transfers.values())}
            kept = {_prefix_of(link) for link in links if link and link != removed}
            stale += [name for name in noted if name.partition("-")[0] not in kept]
        if stale:
            with self._lock, contextlib.suppress(OSError):
                for name in _INDEX_FILE, f"{_INDEX_FILE}-journal", *stale:
                    (self._cache / name).unlink(missing_ok=True)
                LOCAL_DISK.sync(self._cache)

    def _names(self) -> list[str]:
        with contextlib.suppress(OSError):
            return LOCAL_DISK.list_folder(self._cache)
        return []

    def find_altered(self, found: SharedPath) -> dict[Path, ContentId]:
        """Returns the present content of each newly hashed file that is known with other content only."""
        cached, altered = load_cached_hashes(LOCAL_DISK, self._cache, found.path), dict[str, ContentId]()
        present = {
            key: file
            for key, file in found.unsaved_hashes.items()
            if file.identity and not (key in cached and cached[key].piece_hashes == file.piece_hashes)
        }

        def search(index: sqlite3.Connection) -> None:
            # Another process may have erased the index, and begun a new one.
            if not (self._is_complete and index.execute("PRAGMA user_version").fetchone()[0]):
                self._add_everything(index)
                index.execute("PRAGMA user_version = 1")
            altered.clear()
            altered.update(_altered_among(index, _familiar_among(index, present, _name_of(found.path))))

        with self._lock:
            # A damaged index is rebuilt by the second attempt, and a full home still has memory.
            if present and not (self._use_index(search) or self._use_index(search)):
                _in_transaction(sqlite3.connect(":memory:"), search)
            elif present:
                self._is_complete = True
        return {place_of(found.path, key): content for key, content in altered.items()}

    def _source_of_download(self, link: str, staging: Path) -> Path:
        """It has a new name whenever a file has a new date, because copies keep the old one."""
        dates = read_or_empty_if_damaged(LOCAL_DISK, staging / DATES_FILE, 0, MAX_MANIFEST_BYTES)
        name = hash_cache_path(self._cache, staging / str(zlib.crc32(dates)), _FINGERPRINTS).name
        return self._cache / f"{_prefix_of(link)}-{name}"

    def _use_index(self, work: Callable[[sqlite3.Connection], object]) -> bool:
        """Returns False if the work could not be done. An index that is damaged is then emptied."""
        path = self._cache / _INDEX_FILE
        with self._lock:
            try:
                if not ((entry := LOCAL_DISK.stat(path)) and entry.size):
                    self._is_complete = False
                    system.ensure_owner_only_file(path)
                _in_transaction(system.open_sqlite_database(path), work)
            except (OSError, sqlite3.Error, UnicodeDecodeError) as error:
                self._is_complete = False
                if not (
                    isinstance(error, OSError)
                    or getattr(error, "sqlite_errorcode", 0) & 0xFF in _PASSING_ERRORS
                ):
                    with contextlib.suppress(OSError):
                        LOCAL_DISK.write(path, 0, b"", 0)
                return False
        return True

    def _add_everything(self, index: sqlite3.Connection) -> None:
        paths = {one.root: one for one in self._database.choices.paths.values() if one.root}
        roots = {hash_cache_path(self._cache, Path(root), ".files").name: root for root in paths}
        for name in LOCAL_DISK.list_folder(self._cache):
            if _add_cache_file(index, self._cache / name, roots.get(name)):
                roots.pop(name, None)
        for root in roots.values():  # Their caches have been lost.
            if (links := paths[root].links) and (
                stored := self._database.load_link_document(links[0].document)
            ):
                name, hashes = stored
                _add(index, (_fingerprint(key or name, one, one.modified) for key, one in hashes.items()))


def _in_transaction(index: sqlite3.Connection, work: Callable[[sqlite3.Connection], object]) -> None:
    with contextlib.closing(index), index:
        index.executescript(_SCHEMA)
        work(index)


def _prefix_of(link: str) -> str:
    return hashlib.sha256(link.encode()).hexdigest()[:16]


def _checksum_of(source: Path) -> bytes:
    return read_or_empty_if_damaged(LOCAL_DISK, source, 0, HASH_SIZE)


def _add_cache_file(index: sqlite3.Connection, source: Path, root: str | None = None) -> bool:
    """Returns whether the index now has its files. A single file's cache lacks the name of its `root`."""
    if source.suffix not in (".files", _FINGERPRINTS) or not (checksum := _checksum_of(source)):
        return False
    if index.execute("SELECT 1 FROM sources WHERE checksum = ?", [checksum]).fetchone():
        return True
    if source.suffix == _FINGERPRINTS:
        found = read_checksummed_cache(LOCAL_DISK, source, list[_Fingerprint])
    else:
        hashes: HashesByPath = read_checksummed_cache(LOCAL_DISK, source, HashesByPath) or {}
        written, name = LOCAL_DISK.inode_and_ctime(source)[1], _name_of(Path(root or ""))
        found = [
            _fingerprint(key or name, one, written if one.identity else one.modified)
            for key, one in hashes.items()
        ]
    if found:
        _add(index, found)
        index.execute("INSERT OR IGNORE INTO sources VALUES (?)", [checksum])
    return bool(found)


def _add(index: sqlite3.Connection, fingerprints: Iterable[_Fingerprint]) -> None:
    rows = [
        (trait, *rest)
        for one in fingerprints
        for row in [msgspec.msgpack.encode(one)]
        for rest in [
            (size_of(one.content), phase_of(one.modified), one.content, one.modified, row, zlib.crc32(row))
        ]
        for trait in (one.name, one.inode)
        if trait is not None
    ]
    rows.sort(key=itemgetter(0))  # In the index's own order, each of its pages is written once.
    for at in range(0, len(rows), _ROWS_PER_INSERT):
        some = rows[at : at + _ROWS_PER_INSERT]
        index.execute(_INSERT.format(",".join(["(?,?,?,?,?,?,?)"] * len(some))), [*chain.from_iterable(some)])


class _Namesakes:
    """The known files that have one trait and one size, and a date from which a given one may stem."""

    def __init__(self, index: sqlite3.Connection, trait: int | None, size: int, modified: int) -> None:
        self.files: list[_Fingerprint] = []
        self.by_piece = defaultdict[bytes, list[_Fingerprint]](list)
        query = "SELECT fingerprint, crc FROM files WHERE trait = ? AND size = ? AND phase BETWEEN ? AND ?"
        for phases in phases_of_original(modified):
            for row, crc in index.execute(query, (trait, size, *phases)):
                if not isinstance(row, bytes) or zlib.crc32(row) != crc:
                    raise sqlite3.DatabaseError("a row is damaged")
                known = msgspec.msgpack.decode(row, type=_Fingerprint)
                if is_date_of_copy(modified, known.modified):
                    self.files.append(known)
                    for piece in known.pieces:
                        self.by_piece[piece].append(known)
        self.files.sort(key=attrgetter("since"))
        self.contents = {one.content for one in self.files}


def _familiar_among(index: sqlite3.Connection, files: HashesByPath, name: str) -> dict[str, _Fingerprint]:
    """Returns the files that have a known trait. A single file has the `name`."""
    traits = {key: _traits_of(key or name, file) for key, file in files.items()}
    unasked, listed = chain.from_iterable(traits.values()), set[int | None]()
    while some := [*islice(unasked, _TRAITS_PER_QUERY)]:
        listed.update(*index.execute(_LISTED_TRAITS.format(",".join(["(?)"] * len(some))), some))
    return {
        key: _fingerprint(key or name, file, file.identity[1])
        for key, file in files.items()
        if file.identity and not listed.isdisjoint(traits[key])
    }


def _altered_among(index: sqlite3.Connection, files: dict[str, _Fingerprint]) -> Iterator[tuple[str, bytes]]:
    """Thousands of files may have one name, size and date, so their namesakes are read once for them all."""
    namesakes = lru_cache(maxsize=2)(partial(_Namesakes, index))
    for key, file in sorted(
        files.items(), key=lambda one: (one[1].name or 0, one[1].modified, one[1].content)
    ):
        named, moved = (
            namesakes(one, size_of(file.content), file.modified) for one in (file.name, file.inode)
        )
        if file.content not in named.contents and file.content not in moved.contents:
            earlier = islice(named.files, bisect_left(named.files, file.since, key=attrgetter("since")))
            alike = chain(moved.files, earlier, *(named.by_piece.get(piece, ()) for piece in file.pieces))
            if any(_is_same_file(known, file) for known in alike):
                yield key, file.content


def _is_same_file(known: _Fingerprint, file: _Fingerprint) -> bool:
    if known.inode == file.inode:
        return is_same_date(known.modified, file.modified)
    return file.since > known.since or not {*known.pieces}.isdisjoint(file.pieces)


def _fingerprint(path: str, file: HashedFile, since: int) -> _Fingerprint:
    name, inode = _traits_of(path, file)
    return _Fingerprint(content_of_hashed(file), file.modified, name, inode, since, _sample_of_pieces(file))


def _traits_of(path: str, file: HashedFile) -> tuple[int | None, int | None]:
    return _trait_of_name(path.rpartition("/")[2]), _trait_of_inode(file.identity)


def _fingerprints_of_download(staging: Path) -> Iterator[_Fingerprint]:
    if not (download := DownloadRecord(LOCAL_DISK, staging, None).collection()):
        return
    manifest, top = download.manifest, download.path
    dates, files = ModificationTimes(LOCAL_DISK, staging, manifest), manifest.files
    paths = (files[index].path * manifest.is_folder for index in download.files)
    present = examine_files(LOCAL_DISK, top if manifest.is_folder else LOCAL_DISK.resolve(top), paths)
    for index, found in zip(download.files, present, strict=True):
        if found and not dates.looks_edited(index, found[0]):
            (path, size, root), (entry, identity) = files[index], found
            name, inode = _trait_of_name(path[-1]), _trait_of_inode(identity)
            yield _Fingerprint(content_id(size, root), entry.modified, name, inode, identity[1], [])


def _name_of(root: Path) -> str:
    return system.from_disk_file_name(root.name)


def _trait_of_name(name: str) -> int | None:
    """It is negative, and so never an inode's."""
    return ~zlib.crc32(file_name_collision_key(name).encode(errors="surrogatepass")) if name else None


def _trait_of_inode(identity: tuple[int, int] | None) -> int | None:
    return identity[0] % (1 << 63) if identity else None


def _sample_of_pieces(file: HashedFile) -> list[bytes]:
    """Returns the start of the hashes of a few evenly spaced pieces."""
    if len(file.piece_hashes) == HASH_SIZE:
        return [file.piece_hashes[:_SAMPLE_BYTES]]
    stride = HASH_SIZE * (len(file.piece_hashes) // (HASH_SIZE * _SAMPLED_PIECES) + 1)
    return [file.piece_hashes[at : at + _SAMPLE_BYTES] for at in range(0, len(file.piece_hashes), stride)]
