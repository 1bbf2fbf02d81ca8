"""A sender and a receiver joined by the path model of lab/experiments/congestion."""

import dataclasses
import functools
import math
from random import Random

import pytest

from lab.path_model import scenarios
from lab.path_model.model import MBIT, Connection, Fifo, Station, Wire, World
from lab.path_model.scenarios import AMPLE, between
from lanternfish.crypto import sealing
from lanternfish.transport import MAX_UPSTREAM_MESSAGE_BYTES, receiver, sender
from lanternfish.transport.frames import Ack
from lanternfish.wire.sizes import CIRCUIT_PAYLOAD_SIZE


class Path:
    """Seeder, one relay, downloader. The second link has all the loss."""

    def __init__(self, rate=200, rtt=0.4, loss=0.0, burst=1, seed=1, uplink=AMPLE, **options):
        self.world = World(seed)
        self.stations = [Station(self.world, speed) for speed in (uplink, rate, AMPLE)]
        _, self.relay, downloader = self.stations
        self.wires = functools.cache(
            lambda a, b: Wire(rtt / 4, loss * (downloader in (a, b)), rtt / 100, burst)
        )
        self.downstream, self.upstream = (
            self.wires(self.relay, downloader),
            self.wires(downloader, self.relay),
        )
        self.heard, self.deaths = [], []
        self.connection = Connection(
            self.world,
            self.stations,
            self.wires,
            on_message=lambda message, now: self.heard.append(message),
            on_dead=self.deaths.append,
            **options,
        )
        self.sender, self.receiver = self.connection.sender, self.connection.receiver

    def run(self, seconds):
        """Returns how many new messages arrived each second."""
        start = self.world.now
        self.world.run(start + seconds)
        return between(self.connection, start, self.world.now) / seconds


@pytest.fixture
def lie(monkeypatch):
    """Has every receiver change its acknowledgements with the function given."""
    encode = Ack.encode
    return lambda change: monkeypatch.setattr(
        Ack, "encode", lambda ack: encode(dataclasses.replace(ack, **change(ack)))
    )


@pytest.mark.parametrize("seed", range(5))
def test_every_message_arrives_through_heavy_loss(seed):
    path = Path(loss=0.3, burst=3, seed=seed, stock=1000)
    path.run(60)
    assert len(path.connection.arrivals) == 1000
    assert path.sender.unacknowledged_messages == 0
    assert not path.deaths


def test_a_new_connection_does_not_outrun_a_low_hint():
    path = Path(stock=12, fair_rate=2)
    path.run(1)
    assert len(path.connection.arrivals) < 12


@pytest.mark.parametrize(
    ("rate", "rtt", "loss", "seconds"),
    [(0.5, 2, 0.1, 600), (2, 1, 0.1, 200), (300, 1.8, 0.26, 30), (1000, 0.3, 0.04, 6), (30_000, 0.004, 0, 1)],
)
def test_a_path_is_filled_with_little_waste(rate, rtt, loss, seconds):
    path = Path(rate, rtt, loss)
    path.run(seconds / 2)
    left_by_keepalives = rate - 1 / receiver.KEEPALIVE_INTERVAL_S
    assert path.run(seconds) > 0.85 * left_by_keepalives * (1 - loss)
    assert path.connection.duplicates <= 0.02 * path.connection.down.sent
    assert path.relay.dropped <= 0.05 * path.connection.down.sent
    if rate > 100:
        assert path.connection.up.sent < path.connection.down.sent / 30


def test_the_fastest_paths_are_found_and_followed():
    path = Path(60_000, rtt=0.004)
    path.run(1)
    assert path.sender.rate > 50_000
    path.relay.rate = 3000
    path.run(2)
    assert path.sender.rate < 4000


def test_the_rate_follows_the_share_down_and_up():
    path = Path(400, rtt=0.8, loss=0.1)
    path.run(8)
    path.relay.rate = 100
    path.run(6)
    assert 80 < path.sender.rate < 120
    assert len(path.connection.down.deliver.__self__.cells) < 50
    path.relay.rate = 400
    path.run(5)
    assert path.run(3) > 320


@pytest.mark.parametrize("pause", [0.3, 1, 20])
def test_the_rate_survives_a_dry_spell(pause):
    path = Path(400, stock=2000)
    while path.connection.supplied < 2000:
        path.run(0.05)
    path.run(pause)
    path.connection.restock(2000, path.world.now)
    path.run(0.5)
    assert path.run(1) > 340


def test_a_crawling_connection_soon_forgets_a_long_round_trip():
    """Acknowledgements are six seconds apart, and a passing queue has made the round trip ten seconds."""
    path = Path(rate=2)
    path.run(120)
    usual, path.sender.rtt = path.sender.rtt, 10.0
    path.run(30)
    assert path.sender.rtt < usual + 1.5


def test_a_slow_connection_keeps_few_samples():
    path = Path(rate=30)
    path.run(60)
    assert len(path.sender._controller._history) < 50


def test_a_slow_uplink_neither_inflates_nor_collapses_the_rate():
    path = Path(rate=5000, uplink=300, loss=0.1)
    path.run(20)
    assert 280 < path.sender.rate < 450
    assert path.run(5) > 255


def test_a_lost_tail_is_repaired_within_two_round_trips():
    path = Path(stock=500)
    path.run(10)
    path.downstream.loss = 1
    path.connection.restock(10, path.world.now)
    path.run(0.22)
    path.downstream.loss = 0
    path.run(0.8)
    assert len(path.connection.arrivals) == 510


def test_a_connection_outlives_an_outage_and_sends_little_into_it():
    path = Path(300)
    path.run(5)
    path.downstream.loss = path.upstream.loss = 1
    before = path.connection.down.sent
    path.run(30)
    assert path.connection.down.sent - before < 3 * 300
    path.downstream.loss = path.upstream.loss = 0
    path.run(15)
    assert path.run(3) > 250


def test_probes_grow_rarer_while_an_outage_lasts():
    path = Path()
    path.run(5)
    path.downstream.loss = path.upstream.loss = 1
    path.run(5)
    probes = []
    for _ in range(2):
        before = path.connection.down.sent
        path.run(20)
        probes.append(path.connection.down.sent - before)
    assert 0 < probes[1] < probes[0] / 2


def test_cells_that_overtake_each_other_are_not_taken_for_lost():
    path = Path(500)
    path.downstream.reorders, path.downstream.jitter = True, 0.02
    assert path.run(20) > 400
    assert path.connection.duplicates < len(path.connection.arrivals) / 1000


@pytest.mark.parametrize("jitter", [0.02, 0.2, 2])
def test_messages_arrive_both_ways_despite_loss_and_reordering_of_data_and_acknowledgements(jitter):
    path = Path(loss=0.1, stock=2000)
    for wire in path.downstream, path.upstream:
        wire.reorders, wire.jitter = True, jitter
    sent = [number.to_bytes(200) for number in range(300)]
    for message in sent:
        path.receiver.send(message, path.world.now)
        path.run(0.05)
    path.run(120)
    assert len(path.connection.arrivals) == 2000
    assert path.heard == sent
    assert path.sender.unacknowledged_messages == path.receiver.unconfirmed_upstream_bytes == 0
    assert not path.deaths


@pytest.mark.parametrize("jitter", [0.2, 0.5])
def test_heavy_reordering_is_taken_neither_for_loss_nor_for_a_queue(jitter):
    path = Path(200, loss=0.1)
    path.downstream.reorders, path.downstream.jitter = True, jitter
    path.run(10)
    assert path.run(60) > 0.85 * 200 * 0.9
    assert path.connection.duplicates < 0.02 * path.connection.down.sent
    assert path.relay.dropped < 0.02 * path.connection.down.sent


def test_the_queue_shortens_again_after_reordering_has_stopped():
    path = Path(200)
    path.downstream.reorders, path.downstream.jitter = True, 1
    path.run(20)
    path.downstream.reorders, path.downstream.jitter = False, 0.004
    path.run(120)
    assert path.sender.rtt < 0.4 + 0.35


def test_a_receiver_that_acknowledges_late_to_feign_reordering_cannot_run_away(lie):
    """Each acknowledgement leaves out the cells just before the newest, and a later one includes them."""
    lie(lambda ack: {"bitmap": ack.bitmap[:-20] + bytes(19) + b"\1" if ack.end else ack.bitmap})
    path = Path(200)
    path.run(60)
    assert not path.deaths
    assert path.connection.down.sent < 3 * 200 * 60


def test_an_overtaken_acknowledgement_does_not_bring_back_an_old_allowance(lie):
    path = Path()
    path.run(5)
    payloads = []
    for allowance in 1, math.inf:
        lie(lambda ack, allowance=allowance: {"max_rate": allowance})
        path.receiver._acknowledge(path.world.now)
        payloads.append(path.receiver.next_payload(path.world.now))
    for payload in reversed(payloads):
        path.sender.receive(payload, path.world.now)
    assert path.sender.rate > 150


def test_a_connection_ends_when_its_key_has_sealed_too_many_cells(monkeypatch):
    monkeypatch.setattr(sealing, "CELLS_PER_KEY", 1000)
    path = Path()
    path.run(20)
    assert len(path.deaths) == 1
    assert 900 < path.connection.down.sent < 1100


def test_a_receiver_that_reports_nothing_new_cannot_make_the_flight_grow_without_limit(lie, monkeypatch):
    """Withdrawn messages leave room for new ones, although their cells are still remembered."""
    monkeypatch.setattr(sender, "MAX_CELLS_IN_FLIGHT", 50)
    lie(lambda ack: {"end": 0, "bitmap": bytes(len(ack.bitmap)), "marks": ()})
    path = Path()
    for _ in range(300):
        path.sender.cancel_messages(lambda message: True)
        path.run(0.1)
    assert len(path.deaths) == 1
    assert path.connection.down.sent < 4 * 50


def test_a_silent_receiver_is_given_up():
    path = Path()
    path.run(2)
    path.receiver.close()
    path.run(2 * sender.CONNECTION_DEAD_AFTER_S)
    assert path.deaths == [pytest.approx(2 + sender.CONNECTION_DEAD_AFTER_S, abs=1)]


def test_an_idle_connection_stays_alive_on_a_few_cells():
    path = Path(loss=0.26, stock=0)
    path.run(1000)
    assert not path.deaths
    assert path.receiver.heard_at > 980
    assert path.connection.up.sent < 220


def test_withdrawn_messages_are_not_resent_and_do_not_block_new_ones():
    path = Path(stock=1000)
    path.downstream.loss = 1
    path.run(1)
    path.sender.cancel_messages(lambda message: True)
    withdrawn = path.connection.supplied
    path.run(0.8)
    path.downstream.loss = 0
    path.sender.notify_data_ready(path.world.now)
    path.run(30)
    assert len(path.connection.arrivals) == 1000 - withdrawn
    assert path.sender.unacknowledged_messages == 0


@pytest.mark.parametrize("stock", [0, 10**6])
def test_upstream_messages_arrive_once_and_in_order(stock):
    path = Path(50, loss=0.3, burst=2, stock=stock)
    random = Random(1)
    sent = []
    for _ in range(8):
        for _ in range(random.choice([1, 30, 400])):
            sent.append(random.randbytes(random.choice([0, 5, 5, 5, 5, MAX_UPSTREAM_MESSAGE_BYTES])))
            path.receiver.send(sent[-1], path.world.now, urgent=random.random() < 0.1)
        path.run(1)
    path.run(120)
    assert path.heard == sent
    assert path.receiver.unconfirmed_upstream_bytes == 0


def test_messages_ride_in_acknowledgements_while_data_flows():
    quiet, chatty = Path(), Path()
    for _ in range(100):
        chatty.receiver.send(b"more", chatty.world.now)
        chatty.run(0.1)
    quiet.run(10)
    assert len(chatty.heard) > 90
    assert chatty.connection.up.sent < 1.15 * quiet.connection.up.sent


def test_a_ping_is_echoed_at_once_and_never_repeated():
    path = Path(stock=0)
    pongs = []
    path.receiver.on_pong = lambda seq, now: pongs.append((seq, now))
    for seq in range(3):
        path.upstream.loss = seq == 1
        path.receiver.ping(seq, path.world.now)
        path.run(1)
    assert pongs == [(0, pytest.approx(0.4, abs=0.03)), (2, pytest.approx(2.4, abs=0.03))]


def test_forged_cells_are_dropped_and_counted():
    path = Path(stock=10)
    for junk in b"", b"short", bytes(CIRCUIT_PAYLOAD_SIZE):
        path.sender.receive(junk, 0)
        path.receiver.receive(junk, 0)
    path.run(2)
    assert path.world.host.drops.total() == 6
    assert len(path.connection.arrivals) == 10


@pytest.mark.parametrize(
    "change",
    [lambda ack: {"bitmap": b"\xff" * len(ack.bitmap)}, lambda ack: {"end": ack.end + 5000}],
    ids=["hides losses", "runs ahead"],
)
def test_acknowledging_what_never_came_ends_the_connection(lie, change):
    lie(change)
    path = Path(loss=0.1)
    path.run(10)
    assert path.deaths
    assert path.connection.down.sent < 200


@pytest.mark.parametrize("queue", [0, 0.2, 1])
def test_a_lying_clock_cannot_run_away(lie, queue):
    def warp(time):
        return time / 10 + queue * (int(time) % 4)

    lie(
        lambda ack: {
            "time": ack.time + 10,
            "marks": tuple((number, warp(at)) for number, at in ack.marks),
        }
    )
    path = Path(200)
    path.run(60)
    assert path.connection.down.sent < 3 * 200 * 60


def test_random_acknowledgements_break_nothing(lie):
    random = Random(1)
    lie(
        lambda ack: {
            "time": (time := random.choice([0, 1, 1e9])),
            "bitmap": bytes(byte & random.randrange(256) for byte in ack.bitmap[-random.randrange(40) :]),
            "marks": tuple((number, time * random.random()) for number, _ in ack.marks),
            "max_rate": random.choice([0, 1, math.inf]),
        }
    )
    Path(300).run(200)


def test_times_tell_nothing_of_the_hosts_clock(lie):
    times = []
    lie(lambda ack: times.append(ack.time) or {})
    world = World(1)
    world.run(123_456)
    for _ in range(2):
        Connection(world, scenarios.line(world, "lan", 100), scenarios.wiring("lan"), stock=0)
    world.run(123_456 + 100)
    assert max(times) < 100
    assert abs(times[-1] - times[-2]) > 0.001


def test_a_standing_queue_never_becomes_the_baseline():
    path = Path(50)
    path.run(600)
    assert path.sender.rtt < 0.4 + 0.35


def test_loss_that_rises_for_good_is_learnt_and_not_feared():
    path = Path(300, loss=0.02)
    path.run(15)
    path.downstream.loss = 0.3
    path.run(10)
    assert path.run(10) > 0.85 * 300 * 0.7


def test_a_short_buffer_is_not_overrun():
    path = Path(AMPLE, loss=0.05)
    fifo = path.relay.downlink = Fifo(3 * MBIT, 0.02)
    assert path.run(60) > 0.75 * fifo.rate
    assert fifo.dropped < 0.2 * fifo.passed


def test_connections_keep_a_shared_downlink_full_and_its_queue_short():
    figures = scenarios.downlink(1, mbit=8)
    assert figures["used%"] > 93
    assert figures["p50_ms"] < 100


def test_a_seeder_whose_processor_is_busy_gets_the_same_rate_with_far_fewer_acknowledgements():
    rates, acknowledgements = [], []
    for load in 0, 0.9:
        path = Path(2500, rtt=0.004)
        path.world.host.load = load
        path.run(3)
        before = path.connection.up.sent
        rates.append(path.run(3))
        acknowledgements.append(path.connection.up.sent - before)
    assert rates[1] > 0.97 * rates[0] and acknowledgements[1] < 0.5 * acknowledgements[0]
