"""The key-value state that a node keeps across restarts, in a SQLite file that only it writes."""

import contextlib
import logging
import os
import shutil
import sqlite3
import threading
import zlib
from collections.abc import Iterator
from pathlib import Path

from lanternfish import system
from lanternfish.host import (
    MAX_REPLAY_PAGES_BYTES,
    REPLAY_PAGE_KEY_PREFIX,
    RESERVE_CONSENSUS_KEY,
    SAVED_CONSENSUS_KEY,
    SAVED_ONION_KEYS_KEY,
    UNSYNCED_VALUE_KEY,
)
from lanternfish.runtime.damage import (
    DATABASE_ERRORS,
    erase_quarantined_copies,
    is_database_corruption,
    replace_damaged_file,
)
from lanternfish.runtime.guard_reserve import GUARD_KEY_PREFIXES, GuardReserve
from lanternfish.runtime.reserve import DiskReserve
from lanternfish.runtime.unsynced import UnsyncedFile
from lanternfish.wire.reader import Reader, length_prefixed

log = logging.getLogger(__name__)

SQLITE_BUSY_TIMEOUT_S = 10
# The reserve for replay pages takes about half of this. It must not be what fills the disk.
MIN_FREE_BYTES_FOR_REPLAY_RESERVE = 8 * MAX_REPLAY_PAGES_BYTES

# The table as the first release created it. The checksum column is added at the next save.
_FIRST_TABLE = "memory (key TEXT PRIMARY KEY, value BLOB NOT NULL)"
_TABLE = "memory (key TEXT PRIMARY KEY, value BLOB NOT NULL, crc INTEGER)"


class SavedState:
    """A node's persistent key-value store.

    A failing disk must not stop the node, so write errors are logged and the writes are retried.
    """

    def __init__(self, path: Path) -> None:
        self.folder = path.parent
        # Whether the disk refused the last consensus, and a restart may find an earlier one there.
        self.holds_outdated_consensus = False
        self.unsynced = UnsyncedFile(path)
        self._path = path
        self._unsaved: dict[str, bytes] = {}
        # Protects the unsaved values. This lock is never held during disk I/O.
        self._noting = threading.Lock()
        self._saving = threading.Lock()
        self._failing = False
        # The intact values of a damaged file, until a new file has taken its place.
        self._salvaged: dict[str, bytes] | None = None
        self._reserve = DiskReserve(path)
        self._replay_reserve = DiskReserve(path.with_name(f"{path.name}-replays"))
        self._guard_reserve = GuardReserve(path)
        self._has_guards = self._has_reserved_guards = False

    def load(self) -> dict[str, bytes]:
        """Loads every intact value, even from a damaged file.

        Recovering as much as possible matters because a lost guard must be replaced, and each new guard may
        belong to an attacker.
        """
        values: dict[str, bytes] = {}
        if self._path.exists() and not self._salvage(values):
            self._salvaged = dict(values)
            try:
                self._repair()
            except (*DATABASE_ERRORS, OSError) as error:
                log.warning(
                    "%s is damaged, and cannot be replaced yet: %s. Its intact entries are in use.",
                    self._path,
                    error,
                )
        values |= self._guard_reserve.missing_from(values)
        # This comes before any save, which on a full disk would replace the reserve's pages.
        values |= self._newer_replay_pages(values)
        if reserved := self._reserve.load():
            values[RESERVE_CONSENSUS_KEY] = reserved
        if (unsynced := self.unsynced.load()) is not None:
            values[UNSYNCED_VALUE_KEY] = unsynced
        self._has_guards = any(key.startswith(GUARD_KEY_PREFIXES) for key in values)
        return values

    def _newer_replay_pages(self, saved: dict[str, bytes]) -> dict[str, bytes]:
        """Returns the pages that only the reserve holds, and queues them for the database."""
        reader, newer = Reader(self._replay_reserve.load()), {}
        while reader.remaining:
            key, page = reader.read_length_prefixed().decode(), reader.read_length_prefixed()
            if page > saved.get(key, b""):
                newer[key] = page
        self.queue_for_saving(newer)
        return newer

    def _salvage(self, values: dict[str, bytes]) -> bool:
        """Like `_read`, but raises only OSError, and only if the fault is not the file's own."""
        try:
            if self._read(values):
                return True
        except DATABASE_ERRORS as error:
            if not is_database_corruption(error):
                raise OSError(None, str(error), str(self._path)) from None
        values |= _read_without_first_page(self._path.read_bytes())
        return False

    def _read(self, values: dict[str, bytes]) -> bool:
        """Adds each intact row to `values`. Returns False if any part of the file was damaged."""
        with open(self._path, "rb") as file:
            # Byte 18 is SQLite's write-format version. With a higher value, SQLite would read the file but
            # refuse to write to it.
            intact = file.read(19)[18:] <= b"\2"
        with contextlib.closing(
            system.open_sqlite_database(self._path, timeout=SQLITE_BUSY_TIMEOUT_S)
        ) as database:
            database.text_factory = bytes
            tables = database.execute("SELECT sql FROM sqlite_master WHERE type = 'table'").fetchall()
            if not database.execute("SELECT 1 FROM sqlite_master").fetchall():
                return False  # SQLite takes a file that was cut to 0 or 1 bytes for a new database.
            intact &= tables in ([(f"CREATE TABLE {table}".encode(),)] for table in (_FIRST_TABLE, _TABLE))
            query = f"SELECT key, value, {'crc' if _has_checksums(database) else 'NULL'} FROM memory"
            for key, value, crc in database.execute(query):
                readable = isinstance(key, bytes) and isinstance(value, bytes) and key.isascii()
                if readable and crc in (None, _crc(key, value)):
                    values[key.decode()] = value
                else:
                    intact = False
            return intact and database.execute("PRAGMA integrity_check").fetchall() == [(b"ok",)]

    def read_value(self, key: str) -> bytes | None:
        """Returns one value as it is on the disk now, if it is there and intact. This call blocks."""
        return self._read_intact().get(key)

    def _read_intact(self) -> dict[str, bytes]:
        values: dict[str, bytes] = {}
        with contextlib.suppress(OSError):
            self._salvage(values)
        return values

    def queue_for_saving(self, values: dict[str, bytes]) -> None:
        """Queues values for the next `save`, without blocking.

        A new value replaces any queued value with the same key, so the queue is bounded.
        """
        with self._noting:
            self._unsaved.update(values)

    @property
    def has_unsaved(self) -> bool:
        return bool(self._unsaved)

    def save(self) -> bool:
        """Writes all queued values in one blocking transaction. Returns whether the write succeeded."""
        with self._saving:
            with self._noting:
                values, self._unsaved = self._unsaved, {}
            if not values:
                return True
            try:
                with contextlib.closing(self._connect()) as database, database:
                    if SAVED_ONION_KEYS_KEY in values:  # Connecting may just have set a file aside.
                        erase_quarantined_copies(self._path)
                    rows = [(key, value, _crc(key.encode(), value)) for key, value in values.items()]
                    database.executemany("REPLACE INTO memory VALUES (?, ?, ?)", rows)
                self._failing = False
                if any(key.startswith(GUARD_KEY_PREFIXES) for key in values):
                    self._has_guards, self._has_reserved_guards = True, False
                # A relay that finds that file empty replaces its keys before it first saves any.
                if SAVED_ONION_KEYS_KEY in values:
                    self.unsynced.forget_earlier_loss()
            except (*DATABASE_ERRORS, OSError) as error:
                if not self._failing:
                    log.warning(
                        "Cannot save to %s: %s. Lanternfish continues, and will try again later.",
                        self._path,
                        error,
                    )
                self._failing = True
                with self._noting:
                    self._unsaved = values | self._unsaved
            if consensus := values.get(SAVED_CONSENSUS_KEY):
                if not self._failing:
                    self._reserve.make_room(len(consensus))
                is_saved = not self._failing or self._reserve.save(consensus)
                self.holds_outdated_consensus = not is_saved and self._may_hold_consensus()
            if pages := [each for each in values.items() if each[0].startswith(REPLAY_PAGE_KEY_PREFIX)]:
                if self._failing:
                    fields = (length_prefixed(key.encode()) + length_prefixed(page) for key, page in pages)
                    self._replay_reserve.save(b"".join(fields))
                else:
                    with contextlib.suppress(OSError):
                        if shutil.disk_usage(self.folder).free >= MIN_FREE_BYTES_FOR_REPLAY_RESERVE:
                            self._replay_reserve.make_room(MAX_REPLAY_PAGES_BYTES)
            if self._has_guards and not (self._failing or self._has_reserved_guards):
                self._reserve_guards()
            return not self._failing

    def _reserve_guards(self) -> None:
        """Copies the guards to their reserve, once there are any. Later changes go to both places."""
        self._guard_reserve.make_room()
        stored = self._read_intact()
        values = stored | self._guard_reserve.missing_from(stored)
        self._has_reserved_guards = self._guard_reserve.save(values, stored)

    def _may_hold_consensus(self) -> bool:
        values: dict[str, bytes] = {}
        try:
            self._salvage(values)
        except FileNotFoundError:
            return False
        except OSError:
            return True
        return SAVED_CONSENSUS_KEY in values or bool(self._reserve.load())

    def save_at_once(self, key: str, value: bytes) -> bool:
        """Saves one value, in the reserve if need be, and returns whether that worked. This call blocks."""
        with self._saving:
            new = {key: value}
            try:
                with contextlib.closing(self._connect()) as database, database:
                    row = key, value, _crc(key.encode(), value)
                    database.execute("REPLACE INTO memory VALUES (?, ?, ?)", row)
                if key.startswith(GUARD_KEY_PREFIXES):
                    self._has_guards = True
                    self._has_reserved_guards &= self._guard_reserve.save(new, new)
            except (*DATABASE_ERRORS, OSError):
                if not self._guard_reserve.save(new, self._read_intact()):
                    return False
            with self._noting:
                self._unsaved.pop(key, None)
            return True

    def _repair(self) -> None:
        """Replaces a damaged file, which stays in place until its intact values are safe in the new one."""
        if self._salvaged is None:
            return
        with contextlib.suppress(FileNotFoundError), self._draft(self._salvaged) as draft:
            advice = "Its intact entries were kept, and the rest will be fetched or chosen again."
            replace_damaged_file(self._path, draft, advice)
        if not self._path.exists():
            self._create(self._salvaged)
        self._salvaged = None

    def _create(self, values: dict[str, bytes]) -> None:
        with self._draft(values) as draft, contextlib.suppress(FileExistsError):
            system.rename_exclusively(draft, self._path)

    @contextlib.contextmanager
    def _draft(self, values: dict[str, bytes]) -> Iterator[Path]:
        """Makes a whole database under another name, so that one without a table is known to be damaged."""
        draft = self.folder / f".draft-{self._path.name}-{os.urandom(8).hex()}"
        try:
            # The file is readable only by its owner, because it lists the user's guards.
            system.create_owner_only_file(draft)
            system.give_to_owner_of(draft.parent, draft)
            with contextlib.closing(system.open_sqlite_database(draft)) as database, database:
                database.execute("PRAGMA journal_mode = OFF")
                database.execute(f"CREATE TABLE {_TABLE}")
                rows = [(key, value, _crc(key.encode(), value)) for key, value in values.items()]
                database.executemany("INSERT INTO memory VALUES (?, ?, ?)", rows)
            yield draft
        finally:
            draft.unlink(missing_ok=True)

    def _connect(self) -> sqlite3.Connection:
        self._repair()
        if not self._path.exists():
            self._create({})
        database = system.open_sqlite_database(self._path, timeout=SQLITE_BUSY_TIMEOUT_S)
        try:
            # Deleted values are overwritten, so that old onion keys do not remain in the database's free
            # pages.
            database.execute("PRAGMA secure_delete = ON")
            # By default the journal's deletion is not synced, so a power cut could undo the last commit.
            database.execute("PRAGMA synchronous = EXTRA")
            if not _has_checksums(database):
                with database:
                    database.execute("BEGIN IMMEDIATE")
                    database.execute(f"CREATE TABLE IF NOT EXISTS {_FIRST_TABLE}")
                    database.execute("ALTER TABLE memory ADD COLUMN crc INTEGER")
                    database.create_function("crc", 2, _crc)
                    database.execute("UPDATE memory SET crc = crc(CAST(key AS BLOB), value)")
        except DATABASE_ERRORS:
            database.close()
            raise
        return database


class UnchangingState(SavedState):
    """The saved state as an onlooker has it, who writes nothing and so needs no lock on the home."""

    def _repair(self) -> None:
        return

    def queue_for_saving(self, values: dict[str, bytes]) -> None:
        return

    def save_at_once(self, key: str, value: bytes) -> bool:
        return True


def _read_without_first_page(content: bytes) -> dict[str, bytes]:
    """Returns the intact rows of a damaged file. Its first page has only the schema, so a new one will do."""
    values = {}
    with contextlib.suppress(*DATABASE_ERRORS), contextlib.closing(sqlite3.connect(":memory:")) as database:
        if hasattr(database, "deserialize"):  # SQLite before 3.36 may lack it.
            database.execute(f"CREATE TABLE {_TABLE}")
            page = bytearray(database.serialize()[: database.execute("PRAGMA page_size").fetchone()[0]])
            page[28:32] = bytes(4)  # Without this count of pages, SQLite goes by the file's size.
            database.deserialize(page + content[len(page) :])
            database.text_factory = bytes
            for key, value, crc in database.execute("SELECT key, value, crc FROM memory"):
                if isinstance(key, bytes) and isinstance(value, bytes) and crc == _crc(key, value):
                    values[key.decode()] = value
    return values


def _has_checksums(database: sqlite3.Connection) -> bool:
    return len(database.execute("PRAGMA table_info(memory)").fetchall()) > 2


def _crc(key: bytes, value: bytes) -> int:
    """Returns a row's checksum.

    SQLite does not detect corruption inside a value, where one flipped bit could stop an authority from
    voting.
    """
    return zlib.crc32(value, zlib.crc32(key))
