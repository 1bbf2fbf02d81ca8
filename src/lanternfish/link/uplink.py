"""The uplink's fair queue and shaper, which decide which cell leaves next, and when.

The uplink sends just under the line's real rate, so the queue forms here and not in the modem. Each flow
queue has a tag in virtual time. The lowest tag goes next, and each cell that is sent adds one to its tag. A
flow queue that was quiet rejoins a little in the past, so it goes ahead of all bulk traffic, however much
there is.
"""

import heapq
import itertools
import math
from collections import deque
from collections.abc import Callable
from typing import Protocol

from lanternfish.host import Host, budget
from lanternfish.link.cell import KIND_SHIFT, WIRE_BYTES, Kind
from lanternfish.link.uplink_estimator import UplinkEstimator
from lanternfish.wire import Address

# Credit is how many cells a flow queue may send ahead of bulk traffic. It gets more, the less of the fair
# rate it usually takes. With one figure for all, bulk flow queues just under the fair rate would count as
# quiet, and would delay the really quiet ones.
MIN_CREDIT, CREDIT = 8, 16
QUIET_CREDIT = 10  # a flow queue with more credit than this is served without waiting for a batch
HABIT_CENSUSES = 4

# A flow queue drops its oldest cells once they have waited this long, as the ends will have resent them. The
# last few are spared, since among thousands of flow queues one turn takes longer than that.
STALE_AFTER = 1.5
SPARED_CELLS = 8

MAX_QUEUED_CELLS = budget.QUEUED_CELLS.entries  # beyond it the longest flow queues are halved
MAX_QUEUED_HANDSHAKES = 256  # beyond it new ones are dropped

WAKE_INTERVAL = 0.002  # a backlog is served in batches this far apart, to save wake-ups

# After a late turn the shaper catches up, and that burst waits in the modem. The queue there drains only by
# the shaper's margin of 2%, so it delays quiet circuits for a hundred turns. A relay therefore catches up on
# one turn and this much more, and forgoes the rest. journal/pauses.md has what that saves and costs.
RELAY_CATCH_UP = 0.002

CELLS_PER_TURN = 192  # then the loop gets to read its socket

CENSUS_INTERVAL = 1.0
MIN_ACTIVE = 0.2  # a flow queue that has lately sent fewer cells than this is no longer counted
PACE_CENSUSES = 8
CROWDED_FAIR_RATE = 10_000 / 8 / WIRE_BYTES

# A node without a ceiling remembers its line's rate, and saves it again when it has changed by this factor.
MEMORY = "uplink rate"
WORTH_SAVING = 1.25

_DATA = Kind.DATA << KIND_SHIFT

Held = tuple[Kind, bytes, int]  # what `FlowQueue.push` was given


class Transmitter(Protocol):
    """What a flow queue needs of its link."""

    @property
    def is_open(self) -> bool: ...

    def transmit(self, head: int, body: bytes, now: float) -> None: ...

    def hold(self, flow_queue: "FlowQueue", cell: Held | None) -> None: ...


class _ClosedLink:
    """Stands in for a link that has closed for good."""

    is_open = False

    def transmit(self, head: int, body: bytes, now: float) -> None:
        """Is never called, since the link is not open."""

    def hold(self, flow_queue: "FlowQueue", cell: Held | None) -> None:
        """Drops the cell."""


class FlowQueue:
    """One circuit's queue in the uplink, in one direction.

    Relays `push` cells. Endpoints set `source` and call `wake`, so that a cell is made only when it can
    leave.
    """

    __slots__ = (
        "_cells",
        "_circuit",
        "_credit",
        "_habit",
        "_link",
        "_recent",
        "_scheduled",
        "_tag",
        "_uplink",
        "head_start",
        "source",
        "weight",
    )

    def __init__(self, uplink: "Uplink", link: Transmitter, circuit_id: int) -> None:
        self.source: Callable[[float], bytes | None] | None = None
        self.weight = 1.0
        self.head_start = 0  # extra credit, which does not depend on how much it sends
        self._uplink = uplink
        self._link = link
        self._circuit = circuit_id
        # Not a deque, which takes 800 bytes when new and keeps up to 8 KB of the blocks that it has used.
        self._cells: list[tuple[float, int, bytes]] = []  # (when queued, head, body)
        self._tag = -math.inf
        self._scheduled = False
        self._recent = 0.0  # cells sent, halved at each census
        self._habit = 0.0  # cells a second, averaged over several censuses
        self._credit: float = CREDIT

    def push(self, kind: Kind, body: bytes, now: float, circuit_id: int = 0) -> None:
        """Queues a cell. `circuit_id` is for a link's common flow queue, which has no circuit of its own."""
        uplink = self._uplink
        head = kind << KIND_SHIFT | self._circuit | circuit_id
        if not self._link.is_open:
            self._link.hold(self, (kind, body, circuit_id))
        elif uplink._idle and uplink._free_at <= now:
            uplink._send(self, head, body, now)
        else:
            uplink._enqueue(self, head, body, now)

    @property
    def waiting(self) -> int:
        """Cells that were pushed and have not left."""
        return len(self._cells)

    def wake(self, now: float) -> None:
        if not self._link.is_open:
            self._link.hold(self, None)
        elif not self._scheduled:
            self._uplink._schedule(self, now)

    def close(self) -> None:
        """Stops asking `source` for cells. Those that were pushed still leave."""
        self.source = None

    def forget_link(self) -> None:
        """Lets go of a link that has closed for good. Cells that are pushed from now on are dropped."""
        self._link = _ClosedLink()


class Uplink:
    def __init__(self, host: Host, estimator: UplinkEstimator, *, at_relay: bool = False) -> None:
        self.estimator = estimator
        self.sent_cells = 0  # Links count a cell as it leaves, which is after any delay of its lane.
        self.queued = 0  # cells
        self.utilisation = 0.0  # the fraction of `rate` that was used lately
        self._host = host
        self._at_relay = at_relay
        self._most_queued: float = MAX_QUEUED_CELLS
        self._heap: list[tuple[float, int, FlowQueue]] = []
        self._order = itertools.count()
        self._virtual = 0.0
        self._handshakes: deque[tuple[bytes, Address]] = deque()
        self._idle = True  # nothing waits, so a cell may skip the queue
        self._free_at = -math.inf  # when the next cell may leave
        self._timer = host.timer(self._serve)
        self._active: list[FlowQueue] = []
        self._flow_queue_rates: list[float] = []  # cells/s, ascending
        # Measured rates near one cell a second are mostly noise. But while the uplink is never idle, virtual
        # time advances by exactly what a backlogged flow queue gets. So we record it at each census.
        self._backlog_marks: deque[float] = deque(maxlen=PACE_CENSUSES + 1)
        self._backlog_pace = math.inf
        self._census = host.timer(self._take_census)
        self._saved_rate = int.from_bytes(host.recall(MEMORY) or b"")
        if self._saved_rate and estimator.ceiling is None:
            estimator.resume_from(self._saved_rate)

    @property
    def rate(self) -> float:
        return self.estimator.rate

    @property
    def ceiling(self) -> float | None:
        return self.estimator.ceiling

    @ceiling.setter
    def ceiling(self, ceiling: float | None) -> None:
        self.estimator.set_ceiling(ceiling)

    @property
    def sent_bytes(self) -> int:
        return self.sent_cells * WIRE_BYTES

    @property
    def backlog_s(self) -> float:
        """How long all the cells that were pushed will take to leave."""
        return self.queued * WIRE_BYTES / self.rate

    def fair_rate(self, now: float) -> float:
        """The cells a second that one more bulk circuit would get, by max-min fairness."""
        left, claimants = self.rate / WIRE_BYTES, len(self._flow_queue_rates) + 1
        for rate in self._flow_queue_rates:
            if rate * claimants >= left:
                break
            left -= rate
            claimants -= 1
        return min(left / claimants, self._backlog_pace)

    def crowded(self, now: float) -> bool:
        return self.fair_rate(now) < CROWDED_FAIR_RATE

    def send_handshake(self, datagram: bytes, address: Address, now: float) -> None:
        """Sends a datagram ahead of every flow queue. So callers must limit how many a stranger can cause."""
        if len(self._handshakes) >= MAX_QUEUED_HANDSHAKES:
            self._host.drops["handshake queue full"] += 1
            return
        self._handshakes.append((datagram, address))
        self._start(now)

    def fit(self) -> None:
        """Shrinks the queue to the host's `room`."""
        self._most_queued = MAX_QUEUED_CELLS * self._host.room
        while self.queued > self._most_queued:
            self._shed()

    def _enqueue(self, flow_queue: FlowQueue, head: int, body: bytes, now: float) -> None:
        cells = flow_queue._cells
        while len(cells) > SPARED_CELLS and cells[0][0] < now - STALE_AFTER:
            cells.pop(0)
            self.queued -= 1
            self._host.drops["stale in queue"] += 1
        cells.append((now, head, body))
        self.queued += 1
        if not flow_queue._scheduled:
            self._schedule(flow_queue, now)
        if self.queued > self._most_queued:
            self._shed()

    def _shed(self) -> None:
        # We drop a sixteenth at a time, or under a flood every cell would cost a sort.
        excess = int(self._most_queued) // 16
        for _, _, flow_queue in sorted(self._heap, key=lambda entry: -len(entry[2]._cells)):
            dropped = min(excess, (len(flow_queue._cells) + 1) // 2)
            del flow_queue._cells[:dropped]
            self.queued -= dropped
            self._host.drops["queue full"] += dropped
            excess -= dropped
            if not excess:
                break
        for _, _, flow_queue in self._heap:
            flow_queue._scheduled = bool(flow_queue._cells or flow_queue.source)
        self._heap[:] = [entry for entry in self._heap if entry[2]._scheduled]
        heapq.heapify(self._heap)

    def _schedule(self, flow_queue: FlowQueue, now: float) -> None:
        flow_queue._scheduled = True
        flow_queue._tag = max(flow_queue._tag, self._virtual - flow_queue._credit - flow_queue.head_start)
        heapq.heappush(self._heap, (flow_queue._tag, next(self._order), flow_queue))
        self._start(now)
        if flow_queue._tag < self._virtual - QUIET_CREDIT:
            self._timer.set_by(max(now, self._free_at))

    def _start(self, now: float) -> None:
        if self._idle:
            self._idle = False
            self._timer.set(max(now, self._free_at))

    def _serve(self, now: float) -> None:
        heap = self._heap
        for _ in range(CELLS_PER_TURN):
            if not heap and not self._handshakes:
                self._idle = True
                # the queue is empty, so every flow queue gets its full credit back
                self._virtual += CREDIT + 1
                return
            if self._free_at > now:
                # If a relay's loop spaces its turns, each turn gets a batch. A timer of about the same
                # length would miss every other turn, and so double the batches.
                turn = self._host.turn if self._at_relay else 0
                self._timer.set(max(self._free_at, now + (0 if turn else WAKE_INTERVAL)))
                self.estimator.held_back(max(self._timer.due - now, turn) + self._host.lag, now)
                return
            if self._handshakes:
                self._host.outbox.append(self._handshakes.popleft())
                self._free_at = max(self._free_at, now - self.estimator.burst_s) + self.estimator.spacing
                self.sent_cells += 1
            else:
                self._serve_flow_queue(heapq.heappop(heap)[2], now)
        self._timer.set(now + 1e-6)

    def _serve_flow_queue(self, flow_queue: FlowQueue, now: float) -> None:
        if not flow_queue._link.is_open:
            self.queued -= len(flow_queue._cells)
            flow_queue._cells.clear()
            flow_queue._scheduled = False
            return
        if flow_queue._cells:
            _, head, body = flow_queue._cells.pop(0)
            self.queued -= 1
            self._send(flow_queue, head, body, now)
        elif flow_queue.source and (made := flow_queue.source(now)) is not None:
            self._send(flow_queue, _DATA | flow_queue._circuit, made, now)
        elif not flow_queue._cells:  # the source may have pushed something instead
            flow_queue._scheduled = False
            return
        if flow_queue._tag > self._virtual:
            self._virtual = flow_queue._tag
        flow_queue._tag += 1 / flow_queue.weight
        if flow_queue._cells or flow_queue.source:
            heapq.heappush(self._heap, (flow_queue._tag, next(self._order), flow_queue))
        else:
            flow_queue._scheduled = False

    def _send(self, flow_queue: FlowQueue, head: int, body: bytes, now: float) -> None:
        estimator = self.estimator
        host = self._host
        catch_up = host.turn + RELAY_CATCH_UP if self._at_relay and host.turn else estimator.burst_s
        start = now - catch_up - host.lag
        self._free_at = (self._free_at if self._free_at > start else start) + estimator.spacing
        if not flow_queue._recent:
            self._active.append(flow_queue)
            self._census.set_by(now + CENSUS_INTERVAL)
        flow_queue._recent += 1
        flow_queue._link.transmit(head, body, now)

    def _take_census(self, now: float) -> None:
        for flow_queue in self._active:
            flow_queue._recent = flow_queue._recent / 2 if flow_queue._recent > MIN_ACTIVE else 0
        self._active = [flow_queue for flow_queue in self._active if flow_queue._recent]
        self._flow_queue_rates = sorted(flow_queue._recent / CENSUS_INTERVAL for flow_queue in self._active)
        self.utilisation = min(1.0, sum(self._flow_queue_rates) * self.estimator.spacing)
        marks = self._backlog_marks
        if self._idle:
            marks.clear()
        marks.append(self._virtual)
        whole = len(marks) > PACE_CENSUSES
        self._backlog_pace = (marks[-1] - marks[0]) / (PACE_CENSUSES * CENSUS_INTERVAL) if whole else math.inf
        fair_rate = self.fair_rate(now) or CROWDED_FAIR_RATE
        for flow_queue in self._active:
            flow_queue._habit += (flow_queue._recent / CENSUS_INTERVAL - flow_queue._habit) / HABIT_CENSUSES
            flow_queue._credit = CREDIT - (CREDIT - MIN_CREDIT) * min(
                1, flow_queue._habit / fair_rate / flow_queue.weight
            )
        if self._active:
            self._census.set(now + CENSUS_INTERVAL)
        self._save_rate()

    def _save_rate(self) -> None:
        rate = self.estimator.proven_rate
        if rate is None or self.ceiling is not None:
            return
        if not self._saved_rate / WORTH_SAVING < rate < self._saved_rate * WORTH_SAVING:
            self._saved_rate = round(rate)
            self._host.remember(MEMORY, self._saved_rate.to_bytes(8))
