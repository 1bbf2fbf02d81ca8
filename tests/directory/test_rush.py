"""More newcomers than the authorities can serve: they must wait their turn, and not trample each other."""

from dataclasses import replace
from functools import partial

import pytest

from lab import MBIT, Weather
from lab.rigs.directory import (
    ConsensusServer,
    Federation,
    Newcomer,
    consensus_of,
    directory_client,
    fake_relay,
    listing,
    secret,
)
from lanternfish.directory import periods
from lanternfish.directory.consensus import Consensus
from lanternfish.directory.messages import (
    MAX_PARTS_PER_REQUEST,
    NO_DOCUMENT_ID,
    ConsensusRequest,
    MessageType,
)
from lanternfish.directory.relays import ONION_KEY_EXTENSION_TYPE
from lanternfish.host import SAVED_CONSENSUS_KEY
from lanternfish.link import CELL_WIRE_BYTES, Links
from lanternfish.wire import NO_EXTENSIONS


class Glutton:
    """Asks every authority for as much as it may, over eight links, without waiting to be served."""

    def __init__(self, network, host, now, pause_s=0.1):
        self._pause_s = pause_s
        self.host, self._network, self._tables = host, network, [Links(host) for _ in range(8)]
        self._ask = ConsensusRequest.from_holder(
            Consensus.empty(network), NO_DOCUMENT_ID, (0,) * MAX_PARTS_PER_REQUEST
        ).encode()
        self._timer = host.timer(self._ask_all, now)

    def receive(self, datagram, source, now):
        for links in self._tables:
            links.receive(datagram, source, now)

    def _ask_all(self, now):
        for links in self._tables:
            for member in self._network.authorities:
                links.connect(member.address, member.key.link, now).send_message(
                    MessageType.ASK, self._ask, now
                )
        self._timer.set(now + self._pause_s)


def test_one_stranger_who_asks_without_end_shuts_no_newcomer_out():
    federation = Federation()
    for name in "abc":
        federation.start(name, federation.network, bandwidth=10 * MBIT)
    sim = federation.settled().sim
    sim.machine("glutton", up=5 * MBIT, down=50 * MBIT).start(partial(Glutton, federation.network))
    sim.run(4)
    user, relay = federation.user(), federation.relay()
    sim.run_until(lambda: directory_client(user).current, 3)
    sim.run_until(lambda: listing(relay, federation.a), 15)


@pytest.mark.parametrize("seed", [1, 2])
def test_twenty_strangers_who_ask_without_end_shut_no_newcomer_out(seed):
    federation = Federation(seed)
    for name in "abc":
        federation.start(name, federation.network, bandwidth=10 * MBIT)
    sim = federation.settled().sim
    for number in range(20):
        glutton = sim.machine(f"glutton{number}", up=5 * MBIT, down=50 * MBIT)
        glutton.start(partial(Glutton, federation.network, pause_s=1))
        sim.run(0.05)
    sim.run(20)
    for _ in range(5):
        user = federation.user()
        sim.run_until(lambda user=user: directory_client(user).current, 3)


def rush(users, mbit, over_s, seed=1):
    """Returns the time for all over the least possible, the cells sent over those needed, the worst queue."""
    federation = Federation(seed, relays=0)
    sim, network = federation.sim, federation.network
    document = consensus_of([fake_relay(n) for n in range(1500)], network=network).encode_document()
    authorities = [federation.machines[name] for name in "abc"]
    for machine in authorities:
        machine.up.rate = machine.down.rate = mbit * MBIT
        machine.memory = {SAVED_CONSENSUS_KEY: document}
        machine.start(partial(ConsensusServer, machine.name, network, mbit * MBIT))
    served, queues = [], []

    def leave(machine, event):
        served.append(machine)
        sim.after(0, machine.kill)

    sim.listeners.append(leave)
    for n in range(users):
        machine = sim.machine(f"user{n}", up=5 * MBIT, down=20 * MBIT)
        sim.after(over_s * n / users, partial(machine.start, partial(Newcomer, network)))

    def all_served():
        queues.extend(
            machine.node.links.uplink.queued * CELL_WIRE_BYTES / machine.up.rate for machine in authorities
        )
        return len(served) == users

    least = users * len(document) / (3 * mbit * MBIT)
    took = sim.run_until(all_served, 20 * least, step=0.1)
    return took / least, sum(machine.up.bytes for machine in authorities) / users / len(document), max(queues)


@pytest.mark.slow
def test_a_rush_of_newcomers_keeps_the_authorities_queues_short_and_wastes_little():
    slowness, waste, queue_s = rush(users=250, mbit=4, over_s=5)
    assert queue_s < 1.5
    assert waste < 2
    assert slowness < 6


@pytest.mark.slow
def test_more_relays_than_the_authorities_can_answer_are_listed_in_turn():
    federation = Federation(relays=0)
    for name in "abc":
        federation.machines[name].up.rate = 3 * MBIT
        federation.start(name, federation.network, bandwidth=3 * MBIT)
    federation.periods(3)
    for _ in range(300):
        federation.relay()
    federation.sim.run_until(lambda: len(directory_client(federation.a).consensus.records) == 300, 90, step=1)


@pytest.mark.parametrize(("mbit", "seconds"), [(20, 1.6), (1, 5)])
def test_a_long_first_list_comes_in_growing_windows_that_a_thin_modem_can_bear(mbit, seconds):
    federation = Federation(1, Weather(rtt=0.19, loss=0.03), relays=0)
    sim, network = federation.sim, federation.network
    relays = [
        fake_relay(n, extensions=NO_EXTENSIONS | {ONION_KEY_EXTENSION_TYPE: secret(-n)}) for n in range(3000)
    ]
    for name in "abc":
        federation.machines[name].memory = {
            SAVED_CONSENSUS_KEY: consensus_of(relays, network=network).encode_document()
        }
        federation.machines[name].start(partial(ConsensusServer, name, network, 100 * MBIT))
    user = sim.machine("user", up=5 * MBIT, down=mbit * MBIT, buffer=0.25)
    user.start(partial(Newcomer, network))
    sim.run_until(lambda: user.reported("listed"), seconds)


def test_many_relays_get_fewer_lists_but_newcomers_need_not_wait_for_one(monkeypatch):
    monkeypatch.setattr(
        periods, "TEST_NETWORK_TIMINGS", replace(periods.TEST_NETWORK_TIMINGS, large_network=1)
    )
    federation, serials = Federation(relays=10).settled(), set()
    directory_client(federation.a).on_consensus.append(lambda consensus, now: serials.add(consensus.serial))
    federation.sim.run(90)
    assert len(serials) == 3
    assert not federation.a.reported("waiting")
    newcomer = federation.relay()
    federation.sim.run_until(lambda: listing(newcomer, federation.a), 12)


def test_a_relay_that_the_authorities_turn_away_gets_the_list_from_other_relays():
    federation = Federation().settled()
    late = federation.relays[0]
    for authority in federation.a, federation.b, federation.c:
        message_handlers = authority.node.links.message_handlers

        def on_ask(link, body, now, serve=message_handlers[MessageType.ASK]):
            if link.address == late.address:
                link.send_message(MessageType.BUSY, b"\x01", now)
            else:
                serve(link, body, now)

        message_handlers[MessageType.ASK] = on_ask
    federation.periods(1)
    newcomer = federation.relay()
    federation.sim.run_until(lambda: listing(newcomer, late), 30)


@pytest.mark.parametrize(
    "more", [{}, {"family": bytes(8), "address6": ("2600::1", 7)}], ids=["plain", "largest"]
)
def test_a_first_list_of_3000_relays_with_onion_keys_costs_under_400_kb(more):
    federation = Federation(relays=0)
    sim, network = federation.sim, federation.network
    relays = [
        fake_relay(n, extensions=NO_EXTENSIONS | {ONION_KEY_EXTENSION_TYPE: secret(-n)}, **more)
        for n in range(3000)
    ]
    document = consensus_of(relays, network=network).encode_document()
    for machine in federation.a, federation.b, federation.c:
        machine.memory = {SAVED_CONSENSUS_KEY: document}
        machine.start(partial(ConsensusServer, machine.name, network, 100 * MBIT))
    sizes = []
    for n in range(20):
        user = sim.machine(f"user{n}", up=5 * MBIT, down=20 * MBIT)
        user.start(partial(Newcomer, network))
        sim.run_until(partial(user.reported, "listed"))
        sim.run(2)  # for stragglers
        sizes.append(user.down.bytes)
        user.kill()
    print(f"list {len(document)}, mean {sum(sizes) // len(sizes)}, most {max(sizes)}")
    assert max(sizes) < 400_000
