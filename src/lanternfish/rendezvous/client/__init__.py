"""A downloader's part: looking up descriptors, building rendezvous circuits, and sending introductions."""

from lanternfish.rendezvous.client.circuit_pool import Spares
from lanternfish.rendezvous.client.lookup import Finder, Lookup
from lanternfish.rendezvous.client.preemptive_circuits import Reserve
from lanternfish.rendezvous.client.rendezvous_circuit import Meeting

__all__ = ["Finder", "Lookup", "Meeting", "Reserve", "Spares"]
