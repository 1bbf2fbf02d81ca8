"""What a neighbour gains by ignoring its grant, and what relays gain by feigning a full downlink."""

import pytest

from lab import MBIT
from lab.rigs.link import LinkTestbed, arrivals, cells_per_second
from lanternfish.link.scheduling.pace import GRANT_STRUCT


def busy_relay(down_mbit, honest_mbit):
    """Returns a relay of 5 Mbit/s, and the circuits on which five listed relays send to it."""
    rig = LinkTestbed(rtt=(0.08, 0.3), loss=0.03, jitter=0.005)
    relay = rig.relay(5, up=5 * MBIT, down=down_mbit * MBIT)
    senders = [rig.relay(100) for _ in range(5)]
    relay.node.links.is_relay = {each.address for each in senders}.__contains__
    ends = [rig.steady(each, relay, cells_per_second(honest_mbit / 5)) for each in senders]
    rig.bulk(relay, rig.relay(100))
    rig.let_measure(relay)
    rig.run(8)
    return rig, relay, ends


def cells_in_ten_seconds(rig, relay, ends):
    rig.run(10)
    return sum(len(arrivals(end, relay, since=rig.now - 10)) for end in ends)


@pytest.mark.parametrize("idle_circuits", [0, 100])
def test_a_stranger_that_ignores_its_grant_leaves_the_others_the_rest_of_the_line(idle_circuits):
    rig, relay, ends = busy_relay(5, 1)
    before, stranger = cells_in_ten_seconds(rig, relay, ends), rig.relay(100)
    for _ in range(idle_circuits):
        rig.steady(stranger, relay, 0.1)
    rig.steady(stranger, relay, cells_per_second(3.8)).flow_queue.weight = 2  # No grant paces such a queue.
    rig.run(20)
    assert cells_in_ten_seconds(rig, relay, ends) > 0.9 * before


def test_a_relay_recovers_from_a_brief_lie_about_its_downlink():
    rig, relay, ends = busy_relay(50, 5)
    before = cells_in_ten_seconds(rig, relay, ends)
    for ticks, seconds in (-200, 3), (200, 360):
        for end in ends:
            end.link.meter._zero += ticks
        rig.run(seconds)
    assert cells_in_ten_seconds(rig, relay, ends) > 0.9 * before
    assert relay.node.links.uplink.rate > 0.9 * 5 * MBIT


def test_a_tight_relay_tells_nothing_to_neighbours_that_send_little():
    rig, relay, ends = busy_relay(5, 10)
    spy, user = rig.relay(100), rig.user()
    relay.node.links.is_relay = lambda address: address != user.address
    probes = [rig.steady(each, relay, 5) for each in (spy, user)]
    rig.run(10)
    assert all(end.link.grant.until > rig.now for end in ends)
    assert all(probe.link.grant.until < 0 for probe in probes)


def test_a_user_cannot_make_a_relay_hold_cells_with_a_grant():
    rig = LinkTestbed()
    relay = rig.relay(5)
    end = rig.steady(rig.user(), relay, 5)
    rig.run(2)
    end.link.send_grant(GRANT_STRUCT.pack(0), rig.now)
    rig.feed(relay, relay.node.sinks[end.id], 100)
    rig.run(3)
    assert len(end.cells) > 250
