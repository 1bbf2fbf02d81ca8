"""Someone with the link and ten cores must not keep a newcomer from a real seeder for more than a minute."""

import pytest

from tests.attackers.floods import ATTACKS, newcomer_waits

QUICK = ("late announcements", "replica that names nobody", "replica that invents")


@pytest.mark.parametrize(
    "attack", [name if name in QUICK else pytest.param(name, marks=pytest.mark.slow) for name in ATTACKS]
)
def test_a_newcomer_gets_the_collection_within_a_minute(attack):
    assert newcomer_waits(attack, seed=1) < 60
