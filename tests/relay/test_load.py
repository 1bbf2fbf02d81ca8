"""The class of load that a relay gives to new circuits, and how little of one user's traffic it shows."""

from random import Random
from types import SimpleNamespace

import pytest

from lab import MBIT
from lab.rigs.onion import SAY, CircuitTestbed
from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.relay.load import LOAD_EPOCH_S, LoadMeter

CAPACITY = 2000  # cells a second


class Relay:
    """A meter whose uplink has given rates."""

    def __init__(self, capacity=CAPACITY, users=1):
        self.users = users
        self.uplink = SimpleNamespace(rate=capacity * CELL_WIRE_BYTES, max_inflow=float("inf"))
        self.meter, self.now = LoadMeter(self.uplink, Random(1)), 0

    def run(self, seconds, relayed=(), users=()):
        """Returns the class after each second."""
        classes = []
        for _ in range(seconds):
            self.now += 1
            rates = [(None, rate) for rate in relayed] + [(n % self.users, r) for n, r in enumerate(users)]
            self.uplink.on_flow_rates(rates, self.now)
            classes.append(self.meter.load_class(self.now))
        return classes


def test_the_class_rises_with_use_and_then_with_crowding():
    scenes = [], [50] * 5, [50] * 20, [50] * 40, [20] * 100, [5] * 400
    classes = [Relay().run(300, relayed=rates)[-1] for rates in scenes]
    assert classes[:2] == [0, 0]
    assert classes[1:] == sorted(set(classes[1:]))


def test_a_slow_line_has_little_room_even_when_idle_and_so_has_a_full_downlink():
    assert Relay(capacity=40).run(1) == [5]
    relay = Relay()
    relay.uplink.max_inflow = 40 * CELL_WIRE_BYTES
    assert relay.run(1) == [5]


def test_idle_circuits_add_no_load():
    assert Relay().run(300, relayed=[0.03] * 2000)[-1] == 0


def test_circuits_from_other_relays_count_at_once():
    relay = Relay()
    before = relay.run(305, relayed=[50] * 20)[-1]
    assert relay.run(1, relayed=[50] * 40) == [before + 4]


@pytest.mark.parametrize("rates", [[400] * 10, [8] * 500])
def test_one_user_who_fills_an_idle_guard_hardly_shows(rates):
    assert max(Relay(capacity=4000).run(300, users=rates)) == 0
    assert Relay(capacity=4000, users=10).run(300, users=rates * 2)[-1] > 0


def test_a_guard_that_one_seeder_fills_does_not_look_idle_among_other_traffic():
    others = [100] * 8
    assert Relay(capacity=3500).run(60, relayed=others)[-1] == 0
    assert min(Relay(capacity=3500).run(60, relayed=others, users=[100] * 27)[30:]) >= 3


def test_a_user_who_halves_the_others_rates_shows_nothing_until_the_epoch_ends():
    relay = Relay()
    before = relay.run(300, relayed=[100] * 20)[-1]
    during = relay.run(int(LOAD_EPOCH_S) - 1, relayed=[50] * 20, users=[50] * 20)
    assert set(during) == {before}


def test_steady_users_give_one_class_in_an_epoch_and_others_in_other_epochs():
    relay = Relay(users=10)
    relay.run(299, users=[50] * 40)
    epochs = [set(relay.run(int(LOAD_EPOCH_S), users=[50] * 40)) for _ in range(20)]
    assert {len(epoch) for epoch in epochs} == {1}
    assert len(set.union(*epochs)) >= 3


def test_a_relay_that_has_fallen_silent_forgets_its_users():
    relay = Relay(users=10)
    assert relay.run(300, users=[50] * 40)[-1] > 0
    assert relay.meter.load_class(relay.now + 300) == 0


@pytest.mark.parametrize("position", range(3))
def test_each_hop_gives_its_own_class_to_the_originator(position):
    bed = CircuitTestbed(relays=6, upload=2 * MBIT)
    assert bed.build().circuit.loads == (0, 0, 0)
    busy = [bed.build(path=(3, position, 4)).circuit for _ in range(6)]
    for _ in range(15):
        for circuit in busy:
            circuit.send(SAY, b"", bed.sim.now)
        bed.sim.run(0.2)
    assert [load > 0 for load in bed.build().circuit.loads] == [n == position for n in range(3)]
