"""Another program's traffic does not mislead a node about its uplink's capacity."""

import pytest

from lab import MBIT
from lab.lines.scenes import play
from lab.rigs.link import LinkTestbed, neighbours
from lanternfish.link.lines.line import LineEstimator, Reading


@pytest.mark.parametrize("tcp", ["cubic", "bbr"])
def test_a_user_whose_first_rate_exceeds_its_line_still_leaves_tcp_a_third(tcp):
    outcome = play(f"user,{tcp},mbit=3,seconds=40")
    assert outcome.ratio < 1.4
    assert outcome.other_mbit > 1


@pytest.mark.parametrize("seconds", [1.5, 6])
def test_another_programs_deep_bursts_leave_a_lightly_loaded_relay_its_minimum(seconds):
    rig = LinkTestbed()
    relay = rig.relay(40, up=40 * MBIT, buffer=2)
    for other in neighbours(rig, relay, 4):
        rig.steady(relay, other, 40)
    for _ in range(4):
        rig.run(3)
        for tick in range(int(seconds * 10)):
            relay.up.idle_at = max(relay.up.idle_at, rig.now + 0.2 + 0.04 * (tick % 15))
            rig.run(0.1)
            assert relay.node.links.uplink.rate > 4 * MBIT
    rig.run(5)
    assert relay.node.links.uplink.rate > 0.8 * 40 * MBIT


def test_a_drain_that_has_reached_the_lowest_rate_still_turns_into_a_contest():
    line = LineEstimator(4 * MBIT, yields=False)
    for tenth in range(150):
        now = tenth / 10
        line.update(Reading(now - 0.5, 0.14 * MBIT, 0.15 + now % 4 / 40, 0), True, now)
    assert line.rate > 2 * MBIT
