"""A cell's wait in a node's own socket is not taken for a queue in its downlink."""

import math

import pytest

from lab import MBIT
from lab.rigs.link import LinkTestbed, cells_per_second


def read_late(rig, machine, stamps):
    """Makes every datagram wait for 0.15 s in the socket, as it does when the process falls behind."""
    host, receive = machine.host, machine.node.receive

    def deliver(datagram, source, arrived_at, now):
        host.arrived_at, host.unknown_wait_s = (arrived_at, 0.0) if stamps else (math.inf, now - arrived_at)
        receive(datagram, source, now)
        host.arrived_at, host.unknown_wait_s = math.inf, 0.0

    def hold(datagram, source, arrived_at):
        host.timer(lambda now: deliver(datagram, source, arrived_at, now), arrived_at + 0.15)

    machine.node.receive = hold


@pytest.mark.parametrize("stamps", [True, False])
def test_a_relay_that_reads_late_does_not_find_its_downlink_full(stamps):
    rig = LinkTestbed(loss=0.03, jitter=0.005)
    relay = rig.relay(5, up=5 * MBIT, down=50 * MBIT)
    for _ in range(5):
        rig.steady(rig.relay(100), relay, cells_per_second(1.2))
    rig.run(5)
    read_late(rig, relay, stamps)
    rig.run(5)
    assert relay.node.links.uplink.max_inflow == math.inf


@pytest.mark.parametrize("stamps", [True, False])
def test_a_user_that_reads_late_sees_no_queue_in_its_downlink(stamps):
    rig = LinkTestbed(loss=0.03, jitter=0.005)
    user = rig.user()
    for _ in range(3):
        guard = rig.relay(100)
        end = rig.steady(user, guard, 5)
        rig.run(2)
        rig.feed(guard, guard.node.sinks[end.id], 100)
    rig.run(5)
    read_late(rig, user, stamps)
    rig.run(2)
    assert user.node.links.downlink_witnesses.reading(rig.now).queue_s < 0.01
