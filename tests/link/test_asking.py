"""A relay that gives way to its household still has most of its small rate for circuits."""

from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.lines.line import MIN_LINE_BYTES_PER_S
from lanternfish.link.lines.uplink_estimator import UplinkEstimator
from lanternfish.link.lines.witnesses import NEIGHBOURS_PINGED_FOR_DELAY, TIME_TO_DENY_S, DelaySample


def test_a_lasting_queue_is_put_to_the_neighbours_in_time_but_does_not_fill_the_uplink_with_pings():
    asked_at, cells_per_s = [], MIN_LINE_BYTES_PER_S / CELL_WIRE_BYTES
    estimator = UplinkEstimator(75_000, lambda others, now: not asked_at.append(now), at_relay=True)
    for cell in range(round(120 * cells_per_s)):
        now, queued_s = cell / cells_per_s, 0.18 + cell / cells_per_s % 3 / 25
        sample = DelaySample(now - queued_s - 0.05, cell, queued_s, f"relay{cell % 4}", is_relay=True)
        estimator.on_delay_sample(sample, now)
    questions_per_s = sum(at > 60 for at in asked_at) / 60
    assert 0.95 / TIME_TO_DENY_S <= questions_per_s <= cells_per_s / 4 / NEIGHBOURS_PINGED_FOR_DELAY
