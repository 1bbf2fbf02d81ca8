"""The catalogues that a home knows, each with the newest pointer it has ever seen.

That memory is all that stands between a reader and an old edition passed off as new. So it is durable before
it is acted on, and only moves forwards, even when several commands use it at once. Every call blocks.
"""

import contextlib
import errno
import sqlite3
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.pointer import CatalogueUri, Pointer
from lanternfish.host import ignore
from lanternfish.store import LOCAL, Disk
from lanternfish.wire import Malformed

_SCHEMA = """CREATE TABLE IF NOT EXISTS catalogues
    (key BLOB PRIMARY KEY, seen INTEGER NOT NULL, pointer BLOB NOT NULL, held INTEGER, document BLOB)"""
# Those asked for of which no edition has arrived. A link has a checksum, which a bare key lacks.
_AWAITED_SCHEMA = "CREATE TABLE IF NOT EXISTS awaited (link TEXT PRIMARY KEY)"


@dataclass(frozen=True, slots=True)
class Subscription:
    uri: CatalogueUri
    newest: Pointer
    version: int | None  # of the edition that is held, which may be older than the newest
    catalogue: Catalogue | None

    @property
    def up_to_date(self) -> bool:
        return self.version == self.newest.version


class Subscriptions:
    def __init__(self, folder: Path, disk: Disk = LOCAL, on_write: Callable[[], object] = ignore) -> None:
        self.disk = disk
        self._path = folder / "catalogues.db"
        self._on_write = on_write

    def links(self) -> list[CatalogueUri]:
        with self._transaction() as database:
            rows = database.execute("SELECT key, pointer FROM catalogues")
            # Decoding checks the signature, so a damaged key cannot pass for another catalogue.
            return [CatalogueUri(Pointer.decode(CatalogueUri(key), pointer).key) for key, pointer in rows]

    def versions(self) -> list[tuple[bytes, int, int | None]]:
        """Quick to ask for, and different whenever anything else would be."""
        with self._transaction() as database:
            return database.execute("SELECT key, seen, held FROM catalogues").fetchall()

    def awaited(self) -> list[CatalogueUri]:
        with self._transaction() as database:
            return [CatalogueUri.parse(str(link)) for (link,) in database.execute("SELECT link FROM awaited")]

    def expect(self, uri: CatalogueUri) -> None:
        """Counts it as awaited, until an edition is held or it is dropped."""
        with self._transaction() as database:
            database.execute(
                "INSERT OR IGNORE INTO awaited SELECT ?"
                " WHERE NOT EXISTS (SELECT 1 FROM catalogues WHERE key = ? AND held IS NOT NULL)",
                [str(uri), uri.key],
            )

    def get(self, uri: CatalogueUri) -> Subscription | None:
        with self._transaction() as database:
            query = "SELECT pointer, held, document FROM catalogues WHERE key = ?"
            if not (row := database.execute(query, [uri.key]).fetchone()):
                return None
            pointer, held, document = row
            return Subscription(
                uri, Pointer.decode(uri, pointer), held, document and Catalogue.decode(document)
            )

    def see(self, pointer: Pointer) -> None:
        with self._transaction() as database:
            database.execute(
                "INSERT INTO catalogues (key, seen, pointer) VALUES (?, ?, ?) ON CONFLICT (key)"
                " DO UPDATE SET seen = excluded.seen, pointer = excluded.pointer WHERE excluded.seen > seen",
                [pointer.key, pointer.version, pointer.encode()],
            )

    def hold(self, pointer: Pointer, catalogue: Catalogue) -> None:
        with self._transaction() as database:
            database.execute(
                "UPDATE catalogues SET held = ?, document = ? WHERE key = ? AND coalesce(held, -1) < ?",
                [pointer.version, catalogue.encode(), pointer.key, pointer.version],
            )
            database.execute("PRAGMA secure_delete = ON")
            database.execute("DELETE FROM awaited WHERE link = ?", [str(CatalogueUri(pointer.key))])

    def drop(self, uri: CatalogueUri) -> None:
        with self._transaction() as database:
            database.execute("PRAGMA secure_delete = ON")
            database.execute("DELETE FROM catalogues WHERE key = ?", [uri.key])
            database.execute("DELETE FROM awaited WHERE link = ?", [str(uri)])

    @contextlib.contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            with contextlib.closing(self.disk.connect(self._path)) as database:
                database.execute(_SCHEMA)
                database.execute(_AWAITED_SCHEMA)
                yield database
                changed = database.in_transaction
                database.commit()
        except (sqlite3.DatabaseError, Malformed, ValueError, TypeError) as error:
            # Starting afresh would let an old edition pass for new, so that is left to the owner.
            advice = "If that lasts, restore this file, or delete it and follow each catalogue again"
            raise OSError(errno.EIO, f"{error}. {advice}", str(self._path)) from error
        if changed:
            self.disk.sync(self._path.parent)
            self._on_write()
