"""A relay follows a line that slows, or that its household uses."""

import pytest

from lab import MBIT
from lab.lines.troubles import TroubledLine
from lab.processor import PacedMachine
from lab.rigs.link import LinkTestbed, neighbours
from tests.link.test_relay_lines import LOSSY, longest_queue_s
from tests.open_bugs import open_bug


def busy_relay(mbit, count=8, seed=1, kind=None):
    rig = LinkTestbed(seed, **LOSSY)
    rig.kind = kind or rig.kind
    relay = rig.relay(mbit, up=mbit * MBIT)
    for other in neighbours(rig, relay, count):
        rig.bulk(relay, other)
    return rig, relay


def longest_second_queue_s(mbit, count, seed):
    """The line falls to a quarter. Returns the modem's longest queue after the first has drained."""
    rig, relay = busy_relay(mbit, count, seed, PacedMachine)
    rig.run(5)
    relay.up.rate /= 4
    rig.run(1)
    rig.run_until(lambda: relay.up.delay(rig.now) < 0.01, 5)
    return max((rig.run(0.1), relay.up.delay(rig.now))[1] for _ in range(120))


@pytest.mark.slow
def test_a_relay_whose_line_has_fallen_to_5_mbit_never_fills_its_modem_again_and_seldom_queues():
    queues = sorted(longest_second_queue_s(20, 4, seed) for seed in range(20))
    assert queues[-1] < 0.125 and queues[-6] < 0.05


@pytest.mark.slow
@open_bug("probes_refill_a_slowed_line")
def test_a_relay_whose_line_has_fallen_to_2_mbit_does_not_queue_again():
    assert all(longest_second_queue_s(8, 8, seed) < 0.05 for seed in range(60))


def fraction_kept(rig, relay, seconds):
    uplink = relay.node.links.uplink
    before = uplink.sent_bytes
    rig.run(seconds)
    return (uplink.sent_bytes - before) / seconds / relay.up.rate


@pytest.mark.parametrize("seed", [1, 2])
def test_a_relay_takes_no_more_from_bbr_after_three_minutes_than_in_the_first(seed):
    rig, relay = busy_relay(10, seed=seed)
    rig.run(5)
    TroubledLine(rig, relay, "up").bbr()
    rig.run(20)
    at_first = fraction_kept(rig, relay, 40)
    rig.run(100)
    assert fraction_kept(rig, relay, 50) < at_first + 0.05 < 0.33


@open_bug("relay_keeps_too_much_of_a_shared_line")
@pytest.mark.parametrize("troubles", [["bbr"], ["codel", "cubic"]], ids=" ".join)
def test_a_relay_falls_to_an_eighth_beside_traffic_that_keeps_only_a_short_queue(troubles):
    rig, relay = busy_relay(10)
    line = TroubledLine(rig, relay, "up")
    for trouble in troubles:
        getattr(line, trouble)()
    rig.run(20)
    assert fraction_kept(rig, relay, 30) < 1 / 6


@open_bug("relay_keeps_too_much_of_a_shared_line")
@pytest.mark.parametrize("trouble", ["slower", "shared"])
def test_a_relay_follows_a_downlink_that_has_less_room_than_its_upload_limit(trouble):
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(5, up=5 * MBIT, down=(2.5 if trouble == "slower" else 5) * MBIT)
    for _ in range(6):
        rig.bulk(rig.relay(1), relay)
    line = TroubledLine(rig, relay, "down")
    if trouble == "shared":
        line.call(2.5)
    rig.run(20)
    assert longest_queue_s(rig, relay, 5) < 0.05
