"""The uplink's fair queue and traffic shaper, which decide which cell is sent next, and when.

The shaper sends just below the uplink's real capacity, so that cells queue here and not in the modem. The
scheduler is start-time fair queueing: each flow queue has a tag in virtual time, the flow queue with the
lowest tag is served next, and sending a cell advances that tag by the inverse of the flow queue's weight. A
flow queue that was idle rejoins slightly behind the current virtual time, so its first cells go ahead of all
bulk traffic, however much there is. Virtual time stands still while many flow queues spend such credit, so
the cells of quiet circuits do not rely on it: `link/scheduling/quiet.py` sends them ahead of the fair queue.
"""

import math
from collections import deque
from collections.abc import Callable, Hashable
from heapq import heapify, heappop, heappush
from operator import attrgetter

from lanternfish.host import Host, budget
from lanternfish.link.cell import CELL_KIND_SHIFT, CELL_WIRE_BYTES, DATA_CELL_KIND, CellKind
from lanternfish.link.lines.saved_rate import SavedRate
from lanternfish.link.lines.uplink_estimator import DELAY_SAMPLES_PER_S, UplinkEstimator
from lanternfish.link.scheduling.catch_up import RELAY_CATCH_UP_S, CatchUp
from lanternfish.link.scheduling.flow_rates import (
    CROWDED_BELOW_FAIR_CELLS_PER_S,
    FLOW_STATS_INTERVAL_S,
    FlowRates,
)
from lanternfish.link.scheduling.pace import MAX_UNPACED_NOISE, PACE_CATCH_UP_S, Grant, Pace
from lanternfish.link.scheduling.quiet import BUNCHED_NOISE, BUSY_NOISE, Noise, QuietQueue
from lanternfish.wire import Address

# A flow queue that was idle rejoins this many cells behind the current virtual time.
MAX_CREDIT_CELLS = 8
# Quiet cells count towards a flow queue's fair share, but leave it at most this far behind the others.
MAX_QUIET_DEBT_CELLS = 2

# A flow queue drops cells that have waited this many seconds, because the endpoints will already have
# retransmitted them. The newest NEWEST_CELLS_NEVER_DROPPED cells are always kept, because with thousands of
# flow queues one round of service takes longer than that timeout.
MAX_QUEUE_DELAY_S = 1.5
NEWEST_CELLS_NEVER_DROPPED = 8

# When more cells than this are queued in total, the longest flow queues drop up to half of their cells.
MAX_QUEUED_CELLS = budget.QUEUED_CELLS.max_entries
MAX_QUEUED_HANDSHAKES = 256  # When this many handshake datagrams are queued, new ones are dropped.

# A backlog is sent in batches at least this many seconds apart, to reduce timer wake-ups.
MIN_SEND_BATCH_INTERVAL_S = 0.002

UPLOAD_LIMIT_WINDOW_S = 1.0  # A user's upload limit holds over every interval of this length.
# A hidden seeder's usual upkeep takes over two cells a second, which is half of 50 kbit/s.
RATIONED_UPKEEP_SLOWDOWN = 4

# After sending this many cells, the uplink yields so that the event loop can read its socket.
CELLS_PER_TURN = 192
# A user whose processor is this busy takes several cells from a source at a time, which finds its keys and
# records in the cache. The flow queue's tag advances for each one, so the shares stay the same.
RUNS_ABOVE_LOAD, CELLS_PER_RUN = 0.5, 16
MIN_IDLE_FRACTION = 0.1

# A flow queue stops counting as active when its decaying count of sent cells falls to this value.
MIN_ACTIVE_FLOW_CELLS = 0.2

_DATA_KIND = int(CellKind.DATA)
_DATA = _DATA_KIND << CELL_KIND_SHIFT

# A cell that waits for its link to open: the kind, body and circuit ID that were passed to `FlowQueue.push`.
CellAwaitingLink = tuple[CellKind, bytes, int]


class CellTransmitter:
    """What a flow queue needs of its link. This base class behaves like a link that has closed for good."""

    __slots__ = ("grant", "is_full", "is_open")

    def __init__(self) -> None:
        self.is_open = False
        self.grant = Grant()
        # A link sets this when it takes no more cells, and calls `Uplink.resume` when it does again or has
        # closed. Its cells meanwhile stay in their flow queues, under the usual limits.
        self.is_full = False

    def transmit(self, head: int, body: bytes, now: float) -> None:
        """Sends a cell immediately. The uplink calls this when the cell's turn has come on an open link."""

    def hold_until_open(self, flow_queue: "FlowQueue", cell: CellAwaitingLink | None) -> None:
        """Handles a flow queue that receives a cell, or is woken, while the link is not open."""


class FlowQueue:
    """One circuit's queue in the uplink, for one direction.

    Relays add cells with `push`. Endpoints instead set `source` and call `wake`, so that each cell is created
    only when it can be sent.
    """

    __slots__ = (
        "_cells",
        "_circuit",
        "_grant",
        "_is_released",
        "_link",
        "_noise",
        "_pace",
        "_recent",
        "_reverse_noise",
        "_scheduled",
        "_tag",
        "_transmitter",
        "_uplink",
        "head_start",
        "source",
        "user",
        "weight",
    )

    def __init__(
        self, uplink: "Uplink", link: CellTransmitter, circuit_id: int, through: CellTransmitter | None = None
    ) -> None:
        self.source: Callable[[float], bytes | None] | None = None
        self.weight = 1.0
        self.head_start = 0  # Additional credit, in cells.
        # The user whose cells these are, if that user is our neighbour. Circuits that come from other relays
        # have none, because delays would otherwise show which circuits come from the same relay.
        self.user: Hashable = None
        self._noise = Noise()
        self._reverse_noise = self._noise  # At a relay, that of the same circuit's other direction.
        self._uplink = uplink
        self._link = link
        self._transmitter = through or link
        self._circuit = circuit_id
        self._grant = link.grant
        self._pace = link.grant.shared_pace  # Otherwise the first cell that a grant limits creates it.
        self._is_released = False  # Whether it has waited for its pace, and may now send one cell.
        # The cells are kept in a list to save memory. A deque takes 800 bytes when empty, and retains up to 8
        # KB of the blocks that it has used.
        # Each entry holds the time at which the cell was queued, its header and its body.
        self._cells: list[tuple[float, int, bytes]] = []
        self._tag = -math.inf
        self._scheduled = False
        # A decaying count of the cells sent, which is halved at each update of the rate statistics.
        self._recent = 0.0

    def push(self, kind: CellKind, body: bytes, now: float, circuit_id: int = 0) -> None:
        """Sends or queues a cell.

        `circuit_id` is used only with a link's shared flow queue, which has no circuit of its own.
        """
        uplink = self._uplink
        head = _DATA if kind is DATA_CELL_KIND else kind << CELL_KIND_SHIFT
        head |= self._circuit | circuit_id
        if not self._link.is_open:
            self._link.hold_until_open(self, (kind, body, circuit_id))
            return
        uplink.pushed_cells += 1
        if kind is DATA_CELL_KIND:
            self._noise.count_cell(now)
        if uplink._idle and uplink._free_at <= now and not (self._scheduled or self._must_wait(head, now)):
            uplink._send(self, head, body, now)
        else:
            uplink._enqueue(self, head, body, now)

    def _pace_cost_s(self, head: int, now: float) -> float:
        """Returns how much of the neighbour's grant a cell uses, or zero if the cell need not wait for it."""
        kind, spacing = head >> CELL_KIND_SHIFT, self._grant.spacing(now)
        if kind == _DATA_KIND:
            return spacing if spacing and self._noise.level > MAX_UNPACED_NOISE and self.weight <= 1 else 0.0
        return self._grant.control_cost_s(kind, now)

    def _must_wait(self, head: int, now: float) -> bool:
        if self._link.is_full:
            return True
        pace = self._pace
        if pace is None or self._is_released or (pace.free_at <= now and not pace.waiting):
            return False
        return self._pace_cost_s(head, now) > 0

    @property
    def queued_cell_count(self) -> int:
        """The number of pushed cells that are still in this queue."""
        return len(self._cells)

    @property
    def retry_delay_s(self) -> float:
        return self._uplink.retry_delay_s

    def pair_with(self, reverse: "FlowQueue") -> None:
        """Makes this the other direction of the circuit that `reverse` belongs to."""
        self._reverse_noise, reverse._reverse_noise = reverse._noise, self._noise

    def wake(self, now: float) -> None:
        if not self._link.is_open:
            self._link.hold_until_open(self, None)
        elif not self._scheduled:
            self._uplink._schedule(self, now)

    def close(self) -> None:
        """Stops requesting cells from `source`. Cells that were already pushed are still sent."""
        self.source = None

    def forget_link(self) -> None:
        """Releases a link that has closed permanently. Cells that are pushed afterwards are dropped."""
        self._link = self._transmitter = CellTransmitter()


class Uplink:
    """Shares one node's upload bandwidth fairly among its flow queues, at the rate the estimator sets."""

    def __init__(self, host: Host, estimator: UplinkEstimator, *, at_relay: bool = False) -> None:
        self.estimator = estimator
        self.sent_cells = 0  # The total of cells that have left, after any delay that their lanes add.
        self.pushed_cells = 0  # The total of cells that were offered, whether or not they left.
        self.held_until = -math.inf  # Until this time, another cell would exceed the user's upload limit.
        self.queued = 0  # The number of cells in all flow queues together.
        self.utilisation = 0.0  # The fraction of the shaper's rate that was used recently.
        self.max_inflow = math.inf  # The rate at which a relay's downlink can supply cells to forward.
        self._host = host
        self._at_relay = at_relay
        self._most_queued: float = MAX_QUEUED_CELLS
        self._heap: list[tuple[float, int, FlowQueue]] = []
        self._order = 0
        self._run_cells = 1
        self._parked: dict[CellTransmitter, list[FlowQueue]] = {}  # Those whose turn found their link full.
        self._busy_noise, self._credit, self._max_delay_s = BUSY_NOISE, MAX_CREDIT_CELLS, MAX_QUEUE_DELAY_S
        self._quiet = QuietQueue()
        self._quiet_lead = 0.0  # How many more turns quiet cells have had than others, while both waited.
        self._virtual = 0.0
        self._next_timestamp_at = -math.inf
        self._handshakes: deque[tuple[bytes, Address]] = deque()
        self._idle = True  # Whether nothing is queued, in which case a new cell may bypass the scheduler.
        self._free_at = -math.inf  # The earliest time at which the shaper allows the next cell to be sent.
        self._catch_up, self._extra_catch_up_s = CatchUp(), 0.0
        self._served_at = -math.inf  # When the backlog began, or last had its turn.
        self._timer = host.timer(self._serve)
        self._paced: list[tuple[float, int, Pace]] = []  # A heap of the paces at which flow queues wait.
        self._paced_cells = 0  # The cells that waited there at the last update of the statistics.
        self._pace_timer = host.timer(self._release_paced)
        self._active: list[FlowQueue] = []
        self.flow_rates = FlowRates()
        # Receives the user and the rate of each circuit's active flow queue, at every update of those rates.
        self.on_flow_rates: Callable[[list[tuple[Hashable, float]], float], None] | None = None
        self._stats_timer = host.timer(self._update_stats)
        self._departures = self._new_departure_window()
        self._saved_rate = SavedRate(host, estimator)

    @property
    def rate(self) -> float:
        return self.estimator.rate

    @property
    def ceiling(self) -> float | None:
        return self.estimator.ceiling

    @ceiling.setter
    def ceiling(self, ceiling: float | None) -> None:
        self.estimator.set_ceiling(ceiling)
        self._departures = self._new_departure_window()

    @property
    def sent_bytes(self) -> int:
        return self.sent_cells * CELL_WIRE_BYTES

    @property
    def backlog_s(self) -> float:
        """The seconds that it will take to send the queued cells, except those that wait for their link."""
        parked = sum([len(each._cells) for flow_queues in self._parked.values() for each in flow_queues])
        return max(0, self.queued - parked - self._paced_cells) * CELL_WIRE_BYTES / self.rate

    @property
    def retry_delay_s(self) -> float:
        """How long a retransmission or a timeout must wait, because its request may not have left yet.

        Under a tiny limit, copies would otherwise be queued faster than they leave, for ever.
        """
        if not self.estimator.is_rationed:
            return 0.0
        return self.backlog_s + len(self._handshakes) * self.estimator.spacing

    @property
    def upkeep_slowdown(self) -> int:
        """How many times less often than usual a seeder should ping and announce."""
        return RATIONED_UPKEEP_SLOWDOWN if self.estimator.is_rationed else 1

    @property
    def is_idle(self) -> bool:
        """Whether nothing waits for its turn, not even an endpoint that makes its cells on demand."""
        return self._idle

    def count_departure(self, now: float) -> None:
        """Records that a cell is leaving, and holds back the next if the upload limit has been reached.

        The shaper alone cannot keep a user's limit in every second. Lanes delay cells by different times
        after shaping, so cells bunch up whenever traffic moves to a lane with a shorter delay.
        """
        self.sent_cells += 1
        if (departures := self._departures) is not None:
            departures.append(now)
            if len(departures) == departures.maxlen and departures[0] + UPLOAD_LIMIT_WINDOW_S > now:
                self.held_until = departures[0] + UPLOAD_LIMIT_WINDOW_S
                self._free_at = max(self._free_at, self.held_until)

    def claim_timestamp(self, now: float) -> bool:
        """Whether a link may add a timestamp beyond its usual ones. All links share one ration of those."""
        if now < self._next_timestamp_at:
            return False
        self._next_timestamp_at = now + 1 / DELAY_SAMPLES_PER_S
        return True

    def postpone(self, seconds: float, since: float) -> None:
        """Leaves the line to bytes that the kernel has sent of its own accord since the given time."""
        self._free_at = max(self._free_at, since) + seconds

    def fair_rate(self, now: float) -> float:
        """Returns the rate that one more bulk circuit would get by max-min fairness, in cells per second."""
        return self.flow_rates.fair_rate(min(self.rate, self.max_inflow) / CELL_WIRE_BYTES)

    def is_crowded(self, now: float) -> bool:
        return self.fair_rate(now) < CROWDED_BELOW_FAIR_CELLS_PER_S

    def send_handshake(self, datagram: bytes, address: Address, now: float) -> None:
        """Sends a handshake datagram ahead of the fair queue.

        Because of that priority, callers must limit how many such datagrams an untrusted peer can trigger.
        """
        if len(self._handshakes) >= MAX_QUEUED_HANDSHAKES:
            self._host.drops["handshake queue full"] += 1
            return
        self._handshakes.append((datagram, address))
        self._start(now)

    def resume(self, link: CellTransmitter, now: float) -> None:
        """Serves the flow queues of a link that is no longer full. They gain no credit by having waited."""
        link.is_full = False
        for flow_queue in self._parked.pop(link, ()):
            self._schedule(flow_queue, now)

    def shrink_to_memory_limit(self) -> None:
        """Applies the host's current memory limit (`Host.room`), dropping queued cells if necessary."""
        self._most_queued = MAX_QUEUED_CELLS * self._host.room
        while self.queued > self._most_queued:
            self._shed()

    def _new_departure_window(self) -> deque[float] | None:
        """Returns room for the departure times of one window's cells. Relays have no lanes, and need none."""
        if self._at_relay or not self.ceiling or self.ceiling == math.inf:
            return None
        return deque(maxlen=max(1, int(self.ceiling * UPLOAD_LIMIT_WINDOW_S / CELL_WIRE_BYTES)))

    def _drop_stale(self, flow_queue: FlowQueue, now: float) -> None:
        cells = flow_queue._cells
        while cells:
            queued_at = cells[0][0]
            if queued_at >= now - self._max_delay_s or len(cells) <= NEWEST_CELLS_NEVER_DROPPED:
                break
            cells.pop(0)
            self.queued -= 1
            self._host.drops["stale in queue"] += 1

    def _enqueue(self, flow_queue: FlowQueue, head: int, body: bytes, now: float) -> None:
        self._drop_stale(flow_queue, now)
        flow_queue._cells.append((now, head, body))
        self.queued += 1
        if not flow_queue._scheduled:
            self._schedule(flow_queue, now)
        # Only data has priority. Thousands of DESTROY cells are sent at once when a neighbour is lost, and
        # CREATE cells and their refusals would crowd out the downloads at an overloaded relay.
        if flow_queue._noise.current(now) < self._busy_noise and head >> CELL_KIND_SHIFT == _DATA_KIND:
            self._add_quiet_turn(flow_queue, now)
        if self.queued > self._most_queued:
            self._shed()

    def _add_quiet_turn(self, flow_queue: FlowQueue, now: float) -> None:
        rank = flow_queue._noise.rank(flow_queue._reverse_noise, now)
        if rank < self._busy_noise:
            if self._at_relay and rank <= BUNCHED_NOISE:
                self._quiet.add_first_rank(flow_queue, rank, self.estimator.spacing, now)
            else:
                self._quiet.add(flow_queue, rank, flow_queue.user)
            self._timer.set_no_later_than(max(now, self._free_at))

    def _shed(self) -> None:
        # A sixteenth of the limit is dropped at once. Otherwise, during a flood, every arriving cell would
        # require sorting the flow queues.
        excess = int(self._most_queued) // 16
        waiting = [entry[2] for entry in self._heap]
        for parked in self._parked.values():
            waiting += parked
        for entry in self._paced:
            waiting += entry[2].waiting
        for flow_queue in sorted(waiting, key=attrgetter("queued_cell_count"), reverse=True):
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
        heapify(self._heap)

    def _schedule(self, flow_queue: FlowQueue, now: float) -> None:
        flow_queue._scheduled = True
        flow_queue._tag = max(flow_queue._tag, self._virtual - self._credit - flow_queue.head_start)
        self._add_turn(flow_queue)
        self._start(now)
        if flow_queue.head_start:
            self._timer.set_no_later_than(max(now, self._free_at))

    def _add_turn(self, flow_queue: FlowQueue) -> None:
        self._order += 1
        heappush(self._heap, (flow_queue._tag, self._order, flow_queue))

    def _start(self, now: float) -> None:
        if self._idle:
            self._idle, self._served_at = False, now
            self._timer.set(max(now, self._free_at))
            if self._extra_catch_up_s:  # Only time in which cells waited is made up for.
                self._free_at = max(self._free_at, self._earliest_start(now) + self._extra_catch_up_s)

    def _earliest_start(self, now: float) -> float:
        """Returns the time before which the shaper makes up for nothing."""
        turn = self._host.turn if self._at_relay else 0.0
        # An idle relay has nothing to catch up on, and a burst would only wait in its modem.
        catch_up = RELAY_CATCH_UP_S if turn or (self._at_relay and self._idle) else self.estimator.burst_s
        lag = self._host.lag
        return now - (turn + catch_up) - lag - (0.0 if self._idle else self._extra_catch_up_s)

    def _serve(self, now: float) -> None:
        heap, quiet = self._heap, self._quiet.turns
        if self._at_relay:
            lost_s = self._earliest_start(now) - max(self._free_at, self._served_at)
            if lost_s > 0:
                self._catch_up.on_loss(lost_s)
            self._served_at = now
        turns = CELLS_PER_TURN // self._run_cells
        while turns:
            turns -= 1
            if not heap and not quiet and not self._handshakes:
                self._idle, self._quiet_lead = True, 0
                # Nothing is queued, so advance virtual time to give every flow queue its full credit again.
                self._virtual += MAX_CREDIT_CELLS + 1
                return
            if self._free_at > now:
                # When a relay's event loop runs at fixed intervals, each iteration should send one batch. A
                # timer with about the same interval would miss every second iteration, which would double the
                # size of the batches.
                turn = self._host.turn if self._at_relay else 0
                self._timer.set(max(self._free_at, now + (0 if turn else MIN_SEND_BATCH_INTERVAL_S)))
                waits_s = max(self._timer.due - now, self._host.turn) + self._host.lag
                # A user's loop can wait only in its idle time. Otherwise the rate would stop at half load.
                idle = 1.0 if self._at_relay else max(1 - self._host.load, MIN_IDLE_FRACTION)
                self.estimator.on_shaper_delay(waits_s / idle, now)
                return
            if quiet and (self._quiet_lead < self._quiet.max_lead() or not (heap or self._handshakes)):
                self._serve_quiet(now)
                continue
            if self._handshakes:
                self._host.outbox.append(self._handshakes.popleft())
                self._free_at = max(self._free_at, now - self.estimator.burst_s) + self.estimator.spacing
                self.count_departure(now)
                self._quiet_lead = max(0, self._quiet_lead - 1)
                continue
            tag, _, flow_queue = heappop(heap)
            if flow_queue._tag > tag and flow_queue._cells:  # A quiet turn has taken the place of this one.
                self._add_turn(flow_queue)
            else:
                self._serve_flow_queue(flow_queue, now)
        self._timer.set_after_input(now)

    def _serve_quiet(self, now: float) -> None:
        max_lead = self._quiet.max_lead()
        flow_queue, lead = self._quiet.pop()
        # A quiet cell also waits in the fair queue, which may have sent it already.
        cells = flow_queue._cells
        if cells and flow_queue._link.is_open and not flow_queue._must_wait(cells[0][1], now):
            _, head, body = cells.pop(0)
            self.queued -= 1
            if self._quiet_lead < max_lead:
                self._quiet_lead += lead
            self._send(flow_queue, head, body, now)
            if flow_queue._tag < self._virtual + MAX_QUIET_DEBT_CELLS:
                flow_queue._tag += 1 / flow_queue.weight

    def _serve_flow_queue(self, flow_queue: FlowQueue, now: float) -> None:
        if not flow_queue._link.is_open:
            self.queued -= len(flow_queue._cells)
            flow_queue._cells.clear()
            flow_queue._scheduled = False
            return
        if flow_queue._link.is_full:
            self._parked.setdefault(flow_queue._link, []).append(flow_queue)
            return
        if flow_queue._pace is not None and self._joins_pace(flow_queue, flow_queue._pace, now):
            return
        flow_queue._is_released = False
        if flow_queue._cells:
            _, head, body = flow_queue._cells.pop(0)
            self.queued -= 1
            self._send(flow_queue, head, body, now)
        elif flow_queue.source and (made := flow_queue.source(now)) is not None:
            flow_queue._noise.count_cell(now)
            self._send(flow_queue, _DATA | flow_queue._circuit, made, now)
        elif not flow_queue._cells:  # The source may have pushed a cell instead of returning one.
            flow_queue._scheduled = False
            return
        if self._quiet_lead:
            self._quiet_lead = max(0, self._quiet_lead - 1)
        if flow_queue._tag > self._virtual:
            self._virtual = flow_queue._tag
        flow_queue._tag += self._finish_run(flow_queue, now) / flow_queue.weight
        if flow_queue._cells or flow_queue.source:
            self._add_turn(flow_queue)
        else:
            flow_queue._scheduled = False

    def _finish_run(self, flow_queue: FlowQueue, now: float) -> int:
        """Sends the cells that may follow a flow queue's first at once. Returns the length of the run."""
        sent = 1
        while sent < self._run_cells and self._free_at <= now and flow_queue.source and not flow_queue._cells:
            if flow_queue._must_wait(_DATA, now) or (made := flow_queue.source(now)) is None:
                break
            flow_queue._noise.count_cell(now)
            self._send(flow_queue, _DATA | flow_queue._circuit, made, now)
            sent += 1
        return sent

    def _joins_pace(self, flow_queue: FlowQueue, pace: Pace, now: float) -> bool:
        """Moves a flow queue out of the fair queue, if its next cell must wait for the neighbour's grant."""
        head = flow_queue._cells[0][1] if flow_queue._cells else _DATA
        if not (flow_queue._cells or flow_queue.source) or not flow_queue._must_wait(head, now):
            return False
        self._drop_stale(flow_queue, now)  # Otherwise a tiny grant would keep a closed circuit's cells.
        pace.waiting.append(flow_queue)
        if len(pace.waiting) == 1:
            self._await_pace(pace, now)
        return True

    def _await_pace(self, pace: Pace, now: float) -> None:
        due = max(pace.free_at, now + MIN_SEND_BATCH_INTERVAL_S)
        self._order += 1
        heappush(self._paced, (due, self._order, pace))
        self._pace_timer.set_no_later_than(due)

    def _release_paced(self, now: float) -> None:
        """Returns to the fair queue as many flow queues as each pace now has room for."""
        while self._paced and self._paced[0][0] <= now:
            _, _, pace = heappop(self._paced)
            free_at = max(pace.free_at, now - PACE_CATCH_UP_S - self._host.turn - self._host.lag)
            while pace.waiting and free_at <= now:
                flow_queue = pace.waiting.pop(0)
                flow_queue._is_released = True
                self._schedule(flow_queue, now)
                free_at += flow_queue._grant.spacing(now)
            if pace.waiting:
                self._await_pace(pace, now)
        if self._paced:
            self._pace_timer.set(self._paced[0][0])

    def _send(self, flow_queue: FlowQueue, head: int, body: bytes, now: float) -> None:
        start, spacing = self._earliest_start(now), self.estimator.spacing
        self._free_at = (self._free_at if self._free_at > start else start) + spacing
        if cost_s := flow_queue._pace_cost_s(head, now):
            flow_queue._pace = flow_queue._pace or Pace()
            earliest = now - PACE_CATCH_UP_S - self._host.turn - self._host.lag
            flow_queue._grant.charge(flow_queue._pace, cost_s, earliest, self._host.random, now)
        if not flow_queue._recent:
            self._active.append(flow_queue)
            self._stats_timer.set_no_later_than(now + FLOW_STATS_INTERVAL_S)
        flow_queue._recent += 1
        flow_queue._transmitter.transmit(head, body, now)

    def _update_stats(self, now: float) -> None:
        self.estimator.on_tick(now)
        self._run_cells = CELLS_PER_RUN if self._host.load > RUNS_ABOVE_LOAD and not self._at_relay else 1
        for flow_queue in self._active:
            flow_queue._recent = flow_queue._recent / 2 if flow_queue._recent > MIN_ACTIVE_FLOW_CELLS else 0
        self._active = [flow_queue for flow_queue in self._active if flow_queue._recent]
        rates = [each._recent / FLOW_STATS_INTERVAL_S for each in self._active]
        self.flow_rates.update(rates, self._virtual, self._idle)
        if self.on_flow_rates:
            circuits = [each for each in self._active if each._circuit]
            self.on_flow_rates([(each.user, each._recent / FLOW_STATS_INTERVAL_S) for each in circuits], now)
        self.utilisation = min(1.0, sum(self.flow_rates.ascending) * self.estimator.spacing)
        self._paced_cells = sum([len(each._cells) for entry in self._paced for each in entry[2].waiting])
        if self._active:
            self._stats_timer.set(now + FLOW_STATS_INTERVAL_S)
        self._saved_rate.review()
        self._catch_up.review(FLOW_STATS_INTERVAL_S)
        self._extra_catch_up_s = self._catch_up.extra_s
