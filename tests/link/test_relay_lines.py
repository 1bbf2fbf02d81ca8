"""A relay keeps the queue out of its modem, in both directions, without taking one party's word."""

import math
from types import SimpleNamespace

import pytest

from lab import MBIT
from lab.rigs.link import LinkTestbed, arrivals, cells_per_second, delays, neighbours
from lanternfish.link import CellKind
from lanternfish.link.scheduling import grants
from tests.open_bugs import open_bug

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


def is_tight(relay):
    """Whether the relay is holding its neighbours to less than its uplink could forward."""
    return relay.node.links.uplink.max_inflow < 0.97 * 5 * MBIT


def longest_queue_s(rig, relay, seconds):
    return max((rig.run(0.01), relay.down.delay(rig.now))[1] for _ in range(100 * seconds))


def mbit_received(rig, relay, ends, seconds):
    cells = sum(len(arrivals(end, relay, since=rig.now - seconds)) for end in ends)
    return cells / seconds / cells_per_second(1)


def queue_during_a_burst_s(rig, sender, relay, mbit):
    end = rig.steady(sender, relay, cells_per_second(mbit))
    longest = longest_queue_s(rig, relay, 1)
    end.timer.cancel()
    return max(longest, longest_queue_s(rig, relay, 1))


def test_a_relay_whose_downlink_was_full_leaves_it_room_for_a_while():
    rig, relay, _ = relay_with_senders(6)
    sender = rig.relay(100)
    rig.steady(sender, relay, 1)
    rig.run(1)
    send_for_a_second(rig, sender, relay, 10)
    assert relay.node.links.uplink.max_inflow == pytest.approx(0.73 * 6 * MBIT, rel=0.1)
    rig.run(grants.TIGHT_S + 3)
    assert not is_tight(relay) and relay.node.links.uplink.rate > 0.97 * 5 * MBIT


def test_a_relay_leaves_room_for_as_long_as_bursts_need_it():
    rig, relay, senders = relay_with_senders(6)
    send_for_a_second(rig, senders[0], relay, 10)
    for _ in range(5):
        rig.run(3)
        assert is_tight(relay)
        assert queue_during_a_burst_s(rig, senders[0], relay, 5) < 0.025


def test_a_relay_forwards_less_only_while_ignored_grants_fill_its_downlink():
    rig, relay, senders = relay_with_senders(5)
    end = rig.steady(senders[0], relay, cells_per_second(6))
    end.flow_queue.weight = 2  # No grant paces such a queue.
    rig.run(5)
    assert relay.node.links.uplink.rate == pytest.approx(0.6 * 5 * MBIT, rel=0.1)
    end.timer.cancel()
    rig.run(8)
    assert relay.node.links.uplink.rate > 0.97 * 5 * MBIT


def test_a_user_reaches_its_full_rate_although_no_grant_comes(monkeypatch):
    monkeypatch.setattr(grants._Inflow, "send", lambda *_: None)
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(10)
    end = rig.bulk(rig.user(up=10 * MBIT), relay)
    end.link.grant.start_slowly(10 * MBIT)
    rig.run(1)
    assert mbit_received(rig, relay, [end], 1) < 1.1
    rig.run(11)
    assert mbit_received(rig, relay, [end], 2) > 9


def test_a_downloader_spaces_the_cells_that_close_its_circuits():
    rig = LinkTestbed()
    user, relay = rig.user(up=100 * MBIT), rig.relay(10)
    link = rig.steady(user, relay, 0.1).link
    link.grant.start_slowly(10 * MBIT)
    link.grant.create_spacing = 0.04
    rig.run(2)
    uplink = user.node.links.uplink
    for circuit_id in range(100, 120):
        link.create_flow_queue(circuit_id).push(CellKind.DESTROY, b"", rig.now)
    rig.run(0.1)
    assert 5 < uplink.queued < 15
    rig.run(0.2)
    assert not uplink.queued


def test_a_grant_that_limits_nothing_is_seldom_renewed():
    rig, relay, _ = relay_with_senders(50, busy=False, count=0)
    other, end = rig.relay(100), rig.steady(rig.user(up=10 * MBIT), relay, 150)
    relay.node.links.is_relay = {other.address}.__contains__
    rig.steady(other, relay, 150)
    rig.run(5)
    expiries = set()
    for second in range(20):
        burst = rig.steady(other, relay, 100) if second % 2 else None
        expiries.update((rig.run(0.05), end.link.grant.until)[1] for _ in range(20))
        if burst:
            burst.timer.cancel()
    assert 15 < len(expiries) < 25


@pytest.mark.parametrize("sender", ["users", "relays"])
def test_senders_without_restraint_fill_most_of_a_symmetric_line_but_not_its_buffer(sender):
    rig, relay, senders = relay_with_senders(5, busy=False, count=3)
    relay.node.links.is_relay = {each.address for each in senders}.__contains__
    machines = senders if sender == "relays" else [rig.user() for _ in range(3)]
    quiet, ends = rig.steady(machines[0], relay, 1), [rig.bulk(each, relay) for each in machines * 3]
    rig.run(20)
    assert longest_queue_s(rig, relay, 10) < 0.025
    assert mbit_received(rig, relay, ends, 10) > 2.7  # The steady senders take another 0.6 Mbit/s.
    waits = delays(quiet, relay, since=rig.now - 10)
    assert waits[-1] - waits[0] < 0.035


def test_a_user_is_soon_granted_more_than_an_ample_relays_uplink():
    rig, relay, _ = relay_with_senders(50, busy=False)
    end = rig.bulk(rig.user(up=10 * MBIT), relay)
    rig.run(10)
    assert mbit_received(rig, relay, [end], 2) > 5


def test_a_user_is_not_held_to_a_tenth_of_a_rate_that_is_listed_too_low():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(100)
    end = rig.bulk(rig.user(up=10 * MBIT), relay)
    end.link.grant.start_slowly(10 * MBIT)
    rig.run(12)
    assert mbit_received(rig, relay, [end], 2) > 5


def test_a_circuits_rate_does_not_show_which_relays_link_is_busy():
    rig, relay, senders = relay_with_senders(5, busy=False)
    relay.node.links.is_relay = {each.address for each in senders}.__contains__
    *_, on_busy_link = (rig.steady(senders[0], relay, 100) for _ in range(8))
    on_other_link = rig.steady(senders[1], relay, 100)
    rig.run(60)
    assert is_tight(relay)
    rates = [mbit_received(rig, relay, [end], 50) for end in (on_busy_link, on_other_link)]
    assert rates[0] == pytest.approx(rates[1], rel=0.03)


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
    rig.run(45 * idle)  # That flood did fill the line, so the relay keeps its headroom for a while.
    assert not is_tight(relay)


@pytest.mark.parametrize(
    "down_mbit", [6.5, pytest.param(5, marks=open_bug("one_flood_slows_a_relay_for_minutes"))]
)
def test_a_brief_flood_slows_a_busy_relay_for_seconds_only(down_mbit):
    rig, relay, senders = relay_with_senders(down_mbit)
    end = rig.steady(rig.relay(100), relay, cells_per_second(2))  # With the senders' cells, 3 Mbit/s.
    send_for_a_second(rig, senders[0], relay, 10)
    rig.run(13)
    assert relay.node.links.uplink.rate > 0.97 * 5 * MBIT
    assert mbit_received(rig, relay, [end], 3) > 0.9 * 2
    assert not is_tight(relay)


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
    assert not is_tight(relay)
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
    assert relay.node.links.uplink.max_inflow == math.inf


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
    assert relay.node.links.uplink.max_inflow < 4.3 * MBIT  # The line of 6 keeps its headroom.
