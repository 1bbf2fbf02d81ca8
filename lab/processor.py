"""Simulated machines whose work takes processor time, so that they can be overloaded, or that rest or pause.

    with metered():
        relay = sim.machine("relay", kind=Computer)
        relay.cores = 0.25

The cost of each operation comes from a table and is not timed, so a seed still reproduces a run.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from random import Random
from typing import Any
from unittest.mock import patch

from lab.internet import MBIT
from lab.simulator import SOCKET_BUFFER, Machine, N
from lanternfish.crypto import PrivateKey, SigningKey, hybrid
from lanternfish.host import Host
from lanternfish.runtime.loop_pacer import LoopPacer
from lanternfish.runtime.udp import MAX_RECEIVE_BATCH
from lanternfish.wire import Address

# The costs of operations, in seconds on one core of a server. journal/overload-at-scale.md says how they were
# measured.
# The cost of receiving or of sending one datagram, including all the processing of an ordinary cell.
DATAGRAM_COST_S = 18e-6
CRYPTO_COSTS_S: dict[tuple[object, str], float] = {
    (PrivateKey, "__init__"): 24e-6,
    # The cost of a key exchange includes the hashing that Noise does after it.
    (PrivateKey, "exchange"): 40e-6,
    (hybrid.Initiator, "__init__"): 87e-6,  # Starting a hybrid handshake generates an ML-KEM key pair.
    (hybrid, "kem_encapsulate"): 32e-6,
    # Decapsulation is slower because it expands the private key from its seed again.
    (hybrid, "kem_decapsulate"): 113e-6,
    (SigningKey, "sign"): 22e-6,
}

# A process that shares its core runs for about this long at a stretch, and then waits for the others.
SLICE_S = 0.004
# It begins each slice with cold caches, and so needs this many times as long. That is fitted to real guards
# with 4% of a core (journal/jams.md). Each turn also has a fixed cost.
COLD_CACHE_FACTOR, TURN_COST_S = 2.5, 30e-6

# A relay's process stands still this often a second for each Mbit/s of its uplink, up to a limit, because a
# busier process loses its processor more often. journal/catching-up.md has the measurements.
PAUSES_PER_MBIT, MAX_PAUSES_PER_S, MEAN_PAUSE_S = 0.25, 30.0, 0.006

# A datagram in a socket, with its source and destination, and the kernel's stamp of its arrival.
Waiting = tuple[tuple[bytes, Address, Address], float]


class _Meter:
    running = False
    seconds = 0.0


@contextmanager
def metered() -> Iterator[None]:
    """Charges the cryptography of each handshake to the simulated machine that performs it."""

    def priced(function: Callable[..., Any], cost: float) -> Callable[..., Any]:
        def charge(*arguments: Any) -> Any:
            _Meter.seconds += cost
            return function(*arguments)

        return charge

    with ExitStack() as patches:
        patches.enter_context(patch.object(_Meter, "running", True))
        for (owner, name), cost in CRYPTO_COSTS_S.items():
            patches.enter_context(patch.object(owner, name, priced(getattr(owner, name), cost)))
        yield


class CpuLimitedMachine(Machine):
    """A simulated machine with a limited processor.

    While it works, timers are delayed and datagrams queue in its socket buffer.
    """

    cores = 1.0  # The processor's speed. A node has one event loop, so a value above 1 means a faster core.
    # When this many datagrams are queued in the socket, new datagrams are dropped.
    socket_buffer = SOCKET_BUFFER
    overflowed = 0  # The number of datagrams dropped because the socket buffer was full.
    busy_s = 0.0
    _free_at = _resume_at = 0.0

    def start(self, make: Callable[[Host, float], N]) -> N:
        assert _Meter.running, "handshakes would cost nothing outside `metered`"
        node = super().start(make)
        self._socket: deque[Waiting] = deque()
        self._pacer = LoopPacer(self.host, self._simulator.now)
        return node

    def _deliver(self, packet: tuple[bytes, Address, Address]) -> None:
        if self.node is None:
            return
        if len(self._socket) >= self.socket_buffer:
            self.overflowed += 1
            return
        self._socket.append((packet, self._simulator.now))
        if not self.paused:
            self._end_turn()

    def _end_turn(self) -> None:
        if self._simulator.now >= self._free_at:
            self._work(self._simulator.now)
            if not self._socket:
                return
        if self._resume_at != self._free_at:
            self._resume_at = self._free_at
            self._simulator._schedule(self._free_at, self._resume, None)

    def _resume(self, _: None) -> None:
        if self.node is not None and not self.paused:
            self._end_turn()

    def _work(self, now: float) -> None:
        host, socket, pacer = self.host, self._socket, self._pacer
        if now >= pacer.review_at:
            pacer.update_load_estimate(0, now)
        _Meter.seconds = 0.0
        batch = min(len(socket), MAX_RECEIVE_BATCH)
        for _ in range(batch):
            (datagram, source, _destination), host.arrived_at = socket.popleft()
            self.node.receive(datagram, source, now)
        host.arrived_at = math.inf
        host.timers.fire_due_timers(now)
        took = (_Meter.seconds + DATAGRAM_COST_S * (batch + len(host.outbox))) / self.cores
        self._free_at = now + took
        self.busy_s += took
        pacer.busy += took
        if host.outbox:
            self._simulator._send(self, host.outbox, self._free_at)
            host.outbox.clear()
        super()._end_turn()


class StarvedMachine(CpuLimitedMachine):
    """A simulated machine whose node gets only the part `cores` of a core, in slices.

    As in the real event loop, a turn reads one batch, looks at the clock again, fires its timers, and only
    then sends. The process may lose the core after each of those steps.
    """

    _used_s = 0.0  # The processor time used since the process last lost the core.
    _began_at: float | None = None  # When the present turn began, if it has yet to fire its timers.
    _moved = 0
    _rests_until = 0.0

    def _work(self, now: float) -> None:
        host, pacer = self.host, self._pacer
        _Meter.seconds = 0.0
        if self._began_at is None:
            self._began_at, host.stamps_arrivals = now, True
            if now >= pacer.review_at:
                pacer.update_load_estimate(self._moved, now)
            batch = min(len(self._socket), MAX_RECEIVE_BATCH)
            for _ in range(batch):
                (datagram, source, _destination), host.arrived_at = self._socket.popleft()
                self.node.receive(datagram, source, now)
            host.arrived_at = math.inf
            self._rests_until = now + pacer.turn * (batch < MAX_RECEIVE_BATCH)
            self._free_at = self._spend(batch, now)
        else:
            began_at, self._began_at = self._began_at, None
            host.timers.fire_due_timers(now)
            sent_at = self._spend(len(host.outbox), now)
            self._simulator._send(self, host.outbox, now)
            host.outbox.clear()
            pacer.busy += sent_at - began_at
            pacer.record_wakeup_lateness(sent_at - now)
            self._free_at = max(sent_at, 0 if host.timers.has_work_left else self._rests_until)
            Machine._end_turn(self)
            return
        self._resume_at = self._free_at
        self._simulator._schedule(self._free_at, self._resume, None)

    def _spend(self, datagrams: int, now: float) -> float:
        """Returns when a step that has moved so many datagrams is over."""
        took = COLD_CACHE_FACTOR * (_Meter.seconds + DATAGRAM_COST_S * datagrams + TURN_COST_S / 2)
        self._moved += datagrams
        self.busy_s += took
        slices, self._used_s = divmod(self._used_s + took, SLICE_S)
        return now + took + slices * SLICE_S * max(0, 1 / self.cores - 1)


class PausingMachine(Machine):
    """A simulated machine that stands still at random moments, as a volunteer's process does."""

    _chance: Random | None = None
    _stands_still = False  # Whether it has paused by itself, and not by a scenario's wish.

    def start(self, make: Callable[[Host, float], N]) -> N:
        if self._chance is None:
            self._chance = Random(f"{self._simulator.seed} {self.name} pauses")
            self._go_on(self._chance)
        return super().start(make)

    def pause(self) -> None:
        self._stands_still = False
        super().pause()

    def _stand_still(self, chance: Random) -> None:
        if not self.paused:
            self.paused = self._stands_still = self.running
        ends_at = self._simulator.now + chance.expovariate(1 / MEAN_PAUSE_S)
        self._simulator._schedule(ends_at, self._go_on, chance)

    def _go_on(self, chance: Random) -> None:
        if self._stands_still:
            self._stands_still = False
            self.resume()
        pauses_per_s = min(PAUSES_PER_MBIT * self.up.rate / MBIT, MAX_PAUSES_PER_S)
        begins_at = self._simulator.now + chance.expovariate(pauses_per_s)
        self._simulator._schedule(begins_at, self._stand_still, chance)


class PacedMachine(Machine):
    """A simulated machine that rests between turns for as long as a real event loop does.

    Datagrams and timers wait for the next turn, which adds some milliseconds to everything that is timed.
    """

    def start(self, make: Callable[[Host, float], N]) -> N:
        node = super().start(make)
        self._socket: list[Waiting] = []
        self._pacer = LoopPacer(self.host, self._simulator.now)
        self.host.stamps_arrivals = True
        self._moved = 0
        self._rests_until = self._resume_at = 0.0
        return node

    def _deliver(self, packet: tuple[bytes, Address, Address]) -> None:
        if self.node is not None and len(self._socket) < SOCKET_BUFFER:
            self._socket.append((packet, self._simulator.now))
            self._end_turn()

    def _end_turn(self, _: None = None) -> None:
        now, host, pacer = self._simulator.now, self.host, self._pacer
        if self.node is None or self.paused:
            return
        if now < self._rests_until:
            if self._resume_at != self._rests_until:
                self._resume_at = self._rests_until
                self._simulator._schedule(self._resume_at, self._end_turn, None)
            return
        if now >= pacer.review_at:
            pacer.update_load_estimate(self._moved, now)
        batch, self._socket = self._socket, []
        for (datagram, source, _destination), arrived_at in batch:
            host.arrived_at = arrived_at
            self.node.receive(datagram, source, now)
        host.arrived_at = math.inf
        host.timers.fire_due_timers(now)
        self._moved += len(batch) + len(host.outbox)
        self._rests_until = now if host.timers.has_work_left else now + pacer.turn
        super()._end_turn()
