"""A refusal or a silence makes a client ask an authority less, and costs the authority little."""

from collections import Counter
from functools import partial

import pytest

from lab import MBIT, Simulator, Weather
from lab.processor import CpuLimitedMachine, metered
from lab.rigs.directory import NETWORK, consensus_of, fake_relay
from lab.weather import ROUGH
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import SAVED_CONSENSUS_KEY
from lanternfish.link import Links
from tests.directory.test_rush import ConsensusServer, Newcomer


def open_kiosks(sim, relays=300, bandwidth=100 * MBIT, **options):
    document = consensus_of([fake_relay(n) for n in range(relays)]).encode_document()
    machines = [sim.machine(name, **options) for name in "abc"]
    for machine, name in zip(machines, "abc", strict=True):
        machine._move((f"30.{ord(name)}.0.1", 7000))
        machine.memory = {SAVED_CONSENSUS_KEY: document}
        machine.start(partial(ConsensusServer, name, NETWORK, bandwidth))
    return machines


def sent_in(seconds, sim, machine):
    before = machine.up.packets
    sim.run(seconds)
    return machine.up.packets - before


def test_a_newcomer_who_hears_nothing_asks_ever_less_and_is_served_in_the_end():
    sim = Simulator(1)
    user = sim.machine("user")
    user.start(partial(Newcomer, NETWORK))
    first, second, _, later = (sent_in(120, sim, user) for _ in range(4))
    assert first > 3 * second
    assert later <= 9
    open_kiosks(sim)
    sim.run_until(lambda: user.reported("listed"), 140, step=1)


def test_a_shut_gate_costs_two_datagrams_in_and_one_out_and_the_user_is_told():
    sim = Simulator(1)
    kiosks = open_kiosks(sim)
    for kiosk in kiosks:
        kiosk.node.links.is_busy = lambda: True
    user = sim.machine("user")
    node = user.start(partial(Newcomer, NETWORK))
    sim.run(6)
    assert [(kiosk.down.packets, kiosk.up.packets) for kiosk in kiosks] == [(2, 1)] * 3
    assert "the network is busy" in node.directory_client.wait_reason


def test_a_crowd_is_mostly_turned_away_before_it_has_cost_a_key_exchange():
    sim = Simulator(1, ROUGH, public=True)
    kiosks = open_kiosks(sim, relays=1000, bandwidth=2 * MBIT)
    for number in range(300):
        sim.after(number / 20, partial(sim.machine(f"user{number}").start, partial(Newcomer, NETWORK)))
    sim.run(15)
    drops = sum((kiosk.host.drops for kiosk in kiosks), Counter())
    assert drops["too many handshakes"] > drops["too busy for a whole list"] / 2  # each ASK has two copies


def test_requests_do_not_pile_up_while_the_link_opens():
    sim = Simulator(1, Weather(rtt=0.1))
    (kiosk, *others), user = open_kiosks(sim, relays=5), sim.machine("user")
    for machine in kiosk, *others:
        machine.cut()
    user.start(partial(Newcomer, NETWORK))
    sim.after(1.9, kiosk.heal)
    sim.run(10)
    assert user.reported("listed")
    assert kiosk.up.packets == 4  # a REPLY, a PONG, and the list for each of two copies of the ASK


def test_failing_guards_cannot_hurry_a_user_to_silent_authorities():
    class Stranded:
        def __init__(self, host, now):
            self.host, links = host, Links(host)
            self.receive = links.receive
            self.client = DirectoryClient(host, links, NETWORK, now, caches=lambda now: [fake_relay(0)])
            self._timer = host.timer(self._hurry, now)

        def _hurry(self, now):
            self.client.rounds.refresh_soon(now)
            self._timer.set(now + 1)

    sim, asked = Simulator(1), []
    sim.taps.append(lambda sender, to, datagram, now: to != fake_relay(0).address and asked.append(now))
    user = sim.machine("user")
    user.memory = {SAVED_CONSENSUS_KEY: consensus_of([fake_relay(0)]).encode_document()}
    user.start(Stranded)
    sim.run(300)
    assert 0 < len(asked) <= 5 * 9


@pytest.mark.slow
def test_authorities_whose_processors_are_full_go_on_serving_a_crowd():
    with metered():
        sim = Simulator(1, ROUGH, public=True)
        kiosks = open_kiosks(sim, kind=CpuLimitedMachine)
        for kiosk in kiosks:
            kiosk.cores = 0.005
        users = [sim.machine(f"user{n}") for n in range(1000)]
        for user in users:
            sim.after(sim.random.uniform(0, 60), partial(user.start, partial(Newcomer, NETWORK)))
        sim.run_until(lambda: all(user.reported("listed") for user in users), 400, step=5)
