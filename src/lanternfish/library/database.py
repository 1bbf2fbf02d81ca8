"""The SQLite database, `library.db`, that stores the user's choices. Several commands may use it at once.

Each field of `LibrarySnapshot` is a table of keys and JSON records. SQLite does not detect corruption inside
a row, nor every missing row, and a lost exclusion would publish a private file. So each record begins with
its checksum, and the `seals` table holds the sum of each table's checksums. The `documents` table holds
values that are too large to keep in memory, keyed by their SHA-256.

A damaged database is moved aside, and its intact records are copied into a new one. If exclusion rules may
have been lost, the marker file `exclusions-lost` is created, and no path is shared until the user states its
exclusions again.
"""

import contextlib
import errno
import hashlib
import json
import os
import re
import sqlite3
import threading
import zlib
from collections.abc import Collection, Iterable, Iterator
from dataclasses import fields, replace
from pathlib import Path
from typing import Any, NamedTuple, get_args

import msgspec

from lanternfish import system
from lanternfish.library.choices import COPIED_HOME_REASON, LibrarySnapshot
from lanternfish.library.conversions import PlainTables, convert, marked_as_current
from lanternfish.library.roles import is_any_role_held
from lanternfish.library.rollback import RollbackGuard, hold_published_paths, raise_revisions
from lanternfish.runtime.control_socket import is_daemon_listening
from lanternfish.runtime.damage import DATABASE_ERRORS, is_database_corruption, quarantine_damaged_file
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import FIRST_FORMAT_WITH_LIBRARY, HOME_FORMAT_VERSION, Home

DATABASE_FILE = "library.db"
LEFT_NETWORK_MESSAGE = (
    "This home has been restored from before it left its network, so it seeds nothing. Stop Lanternfish, and"
    " run `lanternfish join --leave-network` with an invitation to the network that you want, even this one."
)
EXCLUSIONS_LOST_MARKER_FILE = "exclusions-lost"
MIN_SQLITE_VERSION = 3, 24  # The first with `ON CONFLICT … DO UPDATE`.
# SQLite commits by deleting its journal file. The EXTRA setting syncs that deletion, so a power cut cannot
# undo a commit.
SQLITE_SYNC_MODE = "EXTRA"
# Seconds to wait for another process's lock on the database. This is shorter than a command's wait for the
# daemon's reply.
BUSY_TIMEOUT_S = 20
DISK_FULL_MESSAGE = "database or disk is full"  # How SQLite, and so a refusal, describes a full disk.
# SQLite gives these without a cause, for example if there is no inode for its journal, or a quota is used up.
_UNEXPLAINED_ERROR_CODES = sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_IOERR

TABLES: dict[str, type] = {table.name: get_args(table.type)[1] for table in fields(LibrarySnapshot)}
# Only the daemon stores these tables. Other commands keep their own versions in memory.
DAEMON_TABLES = "transfers", "resume_data", "schedules"
SCHEMA = [
    *(f"CREATE TABLE {table} (key TEXT PRIMARY KEY, record TEXT NOT NULL)" for table in TABLES),
    "CREATE TABLE seals (name TEXT PRIMARY KEY, seal INTEGER NOT NULL)",
    "CREATE TABLE documents (digest TEXT PRIMARY KEY, content BLOB NOT NULL)",
]


class _Damaged(sqlite3.DatabaseError):
    """Database corruption that was found by our own checks, rather than by SQLite."""


class _Contents(NamedTuple):
    """The intact records of some tables, converted to their current form."""

    records: dict[str, dict[str, Any]]
    checksums: dict[str, dict[str, int]]  # Those of the rows as they are stored, by table and key.
    whole: set[str]  # The tables that are provably complete.
    is_outdated: bool  # Whether any record is stored in an earlier form.


class Database:
    """Reads and changes the user's stored choices. A disk failure raises OSError and changes nothing."""

    def __init__(self, home: Home, *, for_daemon: bool = False, is_onlooker: bool = False) -> None:
        """An onlooker reads the daemon's tables, but is not the daemon."""
        self.home = home
        self.for_daemon = for_daemon
        self._is_daemon = for_daemon and not is_onlooker
        self.path = home.path / DATABASE_FILE
        self.choices = (
            LibrarySnapshot()
        )  # The choices as last read or committed. Any thread may read this attribute.
        self.warning: str | None = None  # A message for the user, if the database was damaged or copied.
        self._lock = threading.RLock()
        self._rollback_guard = RollbackGuard(home, self.load_document, for_daemon=for_daemon)
        # The choices as the file has them. In a restored home, they lack what `choices` has caught up with.
        self._stored = self.choices
        # The checksum of each loaded row, by table and key. None forces a full integrity check at the next
        # read.
        self._checksums: dict[str, dict[str, int]] | None = None
        self._was_read = False
        self._is_outdated = False  # Whether the file has records that had to be converted.
        self._is_writer = False  # Whether this object holds the lock of `_as_only_writer`.
        self._documents: dict[str, bytes] = {}  # The documents added by the current transaction, by digest.

    @property
    def were_exclusions_lost(self) -> bool:
        return os.path.lexists(self.home.path / EXCLUSIONS_LOST_MARKER_FILE)

    def read_snapshot(self) -> LibrarySnapshot:
        """Returns the latest choices, including changes that other commands have committed."""
        with self._lock:
            if self._prepare(create=self.for_daemon):
                with self._begin("DEFERRED"):
                    pass
            return self.choices

    @contextlib.contextmanager
    def transaction(self, *, transfers_only: bool = False) -> Iterator[LibrarySnapshot]:
        """Yields a copy of the latest choices to modify, and commits it unless the block raises.

        With `transfers_only`, a command other than the daemon changes only its in-memory state, and needs no
        disk.
        """
        with self._lock:
            if transfers_only and not self.for_daemon:
                yield (draft := self.choices.copy())
                self.choices = draft
                return
            self._prepare(create=True)
            self._documents = {}
            with self._as_only_writer(), self._begin("IMMEDIATE") as connection:
                assert self._checksums is not None
                self._catch_up(self.choices)  # A copy of this home, in the same folder, may be in use too.
                yield (draft := self.choices.copy())
                raise_revisions(self._stored, draft)
                self._rollback_guard.name_key_in(draft)
                checksums = {table: dict(sums) for table, sums in self._checksums.items()}
                if self._is_outdated:
                    checksums = _rewrite(connection, self._stored, self._tables())
                _write(connection, self._stored, draft, self._tables(), checksums, self._documents)
                connection.commit()
                self._rollback_guard.save(self.choices, draft)
            self._checksums, self._documents, self._is_outdated = checksums, {}, False
            if draft != self.choices:
                self.choices = draft
            self._stored = self.choices

    def upgrade(self) -> None:
        """Closes the home to earlier releases, and converts their records, if the disk allows."""
        is_earlier = FIRST_FORMAT_WITH_LIBRARY <= self.home.check_format() < HOME_FORMAT_VERSION
        # Whatever runs in a home of an earlier format is of that release, and would miss new exclusions.
        if is_earlier and (
            is_any_role_held(self.home) or (not self._is_daemon and is_daemon_listening(self.home))
        ):
            raise Refused(
                f"An earlier release of Lanternfish is still running in {self.home.path}. End its daemon with"
                " `lanternfish stop`, and any other command with Ctrl-C, and try again."
            )
        if is_earlier or self._is_outdated:
            with contextlib.suppress(OSError), self.transaction():
                pass

    def update_rollback_guard(self) -> None:
        """Stores what a restored home has caught up with, and guards an upgraded one, if the disk allows."""
        self.upgrade()
        if self.choices.paths or self._rollback_guard.has_stranded_removals:
            with contextlib.suppress(OSError), self.transaction():
                pass

    def has_seeded_hidden(self) -> bool:
        """Whether the home has, perhaps only after the backup from which it has been restored."""
        return self._rollback_guard.has_seeded_hidden()

    def next_network_move(self) -> int:
        """Returns a number above that of any move, even one that a restore has undone."""
        return max(self.choices.current_settings.network_move, self._rollback_guard.last_network_move()) + 1

    def require_chosen_network(self) -> None:
        """Raises Refused if a restore has put the home back on a network that it has left."""
        if not self._was_read and self._rollback_guard.last_network_move():
            self.read_snapshot()
        if self._rollback_guard.is_on_left_network:
            raise Refused(LEFT_NETWORK_MESSAGE)

    def add_document(self, content: bytes) -> str:
        """Stores a large value in the current transaction, and returns the digest that refers to it."""
        self._documents[digest := document_digest(content)] = content
        return digest

    def load_document(self, digest: str) -> bytes | None:
        """Returns a stored document by its digest, or None if it is damaged or has been deleted."""
        try:
            with self._lock, self._connect(self.path) as connection:
                return self._documents.get(digest) or _document(connection, digest)
        except DATABASE_ERRORS as error:
            raise self._as_os_error(error) from None

    def _tables(self) -> list[str]:
        return [table for table in TABLES if self.for_daemon or table not in DAEMON_TABLES]

    def _prepare(self, *, create: bool) -> bool:
        """Returns whether the database exists, after creating it if requested or needed for a migration."""
        was_made = (version := self.home.check_format()) >= FIRST_FORMAT_WITH_LIBRARY
        if create and was_made and version < HOME_FORMAT_VERSION:
            with contextlib.suppress(OSError):  # A full disk must not block a withdrawal.
                self.home.upgrade_format_for_library()
        if was_made and self._checksums is not None:
            return True
        # The database has vanished since it was last read. Do not create a new one, which would lack the
        # user's exclusions.
        if self._was_read and not (was_made or self.path.exists()):
            raise OSError(errno.ENODEV, "the home has gone. Reconnect its disk", str(self.home.path))
        # Imported here, so that downloads that need no migration start faster.
        from lanternfish.library import migration

        if not (was_made or self.path.exists()):
            if not (create or migration.needs_legacy_migration(self.home)):
                return False
            if not migration.needs_legacy_migration(self.home):
                self._rollback_guard.create_key()
            try:
                with self._new_file(*migration.read_legacy_state(self.home)) as draft:
                    system.rename_without_replacing(draft, self.path)
            except OSError:
                # If the database exists now, another command migrated first and deleted the old files, which
                # explains the error.
                if not self.path.exists():
                    raise
            system.fsync_path(self.home.path.resolve())
        if not was_made:
            # Mark the home with the new format, so that earlier releases, which would not see the exclusions,
            # refuse to use it.
            self.home.upgrade_format_for_library()
        if self.path.exists():
            migration.delete_legacy_files(self.home)
        return True

    @contextlib.contextmanager
    def _as_only_writer(self) -> Iterator[None]:
        """Holds the lock under which every commit and every salvage takes place.

        SQLite's own lock belongs to the file, which a salvage replaces, so it cannot keep the two apart.
        """
        if self._is_writer:
            yield
            return
        try:
            unlock = system.wait_for_file_lock(
                self.home.ensure_folder("run") / "library.lock", BUSY_TIMEOUT_S
            )
        except BlockingIOError:
            raise self._failure("database is locked", is_busy=True) from None
        self._is_writer = True
        try:
            yield
        finally:
            self._is_writer = False
            unlock()

    @contextlib.contextmanager
    def _begin(self, mode: str) -> Iterator[sqlite3.Connection]:
        """Begins a transaction and refreshes `choices`, first salvaging the database if it is damaged."""
        with contextlib.ExitStack() as stack:
            connection = self._begin_if_sound(mode, stack)
            if connection is None:
                with self._as_only_writer():
                    # Another command may have salvaged the database while this one waited for the lock.
                    if (connection := self._begin_if_sound(mode, stack)) is None:
                        self._salvage()
                        connection = self._begin_if_sound(mode, stack)
            if connection is None:
                raise self._failure("the database is damaged again", is_busy=False)
            try:
                yield connection
            except DATABASE_ERRORS as error:
                # Make the next transaction check the integrity of the whole file.
                self._checksums = None
                raise self._as_os_error(error) from None

    def _begin_if_sound(self, mode: str, closing: contextlib.ExitStack) -> sqlite3.Connection | None:
        with contextlib.ExitStack() as stack:
            try:
                connection = stack.enter_context(self._connect(self.path))
                connection.execute(f"BEGIN {mode}")
                if mode == "IMMEDIATE":
                    # A damaged header can make the file read-only, which SQLite says only at the first write.
                    connection.execute("DELETE FROM seals WHERE 0")
                self._refresh(connection)
            except DATABASE_ERRORS as error:
                if self._is_damage(error):
                    return None
                raise self._as_os_error(error) from None
            closing.push(stack.pop_all())
            return connection

    def _refresh(self, connection: sqlite3.Connection) -> None:
        if self._checksums is None and not _is_well_formed(connection):
            raise _Damaged("the file is damaged")
        seals = _seals(connection)
        if self._checksums and all(
            seals.get(name) == sum(one.values()) for name, one in self._checksums.items()
        ):
            return
        contents = _read_tables(connection, self._tables())
        if contents.whole != {*self._tables()}:
            raise _Damaged("a record is damaged")
        self._stored, self._checksums = replace(self.choices, **contents.records), contents.checksums
        self._is_outdated = contents.is_outdated
        self._catch_up(self._stored)
        self._was_read = True

    def _catch_up(self, known: LibrarySnapshot) -> None:
        self.choices = self._rollback_guard.caught_up(known, were_exclusions_lost=self.were_exclusions_lost)
        if len(self.choices.transfers) < len(known.transfers):
            self.warning = (
                "This home has been restored, and the transfers that you had removed since have gone again."
            )
        if any(one != known.transfers[id] for id, one in self.choices.transfers.items()):
            self.warning = (
                f"Mirrors and seeding downloads have been paused, since {COPIED_HOME_REASON}. Repeat any"
                " such exclusions, and then resume them."
            )
        if self._rollback_guard.is_on_left_network:
            self.warning = LEFT_NETWORK_MESSAGE

    @contextlib.contextmanager
    def _connect(self, path: Path) -> Iterator[sqlite3.Connection]:
        if sqlite3.sqlite_version_info < MIN_SQLITE_VERSION:
            raise Refused(
                "Lanternfish needs SQLite {}.{} or later".format(*MIN_SQLITE_VERSION)
                + f", but this Python has {sqlite3.sqlite_version}. Use another Python, or upgrade SQLite."
            )
        if not os.path.lexists(path):
            raise _Damaged("the file has gone")
        connection = system.open_sqlite_database(path, timeout=BUSY_TIMEOUT_S, isolation_level=None)
        with contextlib.closing(connection):
            connection.text_factory = bytes
            connection.execute(f"PRAGMA synchronous = {SQLITE_SYNC_MODE}")
            # Overwrite deleted records, so that removed links and paths cannot be recovered from the file's
            # free pages.
            connection.execute("PRAGMA secure_delete = ON")
            yield connection

    def _is_damage(self, error: Exception) -> bool:
        # One flipped bit in the header can make SQLite treat the file as a newer format, which it opens
        # read-only. So a read-only error on a writable file means damage.
        read_only = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_READONLY
        return is_database_corruption(error) or (read_only and os.access(self.path, os.W_OK))

    def _as_os_error(self, error: Exception) -> OSError:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if code == sqlite3.SQLITE_FULL or (code in _UNEXPLAINED_ERROR_CODES and self.home.is_disk_full()):
            return self._failure(DISK_FULL_MESSAGE, is_busy=False, number=errno.ENOSPC)
        return self._failure(str(error), is_busy=code == sqlite3.SQLITE_BUSY)

    def _failure(self, cause: str, *, is_busy: bool, number: int = errno.EIO) -> OSError:
        advice = "Try again when the other command has finished" if is_busy else "See that its disk has room"
        return OSError(number, f"{cause}, so nothing was changed. {advice}", str(self.path))

    @contextlib.contextmanager
    def _new_file(self, choices: LibrarySnapshot, documents: dict[str, bytes]) -> Iterator[Path]:
        """Builds a complete database under a temporary name, so that a crash cannot leave a partial one."""
        draft = self.home.ensure_folder() / f".draft-{os.urandom(8).hex()}"
        try:
            system.create_owner_only_file(draft)
            with self._connect(draft) as connection:
                connection.execute("BEGIN")
                for statement in SCHEMA:
                    connection.execute(statement)
                _rewrite(connection, choices, TABLES, documents)
                connection.commit()
            yield draft
        except DATABASE_ERRORS as error:
            raise self._as_os_error(error) from None
        finally:
            draft.unlink(missing_ok=True)

    def _read_intact_records(self) -> tuple[LibrarySnapshot, dict[str, bytes], set[str]]:
        """Returns the intact records and documents, and the names of the provably complete tables."""
        choices, documents, whole = LibrarySnapshot(), {}, set[str]()
        try:
            with self._connect(self.path) as connection:
                records, _, whole, _ = _read_tables(connection, TABLES)
                choices = LibrarySnapshot(**records)
                documents = {
                    one: text
                    for one in choices.referenced_document_digests()
                    if (text := _document(connection, one))
                }
        except DATABASE_ERRORS as error:
            # A temporary read error is not damage, and must not cause records to be discarded.
            if not is_database_corruption(error):
                raise self._as_os_error(error) from None
        return choices, documents, whole

    def _salvage(self) -> None:
        """Replaces a damaged database with one that holds its intact records.

        The caller is the only writer. Safe to repeat after a crash.
        """
        choices, documents, whole = self._read_intact_records()
        # Search the raw file for records that SQLite can no longer reach. Such a record may be out of
        # date, which is harmless only in the daemon's tables.
        if (lacking := {*DAEMON_TABLES} - whole) and self.path.exists():
            for table, records in _scavenge(self.path.read_bytes()).items():
                for key, record in records.items() if table in lacking else ():
                    getattr(choices, table).setdefault(key, record)
        # Only the daemon writes these tables, so its in-memory copies are the latest.
        if self.for_daemon and self._was_read:
            choices = replace(choices, **{table: getattr(self.choices, table) for table in DAEMON_TABLES})
        if not whole >= {"withheld", "paths"}:
            choices.mark_as_having_excluded()
        edition = choices.published_edition
        if (edition.link not in choices.catalogues) if edition else "editions" not in whole:
            hold_published_paths(choices)
        if "paths" not in whole:
            for key, path in choices.paths.items():
                choices.paths[key] = msgspec.structs.replace(path, doubted=True)
            self.home.write_file_atomically(
                EXCLUSIONS_LOST_MARKER_FILE, "Delete this once you have stated your exclusions again.\n"
            )
        with self._new_file(choices, documents) as draft:
            advice = (
                "Add again any transfer or catalogue that `list` and `catalogue list` no longer"
                " show. No collection was touched."
            )
            quarantine_damaged_file(self.path, advice, in_place=True)
            self.path.with_name(f"{DATABASE_FILE}-journal").unlink(missing_ok=True)
            system.rename_replacing(draft, self.path)
        system.fsync_path(self.home.path.resolve())
        self.warning = f"{self.path} was damaged, and what was sound in it has been kept. {advice}"
        self._checksums = None


def document_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def _write(
    connection: sqlite3.Connection,
    old: LibrarySnapshot,
    new: LibrarySnapshot,
    tables: Iterable[str],
    checksums: dict[str, dict[str, int]],
    documents: dict[str, bytes],
) -> None:
    """Writes the rows that differ between `old` and `new`, and updates `checksums` to match."""
    for table in tables:
        before, after = getattr(old, table), getattr(new, table)
        if before == after:
            continue
        for key in before.keys() - after.keys():
            connection.execute(f"DELETE FROM {table} WHERE key = ?", [json.dumps(key)])
            del checksums[table][key]
        for key, record in after.items():
            if record is not before.get(key):
                plain = msgspec.to_builtins(record)
                # Validate the record before storing it, because a field of the wrong type would later be
                # mistaken for corruption.
                msgspec.convert(plain, TABLES[table])
                text = json.dumps([table, key, marked_as_current(plain)])
                checksums[table][key] = zlib.crc32(text.encode())
                connection.execute(
                    f"INSERT INTO {table} VALUES (?, ?)"
                    " ON CONFLICT (key) DO UPDATE SET record = excluded.record",
                    [json.dumps(key), f"{checksums[table][key]:08x} {text}"],
                )
        connection.execute("REPLACE INTO seals VALUES (?, ?)", [table, sum(checksums[table].values())])
    if documents or (old.paths, old.editions, old.catalogues) != (new.paths, new.editions, new.catalogues):
        needed = new.referenced_document_digests()
        connection.executemany(
            "DELETE FROM documents WHERE digest = ?", zip(old.referenced_document_digests() - needed)
        )
        for digest in needed & documents.keys():
            if _document(connection, digest) is None:
                connection.execute("REPLACE INTO documents VALUES (?, ?)", [digest, documents[digest]])


def _rewrite(
    connection: sqlite3.Connection,
    choices: LibrarySnapshot,
    tables: Collection[str],
    documents: dict[str, bytes] | None = None,
) -> dict[str, dict[str, int]]:
    """Replaces every row of the tables, and returns the new checksums."""
    checksums: dict[str, dict[str, int]] = {table: {} for table in tables}
    for table in tables:
        connection.execute(f"DELETE FROM {table}")
        connection.execute("REPLACE INTO seals VALUES (?, 0)", [table])
    _write(connection, LibrarySnapshot(), choices, tables, checksums, documents or {})
    return checksums


def _is_well_formed(connection: sqlite3.Connection) -> bool:
    schema = connection.execute("SELECT sql FROM sqlite_master WHERE sql NOT NULL ORDER BY rowid").fetchall()
    expected = [(statement.encode(),) for statement in SCHEMA]
    return schema == expected and connection.execute("PRAGMA integrity_check").fetchall() == [(b"ok",)]


def _seals(connection: sqlite3.Connection) -> dict[str, object]:
    seals = dict(connection.execute("SELECT name, seal FROM seals").fetchall())
    return {table: seals.get(table.encode()) for table in TABLES}


def _read_tables(connection: sqlite3.Connection, tables: Iterable[str]) -> _Contents:
    plain: PlainTables = {table: {} for table in TABLES}
    checksums: dict[str, dict[str, int]] = {table: {} for table in tables}
    whole = set()
    for table, sums in checksums.items():
        rows = 0
        try:
            for (row,) in connection.execute(f"SELECT record FROM {table} ORDER BY rowid"):
                rows += 1
                if isinstance(row, bytes) and (found := _decode(row, table)):
                    key, plain[table][found[0]] = found
                    sums[key] = int(row[:8], 16)
            if rows == len(sums) and _seals(connection)[table] == sum(sums.values()):
                whole.add(table)
        except DATABASE_ERRORS as error:
            if not is_database_corruption(error):
                raise
    is_outdated = convert(plain)
    records = {table: _typed(plain, table) for table in checksums}
    whole = {table for table in whole if len(records[table]) == len(plain[table])}
    return _Contents(records, checksums, whole, is_outdated)


def _typed(plain: PlainTables, table: str) -> dict[str, Any]:
    """Returns a table's records, without any that has a field of the wrong type."""
    records: dict[str, Any] = {}
    for key, record in plain[table].items():
        with contextlib.suppress(msgspec.ValidationError):
            records[key] = msgspec.convert(record, TABLES[table])
    return records


def _decode(row: bytes, table: str) -> tuple[str, dict[str, Any]] | None:
    """Returns the key and record at the start of `row`, or None if they do not match their checksum."""
    with contextlib.suppress(ValueError, TypeError, RecursionError):
        (_, key, record), length = json.JSONDecoder().raw_decode(row[9:].decode("latin-1"))
        if row.startswith(b'%08x ["%s"' % (zlib.crc32(row[9 : 9 + length]), table.encode())):
            return key, dict(record)
    return None


def _scavenge(content: bytes) -> dict[str, dict[str, Any]]:
    """Finds the records of the daemon's tables by scanning the raw bytes of a damaged database file.

    Each record is assumed to lie within one 4096-byte page.
    """
    plain: PlainTables = {table: {} for table in TABLES}
    for table in DAEMON_TABLES:
        for start in re.finditer(rb'[0-9a-f]{8} \["%s"' % table.encode(), content):
            if found := _decode(content[start.start() : start.start() + 4096], table):
                plain[table].setdefault(*found)
    convert(plain)
    return {table: _typed(plain, table) for table in DAEMON_TABLES}


def _document(connection: sqlite3.Connection, digest: str) -> bytes | None:
    try:
        row = connection.execute("SELECT content FROM documents WHERE digest = ?", [digest]).fetchone()
    except DATABASE_ERRORS as error:
        if not is_database_corruption(error):
            raise
        return None
    return row[0] if row and isinstance(row[0], bytes) and document_digest(row[0]) == digest else None
