"""Runs blocking jobs on threads. Each job queue has its own thread, so a slow disk delays only one queue."""

import contextlib
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from queue import Empty, SimpleQueue

from lanternfish.host import BlockingJob, OneOffQueue, no_op_callback

WORKER_IDLE_TIMEOUT_S = 10  # A worker thread exits after it has been idle for this long.
DELIVERY_POLL_INTERVAL_S = 0.001

# Threads that wait for the GIL wake up thousands of times a second, and pass it on at every system call. With
# more queues than this, jobs therefore run in turn, which is several times faster (journal/many-threads.md).
MAX_INDEPENDENT_QUEUES = 32
# A job that has run for this long is probably waiting for a disk, so the next one starts beside it.
MAX_TURN_S = 0.05

LoopCallback = Callable[[float], object]


class WorkerThreads:
    """Runs each named queue of blocking jobs on its own thread, and posts the results to the event loop."""

    def __init__(self, post: Callable[[LoopCallback], None]) -> None:
        """`post` must schedule the callback that it is given on the event loop."""
        self._post: Callable[[LoopCallback], object] = post
        self._queues: dict[str, SimpleQueue[BlockingJob]] = {}
        self.unstarted = deque[str]()
        self._running: dict[str, int] = {}  # The thread of each queue whose job is running.
        self._delivering: set[str] = set()  # The queues whose threads still hold a job that has ended.
        self._lock = threading.Lock()
        self._line = threading.Lock()  # The first in line holds this, while the others sleep.
        self._turn_done, self._turn_ends_at = threading.Event(), 0.0

    def submit(self, job: BlockingJob) -> None:
        with self._lock:
            if (queue := self._queues.get(job.queue)) is None:
                queue = self._queues[job.queue] = SimpleQueue()
                self.unstarted.append(job.queue)
            queue.put(job)
        self.start_threads()

    def start_threads(self) -> None:
        """Gives each new queue its thread. Those for which the system has none stay `unstarted`."""
        with contextlib.suppress(RuntimeError):
            while self.unstarted:
                # Workers are daemon threads, which do not delay the program's exit. Every job is safe to
                # interrupt, because it must also survive a power cut.
                name = self.unstarted[0]
                threading.Thread(target=self._serve, args=(name, self._queues[name]), daemon=True).start()
                self.unstarted.popleft()

    def close(self) -> None:
        """Lets go of the event loop. Only a job that has yet to end can keep it in memory afterwards."""
        self._post = no_op_callback
        delivering = self._delivering.copy()
        while delivering := delivering & self._delivering:
            time.sleep(DELIVERY_POLL_INTERVAL_S)

    def position_of(self, queue: str) -> object:
        """Returns a value that stays the same only while a queue's job is blocked in one call.

        The job's innermost frame tells hours of hashing from a hang, without any help from the job. Its
        variables tell the turns of a loop apart.
        """
        if (thread := self._running.get(queue)) and (frame := sys._current_frames().get(thread)):
            return frame, frame.f_lasti, [*map(id, frame.f_locals.values())]
        return object()

    def _serve(self, name: str, queue: SimpleQueue[BlockingJob]) -> None:
        while True:
            idle_s = 0 if isinstance(name, OneOffQueue) else WORKER_IDLE_TIMEOUT_S
            try:
                self._run(queue.get(timeout=idle_s))
                self._delivering.discard(name)
            except Empty:
                with self._lock:
                    if queue.empty():
                        del self._queues[name]
                        return

    def _run(self, job: BlockingJob) -> None:
        done = self._take_turn() if len(self._queues) > MAX_INDEPENDENT_QUEUES else None
        self._running[job.queue] = threading.get_ident()
        deliver = _perform(job)
        self._delivering.add(job.queue)
        del self._running[job.queue]
        self._post(deliver)
        if done:
            done.set()

    def _take_turn(self) -> threading.Event:
        """Waits for the job ahead, and returns the event that lets the next one start."""
        with self._line:
            self._turn_done.wait(self._turn_ends_at - time.monotonic())
            self._turn_done, self._turn_ends_at = threading.Event(), time.monotonic() + MAX_TURN_S
            return self._turn_done


def _perform(job: BlockingJob) -> LoopCallback:
    """Runs a job, and returns the callback that delivers its result or exception on the event loop."""
    try:
        result = job.work()
    except Exception as caught:
        error = caught

        def fail(now: float) -> None:
            if job.failed is None:
                raise error
            job.failed(error, now)

        return fail
    return partial(job.done, result)
