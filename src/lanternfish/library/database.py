"""`library.db`, the one place where choices are kept. All the commands in a home may use it at once.

Each table of `Choices` is a table of keys and JSON records. SQLite does not notice damage inside a row, nor
every row that goes missing, and a lost exclusion would publish a private file. So each record begins with its
checksum, and `seals` holds the sum of each table's checksums. `documents` holds what is too large to keep in
memory, under its SHA-256.

A damaged file is set aside, and what is sound in it is kept. If rules may have been lost with it, the file
`exclusions-lost` says so, and no path is shared until its owner states its exclusions again.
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
from collections.abc import Iterable, Iterator
from dataclasses import fields, replace
from pathlib import Path
from typing import Any, get_args

import msgspec

from lanternfish import system
from lanternfish.library.choices import LATEST, Choices, Withheld
from lanternfish.runtime.damage import DATABASE_ERRORS, is_damage, set_aside
from lanternfish.runtime.home import FORMAT, Home

NAME = "library.db"
EXCLUSIONS_LOST = "exclusions-lost"
SYNCHRONOUS = "EXTRA"  # a commit is the removal of the journal, which a power cut must not undo
BUSY_TIMEOUT = 20  # less than a command waits for the daemon's answer

TABLES: dict[str, type] = {table.name: get_args(table.type)[1] for table in fields(Choices)}
DAEMON_TABLES = "transfers", "resume_data", "schedules"  # other commands keep their own, in memory
SCHEMA = [
    *(f"CREATE TABLE {table} (key TEXT PRIMARY KEY, record TEXT NOT NULL)" for table in TABLES),
    "CREATE TABLE seals (name TEXT PRIMARY KEY, seal INTEGER NOT NULL)",
    "CREATE TABLE documents (digest TEXT PRIMARY KEY, content BLOB NOT NULL)",
]


class _Damaged(sqlite3.DatabaseError):
    """Damage that SQLite itself has not noticed."""


class Database:
    """Reads and changes a home's choices. Trouble with the disk raises OSError, and changes nothing."""

    def __init__(self, home: Home, *, for_daemon: bool = False) -> None:
        self.home = home
        self.for_daemon = for_daemon
        self.path = home.path / NAME
        self.choices = Choices()  # as last read or committed. Any thread may look at it
        self.warning: str | None = None  # of damage that this process has found
        self._lock = threading.RLock()
        self._checksums: dict[str, dict[str, int]] | None = None  # of the rows behind `choices`
        self._was_read = False
        self._documents: dict[str, bytes] = {}  # that the current transaction has added

    @property
    def exclusions_lost(self) -> bool:
        return os.path.lexists(self.home.path / EXCLUSIONS_LOST)

    def read(self) -> Choices:
        """The latest choices, with any that another command has made."""
        with self._lock:
            if self._prepare(create=self.for_daemon):
                with self._begin("DEFERRED"):
                    pass
            return self.choices

    @contextlib.contextmanager
    def transaction(self, *, transfers_only: bool = False) -> Iterator[Choices]:
        """Yields a copy of the latest choices to be changed, and commits it unless the block raises.

        A command other than the daemon needs no disk for a change that is to `transfers_only`.
        """
        with self._lock:
            if transfers_only and not self.for_daemon:
                yield (draft := self.choices.copy())
                self.choices = draft
                return
            self._prepare(create=True)
            self._documents = {}
            with self._begin("IMMEDIATE") as connection:
                assert self._checksums is not None
                yield (draft := self.choices.copy())
                checksums = {table: dict(sums) for table, sums in self._checksums.items()}
                _write(connection, self.choices, draft, self._tables(), checksums, self._documents)
                connection.commit()
            self._checksums, self._documents = checksums, {}
            if draft != self.choices:
                self.choices = draft

    def add_document(self, content: bytes) -> str:
        """Inside a transaction: returns the digest by which a record can refer to the content."""
        self._documents[digest := digest_of(content)] = content
        return digest

    def document(self, digest: str) -> bytes | None:
        """A document's content, or None if it is damaged or no longer needed."""
        try:
            with self._lock, self._connect(self.path) as connection:
                return self._documents.get(digest) or _document(connection, digest)
        except DATABASE_ERRORS as error:
            raise self._trouble(error) from None

    def _tables(self) -> list[str]:
        return [table for table in TABLES if self.for_daemon or table not in DAEMON_TABLES]

    def _prepare(self, *, create: bool) -> bool:
        """Returns whether there is a database, having made one if it is wanted or there is any to migrate."""
        was_made = self.home.check_format() == FORMAT
        if was_made and self._checksums is not None:
            return True
        if self._was_read and not (was_made or self.path.exists()):  # a new one would lack the exclusions
            raise OSError(errno.ENODEV, "the home has gone. Reconnect its disk", str(self.home.path))
        from lanternfish.library import migration  # not above, where every download would wait for it

        if not (was_made or self.path.exists()):
            if not (create or migration.is_needed(self.home)):
                return False
            try:
                with self._new_file(*migration.read(self.home)) as draft:
                    system.rename(draft, self.path)
            except OSError:
                if not self.path.exists():  # or else another command got there first, and has cleared up
                    raise
            system.sync(self.home.path.resolve())
        if not was_made:
            self.home.require_format()  # an earlier release would not see the exclusions
        if self.path.exists():
            migration.clear_up(self.home)
        return True

    @contextlib.contextmanager
    def _begin(self, mode: str) -> Iterator[sqlite3.Connection]:
        """Begins a transaction, in which `choices` is up to date."""
        for salvaged in False, True:
            with contextlib.ExitStack() as stack:
                try:
                    connection = stack.enter_context(self._connect(self.path))
                    connection.execute(f"BEGIN {mode}")
                    self._refresh(connection)
                except DATABASE_ERRORS as error:
                    if salvaged or not self._is_damage(error):
                        raise self._trouble(error) from None
                else:
                    try:
                        yield connection
                    except DATABASE_ERRORS as error:
                        self._checksums = None  # so that the next call examines the whole file
                        raise self._trouble(error) from None
                    return
            self._salvage()

    def _refresh(self, connection: sqlite3.Connection) -> None:
        if self._checksums is None and not _is_well_formed(connection):
            raise _Damaged("the file is damaged")
        seals = _seals(connection)
        if self._checksums and all(
            seals.get(name) == sum(one.values()) for name, one in self._checksums.items()
        ):
            return
        tables, checksums = {}, {}
        for table in self._tables():
            tables[table], checksums[table], sound = _read_table(connection, table)
            if not sound:
                raise _Damaged("a record is damaged")
        self.choices, self._checksums = replace(self.choices, **tables), checksums
        self._was_read = True

    @contextlib.contextmanager
    def _connect(self, path: Path) -> Iterator[sqlite3.Connection]:
        if not os.path.lexists(path):
            raise _Damaged("the file has gone")
        connection = system.open_database(path, timeout=BUSY_TIMEOUT, isolation_level=None)
        with contextlib.closing(connection):
            connection.text_factory = bytes
            connection.execute(f"PRAGMA synchronous = {SYNCHRONOUS}")
            connection.execute("PRAGMA secure_delete = ON")  # what is forgotten must not linger in free pages
            yield connection

    def _is_damage(self, error: Exception) -> bool:
        # One flipped bit in the header makes SQLite take the file for a later format, which it only reads.
        read_only = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_READONLY
        return is_damage(error) or (read_only and os.access(self.path, os.W_OK))

    def _trouble(self, error: Exception) -> OSError:
        busy = getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_BUSY
        advice = "Try again when the other command has finished" if busy else "See that its disk has room"
        return OSError(errno.EIO, f"{error}, so nothing was changed. {advice}", str(self.path))

    @contextlib.contextmanager
    def _new_file(self, choices: Choices, documents: dict[str, bytes]) -> Iterator[Path]:
        """A whole database under another name, so that a crash cannot leave half of one in its place."""
        draft = self.home.folder() / f".draft-{os.urandom(8).hex()}"
        try:
            system.create_private(draft)
            with self._connect(draft) as connection:
                connection.execute("BEGIN")
                for statement in SCHEMA:
                    connection.execute(statement)
                connection.executemany("INSERT INTO seals VALUES (?, 0)", zip(TABLES))
                _write(connection, Choices(), choices, TABLES, {table: {} for table in TABLES}, documents)
                connection.commit()
            yield draft
        except DATABASE_ERRORS as error:
            raise self._trouble(error) from None
        finally:
            draft.unlink(missing_ok=True)

    def _read_what_is_sound(self) -> tuple[Choices, dict[str, bytes], set[str]]:
        """Returns the sound records and documents, and the names of the tables that are provably whole."""
        choices, documents, whole = Choices(), {}, set()
        try:
            with self._connect(self.path) as connection:
                for table in TABLES:
                    records, _, sound = _read_table(connection, table)
                    getattr(choices, table).update(records)
                    whole |= {table} if sound else set()
                documents = {one: text for one in choices.documents() if (text := _document(connection, one))}
        except DATABASE_ERRORS as error:
            if not is_damage(error):  # what cannot be read just now must not be given up
                raise self._trouble(error) from None
        return choices, documents, whole

    def _salvage(self) -> None:
        """Puts a new database in the damaged one's place. If this is interrupted, it is done again."""
        with self.home.exclusive("salvage"):
            choices, documents, whole = self._read_what_is_sound()
            # A record that no table leads to may be out of date, which is no harm in these tables only.
            for table in (table for table in DAEMON_TABLES if table not in whole and self.path.exists()):
                for key, record in _scavenge(self.path.read_bytes(), table):
                    getattr(choices, table).setdefault(key, record)
            if self.for_daemon and self._was_read:  # nobody else writes these, so ours are the latest
                choices = replace(choices, **{table: getattr(self.choices, table) for table in DAEMON_TABLES})
            if "withheld" not in whole and choices.exclusions:  # A missing document is reported as damage.
                choices.withheld[LATEST] = Withheld("lost")
            if "paths" not in whole:
                for key, path in choices.paths.items():
                    choices.paths[key] = msgspec.structs.replace(path, doubted=True)
                self.home.write(EXCLUSIONS_LOST, "Delete this once you have stated your exclusions again.\n")
            with self._new_file(choices, documents) as draft:
                advice = "Ask again for whatever `list` and `catalogue list` now lack. No file was touched."
                set_aside(self.path, advice, in_place=True)
                self.path.with_name(f"{NAME}-journal").unlink(missing_ok=True)
                system.replace(draft, self.path)
            system.sync(self.home.path.resolve())
        self.warning = f"{self.path} was damaged, and what was sound in it has been kept. {advice}"
        self._checksums = None


def digest_of(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def _write(
    connection: sqlite3.Connection,
    old: Choices,
    new: Choices,
    tables: Iterable[str],
    checksums: dict[str, dict[str, int]],
    documents: dict[str, bytes],
) -> None:
    """Writes the difference between two values, and brings `checksums` up to date."""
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
                msgspec.convert(plain, TABLES[table])  # a field of the wrong type would later pass for damage
                text = json.dumps([table, key, plain])
                checksums[table][key] = zlib.crc32(text.encode())
                connection.execute(
                    f"INSERT INTO {table} VALUES (?, ?) ON CONFLICT DO UPDATE SET record = excluded.record",
                    [json.dumps(key), f"{checksums[table][key]:08x} {text}"],
                )
        connection.execute("REPLACE INTO seals VALUES (?, ?)", [table, sum(checksums[table].values())])
    if documents or (old.paths, old.editions, old.catalogues) != (new.paths, new.editions, new.catalogues):
        needed = new.documents()
        connection.executemany("DELETE FROM documents WHERE digest = ?", zip(old.documents() - needed))
        for digest in needed & documents.keys():
            if _document(connection, digest) is None:
                connection.execute("REPLACE INTO documents VALUES (?, ?)", [digest, documents[digest]])


def _is_well_formed(connection: sqlite3.Connection) -> bool:
    schema = connection.execute("SELECT sql FROM sqlite_master WHERE sql NOT NULL ORDER BY rowid").fetchall()
    expected = [(statement.encode(),) for statement in SCHEMA]
    return schema == expected and connection.execute("PRAGMA integrity_check").fetchall() == [(b"ok",)]


def _seals(connection: sqlite3.Connection) -> dict[str, object]:
    seals = dict(connection.execute("SELECT name, seal FROM seals").fetchall())
    return {table: seals.get(table.encode()) for table in TABLES}


def _read_table(connection: sqlite3.Connection, table: str) -> tuple[dict[str, Any], dict[str, int], bool]:
    """A table's sound records, their checksums, and whether those are provably all of them."""
    records, checksums, rows = {}, {}, 0
    try:
        for (row,) in connection.execute(f"SELECT record FROM {table} ORDER BY rowid"):
            rows += 1
            if isinstance(row, bytes) and (found := _decode(row, table)):
                key, records[found[0]] = found
                checksums[key] = int(row[:8], 16)
        return (
            records,
            checksums,
            rows == len(records) and _seals(connection)[table] == sum(checksums.values()),
        )
    except DATABASE_ERRORS as error:
        if not is_damage(error):
            raise
        return records, checksums, False


def _decode(row: bytes, table: str) -> tuple[str, Any] | None:
    """The key and record at the start of `row`, if they match their checksum."""
    with contextlib.suppress(ValueError, TypeError, RecursionError, msgspec.ValidationError):
        (_, key, record), length = json.JSONDecoder().raw_decode(row[9:].decode("latin-1"))
        if row.startswith(b'%08x ["%s"' % (zlib.crc32(row[9 : 9 + length]), table.encode())):
            return key, msgspec.convert(record, TABLES[table])
    return None


def _scavenge(content: bytes, table: str) -> Iterator[tuple[str, Any]]:
    """Finds a table's records in the bytes of a file that SQLite cannot follow. Each lies within a page."""
    starts = (found.start() for found in re.finditer(rb'[0-9a-f]{8} \["%s"' % table.encode(), content))
    return filter(None, (_decode(content[start : start + 4096], table) for start in starts))


def _document(connection: sqlite3.Connection, digest: str) -> bytes | None:
    try:
        row = connection.execute("SELECT content FROM documents WHERE digest = ?", [digest]).fetchone()
    except DATABASE_ERRORS as error:
        if not is_damage(error):
            raise
        return None
    return row[0] if row and isinstance(row[0], bytes) and digest_of(row[0]) == digest else None
