"""Any cell, of any kind, on any circuit, at any moment: nothing may raise, and nothing may be left behind."""

import pytest

from lab import Weather
from lab.rigs.onion import ECHO, MEET, ONCE, REFUSE, SAY, CircuitTestbed
from lanternfish.link import CellKind
from lanternfish.relay.hop import CIRCUIT_IDLE_TIMEOUT_S

KINDS = (CellKind.CREATE, CellKind.CREATED, CellKind.DATA, CellKind.DESTROY)


def links_of(node):
    return [*node.links._outgoing.values(), *node.links._incoming]


@pytest.mark.parametrize("seed", range(6))
def test_hostile_neighbours_leave_nothing_behind(seed):
    bed = CircuitTestbed(seed, Weather(rtt=0.1, loss=0.05, duplicate=0.05), relays=4)
    random, attempts = bed.sim.random, []
    nodes = [bed.user, *(machine.node for machine in bed.machines)]
    for _ in range(1500):
        now, draw = bed.sim.now, random.random()
        if draw < 0.2 or not attempts:
            path = random.choices(range(4), k=random.randint(1, 3))
            attempts.append(bed.begin(random.choice([ECHO, ONCE, REFUSE, MEET + b"c", b""]), path))
        elif draw < 0.5:
            random.choice(attempts[-20:]).circuit.send(random.choice([0, 1, 2, SAY]), b"", now)
        elif draw < 0.55:
            random.choice(attempts[-20:]).circuit.close(now)
        elif links := links_of(random.choice(nodes)):
            link = random.choice(links)
            circuit_id = random.choice([0, 1, *list(link.circuits)[-3:]])
            body = bytes([random.randrange(4)]) + random.randbytes(random.choice([0, 1160]))
            if draw > 0.995:
                link.close(now)
            else:
                link.send(random.choice(KINDS), circuit_id, body, now)
        bed.sim.run(0.02)
    assert sum(bool(attempt.cells) for attempt in attempts) > 5
    for attempt in attempts:
        attempt.circuit.close(bed.sim.now)
    bed.sim.run(CIRCUIT_IDLE_TIMEOUT_S + 5)
    assert bed.held == [0] * 4
    assert not bed.user.circuits.circuits_per_relay
    assert not any(link.circuits for node in nodes for link in links_of(node))
