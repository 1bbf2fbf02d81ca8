"""Sends a short, even train of cells to another relay that is measuring its downlink.

Only a listed relay is answered, on the link by which it asked, so a train can be aimed at nobody else. It
takes no more of a full uplink than a few circuits would, and runs well below the uplink's rate, so that the
asker cannot use it to see how busy this relay is.
"""

import struct
from collections.abc import Callable

from lanternfish.host import Host, TokenBucket
from lanternfish.link import CELL_WIRE_BYTES, AllowancePerSource, Link, Links

TRAIN_MESSAGE_TYPE = 45
TRAIN_REQUEST_STRUCT = struct.Struct(">IH")  # The rate in bytes a second on the wire, and the cells.
TRAIN_CELL_STRUCT = struct.Struct(">I")  # The microseconds since the train began.
TRAIN_CIRCUIT_ID = 0  # No circuit has this id.

MAX_TRAIN_CELLS, MAX_TRAIN_S = 1024, 0.5  # A train ends at either limit.
# A train runs at this part of the sender's uplink at most. Among few relays, which can hide no guard anyway,
# it runs faster, so that they can together send this many uplinks' worth.
MAX_SPEED_FRACTION, SMALL_NETWORK_UPLINKS = 1 / 3, 6
MAX_HIDDEN_LATENESS_S = 0.01  # A cell that leaves no later than this is stamped as on time.
TRAIN_WEIGHT = 4  # Its weight in the fair queue. No grant paces a flow queue of such a weight.
# One relay is sent so many trains, and then one in this many seconds. Others are ignored.
MAX_TRAINS_PER_RELAY, TRAIN_REFILL_S = 8, 600.0
# Among so many relays each train counts twice. Askers seldom draw the same sender there, and five trains or
# more can tell a full relay's busy spells apart.
LARGE_NETWORK_RELAYS = 64
MAX_ASKING_RELAYS = 1024  # Beyond this many, the one that asked longest ago is forgotten.
# All trains together take this part of the uplink, after a first few seconds' worth.
MAX_TRAINS_FRACTION, MAX_TRAINS_BURST_S = 0.01, 4.0
MAX_RUNNING_TRAINS = 8  # Further requests are ignored meanwhile.


def speed_fraction(relay_count: int) -> float:
    """Returns the part of its sender's uplink that a train may use, in a network of so many relays."""
    return min(1.0, max(MAX_SPEED_FRACTION, SMALL_NETWORK_UPLINKS / max(1, relay_count)))


class TrainSender:
    """Answers other relays' requests for trains."""

    def __init__(self, host: Host, links: Links, count_relays: Callable[[], int]) -> None:
        self._host, self._links, self._count_relays = host, links, count_relays
        self._per_relay = AllowancePerSource(MAX_TRAINS_PER_RELAY, 1 / TRAIN_REFILL_S, MAX_ASKING_RELAYS)
        self._uplink_s = TokenBucket(MAX_TRAINS_BURST_S)
        self._running: dict[Link, float] = {}  # When each link's train ends at the latest.
        links.message_handlers[TRAIN_MESSAGE_TYPE] = self._on_request

    def _on_request(self, link: Link, body: bytes, now: float) -> None:
        self._running = {each: until for each, until in self._running.items() if until > now}
        if link in self._running:
            return  # A request is sent twice, in case one is lost.
        source, relay_count = self._links.source_of(link), self._count_relays()
        cost = 2 if relay_count >= LARGE_NETWORK_RELAYS else 1
        if (
            isinstance(source, str)
            or len(body) != TRAIN_REQUEST_STRUCT.size
            or len(self._running) >= MAX_RUNNING_TRAINS
            or self._uplink_s.available_tokens(MAX_TRAINS_FRACTION, now) <= 0
            or not all(self._per_relay.try_take(source, now) for _ in range(cost))
        ):
            self._host.drops["request for a train"] += 1
            return
        rate, cells = TRAIN_REQUEST_STRUCT.unpack(body)
        uplink_rate = self._links.uplink.rate
        rate = max(1, min(rate, speed_fraction(relay_count) * uplink_rate))
        cells = min(cells, MAX_TRAIN_CELLS)
        self._uplink_s.spend(min(MAX_TRAIN_S * rate, cells * CELL_WIRE_BYTES) / uplink_rate)
        self._running[link] = now + MAX_TRAIN_S
        _Train(self._host, link, CELL_WIRE_BYTES / rate, cells, now)


class _Train:
    """Makes each cell of one train when it is due, and the uplink has room for it."""

    def __init__(self, host: Host, link: Link, spacing_s: float, cells: int, now: float) -> None:
        self._began, self._spacing_s, self._cells, self._sent = now, spacing_s, cells, 0
        self._flow_queue = link.create_flow_queue(TRAIN_CIRCUIT_ID)
        self._flow_queue.weight, self._flow_queue.source = TRAIN_WEIGHT, self._next_cell
        self._timer = host.timer(self._flow_queue.wake, now)

    def _next_cell(self, now: float) -> bytes | None:
        elapsed_s, due_s = now - self._began, self._sent * self._spacing_s
        if self._sent == self._cells or max(elapsed_s, due_s) > MAX_TRAIN_S:
            self._flow_queue.close()
            self._timer.close()
            return None
        if now < self._began + due_s:
            self._timer.set(self._began + due_s)
            return None
        self._sent += 1
        sent_s = elapsed_s if elapsed_s > due_s + MAX_HIDDEN_LATENESS_S else due_s
        return TRAIN_CELL_STRUCT.pack(round(1e6 * sent_s))
