from itertools import pairwise

import pytest

from lab import MBIT, Simulator, Weather


class Recorder:
    def __init__(self, host, now):
        self.host = host
        self.heard = []

    def receive(self, datagram, source, now):
        self.heard.append((datagram, source, now))

    def status(self, now):
        return {}

    def send(self, machine, count=1, size=972):
        self.host.outbox += [(n.to_bytes(size), machine.address) for n in range(count)]


def pair(weather=None, seed=1, **receiver):
    sim = Simulator(seed, weather or Weather(rtt=0.1))
    a, b = sim.machine("a", buffer=10), sim.machine("b", **receiver)
    a.start(Recorder), b.start(Recorder)
    return sim, a, b


def test_a_datagram_takes_half_the_round_trip():
    sim, a, b = pair()
    a.node.send(b)
    sim.run(1)
    assert b.node.heard == [(bytes(972), a.address, pytest.approx(0.05, abs=1e-4))]


@pytest.mark.parametrize("end", ["up", "down"])
def test_a_fifo_paces_and_drops_what_would_wait_too_long(end):
    sim, a, b = pair()
    fifo = a.up if end == "up" else b.down
    fifo.rate, fifo.buffer = 1 * MBIT, 0.1
    a.node.send(b, 100)
    sim.run(1)
    assert [at for _, _, at in b.node.heard] == pytest.approx(
        [0.058 + 0.008 * n for n in range(13)], abs=1e-3
    )
    assert fifo.dropped == 87


@pytest.mark.parametrize("burst", [1, 4])
def test_losses_come_at_the_asked_rate_in_runs_of_the_asked_length(burst):
    sim, a, b = pair(Weather(loss=0.05, burst=burst, jitter=0.02), buffer=10)
    a.node.send(b, 30_000, size=2)
    sim.run(2)
    numbers = [int.from_bytes(datagram) for datagram, _, _ in b.node.heard]
    assert numbers == sorted(numbers)
    runs = [after - before - 1 for before, after in pairwise(numbers) if after > before + 1]
    assert sum(runs) / 30_000 == pytest.approx(0.05, rel=0.2)
    assert sum(runs) / len(runs) == pytest.approx(burst, rel=0.2)


def test_datagrams_are_reordered_at_the_requested_rate_and_none_is_lost():
    sim, a, b = pair(Weather(rtt=0.1, reorder=0.1, max_hold=0.05), buffer=10)
    a.node.send(b, 5000, size=2)
    sim.run(1)
    numbers = [int.from_bytes(datagram) for datagram, _, _ in b.node.heard]
    assert numbers != sorted(numbers) == list(range(5000))
    holds = [at - 0.05 for _, _, at in b.node.heard if at > 0.0515]
    assert len(holds) / 5000 == pytest.approx(0.1, rel=0.2)
    assert max(holds) == pytest.approx(0.05, abs=0.003)


def test_the_seed_alone_decides_a_run():
    def heard(seed):
        sim, a, b = pair(Weather((0.05, 0.3), (0.01, 0.2), 0.01, garble=0.1, duplicate=0.1), seed)
        a.node.send(b, 200)
        sim.run(2)
        return b.node.heard, a.host.random.random()

    assert heard(1) == heard(1) != heard(2)


def test_garbling_and_duplication():
    sim, a, b = pair(Weather(garble=1, duplicate=1))
    a.node.send(b)
    sim.run(1)
    assert [int.from_bytes(datagram).bit_count() for datagram, _, _ in b.node.heard] == [1, 1]


def test_nat_lets_in_only_answers_and_only_until_the_address_changes():
    sim, a, b = pair(nat=True)
    a.node.send(b)
    sim.run(1)
    assert not b.node.heard
    b.node.send(a)
    a.node.send(b)
    sim.run(1)
    assert len(b.node.heard) == 1
    a.node.send(b)
    b.change_address()
    a.node.send(b)
    sim.run(1)
    assert len(b.node.heard) == 1


def test_a_symmetric_nat_shows_each_peer_its_own_port_until_the_mapping_expires():
    sim, a, b = pair()
    c = sim.machine("c")
    c.start(type(a.node))
    b.hide("symmetric")
    for peer in a, c:
        b.node.send(peer)
    sim.run(1)
    seen_by_a, seen_by_c = a.node.heard[0][1], c.node.heard[0][1]
    assert len({b.address, seen_by_a, seen_by_c}) == 3

    for address in b.address, seen_by_c, seen_by_a:
        a.host.outbox.append((b"cell", address))
    sim.run(31)
    assert len(b.node.heard) == 1
    a.host.outbox.append((b"cell", seen_by_a))
    b.node.send(a)
    sim.run(1)
    assert len(b.node.heard) == 1 and a.node.heard[-1][1] != seen_by_a


def test_a_pause_holds_datagrams_timers_and_jobs():
    sim, a, b = pair()
    seen = []
    b.host.timer(seen.append, 0.5)
    b.host.run("disk", lambda: None, lambda _, now: seen.append(now))
    a.node.send(b)
    sim.after(0, b.pause)
    sim.after(2, b.resume)
    sim.run(3)
    assert seen == [2, 2]
    assert b.node.heard[0][2] == 2


def test_a_cut_machine_neither_sends_nor_hears():
    sim, a, b = pair()
    b.cut()
    a.node.send(b), b.node.send(a)
    sim.run(1)
    assert a.node.heard == b.node.heard == []


def test_a_restart_keeps_memory_but_not_jobs_or_timers():
    sim, a, _ = pair()
    a.host.save_value("key", b"value")
    a.host.run("disk", pytest.fail, pytest.fail)
    a.host.timer(pytest.fail, 0.5)
    sim.run(0)
    assert a.restart().host.load_saved_value("key") == b"value"
    sim.run(1)
    a.wipe()
    assert a.restart().host.load_saved_value("key") is None


def test_jobs_of_one_queue_run_in_order_and_failures_are_handed_over():
    sim, a, _ = pair()
    seen = []
    a.host.run("disk", lambda: 1 / 0, pytest.fail, lambda error, now: seen.append((type(error), now)))
    a.host.run("disk", lambda: 7, lambda result, now: seen.append((result, now)))
    sim.run(1)
    assert seen == [(ZeroDivisionError, 0.001), (7, 0.002)]


def test_a_tap_sees_datagrams_and_may_drop_them():
    sim, a, b = pair()
    sim.taps.append(lambda sender, to, datagram, now: int.from_bytes(datagram) != 1)
    a.node.send(b, 3)
    sim.run(1)
    assert [int.from_bytes(datagram) for datagram, _, _ in b.node.heard] == [0, 2]


def test_a_failing_run_names_its_seed():
    sim, a, _ = pair(seed=41)
    with pytest.raises(TimeoutError, match="seed 41"):
        sim.run_until(lambda: False, timeout=1)
    a.host.timer(lambda now: 1 / 0, 2)
    with pytest.raises(ZeroDivisionError, match="seed 41"):
        sim.run(5)


def test_a_narrow_line_loses_larger_packets_in_both_directions():
    sim, a, b = pair()
    b.mtu = 1280
    for size in 1252, 1253:
        a.node.send(b, size=size), b.node.send(a, size=size)
    sim.run(1)
    assert [len(datagram) for datagram, _, _ in a.node.heard + b.node.heard] == [1252, 1252]
