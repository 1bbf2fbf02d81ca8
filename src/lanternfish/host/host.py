"""What a node may ask of the world, and what a driver may ask of a node."""

from collections import Counter
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from random import Random
from typing import Any, NoReturn, Protocol, TypeVar

from lanternfish.host.coroutines import OnEnd, Task, suspend
from lanternfish.host.timers import Timer, Timers
from lanternfish.wire import Address

T = TypeVar("T")
Event = dict[str, Any]
SECRET_SIZE = 32


def ignore(*_: object) -> None:
    """A callback that does nothing. Replacing another callback with it also releases that one's owner."""


class Closable(Protocol):
    """Any of a node's objects that must be closed, such as a download or a lookup."""

    def close(self, now: float) -> None: ...


@dataclass(frozen=True, slots=True)
class Job:
    """Blocking work, done away from the network loop. Exactly one of the callbacks follows, on the loop."""

    queue: str  # jobs with the same queue run one at a time, in order
    work: Callable[[], Any]
    done: Callable[[Any, float], object]
    failed: Callable[[Exception, float], object] | None  # without one, a failure is a bug and ends the node


class Host:
    """A node's timers, randomness, saved state and pending output.

    The driver empties the outboxes, `jobs`, `events` and `unsaved` after every turn, which bounds them.
    """

    def __init__(
        self, random: Random, unix_offset: float = 0, memory: dict[str, bytes] | None = None
    ) -> None:
        self.random = random  # the operating system's in production, seeded in the simulator
        self.unix_offset = unix_offset
        self.timers = Timers()
        self.outbox: list[tuple[bytes, Address]] = []
        # These leave from a port that nobody has been sending to. Prompt answers reach the node as usual.
        self.fresh_port_outbox: list[tuple[bytes, Address]] = []
        self.jobs: list[Job] = []
        self.events: list[Event] = []
        self.unsaved: dict[str, bytes] = {}
        self.drops: Counter[str] = Counter()  # by reason
        self.load = 0.0  # the fraction of recent time in which the loop was busy; the driver sets it
        self.turn = 0.0  # seconds between the loop's turns on an idle machine, if it spaces them; likewise
        self.lag = 0.0  # seconds by which the loop's turns are later than on an idle machine; likewise
        self.room = 1.0  # the part of their limits that the large tables may use: see `budget.room`
        self.trace: Callable[[Event], object] | None = None  # set if the owner wants a trace of decisions
        self.has_ipv4 = True  # if IPv4 has no route or stays silent, a user takes guards that have IPv6
        self.now = 0.0  # for coroutines only. Callbacks are told the time
        self.task: Task | None = None  # the one that is taking a step
        self.is_reachable = False  # strangers are known to be able to call this node
        self._memory = dict(memory or {})

    def unix_time(self, now: float) -> float:
        """Converts `now`, which is monotonic and means nothing to other nodes, to Unix time."""
        return now + self.unix_offset

    def timer(self, callback: Callable[[float], object], due: float | None = None) -> Timer:
        timer = Timer(self.timers, callback)
        if due is not None:
            timer.set(due)
        return timer

    def run(
        self,
        queue: str,
        work: Callable[[], T],
        done: Callable[[T, float], object],
        failed: Callable[[Exception, float], object] | None = None,
    ) -> None:
        self.jobs.append(Job(queue, work, done, failed))

    def spawn(self, coroutine: Coroutine[Any, Any, Any], on_end: OnEnd | None = None) -> Task:
        return Task(self, coroutine, on_end)

    def current_task(self) -> Task:
        assert self.task, "only a coroutine can wait"
        return self.task

    async def sleep(self, seconds: float) -> None:
        deadline = self.now + seconds
        while self.now < deadline:
            await suspend(deadline)

    async def checkpoint(self) -> None:
        """Goes no further if the coroutine has just cancelled itself."""
        if self.current_task().ended:
            await suspend()

    async def forever(self) -> NoReturn:
        """Waits until the coroutine is cancelled."""
        while True:
            await suspend()

    async def called_back(self, start: Callable[[Callable[[T, float], None]], Closable]) -> T:
        """Waits for an operation that ends by calling back. It is closed if the coroutine is cancelled."""
        task = self.current_task()
        results: list[T] = []

        def done(result: T, now: float) -> None:
            results.append(result)
            task.wake()

        operation = start(done)
        try:
            while not results:
                await suspend()
        except BaseException:
            if not results:
                operation.close(self.now)
            raise
        return results[0]

    async def job(self, queue: str, work: Callable[[], T], undo: Callable[[T], object] = ignore) -> T:
        """Like `run`, for a coroutine: returns or raises what `work` does.

        If the coroutine is cancelled meanwhile, work that has not begun is skipped. Otherwise `undo` is given
        the result, on the same queue and before any later job, so that it can release what `work` acquired.
        """
        task = self.current_task()
        results: list[T] = []
        endings: list[Exception | None] = []
        abandoned = False

        def end(error: Exception | None, now: float) -> None:
            endings.append(error)
            task.wake()

        self.run(queue, lambda: None if abandoned else results.append(work()), end, end)
        try:
            while not endings:
                await suspend()
        except BaseException:
            abandoned = True
            self.run(queue, lambda: results and undo(results[0]), ignore, ignore)
            raise
        if endings[0]:
            raise endings[0]
        return results[0]

    def report(self, event: str, **fields: object) -> None:
        """Reports an event to whoever runs the node. The fields must suit JSON."""
        self.events.append({"event": event, **fields})

    def recall(self, key: str) -> bytes | None:
        return self._memory.get(key)

    def remember(self, key: str, value: bytes) -> None:
        """Keeps a value across restarts. A crash may lose the newest values, but never tears one."""
        self._memory[key] = self.unsaved[key] = value

    def secret(self, key: str) -> bytes:
        """Returns a named secret, which is drawn on first use and then remembered."""
        if (secret := self.recall(key)) is None:
            self.remember(key, secret := self.random.randbytes(SECRET_SIZE))
        return secret


class Node(Protocol):
    """What a driver runs.

    In each turn the driver delivers datagrams and finished jobs, expires timers, and empties the host.
    """

    host: Host

    def receive(self, datagram: bytes, source: Address, now: float) -> None: ...

    def status(self, now: float) -> dict[str, Any]: ...
