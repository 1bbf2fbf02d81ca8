"""Downloading and seeding: pieces, peers, and the channels between them.

A block's way from disk to disk: `stock` reads it, `outlet` cuts it into chunks, `worktable` puts them
together again, `fetch` has it checked, and `keeper` commits it.
"""

from lanternfish.swarm.download import Download, store_queue
from lanternfish.swarm.errand import DiskErrand
from lanternfish.swarm.fleet import Customer, Fleet
from lanternfish.swarm.ping import Pinger
from lanternfish.swarm.reserve import Reserve
from lanternfish.swarm.seeding import Seeder, Seeding
from lanternfish.swarm.throttle import Throttle

__all__ = [
    "Customer",
    "DiskErrand",
    "Download",
    "Fleet",
    "Pinger",
    "Reserve",
    "Seeder",
    "Seeding",
    "Throttle",
    "store_queue",
]
