"""No estimate of a line outgrows what the line has delivered, however long a node runs."""

import math

import pytest

from lab import MBIT
from lab.rigs.link import LinkTestbed, neighbours
from lanternfish.link.lines.line import LineEstimator, Reading
from lanternfish.link.lines.uplink_estimator import INITIAL_UPLINK_BYTES_PER_S, UplinkEstimator
from lanternfish.link.lines.witnesses import DelaySample


def beside_an_upload(line, delivered, start_s, stop_s):
    """Reports traffic that the rate never holds back, behind the sawtooth of another program's queue."""
    for tenth in range(10 * start_s, 10 * stop_s):
        now = tenth / 10
        line.update(Reading(now - 0.5, delivered, 0.16 + now % 4 / 40, 0), False, now)


@pytest.mark.parametrize("first_rate", [4 * MBIT, math.inf], ids=["uplink", "downlink"])
def test_light_traffic_on_a_contested_line_does_not_inflate_its_rate(first_rate):
    line = LineEstimator(first_rate, yields=False)
    beside_an_upload(line, 1 * MBIT, 0, 900)
    assert 1.5 * MBIT < line.rate < line.peak <= 4 * MBIT


def test_traffic_whose_bottleneck_is_elsewhere_still_gets_room_on_a_contested_line():
    line = LineEstimator(4 * MBIT, yields=False)
    beside_an_upload(line, 3.5 * MBIT, 0, 900)
    assert 1.5 * 3.5 * MBIT < line.rate < 2.5 * 3.5 * MBIT


def test_two_cells_that_seem_to_have_left_at_once_prove_no_speed():
    estimator = UplinkEstimator(None, lambda *_: False)
    estimator.on_delay_sample(DelaySample(1.0, 1, 0.04, "guard"), 1.2)
    estimator.on_delay_sample(DelaySample(1.04001, 2, 0.0, "guard"), 1.3)
    assert 0 < estimator.line.most_delivered < estimator.line.peak == INITIAL_UPLINK_BYTES_PER_S


def test_the_rate_that_an_earlier_release_saved_is_not_believed():
    user = LinkTestbed().user()
    user.kill()
    user.memory["uplink rate"] = (10**15).to_bytes(8)
    assert user.restart().links.uplink.rate == INITIAL_UPLINK_BYTES_PER_S


def test_a_rate_that_was_never_delivered_is_not_saved():
    rig = LinkTestbed()
    user = rig.user(up=10 * MBIT)
    for other in neighbours(rig, user, 3):
        rig.steady(user, other, 20)
    user.node.links.uplink.ceiling = 1000 * MBIT
    rig.run(60)
    user.node.links.uplink.ceiling = None
    rig.run(10)
    user.kill()
    assert user.restart().links.uplink.rate <= 10 * MBIT
