"""Lets other threads run coroutines on the node's event loop."""

import contextlib
import threading
from collections.abc import Coroutine
from concurrent.futures import Future, InvalidStateError, wait
from typing import Any, TypeVar

from lanternfish.runtime.driver import EventLoopDriver
from lanternfish.runtime.errors import Refused

ResultT = TypeVar("ResultT")

# A thread that waits for a result wakes this often, so that Ctrl-C can interrupt it on every operating
# system.
INTERRUPT_POLL_INTERVAL_S = 0.25


class ThreadBridge:
    """Runs coroutines on the event loop for other threads, and returns their results as futures.

    The loop's own thread must not use it. After `close`, every call raises Refused.
    """

    def __init__(self, driver: EventLoopDriver, closed_message: str) -> None:
        self.post = driver.call_soon_threadsafe
        self._host = driver.host
        self._closed_message = closed_message
        self._pending: set[Future[Any]] | None = set()
        self._unstarted: set[Coroutine[Any, Any, Any]] = set()
        self._lock = threading.Lock()

    def submit(self, coroutine: Coroutine[Any, Any, ResultT]) -> Future[ResultT]:
        """Starts a coroutine on the event loop. Cancelling the returned future cancels the coroutine."""
        future: Future[ResultT] = Future()

        def start(now: float) -> None:
            self._unstarted.discard(coroutine)
            task = self._host.spawn(coroutine, lambda result, error: self._settle(future, result, error))
            future.add_done_callback(lambda _: future.cancelled() and self.post(task.cancel))

        with self._lock:
            if self._pending is None:
                coroutine.close()
                raise Refused(self._closed_message, "stopped")
            self._pending.add(future)
            self._unstarted.add(coroutine)
        future.add_done_callback(self._forget)
        self.post(start)
        return future

    def run(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        future = self.submit(coroutine)
        try:
            while not wait([future], INTERRUPT_POLL_INTERVAL_S).done:
                pass
            return future.result()
        finally:
            future.cancel()

    def close(self) -> None:
        """Fails all pending and future calls. Call this after the event loop has ended."""
        with self._lock:
            pending, self._pending = self._pending or set(), None
        while self._unstarted:  # Python would print a warning for each.
            self._unstarted.pop().close()
        for future in pending:
            self._settle(future, None, Refused(self._closed_message, "stopped"))

    def _forget(self, future: Future[Any]) -> None:
        with self._lock:
            if self._pending:
                self._pending.discard(future)

    @staticmethod
    def _settle(future: Future[Any], result: object, error: Exception | None) -> None:
        with contextlib.suppress(InvalidStateError):  # The caller may already have cancelled the future.
            future.set_exception(error) if error else future.set_result(result)
