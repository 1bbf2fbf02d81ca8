"""The end of a circuit that we began on a link, as a user or as a relay that extends."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from lanternfish.link import Kind, Link

CIRCUIT_ID_BITS = 24

# A node usually answers a stray cell with DESTROY. But a last hop could time that answer, and so measure the
# link between a middle and a guard alone, or a lane without its secret delay. So guards and seeders mark
# their circuits as *silent* with an odd id, never answer strays for those, and make up for it with copies.
SILENT_CIRCUIT_ID_FLAG = 1
SILENT_CIRCUIT_DESTROY_COPIES = 3


def destroy_copies(circuit_id: int) -> int:
    """How many times the node that began this circuit on a link sends its DESTROY."""
    return SILENT_CIRCUIT_DESTROY_COPIES if circuit_id & SILENT_CIRCUIT_ID_FLAG else 1


@dataclass(frozen=True, slots=True)
class OutboundCircuit:
    """The callbacks that a link uses for one circuit."""

    on_cell: Callable[[Kind, bytes, float], None]
    on_link_lost: Callable[[float], None]

    def attach(self, link: Link, random: Random, *, silent: bool = False) -> int:
        """Adds the circuit to a link, and returns its id.

        Ids are random, so a late cell of a closed circuit rarely meets a new one.
        """
        circuit_id = 0
        while not circuit_id or circuit_id in link.circuits:
            circuit_id = (
                random.getrandbits(CIRCUIT_ID_BITS) & ~SILENT_CIRCUIT_ID_FLAG
                | SILENT_CIRCUIT_ID_FLAG * silent
            )
        link.circuits[circuit_id] = self
        return circuit_id
