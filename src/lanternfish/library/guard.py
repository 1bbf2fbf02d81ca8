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
from lanternfish.runtime.home import Home


class CopyGuard:
    """Follows the stamp of one database. Call its methods only while that database is locked."""

    def __init__(self, home: Home) -> None:
        self._home = home
        self.stamp = FIRST_STAMP  # The one that the database names.
        self.is_copy = False  # Whether the home is a copy that has yet to be adopted.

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
        self.stamp, self.is_copy = stamp, not (is_original or list_stamps(self._home).get(stamp))

    def stamp_after_damage(self) -> Stamp:
        """Returns the stamp for a database that has lost its own. Damage changes no home's standing."""
        own = [stamp for stamp, is_own in list_stamps(self._home).items() if is_own]
        return max(own, key=lambda one: (one.standing != "confirmed", one.changed_at), default=FIRST_STAMP)

    def records(self, choices: LibrarySnapshot) -> list[rollback.Record]:
        return rollback.RecordFiles(self._home).load() + earlier_homes.converted_records(self._home, choices)

    def adopt(self, draft: LibrarySnapshot, changed_at: int, *, were_exclusions_lost: bool) -> Stamp:
        """Adds to a copy's choices what they have missed, and returns the stamp to commit with them."""
        home, records = self._home, self.records(draft)
        has_successor = earlier_homes.has_had_a_successor(home)
        is_vouched_for = not has_successor and any(one.epoch == self.stamp.epoch for one in records)
        # An adoption that was cut short may have left a stamp, but not a confirmed one.
        may_be_upgrade = (
            self.stamp == FIRST_STAMP
            and all(one.standing != "confirmed" for one in list_stamps(home))
            and earlier_homes.may_be_original(home, draft)
        )
        rollback.take_on_restrictions(draft, records, doubted=were_exclusions_lost)
        rollback.pause_what_has_ended(draft, records)
        if has_successor and not records:
            draft.mark_as_having_excluded()
        if not (is_vouched_for or may_be_upgrade) and (draft.paths or has_successor):
            rollback.hold_all_seeding(draft)
        if not kind_of_home(home) and any(one.is_hidden for one in records):
            record_kind_of_home(home, "hidden")
        has_left = any(rollback.has_left_network(home, one.network) for one in records)
        standing: Standing = "adrift" if has_left or self.stamp.standing == "adrift" else "unconfirmed"
        last = self.stamp._replace(changed_at=self.stamp.changed_at or changed_at)
        return self._record(draft, last.successor(standing, in_new_epoch=not is_vouched_for))

    def prepare_commit(self, choices: LibrarySnapshot, standing: Standing) -> Stamp:
        """Returns the stamp to commit with changed choices, which include the daemon's transfers."""
        is_first = self.stamp == FIRST_STAMP
        try:
            if is_first:
                # Without this, a crash before the commit would leave a database that seems to be a backup.
                self.begin_new_home()
            return self._record(choices, self.stamp.successor(standing, in_new_epoch=is_first))
        except OSError:
            if standing != self.stamp.standing:
                raise
            return self.stamp  # A full disk must not block a withdrawal.

    def finish_commit(self, stamp: Stamp) -> None:
        self.stamp, self.is_copy = stamp, False
        if stamp != FIRST_STAMP:
            self._delete_unused_stamps()
            earlier_homes.delete_earlier_files(self._home)

    def _delete_unused_stamps(self) -> None:
        """Deletes the stamps that the database does not name, except those that reveal a copy."""
        delete_stamps_except(
            self._home, lambda one: one == self.stamp or (self.is_copy and one.standing == "confirmed")
        )

    def _record(self, choices: LibrarySnapshot, stamp: Stamp) -> Stamp:
        """Saves the record ahead of the commit, so that no crash leaves it behind, and creates the stamp."""
        self._delete_unused_stamps()  # Each failed commit leaves one, which would keep a full disk full.
        home, files = self._home, rollback.RecordFiles(self._home)
        record = rollback.record_of(home, choices, is_adrift=stamp.standing == "adrift")
        record = replace(record, epoch=stamp.epoch)
        # A home that has never seeded leaves nothing beside itself.
        is_needed = record.restrictions or record.seeded or kind_of_home(home) or files.has_kept_one()
        if is_needed and not files.save(record, is_copy=self.is_copy):
            stamp = stamp.successor(stamp.standing, in_new_epoch=True)
        create_stamp(home, stamp)
        return stamp
