"""Threads for blocking jobs: one for each queue that has work, so a slow disk holds up only its own queue."""

import threading
from collections.abc import Callable
from functools import partial
from queue import Empty, SimpleQueue

from lanternfish.host import Job

IDLE_TIMEOUT_S = 10  # a thread with nothing to do for this long ends

Callback = Callable[[float], object]


class Workers:
    def __init__(self, post: Callable[[Callback], None]) -> None:
        """`post` must arrange for its argument to be called on the loop."""
        self._post = post
        self._queues: dict[str, SimpleQueue[Job]] = {}
        self._lock = threading.Lock()

    def submit(self, job: Job) -> None:
        with self._lock:
            queue = self._queues.get(job.queue)
            if queue is None:
                queue = self._queues[job.queue] = SimpleQueue()
                # Every job is safe to interrupt, as a power cut might. So these threads need not delay an
                # exit.
                threading.Thread(target=self._serve, args=(job.queue, queue), daemon=True).start()
            queue.put(job)

    def _serve(self, name: str, queue: SimpleQueue[Job]) -> None:
        while True:
            try:
                self._post(_perform(queue.get(timeout=IDLE_TIMEOUT_S)))
            except Empty:
                with self._lock:
                    if queue.empty():
                        del self._queues[name]
                        return


def _perform(job: Job) -> Callback:
    """Does the work, and returns what the loop must do about the outcome."""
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
