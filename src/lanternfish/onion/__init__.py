"""Onion circuits as their originator sees them, and the cell formats that originators and relays share.

A circuit is built in a single round trip, and then carries cells under one layer of authenticated encryption
for each hop. This package does not retransmit lost cells, except for the originator's own CREATE and pings.
"""

from lanternfish.onion.circuit import Circuit, CloseReason
from lanternfish.onion.circuit_end import CircuitEnd, LastHopService
from lanternfish.onion.circuits import CircuitManager
from lanternfish.onion.handshake import MAX_SERVICE_REPLY_BYTES, MAX_SERVICE_REQUEST_BYTES
from lanternfish.onion.layers import END_TO_END_DATA_COMMAND
from lanternfish.onion.seed_guards import SeedGuards

__all__ = [
    "END_TO_END_DATA_COMMAND",
    "MAX_SERVICE_REPLY_BYTES",
    "MAX_SERVICE_REQUEST_BYTES",
    "Circuit",
    "CircuitEnd",
    "CircuitManager",
    "CloseReason",
    "LastHopService",
    "SeedGuards",
]
