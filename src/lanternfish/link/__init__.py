"""Encrypted links between neighbours, and the one uplink that they all share.

A link neither reorders nor retransmits, so one circuit's loss is never another's delay. This package knows
circuits only by their numbers.
"""

from lanternfish.link.cell import DATA, MAX_MESSAGE, WIRE_BYTES, Kind
from lanternfish.link.link import CircuitEndpoint, Link
from lanternfish.link.links import Links
from lanternfish.link.uplink import FlowQueue, Uplink

__all__ = [
    "DATA",
    "MAX_MESSAGE",
    "WIRE_BYTES",
    "CircuitEndpoint",
    "FlowQueue",
    "Kind",
    "Link",
    "Links",
    "Uplink",
]
