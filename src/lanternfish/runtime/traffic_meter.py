"""Counts the bytes sent and received in each calendar month (UTC), for users who have a data cap.

Where there is a limit, the total is also copied to the saved state, so that damage to either file does not
renew it, and goes to reserved room while the disk is full.
"""

import calendar
import contextlib
import logging
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.runtime.damage import DATABASE_ERRORS, is_database_corruption, quarantine_damaged_file
from lanternfish.runtime.driver import EventLoopDriver
from lanternfish.runtime.home import Home
from lanternfish.runtime.reserve import DiskReserve
from lanternfish.runtime.units import format_size

log = logging.getLogger(__name__)

QUOTA_CHECK_INTERVAL_S = 0.5
MIN_QUOTA_CHECK_INTERVAL_S = 0.005  # Checks come up to this often as the limit draws near.
# The traffic count is saved this often, so a crash loses at most this many seconds of it.
TRAFFIC_COUNT_SAVE_INTERVAL_S = 10
# It is saved sooner once the unsaved bytes are this fraction of what is left of the limit. Otherwise commands
# that are killed could each use all that is left. The same fraction of what this
# process has already saved applies too, so that what many crashes lose stays a fraction of the total.
MAX_UNSAVED_FRACTION = 0.01
# A gateway stops this much short of its limit, and spends the rest on hearing of takedowns.
RESERVE_FRACTION, MAX_RESERVE_BYTES = 0.1, 5_000_000_000
SAVED_TRAFFIC_KEY = "traffic"
_MONTH_SIZE = 4

# SQLite does not notice a flipped bit in a number. A trigger therefore keeps each total's complement.
_SCHEMA = """
    CREATE TABLE IF NOT EXISTS usage (month INTEGER PRIMARY KEY, bytes INTEGER);
    CREATE TABLE IF NOT EXISTS complements (month INTEGER PRIMARY KEY, bytes INTEGER);
    CREATE TRIGGER IF NOT EXISTS complement AFTER UPDATE ON usage
        BEGIN REPLACE INTO complements VALUES (NEW.month, ~NEW.bytes); END;
"""


class TrafficMeter:
    """Tracks this month's traffic against an optional limit, and says when the limit is reached."""

    def __init__(
        self,
        driver: EventLoopDriver,
        home: Home,
        role: str,
        limit: int | None,
        on_change: Callable[[float], object],
    ) -> None:
        """`on_change` is called whenever `spent` changes, but not if `spent` is already true at the start."""
        self.limit = limit
        self.keeps_reserve: Callable[[], bool] = bool
        self.is_in_reserve = False  # Whether `spent` is true only because of the reserve.
        self._driver = driver
        self._on_change = on_change
        self._path = home.ensure_folder() / f"{role}-usage.db"
        self._reserve = DiskReserve(self._path)
        now = driver.now()
        self._month = self._month_at(now)
        # This month's bytes in the database, including those of the home's earlier nodes.
        copied = max(self._copied_total(), _total_in(self._reserve.load(), self._month))
        self._recorded = self._record(self._month, 0, copied)[0] or max(
            _read(self._path, self._month) or 0, copied
        )
        self._counted = 0  # The bytes of this process that are already included in `_recorded`.
        self._checked = now, 0  # The time of the last check, and the bytes of this process until then.
        self._saving = self._has_save_failed = False
        self._save_at = now + TRAFFIC_COUNT_SAVE_INTERVAL_S
        self.spent = limit is not None and self.bytes_used_this_month >= limit
        self._timer = driver.host.timer(self._check, now + QUOTA_CHECK_INTERVAL_S)

    @property
    def bytes_used_this_month(self) -> int:
        return self._recorded + self._uncounted()

    @property
    def bytes_sent(self) -> int:
        """The bytes sent by this process alone, since it started."""
        return self._driver.udp.sent_bytes

    @property
    def bytes_received(self) -> int:
        return self._driver.udp.received_bytes

    def quota_renews_in_s(self, now: float) -> float:
        year, month = divmod(self._month + 1, 12)
        return calendar.timegm((year, month + 1, 1, 0, 0, 0)) - self._driver.host.unix_time(now)

    def quota_wait_status(self, now: float) -> dict[str, Any] | None:
        """Returns the status to show once the monthly limit is reached, or None until then."""
        if not self.spent:
            return None
        cause = f"all of this month's {format_size(self.limit or 0)} is used; --monthly-limit raises it"
        cause = f"nearly {cause}" if self.is_in_reserve else cause
        return {"stage": "monthly limit", "cause": cause, "retry_s": round(self.quota_renews_in_s(now))}

    def close(self) -> None:
        """Saves the traffic count. Call this after the event loop has ended."""
        self._record(self._month, self._uncounted(), self.bytes_used_this_month)

    def _record(self, month: int, size: int, at_least: int) -> tuple[int | None, bool]:
        """Adds `size` bytes to the database, or else to the reserve. The total is the larger of the two.

        Returns the new total, or None if neither took the bytes, and whether the database did.
        """
        at_least = max(at_least, _total_in(self._reserve.load(), month) + size)
        if (total := _add(self._path, month, size, at_least)) is not None:
            if self.limit is not None:
                self._reserve.make_room(len(_copy_of(month, total)))
            return total, True
        before = max(_total_in(self._reserve.load(), month), _read(self._path, month) or 0)
        total = max(before + size, at_least)
        return total if self._reserve.save(_copy_of(month, total)) else None, False

    def _copied_total(self) -> int:
        return _total_in(self._driver.host.load_saved_value(SAVED_TRAFFIC_KEY) or b"", self._month)

    def _uncounted(self) -> int:
        return self.bytes_sent + self.bytes_received - self._counted

    def _month_at(self, now: float) -> int:
        date = time.gmtime(self._driver.host.unix_time(now))
        return 12 * date.tm_year + date.tm_mon - 1

    def _check(self, now: float) -> None:
        self._timer.set(now + self._next_check_in_s(now))
        if not self._saving:
            if (month := self._month_at(now)) != self._month:
                self._counted += self._uncounted()
                self._month, self._recorded, self._save_at = month, 0, now
            if now >= self._save_at or self._has_much_unsaved():
                self._save(now)
        self.set_limit(self.limit, now)

    def set_limit(self, limit: int | None, now: float) -> None:
        if limit != self.limit:
            self._timer.set_no_later_than(now + QUOTA_CHECK_INTERVAL_S)
        self.limit = limit
        used = self.bytes_used_this_month
        spent = limit is not None and used >= limit - self._reserved_bytes()
        is_in_reserve = spent and used < (limit or 0)
        if (spent, is_in_reserve) != (self.spent, self.is_in_reserve):
            self.spent, self.is_in_reserve = spent, is_in_reserve
            self._on_change(now)

    def _reserved_bytes(self) -> float:
        return (
            min(RESERVE_FRACTION * self.limit, MAX_RESERVE_BYTES)
            if self.limit and self.keeps_reserve()
            else 0
        )

    def _next_check_in_s(self, now: float) -> float:
        """Returns the time in which half of what is left would be used, at the rate since the last check."""
        (then, before), self._checked = self._checked, (now, total := self.bytes_sent + self.bytes_received)
        if self.limit is None:  # Nothing is due before the next save.
            return max(QUOTA_CHECK_INTERVAL_S, self._save_at - now)
        left = self.limit - self.bytes_used_this_month - (0 if self.spent else self._reserved_bytes())
        if total <= before or left <= 0:
            return QUOTA_CHECK_INTERVAL_S
        half_s = left / 2 * (now - then) / (total - before)
        return min(QUOTA_CHECK_INTERVAL_S, max(MIN_QUOTA_CHECK_INTERVAL_S, half_s))

    def _has_much_unsaved(self) -> bool:
        if self.limit is None or (self.spent and not self.is_in_reserve) or self._has_save_failed:
            return False
        left = self.limit - self.bytes_used_this_month
        return self._uncounted() > MAX_UNSAVED_FRACTION * min(left, self._counted)

    def _save(self, now: float) -> None:
        def add_and_read() -> tuple[bool, bool, int | None]:
            total, is_in_database = self._record(month, size, at_least)
            return total is not None, is_in_database, total or _read(self._path, month)

        def saved(outcome: tuple[bool, bool, int | None], now: float) -> None:
            added, is_in_database, total = outcome
            self._saving, self._has_save_failed = False, not is_in_database
            if not added:
                self._counted -= size
                self._recorded -= size
            # A total never falls within a month, unless a damaged file was set aside.
            self._recorded = max(self._recorded, total or 0)
            if self.limit is not None and self.bytes_used_this_month > self._copied_total():
                self._driver.host.save_value(SAVED_TRAFFIC_KEY, _copy_of(month, self.bytes_used_this_month))

        month, size, at_least = self._month, self._uncounted(), self.bytes_used_this_month
        self._counted += size
        self._recorded += size
        self._saving, self._save_at = True, now + TRAFFIC_COUNT_SAVE_INTERVAL_S
        self._driver.host.run("memory", add_and_read, saved)


def _copy_of(month: int, total: int) -> bytes:
    return month.to_bytes(_MONTH_SIZE) + total.to_bytes(8)


def _total_in(copy: bytes, month: int) -> int:
    return int.from_bytes(copy[_MONTH_SIZE:]) if int.from_bytes(copy[:_MONTH_SIZE]) == month else 0


def _read(path: Path, month: int) -> int | None:
    """Returns a month's saved total, if there is one. This works even if the file cannot be written."""
    # Errors are left to `_add`, which meets them too, and reports them.
    with contextlib.suppress(*DATABASE_ERRORS, OSError, TypeError, ValueError):
        if path.exists():
            with contextlib.closing(system.open_sqlite_database(path)) as database:
                return int(
                    database.execute("SELECT bytes FROM usage WHERE month = ?", (month,)).fetchone()[0]
                )
    return None


def _add(path: Path, month: int, size: int, at_least: int = 0) -> int | None:
    """Adds `size` bytes to a month's saved total. Returns the new total, or None if the disk failed.

    `at_least` is the total that the caller knows of, which a file that was lost or damaged may be below.
    """
    try:
        system.ensure_owner_only_file(path)
        with contextlib.closing(system.open_sqlite_database(path)) as database, database:
            database.executescript(f"BEGIN IMMEDIATE; {_SCHEMA}")
            query = (
                "SELECT 1 FROM usage JOIN complements USING (month) WHERE ~usage.bytes != complements.bytes"
            )
            if database.execute(query).fetchone():
                raise ValueError("a total does not match its complement")
            database.execute("INSERT OR IGNORE INTO usage VALUES (?, 0)", (month,))
            database.execute(
                "UPDATE usage SET bytes = MAX(bytes + ?, ?) WHERE month = ?", (size, at_least, month)
            )
            return int(database.execute("SELECT bytes FROM usage WHERE month = ?", (month,)).fetchone()[0])
    except (*DATABASE_ERRORS, OSError, TypeError, ValueError) as error:
        if not is_database_corruption(error):
            log.warning("Cannot record this month's traffic in %s: %s.", path, error)
        else:
            with contextlib.suppress(OSError):
                quarantine_damaged_file(path, "If there is a monthly limit, the count goes on from a copy.")
        return None
