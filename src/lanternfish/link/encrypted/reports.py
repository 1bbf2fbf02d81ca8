"""Reads the links' delay reports, and passes them to the uplink's estimator and to the downlink's witnesses.

The cell plane only records raw delays and counts. It may hand them over in batches, so each comes with `at`,
the time at which its cell arrived, which can be earlier than `now`.
"""

from typing import Protocol

from lanternfish.host import Host
from lanternfish.link.lines.line import MIN_QUEUE_DELAY_S
from lanternfish.link.lines.meters import LOSS_LEVELS, DelayMeter, LossMeter
from lanternfish.link.lines.timestamps import TIMESTAMP_TICKS_PER_S
from lanternfish.link.lines.witnesses import DelaySample, Witnesses
from lanternfish.link.scheduling.grants import GrantedLink, Grants
from lanternfish.link.scheduling.uplink import Uplink

CLOCK_ROUNDING_S = 2 / TIMESTAMP_TICKS_PER_S  # The error in a delay that two clocks' whole ticks can cause.

# On an overloaded machine, a cell also waits for the event loop before it is sent and after it arrives, and
# the longest waits are well above the average. This multiple of the event loop's lag is therefore subtracted
# from each measured delay.
LOOP_LAG_CORRECTION_FACTOR = 4

# The round-trip estimate may rise by this factor and this amount with each sample, so that it can follow a
# change to a longer route.
RTT_GROWTH_FACTOR, RTT_GROWTH_S = 1.01, 1e-4

# A link counts as healthy while its cells are queued for less than this, and more than this fraction arrives.
DEEP_QUEUE_DELAY_S, HEAVY_LOSS_DELIVERY_FRACTION = 0.08, 0.5


class MeasuredLink(GrantedLink, Protocol):
    """The parts of an encrypted link that its reports update."""

    meter: DelayMeter
    _losses: LossMeter
    rtt: float
    healthy_at: float

    def ping(self, now: float) -> None: ...


class ReportReader:
    """Reads the reports of all of a node's links, on behalf of its uplink and its downlink."""

    def __init__(self, host: Host, uplink: Uplink, downlink: Grants | None) -> None:
        self._host, self._uplink, self._downlink = host, uplink, downlink

    def on_timestamp(
        self,
        link: MeasuredLink,
        ticks: int,
        doubt_s: float,
        loss_level: int,
        number: int,
        heard: int,
        at: float,
        now: float,
    ) -> None:
        """Handles a timestamped cell. It had this `number`, and brought the cells received to `heard`.

        Up to `doubt_s` of its delay may have passed in this node's own socket.
        """
        link._losses.outward = loss_level
        link._losses.update_inbound_loss(number, heard, at)
        if link.meter.measure_inward(ticks, heard, at):
            link.ping(now)
        own_delay_s = doubt_s + LOOP_LAG_CORRECTION_FACTOR * self._host.lag
        self._witness_downlink(link, heard, max(0.0, link.meter.inward_s - own_delay_s), at, now)

    def _witness_downlink(
        self, link: MeasuredLink, heard: int, queued_s: float, at: float, now: float
    ) -> None:
        if self._downlink:
            self._downlink.on_timestamp(link, heard, queued_s, at, now)

    def on_echo(
        self, link: MeasuredLink, sent_at: float, sent_cells: int, ticks: int, at: float, now: float
    ) -> None:
        """Handles the first echo of a timestamp, which was sent in the uplink's cell number `sent_cells`."""
        queued_s = link.meter.outward_s(ticks, at)
        if queued_s and queued_s > at - sent_at + CLOCK_ROUNDING_S:
            # No cell can have queued for longer than it has existed. Either the neighbour lies, or it echoes
            # an older timestamp that had the same tag before the clock wrapped.
            return
        # The echoed timestamp had to wait for a cell to carry it, so the sample is only an upper bound on the
        # round-trip time.
        link.rtt = min(at - sent_at, link.rtt * RTT_GROWTH_FACTOR + RTT_GROWTH_S)
        if queued_s is not None:
            own_delay_s = self._host.send_delay_s(sent_at) + LOOP_LAG_CORRECTION_FACTOR * self._host.lag
            queued_s = max(0.0, queued_s - own_delay_s)
            arriving, (name, is_relay) = link._losses.delivery_fraction, link.reporter
            sample = DelaySample(sent_at, sent_cells, queued_s, name, arriving, is_relay)
            self._uplink.estimator.on_delay_sample(sample, now)
            if queued_s < DEEP_QUEUE_DELAY_S and arriving > HEAVY_LOSS_DELIVERY_FRACTION:
                link.healthy_at = at


class UserReportReader(ReportReader):
    """Lets a user's guards witness the user's own downlink, by the delay and the loss of arriving cells."""

    def __init__(self, host: Host, uplink: Uplink, downlink: Witnesses) -> None:
        super().__init__(host, uplink, None)
        self._witnesses = downlink
        # Unlike echoes, arrivals are equally fresh on every link, so their delays can be compared.
        downlink.max_private_queue_s = 2 * MIN_QUEUE_DELAY_S

    def _witness_downlink(
        self, link: MeasuredLink, heard: int, queued_s: float, at: float, now: float
    ) -> None:
        arriving = 1 - LOSS_LEVELS[link._losses.inward]
        self._witnesses.add(DelaySample(at - queued_s, 0, queued_s, link.reporter[0], arriving), now)
