"""How a downloader finds seeders and connects to one, without either learning the other's address.

The design follows Tor's onion services, and has three subpackages:

    service   A seeder keeps circuits open to introduction points, and publishes a descriptor listing them.
    client    A downloader fetches descriptors, waits at a rendezvous point, and sends an introduction.
    relay     Relays store descriptors, forward introductions, and join the two users' circuits.

The modules at this level define the formats that all three share.
"""

from lanternfish.rendezvous.connection import Connection
from lanternfish.rendezvous.descriptors import DESCRIPTOR_SIZE, SeederDescriptor
from lanternfish.rendezvous.introduction import MAX_GREETING_BYTES, MAX_HELLO_BYTES

__all__ = ["DESCRIPTOR_SIZE", "MAX_GREETING_BYTES", "MAX_HELLO_BYTES", "Connection", "SeederDescriptor"]
