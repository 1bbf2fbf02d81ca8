"""Classes of load, trains and turns give an attacker what it wants only without their defences."""

import math

import pytest

from lanternfish.directory.client.middle_sets import FIRST_MIDDLES
from lanternfish.directory.client.path_selection import PathSelector
from lanternfish.relay import load, trains, turns
from tests.attackers.side_channels import booked_turns, false_loads
from tests.attackers.side_channels.guard_search import Bursts, Classes, Scene, Trains, measure

pytestmark = pytest.mark.slow

SEED = 1


def names_a_guard(probe, scene: Scene, size: int) -> bool:
    """Whether a guard's reading with the transfer on stands clearly above every other candidate's."""
    candidates = measure(probe, scene, SEED)[size]
    guards, others = (
        max(one.readings[1] for one in candidates if one.is_guard is kind) for kind in (True, False)
    )
    return guards > others + 0.2


def test_timed_bursts_set_the_bar_on_a_quiet_network():
    assert names_a_guard(Bursts, Scene(cycles=1), 60)


def test_a_quiet_guards_class_shows_its_seeder_only_without_the_limit_on_one_users_weight(monkeypatch):
    scene = Scene(cycles=1, connections=200)
    assert not names_a_guard(Classes, scene, 1)
    monkeypatch.setattr(load, "MAX_USER_WEIGHT", math.inf)
    assert names_a_guard(Classes, scene, 1)


def test_a_train_shows_a_half_busy_guard_only_at_full_speed(monkeypatch):
    scene = Scene(cycles=1, cells_per_s=1000, connections=100)
    assert not names_a_guard(Trains, scene, 95)
    monkeypatch.setattr(trains, "MAX_SPEED_FRACTION", 1)
    monkeypatch.setattr(trains, "MAX_HIDDEN_LATENESS_S", 0)
    assert names_a_guard(Trains, scene, 95)


def test_unused_tickets_hold_a_reader_and_name_its_guard_only_if_they_take_up_places(monkeypatch):
    assert not booked_turns.attack(2, subnets=80).has_waited
    monkeypatch.setattr(turns, "MIN_USED_CELLS_PER_S", 0)
    assert booked_turns.attack(2, subnets=80).is_guard_named


def test_tickets_that_seem_used_hold_a_reader_only_from_many_subnets(monkeypatch):
    assert not booked_turns.attack(4, 5, booked_turns.OFTEN_S).has_waited
    monkeypatch.setattr(turns, "MAX_PLACES_PER_SUBNET", math.inf)
    assert booked_turns.attack(4, 5, booked_turns.OFTEN_S).has_waited


def test_liars_draw_a_reader_to_no_more_middles_than_the_limit_allows(monkeypatch):
    assert false_loads.read(SEED, 60).middles_seen <= FIRST_MIDDLES
    monkeypatch.setattr(PathSelector, "with_known_middle", lambda *_: None)
    assert false_loads.read(SEED, 60).middles_seen > FIRST_MIDDLES


def test_a_guard_that_claims_to_be_idle_gets_less_than_half_of_the_circuits():
    assert false_loads.read(SEED, 150).liars_share(0) < 0.5
