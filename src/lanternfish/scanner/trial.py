"""A test download from an authority to itself, which measures the throughput of the middle relay.

    authority - guard - MIDDLE - rendezvous point - authority

The authority plays a downloader at one end and a public seeder at the other, with the usual requests and the
usual transport. The middle relay therefore sees the same as in any download: two neighbouring relays, and
cells that it cannot read.
"""

from collections.abc import Callable, Sequence
from functools import partial

from lanternfish.crypto import KEY_SIZE, SessionKeys
from lanternfish.directory import Relay
from lanternfish.host import Host, no_op_callback
from lanternfish.link import CELL_WIRE_BYTES, Links
from lanternfish.onion import END_TO_END_DATA_COMMAND, Circuit, CloseReason
from lanternfish.rendezvous.messages import RENDEZVOUS_COOKIE_SIZE, ServiceRequest
from lanternfish.transport import DownlinkAllocator, Receiver, Sender
from lanternfish.transport.downlink import DownlinkConnection
from lanternfish.wire.reader import length_prefixed

# A test download's sender gets this long to find the path's rate. Only cells that arrive afterwards are
# counted.
TRIAL_RAMP_UP_S = 6.0
# After the ramp-up, a test download lasts for a random time in this range.
TRIAL_DURATION_RANGE_S = (8.0, 20.0)


class _FixedRateDownlink(DownlinkAllocator):
    def __init__(self, host: Host, cells_per_second: float) -> None:
        super().__init__(host, lambda now: None)
        self._limit = cells_per_second

    def max_rate(self, member: DownlinkConnection, now: float) -> float:
        return self._limit


class BandwidthTrial:
    """One test download through a given path, at a given target rate."""

    def __init__(
        self,
        host: Host,
        links: Links,
        path: Sequence[Relay],
        pace: float,
        now: float,
        on_done: Callable[[float, float], object],
    ) -> None:
        """`on_done` receives the achieved rate in bytes per second, which is at most `pace`.

        If a circuit breaks, the remaining time counts as having delivered nothing.
        """
        self._host = host
        self._links = links
        self._on_done = on_done
        self._pace = pace / CELL_WIRE_BYTES
        self._cookie = host.random.randbytes(RENDEZVOUS_COOKIE_SIZE)
        self._duration = host.random.uniform(*TRIAL_DURATION_RANGE_S)
        self._counts_from = now
        self._cells = 0
        self._circuits: list[Circuit] = []
        self._ends: list[Sender | Receiver] = []
        self._timer = host.timer(self._finish)
        self._build(path, bytes([ServiceRequest.WAIT]) + self._cookie, self._join, now)

    def on_circuit_opened(self, circuit: Circuit, *_: object) -> None:
        """Ignores circuit events.

        A user avoids relays on which circuits fail, but a scanner must test them all.
        """

    on_circuit_ended = on_rate_measured = on_circuit_opened

    def _build(
        self, path: Sequence[Relay], request: bytes, on_open: Callable[[bytes, float], None], now: float
    ) -> None:
        link = self._links.connect(path[0].address, path[0].key, now)
        self._circuits.append(
            Circuit(self._host, self, link, path, request, now, on_open, no_op_callback, self._fail)
        )

    def _join(self, reply: bytes, now: float) -> None:
        request = bytes([ServiceRequest.JOIN]) + self._cookie + length_prefixed(b"")
        self._build(self._circuits[0].path[-1:], request, self._start, now)

    def _start(self, reply: bytes, now: float) -> None:
        host, (downloading, seeding) = self._host, self._circuits
        down, up = host.random.randbytes(KEY_SIZE), host.random.randbytes(KEY_SIZE)
        rtt = downloading.rtt + seeding.rtt
        receiver = Receiver(
            host,
            SessionKeys(up, down),
            now,
            wake=downloading.notify_data_ready,
            on_message=self._count,
            rtt=rtt,
            downlink=_FixedRateDownlink(host, self._pace),
        )
        sender = Sender(
            host,
            SessionKeys(down, up),
            now,
            wake=seeding.notify_data_ready,
            supply=lambda now: b"",
            on_message=no_op_callback,
            on_dead=self._finish,
            fair_rate=self._pace,
            rtt=rtt,
        )
        self._ends = [receiver, sender]
        for circuit, end in zip(self._circuits, self._ends, strict=True):
            circuit.source = end.next_payload
            circuit.on_cell = partial(_deliver, end)
            circuit.notify_data_ready(now)
        self._counts_from = now + TRIAL_RAMP_UP_S
        self._timer.set(self._counts_from + self._duration)

    def _count(self, message: bytes, now: float) -> None:
        self._cells += now > self._counts_from

    def _fail(self, why: CloseReason, now: float) -> None:
        self._timer.set(now)

    def _finish(self, now: float) -> None:
        self._timer.cancel()
        for end in self._ends:
            end.close()
        for circuit in self._circuits:
            circuit.close(now)
        self._on_done(min(self._pace, self._cells / self._duration) * CELL_WIRE_BYTES, now)


def _deliver(end: Sender | Receiver, command: int, payload: bytes, now: float) -> None:
    if command == END_TO_END_DATA_COMMAND:
        end.receive(payload, now)
