from random import Random
from types import SimpleNamespace

import pytest

from lanternfish.host import Host
from lanternfish.node.tolerance import WaitTolerance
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


class PacedUser:
    """A user whose shaper allows 2,000 cells a second, in bursts of 20."""

    def __init__(self):
        self.host, self.now = Host(Random(0)), 0
        self.uplink = SimpleNamespace(sent_cells=0, estimator=SimpleNamespace(burst_s=0.01, spacing=0.0005))
        self.downlink = SimpleNamespace(arrived=0, is_bottleneck=False)
        self.host.tolerable_wait_s = WaitTolerance(self.host, self.uplink, self.downlink, 0).review
        self.pacer = LoopPacer(self.host, 0)

    def turn_after(self, seconds, sent_per_s, arrived_per_s):
        for _ in range(seconds):
            self.now += 1
            self.uplink.sent_cells += sent_per_s
            self.downlink.arrived += arrived_per_s
            self.pacer.update_load_estimate(self.uplink.sent_cells + self.downlink.arrived, self.now)
        assert self.host.lag == 0, "lag is subtracted from measured delays, and would hide a queue"
        return pytest.approx(self.pacer.turn)


@pytest.mark.parametrize(
    ("seconds", "sent", "arrived", "turn"),
    [
        (10, 20, 300, 0.02),
        (3, 20, 300, 0.005),
        (10, 60, 1500, 0.005),
        (10, 400, 0, 0.02),
        (10, 625, 0, 0.016),
    ],
    ids=["slow", "starting", "fast", "seeding", "near its shaper's burst"],
)
def test_only_slow_and_steady_users_take_long_turns(seconds, sent, arrived, turn):
    user = PacedUser()
    user.turn_after(60, 0, 0)
    assert user.turn_after(seconds, sent, arrived) == turn


@pytest.mark.parametrize("cause", ["ping", "full downlink"])
def test_long_turns_end_at_once_when_delay_matters(cause):
    user = PacedUser()
    assert user.turn_after(60, 20, 300) == 0.02
    if cause == "ping":
        user.host.interactive_at = user.now
    else:
        user.downlink.is_bottleneck = True
    assert user.turn_after(1, 20, 300) == 0.005


def test_a_user_who_only_receives_rests_for_longer_if_arrivals_are_stamped():
    user = PacedUser()
    user.host.stamps_arrivals = True
    assert user.turn_after(20, 20, 300) == 0.02
    assert user.turn_after(10, 20, 300) == 0.08
    assert user.turn_after(1, 120, 300) == 0.02
    assert user.turn_after(1, 20, 300) == 0.08
    user.host.stamps_arrivals = False
    assert user.turn_after(1, 20, 300) == 0.02


def test_an_arrival_leaves_out_the_loops_rest_but_not_its_lateness():
    host = Host(Random(0))
    host.turn = 0.5
    assert host.unrested_arrival(10) == 10
    for host.arrived_at, arrival in (9.75, 9.75), (8, 9.5):
        assert host.unrested_arrival(10) == arrival
