"""Runs a download's disk jobs, and retries them while the disk is full or disconnected."""

import errno
from collections.abc import Callable
from typing import TypeVar

from lanternfish.host import Host, no_op_callback
from lanternfish.store import StoreError

ResultT = TypeVar("ResultT")
DISK_RETRY_INTERVAL_S = 3.0

_ADVICE = {
    **dict.fromkeys([errno.EACCES, errno.EPERM, errno.EROFS], "make the folder writable"),
    **dict.fromkeys(
        [errno.EINVAL, errno.EILSEQ, errno.ENAMETOOLONG], "save to a disk that allows these names"
    ),
    errno.ENODEV: "reconnect the disk. If the folder was emptied on purpose, `get` it again",
    **dict.fromkeys([errno.EAGAIN, errno.EBUSY, errno.EMFILE, errno.ENFILE], "it will be tried again"),
    errno.EFBIG: "save to a disk that allows files this large",
}


class DiskQueue:
    """Runs disk jobs one at a time, and retries any job that fails with an operating system error."""

    def __init__(self, host: Host, queue: str, on_refused: Callable[[str, float], None]) -> None:
        self.busy = False
        self.trouble: str | None = None
        self._host = host
        self._queue = queue
        self._on_refused = on_refused
        self._closed = False

    def run(self, work: Callable[[], ResultT], done: Callable[[ResultT, float], None]) -> None:
        def succeeded(result: ResultT, now: float) -> None:
            self.busy, self.trouble = False, None
            if not self._closed:
                done(result, now)

        def failed(error: Exception, now: float) -> None:
            if self._closed:
                return
            if isinstance(error, StoreError):
                self._on_refused(str(error), now)
            elif not isinstance(error, OSError):
                # Any other exception is a bug in this program, and must fail only this download.
                self._on_refused(f"Storing this collection failed unexpectedly: {error!r:.200}", now)
            else:
                advice = _ADVICE.get(error.errno or 0, "make room or reconnect the disk")
                self.trouble = f"{error.strerror or error}. Nothing is lost: {advice}"
                self._host.timer(lambda now: self.run(work, done), now + DISK_RETRY_INTERVAL_S)

        if not self._closed:
            self.busy = True
            self._host.run(self._queue, work, succeeded, failed)

    def close(self, last: Callable[[], object]) -> None:
        self._closed = True
        self._host.run(self._queue, last, no_op_callback, no_op_callback)
