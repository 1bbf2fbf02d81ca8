"""Encrypted links between neighbouring nodes, and the one uplink that all of a node's links share.

A link neither reorders nor retransmits cells, so loss on one circuit never delays another circuit. This
package knows circuits only by their ids.
"""

from lanternfish.link.cell import CELL_WIRE_BYTES, DATA_CELL_KIND, MAX_MESSAGE_BYTES, CellKind
from lanternfish.link.link import CircuitEndpoint, Link
from lanternfish.link.links import Links
from lanternfish.link.sources import AllowancePerSource, SharedRation, Source, household_of, subnet_of
from lanternfish.link.uplink import FlowQueue, Uplink

__all__ = [
    "CELL_WIRE_BYTES",
    "DATA_CELL_KIND",
    "MAX_MESSAGE_BYTES",
    "AllowancePerSource",
    "CellKind",
    "CircuitEndpoint",
    "FlowQueue",
    "Link",
    "Links",
    "SharedRation",
    "Source",
    "Uplink",
    "household_of",
    "subnet_of",
]
