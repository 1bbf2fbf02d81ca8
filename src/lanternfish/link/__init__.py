"""Encrypted links between neighbouring nodes, and the one uplink that all of a node's links share.

A link neither reorders nor retransmits cells, so loss on one circuit never delays another circuit. This
package knows circuits only by their ids.

Its parts are `encrypted` links, the `scheduling` of cells and the measuring of `lines`. Each imports only
from those after it.
"""

from lanternfish.link.cell import CELL_WIRE_BYTES, DATA_CELL_KIND, MAX_MESSAGE_BYTES, CellKind
from lanternfish.link.encrypted.link import CircuitEndpoint, Link
from lanternfish.link.encrypted.links import Links
from lanternfish.link.scheduling.uplink import FlowQueue, Uplink
from lanternfish.link.sources import AllowancePerSource, SharedRation, Source, household_of, subnet_of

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
