"""Coroutines that run on a host's timers, for work that is a sequence of steps.

These coroutines do not use asyncio, so the simulator can run them in virtual time and reproduce a run exactly
from its seed. They are meant for the application layer. The code that handles cells uses callbacks, because
resuming a coroutine for each cell would be too slow.

Two rules make the coroutines simple to reason about:

- Cancellation is immediate. When `cancel` returns, the coroutine's `finally` blocks and context managers have
  run and the coroutine never runs again, so no late result can reach it. Cleanup code cannot await, and must
  pass any blocking work to `Host.run`.
- A coroutine is resumed only after all the node's pending events have been delivered. The state that a
  coroutine sees is therefore never newer than the state that event listeners have been told about.
"""

import contextlib
import math
import types
from collections.abc import Callable, Container, Coroutine, Generator, Iterator
from typing import TYPE_CHECKING, Any, Self, TypeVar

if TYPE_CHECKING:
    from lanternfish.host.host import Host

ResultT = TypeVar("ResultT")

# A task's completion callback, which receives the result and the exception. The exception is None on success.
TaskDoneCallback = Callable[[Any, Exception | None], object]


@types.coroutine
def suspend_task_until(deadline: float = math.inf) -> Generator[float, None, None]:
    """Suspends the task until it is woken or the deadline passes. The caller must check which occurred."""
    yield deadline


class Task:
    """A running coroutine, like `asyncio.Task`. It starts from a timer, never inside its constructor."""

    def __init__(
        self, host: "Host", coroutine: Coroutine[Any, Any, Any], on_end: TaskDoneCallback | None
    ) -> None:
        """Schedules the coroutine, and calls `on_end` when it finishes unless the task was cancelled.

        Without `on_end`, an exception from the coroutine is treated as a bug and stops the node. That is only
        for protocol code. Anything above it passes its failure to a request, or uses `Host.supervise`.
        """
        self.ended = False
        self.awaited_queue: str | None = None  # The queue of the blocking job that it is waiting for.
        self._host = host
        self._coroutine = coroutine
        self._on_end = on_end
        self._interruption: Exception | None = None
        self._timer = host.timer(self._step, 0)
        host.unstarted_tasks[self] = None

    def wake(self) -> None:
        if not self.ended:
            self._timer.set(0)

    def interrupt(self, error: Exception) -> None:
        """Arranges for `error` to be raised inside the coroutine, at the point where it is waiting."""
        self._interruption = self._interruption or error
        self.wake()

    def cancel(self, now: float) -> None:
        """Ends the task immediately. A task that cancels itself ends the next time it is suspended."""
        self.ended = True
        self._timer.close()
        self._host.unstarted_tasks.pop(self, None)
        if self._host.task is not self:
            self._host.now = now
            self._coroutine.close()

    def _step(self, now: float) -> None:
        host = self._host
        if host.events:
            self._timer.set(math.nextafter(now, math.inf))
            return
        host.now = now
        host.task = self
        host.unstarted_tasks.pop(self, None)
        error, self._interruption = self._interruption, None
        try:
            deadline = self._coroutine.throw(error) if error else self._coroutine.send(None)
        except StopIteration as stop:
            self._end(stop.value, None)
        except Exception as failure:
            self._end(None, failure)
        else:
            if self.ended:
                self._coroutine.close()
            else:
                self._timer.set_no_later_than(deadline)
        finally:
            host.task = None

    def _end(self, result: object, error: Exception | None) -> None:
        cancelled, self.ended = self.ended, True
        self._timer.close()
        if self._on_end is None and error:
            raise error
        if self._on_end and not cancelled:
            self._on_end(result, error)


class ConditionVariable:
    """A condition variable for coroutines. Code that may have changed the condition calls `notify`."""

    def __init__(self, host: "Host", wider: "ConditionVariable | None" = None) -> None:
        """Whoever waits for the `wider` one is notified too."""
        self._host = host
        self._wider = wider
        self._waiting: dict[Task, None] = {}

    def notify(self, *_: object) -> None:
        """Wakes all waiting tasks. Arguments are ignored, so that this method can serve as any callback."""
        for task in self._waiting:
            task.wake()
        if self._wider:
            self._wider.notify()

    async def wait(self) -> None:
        """Waits for the next notification. Spurious wake-ups are possible."""
        await self._wait_until(math.inf)

    async def wait_until(self, condition: Callable[[], ResultT], timeout: float = math.inf) -> ResultT:
        """Waits until `condition` returns a true value or the timeout passes, and returns its last value."""
        deadline = self._host.now + timeout
        while not (value := condition()) and self._host.now < deadline:
            await self._wait_until(deadline)
        return value

    async def _wait_until(self, deadline: float) -> None:
        task = self._host.current_task()
        self._waiting[task] = None
        try:
            await suspend_task_until(deadline)
        finally:
            del self._waiting[task]


class TaskGroup:
    """A set of child tasks that are cancelled when the enclosing `with` block exits.

    An exception in any child task is raised inside that block.
    """

    def __init__(self, host: "Host") -> None:
        self._host = host
        self._parent = host.current_task()
        self._tasks: dict[object, Task] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.cancel_all_except(())

    def __contains__(self, key: object) -> bool:
        return key in self._tasks

    def spawn(self, key: object, coroutine: Coroutine[Any, Any, Any]) -> None:
        """Starts a child task, after cancelling any existing child task with the same key."""

        def on_end(_: object, error: Exception | None) -> None:
            del self._tasks[key]
            if error:
                self._parent.interrupt(error)

        self.cancel(key)
        self._tasks[key] = Task(self._host, coroutine, on_end)

    def cancel_all_except(self, keys: Container[object]) -> None:
        for key in [key for key in self._tasks if key not in keys]:
            self.cancel(key)

    def cancel(self, key: object) -> None:
        if task := self._tasks.pop(key, None):
            task.cancel(self._host.now)


class Semaphore:
    """Limits how many tasks hold a resource at once. Waiting tasks are admitted in order of arrival."""

    def __init__(self, host: "Host", places: int) -> None:
        self._host = host
        self._free = places
        self._queue: dict[Task, None] = {}

    @property
    def is_full(self) -> bool:
        return not self._free

    @property
    def has_waiters(self) -> bool:
        return bool(self._queue)

    async def acquire(self, is_exempt: Callable[[], bool] = bool) -> contextlib.AbstractContextManager[None]:
        """Waits for a free slot. Use this method as `with await semaphore.acquire():`.

        A task that `is_exempt` when it arrives, or when it is woken, goes on without one.
        """
        task = self._host.current_task()
        self._queue[task] = None
        try:
            while not (self._free and next(iter(self._queue)) is task):
                if is_exempt():
                    return contextlib.nullcontext()
                await suspend_task_until()
            self._free -= 1
            return self._place()
        finally:
            del self._queue[task]
            self._wake_first()

    @contextlib.contextmanager
    def _place(self) -> Iterator[None]:
        try:
            yield
        finally:
            self._free += 1
            self._wake_first()

    def _wake_first(self) -> None:
        if self._free and self._queue:
            next(iter(self._queue)).wake()
