"""Downloading: which peers, which pieces, and on which connection.

`scheduler` asks for chunks, `request_table` puts them together, `fetch` has the piece verified, and
`piece_writer` commits it.
"""

from lanternfish.swarm.download.connection_pool import ConnectionPool, PoolOwner
from lanternfish.swarm.download.download import Download, store_queue
from lanternfish.swarm.download.idle_pools import IdlePools
from lanternfish.swarm.download.on_demand import OnDemand
from lanternfish.swarm.download.ping import Pinger
from lanternfish.swarm.download.throttle import Throttle
from lanternfish.swarm.download.witness import Witness

__all__ = [
    "ConnectionPool",
    "Download",
    "IdlePools",
    "OnDemand",
    "Pinger",
    "PoolOwner",
    "Throttle",
    "Witness",
    "store_queue",
]
