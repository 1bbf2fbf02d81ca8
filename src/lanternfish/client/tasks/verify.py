"""Runs one fixity check, which verifies stored files against their hashes and can repair them.

The `verify` command and the daemon's scheduled checks both use this module.
"""

import contextlib
from collections.abc import Callable
from functools import partial
from pathlib import Path

from lanternfish.archive.fixity_log import FixityLog
from lanternfish.client.check_logs import FixityLogEntry, answering_logs, logs_of_home
from lanternfish.client.events import FixityCheckLogged, WaitingEvent
from lanternfish.client.task import OneShotTask
from lanternfish.client.tasks.fixity_check import (
    FixityCheck,
)
from lanternfish.client.tasks.one_shots import PatienceExhaustedError, fetch_copies
from lanternfish.directory import Side
from lanternfish.host import OneOffQueue, PathQueue, Semaphore, no_op_callback
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.library.validation import with_absolute_log_path
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    LOCAL_DISK,
    LocalCollection,
    StoreError,
    disks_of,
)
from lanternfish.swarm.download import wait_for_disk_jobs

# These errors end a check, and are written to the log as its result.
FIXITY_CHECK_EXCEPTIONS = StoreError, Refused, OSError

_QUEUED = WaitingEvent("queue", "another check is running", None)


async def inspect(
    path: Path,
    options: FixityCheckOptions,
    one_shot: OneShotTask,
    on_repair: Callable[[], object] = no_op_callback,
) -> None:
    """Checks a path. It waits only for checks that use one of its disks, since another disk may hang.

    A repair may wait long for a seeder, so it leaves the disks to other paths, and calls `on_repair`.
    """
    host, client = one_shot.host, one_shot.client
    # Each job costs two changes of thread, which outweigh the check of a small path. So there are few.
    (real, disks), logs = await host.await_blocking_job(
        OneOffQueue("validating", path), lambda: (disks_behind(path), logs_of_home(client.library))
    )
    job = partial(host.await_blocking_job, queue := PathQueue("verifying", path, disks[0]))
    if log := (options := with_absolute_log_path(options)).log:  # If its disk hangs, no lock is held yet.
        await host.await_blocking_job(PathQueue("log", log), FixityLog(Path(log)).last_order)
    with await _claim_path(real, one_shot), contextlib.ExitStack() as locks:
        for disk in sorted({*disks}):
            locks.enter_context(await _take_turn(client.fixity_locks[disk], one_shot))
        one_shot.finishes_if_abandoned = True
        own = [one for one in logs if one.parent == client.library.home.path]  # Every check needs that disk.
        logs = own + await answering_logs(host, [one for one in logs if one not in own])
        inspection, entries, is_over = await job(partial(_check, client.library, path, options, logs))
        for entry in entries:
            one_shot.emit_event(FixityCheckLogged(entry))
        if is_over:
            return
        inspection.job_queue = queue
        try:
            locks.close()
            on_repair()
            with await _take_turn(client.repair_locks[disks[0]], one_shot):
                await repair(inspection, one_shot)
            last = await job(inspection.log_unrepaired_files)
        except FIXITY_CHECK_EXCEPTIONS as error:
            one_shot.side = None
            last = await job(partial(inspection.log_failure, error))
        if last:
            one_shot.emit_event(FixityCheckLogged(last))


def _check(
    library: Library, path: Path, options: FixityCheckOptions, logs: list[Path]
) -> tuple[FixityCheck, list[FixityLogEntry], bool]:
    """Returns a check, what it has logged, and whether that is all. Otherwise a repair is due."""
    inspection, entries = FixityCheck(library, path, options, logs), list[FixityLogEntry | None]()
    try:
        entries.append(inspection.verify_and_log())
        if inspection.to_repair:
            return inspection, [*filter(None, entries)], False
        entries.append(inspection.log_unrepaired_files())
    except FIXITY_CHECK_EXCEPTIONS as error:
        entries.append(inspection.log_failure(error))
    return inspection, [*filter(None, entries)], True


def disks_behind(path: Path) -> tuple[Path, list[str]]:
    """Returns where a path leads, and the disks that a check of it reads."""
    with contextlib.suppress(*FIXITY_CHECK_EXCEPTIONS):  # The check itself reports what is wrong.
        path = LOCAL_DISK.resolve(path)
    return path, disks_of(path)


async def _claim_path(real: Path, one_shot: OneShotTask) -> contextlib.ExitStack:
    """Waits until no check or repair is at work on the same files, and keeps later ones waiting."""

    def is_free() -> bool:
        return not any(real.is_relative_to(other) or other.is_relative_to(real) for other in claimed)

    claimed, news = one_shot.client.library.paths_being_checked, one_shot.client.news
    if not is_free():
        one_shot.emit_event(_QUEUED)
        await news.wait_until(is_free)
    claimed.add(real)
    claim = contextlib.ExitStack()
    claim.callback(news.notify)
    claim.callback(claimed.remove, real)
    return claim


async def _take_turn(lock: Semaphore, one_shot: OneShotTask) -> contextlib.AbstractContextManager[None]:
    if lock.is_full:
        one_shot.emit_event(_QUEUED)
    return await lock.acquire()


async def repair(inspection: FixityCheck, one_shot: OneShotTask) -> None:
    """Repairs the damaged files from each link that has them in turn, until none is left."""
    refusals: list[Refused] = []
    for source, patience in inspection.repair_attempts():
        try:
            await _repair_from(source, patience, inspection, one_shot)
        except Refused as error:
            refusals.append(error)
            if one_shot.abandoned:
                break
    one_shot.side = None
    if entry := await one_shot.host.await_blocking_job(inspection.job_queue, inspection.log_repair):
        one_shot.emit_event(FixityCheckLogged(entry))
    if refusals and not inspection.is_repaired:
        is_exhausted = all(isinstance(one, PatienceExhaustedError) for one in refusals)
        inspection.has_waited_in_vain = is_exhausted and not one_shot.abandoned
        raise refusals[-1]


async def _repair_from(
    source: LocalCollection, patience: float, inspection: FixityCheck, one_shot: OneShotTask
) -> None:
    """Downloads intact copies of damaged files to a scratch folder, and then swaps them into place."""
    host, uri = one_shot.host, source.manifest.uri
    job = partial(host.await_blocking_job, inspection.job_queue)
    with one_shot.client.paused_for_repair(str(uri)):
        # Wait until the stopped download has closed its files, which it does in its last job.
        await wait_for_disk_jobs(host, uri)
        if (file_repair := await job(partial(inspection.prepare_repair, source))) is not None:
            if one_shot.abandoned:
                raise Refused("the files were not repaired, because the repair was stopped")
            one_shot.client.go_online()
            one_shot.side = Side.DOWNLOAD
            one_shot.client.reconcile_tasks(host.now)
            await fetch_copies(uri, file_repair.scratch, file_repair.files, patience, one_shot)
            one_shot.side = None
        await job(partial(inspection.finish_repair, source, file_repair))
