"""Runs one fixity check, which verifies stored files against their hashes and can repair them.

The `verify` command and the daemon's scheduled checks both use this module.
"""

import contextlib
import hashlib
import os
from collections.abc import Callable, Iterable, Iterator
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
    STAGING_FOLDER,
    EntryKind,
    LocalCollection,
    StoreError,
    disks_of,
    walk_folder_tree,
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

    def close(inspection: FixityCheck) -> None:
        def note_end(*_: object) -> None:
            client.checks.unlogged_repairs -= is_unlogged
            client.home_news.notify()

        client.checks.unlogged_repairs += (is_unlogged := inspection.is_repair_due)
        host.run(inspection.job_queue, partial(_end_early, inspection), note_end, note_end)

    host, client = one_shot.host, one_shot.client
    # Each job costs two changes of thread, which outweigh the check of a small path. So there are few.
    (real, disks), logs = await host.await_blocking_job(
        OneOffQueue("validating", path), lambda: (disks_behind(path), logs_of_home(client.library))
    )
    queue = PathQueue("verifying", path, disks[0])
    if log := (options := with_absolute_log_path(options)).log:  # If its disk hangs, no lock is held yet.
        await host.await_blocking_job(PathQueue("log", log), FixityLog(Path(log)).last_order)
    with await _claim_path(real, one_shot), contextlib.ExitStack() as locks:
        for disk in sorted({*disks}):
            locks.enter_context(await _take_turn(client.checks.turns[disk], one_shot))
        own = [one for one in logs if one.parent == client.library.home.path]  # Every check needs that disk.
        logs = own + await answering_logs(host, [one for one in logs if one not in own])
        reading = partial(_read, client.library, path, options, logs, queue)
        inspection, error = await host.await_reading(queue, reading, lambda late: close(late[0]))
        locks.close()  # A log's disk may hang, and must not hold up the next check of this one.
        with contextlib.ExitStack() as unless_over:
            unless_over.callback(close, inspection)
            entries = await _commit(partial(_conclude, inspection, error), inspection, one_shot)
            if inspection.is_repair_due:
                one_shot.finishes_if_abandoned = True
                on_repair()
                await _repair_and_log(inspection, client.repair_turns[disks[0]], one_shot)
            elif any(one.get("intact") is False for one in entries):
                for task in client.transfers_in_home():
                    task.reopen_copy(str(inspection.holding.manifest.uri))
            unless_over.pop_all()


def _read(
    library: Library, path: Path, options: FixityCheckOptions, logs: list[Path], queue: str
) -> tuple[FixityCheck, Exception | None]:
    inspection = FixityCheck(library, path, options, logs)
    inspection.job_queue = queue
    try:
        inspection.verify()
    except FIXITY_CHECK_EXCEPTIONS as error:
        return inspection, error
    except BaseException:
        inspection.close()
        raise
    return inspection, None


def _conclude(inspection: FixityCheck, error: Exception | None) -> Iterator[FixityLogEntry | None]:
    try:
        if error:
            raise error
        yield inspection.commit_and_log()
        if not inspection.is_repair_due:
            yield inspection.log_unrepaired_files()
    except FIXITY_CHECK_EXCEPTIONS as failure:
        yield inspection.log_failure(failure)


def _end_early(inspection: FixityCheck) -> None:
    """A repair that is stopped may have replaced some files already."""
    inspection.close()
    inspection.log_repair()


async def _commit(
    step: Callable[[], Iterable[FixityLogEntry | None]], inspection: FixityCheck, one_shot: OneShotTask
) -> list[FixityLogEntry]:
    """Runs a step that writes to the log, and reports its entries."""
    queue = PathQueue("log", log) if (log := inspection.options.log) else inspection.job_queue
    with one_shot.committing():
        entries = await one_shot.host.await_blocking_job(queue, lambda: [*filter(None, step())])
        for entry in entries:
            one_shot.emit_event(FixityCheckLogged(entry))
    return entries


async def _repair_and_log(inspection: FixityCheck, turns: Semaphore, one_shot: OneShotTask) -> None:
    try:
        with await _take_turn(turns, one_shot):
            await repair(inspection, one_shot)
        await _commit(lambda: [inspection.log_unrepaired_files()], inspection, one_shot)
    except FIXITY_CHECK_EXCEPTIONS as error:
        one_shot.side, log_failure = None, partial(inspection.log_failure, error)
        await _commit(lambda: [log_failure()], inspection, one_shot)


def digest_of_listing(path: str) -> str:
    """Returns a text that changes with any file of a path, and that is never the same after an error."""
    digest, root = hashlib.sha256(), LOCAL_DISK.resolve(Path(path))
    try:
        for parts, entry in walk_folder_tree(
            LOCAL_DISK, root, STAGING_FOLDER, partial(LOCAL_DISK.permits, writing=False)
        ):
            if entry.kind is not EntryKind.FOLDER:
                digest.update(
                    ascii((parts, entry[1:], LOCAL_DISK.inode_and_ctime(root.joinpath(*parts)))).encode()
                )
    except OSError:
        digest.update(os.urandom(16))
    return digest.hexdigest()


def disks_behind(path: Path) -> tuple[Path, list[str]]:
    """Returns where a path leads, and the disks that a check of it reads."""
    with contextlib.suppress(*FIXITY_CHECK_EXCEPTIONS):  # The check itself reports what is wrong.
        path = LOCAL_DISK.resolve(path)
    return path, disks_of(path)


async def _claim_path(real: Path, one_shot: OneShotTask) -> contextlib.ExitStack:
    """Waits until no check or repair is at work on the same files, and keeps later ones waiting."""

    def is_free() -> bool:
        return not any(real.is_relative_to(other) or other.is_relative_to(real) for other in claimed)

    claimed, news = one_shot.client.paths_being_checked, one_shot.client.news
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
    await _commit(lambda: [inspection.log_repair()], inspection, one_shot)
    if refusals and not inspection.is_repaired:
        is_exhausted = all(isinstance(one, PatienceExhaustedError) for one in refusals)
        inspection.has_waited_in_vain = is_exhausted and not one_shot.abandoned
        raise refusals[-1]


async def _repair_from(
    source: LocalCollection, patience: float, inspection: FixityCheck, one_shot: OneShotTask
) -> None:
    """Downloads intact copies of damaged files to a scratch folder, and then swaps them into place."""
    host, uri = one_shot.host, source.manifest.uri
    queue = inspection.job_queue
    with one_shot.client.paused_for_repair(str(uri)):
        # Wait until the stopped download has closed its files, which it does in its last job.
        await wait_for_disk_jobs(host, uri)
        if (
            file_repair := await host.await_reading(queue, partial(inspection.prepare_repair, source))
        ) is not None:
            if one_shot.abandoned:
                raise Refused("the files were not repaired, because the repair was stopped")
            one_shot.client.go_online()
            one_shot.side = Side.DOWNLOAD
            one_shot.client.reconcile_tasks(host.now)
            await fetch_copies(
                uri, file_repair.scratch, file_repair.files, patience, one_shot, file_repair.disk
            )
            one_shot.side = None
        with one_shot.committing():
            await host.await_blocking_job(queue, partial(inspection.finish_repair, source, file_repair))
