"""An uplink that the household shares, or whose paths or rate change, is still used well."""

import pytest

from lab import MBIT
from lab.lines.scenes import play
from lab.rigs.link import LinkTestbed, neighbours

SMALL = "mbit=3,seconds=40"


@pytest.mark.parametrize("tcp", ["cubic", "bbr"])
def test_a_user_competes_with_a_bulk_upload_and_leaves_it_a_third(tcp):
    outcome = play(f"user,{tcp},{SMALL}")
    assert outcome.ratio < 1.4
    assert outcome.other_mbit > 1


@pytest.mark.parametrize("who", ["user", "relay"])
def test_longer_paths_are_not_taken_for_a_queue(who):
    outcome = play(f"{who},longer,{SMALL}")
    assert outcome.ratio < 1.15
    assert outcome.back_s < 5


def test_a_user_does_not_flood_a_call_behind_a_short_buffer():
    outcome = play("user,call,buffer=20,mbit=5,seconds=40")
    assert outcome.other_loss < 0.05
    assert outcome.ratio < 1.25


def test_a_policer_is_not_flooded():
    outcome = play(f"user,policer,{SMALL}")
    assert outcome.dropped < 0.1
    assert outcome.ratio < 1.15


def test_a_relay_yields_to_a_bulk_upload_keeps_its_minimum_and_soon_returns():
    outcome = play("relay,cubic:5:35,mbit=4,seconds=47")
    assert 0.1 * 4 < sum(outcome.mbit_by_second[20:35]) / 15 < 0.25 * 4
    assert outcome.back_s < 5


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
