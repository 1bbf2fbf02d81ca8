from collections import Counter
from random import Random
from statistics import median

import pytest

from lab import MBIT
from lab.rigs.link import LinkTestbed, arrivals, cells_per_second, delays
from lanternfish.crypto import PrivateKey
from lanternfish.host import Host
from lanternfish.link import CellKind, Links
from lanternfish.link.scheduling import uplink


def pair(mbit=5):
    rig = LinkTestbed()
    return rig, rig.relay(mbit, up=mbit * MBIT), rig.relay(100)


def test_a_backlog_leaves_just_under_the_ceiling_in_every_second():
    rig, relay, other = pair()
    sent = Counter()
    rig.taps.append(lambda sender, to, datagram, now: (sender is relay and sent.update([int(now)])) or None)
    rig.bulk(relay, other)
    rig.run(10)
    assert max(sent.values()) <= cells_per_second(5)
    assert min(sent[second] for second in range(1, 10)) >= 0.975 * cells_per_second(5)


class CountingLink(uplink.CellTransmitter):
    """It records what it is given, and is full whenever it holds `room` cells."""

    def __init__(self, room=None):
        super().__init__()
        self.is_open, self.cells, self._room = True, [], room

    def transmit(self, head, body, now):
        self.cells.append(body)
        self.is_full = len(self.cells) == self._room


def test_a_full_links_cells_wait_in_the_fair_queue_and_delay_no_other_link():
    host = Host(Random(1))
    shaper = Links(host, ceiling=50 * MBIT).uplink
    slow, fast = CountingLink(room=3), CountingLink()
    pushed, pulled, other = (uplink.FlowQueue(shaper, link, 1) for link in (slow, slow, fast))
    pulled.source = lambda now: b"pulled"
    for number in range(20):
        pushed.push(CellKind.DATA, b"%d" % number, 0)
        other.push(CellKind.DATA, b"", 0)
    pulled.wake(0)
    carried = []
    for step in range(1, 16):
        host.timers.fire_due_timers(step / 50)
        assert len(slow.cells) == 3 and (step == 1 or len(fast.cells) == 20)
        carried += slow.cells
        slow.cells.clear()
        shaper.resume(slow, step / 50)
    assert [cell for cell in carried if cell != b"pulled"] == [b"%d" % number for number in range(20)]
    assert not shaper.queued and not host.drops


def test_a_link_that_stays_full_holds_no_more_cells_than_the_limit_and_none_once_it_closes(monkeypatch):
    monkeypatch.setattr(uplink, "MAX_QUEUED_CELLS", 64)
    host, link = Host(Random(1)), CountingLink(room=1)
    shaper = Links(host, ceiling=50 * MBIT).uplink
    flow_queue = uplink.FlowQueue(shaper, link, 1)
    for step in range(500):
        flow_queue.push(CellKind.DATA, b"", step / 1000)
        host.timers.fire_due_timers(step / 1000)
    assert len(link.cells) == 1 and 32 < shaper.queued <= 64
    link.is_open = False
    shaper.resume(link, 1)
    host.timers.fire_due_timers(1)
    assert not shaper.queued


def test_an_idle_relay_puts_no_burst_into_its_modem():
    rig = LinkTestbed()
    relay = rig.relay(5, up=5 * MBIT)
    end = rig.circuit(relay, rig.relay(100))
    rig.run(3)
    for _ in range(20):
        end.flow_queue.push(CellKind.DATA, b"", rig.now)
    rig.run(0.02)
    assert 0 < relay.up.delay(rig.now) < 0.005


def batches(turn_times):
    """The milliseconds' worth of cells that a 50 Mbit/s relay sends in turns meant to be 2 ms apart."""
    host = Host(Random(1))
    host.turn = 0.002
    shaper = Links(host, identity=PrivateKey(bytes(32)), ceiling=50 * MBIT).uplink
    link = CountingLink()
    flow_queue = uplink.FlowQueue(shaper, link, 1)
    flow_queue.source = lambda now: b""
    flow_queue.wake(0)
    sizes = []
    for milliseconds in turn_times:
        link.cells.clear()
        host.timers.fire_due_timers(milliseconds / 1000)
        sizes.append(1000 * len(link.cells) * shaper.estimator.spacing)
    return sizes


def test_a_relay_sends_a_batch_in_every_turn_even_if_the_turn_is_a_little_early():
    assert batches([0, 2.2, 4, 6.2, 8])[1:] == pytest.approx([2.2, 1.8, 2.2, 1.8], abs=0.25)


def test_a_relay_does_not_make_up_for_a_late_turn_by_filling_its_modem():
    assert batches([0, 2, 12])[-1] == pytest.approx(4, abs=0.25)


def test_a_flood_gets_no_more_than_a_bulk_flow_queue_and_weights_count():
    rig, relay, other = pair()
    flood, bulk, heavy = rig.steady(relay, other, 2000), rig.bulk(relay, other), rig.bulk(relay, other)
    heavy.flow_queue.weight = 2
    rig.run(10)
    shares = [len(arrivals(end, other, since=2)) / 8 for end in (flood, bulk, heavy)]
    quarter = 0.98 * cells_per_second(5) / 4
    assert shares == pytest.approx([quarter, quarter, 2 * quarter], rel=0.02)


def test_quiet_and_new_flow_queues_go_ahead_of_two_hundred_bulk_ones():
    rig, relay, other = pair()
    for _ in range(200):
        rig.bulk(relay, other)
    rig.run(6)
    quiet = rig.steady(relay, other, 1)
    rig.run(10)
    assert max(delays(quiet, other)) < 0.095 + 0.02


def test_a_quiet_flow_queue_goes_ahead_of_flow_queues_that_never_use_up_their_credit():
    rig, relay, other = pair()
    for _ in range(200):  # together, just under the uplink's rate, and all at the same moment
        rig.steady(relay, other, 2.1).timer.set(rig.now + 1)
    rig.run(15)
    quiet = rig.steady(relay, other, 0.9)
    rig.run(20)
    assert max(delays(quiet, other)) < 0.095 + 0.02


def test_a_quiet_flow_queue_goes_ahead_of_a_crowd_that_is_still_arriving_at_a_slow_relay():
    rig, relay, other = pair()
    quiet = rig.steady(relay, other, 1.5)
    rig.run(12)
    for _ in range(60):
        for _ in range(3):
            rig.bulk(relay, other)
        rig.run(0.1)
    rig.run(3)
    assert max(delays(quiet, other, since=12)) < 0.095 + 0.02


def test_a_quiet_flow_queue_goes_ahead_of_a_crowd_that_is_still_arriving():
    rig, relay, other = pair(50)
    quiet = rig.steady(relay, other, 1.5)
    rig.run(12)
    for _ in range(60):
        for _ in range(33):
            rig.bulk(relay, other)
        rig.run(0.1)
    rig.run(3)
    assert max(delays(quiet, other, since=12)) < 0.095 + 0.02


def test_acknowledgements_with_weight_do_not_wait_for_the_same_users_seeding():
    rig = LinkTestbed()
    user, relays = rig.user(up=2 * MBIT), [rig.relay(100) for _ in range(3)]
    for relay in relays * 10:
        rig.bulk(user, relay)
    rig.run(10)
    acknowledgements = rig.steady(user, relays[0], 40)  # seven times an equal share
    acknowledgements.flow_queue.weight = 16
    rig.run(10)
    assert len(arrivals(acknowledgements, relays[0])) > 0.97 * 400  # some are still on their way
    assert median(delays(acknowledgements, relays[0])) < 0.095 + 0.02
    rig.run(40)
    assert max(delays(acknowledgements, relays[0])) < 0.095 + 0.12


def test_a_neighbour_that_never_answers_delays_nobody():
    rig, relay, other = pair()
    dead = rig.relay(100)
    dead.kill()
    quiet = rig.steady(relay, other, 20)
    rig.run(1)
    rig.steady(relay, dead, 5000)
    rig.run(6)
    assert max(delays(quiet, other, since=1)) < 0.095 + 0.02
    assert relay.node.links.held == 0


def test_queues_stay_in_budget_at_the_expense_of_the_longest(monkeypatch):
    monkeypatch.setattr(uplink, "MAX_QUEUED_CELLS", 256)
    rig, relay, other = pair()
    honest = rig.steady(relay, other, 50)
    for _ in range(3):
        rig.steady(relay, other, 2000)
    for _ in range(50):
        rig.run(0.1)
        assert relay.node.links.uplink.queued <= 256
    assert len(arrivals(honest, other, since=1)) >= 0.98 * 4 * 50


def test_cells_pushed_before_a_flow_queue_closes_still_leave():
    rig, relay, other = pair()
    rig.bulk(relay, other)
    end = rig.bulk(relay, other)
    rig.run(1)
    end.flow_queue.push(CellKind.DESTROY, b"the end.", rig.now)
    end.flow_queue.close()
    rig.run(1)
    assert arrivals(end, other)[-1][1] == int.from_bytes(b"the end.")


def test_share_is_what_one_more_bulk_flow_queue_then_gets():
    rig, relay, other = pair()
    rig.steady(relay, other, 40), rig.bulk(relay, other), rig.bulk(relay, other)
    rig.run(8)
    promised = relay.node.links.uplink.fair_rate(rig.now)
    newcomer = rig.bulk(relay, other)
    rig.run(5)
    assert len(arrivals(newcomer, other)) / 5 == pytest.approx(promised, rel=0.05)


@pytest.mark.parametrize(("flow_queues", "crowded"), [(60, False), (130, True)])
def test_crowded_means_under_ten_kilobits_each(flow_queues, crowded):
    rig, relay, other = pair(mbit=1)
    for _ in range(flow_queues):
        rig.bulk(relay, other)
    rig.run(20)
    assert relay.node.links.uplink.is_crowded(rig.now) == crowded
