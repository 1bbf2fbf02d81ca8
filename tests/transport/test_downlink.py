"""Several connections into one household's line."""

import functools
import math
import statistics

import pytest

from lab.path_model.model import Connection, Fifo, Station, Wire, World
from lab.path_model.scenarios import AMPLE, between, watch
from lanternfish.link.lines.line import LineEstimator, Reading
from lanternfish.transport import DownlinkAllocator
from tests.open_bugs import open_bug

LINE = 600


class Household:
    def __init__(self, fair_rates=(400,) * 6, background=False):
        self.world = world = World(1)
        self.line = Fifo(LINE, 0.8)
        self.downlink = DownlinkAllocator(world.host, self.line.read)
        wires = functools.cache(lambda a, b: Wire(0.2, 0.05))
        home = Station(world, AMPLE, self.line)
        self.connections = [
            Connection(
                world, [Station(world, AMPLE), Station(world, fair_rate), home], wires, downlink=self.downlink
            )
            for fair_rate in fair_rates
        ]
        for connection in self.connections:
            connection.receiver.is_background = lambda: background

    def run(self, seconds):
        """Returns the messages a second, and the median queue."""
        start = self.world.now
        delays = watch(self.world, self.line, start, start + seconds)
        arrived = sum(between(connection, start, self.world.now) for connection in self.connections)
        return arrived / seconds, statistics.median(delays)

    def compete(self, seconds, queue_s):
        """Like TCP, someone keeps a queue of `queue_s(now)` with whatever room we leave."""

        def fill(_, now):
            while self.line.delay(now) < queue_s(now):
                self.line.cross(now)

        for step in range(100 * seconds):
            self.world.at(self.world.now + step / 100, fill)


def test_the_line_is_full_and_its_queue_short_even_if_some_connections_are_slow():
    home = Household((20, 20, 50, 900, 900))
    home.run(15)
    rate, queue = home.run(30)
    assert rate > 0.9 * LINE
    assert queue < 0.05


def test_nothing_is_rationed_while_the_line_has_room():
    home = Household((60,) * 4)
    for _ in range(20):
        home.run(1)
        assert home.downlink.budget == math.inf


def test_a_delay_reported_while_nothing_arrives_stops_nothing():
    home = Household((60,))
    home.connections[0].stock = 0
    home.line.idle_at = 1.0
    home.run(2)
    home.connections[0].restock(1000, home.world.now)
    home.run(2)
    assert home.run(2)[0] > 45


@pytest.mark.parametrize(("background", "least", "most"), [(True, 0.08, 0.2), (False, 0.45, 0.65)])
def test_we_share_the_line_with_another_download_and_come_back(background, least, most):
    home = Household(background=background)
    home.run(15)
    home.compete(30, lambda now: 0.15 + now % 4 / 40)
    home.run(10)
    assert least * LINE < home.run(20)[0] < most * LINE
    home.run(5)
    assert home.run(5)[0] > 0.85 * LINE


@pytest.mark.parametrize(("background", "least", "most"), [(True, 0.02, 0.35), (False, 0.45, 0.65)])
def test_we_give_way_to_a_download_that_keeps_a_constant_queue_and_come_back(background, least, most):
    home = Household(background=background)
    home.run(15)
    home.compete(30, lambda now: 0.2)
    home.run(10)
    assert least * LINE < home.run(20)[0] < most * LINE
    home.run(15)
    assert home.run(5)[0] > 0.85 * LINE


@open_bug("constant_queue_is_taken_for_a_longer_path")
def test_a_background_download_gives_way_to_a_constant_queue_of_a_tenth_of_a_second():
    home = Household(background=True)
    home.run(15)
    home.compete(30, lambda now: 0.1)
    home.run(10)
    assert home.run(20)[0] < 0.35 * LINE


def test_a_line_is_followed_down_and_up():
    home = Household()
    home.run(15)
    home.line.rate = LINE / 8
    home.run(25)
    rate, queue = home.run(30)
    assert rate > 0.85 * LINE / 8
    assert queue < 0.1
    home.line.rate = LINE
    home.run(12)
    assert home.run(5)[0] > 0.8 * LINE


def test_a_short_dip_is_soon_over():
    home = Household()
    home.run(15)
    home.line.rate = LINE / 8
    home.run(12)
    home.line.rate = LINE
    home.run(9)
    assert home.run(3)[0] > 0.8 * LINE


@pytest.mark.parametrize(
    "queue_s",
    [
        pytest.param(lambda now: now / 4, id="growing"),
        pytest.param(lambda now: 1.0, id="constant"),
    ],
)
def test_many_connections_are_held_to_a_thin_line(queue_s):
    class Crawling:
        rtt, rate, loss, heard_at = 1.0, 0.4, 0.0, math.inf
        is_background = announce_allowance = staticmethod(lambda *_: False)

    world, members = World(1), [Crawling() for _ in range(50)]
    downlink = DownlinkAllocator(world.host, lambda now: Reading(now, 0, queue_s(now), 0))
    for member in members:
        downlink.add_connection(member)
    for tenth in range(1, 50):
        downlink.arrived += 2
        downlink.max_rate(members[0], world.now)
        world.run(tenth / 10)
    assert 10 < sum(downlink.max_rate(member, world.now) for member in members) <= 20


def test_a_budget_does_not_outlast_the_traffic_that_it_was_for():
    home = Household()
    home.run(15)
    assert home.downlink.budget < math.inf
    home.line.rate = 1e-6
    home.run(6)
    assert home.downlink.budget == math.inf


def test_a_spell_of_jitter_leaves_a_line_with_room_unlimited():
    line = LineEstimator(math.inf, yields=False)
    for tenth in range(80):
        jitter_s = 0.02 if tenth > 20 and not line.cuts else 0.0
        line.update(Reading(tenth / 10 - 1, 1e6, jitter_s, 0), False, tenth / 10)
    assert (line.cuts, line.rate) == (1, math.inf)


@pytest.mark.parametrize(
    "is_loss_hidden", [False, pytest.param(True, marks=open_bug("background_download_over_tcp_never_yields"))]
)
def test_a_full_line_is_shared_although_tcp_hides_its_loss(is_loss_hidden):
    """Somebody keeps the buffer full, but the guards' BBR gets through as much as the line can carry."""
    line, capacity, rates = LineEstimator(math.inf, yields=False), 1.25e6, []
    for tenth in range(600):
        now, offered = tenth / 10, min(line.rate, 3 * capacity)
        queue_s = 0.23 + tenth % 10 / 500 if now > 5 else 0.0
        loss = 0.0 if is_loss_hidden or not queue_s else max(0, 1 - capacity / offered)
        arriving = min(offered, capacity)
        reading = Reading(now - 0.4 - queue_s, arriving / (1 - loss), queue_s, loss)
        rates.append(line.update(reading, arriving > line.rate / 2, now))
    assert 0.45 * capacity < statistics.median(rates[300:]) < 0.65 * capacity
