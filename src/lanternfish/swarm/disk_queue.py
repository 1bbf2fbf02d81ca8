"""Runs a download's disk jobs, and retries them while the disk is full or disconnected."""

import contextlib
import errno
from collections.abc import Callable
from functools import partial
from pathlib import PurePath
from typing import TypeVar

from lanternfish.host import Host, PathQueue, SilentDiskError, no_op_callback
from lanternfish.manifest import ShareUri, shown
from lanternfish.store import StoreError
from lanternfish.store.source import DISCONNECTED_DISK_ERRORS, REFUSED_NAME_ERRORS

ResultT = TypeVar("ResultT")
DISK_RETRY_INTERVAL_S = 3.0

# Any other error fails the download once it has occurred this many times in a row. Its first occurrence may
# only mean that the disk was unplugged in the middle of a job.
MAX_ATTEMPTS_AFTER_OTHER_ERRORS = 3

# The errors that can pass while the download waits, with what the user can do about each.
_PASSING_ERRORS = {
    **dict.fromkeys([errno.ENOSPC, errno.EDQUOT], "make room or reconnect the disk"),
    **dict.fromkeys(DISCONNECTED_DISK_ERRORS, "check the disk and its connection"),
    **dict.fromkeys([errno.EACCES, errno.EROFS], "make the folder writable"),
    errno.ENODEV: "reconnect the disk. If the folder was emptied on purpose, `get` it again",
    **dict.fromkeys(
        [errno.EAGAIN, errno.EBUSY, errno.EINTR, errno.EMFILE, errno.ENFILE, errno.ENOMEM],
        "it will be tried again",
    ),
}
_ADVICE_AFTER_FAILURE = {
    **dict.fromkeys(REFUSED_NAME_ERRORS, "save to a disk that allows these names"),
    errno.EFBIG: "save to a disk that allows files this large",
    errno.EPERM: "make the folder writable",
}


def disk_job_queue_name(uri: ShareUri, folder: PurePath | str) -> PathQueue:
    """Returns the name of the job queue that runs the disk operations of a download to this folder."""
    return PathQueue(_purpose(uri), PurePath(folder))


async def wait_for_disk_jobs(host: Host, uri: ShareUri) -> None:
    """Waits for the jobs that a link's downloads have queued, except on disks that hang.

    A download that has stopped releases its folder in its last job. That folder may have other names, so
    this waits for the link's downloads to every folder.
    """
    for queue in host.watchdog.busy_queues:
        if queue.startswith(_purpose(uri)):
            with contextlib.suppress(SilentDiskError):
                await host.await_job_unless_silent(queue, no_op_callback)


def _purpose(uri: ShareUri) -> str:
    return f"store {uri.info_hash.hex()}"


class DiskQueue:
    """Runs disk jobs one at a time, and retries a job for as long as its error is one that can pass."""

    def __init__(self, host: Host, queue: str, on_refused: Callable[[str, float], None]) -> None:
        self.busy = False
        self.trouble: str | None = None
        self.refusal: StoreError | None = None  # The store's own reason for failing a job, if any.
        self.waited_s = 0.0  # The sum of the pauses before failed jobs were retried.
        self._host = host
        self.name = queue
        self._on_refused = on_refused
        self._closed = False
        self._other_errors = 0

    def run(self, work: Callable[[], ResultT], done: Callable[[ResultT, float], None]) -> None:
        def succeeded(result: ResultT, now: float) -> None:
            self.busy, self.trouble, self._other_errors = False, None, 0
            if not self._closed:
                done(result, now)

        def failed(error: Exception, now: float) -> None:
            if self._closed:
                return
            if isinstance(error, StoreError):
                self.refusal = error
                self._on_refused(str(error), now)
            elif not isinstance(error, OSError):
                # Any other exception is a bug in this program, and must fail only this download.
                self._on_refused(f"Storing this collection failed unexpectedly: {error!r:.200}", now)
            else:
                code, cause = error.errno or 0, error.strerror or error
                self._other_errors = 0 if code in _PASSING_ERRORS else self._other_errors + 1
                if self._other_errors >= MAX_ATTEMPTS_AFTER_OTHER_ERRORS:
                    where = shown(str(error.filename)) if error.filename else "the collection"
                    advice = _ADVICE_AFTER_FAILURE.get(code, "correct that, or save to another folder")
                    self._on_refused(f"Cannot store {where}: {cause}. Nothing is lost: {advice}", now)
                    return
                self.trouble = (
                    f"{cause}. Nothing is lost: {_PASSING_ERRORS.get(code, 'it will be tried again')}"
                )
                self._host.timer(partial(retry, now), now + DISK_RETRY_INTERVAL_S)

        def retry(failed_at: float, now: float) -> None:
            self.waited_s += now - failed_at
            self.run(work, done)

        if not self._closed:
            self.busy = True
            self._host.run(self.name, work, succeeded, failed)

    def close(self, last: Callable[[], object]) -> None:
        self._closed = True
        self._host.run(self.name, last, no_op_callback, no_op_callback)
