"""A directory, put together from its parts. It carries no circuits."""

from typing import Any

from lanternfish.crypto import PrivateKey
from lanternfish.directory import DirectorySecret, Network
from lanternfish.directory.authority import Office
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.wire import Address

USUAL_BANDWIDTH = 100e6 / 8
# Whoever gets a link asks for more. With a longer queue answers come late, and are all asked for again.
LONGEST_BACKLOG = 0.25


class DirectoryNode:
    def __init__(
        self, host: Host, network: Network, secret: bytes, now: float, bandwidth: float = USUAL_BANDWIDTH
    ) -> None:
        """`bandwidth` is that of this machine's link, in the slower direction."""
        self.host = host
        keys = DirectorySecret(secret)
        self.links = Links(
            host,
            identity=PrivateKey(keys.link_secret),
            ceiling=bandwidth,
            testing=network.testing,
            longest_backlog=LONGEST_BACKLOG,
        )
        self.links.is_relay = self._is_listed
        self.office = Office(host, self.links, network, keys, bandwidth, now)
        host.report("ready")

    def receive(self, datagram: bytes, source: Address, now: float) -> None:
        self.links.receive(datagram, source, now)

    def status(self, now: float) -> dict[str, Any]:
        return {
            "role": "directory",
            **self.office.status(now),
            "links": self.links.status(now),
            "drops": dict(self.host.drops),
        }

    def _is_listed(self, address: Address) -> bool:
        follower = self.office.follower
        colleague = any(address == member.address for member in follower.network.directories)
        return colleague or (follower.current is not None and follower.current.has_address(address))
