"""The simulator's internet, applied in user space to a real node's real socket. It needs no root.

The sender works out when its uplink's queue and the route would deliver each datagram, and transmits the
datagram at once with that time appended. The receiver holds the datagram until that time, and then for its
own downlink's queue. A sender that waits for a processor therefore delays nothing that it has already sent,
as on a real network. The machines' clocks must agree to about 20 ms.

Programs that are not the lab's, such as a person's own `lanternfish get`, have their route applied at the
lab's end in both directions.
"""

import struct
from collections import Counter
from collections.abc import Callable, Container
from heapq import heappop, heappush
from random import Random
from time import monotonic
from typing import Any

from lab.internet import HEADERS, MBIT, Fifo, Route, Weather
from lab.workload import Member
from lanternfish.host import Host, Node
from lanternfish.runtime.udp import UdpSockets
from lanternfish.wire import Address, sizes

# Datagrams are released on a grid of this many seconds, because waking a process costs more than a cell.
TICK = 0.002
LATE = 0.02  # A machine that often releases datagrams this many seconds late is too busy to be timed.
# The event loop reads datagrams in batches, so they have already waited in the socket. A wait in the emulated
# downlink that is shorter than this many seconds is therefore skipped.
RESTED = 0.005
MAX_ROUTES = 20_000  # The cache of routes is emptied at this size. The seed recreates the same routes.
# A stamp is the Unix time at which a datagram should arrive, and a marker. The marker is needed because a
# node also sends unstamped datagrams, such as its answers to an authority's temporary ports.
STAMP = struct.Struct("!d4s")
STAMP_MARKER = b"\xffLAB"

Datagrams = list[tuple[bytes, Address]]


class DelayLine:
    """Holds datagrams until they are due, and then releases them in batches."""

    def __init__(self, host: Host, release: Callable[[Datagrams, float], object]) -> None:
        self.waiting: dict[float, Datagrams] = {}  # Keyed by the tick in which the datagrams are due.
        self.released = self.late = 0
        self._ticks: list[float] = []  # The keys of `waiting`, as a heap.
        self._host, self._release = host, release
        self._timer = host.timer(lambda now: self.release(now, now))

    def hold(self, addressed: tuple[bytes, Address], due: float) -> None:
        tick = due // TICK
        if together := self.waiting.get(tick):
            together.append(addressed)
        else:
            self.waiting[tick] = [addressed]
            heappush(self._ticks, tick)
            if self._ticks[0] == tick:
                self._timer.set((tick + 1) * TICK)

    def release(self, until: float, now: float) -> None:
        ticks, batch, host = self._ticks, [], self._host
        before_s = host.unknown_wait_s
        if ticks:  # The kernel's stamps say nothing of these datagrams, which may be released late.
            host.unknown_wait_s = max(before_s, now - (ticks[0] + 1) * TICK)
        while ticks and (ends := (ticks[0] + 1) * TICK) <= until:
            batch += (together := self.waiting.pop(heappop(ticks)))
            if now - ends > LATE:
                self.late += len(together)
        self.released += len(batch)
        if ticks:
            self._timer.set(ends)
        self._release(batch, now)
        host.unknown_wait_s = before_s


class EmulatedUdp(UdpSockets):
    """Replaces the driver's sockets. The driver must run the wrapper that `attach` returns for its node."""

    datagram_bytes = sizes.CELL_SIZE + STAMP.size
    allows_streams = False

    def __init__(self, address: Address, member: Member, weather: Weather, seed: int) -> None:
        super().__init__(address)
        self.up = Fifo(member.up_mbit * MBIT, member.buffer_ms / 1000)
        self.down = Fifo(member.down_mbit * MBIT, member.buffer_ms / 1000)
        self.is_cut = False
        self.chance = Random()
        self._address = address
        self._weather = weather
        self._seed = seed
        self._routes: dict[Address, Route] = {}

    def attach(self, node: Node, lab_ports: Container[int], *, stamped: bool = False) -> Node:
        """Datagrams to and from `lab_ports` carry their time of arrival if they are `stamped`.

        Otherwise their sender holds them, which also suits a lab in which some nodes have ordinary sockets.
        """
        transmit, drops = super().send, node.host.drops
        self._host = node.host
        self.stamped_ports = lab_ports if stamped else ()
        self._unstamped = DelayLine(node.host, lambda batch, _: transmit(batch, drops))
        behind = _Behind(self, node, lab_ports)
        self.in_transit = behind.in_transit
        return behind

    def shape(self, up_mbit: float, down_mbit: float) -> None:
        self.is_cut = not up_mbit
        if not self.is_cut:
            self.up.rate, self.down.rate = up_mbit * MBIT, down_mbit * MBIT

    def route(self, other: Address) -> Route:
        route = self._routes.get(other)
        if route is None:
            if len(self._routes) >= MAX_ROUTES:
                self._routes.clear()
            route = self._routes[other] = self._weather.route(self._seed, str(self._address), str(other))
        return route

    def send(self, outbox: Datagrams, drops: Counter[str]) -> None:
        if self.is_cut:
            return
        now, up, routes, chance = monotonic(), self.up, self._routes, self.chance
        stamped = []
        for datagram, address in outbox:
            if up.admit(len(datagram) + HEADERS, now) is None:
                continue
            arrival = (routes.get(address) or self.route(address)).carry(up.idle_at, chance)
            if arrival is None:
                continue
            if address[1] in self.stamped_ports:
                stamped.append(
                    (datagram + STAMP.pack(arrival + self._host.unix_offset, STAMP_MARKER), address)
                )
            else:
                self._unstamped.hold((datagram, address), arrival)
        if stamped:
            super().send(stamped, drops)


class _Behind:
    """Wraps a node, and delays its incoming datagrams for their route and for the node's downlink."""

    def __init__(self, udp: EmulatedUdp, node: Node, lab_ports: Container[int]) -> None:
        self.host = node.host
        self._udp = udp
        self._node = node
        self._lab_ports = lab_ports
        self.in_transit = DelayLine(node.host, self._arrive)
        self._incoming = DelayLine(node.host, self._deliver)

    def receive(self, datagram: bytes, source: Address, now: float) -> None:
        self.host.stamps_arrivals = False  # The kernel's stamp precedes the emulated route.
        if datagram.endswith(STAMP_MARKER):
            arrival, _ = STAMP.unpack(datagram[-STAMP.size :])
            self.in_transit.hold((datagram[: -STAMP.size], source), arrival - self.host.unix_offset)
        elif source[1] in self._lab_ports:
            self._enter_downlink(datagram, source, now)
        elif self._udp.chance.random() >= (route := self._udp.route(source)).loss:
            self.in_transit.hold((datagram, source), now + route.delay)

    def _arrive(self, batch: Datagrams, now: float) -> None:
        for datagram, source in batch:
            self._enter_downlink(datagram, source, now)

    def _enter_downlink(self, datagram: bytes, source: Address, now: float) -> None:
        udp = self._udp
        due = None if udp.is_cut else udp.down.admit(len(datagram) + HEADERS, now)
        if due is None:
            return
        if due < now + RESTED + self.host.lag:
            if self._incoming.waiting:
                # Earlier datagrams are delivered first, which keeps the order without delaying this one.
                self._incoming.release(due + TICK, now)
            self._node.receive(datagram, source, now)
        else:
            self._incoming.hold((datagram, source), due)

    def status(self, now: float) -> dict[str, Any]:
        return self._node.status(now)

    def _deliver(self, batch: Datagrams, now: float) -> None:
        for datagram, source in batch:
            self._node.receive(datagram, source, now)
