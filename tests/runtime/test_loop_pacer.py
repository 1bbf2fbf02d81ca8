from random import Random

import pytest

from lanternfish.host import Host
from lanternfish.runtime.loop_pacer import LoopPacer


def settle(cells_per_s, *latenesses):
    """A second of wake-ups for each lateness. Returns the turn and the lag that they leave."""
    host = Host(Random(0))
    pacer = LoopPacer(host, 0)
    for second, late in enumerate(latenesses, 1):
        for _ in range(1000):
            pacer.record_wakeup_lateness(late)
        pacer.update_load_estimate(2 * cells_per_s * second, second)
    return pytest.approx((pacer.turn, host.lag))


@pytest.mark.parametrize(
    ("cells_per_s", "turn"), [(0, 0), (90, 0), (1000, 0.005), (4500, 0.002), (30_000, 0.004)]
)
def test_on_an_idle_machine_turns_are_short_and_there_is_no_lag(cells_per_s, turn):
    assert settle(cells_per_s, 0.0002) == (turn, 0)


@pytest.mark.parametrize(("cells_per_s", "turn", "more"), [(10, 0, 0), (90, 0.02, 0.02), (4800, 0.01, 0.008)])
def test_on_a_starved_machine_more_cells_gather_and_the_node_is_told(cells_per_s, turn, more):
    assert settle(cells_per_s, 0.003) == (turn, more + 0.003 * (1 - (127 / 128) ** 1000))


def test_turns_shorten_again_when_the_machine_recovers():
    assert settle(1000, 0.01, 0.0001) == (0.005, 0)


def test_one_long_pause_is_not_taken_for_starvation():
    pacer = LoopPacer(host := Host(Random(0)), 0)
    pacer.record_wakeup_lateness(60)
    pacer.update_load_estimate(2000, 1)
    assert (pacer.turn, host.lag) == (0.005, 0)
