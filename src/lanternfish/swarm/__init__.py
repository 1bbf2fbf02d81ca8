"""Downloading and seeding: pieces, peers, and the connections between them.

A parcel is a piece together with the hashes that prove it, and a chunk is the part of a parcel that fits in
one cell. `upload` reads parcels and splits them into chunks. `download` requests chunks, reassembles them,
and verifies and stores each piece. The modules at this level are shared by both.
"""

from lanternfish.swarm.disk_queue import DiskQueue

__all__ = ["DiskQueue"]
