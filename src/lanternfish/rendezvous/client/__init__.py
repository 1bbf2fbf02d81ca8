"""A downloader's part: looking up descriptors, building rendezvous circuits, and sending introductions."""

from lanternfish.rendezvous.client.circuit_pool import CircuitPool
from lanternfish.rendezvous.client.introducer import Introducers
from lanternfish.rendezvous.client.lookup import Finder, Lookup
from lanternfish.rendezvous.client.preemptive_circuits import PreemptiveCircuits
from lanternfish.rendezvous.client.rendezvous_circuit import RendezvousCircuit
from lanternfish.rendezvous.client.survey import Survey

__all__ = [
    "CircuitPool",
    "Finder",
    "Introducers",
    "Lookup",
    "PreemptiveCircuits",
    "RendezvousCircuit",
    "Survey",
]
