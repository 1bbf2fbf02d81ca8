"""The downloader's side of rendezvous: descriptor lookups, rendezvous circuits and introductions."""

from lanternfish.rendezvous.client.circuit_pool import CircuitPool
from lanternfish.rendezvous.client.introducer import IntroductionBatcher
from lanternfish.rendezvous.client.lookup import DescriptorLookup
from lanternfish.rendezvous.client.preemptive_circuits import PreemptiveCircuits
from lanternfish.rendezvous.client.quorum_lookup import Ending, QuorumLookup
from lanternfish.rendezvous.client.rendezvous_circuit import RendezvousCircuit
from lanternfish.rendezvous.client.seeder_lookup import SeederLookup
from lanternfish.rendezvous.client.tally_query import SwarmSizeQuery

__all__ = [
    "CircuitPool",
    "DescriptorLookup",
    "Ending",
    "IntroductionBatcher",
    "PreemptiveCircuits",
    "QuorumLookup",
    "RendezvousCircuit",
    "SeederLookup",
    "SwarmSizeQuery",
]
