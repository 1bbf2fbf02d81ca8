"""The notes in a circuit's layers: its deference on the way out, and its hops' loads on the way back."""

import pytest

from lab.rigs.onion import SAY, CircuitTestbed
from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.onion.layers import (
    CELLS_BEFORE_DEFERENCE,
    CELLS_PER_LOAD_REPORT,
    MAX_DEFERENCE,
)


def weights(bed: CircuitTestbed) -> set[float]:
    """Returns the weights of all the relays' flow queues, in both directions."""
    hops = [hop for machine in bed.machines for hop in machine.node.circuit_table._admission.hops]
    queues = [getattr(hop, name, None) for hop in hops for name in ("_flow_queue", "_next_flow_queue")]
    return {queue.weight for queue in queues if queue}


def echo(bed: CircuitTestbed, attempt, cells: int) -> None:
    for _ in range(cells):
        attempt.circuit.send(SAY, b"", bed.sim.now)
        bed.sim.run(0.01)
    bed.sim.run(0.7)


@pytest.fixture
def bed() -> CircuitTestbed:
    return CircuitTestbed()


def test_deference_is_heeded_only_while_a_circuit_keeps_busy_and_ends_at_once(bed):
    attempt = bed.build()
    attempt.circuit.defer(15)
    echo(bed, attempt, CELLS_BEFORE_DEFERENCE // 2)
    assert weights(bed) == {1}
    echo(bed, attempt, 200)
    assert weights(bed) == {1 / 4}
    bed.sim.run(2)
    echo(bed, attempt, 1)
    assert weights(bed) == {1}
    echo(bed, attempt, 200)
    attempt.circuit.defer(0)
    echo(bed, attempt, 1)
    assert weights(bed) == {1}


def test_a_full_relay_divides_its_uplink_by_deference():
    bed = CircuitTestbed(relays=1, upload=200 * CELL_WIRE_BYTES)
    attempts = [bed.build(path=(0,), user=bed.add_user(name)) for name in ("heavy", "light")]
    for attempt, deference in zip(attempts, (0, MAX_DEFERENCE), strict=True):
        attempt.circuit.defer(deference)
        echo(bed, attempt, 1)
    (relay,) = bed.machines
    ends = [hop.end for hop in relay.node.circuit_table._admission.hops]

    def flood(now: float) -> None:
        for end in ends:
            end.send(SAY, b"", now)
        timer.set(now + 0.005)

    timer = relay.host.timer(flood, bed.sim.now)
    bed.sim.run(4)
    before = [len(attempt.cells) for attempt in attempts]
    bed.sim.run(4)
    heavy, light = (len(attempt.cells) - then for attempt, then in zip(attempts, before, strict=True))
    assert heavy / light == pytest.approx(4, rel=0.05)


def test_a_circuit_hears_of_a_new_load_only_after_many_more_cells_than_a_create_costs(bed):
    attempt = bed.build()
    for machine, load in zip(bed.machines, (3, 5, 9), strict=True):
        machine.node.circuit_table.load.load_class = lambda now, load=load: load
    echo(bed, attempt, CELLS_PER_LOAD_REPORT // 2 - 1)
    assert attempt.circuit.loads_beyond_guard == [0, 0]
    echo(bed, attempt, 1)
    assert attempt.circuit.loads_beyond_guard == [5, 9]
