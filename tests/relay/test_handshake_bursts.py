"""A burst of circuit handshakes takes turns on the processor with the cells of the open circuits."""

import pytest

from lab import MBIT, Weather
from lab.rigs.onion import SAY, CircuitTestbed
from lanternfish.link import CellKind
from lanternfish.link.cell import CELL_KIND_SHIFT
from lanternfish.relay import waiting_creates

HANDSHAKE_S = 0.00025


def spend_processor_time(bed):
    """Stops the relay for as long as each handshake takes. Processor time is otherwise free here."""
    relay, sim, busy_until = bed.machines[0], bed.sim, 0
    open_create = relay.node.circuit_table._open

    def open_slowly(create):
        nonlocal busy_until
        busy_until = until = max(busy_until, sim.now) + HANDSHAKE_S
        relay.pause()
        sim.after(until - sim.now, lambda: busy_until == until and relay.resume())
        return open_create(create)

    relay.node.circuit_table._open = open_slowly


def relay_with_users(count):
    bed = CircuitTestbed(weather=Weather(rtt=0.1), relays=1, upload=1000 * MBIT)
    users = [bed.add_user(f"user{number}") for number in range(count)]
    for user in users:
        bed.build(path=(0,), user=user)
    bed.sim.run(31)
    return bed, users


def test_a_burst_of_handshakes_does_not_hold_up_a_quiet_circuit():
    bed, users = relay_with_users(40)
    quiet = bed.build(path=(0,))
    spend_processor_time(bed)
    attempts = [bed.begin(path=(0,), user=user) for user in users * 12]
    sent_at = []
    for number in range(20):

        def ping(number=number):
            quiet.circuit.send(SAY, b"%d" % number, bed.sim.now)
            sent_at.append(bed.sim.now)

        bed.sim.after(number / 100, ping)
    arrivals = []
    while len(arrivals) < 20:
        bed.sim.run(0.001)
        arrivals += [bed.sim.now] * (len(quiet.cells) - len(arrivals))
    assert max(back - sent for sent, back in zip(sent_at, arrivals, strict=True)) < 0.1 + 0.02
    bed.sim.run(1)
    assert all(attempt.circuit.is_open for attempt in attempts)


def creates(bed, user, count):
    """Returns a link to the relay, and CREATE cells that the relay has never received."""
    bed.machines[0].cut()
    circuits = [bed.begin(path=(0,), user=user).circuit for _ in range(count)]
    link, cells = circuits[0]._link, [circuit._handshake.create for circuit in circuits]
    for circuit in circuits:
        circuit.close(bed.sim.now)
    bed.sim.run(0.3)
    bed.machines[0].heal()
    return link, cells


@pytest.mark.parametrize(
    ("then", "left"), [("repeated", 1), ("replayed", 1), ("destroyed", 0), ("closed", 0)]
)
def test_a_create_that_waits_is_acted_on_at_most_once(monkeypatch, then, left):
    monkeypatch.setattr(waiting_creates, "HANDSHAKES_PER_S", 1)
    monkeypatch.setattr(waiting_creates, "HANDSHAKE_BURST", 1)
    bed, (user,) = relay_with_users(1)
    link, (first, second) = creates(bed, user, 2)
    table = bed.machines[0].node.circuit_table
    link.send(CellKind.CREATE, 70, first, bed.sim.now)
    link.send(CellKind.CREATE, 71, second, bed.sim.now)
    user.links.on_unknown_circuit = lambda *_: None
    bed.sim.run(0.2)
    assert table.status()["circuits_admitted"] == 2
    if then == "closed":
        link.close(bed.sim.now)
    else:
        kind = CellKind.DESTROY if then == "destroyed" else CellKind.CREATE
        link.send(kind, 72 if then == "replayed" else 71, second, bed.sim.now)
    bed.sim.run(3)
    assert table.status()["circuits_admitted"] == 2 + left


def test_no_create_is_lost_when_too_many_wait(monkeypatch):
    monkeypatch.setattr(waiting_creates, "HANDSHAKES_PER_S", 0.1)
    monkeypatch.setattr(waiting_creates, "MAX_WAITING_CREATES", 5)
    bed, (user,) = relay_with_users(1)
    attempts = [bed.begin(path=(0,), user=user) for _ in range(100)]
    bed.sim.run(2)
    assert sum(attempt.circuit.is_open for attempt in attempts) == 100 - 5


def send_junk_creates(bed, flooder, link, count):
    for circuit_id in range(1000, 1000 + count):
        link.transmit(CellKind.CREATE << CELL_KIND_SHIFT | circuit_id, circuit_id.to_bytes(9), bed.sim.now)
    flooder.host.timer(lambda now: None, bed.sim.now)  # This flushes the outbox.


ONE_QUEUE = pytest.mark.xfail(strict=True, reason="they share one queue")


@pytest.mark.parametrize(
    ("senders", "sender_kind", "other_kind"),
    [
        (1, "user", "user"),
        (1, "user", "relay"),
        (1, "relay", "user"),
        (62, "user", "relay"),
        pytest.param(1, "relay", "relay", marks=ONE_QUEUE),
        pytest.param(62, "user", "user", marks=ONE_QUEUE),
    ],
)
def test_a_burst_of_creates_does_not_delay_another_users_circuit(senders, sender_kind, other_kind):
    bed, (*flooders, other) = relay_with_users(senders + 1)
    links = [bed.build(path=(0,), user=flooder).circuit._link for flooder in flooders]
    table = bed.machines[0].node.links
    addresses = [link.address for link in table._incoming]
    kinds = dict(zip(addresses, [sender_kind] * senders + [other_kind], strict=True))
    table.is_relay = lambda address: kinds.get(address) == "relay"
    for flooder, link in zip(flooders, links, strict=True):
        send_junk_creates(bed, flooder, link, 250 // senders)
    bed.sim.run(0.005)
    assert bed.build(path=(0,), user=other).took < 0.1 + 0.005
