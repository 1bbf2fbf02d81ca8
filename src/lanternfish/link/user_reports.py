"""Lets a user's guards witness the user's own downlink, as well as the uplink."""

from lanternfish.host import Host
from lanternfish.link.line import MIN_QUEUE_DELAY_S
from lanternfish.link.meters import LOOP_LAG_CORRECTION_FACTOR, LOSS_LEVELS, MeasuredLink, ReportReader
from lanternfish.link.uplink import Uplink
from lanternfish.link.witnesses import DelaySample, Witnesses


class UserReportReader(ReportReader):
    """Also puts the delay and the loss of arriving cells to a vote."""

    def __init__(self, host: Host, uplink: Uplink, downlink: Witnesses) -> None:
        super().__init__(host, uplink, None)
        self._witnesses = downlink
        # Unlike echoes, arrivals are equally fresh on every link, so their delays can be compared.
        downlink.max_private_queue_s = 2 * MIN_QUEUE_DELAY_S

    def on_timestamp(
        self, link: MeasuredLink, ticks: int, loss_level: int, number: int, heard: int, at: float, now: float
    ) -> None:
        super().on_timestamp(link, ticks, loss_level, number, heard, at, now)
        queued_s = max(
            0.0, link.meter.inward_s - LOOP_LAG_CORRECTION_FACTOR * self._host.lag - self._host.turn
        )
        arriving = 1 - LOSS_LEVELS[link._losses.inward]
        self._witnesses.add(DelaySample(at - queued_s, 0, queued_s, link.reporter[0], arriving), now)
