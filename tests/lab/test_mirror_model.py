"""The production policy, in the flow model of the target."""

import pytest

from lab.mirror_model import Scenario, play

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]


@pytest.mark.parametrize("zipf", [0.8, 1.0])
def test_ten_strangers_divide_the_work_nearly_as_well_as_hindsight(zipf):
    outcome = play(Scenario(zipf=zipf, days=5), seed=1)
    assert outcome.served > 0.8 * outcome.best_fixed and outcome.copies < 1.3 and outcome.rescued
