"""Every role keeps its speed, and its manners, on an access line that is shared or that changes."""

import math
from dataclasses import asdict, replace

import pytest

from lab.lines import household
from lab.lines.scenes import play
from lab.processor import PacedMachine
from lab.rigs.connections import Home
from lab.rigs.link import LinkTestbed, neighbours
from lab.weather import WORST
from tests.open_bugs import open_bug

MBIT = 4


def played(who, troubles):
    return play(f"{who},{troubles},mbit={MBIT},seconds=60")


@pytest.mark.parametrize("who", ["downlink", "user"])
@pytest.mark.parametrize("tcp", ["cubic", "bbr"])
def test_a_person_gets_a_fair_part_beside_bulk_tcp(who, tcp):
    outcome = played(who, tcp)
    assert outcome.ratio < 1.4
    assert outcome.other_mbit > MBIT / 3


@pytest.mark.parametrize("who", ["downlink,background=1", "relay"])
def test_work_that_nobody_waits_for_yields_but_keeps_a_minimum_and_comes_back(who):
    outcome = played(who, "cubic:20:45")
    during = outcome.mbit_by_second[33:45]
    assert MBIT / 12 < sum(during) / len(during) < MBIT / 4
    assert outcome.back_s < 5


def test_a_video_on_a_line_with_room_costs_a_download_nothing():
    outcome = play("downlink,video:0.2,mbit=12,far=4,seconds=60")
    assert outcome.ratio < 1.15
    assert outcome.other_mbit > 0.95 * 0.2 * 12


@pytest.mark.parametrize(("trouble", "ratio"), [("video", 1.25), ("swing", 1.5)])
def test_an_uplink_returns_to_its_rate_after_each_dip(trouble, ratio):
    assert play(f"user,{trouble},seconds=60,turns=1").ratio < ratio


@pytest.mark.parametrize("who", ["downlink", "user", "relay"])
def test_longer_paths_are_not_taken_for_a_queue(who):
    assert played(who, "longer").ratio < 1.15


@pytest.mark.parametrize("who", ["downlink", "user", "relay"])
def test_a_call_survives_behind_a_short_buffer(who):
    outcome = played(who, "call:0.4,buffer=20")
    assert outcome.other_loss < 0.05
    assert outcome.dropped < 0.1


@pytest.mark.parametrize("who", ["downlink", "user"])
def test_a_policer_is_not_flooded(who):
    outcome = played(who, "policer")
    assert outcome.ratio < 1.15
    assert outcome.dropped < 0.13  # Relays then send 7.5 bytes for each byte, instead of 6.5.


@pytest.mark.parametrize(
    "interval_s", [0.0103, pytest.param(0.01, marks=open_bug("policer_drops_a_calls_packets"))]
)
def test_a_call_survives_behind_a_policer_with_a_small_burst(interval_s, monkeypatch):
    monkeypatch.setattr(household, "CALL_PACKET_INTERVAL_S", interval_s)
    assert play("user,policer:16,call,mbit=8,turns=1,seconds=50", 7).other_loss < 0.05


def test_bursts_of_random_loss_do_not_ration_a_downlink_with_room():
    home = Home(4, rate=12e6, buffer=0.25, far=2e6, weather=replace(WORST, jitter=0.02))
    for _ in range(30):
        home.rig.run(1)
        assert home.downlink.budget == math.inf


def test_a_seeder_that_rests_between_turns_finds_its_line_in_seconds():
    assert min(play("user,mbit=20,seconds=6,turns=1").mbit_by_second[3:]) > 15


@pytest.mark.parametrize("seed", range(3))
def test_bursts_of_random_loss_do_not_slow_an_uplink_with_room(seed):
    rig = LinkTestbed(seed, **asdict(replace(WORST, jitter=0.02)))
    user = rig.user()
    for guard in neighbours(rig, user, 3):
        rig.steady(user, guard, 120)
    rig.run(60)
    assert user.node.links.uplink.estimator.cuts == 0


@pytest.mark.parametrize("seed", [7, 9], ids=["jitter in the search", "loss in a climb"])
def test_a_seeder_fills_its_line_over_the_worst_links(seed):
    rig = LinkTestbed(seed, **asdict(replace(WORST, jitter=0.02)))
    rig.kind = PacedMachine
    user = rig.user(up=2_500_000)
    guards = neighbours(rig, user, 3)
    for guard in guards:
        rig.steady(user, guard, 3)  # Sparse cells find a lower base delay than a stream ever has.
    rig.run(15)
    for guard in guards:
        rig.bulk(user, guard)
    rig.run(5)
    assert rig.mbit_sent(user, 30) > 0.97 * 20
