"""A seeder's part, as an onion service's in Tor: announcing descriptors, and answering introductions."""

from lanternfish.rendezvous.service.announcer import Announcer, PublishedDescriptor
from lanternfish.rendezvous.service.listener import Listener, Offer, seeder_keys_of

__all__ = ["Announcer", "Listener", "Offer", "PublishedDescriptor", "seeder_keys_of"]
