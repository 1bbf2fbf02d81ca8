"""The cost budget fails a real loss, and passes chance and gains."""

import pytest

from lab import budget

# What seeds 1 and 2 gave at e0c7e03a, which made the peak a third slower.
OVERLOAD_WITH_THREE_LINES_OF_TURNS = [15.25, 15.31], [265.6, 268.5], [0.0183, 0.0184]


def test_the_budget_refuses_the_change_that_slowed_the_peak():
    runs = dict(zip(budget.WORSE, OVERLOAD_WITH_THREE_LINES_OF_TURNS, strict=True))
    assert len(budget.excesses(runs, budget.recorded("overload"))) == len(budget.WORSE)


@pytest.mark.parametrize("figure", budget.WORSE)
def test_only_a_loss_beyond_the_spread_is_refused(figure):
    recorded, sign = {name: [9, 10, 11] for name in budget.WORSE}, budget.WORSE[figure]
    for loss, is_refused in (-5, False), (1.9, False), (2.1, True):
        assert bool(budget.excesses(recorded | {figure: [10 + sign * loss]}, recorded)) == is_refused
