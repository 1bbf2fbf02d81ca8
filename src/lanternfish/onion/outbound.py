"""A circuit's registration on a link, at the user or relay that sent the CREATE on that link."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from lanternfish.link import CellKind, Link

CIRCUIT_ID_BITS = 24

# A node normally answers a cell for an unknown circuit with DESTROY. A hostile last hop could time that
# answer, and so measure the link between a guard and a middle, or a round trip without its secret delay.
# Guards, and users that add a secret delay, therefore mark their circuits as silent by giving them odd ids.
# Stray cells for a silent circuit get no answer, so its DESTROY is sent several times in case of loss.
NO_DESTROY_REPLY_ID_BIT = 1
SILENT_CIRCUIT_DESTROY_COPIES = 3


def destroy_cell_copy_count(circuit_id: int) -> int:
    """Returns how many copies of DESTROY are sent by the node that created this circuit on a link."""
    return SILENT_CIRCUIT_DESTROY_COPIES if circuit_id & NO_DESTROY_REPLY_ID_BIT else 1


@dataclass(frozen=True, slots=True)
class OutboundCircuit:
    """The callbacks through which a link delivers one circuit's cells, and reports its own failure."""

    on_cell: Callable[[CellKind, bytes, float], None]
    on_link_lost: Callable[[float], None]

    def attach_to_link(self, link: Link, random: Random, *, silent: bool = False) -> int:
        """Registers the circuit on a link, and returns the circuit id that it was given.

        Ids are random, so a late cell from a closed circuit is unlikely to match a new circuit.
        """
        circuit_id = 0
        while not circuit_id or circuit_id in link.circuits:
            circuit_id = (
                random.getrandbits(CIRCUIT_ID_BITS) & ~NO_DESTROY_REPLY_ID_BIT
                | NO_DESTROY_REPLY_ID_BIT * silent
            )
        link.circuits[circuit_id] = self
        return circuit_id
