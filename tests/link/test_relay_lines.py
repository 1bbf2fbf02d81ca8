"""A relay keeps the queue out of its modem, in both directions, without taking one party's word."""

import math
from types import SimpleNamespace

import pytest

from lab import MBIT
from lab.rigs.link import LinkTestbed, cells_per_second, neighbours
from lanternfish.link.downlink_meter import DOWNLINK_MEMORY_S
from lanternfish.link.uplink_estimator import USABLE_FRACTION_OF_DOWNLINK

LOSSY = {"rtt": (0.08, 0.3), "loss": 0.03, "jitter": 0.005}


@pytest.mark.parametrize("seed", range(2))
def test_a_relay_on_a_slower_line_probes_it_without_filling_its_modem(seed):
    rig = LinkTestbed(seed, **LOSSY)
    relay = rig.relay(5, up=4.5 * MBIT)
    for other in neighbours(rig, relay, 10):
        rig.bulk(relay, other)
    rig.run(20)
    rates, queues = zip(
        *((rig.mbit_sent(relay, 0.1), relay.up.delay(rig.now)) for _ in range(400)), strict=True
    )
    assert max(queues) < 0.025  # An echo waits there twice.
    assert sum(rates) / len(rates) > 0.97 * 4.5


def relay_with_senders(down_mbit, busy=True, count=5):
    """Returns a relay of 5 Mbit/s, and some neighbours that each send it a little."""
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(5, up=5 * MBIT, down=down_mbit * MBIT)
    senders = [rig.relay(100) for _ in range(count)]
    for sender in senders:
        rig.steady(sender, relay, 20)
    if busy:
        rig.bulk(relay, rig.relay(100))
    rig.run(3)
    return rig, relay, senders


def send_for_a_second(rig, sender, relay, mbit):
    end = rig.steady(sender, relay, cells_per_second(mbit))
    rig.run(1)
    end.timer.cancel()
    rig.run(1)


def test_a_relay_whose_downlink_was_full_leaves_it_room_for_a_while():
    rig, relay, _ = relay_with_senders(6)
    sender = rig.relay(100)
    rig.steady(sender, relay, 1)
    rig.run(1)
    send_for_a_second(rig, sender, relay, 10)
    assert relay.node.links.uplink.rate == pytest.approx(USABLE_FRACTION_OF_DOWNLINK * 6 * MBIT, rel=0.1)
    relay.node.links.downlink._measured_at -= DOWNLINK_MEMORY_S
    rig.run(3)
    assert relay.node.links.uplink.rate > 0.97 * 5 * MBIT


@pytest.mark.parametrize(
    "trouble", ["flood of an ample line", "flood of an idle relay", "two liars", "pauses"]
)
def test_other_delays_on_the_way_in_do_not_slow_a_relay(trouble):
    idle = trouble == "flood of an idle relay"
    rig, relay, senders = relay_with_senders(10 if trouble == "flood of an ample line" else 5, not idle)
    if trouble == "two liars":
        for liar in senders[:2]:
            liar.node.links.connect(relay.address, relay.key.public, rig.now).meter._zero -= 200
        rig.run(2)
    elif trouble == "pauses":
        for _ in range(10):
            relay.pause()
            rig.after(0.25, relay.resume)
            rig.run(0.93)
    else:
        send_for_a_second(rig, senders[0], relay, 20)
    assert relay.node.links.uplink.rate > 0.97 * 5 * MBIT


@pytest.mark.parametrize(
    "down_mbit",
    [6.5, pytest.param(5, marks=pytest.mark.xfail(strict=True, reason="its traffic seems to need the room"))],
)
def test_a_brief_flood_slows_a_busy_relay_for_seconds_only(down_mbit):
    rig, relay, senders = relay_with_senders(down_mbit)
    rig.steady(rig.relay(100), relay, cells_per_second(2))  # With the senders' cells, this makes 3 Mbit/s.
    send_for_a_second(rig, senders[0], relay, 10)
    rig.run(13)
    assert relay.node.links.uplink.rate > 0.97 * 5 * MBIT


def test_a_relay_leaves_room_for_as_long_as_bursts_need_it():
    rig, relay, senders = relay_with_senders(6)
    send_for_a_second(rig, senders[0], relay, 10)
    for _ in range(5):
        rig.run(3)
        assert relay.node.links.uplink.rate < 4 * MBIT
        send_for_a_second(rig, senders[0], relay, 5)


def test_a_liar_with_many_addresses_cannot_feign_a_full_downlink():
    rig, relay, senders = relay_with_senders(50)
    rig.steady(senders[0], relay, cells_per_second(1))
    liars = [rig.user() for _ in range(30)]
    ends = [rig.steady(liar, relay, 8) for liar in liars]
    relay.node.links.is_relay = {sender.address for sender in senders}.__contains__
    rig.run(3)
    for end in ends:
        end.link.meter._zero -= 200
    rig.run(2)
    assert relay.node.links.uplink.rate > 0.97 * 5 * MBIT


def test_a_pause_of_every_process_is_not_taken_for_a_full_downlink():
    rig = LinkTestbed(rtt=0.45)
    relay = rig.relay(5, up=5 * MBIT)
    rig.bulk(relay, rig.relay(100))
    for _ in range(5):
        rig.steady(rig.relay(100), relay, cells_per_second(1))
    rig.run(3)
    for _ in range(10):
        for machine in rig.machines.values():
            machine.pause()
            rig.after(0.3, machine.resume)
        rig.run(1.93)
    assert relay.node.links.downlink._capacity == math.inf


@pytest.mark.parametrize(
    "relays",
    [6, 4, 3, pytest.param(2, marks=pytest.mark.xfail(strict=True, reason="too few relays to decide"))],
)
def test_a_liar_with_many_addresses_cannot_hide_a_full_downlink(relays):
    rig, relay, senders = relay_with_senders(6, count=relays - 1)  # The relay also sends to one.
    relay.node.links.is_relay = {sender.address for sender in senders}.__contains__
    ends = [rig.steady(rig.user(), relay, 9) for _ in range(10)]
    rig.run(2)
    for end in ends:
        relay.node.sinks[end.id].link.meter._inward = SimpleNamespace(queue_delay_s=lambda *_: 0.0)
    for _ in range(2):
        send_for_a_second(rig, senders[0], relay, 10)
    assert relay.node.links.uplink.rate < 4 * MBIT
