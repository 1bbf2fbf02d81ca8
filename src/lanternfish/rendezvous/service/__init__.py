"""The seeder's side of rendezvous, which announces descriptors and answers introductions.

This is the counterpart of an onion service in Tor.
"""

from lanternfish.rendezvous.service.announcer import Announcer, PublishedDescriptor
from lanternfish.rendezvous.service.listener import OfferedCollection, SeederListener, seeder_keys_of

__all__ = ["Announcer", "OfferedCollection", "PublishedDescriptor", "SeederListener", "seeder_keys_of"]
