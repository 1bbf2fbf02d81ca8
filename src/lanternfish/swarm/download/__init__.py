"""Downloading: chooses which peers to connect to, which pieces to request, and on which connection.

`scheduler` requests chunks, `request_table` reassembles them into pieces, `fetch` has each piece verified,
and `piece_writer` commits it to disk.
"""

from lanternfish.swarm.disk_queue import disk_job_queue_name, wait_for_disk_jobs
from lanternfish.swarm.download.availability_check import check_availability
from lanternfish.swarm.download.connection_pool import ConnectionPool, ConnectionPoolOwner
from lanternfish.swarm.download.download import Download
from lanternfish.swarm.download.idle_pools import IdleConnectionPools
from lanternfish.swarm.download.on_demand import OnDemandFetcher
from lanternfish.swarm.download.ping import Pinger
from lanternfish.swarm.download.publisher_line import PublisherLine
from lanternfish.swarm.download.throttle import DownloadRateLimiter
from lanternfish.swarm.download.viewed_pieces import ViewedPieces

__all__ = [
    "ConnectionPool",
    "ConnectionPoolOwner",
    "Download",
    "DownloadRateLimiter",
    "IdleConnectionPools",
    "OnDemandFetcher",
    "Pinger",
    "PublisherLine",
    "ViewedPieces",
    "check_availability",
    "disk_job_queue_name",
    "wait_for_disk_jobs",
]
