"""How a downloader finds seeders and opens a connection to one, with neither learning the other's address.

service   a seeder holds circuits open to introduction points, and announces a descriptor that names them
client    a downloader looks descriptors up, waits at a rendezvous point, and sends an introduction
relay     relays store descriptors, pass introductions on, and join the two circuits

The modules here are the formats that all three share.
"""

from lanternfish.rendezvous.connection import Connection
from lanternfish.rendezvous.descriptors import DESCRIPTOR_SIZE, SeederDescriptor
from lanternfish.rendezvous.introduction import MAX_GREETING_BYTES, MAX_HELLO_BYTES

__all__ = ["DESCRIPTOR_SIZE", "MAX_GREETING_BYTES", "MAX_HELLO_BYTES", "Connection", "SeederDescriptor"]
