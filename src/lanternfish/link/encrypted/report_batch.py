"""Collects the links' raw delay reports, so that the interpreted estimators read many at a time.

A relay with thin traffic sleeps between turns, and then runs with cold caches. Reading a few reports in every
turn would cost it more than forwarding the cells. journal/cell-plane.md has the figures.
"""

from lanternfish.host import Host
from lanternfish.link.encrypted.reports import MeasuredLink, ReportReader

# At a relay whose event loop spaces its turns, a report waits for at most this long.
REPORT_BATCH_S = 0.04
MAX_BATCHED_REPORTS = 256  # So many are read without waiting any longer.
_MAX_BATCHED_REPORTS = MAX_BATCHED_REPORTS

# These are the arguments of the `ReportReader`'s two methods, except for `now`.
RawTimestamp = tuple[MeasuredLink, int, float, int, int, int, float]
RawEcho = tuple[MeasuredLink, float, int, int, float]


class ReportBatch:
    """The reports that await the `ReportReader`. A cell adds at most one of each kind."""

    __slots__ = ("_at_relay", "_echoes", "_host", "_reader", "_timer", "_timestamps")

    def __init__(self, host: Host, reader: ReportReader, at_relay: bool) -> None:
        self._host, self._reader, self._at_relay = host, reader, at_relay
        self._timestamps: list[RawTimestamp] = []
        self._echoes: list[RawEcho] = []
        self._timer = host.timer(self._read_all)

    def add_timestamp(self, timestamp: RawTimestamp, now: float) -> None:
        self._timestamps.append(timestamp)
        self._read_soon(now)

    def add_echo(self, echo: RawEcho, now: float) -> None:
        self._echoes.append(echo)
        self._read_soon(now)

    def _read_soon(self, now: float) -> None:
        waiting = len(self._timestamps) + len(self._echoes)
        if waiting == 1 and self._at_relay and self._host.turn:
            self._timer.set(now + REPORT_BATCH_S)
        elif waiting in (1, _MAX_BATCHED_REPORTS):
            self._read_all(now)

    def _read_all(self, now: float) -> None:
        timestamps, echoes, self._timestamps, self._echoes = self._timestamps, self._echoes, [], []
        for link, ticks, doubt_s, loss_level, number, heard, at in timestamps:
            self._reader.on_timestamp(link, ticks, doubt_s, loss_level, number, heard, at, now)
        for link, sent_at, sent_cells, ticks, at in echoes:
            self._reader.on_echo(link, sent_at, sent_cells, ticks, at, now)
