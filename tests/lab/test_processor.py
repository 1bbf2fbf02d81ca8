"""Machines that pay for their work, and simulations that are spread over processes."""

from random import Random

import pytest

from lab import Simulator, Weather
from lab.internet import MBIT
from lab.processor import (
    CRYPTO_COSTS_S,
    DATAGRAM_COST_S,
    MEAN_PAUSE_S,
    PAUSES_PER_MBIT,
    CpuLimitedMachine,
    PausingMachine,
    metered,
)
from lab.shards import in_shards
from lanternfish.crypto import PrivateKey


class Echo:
    def __init__(self, host, now):
        self.host, self.heard = host, []

    def receive(self, datagram, source, now):
        self.heard.append(now)
        if datagram == b"key":
            PrivateKey.generate(Random(1))
        if datagram != b"echo":
            self.host.outbox.append((b"echo", source))


@pytest.fixture
def pair():
    with metered():
        sim = Simulator(1, Weather(rtt=0.1))
        asker, server = sim.machine("asker"), sim.machine("server", kind=CpuLimitedMachine)
        server.cores = 0.001
        asker.start(Echo), server.start(Echo)
        yield sim, asker, server


@pytest.mark.parametrize(
    ("question", "extra"), [(b"cell", 0), (b"key", CRYPTO_COSTS_S[PrivateKey, "__init__"])]
)
def test_an_answer_leaves_when_its_work_is_done(pair, question, extra):
    sim, asker, server = pair
    asker.host.outbox.append((question, server.address))
    sim.run(1)
    assert asker.node.heard == [pytest.approx(0.1 + (2 * DATAGRAM_COST_S + extra) / server.cores, abs=1e-4)]


def test_too_much_work_fills_the_socket_delays_timers_and_shows_in_the_load(pair):
    sim, asker, server = pair
    server.socket_buffer, fired = 10, []
    server.host.timer(fired.append, 2)
    for _ in range(400):
        asker.host.outbox.append((b"cell", server.address))
        sim.run(0.01)
    assert server.host.load > 0.95
    assert fired[0] > 2.01
    sim.run(5)
    assert len(asker.node.heard) == pytest.approx(4 * server.cores / (2 * DATAGRAM_COST_S), abs=20)
    assert len(asker.node.heard) + server.overflowed == 400
    asker.host.outbox.append((b"cell", server.address))
    sim.run(1)
    assert server.host.load < 0.6


def test_datagrams_between_shards_arrive_when_they_would_in_one():
    def play(sim):
        machines = [sim.machine(str(number)) for number in range(7)]
        ours = list(filter(sim.owns, machines))
        for machine in ours:
            machine.start(Echo)
            machine.host.outbox += [(b"cell", other.address) for other in machines]
        sim.run(1)
        yield {machine.name: machine.node.heard for machine in ours}

    def heard(shards):
        (shares,) = in_shards(shards, 1, Weather(rtt=(0.08, 0.3)), play)
        return {name: times for share in shares for name, times in share.items()}

    assert heard(3) == heard(1)
    assert len(heard(1)["0"]) == 14


def test_a_pausing_machine_answers_late_for_its_share_of_the_time_and_loses_nothing():
    sim = Simulator(1, Weather(rtt=0.1))
    asker, server = sim.machine("asker"), sim.machine("server", up=40 * MBIT, kind=PausingMachine)
    asker.start(Echo), server.start(Echo)
    for _ in range(5000):
        asker.host.outbox.append((b"cell", server.address))
        sim.run(0.02)
    sim.run(1)
    delays = [heard - 0.02 * number for number, heard in enumerate(asker.node.heard)]
    late = sum(delay > min(delays) + 1e-4 for delay in delays) / 5000
    assert len(delays) == 5000
    assert late == pytest.approx(40 * PAUSES_PER_MBIT * MEAN_PAUSE_S, rel=0.3)


def test_a_pausing_machine_does_not_end_a_scenarios_pause():
    sim = Simulator(1)
    server = sim.machine("server", kind=PausingMachine)
    server.start(Echo)
    sim.run_until(lambda: server.paused, step=0.001)
    server.pause()
    sim.run(5)
    assert server.paused
