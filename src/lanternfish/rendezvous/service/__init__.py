"""The seeder's side of rendezvous, which announces descriptors and answers introductions.

This is the counterpart of an onion service in Tor.
"""

from lanternfish.rendezvous.service.announcer import Announcer, PublishedDescriptor, SharedRecord
from lanternfish.rendezvous.service.listener import (
    OfferedCollection,
    SeederListener,
    is_own_descriptor,
)
from lanternfish.rendezvous.service.listing import MIRRORED, UNLISTED, Listing

__all__ = [
    "MIRRORED",
    "UNLISTED",
    "Announcer",
    "Listing",
    "OfferedCollection",
    "PublishedDescriptor",
    "SeederListener",
    "SharedRecord",
    "is_own_descriptor",
]
