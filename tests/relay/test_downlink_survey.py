"""A relay measures its downlink with other relays' trains, which nobody else can ask for or abuse."""

import math

import pytest

from lab import MBIT, Weather
from lab.rigs.link import LinkCircuitEnd, LinkTestbed, arrivals, cells_per_second
from lab.world import World
from lanternfish.link import CellKind
from lanternfish.link.lines.train_timing import TrainCell, time_trains
from lanternfish.link.scheduling.uplink import MAX_CREDIT_CELLS
from lanternfish.relay import trains
from lanternfish.wire.sizes import CELL_SIZE

LOSSY = {"rtt": (0.08, 0.3), "loss": 0.03, "jitter": 0.005}


def believed_mbit(relay):
    return relay.node.links.downlink.line.capacity(0) / cells_per_second(1)


def measuring_relay(down_mbit, seed=1):
    rig = LinkTestbed(seed, **LOSSY)
    relay = rig.relay(5, up=5 * MBIT, down=down_mbit * MBIT)
    return rig, relay, rig.let_measure(relay)


def load(rig, relay, mbit):
    senders = [rig.relay(100) for _ in range(5)]
    relay.node.links.is_relay = {each.address for each in senders}.__contains__
    return [rig.steady(each, relay, cells_per_second(mbit / 5)) for each in senders]


def test_relays_know_their_downlinks_seconds_after_a_network_starts():
    world = World(1, Weather(**LOSSY), relays=0)
    narrow = {world.relay(up=10 * MBIT, down=down * MBIT): down for down in (10, 13, 20)}
    ample = [world.relay(up=10 * MBIT) for _ in range(4)]
    world.settle()
    world.sim.run(10)
    for relay, down_mbit in narrow.items():
        assert 0.95 * down_mbit < believed_mbit(relay) < 1.02 * down_mbit
    assert all(believed_mbit(relay) > 23 for relay in ample)


def test_a_relay_keeps_room_in_its_downlink_until_trains_have_shown_it_ample():
    rig, relay, senders = measuring_relay(50)
    for sender in senders:
        sender.cut()
    load(rig, relay, 6)
    rig.run(10)
    assert relay.node.links.uplink.max_inflow < 5 * MBIT
    for sender in senders:
        sender.heal()
    rig.run(40)
    assert relay.node.links.uplink.max_inflow == math.inf


@pytest.mark.parametrize("down_mbit", [5, 50])
def test_a_measured_relay_asks_again_only_after_a_day(down_mbit):
    rig, relay, senders = measuring_relay(down_mbit)
    rig.run(30)
    before = sum(sender.up.packets for sender in senders)
    assert before < 2 * cells_per_second(5)
    rig.run(40_000)
    assert sum(sender.up.packets for sender in senders) == before
    relay.down.rate = 8 * MBIT
    rig.run(47_000)
    assert believed_mbit(relay) == pytest.approx(8, rel=0.05)


@pytest.mark.parametrize("seed", range(3))
def test_a_busy_relays_trains_hardly_queue_in_a_symmetric_line(seed):
    rig, relay, _ = measuring_relay(5, seed)
    load(rig, relay, 1)
    assert max((rig.run(0.01), relay.down.delay(rig.now))[1] for _ in range(1500)) < 0.05
    assert believed_mbit(relay) < 5.1


def test_a_busy_relay_follows_a_downlink_that_slows_and_recovers():
    rig, relay, _ = measuring_relay(50)
    rig.run(5)
    ends = load(rig, relay, 7)
    rig.run(5)
    relay.down.rate = 5.5 * MBIT
    rig.run(10)
    assert believed_mbit(relay) < 5.7 and relay.down.delay(rig.now) < 0.03
    relay.down.rate = 50 * MBIT
    rig.run(45)
    cells = sum(len(arrivals(end, relay, since=rig.now - 5)) for end in ends)
    assert cells / 5 > 0.9 * cells_per_second(7)


def test_a_brief_delay_on_every_path_does_not_undo_a_measurement():
    rig, relay, _ = measuring_relay(50)
    rig.run(5)
    ends, before = load(rig, relay, 6), believed_mbit(relay)
    for _ in range(10):
        for ticks, seconds in (0, 2), (-100, 0.3), (100, 0):
            for end in ends:
                end.link.meter._zero += ticks
            rig.run(seconds)
            assert believed_mbit(relay) == before


def test_one_sender_that_is_slow_or_silent_does_not_decide():
    rig, relay, senders = measuring_relay(50)
    senders[0].up.rate = 0.5 * MBIT
    senders[1].cut()
    rig.run(60)
    assert believed_mbit(relay) > 11


def test_cells_that_are_held_up_and_delivered_together_show_no_faster_line():
    sent = [(number % 2, number / 1000) for number in range(300)]
    cells = [TrainCell(who, at, max(at, 0.1), CELL_SIZE * count) for count, (who, at) in enumerate(sent)]
    rate, was_full = time_trains(cells)
    assert rate == pytest.approx(1000, rel=0.02) and not was_full


def ask(rig, asker, sender, times, seconds=1):
    """Asks for the longest and fastest trains that a request can name. Returns the cells that come."""
    end = LinkCircuitEnd(asker.node.links.connect(sender.address, sender.key.public, rig.now))
    end.link.circuits[trains.TRAIN_CIRCUIT_ID] = end
    for _ in range(times):
        end.link.send_message(trains.TRAIN_MESSAGE_TYPE, b"\xff" * trains.TRAIN_REQUEST_STRUCT.size, rig.now)
        rig.run(seconds)
    return len(end.cells)


def train_sender(rig, askers, relays=3):
    sender = rig.relay(100)
    sender.node.links.is_relay = {each.address for each in askers}.__contains__
    trains.TrainSender(sender.host, sender.node.links, lambda: relays)
    return sender


@pytest.mark.parametrize(("relays", "allowed"), [(3, 8), (3000, 4)])
def test_only_a_listed_relay_is_sent_trains_and_only_so_many(relays, allowed):
    rig = LinkTestbed()
    listed = rig.relay(100)
    sender = train_sender(rig, [listed], relays)
    assert ask(rig, rig.user(), sender, 3) == ask(rig, rig.relay(100), sender, 3) == 0
    assert ask(rig, listed, sender, 40) == allowed * trains.MAX_TRAIN_CELLS


def test_many_listed_relays_together_get_a_small_part_of_the_uplink():
    rig = LinkTestbed()
    askers = [rig.relay(100) for _ in range(20)]
    sender = train_sender(rig, askers)
    sender.node.links.uplink.ceiling = 5 * MBIT
    cells = sum(ask(rig, asker, sender, 5) for asker in askers)
    allowed_s = trains.MAX_TRAINS_BURST_S + trains.MAX_TRAINS_FRACTION * rig.now + trains.MAX_TRAIN_S
    assert 0 < cells < 1.05 * allowed_s * cells_per_second(5)


def test_a_train_takes_no_more_of_a_full_uplink_than_a_few_circuits():
    rig = LinkTestbed()
    asker = rig.relay(100)
    sender, sink = train_sender(rig, [asker]), rig.relay(100)
    sender.node.links.uplink.ceiling = 10 * MBIT
    for _ in range(36):
        rig.bulk(sender, sink)
    rig.run(3)
    share = trains.TRAIN_WEIGHT / (36 + trains.TRAIN_WEIGHT) * trains.MAX_TRAIN_S * cells_per_second(10)
    assert 0 < ask(rig, asker, sender, 1, 2) < share + trains.TRAIN_WEIGHT * MAX_CREDIT_CELLS


def test_a_train_does_not_show_that_its_sender_is_half_busy():
    def stamps(busy):
        rig = LinkTestbed()
        asker = rig.relay(100)
        sender = train_sender(rig, [asker], relays=100)
        sender.node.links.uplink.ceiling = 10 * MBIT
        for _ in range(5 * busy):
            rig.steady(sender, rig.relay(100), cells_per_second(1))
        rig.run(3)
        ask(rig, asker, sender, 1, 2)
        link = asker.node.links.connect(sender.address, sender.key.public, rig.now)
        return [stamp for _, stamp in link.circuits[trains.TRAIN_CIRCUIT_ID].cells][:150]

    assert len(stamps(busy=False)) == 150 and stamps(busy=True) == stamps(busy=False)


@pytest.mark.parametrize("body", [b"", b"short", bytes(6), bytes(7)])
def test_a_malformed_or_empty_request_draws_no_train(body):
    rig = LinkTestbed()
    asker = rig.relay(100)
    sender = train_sender(rig, [asker])
    end = rig.circuit(asker, sender)
    end.flow_queue.push(CellKind.CREATE, b"", rig.now)
    rig.run(2)
    before = sender.up.packets
    end.link.send_message(trains.TRAIN_MESSAGE_TYPE, body, rig.now)
    rig.run(0.6)
    assert sender.up.packets == before


def test_a_relay_whose_whole_line_was_throttled_fills_its_uplink_as_soon_as_it_recovers():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(20, up=20 * MBIT, down=100 * MBIT)
    senders = rig.let_measure(relay, mbit=40)
    rig.run(5)
    ends = load(rig, relay, 22)
    for sender in senders:
        rig.bulk(relay, sender)
    rig.run(3)
    relay.up.rate = relay.down.rate = 3 * MBIT
    rig.run(60)
    assert believed_mbit(relay) < 3.5
    relay.up.rate, relay.down.rate = 20 * MBIT, 100 * MBIT
    for sender in senders:
        sender.node.links.is_relay = lambda address: False  # No more trains come.
    rig.run(15)  # The uplink's estimate takes up to 10 s.
    cells = sum(len(arrivals(end, relay, since=rig.now - 3)) for end in ends)
    assert cells / 3 > cells_per_second(20)
