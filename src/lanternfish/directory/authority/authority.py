"""Assembles the components of a directory authority, and handles changes to the set of authorities.

To replace an authority, the operators restart the other authorities with a new network file. Each authority
remembers the network file that it first ran with, so that it can still verify its old consensuses, and votes
for the new file until a majority has done so.
"""

from typing import Any

from lanternfish.directory.authority.gossip import Gossip
from lanternfish.directory.authority.reachability import ReachabilityTester
from lanternfish.directory.authority.voting import Voting
from lanternfish.directory.client.client import AddressAndKey, DirectoryClient
from lanternfish.directory.keys import AuthoritySecret
from lanternfish.directory.network import AuthorityInfo, Network
from lanternfish.directory.relay.cache import DirectoryCache
from lanternfish.directory.versions import UpgradeAdvice
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.wire import Address, Malformed, Reader

SAVED_NETWORKS_KEY = "first-network"


class Authority:
    """One directory authority, which probes relays, votes on the consensus, and serves the consensus."""

    def __init__(
        self,
        host: Host,
        links: Links,
        network: Network,
        secret: AuthoritySecret,
        bandwidth: float,
        now: float,
        advice: UpgradeAdvice,
    ) -> None:
        self._configured_network = network
        self._key = secret.public
        self.directory_client = DirectoryClient(
            host, links, self._load_first_network(host), now, caches=None, authorities=self._other_authorities
        )
        self.cache = DirectoryCache(host, links, self.directory_client, sheds_load=True)
        self.reachability = ReachabilityTester(host, links, self.directory_client, secret, bandwidth, now)
        self.gossip = Gossip(host, links, self.directory_client, secret, self._locate)
        self.voting = Voting(
            host,
            self.gossip,
            self.directory_client,
            secret,
            now,
            opinion=self.reachability.proposed_relay_records,
            successor=self._successor,
            advice=advice,
        )
        self.gossip.on_heard = self.reachability.note_inbound_traffic

    def status(self, now: float) -> dict[str, Any]:
        return self.directory_client.status(now) | self.reachability.status(now) | self.voting.status(now)

    def _load_first_network(self, host: Host) -> Network:
        reader = Reader(host.load_saved_value(SAVED_NETWORKS_KEY) or b"")
        try:
            first, latest = Network.read(reader), Network.read(reader)
        except Malformed:
            first = latest = self._configured_network
        if not _can_succeed(self._configured_network, latest):
            # The configured network file describes an unrelated network, not a successor.
            first = self._configured_network
        host.save_value(SAVED_NETWORKS_KEY, first.encode() + self._configured_network.encode())
        return first

    def _successor(self) -> Network | None:
        consensus = self.directory_client.consensus
        # An out-of-date network file must not make this authority vote for the previous set of authorities.
        past = [signed.header.network for signed in consensus.handovers]
        if self._configured_network == consensus.next_signers or self._configured_network in past:
            return None
        return (
            self._configured_network
            if _can_succeed(self._configured_network, consensus.next_signers)
            else None
        )

    def _other_authorities(self) -> list[AddressAndKey]:
        members = self.directory_client.network.authorities
        return [(self._locate(member), member.key.link) for member in members if member.key != self._key]

    def _locate(self, member: AuthorityInfo) -> Address:
        """Returns an authority's address.

        If the network file gives a new address, that address is used even before the authorities have voted
        for it.
        """
        seat = self._configured_network.authority_index(member.key) if self._successor() else None
        return member.address if seat is None else self._configured_network.authorities[seat].address


def _can_succeed(new: Network, old: Network) -> bool:
    """Whether enough authorities remain to be a majority of both the old and the new network.

    That is required because new authorities do not have the old consensuses.
    """
    staying = sum(old.authority_index(member.key) is not None for member in new.authorities)
    return new.testing == old.testing and staying >= max(new.majority_size, old.majority_size)
