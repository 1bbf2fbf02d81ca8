"""A fast packet-level model of network paths, with the real Sender and Receiver at their ends.

Links and onion layers are omitted, which makes the model about ten times faster than the full simulator. Each
station has an uplink that is shared fairly between connections, and may have a FIFO downlink. Rates are in
cells per second.
"""

import heapq
import itertools
from collections import deque
from dataclasses import dataclass
from random import Random

from lanternfish.crypto import SessionKeys
from lanternfish.host import Host
from lanternfish.link.lines.line import Reading
from lanternfish.transport import Receiver, Sender

MBIT = 1e6 / 8 / 1400  # The cells per second in one megabit per second.

CREDIT = 8
QUEUE_TIMEOUT = 1.5  # A flow queue drops cells that have waited for this many seconds.
ALWAYS_KEPT = 8  # A flow queue always keeps this many of its newest cells, however old they are.


class World:
    """The clock, event queue and random generator of one run of the path model."""

    def __init__(self, seed):
        self.random = Random(seed)
        self.host = Host(Random(seed))
        self.now = 0.0
        self._events = []
        self._order = itertools.count()

    def at(self, due, action, argument=None):
        heapq.heappush(self._events, (due, next(self._order), action, argument))

    def run(self, until):
        events, timers = self._events, self.host.timers
        while True:
            deadline = timers.next_deadline()
            if events and events[0][0] <= deadline and events[0][0] <= until:
                self.now, _, action, argument = heapq.heappop(events)
                action(argument, self.now)
            elif deadline <= until:
                self.now = max(self.now, deadline)
                timers.fire_due_timers(self.now)
            else:
                self.now = until
                return


@dataclass
class Wire:
    """One direction of the link between two stations. Losses come in bursts of mean length `burst`.

    Jitter preserves the order of cells, unless `reorders` is set.
    """

    delay: float
    loss: float
    jitter: float = 0.005
    burst: float = 1
    reorders: bool = False
    last_arrival: float = 0
    losing: bool = False

    def cross(self, random, now):
        """Returns the arrival time of a cell that is sent now, or None if the cell is lost."""
        draw = random.random()
        if self.burst <= 1:
            self.losing = draw < self.loss
        elif self.losing:
            self.losing = draw >= 1 / self.burst
        else:
            self.losing = draw < self.loss / (self.burst * (1 - self.loss))
        if self.losing:
            return None
        arrival = now + self.delay + random.random() * self.jitter
        self.last_arrival = max(self.last_arrival, arrival)
        return arrival if self.reorders else self.last_arrival


class Fifo:
    """A first-in, first-out bottleneck that drops cells when its queueing delay exceeds `buffer`."""

    def __init__(self, rate, buffer):
        self.rate, self.buffer = rate, buffer
        self.idle_at = 0.0
        self.dropped = self.passed = 0
        self._counts = deque(maxlen=5)

    def delay(self, now):
        return max(0.0, self.idle_at - now)

    def read(self, now):
        """Returns what a user's links would agree on, if this were the user's downlink."""
        self._counts.append((self.dropped, self.passed))
        dropped, passed = self.dropped - self._counts[0][0], self.passed - self._counts[0][1]
        return Reading(now, 0.0, self.delay(now), dropped / (dropped + passed + 1))

    def cross(self, now):
        if self.idle_at - now > self.buffer:
            self.dropped += 1
            return None
        self.passed += 1
        self.idle_at = max(self.idle_at, now) + 1 / self.rate
        return self.idle_at


class Station:
    """A node in the path model, whose uplink serves its flow queues fairly."""

    def __init__(self, world, rate, downlink=None):
        self.world, self.rate, self.downlink = world, rate, downlink
        self.sent = self.dropped = 0
        self.flow_queues = []  # A heap of the flow queues that have cells to send.
        self._virtual = 0.0
        self._busy = False
        self._order = itertools.count()
        self._usage = (0.0, 0, rate)

    def fair_rate(self, now):
        """Returns the rate that one more connection would get from this station's uplink."""
        since, sent, spare = self._usage
        if now - since > 1:
            spare = self.rate - (self.sent - sent) / (now - since)
            self._usage = (now, self.sent, spare)
        return max(spare, self.rate / (1 + len(self.flow_queues)))

    def activate(self, flow_queue, now):
        flow_queue.active = True
        flow_queue.tag = max(flow_queue.tag, self._virtual - CREDIT)
        heapq.heappush(self.flow_queues, (flow_queue.tag, next(self._order), flow_queue))
        if not self._busy:
            self._busy = True
            self.world.at(now, self._serve)

    def _serve(self, _, now):
        while self.flow_queues:
            tag, _, flow_queue = heapq.heappop(self.flow_queues)
            cell = flow_queue.take(now)
            if cell is None:
                flow_queue.active = False
                continue
            self._virtual = max(self._virtual, tag)
            flow_queue.tag = tag + 1
            if flow_queue.cells or flow_queue.source:
                heapq.heappush(self.flow_queues, (flow_queue.tag, next(self._order), flow_queue))
            else:
                flow_queue.active = False
            self.sent += 1
            self.world.at(now + 1 / self.rate, self._serve)
            flow_queue.transmit(cell, now)
            return
        self._busy = False


class FlowQueue:
    """One connection's queue in one station's uplink, with the wire to the next station."""

    def __init__(self, station, wire, to, deliver):
        self.station, self.wire, self.to, self.deliver = station, wire, to, deliver
        self.cells = deque()
        self.source = None
        self.active = False
        self.tag = 0.0
        self.sent = 0

    def wake(self, now):
        if not self.active:
            self.station.activate(self, now)

    def push(self, cell, now):
        cells = self.cells
        while len(cells) >= ALWAYS_KEPT and now - cells[0][0] > QUEUE_TIMEOUT:
            cells.popleft()
            self.station.dropped += 1
        cells.append((now, cell))
        self.wake(now)

    def take(self, now):
        if self.cells:
            return self.cells.popleft()[1]
        return self.source(now) if self.source else None

    def transmit(self, cell, now):
        self.sent += 1
        world = self.station.world
        arrival = self.wire.cross(world.random, now)
        if arrival is not None:
            world.at(arrival, self._descend if self.to.downlink else self.deliver, cell)

    def _descend(self, cell, now):
        done = self.to.downlink.cross(now)
        if done is not None:
            self.station.world.at(done, self.deliver, cell)


class Connection:
    """Carries numbered messages from the first station to the last.

    `wires(a, b)` returns the wire between two stations.
    """

    def __init__(
        self,
        world,
        stations,
        wires,
        *,
        stock=10**12,
        fair_rate=None,
        downlink=None,
        flow_queue=FlowQueue,
        **options,
    ):
        now = self.opened = world.now
        self.stock = stock
        self.supplied = self.duplicates = 0
        self.arrivals = []  # The arrival time of each message, excluding duplicates.
        self.seen = set()
        self.down = self._chain(
            stations, wires, lambda cell, now: self.receiver.receive(cell, now), flow_queue
        )
        self.up = self._chain(
            stations[::-1], wires, lambda cell, now: self.sender.receive(cell, now), flow_queue
        )
        rtt = 2 * sum(wires(a, b).delay for a, b in itertools.pairwise(stations))
        one, other = world.random.randbytes(32), world.random.randbytes(32)
        self.sender = Sender(
            world.host,
            SessionKeys(one, other),
            now,
            wake=self.down.wake,
            supply=self._supply,
            fair_rate=fair_rate or min(station.fair_rate(now) for station in stations[1:-1]),
            rtt=rtt,
            **{"on_message": lambda message, now: None, "on_dead": lambda now: None} | options,
        )
        self.receiver = Receiver(
            world.host,
            SessionKeys(other, one),
            now,
            wake=self.up.wake,
            on_message=self._arrive,
            rtt=rtt,
            downlink=downlink,
        )
        self.down.source, self.up.source = self.sender.next_payload, self.receiver.next_payload
        self.sender.notify_data_ready(now)

    @staticmethod
    def _chain(stations, wires, deliver, make_flow_queue):
        for station, to in reversed(list(itertools.pairwise(stations))):
            flow_queue = make_flow_queue(station, wires(station, to), to, deliver)
            deliver = flow_queue.push
        return flow_queue

    def restock(self, count, now):
        self.stock += count
        self.sender.notify_data_ready(now)

    def _supply(self, now):
        if self.supplied == self.stock:
            return None
        self.supplied += 1
        return self.supplied.to_bytes(8)

    def _arrive(self, message, now):
        name = int.from_bytes(message[:8])
        if name in self.seen:
            self.duplicates += 1
        else:
            self.seen.add(name)
            self.arrivals.append(now)

    def close(self):
        self.sender.close()
        self.receiver.close()
