"""Stores the user's choices as rows of SQLite tables, and finds those that have been damaged.

Each field of `LibrarySnapshot` is a table of keys and JSON records. SQLite does not detect corruption inside
a row, nor every missing row, and a lost exclusion would publish a private file. So each record begins with
its checksum, and the `seals` table holds the sum of each table's checksums. That table also names the home's
stamp. The `documents` table holds values that are too large to keep in memory, keyed by their SHA-256.
"""

import contextlib
import hashlib
import json
import re
import sqlite3
import zlib
from collections.abc import Collection, Iterable
from dataclasses import fields
from typing import Any, NamedTuple, get_args

import msgspec

from lanternfish.library.changes import changed_keys
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.conversions import PlainTables, convert, marked_as_current, predates_format_6
from lanternfish.library.stamps import FIRST_STAMP, Stamp
from lanternfish.runtime.damage import DATABASE_ERRORS, is_database_corruption

DATABASE_FILE = "library.db"
TABLES: dict[str, type] = {table.name: get_args(table.type)[1] for table in fields(LibrarySnapshot)}
# Only the daemon stores these tables. Other commands keep their own versions in memory.
DAEMON_TABLES = "transfers", "resume_data", "schedules"
SCHEMA = [
    *(f"CREATE TABLE {table} (key TEXT PRIMARY KEY, record TEXT NOT NULL)" for table in TABLES),
    "CREATE TABLE seals (name TEXT PRIMARY KEY, seal INTEGER NOT NULL)",
    "CREATE TABLE documents (digest TEXT PRIMARY KEY, content BLOB NOT NULL)",
]


class Contents(NamedTuple):
    """The intact records of some tables, converted to their current form."""

    records: dict[str, dict[str, Any]]
    checksums: dict[str, dict[str, int]]  # Those of the rows as they are stored, by table and key.
    whole: set[str]  # The tables that are provably complete.
    is_outdated: bool  # Whether any record is stored in an earlier form.


def document_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def write_changes(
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
        for key in changed_keys(before, after):
            if (record := after.get(key)) is None:
                connection.execute(f"DELETE FROM {table} WHERE key = ?", [json.dumps(key)])
                del checksums[table][key]
            elif record != before.get(key):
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
            if read_document(connection, digest) is None:
                _write_document(connection, digest, documents[digest])


def _write_document(connection: sqlite3.Connection, digest: str, content: bytes) -> None:
    """Writes in place, since SQLite would make two copies in memory of a statement's parameter."""
    added = connection.execute("REPLACE INTO documents VALUES (?, zeroblob(?))", [digest, len(content)])
    assert added.lastrowid is not None
    with connection.blobopen("documents", "content", added.lastrowid) as blob:
        blob.write(content)


def rewrite_tables(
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
    write_changes(connection, LibrarySnapshot(), choices, tables, checksums, documents or {})
    return checksums


def is_well_formed(connection: sqlite3.Connection) -> bool:
    schema = connection.execute("SELECT sql FROM sqlite_master WHERE sql NOT NULL ORDER BY rowid").fetchall()
    expected = [(statement.encode(),) for statement in SCHEMA]
    return schema == expected and connection.execute("PRAGMA integrity_check").fetchall() == [(b"ok",)]


def read_seals(connection: sqlite3.Connection) -> dict[str, object]:
    seals = dict(connection.execute("SELECT name, seal FROM seals").fetchall())
    return {table: seals.get(table.encode()) for table in TABLES}


def read_tables(connection: sqlite3.Connection, tables: Iterable[str]) -> Contents:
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
            if rows == len(sums) and read_seals(connection)[table] == sum(sums.values()):
                whole.add(table)
        except DATABASE_ERRORS as error:
            if not is_database_corruption(error):
                raise
    is_outdated = convert(plain)
    records = {table: _typed(plain, table) for table in checksums}
    whole = {table for table in whole if len(records[table]) == len(plain[table])}
    return Contents(records, checksums, whole, is_outdated)


def has_subscriptions_of_format_5(connection: sqlite3.Connection) -> bool:
    rows = (_decode(row, "catalogues") for (row,) in connection.execute("SELECT record FROM catalogues"))
    return any(found and predates_format_6(found[1]) for found in rows)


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


def scavenge(content: bytes) -> dict[str, dict[str, Any]]:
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


def read_document(connection: sqlite3.Connection, digest: str) -> bytes | None:
    try:
        row = connection.execute("SELECT content FROM documents WHERE digest = ?", [digest]).fetchone()
    except DATABASE_ERRORS as error:
        if not is_database_corruption(error):
            raise
        return None
    return row[0] if row and isinstance(row[0], bytes) and document_digest(row[0]) == digest else None


def read_stamp(connection: sqlite3.Connection) -> Stamp | None:
    """Returns the stamp that the database names, or None if its row is damaged."""
    if not (row := connection.execute("SELECT seal FROM seals WHERE name = 'stamp'").fetchone()):
        return FIRST_STAMP
    stamp = Stamp.parse(row[0][9:].decode("latin-1")) if isinstance(row[0], bytes) else None
    return stamp if stamp and row[0] == _with_checksum(str(stamp)).encode() else None


def write_stamp(connection: sqlite3.Connection, stamp: Stamp) -> None:
    if stamp != FIRST_STAMP:
        connection.execute("REPLACE INTO seals VALUES ('stamp', ?)", [_with_checksum(str(stamp))])


def _with_checksum(text: str) -> str:
    return f"{zlib.crc32(text.encode()):08x} {text}"
