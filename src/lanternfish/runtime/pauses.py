"""Records the times when the event loop could not serve its sockets, and determines the cause.

Every circuit through a relay is delayed while the relay's event loop is paused, so an operator needs to know
whether this program or the machine caused a long delay. The record is shown only to the operator, in `status`
and in the metrics. journal/pauses.md describes the pauses found so far.
"""

import gc
import time
from collections import Counter
from dataclasses import dataclass
from enum import Enum
from functools import partial
from typing import Any

from lanternfish import system
from lanternfish.host import Host
from lanternfish.system.sockets import monotonic

# Shorter pauses of the event loop are not recorded. An echo crosses each relay twice, and its total delay may
# be at most 50 ms.
MIN_RECORDED_LOOP_PAUSE_S = 0.01

# Reading the processor's clocks takes three system calls, so they are read only this often. In between, each
# short iteration is taken to have used the processor throughout.
CLOCK_READING_INTERVAL_S = 0.04

MAX_PAUSES_KEPT = 10  # When more pauses than this are recorded, the shortest is forgotten.
PAUSE_RETENTION_S = 24 * 3600

# The names of the steps in an event-loop iteration that are not callbacks.
LOOP_STEP_WAKING = "waking up"
LOOP_STEP_RECEIVING = "handling datagrams"
LOOP_STEP_WRITING_EVENTS = "writing events"
LOOP_STEP_SENDING = "sending datagrams"


class PauseCause(Enum):
    """The cause that accounts for the largest part of an event-loop pause."""

    COLLECTOR = "garbage collector"
    OWN_WORK = "own work"  # The event loop itself was computing, for example scanning a large table.
    # Other threads were computing, and so probably held Python's global interpreter lock.
    THREADS = "other threads"
    # The event loop waited for its output to be written, or for swapped-out memory to be read back.
    DISK = "disk"
    HOST = "host"  # The operating system or the hypervisor did not run this process.


@dataclass(frozen=True, slots=True)
class LoopPause:
    """One iteration of the event loop that started late or ran for too long."""

    ended_at: float
    seconds: float
    cause: PauseCause
    longest_step: str


class LoopPauseLog:
    """Times each iteration of the event loop, and keeps the longest pauses.

    The loop calls `begin_iteration` when an iteration begins, `end_step` after each step, and `end_iteration`
    before it waits.
    """

    def __init__(self, host: Host) -> None:
        self._host = host
        self._longest: list[LoopPause] = []
        self._counts: Counter[str] = Counter()  # The number of event-loop pauses so far, by cause.
        self._total_s = 0.0
        self._due_at = self._began = self._step_began = self._clocks_read_at = monotonic()
        self._longest_step: object = LOOP_STEP_WAKING
        self._longest_step_time = 0.0
        self._collection_began = 0.0
        # The seconds spent in the garbage collector during the current loop iteration.
        self._collector_time = 0.0
        # The processor time of the loop's thread and of the whole process, when the last iteration ended.
        self._loop_cpu_time = self._process_cpu_time = 0.0
        self._page_faults = 0  # The process's count of major page faults when the clocks were read.

    def __enter__(self) -> None:
        """Starts timing the garbage collector. This must be called on the event loop's thread."""
        gc.callbacks.append(self._time_collection)
        self._read_clocks()

    def __exit__(self, *_: object) -> None:
        gc.callbacks.remove(self._time_collection)

    def begin_iteration(self, late: float, now: float) -> None:
        """Begins timing an iteration that started `late` seconds after the loop asked to be woken."""
        self._due_at = now - late
        self._began = self._step_began = now
        self._longest_step = LOOP_STEP_WAKING
        self._longest_step_time = late

    def end_step(self, step: object) -> None:
        """Records the end of one step of the iteration.

        `step` is the step's name, or the callback that ran.
        """
        now = monotonic()
        if now - self._step_began > self._longest_step_time:
            self._longest_step = step
            self._longest_step_time = now - self._step_began
        self._step_began = now

    def end_iteration(self, now: float) -> None:
        if now - self._due_at >= MIN_RECORDED_LOOP_PAUSE_S:
            seconds = now - self._due_at
            self._keep(LoopPause(now, seconds, self._cause_of(seconds), _name_of(self._longest_step)))
            self._read_clocks()
        elif now >= self._clocks_read_at + CLOCK_READING_INTERVAL_S:
            self._read_clocks()
        else:
            self._loop_cpu_time += now - self._began
            self._process_cpu_time += now - self._began
        self._collector_time = 0.0

    def status(self, now: float) -> dict[str, Any]:
        recent = self._recent(now)
        return {
            "by_cause": dict(self._counts),
            "total_s": round(self._total_s, 3),
            "longest_s": round(recent[0].seconds, 3) if recent else 0,
            "longest": [
                {
                    "at": round(self._host.unix_time(pause.ended_at - pause.seconds), 3),
                    "duration_s": round(pause.seconds, 3),
                    "cause": pause.cause.value,
                    "longest_step": pause.longest_step,
                }
                for pause in recent
            ],
        }

    def _cause_of(self, seconds: float) -> PauseCause:
        loop_time = time.thread_time() - self._loop_cpu_time
        threads_time = time.process_time() - self._process_cpu_time - loop_time
        waiting_time = max(0, seconds - loop_time)
        threads_time = min(threads_time, waiting_time)
        waited_for_disk = (
            self._longest_step == LOOP_STEP_WRITING_EVENTS or system.major_page_faults() > self._page_faults
        )
        # The garbage collector may have run in any thread, so its time is subtracted to avoid counting it
        # twice.
        shares = {
            PauseCause.COLLECTOR: self._collector_time,
            PauseCause.OWN_WORK: loop_time - self._collector_time,
            PauseCause.THREADS: threads_time - self._collector_time,
            PauseCause.DISK if waited_for_disk else PauseCause.HOST: waiting_time - threads_time,
        }
        return max(shares, key=shares.__getitem__)

    def _keep(self, pause: LoopPause) -> None:
        self._counts[pause.cause.value] += 1
        self._total_s += pause.seconds
        pauses = sorted([*self._recent(pause.ended_at), pause], key=lambda each: -each.seconds)
        self._longest = pauses[:MAX_PAUSES_KEPT]

    def _recent(self, now: float) -> list[LoopPause]:
        return [pause for pause in self._longest if now < pause.ended_at + PAUSE_RETENTION_S]

    def _read_clocks(self) -> None:
        self._loop_cpu_time = time.thread_time()
        self._process_cpu_time = time.process_time()
        self._page_faults = system.major_page_faults()
        self._clocks_read_at = monotonic()

    def _time_collection(self, phase: str, _details: dict[str, int]) -> None:
        if phase == "start":
            self._collection_began = time.thread_time()
        else:
            self._collector_time += time.thread_time() - self._collection_began


def _name_of(step: object) -> str:
    """Returns the name of a loop step. A callback's arguments are omitted, because they may be secret."""
    while isinstance(step, partial):
        step = step.func
    return step if isinstance(step, str) else getattr(step, "__qualname__", type(step).__name__)
