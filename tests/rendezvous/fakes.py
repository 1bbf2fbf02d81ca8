"""Fills a topic on a simulated network, without the cost of announcing."""

from lab.rigs.rendezvous import ring_of, topic_of
from lab.world import World
from lanternfish.rendezvous.messages import Announcement
from lanternfish.rendezvous.proof_of_work import ProofOfWork
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE


def announce_fakes(world: World, stores: dict, count: int, lifetime_s: int) -> None:
    """Stores fakes without bids at every replica, as if a stranger with the link had announced them."""
    for relay in ring_of(world):
        for _ in range(count):
            claim, sealed = world.sim.random.randbytes(16), bytes(ENCRYPTED_DESCRIPTOR_SIZE)
            fake = Announcement(topic_of(world).position, claim, lifetime_s, ProofOfWork(), sealed, False)
            stores[relay.host]._store(fake, 0, world.sim.now)
