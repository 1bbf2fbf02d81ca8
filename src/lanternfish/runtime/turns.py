"""The event loop's turns: rest, read the sockets, fire the timers, and send.

This module is part of the cell plane. A turn that only moves cells therefore runs no interpreted code, which
would start with cold caches after every rest.
"""

import socket
from collections import deque
from collections.abc import Callable
from math import ceil, inf
from time import time
from typing import TYPE_CHECKING

from lanternfish.host import Host, no_op_callback
from lanternfish.runtime.loop_pacer import LoopPacer
from lanternfish.runtime.pauses import LOOP_STEP_RECEIVING, LOOP_STEP_SENDING, LoopPauseLog
from lanternfish.runtime.udp import MAX_RECEIVE_BATCH, UdpSockets
from lanternfish.runtime.workers import LoopCallback
from lanternfish.system.sockets import make_socket_poller
from lanternfish.wire import Address

if TYPE_CHECKING:
    from lanternfish.runtime.streams.carrier import StreamCarrier

# An iteration of the event loop that takes longer than this, usually because the process lost its processor,
# delays its cells by enough to be mistaken for a queue in the modem.
SLOW_LOOP_ITERATION_S = 0.015


class Turns:
    """Runs a node on the given sockets and clock. It calls `flush_host` for any output other than cells."""

    def __init__(
        self,
        host: Host,
        udp: UdpSockets,
        pauses: LoopPauseLog,
        posted: deque[LoopCallback],
        flush_host: Callable[[float], None],
        clock: Callable[[], float],
        sleep: Callable[[float], None],
    ) -> None:
        self._host, self._udp, self._pauses, self._posted = host, udp, pauses, posted
        self._flush_host, self._clock, self._sleep = flush_host, clock, sleep
        self._end_step, self._halted = pauses.end_step, False
        self._emptied_at = clock()  # When a socket was last read to its end.
        self.streams: StreamCarrier | None = None
        # Receives the rate of a user's datagrams, and a zero for a relay's, whose delay matters more.
        self.share_lock: Callable[[float], None] = no_op_callback

    def halt(self, now: float) -> None:
        self._halted = True

    def run(self, receive: Callable[[bytes, Address, float], None], wakeup: socket.socket) -> None:
        """Takes turns until `halt` is called. A byte on `wakeup` announces a posted callback."""
        host, udp, pauses, clock = self._host, self._udp, self._pauses, self._clock
        timers, wakeup_fd, polled = host.timers, wakeup.fileno(), None
        sleep_until = began = clock()
        pacer = LoopPacer(host, began)
        self.share_lock(0)
        while not self._halted:
            now = clock()
            pacer.busy += now - began
            overslept = 0.0
            if now < sleep_until and not timers.has_work_left:
                self._sleep(sleep_until - now)
                now = clock()
                overslept = now - sleep_until
                pacer.record_wakeup_lateness(overslept)
            streams = self.streams
            if udp.sockets is not polled or (streams is not None and streams.has_changed):
                polled = udp.sockets
                poll = make_socket_poller([wakeup_fd, *polled, *(streams.descriptors() if streams else ())])
            wait = timers.next_deadline() - now
            wait_ms = ceil(1000 * min(wait, 1.0)) if wait > 0 else 0
            ready = poll(wait_ms)
            began = clock()
            overwaited = max(0.0, began - now - wait_ms / 1000)
            if wait_ms and not ready:
                pacer.record_wakeup_lateness(overwaited)
            pauses.begin_iteration(overslept + overwaited, began)
            sleep_until = began + pacer.turn

            if began >= pacer.review_at:
                pacer.update_load_estimate(udp.sent + udp.received, began)
                # The offset to Unix time is refreshed, because the system clock may have been set or the
                # machine may have slept.
                host.unix_offset = time() - clock()
                self.share_lock(0 if host.is_reachable else 2 * pacer.cells_per_s)
                if udp.can_try_segments and not host.is_reachable:
                    udp.try_segments(host.segments.review(began))

            ready_streams = []
            for descriptor, _ in ready:
                if descriptor == wakeup_fd:
                    wakeup.recv(4096)
                elif descriptor not in polled:
                    ready_streams.append(descriptor)
                elif self._receive_batch(descriptor, receive) >= MAX_RECEIVE_BATCH:
                    sleep_until = 0.0
            if ready_streams and streams:
                host.stamps_arrivals = False
                if not streams.receive(ready_streams, receive):
                    sleep_until = 0.0
            self._finish_turn(began)

    def send_outbox(self) -> None:
        host = self._host
        if outbox := host.outbox:
            self._udp.segments_only_to = None if host.is_reachable else host.segments.proven
            streams = self.streams
            self._udp.send(outbox if streams is None else streams.send(outbox, self._clock()), host.drops)
            outbox.clear()
            self._pauses.end_step(LOOP_STEP_SENDING)

    def _receive_batch(self, descriptor: int, receive: Callable[[bytes, Address, float], None]) -> int:
        batch = self._udp.receive(descriptor)
        # The clock is read after the socket. In the other order, a pause between the two reads would make
        # cells seem to arrive before they were sent, which would corrupt the delay estimates.
        now = self._clock()
        host, count, times = self._host, len(batch), self._udp.arrival_times
        host.stamps_arrivals = bool(times)
        if count > 1 and not times:
            host.unknown_wait_s = now - self._emptied_at
        if count < MAX_RECEIVE_BATCH:
            self._emptied_at = now
        batch.reverse()
        times.reverse()
        while batch:  # Each datagram is freed at once, so that an outgoing one reuses its cached memory.
            datagram, source = batch.pop()
            if times:
                host.arrived_at = times.pop()
            receive(datagram, source, now)
        host.arrived_at, host.unknown_wait_s = inf, 0.0
        self._pauses.end_step(LOOP_STEP_RECEIVING)
        return count

    def _finish_turn(self, began: float) -> None:
        host, pauses, clock = self._host, self._pauses, self._clock
        for _ in range(len(self._posted)):
            callback = self._posted.popleft()
            callback(clock())
            pauses.end_step(callback)
        now = clock()
        host.timers.fire_due_timers(now, self._end_step)
        if host.events or host.jobs or host.unsaved or host.awaiting_save or host.fresh_port_outbox:
            self._flush_host(now)
        else:
            self.send_outbox()
        now = clock()
        if now - began > SLOW_LOOP_ITERATION_S:
            host.slow_turns.append((began, now))
        pauses.end_iteration(now)
