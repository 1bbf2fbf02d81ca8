"""Finds and opens the logs of a home's fixity checks, and says when the next check is due."""

import contextlib
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.archive.fixity_log import FIXITY_COPIES_NAME as FIXITY_COPIES_NAME
from lanternfish.archive.fixity_log import FIXITY_LOG_NAME as FIXITY_LOG_NAME
from lanternfish.archive.fixity_log import MAX_ORDER_DIGITS, FixityLog
from lanternfish.host import Host, PathQueue, SilentDiskError
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.library import Library
from lanternfish.library.records import hashed_record_key
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.store import (
    LOCAL_DISK,
)

FIXITY_ORDER_NAME = "fixity.order"
FIXITY_LOG_ENTRY_PREFIX = b'{"event": '  # Every entry begins with these bytes.
# A scheduled check that could not finish is repeated after at least this long, and this many times as long
# as it took.
MIN_RETRY_PAUSE_S = 60
RETRY_PAUSE_FACTOR = 10

FixityLogEntry = dict[str, Any]  # One line of the fixity log, which is a JSON object.


def open_fixity_log(home: Home, options: FixityCheckOptions) -> FixityLog:
    path = Path(options.log) if options.log else home.ensure_folder() / FIXITY_LOG_NAME
    if (
        options.log
        and path.is_file()
        and LOCAL_DISK.read(LOCAL_DISK.resolve(path), 0, len(FIXITY_LOG_ENTRY_PREFIX))
        not in (b"", FIXITY_LOG_ENTRY_PREFIX)
    ):
        raise Refused(f"{shown(path)} exists and is not a log of checks. Name another file with --log.")
    system.ensure_owner_only_file(path)
    path.touch()  # Fail now if the log cannot be written, and not after hours of reading.
    return FixityLog(path)


def logs_read_by_daemon(home: Home, choices: LibrarySnapshot) -> list[Path]:
    others = {one.options.log for one in choices.schedules.values() if one.options.log}
    return [home.path / FIXITY_LOG_NAME, home.path / FIXITY_COPIES_NAME, *map(Path, sorted(others))]


def logs_of_home(library: Library) -> list[Path]:
    """Returns the logs that the daemon reads. Some are named in its schedules, which only it has loaded."""
    if library.database.for_daemon:
        return logs_read_by_daemon(library.home, library.database.choices)
    # Loading the schedules takes as long as there are collections, so a command's checks share the answer.
    if library.logs_of_daemon is None:
        choices = library.database.choices
        with contextlib.suppress(OSError, Refused):
            if library.database.path.exists():
                choices = library.database.with_daemon_tables().read_snapshot()
        library.logs_of_daemon = logs_read_by_daemon(library.home, choices)
    return library.logs_of_daemon


async def answering_logs(host: Host, logs: Iterable[Path]) -> list[Path]:
    """Leaves out the logs whose disks hang."""
    answering = []
    for log in logs:
        with contextlib.suppress(SilentDiskError):
            await host.await_job_unless_silent(PathQueue("log", log), FixityLog(log).last_order)
            answering.append(log)
    return answering


def last_entry_order(logs: Iterable[Path]) -> int:
    return max((FixityLog(log).last_order() for log in logs), default=0)


def next_entry_order(home: Home, last_logged: int) -> int:
    """Returns a number above that of every entry that this home has written, to whichever log.

    The home's counter may have been restored or left unwritten, so the clock and the logs count too.
    """
    order = max(int(datetime.now(UTC).timestamp() * 1000), last_logged + 1)
    with contextlib.suppress(OSError, ValueError):
        # A longer number is damage. Its successor might also be passed over when the logs are searched.
        if len(counter := (home.path / FIXITY_ORDER_NAME).read_bytes()) < MAX_ORDER_DIGITS:
            order = max(order, int(counter) + 1)
    with contextlib.suppress(OSError, Refused):
        home.write_file_atomically(FIXITY_ORDER_NAME, str(order))
    return order


class CheckLogWriter:
    """Numbers the entries of one check, and writes them to its log. This blocks."""

    def __init__(self, library: Library, options: FixityCheckOptions, logs: Sequence[Path]) -> None:
        self._library = library
        self._log, self._is_elsewhere = open_fixity_log(library.home, options), bool(options.log)
        self._last_order = last_entry_order(logs or logs_of_home(library))

    def write(
        self, event: str, path: Path, subject: dict[str, str], fields: dict[str, Any]
    ) -> FixityLogEntry:
        library, home = self._library, self._library.home
        own_logs = home.path / FIXITY_COPIES_NAME, home.path / FIXITY_LOG_NAME
        if moves := library.database.choices.current_settings.moves.get(
            hashed_record_key(subject.get("root", path))
        ):
            fields = fields | {"moves": moves}
        with library.locks_by_log[self._log.path]:
            last_order = max(self._last_order, last_entry_order([self._log.path, *own_logs]))
            with library.fixity_log_lock:
                order = next_entry_order(home, last_order)
            time = datetime.now(UTC).isoformat(timespec="seconds")
            entry = {"event": event, "time": time, "path": str(path), "order": order} | subject | fields
            self._log.append_entry(entry)
            # The daemon may never read another log. And a damaged line voids all passes until one follows it.
            for own in map(FixityLog, own_logs):
                # A full home must not stop a check that has another log.
                with library.locks_by_log[own.path], contextlib.suppress(OSError):
                    if (self._is_elsewhere and own.path.name == FIXITY_COPIES_NAME) or own.ends_with_damage():
                        own.append_entry(entry)
        return entry


def fixity_check_passed(last: FixityLogEntry) -> bool:
    return last["event"] != "failed" and last.get("intact") is not False


def next_check_due_time(last_check: str | None, every: float, unix_time: float) -> float:
    """Returns the Unix time at which the next scheduled check is due, or 0 if there has been no check.

    The time is computed from the log, so a restart neither skips a check nor runs one early. A date that
    cannot be read counts as no check.
    """
    try:
        return due_time_after(datetime.fromisoformat(last_check or "").timestamp(), every, unix_time)
    except (ValueError, OverflowError, OSError):
        return 0


def due_time_after(checked_at: float, every: float, unix_time: float) -> float:
    """A check that is dated in the future was made under a wrong clock, so the next one is due now."""
    return checked_at + every if checked_at <= unix_time else 0


def pause_before_retry(last_pause: float, took: float, every: float) -> float:
    """Returns the wait after a check that could not finish. It doubles, so a lasting fault costs little."""
    return min(every, max(MIN_RETRY_PAUSE_S, 2 * last_pause, RETRY_PAUSE_FACTOR * took))
