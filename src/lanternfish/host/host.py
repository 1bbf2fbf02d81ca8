"""The interfaces between a node and its driver: the services a node uses, and the calls a driver makes."""

import math
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Any, NoReturn, Protocol, TypeVar

from lanternfish.abandonment import run_until_abandoned
from lanternfish.host.coroutines import Task, TaskDoneCallback, suspend_task_until
from lanternfish.host.segments import HostSegments
from lanternfish.host.streams import HostStreams
from lanternfish.host.timers import Timer, TimerQueue
from lanternfish.host.watchdog import JobWatchdog, SilentDiskError
from lanternfish.wire import Address

ResultT = TypeVar("ResultT")

MAX_SLOW_TURNS = 64  # This many slow iterations of the event loop are remembered.
Event = dict[str, Any]
SECRET_SIZE = 32
SERVICE_RESTART_PAUSE_S = 10.0

# The saved value for which the driver reserves disk space, because a node must never go back to an older
# consensus. If it was ever saved there, the next start finds that copy, newer or older, under the second key.
SAVED_CONSENSUS_KEY, RESERVE_CONSENSUS_KEY = "relay-list", "relay-list-reserve"
# The saved value that may change many times a second. The driver writes it at once, but does not sync it. It
# outlasts a killed process, whereas a power cut may leave an older value or garbage. It must never shrink.
UNSYNCED_VALUE_KEY = "unsynced"
# The saved value that holds a relay's onion keys. The driver leaves no earlier version of it on the disk.
SAVED_ONION_KEYS_KEY = "onion-keys"
# The start of the keys of a relay's record of CREATE cells, and a bound on the size of those keys and values.
# The driver saves them even on a full disk. Of two values for one key, the later must sort after the earlier.
REPLAY_PAGE_KEY_PREFIX, MAX_REPLAY_PAGES_BYTES = "replays-", 540_000


def no_op_callback(*_: object) -> None:
    """A callback that does nothing. Assigning it over another callback releases that callback's owner."""


def _raise_unless_from_disk(error: Exception) -> None:
    if not isinstance(error, OSError):
        raise error


class Closable(Protocol):
    """An object that its owner must close, such as a download or a lookup."""

    def close(self, now: float) -> None: ...


@dataclass(frozen=True, slots=True)
class BlockingJob:
    """Blocking work that runs outside the event loop.

    When the work ends, exactly one of `done` and `failed` is called on the event loop.
    """

    queue: str  # Jobs with the same queue name run one at a time, in order.
    work: Callable[[], Any]
    done: Callable[[Any, float], object]
    # If this callback is None, an exception from the work is treated as a bug and stops the node.
    failed: Callable[[Exception, float], object] | None


class Host:
    """A node's timers, source of randomness, saved state and pending output.

    The driver empties the outboxes, `jobs`, `events` and `unsaved` after every iteration of the event loop,
    which keeps their size bounded.
    """

    def __init__(
        self, random: Random, unix_offset: float = 0, memory: dict[str, bytes] | None = None
    ) -> None:
        # The operating system's random generator in production, and a seeded generator in the simulator.
        self.random = random
        self.unix_offset = unix_offset
        self.timers = TimerQueue()
        self.outbox: list[tuple[bytes, Address]] = []
        # These datagrams are sent from a fresh UDP port, to which no peer has been sending. Replies that
        # arrive promptly are delivered to the node as usual.
        self.fresh_port_outbox: list[tuple[bytes, Address]] = []
        self.streams = HostStreams()
        self.segments = HostSegments()
        self.jobs: list[BlockingJob] = []
        self.watchdog = JobWatchdog(self)
        self.events: list[Event] = []
        self.unsaved: dict[str, bytes] = {}
        # The driver takes these timers with `unsaved`, and fires them once the consensus is on the disk.
        self.awaiting_save: list[Timer] = []
        self.saves_at_once = False  # Whether no crash can come between `save_value` and the write.
        self.drops: Counter[str] = Counter()  # The count of dropped input and output, by reason.
        # The fraction of recent time in which the event loop was busy. The driver sets this value.
        self.load = 0.0
        # The seconds between iterations of the event loop on an idle machine, or zero if the driver does not
        # space them out. The driver sets this value.
        self.turn = 0.0
        # The seconds by which iterations of the event loop run later than on an idle machine. The driver sets
        # this value.
        self.lag = 0.0
        # When the datagram that is being delivered reached its socket, where it may have waited for this
        # process. A driver that cannot tell leaves this infinite, and says how long the wait can have been.
        self.arrived_at = math.inf
        self.unknown_wait_s = 0.0
        self.stamps_arrivals = False  # Whether the driver could tell for the latest datagram.
        # Returns the seconds for which arriving cells and due timers may wait, so that the driver wakes less
        # often. The driver asks a few times a second.
        self.tolerable_wait_s: Callable[[float], float] = lambda now: 0.0
        # The last time that this node did something in which somebody notices each round trip.
        self.interactive_at = -math.inf
        # The start and end times of the latest iterations of the event loop that took unusually long to send
        # their datagrams, oldest first. The driver appends to this.
        self.slow_turns: deque[tuple[float, float]] = deque(maxlen=MAX_SLOW_TURNS)
        # The fraction of their size limits that the large tables may use. See
        # `budget.allowed_table_fraction`.
        self.room = 1.0
        # An optional callback that receives a trace of the node's decisions.
        self.trace: Callable[[Event], object] | None = None
        # False if IPv4 has no route or gets no answers, in which case a user chooses guards with IPv6
        # addresses.
        self.has_ipv4 = True
        self.now = 0.0  # The current time, for coroutines only. Callbacks receive the time as an argument.
        self.task: Task | None = None  # The task whose coroutine is currently running.
        self.unstarted_tasks: dict[Task, None] = {}  # The tasks whose coroutines have yet to take a step.
        self.is_reachable = False  # Whether this node is known to accept inbound links from any address.
        # Survives a restart of the node, but differs in a copied home or a cloned machine. The driver sets
        # this value. It is never sent.
        self.instance_id = b""
        # The driver sets the next three. The calls block, because a datagram that has been sent to the wrong
        # relay cannot be taken back, so they are only for rare choices of relays.
        self.write_through: Callable[[str, bytes], bool] | None = None
        # The relays through which any home in this place has seeded, even one that has since been emptied.
        self.former_guards: list[bytes] = []
        self.note_former_guard: Callable[[bytes], object] = no_op_callback
        # Whether this is not the home's node, and so may neither draw a guard nor show itself to a new one.
        self.is_onlooker = False
        # Is told why a supervised service has failed. In the simulator, a bug must fail the test.
        self.on_failed_service: Callable[[Exception], object] = _raise_unless_from_disk
        self._memory = dict(memory or {})

    def cancel_unstarted_tasks(self) -> None:
        """Python would warn that their coroutines were never awaited."""
        for task in [*self.unstarted_tasks]:
            task.cancel(self.now)

    # A simulated node is simply dropped. The collector finalises it before its coroutines, which are younger.
    __del__ = cancel_unstarted_tasks

    def unix_time(self, now: float) -> float:
        """Converts `now` to Unix time. `now` is monotonic time, which is meaningless to other nodes."""
        return now + self.unix_offset

    def unrested_arrival(self, now: float) -> float:
        """Returns when the present datagram would have been delivered if the loop did not rest."""
        at, earliest = self.arrived_at, now - self.turn
        return now if at > now else at if at > earliest else earliest

    def send_delay_s(self, made_at: float) -> float:
        """Returns how long a datagram that was made at this time waited in the outbox, if that was long."""
        for began, sent_at in reversed(self.slow_turns):
            if began <= made_at:
                return max(0.0, sent_at - made_at)
        return 0.0

    def timer(self, callback: Callable[[float], object], due: float | None = None) -> Timer:
        timer = Timer(self.timers, callback)
        if due is not None:
            timer.set(due)
        return timer

    def run(
        self,
        queue: str,
        work: Callable[[], ResultT],
        done: Callable[[ResultT, float], object],
        failed: Callable[[Exception, float], object] | None = None,
    ) -> None:
        def end(callback: Callable[[Any, float], object], outcome: object, now: float) -> None:
            self.watchdog.note_ended(queue)
            callback(outcome, now)

        self.watchdog.note_submitted(queue)
        self.jobs.append(BlockingJob(queue, work, partial(end, done), failed and partial(end, failed)))

    def spawn(self, coroutine: Coroutine[Any, Any, Any], on_end: TaskDoneCallback | None = None) -> Task:
        return Task(self, coroutine, on_end)

    def supervise(self, service: Callable[[], Awaitable[object]]) -> Task:
        """Runs background work that no request owns. If it fails, it begins again after a pause."""

        async def run() -> None:
            while True:
                try:
                    await service()
                    return
                except Exception as error:
                    self.on_failed_service(error)
                await self.sleep(SERVICE_RESTART_PAUSE_S)

        return self.spawn(run())

    def current_task(self) -> Task:
        assert self.task, "only a coroutine can wait"
        return self.task

    async def sleep(self, seconds: float) -> None:
        deadline = self.now + seconds
        while self.now < deadline:
            await suspend_task_until(deadline)

    async def raise_if_cancelled(self) -> None:
        """Stops the calling coroutine at this point if it has cancelled its own task."""
        if self.current_task().ended:
            await suspend_task_until()

    async def wait_until_cancelled(self) -> NoReturn:
        """Waits until the coroutine is cancelled."""
        while True:
            await suspend_task_until()

    async def await_callback(self, start: Callable[[Callable[[ResultT, float], None]], Closable]) -> ResultT:
        """Starts a callback-based operation, waits for its callback, and returns the result.

        The operation is closed if the coroutine is cancelled or interrupted before the callback.
        """
        task = self.current_task()
        results: list[ResultT] = []

        def done(result: ResultT, now: float) -> None:
            results.append(result)
            task.wake()

        operation = start(done)
        try:
            while not results:
                await suspend_task_until()
        except BaseException:
            if not results:
                operation.close(self.now)
            raise
        return results[0]

    async def await_blocking_job(
        self, queue: str, work: Callable[[], ResultT], undo: Callable[[ResultT], object] = no_op_callback
    ) -> ResultT:
        """Runs blocking work outside the event loop, and returns its result or raises its exception.

        If the coroutine is cancelled while it waits, work that has not started is skipped. If the work has
        started and succeeds, `undo` receives the result so that it can release whatever the work acquired.
        `undo` runs on the same queue, before any job that is submitted after the cancellation.
        """
        return await self._await_job(queue, work, undo, suspend_task_until)

    async def await_reading(
        self,
        queue: str,
        work: Callable[[], ResultT],
        on_late_result: Callable[[ResultT], object] = no_op_callback,
    ) -> ResultT:
        """Awaits work that may be dropped at any point. Once cancelled, it ends at `stop_if_abandoned`.

        If it succeeds all the same, `on_late_result` receives the result, on the event loop.
        """
        return await self._await_job(queue, work, no_op_callback, suspend_task_until, on_late_result)

    async def await_job_unless_silent(self, queue: str, work: Callable[[], ResultT]) -> ResultT:
        """Awaits work that the caller can do without. Raises SilentDiskError if its queue stops moving."""

        def require_moving() -> None:
            if queue in self.watchdog.silent:
                raise SilentDiskError(queue)

        async def wait() -> None:
            require_moving()
            await self.watchdog.news.wait()

        require_moving()
        return await self._await_job(queue, work, no_op_callback, wait)

    async def await_job_noting_silence(
        self, queue: str, work: Callable[[], ResultT], note_silence: Callable[[], object]
    ) -> ResultT:
        """Awaits work for as long as it takes, and calls `note_silence` while its queue does not move."""

        async def wait() -> None:
            if queue in self.watchdog.silent:
                note_silence()
            await self.watchdog.news.wait()

        return await self._await_job(queue, work, no_op_callback, wait)

    async def _await_job(
        self,
        queue: str,
        work: Callable[[], ResultT],
        undo: Callable[[ResultT], object],
        wait: Callable[[], Awaitable[None]],
        on_late_reading: Callable[[ResultT], object] | None = None,
    ) -> ResultT:
        task = self.current_task()
        results: list[ResultT] = []
        endings: list[Exception | None] = []
        abandoned = False

        def end(error: Exception | None, now: float) -> None:
            endings.append(error)
            task.wake()

        def perform() -> None:
            if on_late_reading and not abandoned:
                run_until_abandoned(lambda: results.append(work()), lambda: abandoned)
            elif not abandoned:
                results.append(work())

        def end_late(_: object, now: float) -> None:
            if on_late_reading and results:
                self.now = now
                on_late_reading(results[0])

        self.run(queue, perform, end, end)
        task.awaited_queue = queue
        try:
            while not endings:
                await wait()
        except BaseException:
            abandoned = True
            self.run(queue, lambda: results and undo(results[0]), end_late, no_op_callback)
            raise
        finally:
            task.awaited_queue = None
        if endings[0]:
            raise endings[0]
        return results[0]

    def report(self, event: str, **fields: object) -> None:
        """Queues an event for the program that runs the node. The fields must be serialisable as JSON."""
        self.events.append({"event": event, **fields})

    def load_saved_value(self, key: str) -> bytes | None:
        return self._memory.get(key)

    def save_value(self, key: str, value: bytes) -> None:
        """Saves a value across restarts. A crash may lose recent values, but never leaves a partial one."""
        self._memory[key] = self.unsaved[key] = value

    def after_saving_consensus(self, callback: Callable[[float], object]) -> None:
        """Calls back once no restart can find an older consensus than the last one saved, if ever."""
        self.awaiting_save.append(self.timer(callback))

    def save_at_once(self, key: str, value: bytes, *, or_later: bool = True) -> bool:
        """Saves a value before it returns, so that the home's next node finds it however this one ends.

        Returns False if the disk refuses. The value is then saved later or, without `or_later`, dropped.
        """
        if self.write_through and self.write_through(key, value):
            self._memory[key] = value
            self.unsaved.pop(key, None)
            return True
        if or_later or not self.write_through:
            self.save_value(key, value)
        return not self.write_through

    def persistent_secret(self, key: str) -> bytes:
        """Returns a named secret, which is generated on first use and saved across restarts."""
        if (secret := self.load_saved_value(key)) is None:
            self.save_value(key, secret := self.random.randbytes(SECRET_SIZE))
        return secret


class Node(Protocol):
    """The interface through which a driver runs a relay, a client or any other node.

    In each iteration of its event loop, the driver delivers datagrams and the results of finished jobs, fires
    due timers, and collects the host's pending output.
    """

    host: Host

    def receive(self, datagram: bytes, source: Address, now: float) -> None: ...

    def status(self, now: float) -> dict[str, Any]: ...
