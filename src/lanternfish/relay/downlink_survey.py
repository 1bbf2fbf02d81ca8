"""Measures a relay's downlink, by asking several other relays for trains that arrive together.

The senders are drawn from the list, whatever the relay's traffic is. A sender can only withhold its train,
which the next attempt's senders make up for. Rates are in cells a second, unless they are listed capacities.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial

from lanternfish.directory import Relay
from lanternfish.host import Host
from lanternfish.link import CELL_WIRE_BYTES, CellKind, Link, Links
from lanternfish.link.lines.train_timing import MIN_INTERVAL_CELLS, TrainCell, TrainResult, time_trains
from lanternfish.relay.trains import (
    MAX_TRAIN_CELLS,
    MAX_TRAIN_S,
    TRAIN_CELL_STRUCT,
    TRAIN_CIRCUIT_ID,
    TRAIN_MESSAGE_TYPE,
    TRAIN_REQUEST_STRUCT,
    speed_fraction,
)
from lanternfish.wire.sizes import CELL_SIZE

TRAIN_S = 0.12  # Trains last this long, or longer if that makes too few cells.
# Trains add up to this multiple of the upload limit at most. A line that shows the second multiple is ample.
TRIED_UPLINKS, AMPLE_UPLINKS = 3.0, 2.4
# While the relay has circuits, it tries only this multiple of the known capacity, so that a queue is short.
# After a step that the line has carried without a queue, it tries the second.
STEP_FACTOR, BOLD_STEP_FACTOR = 1.35, 1.7
MIN_GAIN_FACTOR = 1.1  # An attempt has succeeded if it shows this multiple, and is not made if it cannot.

MIN_SENDERS, MAX_SENDERS = 3, 24
SENDERS_MARGIN = 1.2  # Some links may not open, so the senders offer this multiple of the rate needed.
OPENING_S = 1.0  # The links to the senders get this long to open, and to measure their round trips.
DRAINING_S = 0.5  # The trains' queue is gone this long after their end.

# After each attempt that shows nothing new, the pause grows by this factor, up to the usual interval.
FIRST_PAUSE_S, PAUSE_GROWTH, SURVEY_INTERVAL_S = 1.0, 3, 86_400.0
# The pause after a contradiction doubles, up to this, and starts again if none comes for twice as long.
MAX_DOUBT_PAUSE_S = 600.0


class DownlinkSurvey:
    """Measures the downlink once the relay is listed, every day, and after traffic has found it slower."""

    def __init__(
        self,
        host: Host,
        links: Links,
        others: Callable[[], Sequence[Relay]],
        has_circuits: Callable[[], bool],
        now: float,
    ) -> None:
        """`others` returns the relays that may be asked, and none while they would not know this one."""
        self._host, self._links, self._others, self._has_circuits = host, links, others, has_circuits
        self._line = links.downlink.line
        self._line.set_capacity(self._upload)
        self._line.on_contradicted = self._on_contradicted
        self._timer = host.timer(self._open_links, now + FIRST_PAUSE_S)
        self._is_measuring = self._lacks_senders = False
        self._pause_s = self._doubt_pause_s = FIRST_PAUSE_S
        self._doubt_due, self._step = -math.inf, STEP_FACTOR
        self._was_full = False  # Whether the last attempt filled the line.
        self._measured_until = -math.inf  # The first attempt after this starts afresh.

    def on_new_list(self, now: float) -> None:
        if self._lacks_senders:
            self._pause_s = FIRST_PAUSE_S
            self._timer.set(now + self._host.random.uniform(0, FIRST_PAUSE_S))

    @property
    def _upload(self) -> float:
        return self._links.uplink.estimator.line.ceiling / CELL_WIRE_BYTES

    def _on_contradicted(self, now: float) -> None:
        if now < self._doubt_due:
            return
        if now > self._doubt_due + 2 * MAX_DOUBT_PAUSE_S:
            self._doubt_pause_s = FIRST_PAUSE_S
        self._doubt_due, self._pause_s = now + self._doubt_pause_s, self._doubt_pause_s
        self._doubt_pause_s = min(2 * self._doubt_pause_s, MAX_DOUBT_PAUSE_S)
        if not self._is_measuring:
            self._timer.set_no_later_than(self._doubt_due)

    def _rate_to_add(self) -> float:
        rate = TRIED_UPLINKS * self._upload
        if self._has_circuits():
            rate = min(rate, self._step * self._line.capacity(self._upload))
        return rate - self._links.downlink.arriving

    def _open_links(self, now: float) -> None:
        needed, others = self._rate_to_add(), self._others()
        senders = self._draw_senders(others, needed) if others else []
        offered = sum(offer for _, offer in senders)
        to_beat = min(self._line.capacity(self._upload), AMPLE_UPLINKS * self._upload)
        self._lacks_senders = (
            not senders or offered + self._links.downlink.arriving < MIN_GAIN_FACTOR * to_beat
        )
        if self._lacks_senders:
            self._timer.set(now + self._lengthen_pause())
            return
        self._is_measuring = True
        links = {self._links.connect(each.address, each.key, now): offer for each, offer in senders}
        new = [link for link in links if not link.is_open]
        for link in links:
            link.ping(now)
        self._host.timer(partial(self._ask, links, new), now + OPENING_S)

    def _draw_senders(self, others: Sequence[Relay], needed: float) -> list[tuple[Relay, float]]:
        """Draws relays by their capacities, and returns each with the fastest train that it would send."""
        fraction = speed_fraction(len(others) + 1) / CELL_WIRE_BYTES
        offers = [min(max(1.0, fraction * relay.capacity), MAX_TRAIN_CELLS / TRAIN_S) for relay in others]
        drawn: dict[int, float] = {}
        for index in self._host.random.choices(range(len(others)), offers, k=4 * MAX_SENDERS):
            drawn[index] = offers[index]
            is_enough = len(drawn) >= MIN_SENDERS and sum(drawn.values()) >= SENDERS_MARGIN * needed
            if is_enough or len(drawn) == MAX_SENDERS:
                break
        return [(others[index], offer) for index, offer in drawn.items()]

    def _ask(self, links: dict[Link, float], new: list[Link], now: float) -> None:
        offers = {
            link: offer
            for link, offer in links.items()
            if link.is_open and TRAIN_CIRCUIT_ID not in link.circuits
        }
        offered = sum(offers.values())
        rate = max(1.0, min(self._rate_to_add(), offered))
        seconds = max(TRAIN_S, 2 * MIN_INTERVAL_CELLS / (rate + self._links.downlink.arriving))
        longest_rtt = min(OPENING_S, max([link.rtt for link in offers], default=0.0))
        cells: list[TrainCell] = []
        for number, (link, offer) in enumerate(offers.items()):
            part = rate * offer / offered
            count = min(MAX_TRAIN_CELLS, math.ceil(part * seconds))
            link.circuits[TRAIN_CIRCUIT_ID] = _TrainEnd(self._host, self._links, number, count, cells)
            request = TRAIN_REQUEST_STRUCT.pack(round(part * CELL_WIRE_BYTES), count)
            self._host.timer(partial(_request, link, request), now + max(0.0, longest_rtt - link.rtt))
        self._line.trains_until = now + longest_rtt + min(seconds, MAX_TRAIN_S) + DRAINING_S
        self._host.timer(partial(self._finish, list(offers), new, cells), self._line.trains_until)

    def _finish(self, asked: list[Link], new: list[Link], cells: list[TrainCell], now: float) -> None:
        for link in asked:
            link.circuits.pop(TRAIN_CIRCUIT_ID, None)
        for link in new:
            if not link.circuits and not link.standing:
                link.close(now)
        self._is_measuring = False
        if now >= self._measured_until:
            self._line.set_capacity(self._upload)
            self._measured_until = now + SURVEY_INTERVAL_S / 2
        pause_s = self._learn(time_trains(cells))
        self._timer.set(now + pause_s * self._host.random.uniform(0.5, 1.0))

    def _learn(self, result: TrainResult) -> float:
        """Applies what an attempt has shown, and returns the seconds until the next one."""
        line, upload = self._line, self._upload
        has_gained = result.rate > MIN_GAIN_FACTOR * line.capacity(upload)
        self._step = BOLD_STEP_FACTOR if has_gained and not result.was_full else STEP_FACTOR
        line.raise_capacity(result.rate)
        # A line that was faster may only be in use by the household, so it is tried again, ever later.
        is_found = self._was_full and result.was_full and not line.is_contradicted(upload)
        self._was_full = result.was_full
        if not is_found and line.capacity(upload) < AMPLE_UPLINKS * upload:
            return FIRST_PAUSE_S if has_gained else self._lengthen_pause()
        self._pause_s, self._was_full = FIRST_PAUSE_S, False
        return SURVEY_INTERVAL_S

    def _lengthen_pause(self) -> float:
        """Makes the next pause longer, and returns the present one."""
        pause_s, self._pause_s = self._pause_s, min(PAUSE_GROWTH * self._pause_s, SURVEY_INTERVAL_S)
        return pause_s


class _TrainEnd:
    """Notes the arrival of one sender's cells, up to the number that was asked for."""

    def __init__(self, host: Host, links: Links, sender: int, count: int, cells: list[TrainCell]) -> None:
        self._host, self._line = host, links.downlink.line
        self._sender, self._left, self._cells = sender, count, cells

    def on_cell(self, kind: CellKind, body: bytes, now: float) -> None:
        if kind is CellKind.DATA and self._left:
            self._left -= 1
            self._line.train_bytes += CELL_SIZE
            sent_s = min(MAX_TRAIN_S, TRAIN_CELL_STRUCT.unpack_from(body)[0] / 1e6)
            at = min(now, self._host.arrived_at)
            self._cells.append(TrainCell(self._sender, sent_s, at, self._line.arrived_bytes))

    def on_link_lost(self, now: float) -> None:
        """Does nothing, because the cells that have arrived still count."""


def _request(link: Link, request: bytes, now: float) -> None:
    for _ in range(2):
        link.send_message(TRAIN_MESSAGE_TYPE, request, now)
