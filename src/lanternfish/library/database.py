"""The SQLite database, `library.db`, that stores the user's choices. Several commands may use it at once.

A damaged database is moved aside, and its intact records are copied into a new one. If exclusion rules may
have been lost, the marker file `exclusions-lost` is created, and no path is shared until the user states its
exclusions again. The places whose inventories have been lost are marked too (`lost_inventories.py`).
"""

import contextlib
import errno
import os
import sqlite3
import threading
from collections.abc import Iterator
from dataclasses import replace
from functools import cache
from pathlib import Path

import msgspec

from lanternfish import system
from lanternfish.library import rows
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.guard import CopyGuard
from lanternfish.library.home_kind import is_any_role_held
from lanternfish.library.link_documents import LinkNameAndFileHashes
from lanternfish.library.rollback import Record, take_on_restrictions
from lanternfish.library.rows import DAEMON_TABLES, DATABASE_FILE, SCHEMA, TABLES, document_digest
from lanternfish.library.stamps import FIRST_STAMP, Stamp, Standing
from lanternfish.runtime.control_socket import is_daemon_listening
from lanternfish.runtime.damage import DATABASE_ERRORS, is_database_corruption, quarantine_damaged_file
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import FIRST_FORMAT_WITH_LIBRARY, HOME_FORMAT_VERSION, Home
from lanternfish.store.hashes import HashesByPath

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


class _Damaged(sqlite3.DatabaseError):
    """Database corruption that was found by our own checks, rather than by SQLite."""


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
        self.warning: str | None = None  # A message for the user, if the database was damaged.
        self._lock = threading.RLock()
        self.guard = CopyGuard(home)
        self.is_unconfirmed = False  # Whether the home is a copy that awaits its owner. Any thread may ask.
        self._restamp: Standing | None = None  # What the current transaction has asked `restamp` for.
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
            with self._as_only_writer():
                self._adopt_if_copied()
                with self._committing() as draft:
                    yield draft

    def with_daemon_tables(self) -> "Database":
        """Returns a view of this database in which any command can change the daemon's transfers."""
        return self if self.for_daemon else Database(self.home, for_daemon=True, is_onlooker=True)

    def restamp(self, standing: Standing | None = None) -> None:
        """Has the current transaction count as a change of choices, even if it changes no table."""
        self._restamp = standing or self.guard.standing

    def open(self) -> None:
        """Upgrades an earlier home, and adopts a copied one, as far as the disk allows."""
        is_earlier = self._has_earlier_format()
        # Whatever runs in a home of an earlier format is of that release, and would miss new exclusions.
        if is_earlier and self._is_in_use() and self._has_earlier_format():
            raise Refused(
                f"An earlier release of Lanternfish is still running in {self.home.path}. End its daemon with"
                " `lanternfish stop`, and any other command with Ctrl-C, and try again."
            )
        with contextlib.suppress(OSError, Refused):
            if not self.path.exists():
                return
            self.read_snapshot()
            is_unstamped = self.guard.is_copy or self.guard.stamp == FIRST_STAMP
            # A daemon also renews the record, since the home may have been moved.
            if is_earlier or is_unstamped or self._is_outdated or self._is_daemon:
                with self.transaction():
                    self.restamp()
            if self._is_daemon:
                self.guard.note_start_of_daemon()
            self.renew_record()

    def renew_record(self) -> None:
        """Writes the record beside the home, if a crash or a failing disk has left it behind."""
        if self.guard.is_record_behind:
            with self._lock, self._as_only_writer(), self._begin("DEFERRED") as connection:
                self.guard.renew_record(self._with_daemon_transfers(self.choices, connection))

    def _has_earlier_format(self) -> bool:
        return FIRST_FORMAT_WITH_LIBRARY <= self.home.check_format() < HOME_FORMAT_VERSION

    def _is_in_use(self) -> bool:
        return is_any_role_held(self.home) or (not self._is_daemon and is_daemon_listening(self.home))

    def _adopt_if_copied(self) -> None:
        if not self._was_read:
            self.read_snapshot()
        if self.guard.is_copy:
            # The daemon's tables catch up too, whichever command comes first.
            whole = self.with_daemon_tables()
            whole._is_writer = True
            with whole._committing():
                pass

    @contextlib.contextmanager
    def _committing(self) -> Iterator[LibrarySnapshot]:
        self._documents, self._restamp = {}, None
        with self._begin("IMMEDIATE") as connection:
            assert self._checksums is not None
            yield (draft := self.choices.copy())
            stamp = self._adopt(draft) if self.guard.is_copy else None
            if draft.editions:
                self._note_takedown(draft)
            checksums = {table: dict(sums) for table, sums in self._checksums.items()}
            if self._is_outdated:
                checksums = rows.rewrite_tables(connection, self.choices, self._tables())
            rows.write_changes(connection, self.choices, draft, self._tables(), checksums, self._documents)
            # This comes after the writes, so that SQLite's journal has first claim on a nearly full disk.
            if stamp := stamp or self._stamp_for(draft, connection):
                rows.write_stamp(connection, stamp)
            connection.commit()
        if stamp:
            self.guard.finish_commit(stamp)
        self._checksums, self._documents, self._is_outdated = checksums, {}, False
        self._publish(draft if draft != self.choices else self.choices)

    def _note_takedown(self, draft: LibrarySnapshot) -> None:
        # Imported here, so that commands that use no catalogue start faster.
        from lanternfish.library import takedown

        # It may read a document for each collection, and connecting takes far longer than reading one.
        with contextlib.ExitStack() as stack:
            connect = cache(lambda: stack.enter_context(self._connect(self.path)))
            takedown.note(
                lambda digest: self._documents.get(digest) or rows.read_document(connect(), digest),
                self.choices,
                draft,
            )

    def _publish(self, choices: LibrarySnapshot) -> None:
        """Shows other threads the choices, which they never see as confirmed too soon or too long."""
        is_unconfirmed = self.guard.standing != "confirmed"
        self.is_unconfirmed |= is_unconfirmed
        self.choices, self.is_unconfirmed = choices, is_unconfirmed

    def _adopt(self, draft: LibrarySnapshot) -> Stamp:
        if not self.for_daemon:
            raise self._failure("the home has just been replaced", is_busy=True)
        changed_at = int(self.path.stat().st_mtime)
        return self.guard.adopt(draft, changed_at, were_exclusions_lost=self.were_exclusions_lost)

    def _stamp_for(self, draft: LibrarySnapshot, connection: sqlite3.Connection) -> Stamp | None:
        """Returns the stamp to commit with a draft, or None if no choice has changed."""
        # Progress is saved often, and is no choice.
        tables = {*self._tables()} - {"resume_data"}
        if not (self._restamp or any(getattr(draft, name) != getattr(self.choices, name) for name in tables)):
            return None
        return self.guard.prepare_commit(
            self._with_daemon_transfers(draft, connection), self._restamp or self.guard.standing
        )

    def _with_daemon_transfers(
        self, choices: LibrarySnapshot, connection: sqlite3.Connection
    ) -> LibrarySnapshot:
        if self.for_daemon:
            return choices
        (whole := choices.copy()).transfers.clear()
        whole.transfers.update(rows.read_tables(connection, ["transfers"]).records["transfers"])
        return whole

    def add_document(self, content: bytes) -> str:
        """Stores a large value in the current transaction, and returns the digest that refers to it."""
        self._documents[digest := document_digest(content)] = content
        return digest

    def load_document(self, digest: str) -> bytes | None:
        """Returns a stored document by its digest, or None if it is damaged or has been deleted."""
        try:
            with self._lock, self._connect(self.path) as connection:
                return self._documents.get(digest) or rows.read_document(connection, digest)
        except DATABASE_ERRORS as error:
            raise self._as_os_error(error) from None

    def load_link_document(self, digest: str) -> LinkNameAndFileHashes | None:
        content = self.load_document(digest)
        return msgspec.msgpack.decode(content, type=LinkNameAndFileHashes) if content else None

    def file_hashes_of_link(self, digest: str) -> HashesByPath:
        """Returns the hashes, size and date of each file of an issued link, unless they are damaged."""
        return document[1] if (document := self.load_link_document(digest)) else {}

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
                with self._as_only_writer():
                    if not self.path.exists():
                        self.guard.begin_new_home()
            try:
                with self._new_file(*migration.read_legacy_state(self.home), FIRST_STAMP) as draft:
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
        if self._checksums is None and not rows.is_well_formed(connection):
            raise _Damaged("the file is damaged")
        if not (stamp := rows.read_stamp(connection)):
            raise _Damaged("the stamp's name is damaged")
        seals, choices = rows.read_seals(connection), self.choices
        checksums, is_outdated = self._checksums, self._is_outdated
        if not checksums or any(seals.get(name) != sum(one.values()) for name, one in checksums.items()):
            records, checksums, whole, is_outdated = rows.read_tables(connection, self._tables())
            if whole != {*self._tables()}:
                raise _Damaged("a record is damaged")
            choices = replace(choices, **records)
            # In format 4, opening a lasting link subscribed to its catalogue. Format 5 kept no sign of that.
            if stamp.is_of_format_4 or (
                is_outdated and stamp.serial and rows.has_subscriptions_of_format_5(connection)
            ):
                (everything := self._with_daemon_transfers(choices, connection)).doubt_subscriptions()
                choices.catalogues.update(everything.catalogues)
                is_outdated = True
        self.guard.examine(
            stamp, self._with_daemon_transfers(choices, connection) if stamp == FIRST_STAMP else choices
        )
        self._checksums, self._is_outdated, self._was_read = checksums, is_outdated, True
        self._publish(choices)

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
    def _new_file(
        self, choices: LibrarySnapshot, documents: dict[str, bytes], stamp: Stamp
    ) -> Iterator[Path]:
        """Builds a complete database under a temporary name, so that a crash cannot leave a partial one."""
        draft = self.home.ensure_folder() / f".draft-{os.urandom(8).hex()}"
        try:
            self.home.create_file(draft)
            with self._connect(draft) as connection:
                connection.execute("BEGIN")
                for statement in SCHEMA:
                    connection.execute(statement)
                rows.rewrite_tables(connection, choices, TABLES, documents)
                rows.write_stamp(connection, stamp)
                connection.commit()
            yield draft
        except DATABASE_ERRORS as error:
            raise self._as_os_error(error) from None
        finally:
            draft.unlink(missing_ok=True)

    def _read_intact_records(self) -> tuple[LibrarySnapshot, dict[str, bytes], set[str], Stamp | None]:
        """Returns the intact records, documents and stamp, and the names of the provably complete tables."""
        choices, documents, whole, stamp = LibrarySnapshot(), {}, set[str](), None
        try:
            with self._connect(self.path) as connection:
                records, _, whole, _ = rows.read_tables(connection, TABLES)
                choices = LibrarySnapshot(**records)
                documents = {
                    one: text
                    for one in choices.referenced_document_digests()
                    if (text := rows.read_document(connection, one))
                }
                stamp = rows.read_stamp(connection)
        except DATABASE_ERRORS as error:
            # A temporary read error is not damage, and must not cause records to be discarded.
            if not is_database_corruption(error):
                raise self._as_os_error(error) from None
        return choices, documents, whole, stamp

    def _salvage(self) -> None:
        """Replaces a damaged database with one that holds its intact records.

        The caller is the only writer. Safe to repeat after a crash.
        """
        choices, documents, whole, stamp = self._read_intact_records()
        if not stamp or stamp == FIRST_STAMP:
            stamp = self.guard.stamp_after_damage()
        # Search the raw file for records that SQLite can no longer reach. Such a record may be out of
        # date, which is harmless only in the daemon's tables.
        if (lacking := {*DAEMON_TABLES} - whole) and self.path.exists():
            for table, records in rows.scavenge(self.path.read_bytes()).items():
                for key, record in records.items() if table in lacking else ():
                    getattr(choices, table).setdefault(key, record)
        # Only the daemon writes these tables, so its in-memory copies are the latest.
        if self.for_daemon and self._was_read:
            choices = replace(choices, **{table: getattr(self.choices, table) for table in DAEMON_TABLES})
        if not whole >= {"withheld", "paths"}:
            choices.mark_as_having_excluded()
        edition = choices.published_edition
        if (edition.link not in choices.catalogues) if edition else "editions" not in whole:
            _hold_published_paths(choices)
        if "paths" not in whole:
            records_beside = self.guard.records(choices)
            self._mark_lost_inventories(choices, records_beside)
            for key, path in choices.paths.items():
                choices.paths[key] = msgspec.structs.replace(path, doubted=not path.is_only_checked())
            self.home.write_file_atomically(
                EXCLUSIONS_LOST_MARKER_FILE, "Delete this once you have stated your exclusions again.\n"
            )
            take_on_restrictions(choices, records_beside, doubted=True)
        with self._new_file(choices, documents, stamp) as draft:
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

    def _mark_lost_inventories(self, salvaged: LibrarySnapshot, beside: list[Record]) -> None:
        from lanternfish.library import lost_inventories  # Downloads start faster without it.

        keys = lost_inventories.keys_with_traces(self.home, salvaged)
        keys.update(*(record.restrictions for record in beside))
        if self.path.exists():
            keys |= lost_inventories.keys_in_damaged_database(self.path.read_bytes())
        lost_inventories.mark_as_lost(self.home, keys - salvaged.paths.keys())


class Rehearsal(Database):
    """A view of a database whose transactions change only its own snapshot, for a preview."""

    def __init__(self, database: Database) -> None:
        database.read_snapshot()
        vars(self).update(vars(database), _documents={})

    def read_snapshot(self) -> LibrarySnapshot:
        return self.choices

    @contextlib.contextmanager
    def transaction(self, *, transfers_only: bool = False) -> Iterator[LibrarySnapshot]:
        yield (draft := self.choices.copy())
        self.choices = draft

    def with_daemon_tables(self) -> Database:
        return self


def _hold_published_paths(choices: LibrarySnapshot) -> None:
    """Holds the links that overlap a published path, after damage has lost the record of a newer edition."""
    listed = {one.root for one in choices.paths.values() if any(link.listed for link in one.links)}
    for key, path in [*choices.paths.items()]:
        if path.root and not listed.isdisjoint([path.root, *choices.related_paths(path.root)]):
            choices.paths[key] = msgspec.structs.replace(path, copy_hold="found")
