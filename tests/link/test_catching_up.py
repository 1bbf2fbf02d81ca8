"""A relay whose process keeps pausing still fills its line, and one that keeps up leaves its modem empty."""

from lab import MBIT
from lab.processor import PausingMachine
from lab.rigs.link import LinkTestbed, delays, neighbours
from lanternfish.link.scheduling import catch_up

LINE_MBIT = 100


def backlogged_relay(**shape):
    rig = LinkTestbed()
    relay = rig.relay(LINE_MBIT, up=LINE_MBIT * MBIT, **shape)
    others = neighbours(rig, relay, 3, ceiling=1000)
    for other in others:
        rig.bulk(relay, other)
    rig.run(4)
    return rig, relay, others[0]


def test_a_relay_that_keeps_pausing_fills_its_line(monkeypatch):
    rig, relay, _ = backlogged_relay(kind=PausingMachine)
    assert rig.mbit_sent(relay, 4) > 0.96 * LINE_MBIT
    monkeypatch.setattr(catch_up, "MAX_EXTRA_CATCH_UP_S", 0.0)
    rig.run(1)
    assert rig.mbit_sent(relay, 4) < 0.94 * LINE_MBIT


def test_catching_up_holds_a_quiet_circuit_for_no_longer_than_its_limit():
    rig, relay, other = backlogged_relay(kind=PausingMachine)
    quiet = rig.steady(relay, other, 2)
    rig.run(8)
    waits = delays(quiet, other)
    assert len(waits) >= 15 and waits[-1] < 0.19 / 2 + 0.025


def test_a_single_long_pause_is_not_made_up_for():
    rig, relay, _ = backlogged_relay()
    relay.pause()
    rig.run(0.2)
    relay.resume()
    assert relay.up.delay(rig.now) < 0.006


def test_a_relay_catches_up_only_while_its_pauses_are_frequent():
    allowance = catch_up.CatchUp()
    for _ in range(5):
        allowance.on_loss(0.1)
    allowance.review(1)
    assert allowance.extra_s == 0
    for _ in range(20):
        allowance.on_loss(0.01)
    allowance.review(1)
    assert allowance.extra_s == catch_up.MAX_EXTRA_CATCH_UP_S
    for _ in range(10):
        allowance.review(1)
    assert allowance.extra_s == 0
