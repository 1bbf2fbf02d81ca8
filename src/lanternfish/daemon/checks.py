"""Runs the daemon's scheduled fixity checks. Schedules come from the library, and past results from logs."""

import contextlib
import heapq
import logging
import math
import os
from collections.abc import Callable, Iterator, Sequence
from datetime import UTC, datetime
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from lanternfish.archive.copies import was_deleted_by_mirror
from lanternfish.archive.fixity_log import UNREADABLE_EVENT, FixityLog
from lanternfish.client.check_logs import (
    FixityLogEntry,
    answering_logs,
    due_time_after,
    last_entry_order,
    logs_read_by_daemon,
    next_check_due_time,
    next_entry_order,
    pause_before_retry,
)
from lanternfish.client.client import Client
from lanternfish.client.events import Event, FixityCheckLogged
from lanternfish.client.task import OneShotTask, TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.client.tasks.share import SeedingTask
from lanternfish.client.tasks.verify import disks_behind, inspect
from lanternfish.host import ConditionVariable, PathQueue, SilentDiskError, TaskGroup, no_op_callback
from lanternfish.library.records import FixityCheckSchedule, hashed_record_key
from lanternfish.library.requests import FixityCheckOptions, ScheduleFixityChecks
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.store import LOCAL_DISK
from lanternfish.store.hashes import read_checksummed_cache, write_checksummed_cache
from lanternfish.store.selection import join_truncated

log = logging.getLogger(__name__)

# Sleep for at most this many seconds at a time, because a sleep does not count time during which the machine
# is suspended.
MAX_SLEEP_S = 60
FIXITY_DAMAGE_NAME = "fixity.damage"
INTERRUPTED_REMARK = "A restart interrupted the last check. If you had confirmed a repair, confirm it again."
STATES_WORST_FIRST = ["damaged", "failed", "unchecked", "recorded", "repaired", "intact"]


class FixityScheduler:
    """Runs each scheduled fixity check when it is due, and remembers the latest result for each path."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._host = client.host
        self._results: dict[str, dict[str, Any]] = {}  # The latest check result for each path.
        # The Unix time at which each path was last checked, for paths checked since the daemon started.
        self._checked_at: dict[str, float] = {}
        self._retry_pauses: dict[str, float] = {}  # For paths whose last scheduled check could not finish.
        self._paths: dict[OneShotTask, str] = {}  # The path that each waiting or running check is for.
        # The options of the next one-off check of a path, if they confirm a repair or accept edits.
        self._permitted: dict[str, FixityCheckOptions] = {}
        self._disks: dict[str, str] = {}  # The disk of each path whose check is due or running.
        self._turns: dict[
            str, str | None
        ] = {}  # The paths that have a turn, each with the disk it is reading.
        self._repairs: set[OneShotTask] = set()  # The checks that have gone on to fetch sound copies.
        # The paths whose requested check was ended by a restart, and so has lost any confirmation.
        self._interrupted = {path for path, one in client.choices.schedules.items() if one.at_once}
        client.listeners.append(self._on_event)
        client.host.supervise(self._run)

    async def schedule(self, request: ScheduleFixityChecks) -> None:
        """Stores a request to check some paths, either once or on a schedule.

        A confirmation or an acceptance is kept only in memory. If it were stored, a check that is repeated
        after a restart or a restore might apply it long after its owner has decided otherwise.
        """
        if request.every == 0:
            request = replace(request, paths=await self._scheduled_names_of(request))
        is_single, paths = request.every is None, {*request.paths}
        stored = replace(
            request, only=(), confirm=(), accept=False, repair=request.repair and not request.accept
        )
        holders = [
            id for id, task in self._client.transfers.items() if not paths.isdisjoint(task.collection_paths)
        ]
        if (
            request.id and not is_single
        ):  # The schedule also changes, or ends, for the transfer's former paths.
            paths.update(self._client.choices.paths_scheduled_by(request.id))
        if request.every == 0:
            request = replace(request, paths=sorted(paths))
        commit = partial(
            self._client.library.schedule_fixity_checks,
            stored if is_single else request,
            holders,
            self._schedules(),
        )
        await self._host.await_blocking_job("library", commit)
        for path in request.paths:
            self._permitted.pop(path, None)
            self._interrupted.discard(path)
            if is_single and (request.only or request.confirm or request.accept):
                reported = self._results.get(path, {}).get("unsound") or None
                seen = reported if request.seen is None else request.seen
                self._permitted[path] = replace(request.to_fixity_options, seen=seen)
        self._client.reconcile_tasks(self._host.now)

    async def repair_plan(self, path: str) -> dict[str, Any] | None:
        """Returns the repairs that the latest check of a path has left to a person's confirmation."""
        return self._results.get(path, {}).get("plan")

    async def unsound_files(self, path: str) -> list[str]:
        """Returns the names of all the files whose changes an acceptance of a path would take in."""
        return sorted(self._results.get(path, {}).get("unsound") or ())

    async def _scheduled_names_of(self, request: ScheduleFixityChecks) -> list[str]:
        """Returns a request's paths, and every other spelling of them that has a scheduled fixity check.

        Unless the request has an id, a path that has no scheduled check is refused.
        """
        scheduled = [*self._schedules()]
        places = await self._locate([*scheduled, *request.paths])
        roots = {path: real for path, (real, _) in places.items()}
        wanted, known = ({roots[path] for path in paths} for paths in (request.paths, scheduled))
        for path in request.paths if request.id is None else ():
            if roots[path] not in known:
                advice = f" These are: {join_truncated(scheduled, 10)}." if scheduled else ""
                raise Refused(f"No check of {path} is scheduled, so nothing was changed.{advice}")
        return [path for path in scheduled if roots[path] in wanted] + request.paths

    def start_check(
        self, path: str, options: FixityCheckOptions, on_repair: Callable[[], object] = no_op_callback
    ) -> OneShotTask:
        def note_repair() -> None:
            self._repairs = {one for one in self._repairs if one.is_running} | {one_shot}
            self._interrupted.discard(path)
            on_repair()

        one_shot = self._client.start_one_shot(
            partial(inspect, Path(path), options, on_repair=note_repair), None
        )
        self._paths = {
            one: path for one, path in self._paths.items() if one.id in self._client.one_shot_tasks
        }
        self._paths[one_shot] = path
        return one_shot

    async def stop_repairs(self, task: TransferTask) -> None:
        """Stops waiting for sound copies of a transfer's files. The check then reports their damage."""
        for one_shot in self._repairs_of(task.collection_paths):
            self._client.release_one_shot(one_shot, self._host.now)

    def _repairs_of(self, paths: Sequence[str]) -> list[OneShotTask]:
        return [
            one
            for one, path in self._paths.items()
            if one in self._repairs and one.is_running and path in paths
        ]

    def describe_worst_result(self, task: TransferTask) -> dict[str, Any] | None:
        """Returns the worst of the latest check results for a transfer's paths.

        Ties go to the oldest result.
        """
        if not (paths := task.collection_paths):
            return None
        download = task.staging.name if isinstance(task, DownloadTask) else None
        results = []
        for path in paths:
            root = task.transfer.roots.get(path, path)
            # A result from before a move was another collection's.
            moves = self._client.choices.current_settings.moves.get(hashed_record_key(root))
            known = (one for one in map(self._results.get, (root, path)) if one and one["moves"] == moves)
            latest = max(known, key=lambda one: one["time"], default=None)
            results.append(dict(latest or _result(path, "unchecked")))
        for result in results:
            for private in "unsound", "plan", "names", "is_unfinished", "finished_at", "moves":
                result.pop(private, None)
            if (subject := result.pop("download", None)) and download and subject != download:
                result.update(_result(result["path"], "unchecked"))
            if result["state"] == "damaged" and result["path"] in self._interrupted:
                result["message"] = f"{result['message']}. {INTERRUPTED_REMARK}"
        schedules = list(filter(None, map(self._client.choices.schedules.get, paths)))
        is_covered = any(one.transfer == task.id for one in schedules) or (
            len(schedules) == len(paths) and all(one.every for one in schedules)
        )
        running = any(one_shot.is_running and path in paths for one_shot, path in self._paths.items())
        worst, *rest = sorted(
            results, key=lambda one: (STATES_WORST_FIRST.index(one["state"]), one["time"] or "")
        )
        others = [one for one in rest if one["state"] in ("damaged", "failed")]
        return worst | {
            "other_failures": others,
            # A pass is about the inventory, and about the past. It says nothing of what readers can get now.
            "differs_from_link": isinstance(task, SeedingTask) and task.has_unservable_files,
            "repairing": bool(self._repairs_of(paths)),
            "checking": running or any(schedule.at_once for schedule in schedules),
            "every_s": max(one.every or 0 for one in schedules) if is_covered else None,
        }

    def failed_check_warnings(self) -> list[str]:
        """Describes the failed checks of scheduled paths that no transfer's summary would show."""
        failed = [
            (path, result)
            for path in self._client.choices.schedules
            if (result := self._results.get(path)) and result["state"] in ("damaged", "failed")
        ]
        listed = (
            {path for task in self._client.transfers.values() for path in task.collection_paths}
            if failed
            else ()
        )
        return [
            f"{path} did not pass its check: {one['message']}" for path, one in failed if path not in listed
        ]

    def _schedules(self) -> dict[str, FixityCheckSchedule]:
        """Returns the stored schedules, and one for each collection that a scheduled transfer has gained."""
        schedules = dict(self._client.choices.schedules)
        for id, model in {one.transfer: one for one in schedules.values() if one.transfer}.items():
            paths = task.collection_paths if (task := self._client.transfers.get(id)) else []
            for path in paths:
                if not (own := schedules.get(path, FixityCheckSchedule())).every:
                    schedules[path] = replace(own, options=model.options, every=model.every, transfer=id)
        return schedules

    async def _run(self) -> None:
        client, host = self._client, self._host
        logs = logs_read_by_daemon(client.library.home, client.choices)
        # The home keeps copies of the entries in its other logs, so it can do without one that hangs.
        recall = partial(_recall_results, client.library.home, await answering_logs(host, logs))
        self._results = await host.await_blocking_job("fixity logs", recall) | self._results
        self._turns.clear()
        with TaskGroup(host) as turns:
            while True:
                await self._start_next_turn(turns)

    async def _start_next_turn(self, turns: TaskGroup) -> None:
        """Starts the most overdue check whose disk is free, or waits. A disk that hangs stops no other."""
        await self._client.news.wait_until(lambda: not self._client.is_unconfirmed)
        client, host, turns_now = self._client, self._host, dict(self._turns)
        busy = {*filter(None, turns_now.values())}
        stored, schedules, unix_time = client.choices.schedules, self._schedules(), host.unix_time(host.now)
        due = {
            path: self._due(path, schedule, unix_time)
            for path, schedule in schedules.items()
            if path not in turns_now and self._disks.get(path) not in busy
        }
        if (wait := min(due.values(), default=math.inf) - unix_time) > 0:
            await client.news.wait_until(
                lambda: client.choices.schedules != stored or self._turns != turns_now, min(wait, MAX_SLEEP_S)
            )
        elif unknown := [path for path in due if due[path] <= unix_time and path not in self._disks]:
            self._disks |= {path: disk for path, (_, disk) in (await self._locate(unknown)).items()}
        else:
            path = min(due, key=due.__getitem__)
            self._turns[path] = self._disks[path]
            turns.spawn(object(), self._take_turn(path, schedules[path]))

    async def _locate(self, paths: Sequence[str]) -> dict[str, tuple[Path, str]]:
        """Returns where each path leads, and its disks. One that hangs counts as a disk of its own.

        There may be thousands, so each gets a queue of its own only once their common queue has hung.
        """

        def locate(*paths: str) -> dict[str, tuple[Path, str]]:
            found = {path: disks_behind(Path(path)) for path in paths}
            return {path: (real, " ".join(disks)) for path, (real, disks) in found.items()}

        async def locate_alone(path: str) -> None:
            try:
                places.update(await job(PathQueue("validating", path), partial(locate, path)))
            except SilentDiskError:
                places[path] = Path(path), f"behind {path}"
            news.notify()

        job, news = self._host.await_job_unless_silent, ConditionVariable(self._host)
        with contextlib.suppress(SilentDiskError):
            return await job("locating", partial(locate, *paths))
        places: dict[str, tuple[Path, str]] = {}
        with TaskGroup(self._host) as group:
            for path in (wanted := dict.fromkeys(paths)):
                group.spawn(path, locate_alone(path))
            await news.wait_until(lambda: len(places) == len(wanted))
        return places

    async def _take_turn(self, path: str, schedule: FixityCheckSchedule) -> None:
        if await self._has_left_its_mirror(path, schedule):
            self._checked_at[path] = self._host.unix_time(self._host.now)
            self._results.pop(path, None)
        else:
            await self._check(path, schedule)
        del self._disks[path], self._turns[path]
        self._client.news.notify()

    async def _has_left_its_mirror(self, path: str, schedule: FixityCheckSchedule) -> bool:
        """Such a copy is not lost. Its schedule stays, since the mirror's later copies take its terms."""
        if schedule.at_once:
            return False
        return await self._host.await_blocking_job(
            PathQueue("validating", path), partial(was_deleted_by_mirror, LOCAL_DISK, Path(path))
        )

    async def _check(self, path: str, schedule: FixityCheckSchedule) -> None:
        def free_disk() -> None:
            self._turns[path] = None
            client.news.notify()

        options = self._permitted.pop(path, schedule.at_once) if schedule.at_once else schedule.options
        client, began, one_shot = self._client, self._host.now, self.start_check(path, options, free_disk)
        await client.news.wait_until(
            lambda: one_shot.is_finished or one_shot.error or one_shot.silent_disk_wait
        )
        if one_shot.silent_disk_wait:  # It may be its log's disk that hangs.
            free_disk()
        await client.news.wait_until(lambda: one_shot.is_finished or one_shot.error)
        client.release_one_shot(one_shot, self._host.now)
        unix_time = self._host.unix_time(self._host.now)
        # Record an unexpected error, such as an unwritable log, as a failed check, so that other checks
        # continue.
        if one_shot.error:
            when = datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="seconds")
            entry = {"event": "failed", "path": path, "time": when, "message": one_shot.error}
            _apply_log_entry(self._results, entry | {"unfinished": True})
        if not self._is_unfinished(path):
            self._checked_at[path] = unix_time
            self._retry_pauses.pop(path, None)
        elif schedule.every and not schedule.at_once:
            self._checked_at[path] = unix_time
            last_pause, took = self._retry_pauses.get(path, 0), self._host.now - began
            self._retry_pauses[path] = pause_before_retry(last_pause, took, schedule.every)
        if schedule.at_once:
            try:
                await client.run_library_transaction(
                    partial(client.library.record_fixity_check_done, path, schedule)
                )
            # The check could not be marked as done, so it stays due and will be repeated.
            except (OSError, Refused):
                await self._host.sleep(MAX_SLEEP_S)

    def _due(self, path: str, schedule: FixityCheckSchedule, unix_time: float) -> float:
        if schedule.at_once or not schedule.every:
            return 0
        if path in self._checked_at:
            pause = self._retry_pauses.get(path, math.inf) if self._is_unfinished(path) else math.inf
            return due_time_after(self._checked_at[path], min(pause, schedule.every), unix_time)
        return next_check_due_time(self._results.get(path, {}).get("finished_at"), schedule.every, unix_time)

    def _is_unfinished(self, path: str) -> bool:
        return bool(self._results.get(path, {}).get("is_unfinished"))

    def _on_event(self, event: Event, _: object) -> None:
        if isinstance(event, FixityCheckLogged):
            _apply_log_entry(self._results, event.entry)
            if self._results[event.entry["path"]]["state"] in ("damaged", "failed"):
                log.warning("A collection did not pass its check. See `lanternfish list`.")


class _DamagedEnds:
    """Remembers when each log's damaged or unreadable end was first seen, so that it voids no later pass."""

    def __init__(self, home: Home, logs: Sequence[Path]) -> None:
        self._home, self._logs = home, logs
        self._record = home.path / FIXITY_DAMAGE_NAME
        # For the bytes of each log's path: its size, and an `order` above that of all that it then held.
        self._known: dict[bytes, tuple[int | None, int]] = {}
        with contextlib.suppress(OSError):
            kind = dict[bytes, tuple[int | None, int]]
            self._known = read_checksummed_cache(LOCAL_DISK, self._record, kind) or {}
        self._seen: dict[bytes, tuple[int | None, int]] = {}

    def order_of(self, log: Path) -> int:
        """Returns the latest `order` that the damaged end may have had. A log that has grown starts anew."""
        size, key = None, os.fsencode(log)
        with contextlib.suppress(OSError):
            size = log.stat().st_size
        known = self._known.get(key)
        if not known or known[0] != size:
            known = size, next_entry_order(self._home, last_entry_order(self._logs))
        self._seen[key] = known
        return known[1]

    def save(self) -> None:
        if self._seen != self._known:
            write_checksummed_cache(LOCAL_DISK, self._record, self._seen)


def _recall_results(home: Home, logs: Sequence[Path]) -> dict[str, dict[str, Any]]:
    ends = _DamagedEnds(home, logs)
    results = _read_logs(logs, ends.order_of)
    ends.save()
    return results


def _read_logs(
    paths: Sequence[Path], order_of_damaged_end: Callable[[Path], float] = lambda _: math.inf
) -> dict[str, dict[str, Any]]:
    results: dict[str, dict[str, Any]] = {}
    # Entries without a number rank first, but the damage that they report stands by its date.
    now, damaged_at = datetime.now(UTC).isoformat(), dict[str, str]()
    ranked = (_ranked_entries(path, order_of_damaged_end) for path in paths)
    for _, entry in heapq.merge(*ranked, key=itemgetter(0)):
        with contextlib.suppress(KeyError, TypeError, ValueError, OverflowError):
            if entry["event"] != UNREADABLE_EVENT:
                datetime.fromisoformat(entry["time"])
                root, is_numbered = entry.get("root") or entry["path"], "order" in entry
                if not is_numbered:
                    damaged_at[root] = entry["time"] if _is_bad_news(entry) and entry["time"] <= now else ""
                if _is_bad_news(entry) or not is_numbered or entry["time"] >= damaged_at.get(root, ""):
                    _apply_log_entry(results, entry)
                continue
        # The damaged line may have reported damage to any path, so no earlier pass still stands.
        results = {path: one for path, one in results.items() if one["state"] in ("damaged", "failed")}
    return results


def _ranked_entries(
    path: Path, order_of_damaged_end: Callable[[Path], float]
) -> Iterator[tuple[tuple[float, str], FixityLogEntry]]:
    """Yields a log's entries, each with its place among those of all the logs.

    Dates decide only among entries that have no number. What cannot be read is placed as late as it may
    have been written.
    """
    now, unreadable, is_damaged = datetime.now(UTC).isoformat(), {"event": UNREADABLE_EVENT}, False
    try:
        for entry in FixityLog(path).read_entries(with_unreadable=True):
            if entry == unreadable:
                is_damaged = True
                continue
            # A future date never favours a pass. Damage keeps its date, since this clock may be behind.
            rank = (
                entry.get("order") or 0,
                entry["time"] if _is_bad_news(entry) or entry["time"] <= now else "",
            )
            if is_damaged:
                yield rank, unreadable
            yield rank, entry
            is_damaged = False
    except OSError:
        is_damaged = True
    if is_damaged:
        yield (order_of_damaged_end(path), ""), unreadable


def _is_bad_news(entry: FixityLogEntry) -> bool:
    return entry["event"] == "failed" or entry.get("intact") is False


def _apply_log_entry(results: dict[str, dict[str, Any]], entry: FixityLogEntry) -> None:
    """Updates the latest result for a path from one entry of the fixity log."""
    path, state, message = entry["path"], entry["event"], entry.get("message")
    unsound = results.get(path, {}).get("unsound")
    plan = entry.get("plan", None if state == "checked" else results.get(path, {}).get("plan"))
    if state == "checked":
        unconfirmed = entry.get("unconfirmed", [])
        unsound = tuple(entry["damaged"] + entry["missing"] + unconfirmed)
        state = {True: "intact", False: "damaged", None: "recorded"}[entry["intact"]]
        if damaged := entry["damaged"] + entry["missing"]:
            message = f"damaged or missing: {join_truncated(damaged, 3)}"
        elif unconfirmed:
            message = f"unconfirmed since an upgrade: {join_truncated(unconfirmed, 3)}"
        elif accepted := entry.get("accepted"):
            message = f"your changes are now the record: {join_truncated(accepted, 3)}"
    elif state == "repaired" and (left := sorted({*(unsound or ())}.difference(entry["files"]))):
        state, message, unsound = "damaged", f"damaged or missing: {join_truncated(left, 3)}", tuple(left)
    elif state == "repaired":
        message = f"replaced with sound copies: {join_truncated(entry['files'], 3)}."
        if entry["kept_in"]:
            message += f" The old files are in {entry['kept_in']}"
    elif state == "failed" and ("changed" in entry or results.get(path, {}).get("state") == "damaged"):
        state = "damaged"  # After a failed repair, keep reporting the damage that made the repair necessary.
    if state in STATES_WORST_FIRST:
        root = entry.get("root") or path
        names = results.get(root, {}).get("names", frozenset()) | {path, root}
        result = _result(path, state) | {
            "time": entry["time"],
            "message": message,
            "part": entry.get("part"),
            "download": entry.get("download"),
            "moves": entry.get("moves"),
            "unsound": unsound,
            "plan": plan,
            "names": names,
            "is_unfinished": (is_unfinished := entry.get("unfinished")),
            "finished_at": results.get(path, {}).get("finished_at") if is_unfinished else entry["time"],
        }
        # The result applies to each name of the folder, unless that name has since led to another folder.
        shared = (name for name in names if results.get(name) is results.get(root))
        results.update(dict.fromkeys([*shared, path, root], result))


def _result(path: str, state: str) -> dict[str, Any]:
    return {"path": path, "state": state, "time": None, "message": None, "part": None}
