"""Destroying circuits after they have opened wins a guard nothing, and does not let a seeder steer a user."""

import pytest

from lanternfish.onion import circuits
from tests.attackers.side_channels.late_failures import attack


@pytest.mark.parametrize("seed", [1, 2])
def test_a_guard_that_destroys_spares_gets_fewer_and_the_user_is_warned_but_not_herded(seed):
    part, warnings, guards = attack(seed, 0.9)
    assert part < 0.25
    assert (warnings, guards) == (1, 3)


@pytest.mark.parametrize("seed", [1, 2])
def test_destroying_circuits_in_use_moves_nothing_whether_the_guard_or_a_seeder_does_it(seed):
    part, warnings, guards = attack(seed, 0.9, spare=False)
    assert part == pytest.approx(attack(seed, 0).part, abs=0.07)
    assert (warnings, guards) == (0, 3)


@pytest.mark.parametrize("spare", [True, False])
def test_if_cuts_go_unnoticed_the_guard_gets_more(monkeypatch, spare):
    monkeypatch.setattr(circuits, "CUT", ())
    part, warnings, _ = attack(1, 0.9, spare=spare)
    assert part > 0.55 and not warnings
