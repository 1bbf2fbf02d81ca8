"""A busy relay keeps one copy of a handshake cell in its queue, however often the originator repeats it."""

from lab import MBIT
from lab.rigs.onion import CircuitTestbed
from lanternfish.link import CellKind


def test_repeated_creates_do_not_pile_up_answers_in_a_full_uplink():
    bed = CircuitTestbed(relays=1, upload=MBIT)
    bed.build(path=(0,))
    [hop] = bed.machines[0].node.circuit_table._admission.hops
    for _ in range(8):
        hop.on_cell(CellKind.CREATE, b"", bed.sim.now)
    assert hop._flow_queue.queued_cell_count == 1
