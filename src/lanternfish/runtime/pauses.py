"""Records the times when the loop could not attend to its sockets, and works out why.

Every circuit through a relay waits for as long as the relay's loop does, so an operator needs to know whether
a long delay came from this program or from the machine. The record is shown only to the operator, in `status`
and in the metrics. journal/pauses.md has the pauses that it found.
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

# A shorter delay is not recorded. An echo crosses each relay twice, and may be delayed by 50 ms in all.
MIN_PAUSE_S = 0.01

MAX_PAUSES_KEPT = 10  # beyond this the shortest is forgotten
PAUSE_RETENTION_S = 24 * 3600

# The steps of a turn that are not callbacks.
WAKING = "waking up"
RECEIVING = "handling datagrams"
REPORTING = "writing events"
SENDING = "sending datagrams"


class PauseCause(Enum):
    """What took the largest part of a pause."""

    COLLECTOR = "garbage collector"
    OWN_WORK = "own work"  # the loop was computing, for example going through a large table
    THREADS = "other threads"  # they were computing, and so probably held the interpreter's lock
    DISK = "disk"  # the loop waited for its output to be written, or for memory to be read back from the disk
    HOST = "host"  # the operating system or the hypervisor did not run this process


@dataclass(frozen=True, slots=True)
class Pause:
    """One late or long turn of the loop."""

    ended_at: float
    seconds: float
    cause: PauseCause
    longest_step: str


class PauseLog:
    """Times each turn of the loop, and keeps the longest pauses.

    The loop calls `woke` when a turn begins, `finished` after each step, and `end_turn` before it waits.
    """

    def __init__(self, host: Host) -> None:
        self._host = host
        self._longest: list[Pause] = []
        self._counts: Counter[str] = Counter()  # by cause
        self._due_at = self._step_began = monotonic()
        self._longest_step: object = WAKING
        self._longest_step_time = 0.0
        self._collection_began = 0.0
        self._collector_time = 0.0  # in this turn
        self._loop_cpu_time = self._process_cpu_time = 0.0  # when the last turn ended
        self._page_faults = 0  # likewise

    def __enter__(self) -> None:
        """Starts to watch the garbage collector. The loop's own thread must call this."""
        gc.callbacks.append(self._time_collection)
        self._read_clocks()

    def __exit__(self, *_: object) -> None:
        gc.callbacks.remove(self._time_collection)

    def woke(self, late: float, now: float) -> None:
        """Begins a turn, `late` seconds after the loop asked to be woken."""
        self._due_at = now - late
        self._step_began = now
        self._longest_step = WAKING
        self._longest_step_time = late

    def finished(self, step: object) -> None:
        """Notes that a step of this turn has ended. `step` is its name, or the callback that ran."""
        now = monotonic()
        if now - self._step_began > self._longest_step_time:
            self._longest_step = step
            self._longest_step_time = now - self._step_began
        self._step_began = now

    def end_turn(self, now: float) -> None:
        if now - self._due_at >= MIN_PAUSE_S:
            seconds = now - self._due_at
            self._keep(Pause(now, seconds, self._cause_of(seconds), _name_of(self._longest_step)))
        self._read_clocks()

    def status(self, now: float) -> dict[str, Any]:
        recent = self._recent(now)
        return {
            "by_cause": dict(self._counts),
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
        waited_for_disk = self._longest_step == REPORTING or system.major_page_faults() > self._page_faults
        # The collector may have run in any thread, and its time must not count twice.
        shares = {
            PauseCause.COLLECTOR: self._collector_time,
            PauseCause.OWN_WORK: loop_time - self._collector_time,
            PauseCause.THREADS: threads_time - self._collector_time,
            PauseCause.DISK if waited_for_disk else PauseCause.HOST: waiting_time - threads_time,
        }
        return max(shares, key=shares.__getitem__)

    def _keep(self, pause: Pause) -> None:
        self._counts[pause.cause.value] += 1
        pauses = sorted([*self._recent(pause.ended_at), pause], key=lambda each: -each.seconds)
        self._longest = pauses[:MAX_PAUSES_KEPT]

    def _recent(self, now: float) -> list[Pause]:
        return [pause for pause in self._longest if now < pause.ended_at + PAUSE_RETENTION_S]

    def _read_clocks(self) -> None:
        self._loop_cpu_time = time.thread_time()
        self._process_cpu_time = time.process_time()
        self._page_faults = system.major_page_faults()
        self._collector_time = 0.0

    def _time_collection(self, phase: str, _details: dict[str, int]) -> None:
        if phase == "start":
            self._collection_began = time.thread_time()
        else:
            self._collector_time += time.thread_time() - self._collection_began


def _name_of(step: object) -> str:
    """A step's name. A callback has its name in the source code; its arguments may be secret."""
    while isinstance(step, partial):
        step = step.func
    return step if isinstance(step, str) else getattr(step, "__qualname__", type(step).__name__)
