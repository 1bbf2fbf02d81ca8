"""The event loop that runs one node with a real clock, real sockets and a real disk.

Only this loop's thread accesses the node. Other threads go through `call_soon_threadsafe` and
`call_and_wait`. The loop calls `poll` directly, because asyncio would add nothing here, and merely importing
it would delay every download.
"""

import contextlib
import gc
import json
import os
import socket
from collections import deque
from collections.abc import Callable
from functools import partial
from importlib import import_module
from queue import SimpleQueue
from random import SystemRandom
from time import sleep, time
from typing import TYPE_CHECKING, Any, TypeVar

from lanternfish import system
from lanternfish.host import UNSYNCED_VALUE_KEY, Event, Host, Node, Timer, no_op_callback
from lanternfish.runtime.former_guards import FormerGuards
from lanternfish.runtime.interpreter_lock import share_interpreter_lock
from lanternfish.runtime.pauses import (
    LOOP_STEP_WRITING_EVENTS,
    LoopPauseLog,
)
from lanternfish.runtime.saved_state import SavedState, UnchangingState
from lanternfish.runtime.turns import Turns
from lanternfish.runtime.udp import UdpSockets
from lanternfish.runtime.workers import LoopCallback, WorkerThreads
from lanternfish.system.sockets import monotonic

if TYPE_CHECKING:
    from lanternfish.node.tcp_fallback import TcpFallback
    from lanternfish.runtime.streams.carrier import StreamCarrier

ResultT = TypeVar("ResultT")

SAVE_RETRY_AFTER_S = 30
THREAD_RETRY_AFTER_S = 0.5
# Seconds to keep running before exit, so that the cells that close circuits are sent. If they are lost,
# relays expire the circuits anyway.
SHUTDOWN_DELAY_S = 0.05

# With these thresholds, the garbage collector's two young generations are collected after about 8,000 new
# objects, and all generations after about 250,000. Relays adjust them in operator/memory_usage.py.
GC_THRESHOLDS = (2000, 2, 30)
# A closed connection or a finished download is few objects but much memory, so a count of objects alone would
# leave a hundred megabytes of them waiting for a full collection. One is also made at this interval.
FULL_GC_INTERVAL_S = 60.0


class EventLoopDriver:
    """The event loop that feeds a node datagrams and timers, and performs the I/O that the node requests."""

    def __init__(self, udp: UdpSockets, saved_state: SavedState) -> None:
        self.udp = udp
        self.host = Host(SystemRandom(), time() - monotonic(), saved_state.load())
        self.host.instance_id = system.folder_instance_id(saved_state.folder)
        self.host.write_through, former = saved_state.save_at_once, FormerGuards(saved_state.folder)
        self.host.former_guards, self.host.note_former_guard = former.read(), former.add
        # Callbacks that each receive every event that the node reports.
        self.listeners: list[Callable[[Event, float], object]] = []
        self.pauses = LoopPauseLog(self.host)
        self._saved_state = saved_state
        self._saving = False
        self._awaiting_next_save: list[Timer] = []
        self._save_timer = self.host.timer(self._save)
        self._workers = WorkerThreads(self.call_soon_threadsafe)
        self.host.watchdog.position_of = self._workers.position_of
        self._posted: deque[LoopCallback] = deque()
        self._wakeup_reader, self._wakeup_writer = socket.socketpair()
        self._wakeup_writer.setblocking(False)
        self._turns = Turns(self.host, udp, self.pauses, self._posted, self._flush_host, monotonic, sleep)
        self._stop_timer = self.host.timer(self._turns.halt)
        self._thread_timer = self.host.timer(self._start_threads)
        self._gc_timer = self.host.timer(self._collect_garbage)
        if udp.allows_streams:
            self.host.streams.start_dialler = self._start_dialler
            self.host.streams.count_arrivals = lambda: udp.received
        # This records the decisions of the controller that journal/multipath.md describes, to show why a
        # download is slow. The file grows without limit.
        if trace_path := os.environ.get("LANTERNFISH_TRACE"):
            self.host.trace = partial(self._trace, trace_path)

    @staticmethod
    def now() -> float:
        return monotonic()

    @property
    def streams(self) -> "StreamCarrier | None":
        """The node's TCP sockets. A user has none until UDP has failed."""
        return self._turns.streams

    @streams.setter
    def streams(self, streams: "StreamCarrier") -> None:
        self._turns.streams = streams

    def call_soon_threadsafe(self, callback: LoopCallback) -> None:
        """Schedules `callback(now)` on the event loop. This is safe from any thread or signal handler."""
        self._posted.append(callback)
        # The write fails harmlessly if a wake-up is already pending or the event loop has ended.
        with contextlib.suppress(OSError):
            self._wakeup_writer.send(b"\0")

    def call_and_wait(self, function: Callable[[float], ResultT]) -> ResultT:
        """Runs `function(now)` on the event loop from another thread, and returns or raises its outcome."""
        outcome: SimpleQueue[tuple[ResultT] | Exception] = SimpleQueue()

        def run(now: float) -> None:
            try:
                outcome.put((function(now),))
            except Exception as error:
                outcome.put(error)

        self.call_soon_threadsafe(run)
        result = outcome.get()
        if isinstance(result, Exception):
            raise result
        return result[0]

    def status(self, now: float) -> dict[str, Any]:
        return {
            "load": round(self.host.load, 3),
            "pauses": self.pauses.status(now),
            "datagrams": {"sent": self.udp.sent, "received": self.udp.received},
            "tcp": self.streams and self.streams.status(),
            "drops": dict(self.host.drops),
        }

    def stop(self, when: float) -> None:
        """Makes `run` return no later than `when`. Only the event loop's thread may call this."""
        self._stop_timer.set_no_later_than(when)

    def run(self, node: Node, *, embedded: bool = False) -> None:
        """Runs the event loop until it is stopped.

        If it is `embedded` in another program, the interpreter's garbage collector and thread settings are
        left unchanged.
        """
        if not embedded:
            self._turns.share_lock = share_interpreter_lock
            with contextlib.suppress(ImportError):  # It is built only on Linux, and with a compiler.
                import_module("lanternfish.runtime._free_list").install()
            # Imported objects are never freed, so the garbage collector need not scan them again.
            gc.freeze()
            gc.set_threshold(*GC_THRESHOLDS)
            gc.enable()
            self._gc_timer.set(self.now() + FULL_GC_INTERVAL_S)
        try:
            with self.pauses:
                self._loop(node)
        finally:
            self.save_now()

    def save_now(self) -> bool:
        """Blocks until every value is on the disk, and returns False if that has failed."""
        self._saved_state.queue_for_saving(self.host.unsaved)
        return self._saved_state.save()

    def become_onlooker(self) -> None:
        """From now on the node saves nothing and draws no guard, since the home may have another."""
        self._saved_state = UnchangingState(self._saved_state.folder / "user.db")
        self.host.write_through, self.host.is_onlooker = self._saved_state.save_at_once, True

    def close(self) -> None:
        self.host.cancel_unstarted_tasks()
        self._workers.close()
        self.udp.close()
        if self.streams:
            self.streams.close()
        self._wakeup_reader.close()
        self._wakeup_writer.close()

    def _start_dialler(self, fallback: "TcpFallback") -> None:
        from lanternfish.runtime.streams.dialler import StreamDialler

        self.streams = self.streams or StreamDialler(self.host, self.udp, fallback)

    def _loop(self, node: Node) -> None:
        self._flush_host(self.now())
        self._turns.run(node.receive, self._wakeup_reader)

    def _trace(self, path: str, event: Event) -> None:
        def append() -> None:
            with open(path, "a", encoding="utf-8") as file:
                print(json.dumps(event), file=file)

        # Errors are ignored, because a trace file that cannot be written must not stop the node.
        self.host.run("trace", append, no_op_callback, no_op_callback)

    def _flush_host(self, now: float) -> None:
        host = self.host
        while host.events:  # The loop repeats because a listener may produce more events, datagrams or jobs.
            events = host.events.copy()
            host.events.clear()
            for event in events:
                for listener in self.listeners:
                    listener(event, now)
            self.pauses.end_step(LOOP_STEP_WRITING_EVENTS)
        self._start_jobs()  # They can run while the kernel sends.
        self._turns.send_outbox()
        if host.fresh_port_outbox:
            self.udp.send_from_fresh_port(host.fresh_port_outbox, host.drops, now)
            host.fresh_port_outbox.clear()
        if UNSYNCED_VALUE_KEY in host.unsaved:
            self._saved_state.unsynced.save(host.unsaved.pop(UNSYNCED_VALUE_KEY), host)
        if host.unsaved or host.awaiting_save:
            self._saved_state.queue_for_saving(host.unsaved)
            host.unsaved.clear()
            self._awaiting_next_save += host.awaiting_save
            host.awaiting_save.clear()
            self._save(now)
        self._start_jobs()

    def _start_jobs(self) -> None:
        for job in self.host.jobs:
            self._workers.submit(job)
        self.host.jobs.clear()
        if self._workers.unstarted:
            self._thread_timer.set_no_later_than(self.now() + THREAD_RETRY_AFTER_S)

    def _start_threads(self, now: float) -> None:
        self._workers.start_threads()
        self._start_jobs()

    def _save(self, now: float) -> None:
        if not self._saving:
            self._saving = True
            waiting, self._awaiting_next_save = self._awaiting_next_save, []
            self.host.run("memory", self._saved_state.save, partial(self._saved, waiting))

    def _saved(self, waiting: list[Timer], worked: bool, now: float) -> None:
        self._saving = False
        if self._awaiting_next_save:
            self._save_timer.set(now)
        elif self._saved_state.has_unsaved:
            self._save_timer.set(now if worked else now + SAVE_RETRY_AFTER_S)
        if self._saved_state.holds_outdated_consensus:
            self._awaiting_next_save += waiting
        else:
            for timer in waiting:
                timer.set(now)

    def _collect_garbage(self, now: float) -> None:
        self._gc_timer.set(now + FULL_GC_INTERVAL_S)
        # Relays set other thresholds, to avoid the pause. A node that has been nearly idle has little to
        # free.
        if gc.get_threshold() == GC_THRESHOLDS and gc.get_count()[2]:
            gc.collect()
