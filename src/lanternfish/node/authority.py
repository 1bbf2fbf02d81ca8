"""Assembles a directory authority from its components. An authority does not relay circuits."""

from typing import Any

from lanternfish.crypto import PrivateKey
from lanternfish.directory import AuthoritySecret, Network
from lanternfish.directory.authority import Authority
from lanternfish.directory.authority.census import save_releases, take_census
from lanternfish.directory.versions import NO_UPGRADE_ADVICE, UpgradeAdvice
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.scanner import RelayThroughputScanner
from lanternfish.wire import Address

DEFAULT_BANDWIDTH_BYTES_PER_S = 100e6 / 8


class AuthorityNode:
    """A complete directory authority, with its links, its voting and its bandwidth scanner."""

    def __init__(
        self,
        host: Host,
        network: Network,
        secret: bytes,
        now: float,
        bandwidth: float = DEFAULT_BANDWIDTH_BYTES_PER_S,
        advice: UpgradeAdvice = NO_UPGRADE_ADVICE,
    ) -> None:
        """`bandwidth` is this machine's speed in its slower direction, in bytes per second."""
        self.host = host
        host.is_reachable = True
        keys = AuthoritySecret(secret)
        self.links = Links(
            host, identity=PrivateKey(keys.link_secret), ceiling=bandwidth, testing=network.testing
        )
        self.links.is_relay = self._is_listed
        self.links.trusts_dialled = lambda address: False  # It probes everybody who applies to be listed.
        self.authority = Authority(host, self.links, network, keys, bandwidth, now, advice)
        directory_client = self.authority.directory_client
        history = self.authority.reachability.history
        self.links.is_outbound_relay = directory_client.lists_key
        self.links.main_address_of = directory_client.main_address_of
        self.scanner = RelayThroughputScanner(host, self.links, directory_client, history, bandwidth, now)
        directory_client.listeners.append(lambda now: save_releases(host, self._take_census()))
        host.report("ready")

    def receive(self, datagram: bytes, source: Address, now: float) -> None:
        if not self.authority.reachability.calls.receive(datagram, now):
            self.links.receive(datagram, source, now)

    def status(self, now: float) -> dict[str, Any]:
        return {
            "role": "directory",
            **self.authority.status(now),
            "census": self._take_census(),
            "links": self.links.status(now),
            "drops": dict(self.host.drops),
        }

    def _take_census(self) -> dict[str, Any]:
        particulars_of = self.authority.reachability.particulars_of
        return take_census(self.authority.directory_client.current, lambda one: particulars_of(one).release)

    def _is_listed(self, address: Address) -> bool:
        directory_client = self.authority.directory_client
        colleague = any(address == member.address for member in directory_client.network.authorities)
        return colleague or directory_client.lists_address(address)
