"""The end of a circuit that we began on a link, as a user or as a relay that extends."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from lanternfish.link import Kind, Link

ID_BITS = 24


@dataclass(frozen=True, slots=True)
class OutboundCircuit:
    on_cell: Callable[[Kind, bytes, float], None]
    on_link_lost: Callable[[float], None]

    def attach(self, link: Link, random: Random) -> int:
        """Adds the circuit to a link, and returns its id.

        Ids are random, so a late cell of a closed circuit rarely meets a new one.
        """
        while (circuit_id := random.getrandbits(ID_BITS)) in link.circuits or not circuit_id:
            pass
        link.circuits[circuit_id] = self
        return circuit_id
