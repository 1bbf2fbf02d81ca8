"""Circuits as their users see them, and the formats that users and relays share.

A circuit is built in one pass and then carries cells under one authenticated layer for each hop. Nothing
here repairs loss, except that the originator repeats its own CREATE and its own pings.
"""

from lanternfish.onion.circuit import Circuit, CloseReason
from lanternfish.onion.circuit_end import CircuitEnd, Service
from lanternfish.onion.circuits import CircuitManager
from lanternfish.onion.handshake import MAX_REPLY_BYTES, MAX_REQUEST_BYTES
from lanternfish.onion.layers import CARRY
from lanternfish.onion.seed_guards import SeedGuards

__all__ = [
    "CARRY",
    "MAX_REPLY_BYTES",
    "MAX_REQUEST_BYTES",
    "Circuit",
    "CircuitEnd",
    "CircuitManager",
    "CloseReason",
    "SeedGuards",
    "Service",
]
