"""All of a node's timers in one heap, so that thousands of waiting circuits use no processor time."""

import math
from collections.abc import Callable
from heapq import heapify, heappop, heappush

# Entries for cancelled and rescheduled timers stay in the heap until a sweep removes them. A sweep runs when
# the heap exceeds twice its size after the previous sweep, plus this many entries.
MAX_STALE_TIMER_ENTRIES = 1024

_NEVER = math.inf


class Timer:
    """A callback with a deadline that can be changed.

    Postponing the deadline does not touch the heap, so it is cheap enough to do for every cell.
    """

    __slots__ = ("_callback", "_queued", "_timers", "due")

    def __init__(self, timers: "TimerQueue", callback: Callable[[float], object]) -> None:
        self._timers = timers
        self._callback = callback
        self.due = _NEVER
        # The time of this timer's entry in the heap, which is never later than `due`.
        self._queued = _NEVER

    @property
    def armed(self) -> bool:
        return self.due != _NEVER

    def set(self, due: float) -> None:
        self.due = due
        if due < self._queued:
            self._timers._enqueue(self)

    def set_no_later_than(self, due: float) -> None:
        """Sets the timer to `due`, unless it is already set to fire sooner."""
        if due < self.due:
            self.set(due)

    def set_after_input(self, now: float) -> None:
        """Fires as soon as the event loop has read its sockets. The loop does not rest before that."""
        self.set(now + 1e-6)
        self._timers.has_work_left = True

    def cancel(self) -> None:
        self.due = _NEVER

    def close(self) -> None:
        """Cancels the timer permanently and drops its callback.

        Dropping the callback breaks the reference cycle, so the owner is freed without garbage collection.
        """
        self.due = _NEVER
        self._callback = _nothing


def _nothing(now: float) -> None:
    pass


class TimerQueue:
    """The priority queue of one node's timers, which the driver fires with `fire_due_timers`."""

    def __init__(self) -> None:
        self.has_work_left = False  # Whether a timer has just given way to input, and will go on after it.
        self._heap: list[tuple[float, int, Timer]] = []
        # Timers with equal deadlines fire in the order in which they entered the heap, so runs are
        # reproducible.
        self._order = 0
        self._sweep_above = MAX_STALE_TIMER_ENTRIES

    def next_deadline(self) -> float:
        """Returns when `fire_due_timers` should next be called, or infinity if the heap is empty."""
        return self._heap[0][0] if self._heap else _NEVER

    def fire_due_timers(self, now: float, after_each: Callable[[object], None] | None = None) -> None:
        """Fires every timer that is due, including timers that the callbacks set for `now`.

        `after_each` is called with each callback after that callback returns, so that the driver can measure
        how long the callback took.
        """
        heap, self.has_work_left = self._heap, False
        while heap and heap[0][0] <= now:
            queued, _, timer = heappop(heap)
            if queued != timer._queued:
                continue
            timer._queued = _NEVER
            if timer.due <= now:
                timer.due = _NEVER
                callback = timer._callback
                callback(now)
                if after_each:
                    after_each(callback)
            elif timer.due != _NEVER:
                self._enqueue(timer)

    def _enqueue(self, timer: Timer) -> None:
        timer._queued = timer.due
        self._order += 1
        heappush(self._heap, (timer.due, self._order, timer))
        if len(self._heap) > self._sweep_above:
            self._sweep()

    def _sweep(self) -> None:
        # A stale heap entry keeps its timer's owner in memory, so without this sweep a flood of short-lived
        # circuits could exhaust memory.
        entries = self._heap.copy()
        self._heap.clear()
        for queued, order, timer in entries:
            if timer.due == _NEVER:
                timer._queued = _NEVER
            elif queued == timer._queued:
                self._heap.append((queued, order, timer))
        heapify(self._heap)
        self._sweep_above = 2 * len(self._heap) + MAX_STALE_TIMER_ENTRIES
