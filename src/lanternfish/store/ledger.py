"""Records which pieces of a download are durably on disk, with the Merkle proof needed to serve each."""

import contextlib
import errno
import functools
import sqlite3
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path

from lanternfish.manifest import PIECE_SIZE, shown
from lanternfish.store.disk import Disk
from lanternfish.store.removal import delete_working_files
from lanternfish.store.retrying_reader import UNREADABLE_ERRORS, RetryingReader
from lanternfish.store.source import FILE_DAMAGE_ERRORS, require_disk_present

_TABLE = "pieces (piece INTEGER PRIMARY KEY, proof BLOB NOT NULL)"
_CORRUPTION_CODES = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR
# SQLite opens no database whose path is longer, once its symbolic links have been followed.
_MAX_SQLITE_PATH_BYTES = 504
# Opening a released ledger takes as long as hashing a piece, so a proof's neighbours are read with it.
PROOFS_PER_PEEK = 32
MAX_REMEMBERED_PEEKS = 64  # For all ledgers together. Beyond this, the least recently used are read again.


class PieceLedger:
    """A SQLite table of one download's stored pieces and their Merkle proofs. Any thread may call it."""

    def __init__(self, disk: Disk, folder: Path) -> None:
        self._disk = disk
        self._path = folder / "pieces.sqlite"
        self._reader = RetryingReader(disk, folder / "manifest")
        self._lock = threading.RLock()
        self._database: sqlite3.Connection | None = None
        self._closed = False
        self._released = False
        self._release = object()  # It is new at each release, so that no earlier peek is used.
        # While the ledger is released, its proofs, if they cannot be read from the database's main file.
        self._unmerged: dict[int, bytes] = {}

    def load_piece_numbers(self) -> list[int]:
        """Returns the numbers of all recorded pieces. A corrupted ledger is replaced by an empty one."""
        with self._transaction() as database:
            return [piece for (piece,) in database.execute("SELECT piece FROM pieces")]

    def merkle_proof(self, piece: int) -> bytes:
        with self._lock:
            if self._released:
                return self._unmerged.get(piece) or self._peek(piece)
            with self._transaction() as database:
                return _proof(database, piece)

    def add(self, proofs: Mapping[int, bytes]) -> None:
        with self._transaction() as database:
            database.executemany("INSERT OR REPLACE INTO pieces VALUES (?, ?)", proofs.items())

    def remove(self, pieces: Iterable[int]) -> None:
        with self._transaction() as database:
            database.executemany("DELETE FROM pieces WHERE piece = ?", [(piece,) for piece in pieces])

    def close_until_next_use(self) -> None:
        """Closes the database until the next load or write. Until then, proofs are read without locking."""
        with self._lock:
            self._disconnect()
            # Closing merges the write-ahead log into the main file, unless the disk is full. A reader that
            # takes no lock cannot see that log.
            log, self._unmerged = self._disk.stat(self._path.with_name(f"{self._path.name}-wal")), {}
            if log and log.size:
                with self._transaction() as database:
                    self._unmerged = dict(database.execute("SELECT piece, CAST(proof AS BLOB) FROM pieces"))
                self._disconnect()
            self._released, self._release = True, object()

    def close(self) -> None:
        with self._lock:
            self._closed, self._released = True, False
            self._disconnect()

    def _peek(self, piece: int) -> bytes:
        """Reads a piece's Merkle proof without locking the database.

        If another command is writing at the same time, the worst outcome is a proof that fails verification.
        """
        try:
            first = piece - piece % PROOFS_PER_PEEK
            proofs = _peek_from(first, self._disk.open_database_read_only, self._path, self._release)
            return proofs.get(piece) or b""
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            if _is_damage(error) or not self._disk.stat(self._path):
                return b""
            raise OSError(errno.EIO, str(error), str(self._path)) from error

    @contextlib.contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        with self._lock:
            if self._closed:
                raise OSError(errno.EBADF, "the download has been closed")
            try:
                require_disk_present(self._disk, self._path.parent)
                self._database, self._released = self._database or self._connect(), False
                yield self._database
                self._database.commit()
            except (OSError, sqlite3.DatabaseError) as error:
                # Reconnect next time, because a file descriptor may be invalid after a disk has been
                # unplugged and returns.
                self._disconnect()
                if isinstance(error, OSError):
                    raise
                if error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_CANTOPEN and self._is_path_too_long():
                    # Not ENAMETOOLONG, which would say that the disk refuses the name.
                    raise OSError(errno.ERANGE, "the folder's path is too long", str(self._path)) from error
                full = error.sqlite_errorcode == sqlite3.SQLITE_FULL
                raise OSError(errno.ENOSPC if full else errno.EIO, str(error), str(self._path)) from error

    def _is_path_too_long(self) -> bool:
        return len(bytes(self._disk.resolve(self._path))) > _MAX_SQLITE_PATH_BYTES

    def _connect(self) -> sqlite3.Connection:
        if self._disk.stat(self._path) and not self._passes_integrity_check():
            # SQLite reports a transient read error as corruption. Before discarding the database, read its
            # files directly, which raises on a transient error, and then repeat the integrity check.
            for path in self._files():
                self._read_through(path)
            if not self._passes_integrity_check():
                for path in self._files():
                    delete_working_files(self._disk, path)
        database = self._disk.open_database(self._path)
        try:
            database.execute(f"CREATE TABLE IF NOT EXISTS {_TABLE}")
            self._disk.sync(self._path.parent)
        except BaseException:
            database.close()  # An open connection would lock the next attempt out.
            raise
        return database

    def _read_through(self, path: Path) -> None:
        """Raises OSError if a file cannot be read, unless that lasts and no draft depends on the ledger."""
        offset = 0
        try:
            while self._reader.read(path, offset, PIECE_SIZE):
                offset += PIECE_SIZE
        except OSError as error:
            if error.errno not in FILE_DAMAGE_ERRORS:
                raise
            if error.errno in UNREADABLE_ERRORS and self._disk.stat(path.with_name("draft")):
                cause = f"{shown(path)} cannot be read. If it never can, delete it to fetch the pieces again"
                raise OSError(errno.EIO, cause, str(path)) from error

    def _files(self) -> list[Path]:
        names = self._disk.list_folder(self._path.parent)
        return [self._path.with_name(name) for name in names if name.startswith(self._path.name)]

    def _passes_integrity_check(self) -> bool:
        try:
            with contextlib.closing(self._disk.open_database(self._path)) as database:
                tables = database.execute("SELECT sql FROM sqlite_master").fetchall()
                verdict = database.execute("PRAGMA quick_check").fetchall()
                return tables == [(f"CREATE TABLE {_TABLE}",)] and verdict == [("ok",)]
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            if _is_damage(error):
                return False
            raise

    def _disconnect(self) -> None:
        if self._database:
            self._database.close()
            self._database = None


@functools.lru_cache(maxsize=MAX_REMEMBERED_PEEKS)
def _peek_from(
    first: int, connect: Callable[[Path], sqlite3.Connection], path: Path, release: object
) -> dict[int, bytes]:
    with contextlib.closing(connect(path)) as database:
        query = "SELECT piece, CAST(proof AS BLOB) FROM pieces WHERE piece >= ? AND piece < ?"
        return dict(database.execute(query, [first, first + PROOFS_PER_PEEK]))


def _proof(database: sqlite3.Connection, piece: int) -> bytes:
    row = database.execute("SELECT CAST(proof AS BLOB) FROM pieces WHERE piece = ?", [piece]).fetchone()
    return (row and row[0]) or b""


def _is_damage(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF in _CORRUPTION_CODES
