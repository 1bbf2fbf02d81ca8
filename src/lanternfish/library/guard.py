"""Decides whether a home is a copy, and keeps its stamp and its record in step with its database.

The rule: a copied or restored home contacts nobody, and changes no collection, until its owner confirms it.

The first transaction in a copy adopts it. That takes on what the copy has missed (`rollback.py`), and gives
it a stamp of its own (`stamps.py`) whose standing is not `confirmed`. Every method here blocks.
"""

import contextlib

from msgspec.structs import replace

from lanternfish.library import earlier_homes, rollback
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.home_kind import kind_of_home, record_kind_of_home
from lanternfish.library.stamps import (
    FIRST_STAMP,
    Stamp,
    Standing,
    create_stamp,
    delete_stamps_except,
    list_stamps,
)
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import VOLUNTEER_FILE_NAME, Home

TRUST_FILE = "exclusions.trusted"  # Has the epoch for which a record has vouched after a restore.
# Marks a home that is too old to show whether it is a backup, or whose record may have missed changes. Its
# confirmation holds its links, unless its owner says that it is up to date.
UNPROVEN_FILE = "exclusions.unproven"


class CopyGuard:
    """Follows the stamp of one database. Call its methods only while that database is locked."""

    def __init__(self, home: Home) -> None:
        self._home = home
        self.stamp = FIRST_STAMP  # The one that the database names.
        self.is_copy = False  # Whether the home is a copy that has yet to be adopted.
        self.is_record_behind = False  # Whether `renew_record` has anything to do.
        self._is_record_saved = False  # Whether the record has the change that is being committed.
        self._has_visitors = False
        self._files: rollback.RecordFiles | None = None  # As of the last attempt to save the record.

    @property
    def standing(self) -> Standing:
        return "unconfirmed" if self.is_copy else self.stamp.standing

    def begin_new_home(self) -> None:
        """Stamps a home that is about to get its first database, and makes the key that its backups need."""
        create_stamp(self._home, FIRST_STAMP)
        with contextlib.suppress(OSError, Refused):
            rollback.RecordFiles(self._home).ensure_key()

    def examine(self, stamp: Stamp, choices: LibrarySnapshot) -> None:
        """Finds out whether the database that names this stamp has been copied."""
        if stamp == self.stamp != FIRST_STAMP and not self.is_copy:
            return
        # Another command may be stamping an earlier home just now, so the stamp is looked for last.
        is_earlier = stamp == FIRST_STAMP and not list_stamps(self._home)
        is_original = is_earlier and earlier_homes.is_original(self._home, choices)
        is_original = bool(is_original or list_stamps(self._home).get(stamp))
        serial = (files := rollback.RecordFiles(self._home)).serial(stamp.serial)
        if is_original and files.has_moved():  # A copy's earlier place may be on a disk that hangs.
            with contextlib.suppress(OSError):
                is_original = not files.is_ahead_elsewhere(stamp.serial)
        # A service that cannot write the record now could not before the restore, so it may lack anything.
        was_misled = self._has_trusted_a_record(stamp) and not files.can_be_written()
        was_misled &= not (files.folder and files.has_moved())  # A move says nothing of the earlier place.
        self.stamp, self.is_copy = stamp, not is_original or serial > stamp.serial or was_misled
        # Such a home could record no withdrawal, so it waits like a copy, and serves nothing.
        self.is_copy |= files.is_out_of_reach()
        # Merely looking at a home that has been set aside must not take the record from its place.
        self.is_record_behind = (
            serial < stamp.serial
            and self._needs_record(files)
            and files.can_be_written()
            and not files.has_moved()
        )

    def _has_trusted_a_record(self, stamp: Stamp) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return (self._home.path / TRUST_FILE).read_bytes() == stamp.epoch.encode()
        return False

    def note_visitors(self) -> None:
        """Has a gateway keep a record even if it seeds nothing. This needs no lock, and never blocks."""
        self._has_visitors = self.is_record_behind = True

    def note_start_of_daemon(self) -> None:
        """Call this once the home is adopted. Its daemon has then shown whether it runs in a sandbox."""
        self._home.delete_file(TRUST_FILE)

    def stamp_after_damage(self) -> Stamp:
        """Returns the stamp for a database that has lost its own. Damage changes no home's standing."""
        own = [stamp for stamp, is_own in list_stamps(self._home).items() if is_own]
        return max(
            own,
            key=lambda one: (one.standing != "confirmed", one.serial, one.changed_at),
            default=FIRST_STAMP,
        )

    def records(self, choices: LibrarySnapshot) -> list[rollback.Record]:
        return rollback.RecordFiles(self._home).load() + earlier_homes.converted_records(self._home, choices)

    def adopt(self, draft: LibrarySnapshot, changed_at: int, *, were_exclusions_lost: bool) -> Stamp:
        """Adds to a copy's choices what they have missed, and returns the stamp to commit with them."""
        home, records = self._home, self.records(draft)
        has_successor = earlier_homes.has_had_a_successor(home)
        files = rollback.RecordFiles(home)
        serial = max(self.stamp.serial, files.serial(self.stamp.serial))
        is_vouched_for = (
            not has_successor
            and files.can_be_written()
            and any(one.epoch == self.stamp.epoch for one in records)
        )
        if is_vouched_for:
            home.write_file_atomically(TRUST_FILE, self.stamp.epoch)
        # An adoption that was cut short may have left a stamp, but not a confirmed one.
        may_be_upgrade = (
            self.stamp == FIRST_STAMP
            and all(one.standing != "confirmed" for one in list_stamps(home))
            and earlier_homes.may_be_original(home, draft)
        )
        is_unwitnessed = is_vouched_for and not any(
            one.epoch == self.stamp.epoch and one.is_witnessed for one in records
        )
        if (may_be_upgrade or is_unwitnessed) and not (home.path / UNPROVEN_FILE).exists():
            home.write_file_atomically(UNPROVEN_FILE, "")
        self._mark_later_inventories(draft, records)
        rollback.take_on_restrictions(draft, records, doubted=were_exclusions_lost)
        rollback.pause_what_has_ended(draft, records)
        if has_successor and not records:
            draft.mark_as_having_excluded()
        if not (is_vouched_for or may_be_upgrade) and (draft.paths or has_successor):
            rollback.hold_all_seeding(home, draft)
        if any(one.is_hidden and (one.seeded is not None or not kind_of_home(home)) for one in records):
            record_kind_of_home(home, "hidden")
            home.delete_file("seeds-public")
        has_left = any(rollback.has_left_network(home, one.network) for one in records)
        standing: Standing = "adrift" if has_left or self.stamp.standing == "adrift" else "unconfirmed"
        last = self.stamp._replace(changed_at=self.stamp.changed_at or changed_at, serial=serial)
        return self._record(draft, last.successor(standing, in_new_epoch=not is_vouched_for))

    def _mark_later_inventories(self, backup: LibrarySnapshot, records: list[rollback.Record]) -> None:
        """Marks the places that were first shared or checked after a backup, if anything shows them."""
        from lanternfish.library import lost_inventories  # Downloads start faster without it.

        keys = lost_inventories.keys_with_traces(self._home, backup)
        keys.update(*(record.restrictions for record in records))
        known = lost_inventories.keys_outside_database(self._home).union(backup.paths)
        lost_inventories.mark_as_lost(self._home, keys - known)

    def prepare_commit(self, choices: LibrarySnapshot, standing: Standing) -> Stamp:
        """Returns the stamp to commit with changed choices, which include the daemon's transfers."""
        if is_first := self.stamp == FIRST_STAMP:
            # Without this, a crash before the commit would leave a database that seems to be a backup.
            self.begin_new_home()
        return self._record(choices, self.stamp.successor(standing, in_new_epoch=is_first))

    def finish_commit(self, stamp: Stamp) -> None:
        self.stamp, self.is_copy = stamp, False
        self._mark_record()
        self._delete_unused_stamps()
        earlier_homes.delete_earlier_files(self._home)

    def renew_record(self, choices: LibrarySnapshot) -> None:
        """Tries again to record the committed choices, which include the daemon's transfers."""
        if self.is_record_behind and not self.is_copy:
            with contextlib.suppress(Refused):  # There is no change to refuse.
                self._save_record(choices, self.stamp)
            self._mark_record()

    def _delete_unused_stamps(self) -> None:
        """Deletes the stamps that the database does not name, except those that reveal a copy."""
        delete_stamps_except(
            self._home, lambda one: one == self.stamp or (self.is_copy and one.standing == "confirmed")
        )

    def _record(self, choices: LibrarySnapshot, stamp: Stamp) -> Stamp:
        """Saves the record ahead of the commit, so that no crash leaves it behind, and creates the stamp."""
        if self.standing != "confirmed":  # Its owner may have stopped volunteering since the backup.
            self._home.delete_file(VOLUNTEER_FILE_NAME)
        self._delete_unused_stamps()  # Each failed commit leaves one, which would keep a full disk full.
        if not self._save_record(choices, stamp):
            stamp = stamp.successor(stamp.standing, in_new_epoch=True)
        create_stamp(self._home, stamp)
        return stamp

    def _needs_record(self, files: rollback.RecordFiles) -> bool:
        """A home that has never seeded, nor been a gateway, leaves nothing beside itself."""
        return self._has_visitors or bool(kind_of_home(self._home)) or files.has_kept_one()

    def _save_record(self, choices: LibrarySnapshot, stamp: Stamp) -> bool:
        """Returns False if an outdated record may still vouch for the stamp's epoch."""
        self._files = files = rollback.RecordFiles(self._home, self._files)
        record = rollback.record_of(self._home, choices, is_adrift=stamp.standing == "adrift")
        self._is_record_saved = False
        self.is_record_behind = bool(record.restrictions or record.seeded or self._needs_record(files))
        if not self.is_record_behind:
            return True
        self._is_record_saved = files.save(replace(record, epoch=stamp.epoch), is_copy=self.is_copy)
        if self._is_record_saved or files.retire():
            return True
        files.refuse_if_still_vouching(is_copy=self.is_copy)
        return False

    def _mark_record(self) -> None:
        if self.is_record_behind:
            with contextlib.suppress(OSError):
                files = rollback.RecordFiles(self._home)
                if self._is_record_saved:
                    files.mark_as_committed(self.stamp.serial)
                self.is_record_behind = not self._is_record_saved and files.can_be_written()
