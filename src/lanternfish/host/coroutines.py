"""Coroutines that run on a host's timers, for work that is a sequence of steps.

They need no asyncio, so the simulator runs them in virtual time, and a seed repeats them exactly. They are
for the application layer. Cells are too many to be given a coroutine's turn each, and keep their callbacks.

Two rules make them simple to reason about:

- Cancelling is immediate. The coroutine's `finally` blocks and context managers have run by the time that
  `cancel` returns, and nothing else of it ever runs, so no late result can reach it. Such a block cannot
  wait. It hands any blocking work to `Host.run`.
- A coroutine is resumed only when the node's reports have all been delivered. What it sees of the node is
  therefore never ahead of what the listeners have been told.
"""

import contextlib
import math
import types
from collections.abc import Callable, Container, Coroutine, Generator, Iterator
from typing import TYPE_CHECKING, Any, Self, TypeVar

if TYPE_CHECKING:
    from lanternfish.host.host import Host

T = TypeVar("T")

OnEnd = Callable[[Any, Exception | None], object]  # is given the result, or else the exception


@types.coroutine
def suspend(deadline: float = math.inf) -> Generator[float, None, None]:
    """Waits until the task is woken, or the deadline has come. The caller must look for itself which."""
    yield deadline


class Task:
    """One running coroutine. It takes its first step after the call that made it has returned."""

    def __init__(self, host: "Host", coroutine: Coroutine[Any, Any, Any], on_end: OnEnd | None) -> None:
        """Without `on_end`, an exception is a bug and ends the node. A cancelled task does not call it."""
        self.ended = False
        self._host = host
        self._coroutine = coroutine
        self._on_end = on_end
        self._interruption: Exception | None = None
        self._timer = host.timer(self._step, 0)

    def __del__(self) -> None:
        self._coroutine.close()  # a node may be killed before a task's first step, which is no mistake

    def wake(self) -> None:
        if not self.ended:
            self._timer.set(0)

    def interrupt(self, error: Exception) -> None:
        """Has the error raised in the coroutine, at the place where it is waiting."""
        self._interruption = self._interruption or error
        self.wake()

    def cancel(self, now: float) -> None:
        """Ends the task at once. A task that cancels itself ends when it next waits."""
        self.ended = True
        self._timer.close()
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
                self._timer.set_by(deadline)
        finally:
            host.task = None

    def _end(self, result: object, error: Exception | None) -> None:
        cancelled, self.ended = self.ended, True
        self._timer.close()
        if self._on_end is None and error:
            raise error
        if self._on_end and not cancelled:
            self._on_end(result, error)


class Signal:
    """Lets coroutines wait for a condition. Whoever may have changed the condition calls `notify`."""

    def __init__(self, host: "Host") -> None:
        self._host = host
        self._waiting: dict[Task, None] = {}

    def notify(self, *_: object) -> None:
        """Ignores its arguments, so that it can serve as any callback."""
        for task in self._waiting:
            task.wake()

    async def wait(self) -> None:
        """Returns at the next notification, and perhaps sooner."""
        await self._wait_until(math.inf)

    async def until(self, condition: Callable[[], T], timeout: float = math.inf) -> T:
        """Returns the condition's first true value, or its false one after the timeout."""
        deadline = self._host.now + timeout
        while not (value := condition()) and self._host.now < deadline:
            await self._wait_until(deadline)
        return value

    async def _wait_until(self, deadline: float) -> None:
        task = self._host.current_task()
        self._waiting[task] = None
        try:
            await suspend(deadline)
        finally:
            del self._waiting[task]


class TaskGroup:
    """Tasks that last as long as a `with` block. An exception in any of them is raised in that block."""

    def __init__(self, host: "Host") -> None:
        self._host = host
        self._parent = host.current_task()
        self._tasks: dict[object, Task] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.keep_only(())

    def __contains__(self, key: object) -> bool:
        return key in self._tasks

    def spawn(self, key: object, coroutine: Coroutine[Any, Any, Any]) -> None:
        """Starts a task, in the place of any other that has this key."""

        def on_end(_: object, error: Exception | None) -> None:
            del self._tasks[key]
            if error:
                self._parent.interrupt(error)

        self.cancel(key)
        self._tasks[key] = Task(self._host, coroutine, on_end)

    def keep_only(self, keys: Container[object]) -> None:
        for key in [key for key in self._tasks if key not in keys]:
            self.cancel(key)

    def cancel(self, key: object) -> None:
        if task := self._tasks.pop(key, None):
            task.cancel(self._host.now)


class Semaphore:
    """Admits a limited number of tasks at once, in the order in which they came."""

    def __init__(self, host: "Host", places: int) -> None:
        self._host = host
        self._free = places
        self._queue: dict[Task, None] = {}

    @property
    def full(self) -> bool:
        return not self._free

    @property
    def contended(self) -> bool:
        return bool(self._queue)

    async def acquire(self) -> contextlib.AbstractContextManager[None]:
        """Waits for a place. Use it as `with await semaphore.acquire():`."""
        task = self._host.current_task()
        self._queue[task] = None
        try:
            while not (self._free and next(iter(self._queue)) is task):
                await suspend()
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
