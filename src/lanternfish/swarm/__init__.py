"""Downloading and seeding: pieces, peers, and the connections between them.

`upload` reads pieces and cuts them into chunks. `download` asks for chunks, puts them together again, and
verifies and commits each piece. The modules here are what both share.
"""

from lanternfish.swarm.disk_queue import DiskQueue

__all__ = ["DiskQueue"]
