"""One source cannot use up the answers that a relay gives to CREATE cells that are repeated or refused."""

import itertools
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lab import MBIT
from lab.rigs.onion import CircuitTestbed
from lanternfish.host import Host
from lanternfish.link import CellKind, FlowQueue
from lanternfish.onion import CloseReason
from lanternfish.relay.refusals import Refusals
from tests.open_bugs import open_bug
from tests.relay.test_circuit_table import neighbours


def flood(bed, cells):
    """Makes the testbed's user send `cells()` to the first relay 500 times a second."""
    link = bed.user.links.connect(bed.relays[0].address, bed.relays[0].key, bed.sim.now)

    def send(now):
        link.send(CellKind.CREATE, *cells(), now)
        bed.user.host.timer(send, now + 0.002)

    bed.user.host.timer(send, bed.sim.now)
    bed.sim.run(3)


def test_a_user_is_told_that_a_relay_is_busy_although_another_floods_it():
    bed = CircuitTestbed(relays=1, upload=5 * MBIT)
    bed.machines[0].node.circuit_table.drain(bed.sim.now)
    flood(bed, lambda: (bed.sim.random.randrange(1, 1 << 20), b""))
    user = bed.add_user("other")
    user.links.connect(bed.relays[0].address, bed.relays[0].key, bed.sim.now)
    bed.sim.run(2)
    for _ in range(10):
        attempt = bed.begin(path=(0,), user=user)
        bed.sim.run(0.53)
        assert attempt.why is CloseReason.BUSY


@pytest.mark.parametrize(
    ("flooder_is_relay", "other_is_relay"), [(False, False), (False, True), (True, False)]
)
def test_a_repeated_create_is_answered_although_another_source_floods(flooder_is_relay, other_is_relay):
    table, (flooder, other) = neighbours(2)
    flooder.neighbour_key = other.neighbour_key = b""
    table._links.is_relay = {flooder.address: flooder_is_relay, other.address: other_is_relay}.get
    answered = 0
    for tick in range(10_000):
        table.allows_repeat(flooder, tick / 1000)
        if tick % 500 == 499:
            answered += table.allows_repeat(other, tick / 1000)
    assert answered == 20


class Middle:
    """A slow relay, at which circuits end that came through two others. Its CREATED answers are counted."""

    def __init__(self):
        self.bed = CircuitTestbed(upload=5 * MBIT)
        self.hops = self.bed.machines[2].node.circuit_table._admission.hops

    def circuits_through(self, guard, count):
        before = set(self.hops)
        for _ in range(count):
            self.bed.begin(path=(guard, 2), user=self.bed.add_user(f"user{self.bed.sim.now}"))
            self.bed.sim.run(0.03)
        self.bed.sim.run(1)
        made = [hop for hop in self.hops if hop not in before]
        assert len(made) == count
        for hop in made:
            hop._free_repeats = 0
        return made

    def is_answered(self, hop, after_s):
        answers = []
        recorder = type("Recorder", (FlowQueue,), {"push": lambda *_: answers.append(1)})
        hop._flow_queue = recorder(hop._table.links.uplink, hop._link, 0)
        hop.on_cell(CellKind.CREATE, b"", self.bed.sim.now + after_s)
        return bool(answers)


@pytest.mark.parametrize(("flooding_circuits", "honest_circuits"), [(1, 2), (20, 5), (100, 20)])
@pytest.mark.parametrize("honest_guard", [0, 1], ids=["the same relay", "another relay"])
def test_a_repeated_create_is_answered_although_circuits_through_a_relay_flood(
    flooding_circuits, honest_circuits, honest_guard
):
    middle = Middle()
    flooding = itertools.cycle(middle.circuits_through(0, flooding_circuits))
    honest = itertools.cycle(middle.circuits_through(honest_guard, honest_circuits))
    answered = 0
    for tick in range(10_000):
        middle.is_answered(next(flooding), tick / 1000)
        if tick % 500 == 499:
            answered += middle.is_answered(next(honest), tick / 1000)
    # Until each of a hundred circuits has had an answer, some of them rank with the honest ones.
    assert answered >= (19 if flooding_circuits == 100 else 20)


def test_a_circuit_whose_answer_is_forgotten_spends_nothing():
    middle = Middle()
    old, new = middle.circuits_through(0, 2)
    old._answer = None
    assert not any(middle.is_answered(old, 0) for _ in range(1000))
    assert middle.bed.machines[2].node.circuit_table._admission._repeats._taken.get(b"", (0,))[0] < 10
    assert middle.is_answered(new, 0)


def test_the_answers_to_a_strangers_repeats_do_not_show_which_relay_carried_somebody_elses():
    def probe(through_the_guard):
        table, (candidate, other) = neighbours(2)
        for _ in range(10):
            table.allows_repeat(candidate if through_the_guard else other, 0)
        return [table.allows_repeat(candidate, tick / 1000) for tick in range(1000)]

    assert probe(True) == probe(False)


@pytest.mark.parametrize(
    "listed", [None, pytest.param(3000, marks=open_bug("one_source_spends_everybodys_answers"))]
)
def test_a_relay_is_told_that_the_next_is_busy_although_another_relay_floods_it(listed):
    bed = CircuitTestbed(upload=5 * MBIT)
    if listed:
        client = SimpleNamespace(current=SimpleNamespace(relays=range(listed)))
        bed.machines[0].node.circuit_table._refusals._directory_client = client
    bed.build(path=(1, 0))
    bed.machines[0].node.circuit_table._admission.leaving = True
    bed.machines[0].node.links.is_relay = lambda address: True
    flood(bed, lambda: (bed.sim.random.randrange(1, 1 << 20), b""))
    user = bed.add_user("other")
    bed.build(path=(1,), user=user)
    for _ in range(10):
        attempt = bed.begin(path=(1, 0), user=user)
        bed.sim.run(1.03)
        assert attempt.why is CloseReason.BUSY


@pytest.mark.parametrize(
    "earlier_repeats",
    [
        0,
        pytest.param(
            1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="new circuits rank first")
        ),
    ],
)
def test_a_repeated_create_is_answered_although_another_relay_floods_with_new_circuits(earlier_repeats):
    table, (flooder, other) = neighbours(2)
    repeats, answered = [], 0  # The flood repeats whichever of its circuits has had the fewest answers.
    for tick in range(10_000):
        if tick % 33 == 0:  # This is as fast as the relay admits circuits from one neighbour.
            repeats.append(0)
        least = repeats.index(min(repeats))
        repeats[least] += table.allows_repeat(flooder, tick / 1000, repeats[least])
        if tick % 500 == 499:
            answered += table.allows_repeat(other, tick / 1000, earlier_repeats)
    assert answered == 20


def test_lists_of_refusals_stay_within_the_ration_and_do_not_show_who_else_was_refused():
    """A stranger probes through 200 of 200 relays, and the seeder's circuits come through the first."""
    host, links = Host(Random(1)), Mock(message_handlers={}, source_of=lambda link: b"a relay")
    links.uplink.rate = 5 * MBIT
    refusals = Refusals(host, links, SimpleNamespace(current=SimpleNamespace(relays=range(200))))
    flooder, *relays = [Mock(closed=False, circuits={}) for _ in range(200)]
    for second in range(1000):
        for circuit_id, link in enumerate([flooder] * 8 + relays[:1] * 5 + relays):
            refusals.refuse(link, circuit_id, second)
        host.timers.fire_due_timers(second + 0.5)
    guards, *others = (link.send_message.call_count for link in relays)
    assert min(others) < guards < max(others)
    assert 0 < guards + sum(others) <= 1.05 * 1000 * refusals._single.replies_per_period
