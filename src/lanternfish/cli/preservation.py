"""The `verify` and `bag` commands, which check collections for damage and export them as BagIt bags."""

import contextlib
import gc
import os
import time
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
from click.core import ParameterSource

from lanternfish.cli import full_disk
from lanternfish.cli.named_paths import WatchedPath
from lanternfish.cli.options import DURATION_PARAM_TYPE, CommonOptions, common, limits, moved
from lanternfish.cli.output import (
    EventPrinter,
    describe_partial_copy,
    describe_size,
    print_event_json,
    print_json,
    print_notice,
    print_result,
)
from lanternfish.cli.process import error_for_early_stop
from lanternfish.cli.work import connect_to_running_daemon, session
from lanternfish.daemon.remote import DaemonClient, DaemonSilentError
from lanternfish.host import Event
from lanternfish.runtime import Refused
from lanternfish.runtime.errors import is_due_to_full_disk
from lanternfish.runtime.units import format_duration

if TYPE_CHECKING:
    from lanternfish.archive.fixity_log import FixityLog
    from lanternfish.client.limits import Limits
    from lanternfish.daemon.local import HomeNode
    from lanternfish.library.requests import FixityCheckOptions, Moves

MAX_NAMES_SHOWN = 10  # The most file names printed for each kind of problem. The fixity log lists them all.
# Sleep for at most this many seconds at a time, because a sleep does not count time during which the machine
# is suspended.
MAX_SLEEP_S = 60
# A check that has met a full disk is repeated after this many times its duration, unless it is due sooner.
FULL_DISK_PAUSE_FACTOR = 10
# Each waiting repair holds a manifest or a connection to the daemon. Beyond this, the oldest is awaited.
MAX_REPAIRS_PUT_OFF = 16
CHANGE_DESCRIPTIONS = {
    "corrupted": "corrupted, unless you have edited it and kept its size and date",
    "edited": "edited",
    "missing": "missing",
}


@click.command()
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, type=WatchedPath(path_type=Path))
@click.option(
    "--repair/--no-repair",
    default=True,
    help="Repair corruption in downloads and print a plan for the rest (the default), or only report.",
)
@click.option(
    "--only",
    metavar="PATTERN",
    multiple=True,
    help="Plan to restore these files, even if they were edited or removed. Repeatable.",
)
@click.option(
    "--confirm", metavar="CODE", multiple=True, help="Apply the plan that has this code. Repeatable."
)
@click.option(
    "--every", type=DURATION_PARAM_TYPE, help="Check each path this often, such as 30d, until stopped."
)
@click.option("--unschedule", is_flag=True, help="Have the daemon stop checking these paths.")
@click.option(
    "--patience",
    type=DURATION_PARAM_TYPE,
    default="10m",
    help="Give up a repair that is stuck for this long.",
)
@click.option("--accept", is_flag=True, help="Record your own edits as correct. Repairs nothing.")
@click.option(
    "--log", type=WatchedPath(dir_okay=False, path_type=Path), help="Instead of the home's fixity.log."
)
@moved
@common
@limits
def verify(
    common: CommonOptions,
    paths: tuple[Path, ...],
    repair: bool,
    only: tuple[str, ...],
    confirm: tuple[str, ...],
    every: float | None,
    unschedule: bool,
    patience: float,
    accept: bool,
    log: Path | None,
    moved: "Moves",
    limits: "Limits",
) -> None:
    """Check collections for damage, and repair them.

    Each PATH is a download or something that you share. Every byte is read, and the result is logged.
    Corruption in a download is repaired at once. Any other repair is a plan that you confirm.
    """
    from msgspec.structs import asdict

    from lanternfish.library.requests import FixityCheckOptions, ScheduleFixityChecks

    if accept and every:
        raise click.UsageError("--accept applies to a single check, and cannot be used with --every")
    if (only or confirm) and (every or accept or unschedule or not repair):
        raise click.UsageError(
            "--only and --confirm apply to a single repair, and cannot be used with --every, --unschedule,"
            " --accept or --no-repair"
        )
    options = FixityCheckOptions(
        repair=repair,
        only=_with_typed_paths(only, paths),
        confirm=confirm,
        accept=accept,
        patience=patience,
        log=os.path.abspath(log) if log else None,
    )
    places = [os.path.abspath(path) for path in paths]
    if moved:
        from lanternfish.library.library import Library
        from lanternfish.library.moves import declare_moves

        declare_moves(Library(common.home).database, moved)
    if unschedule:
        DaemonClient(common.home).send_request(ScheduleFixityChecks(paths=places, every=0))
        return
    _refuse_first_check_inside_moved_download(common, paths)
    record = (full_disk.waits_for_room(_open_log) if every else _open_log)(common, options)
    checker = _FixityCheckRunner(common, options, limits, is_periodic=bool(every))
    if every and checker.daemon:
        checker.daemon.send_request(ScheduleFixityChecks(paths=places, every=every, **asdict(options)))
        if common.json:
            print_json({"event": "scheduled", "paths": places, "every_s": every})
        else:
            print_notice(
                f"The daemon checks these every {format_duration(every)}, until `verify --unschedule PATH`."
            )
    elif every:
        checker.check_periodically(places, every, record.last_check_times())
    elif unsound := checker.count_unsound(places):
        raise Refused(f"{unsound} of {len(places)} did not pass the check. The details are in {record.path}.")


def _refuse_first_check_inside_moved_download(common: CommonOptions, paths: Sequence[Path]) -> None:
    """Keeps a download's rot from being recorded, if the shell came into it through a symbolic link."""
    from lanternfish.archive.downloads import moved_download_entered_as
    from lanternfish.library.inventories import load_inventory
    from lanternfish.library.library import Library
    from lanternfish.manifest import shown
    from lanternfish.store import StoreError

    for typed in paths:
        path = Path(os.path.abspath(typed))
        with contextlib.suppress(OSError, StoreError):  # The check itself reports these.
            if not (download := moved_download_entered_as(typed)):
                continue
            database = Library(common.home).database
            known = load_inventory(database, database.choices, os.path.realpath(path), str(path)).inventory
            if not (known and known.is_checked):
                raise Refused(
                    f"{shown(path)} belongs to a download that has been moved, so nothing was checked. To"
                    f" check that download against its link, name {shown(download.path)}"
                )


def _open_log(common: CommonOptions, options: "FixityCheckOptions") -> "FixityLog":
    from lanternfish.client.check_logs import open_fixity_log

    common.home.write_format_version()
    return open_fixity_log(common.home, options)


class _FixityCheckRunner:
    """Runs fixity checks, in the daemon if one is running, and prints their progress and results."""

    def __init__(
        self, common: CommonOptions, options: "FixityCheckOptions", limits: "Limits", *, is_periodic: bool
    ) -> None:
        self.daemon = connect_to_running_daemon(common, needs_network=False)
        self._common = common
        self._options = options
        self._limits = limits
        self._is_periodic = is_periodic
        self._printer = print_event_json if common.json else EventPrinter()
        self._output = full_disk.PatientOutput(self._print)
        self._print_event = self._output if is_periodic else self._print
        self._passed = self._is_unfinished = False
        self._plan: dict[str, Any] | None = None

    def check_periodically(self, paths: Sequence[str], every: float, checked: dict[str, str]) -> None:
        from lanternfish.client.check_logs import next_check_due_time, pause_before_retry

        due = {path: next_check_due_time(checked.get(path), every, time.time()) for path in paths}
        pauses: dict[str, float] = {}
        while True:
            due = {path: 0 if at > time.time() + every else at for path, at in due.items()}
            path = min(due, key=due.__getitem__)
            if not self._common.json and due[path] > time.time():
                print_notice(f"The next check is of {path}, in {format_duration(due[path] - time.time())}.")
            # A wait that is longer than the interval means that the clock was wrong, and has been set back.
            while 0 < (left := due[path] - time.time()) <= every:
                time.sleep(min(left, MAX_SLEEP_S))
                self._output.flush_if_there_is_room()
            began, pause, last_pause = time.monotonic(), every, pauses.pop(path, 0)
            try:
                self._look_for_daemon()
                self.count_unsound([path])
                if self._is_unfinished:
                    pauses[path] = pause = pause_before_retry(last_pause, time.monotonic() - began, every)
            except (OSError, Refused) as error:
                took, waiting = time.monotonic() - began, full_disk.WAITING
                cause = str(error).removesuffix(".")
                if is_due_to_full_disk(error):
                    pause = min(every, max(full_disk.RETRY_S, FULL_DISK_PAUSE_FACTOR * took))
                    waiting = waiting | {"cause": cause} if self.daemon else waiting
                # The schedule can go on without the daemon, so none of its errors is final.
                elif isinstance(error, Refused if self.daemon else DaemonSilentError):
                    pauses[path] = pause = pause_before_retry(last_pause, took, every)
                    waiting = waiting | {"stage": "daemon", "cause": cause}
                else:
                    raise
                self._print_event(waiting | {"retry_s": round(pause)}, 0)
            due[path] = time.time() + pause
            gc.collect()

    def _look_for_daemon(self) -> None:
        self.daemon = None
        try:
            self.daemon = connect_to_running_daemon(self._common, needs_network=False)
        except TimeoutError:
            raise DaemonSilentError from None

    def count_unsound(self, paths: Sequence[str]) -> int:
        """Checks some paths, repairing them if allowed, and returns how many are not intact afterwards.

        Without a daemon, the command's session turns to the network only for a repair.
        """
        if self.daemon:
            return self._count_unsound(self.daemon, paths)
        try:
            with session(self._common, "verify", self._limits, needs_network=False) as node:
                return self._count_unsound(node, paths)
        except Refused as refusal:
            if refusal.reason != "stopped":
                raise
            raise error_for_early_stop(
                "Stopped before the files were checked and repaired. Verify again."
            ) from None
        finally:
            # The driver has exempted every object from collection, including its own node.
            gc.unfreeze()

    def _count_unsound(self, node: "DaemonClient | HomeNode", paths: Sequence[str]) -> int:
        """A repair may wait long for a seeder, so the other paths are checked meanwhile."""
        unsound, put_off = 0, deque[Iterator[None]]()
        for left, path in zip(reversed(range(len(paths))), paths, strict=True):
            steps = self._check(node, path)
            if any(True for _ in steps):
                put_off.append(steps)
            else:
                unsound += not self._passed
            while len(put_off) > (MAX_REPAIRS_PUT_OFF if left else 0):
                deque(put_off.popleft(), 0)
                unsound += not self._passed
        return unsound

    def _check(self, node: "DaemonClient | HomeNode", path: str) -> Iterator[None]:
        """Checks and repairs one path, and yields whenever it is about to wait for the repair."""
        self._passed, self._plan = False, None
        for _ in self._inspect(node, path):
            so_far = self._passed, self._plan
            yield
            self._passed, self._plan = so_far
        if self._plan and self._options.repair and not (self._options.accept or self._common.json):
            self._print_lines(_plan_lines(self._plan, path, self._options.only, self._common.home.path))

    def _inspect(self, node: "DaemonClient | HomeNode", path: str) -> Iterator[None]:
        from msgspec.structs import asdict

        from lanternfish.client.events import event_to_json
        from lanternfish.library.requests import CheckFixityNow

        request, is_checked = CheckFixityNow(path, **asdict(self._options)), False
        # A daemon may never return, and a schedule can go on without it.
        for event in map(event_to_json, node.run_one_shot(request, waits=not self._is_periodic)):
            self._show(event, 0)
            if (is_checked := is_checked or event["event"] == "fixity") and event["event"] == "waiting":
                yield

    def _show(self, event: Event, now: float) -> None:
        if event["event"] == "fixity":
            self._print_entry(event["entry"])
        # Hide the "saved" and "failed" events of the repair's scratch download. The repair reports its own
        # outcome.
        elif event["event"] == "waiting" or (self._common.json and event["event"] not in ("saved", "failed")):
            self._print_event(event, now)

    def _print_entry(self, entry: dict[str, Any]) -> None:
        from lanternfish.client.check_logs import fixity_check_passed

        self._passed, self._is_unfinished = fixity_check_passed(entry), "unfinished" in entry
        self._plan = entry.get("plan", self._plan)
        if self._common.json:
            self._print_event(entry, 0)
        else:
            self._print_lines(_lines(entry))

    def _print_lines(self, lines: Sequence[str]) -> None:
        for line in lines:
            self._print_event({"event": "line", "text": line}, 0)

    def _print(self, event: Event, now: float) -> None:
        print_result(event["text"]) if event["event"] == "line" else self._printer(event, now)


def _lines(entry: dict[str, Any]) -> list[str]:
    path = entry["path"]
    if entry["event"] == "failed":
        return [f"{path}: {entry['message']}"]
    if entry["event"] == "repaired":
        kept = f" What was replaced is in {entry['kept_in']}" if entry["kept_in"] else ""
        return [f"{path}: repaired.{kept}", *_listing({"mended": entry["files"]})]
    verdict = {True: "intact", False: "NOT INTACT", None: "recorded"}[entry["intact"]]
    if part := entry.get("part"):
        lines = [f"{path}: a partial copy ({describe_partial_copy(part)}); that part is {verdict}"]
    else:
        lines = [f"{path}: {verdict} ({describe_size(entry['file_count'], entry['bytes'])})"]
    kinds = "damaged", "missing", "unconfirmed", "added", "accepted"
    lines += _listing({kind: entry.get(kind, []) for kind in kinds})
    if left_out := entry.get("left_out"):
        lines.append(f"  Not checked, since they are hidden or excluded: {left_out:,} more.")
    if entry["intact"] is None:
        lines.append(" This path was neither downloaded nor shared here, so this check proves nothing yet.")
        lines.append(
            " This was its first check. Later checks will compare the files with their present contents."
        )
    return lines


def _with_typed_paths(only: tuple[str, ...], paths: Sequence[str | Path]) -> tuple[str, ...]:
    """Adds the name within its collection of each file that was given by its path."""
    places = [Path(os.path.abspath(path)) for path in paths]
    typed = (Path(os.path.abspath(pattern)) for pattern in only)
    names = [
        path.relative_to(place).as_posix() for path in typed for place in places if place in path.parents
    ]
    # With several collections, such a name would also choose the others' namesakes.
    return tuple(dict.fromkeys([*only, *names])) if len(places) == 1 else only


def _plan_lines(plan: dict[str, Any], path: str, only: Sequence[str], home: Path) -> list[str]:
    """Lists every file that the plan's code would restore, since a person is to confirm each of them."""
    from lanternfish import system

    def described(file: dict[str, Any]) -> str:
        other = f"; you shared another version in {file['differs_in']}" if "differs_in" in file else ""
        change = "edited or damaged" if file.get("same_size") else CHANGE_DESCRIPTIONS[file["change"]]
        return f"{file['name']} ({change}{other})"

    lines = [f"  restore {described(file)}" for file in plan["files"] if file["included"]]
    if others := [described(file) for file in plan["files"] if not file["included"]]:
        lines += _listing({"leave": others})
        lines.append(
            " To restore a file that is left, name it with --only. To keep your changes, use --accept."
        )
    if only and others and not plan["code"]:
        lines.append(" --only matches none of these files. Give their names as they are listed here.")
    if plan["code"]:
        is_named = click.get_current_context().get_parameter_source("home") is ParameterSource.COMMANDLINE
        words = [path, *["--home", str(home)] * is_named]
        words += [*(word for pattern in only for word in ("--only", pattern)), "--confirm", plan["code"]]
        command = " ".join(word if word.startswith("--") else system.quote_for_shell(word) for word in words)
        lines.append(f" To apply this plan, which keeps each replaced file: lanternfish verify {command}")
    return [f"{path}: the plan for a repair", *lines]


def _listing(lists: dict[str, list[str]]) -> list[str]:
    lines = []
    for kind, names in lists.items():
        lines += [f"  {kind:7} {name}" for name in names[:MAX_NAMES_SHOWN]]
        if len(names) > MAX_NAMES_SHOWN:
            lines.append(
                f"  {kind:7} and {len(names) - MAX_NAMES_SHOWN:,} more, which the log of checks lists"
            )
    return lines


@click.command()
@click.argument("path", type=WatchedPath(exists=True, path_type=Path))
@click.option("--to", type=WatchedPath(path_type=Path), help="The bag to make. By default, PATH.bag.")
@common
def bag(common: CommonOptions, path: Path, to: Path | None) -> None:
    """Copy a finished download into a BagIt bag."""
    from lanternfish.archive.bag_export import bag_download
    from lanternfish.store import StoreError

    try:
        target, part, left_out = bag_download(path, to)
    except StoreError as error:
        raise Refused(str(error)) from None
    if part:
        print_notice(f"Only {part['files']:,} of its {part['total_files']:,} files were fetched.")
    if left_out:
        print_notice(f"These files are not part of the link, so the bag lacks them: {', '.join(left_out)}.")
    if common.json:
        extras = {name: value for name, value in {"part": part, "left_out": left_out}.items() if value}
        print_json({"event": "bagged", "path": str(target), **extras})
    else:
        print_result(f"Made the bag {target}")


COMMANDS = (verify, bag)
