"""Assembles the components of a directory authority, and handles changes to the set of authorities.

To replace an authority, the operators restart the other authorities with a new network file. Each authority
remembers the network file that it first ran with, so that it can still verify its old consensuses, and votes
for the new file until a majority has done so. The new authority starts from the set that the file replaces,
so it needs nobody's cooperation to verify the handover. One that has lost its disk does not, because a
retired key would then count again.
"""

from typing import Any

from lanternfish.directory.authority.bans import BanRegister
from lanternfish.directory.authority.catching_up import CatchUp
from lanternfish.directory.authority.colleagues import SilentColleagues
from lanternfish.directory.authority.gossip import Gossip
from lanternfish.directory.authority.reachability import ReachabilityTester
from lanternfish.directory.authority.voting import Voting
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.sources import AddressAndKey
from lanternfish.directory.consensus import Consensus
from lanternfish.directory.keys import SAVED_SINCE_KEYGEN_KEY, AuthoritySecret
from lanternfish.directory.network import AuthorityInfo, Network, can_succeed
from lanternfish.directory.relay.cache import DirectoryCache
from lanternfish.directory.versions import UpgradeAdvice
from lanternfish.host import SAVED_CONSENSUS_KEY, Host
from lanternfish.link import Links
from lanternfish.wire import Address, Malformed, Reader

SAVED_FIRST_NETWORK_KEY = "first-network"

UNNAMED_REPLACEMENT_MESSAGE = (
    "This directory's network file says that the network is new, but it changes the directories of one that"
    " has lists. A dishonest directory could use that to mislead the new one. Make the file again with"
    " `network create --replaces`, and start the new directory with that."
)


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
        self._host = host
        self._configured_network = network
        self._reported_refusal: str | None = None
        self._key = secret.public
        self._is_home_new = bool(host.load_saved_value(SAVED_SINCE_KEYGEN_KEY))
        self.directory_client = DirectoryClient(
            host, links, self._load_first_network(host), now, caches=None, authorities=self._other_authorities
        )
        self.cache = DirectoryCache(host, links, self.directory_client, sheds_load=True)
        self.reachability = ReachabilityTester(host, links, self.directory_client, secret, bandwidth, now)
        self.gossip = Gossip(host, links, self.directory_client, secret, self._locate, now)
        self.bans = BanRegister(host, self.gossip, self.directory_client, secret)
        self.reachability.is_banned = self.bans.is_banned
        self._silent = SilentColleagues(host, self.gossip, self.directory_client, self._key, now)
        catch_up = CatchUp(
            host,
            links,
            self.directory_client,
            now,
            colleagues=self._other_authorities,
            relays=self.reachability.reachable_relays,
            first_knock_at=lambda: self.reachability.first_knock_at,
            is_home_new=self._is_home_new,
            is_network_new=network.earlier == (),
        )
        self.reachability.promptly_answered_at = lambda: catch_up.promptly_answered_at
        self.voting = Voting(
            host,
            self.gossip,
            self.directory_client,
            secret,
            now,
            catch_up=catch_up,
            opinion=self.reachability.proposed_relay_records,
            extensions=self.reachability.sides.proposed_tables,
            successor=self._successor,
            advice=advice,
        )
        self.gossip.on_heard = self.reachability.note_inbound_traffic
        self.directory_client.on_consensus.append(lambda consensus, now: self._report_refusal())
        self._report_refusal()
        self.directory_client.on_unusable_document.append(self._start_from_own_set)
        if network.earlier == () and self._successor():
            host.report("warning", message=UNNAMED_REPLACEMENT_MESSAGE)

    def status(self, now: float) -> dict[str, Any]:
        client = self.directory_client
        in_office = client.current is not None and client.network.authority_index(self._key) is not None
        own = self.reachability.status(now) | self.voting.status(now)
        others = {ban for one in self.bans.by_authority().values() for ban in one.bans}
        own["bans_to_consider"] = len(others) - sum(map(self.bans.own.includes, others))
        return (
            client.status(now) | own | {"in_office": in_office, "silent_directories": self._silent.addresses}
        )

    def _load_first_network(self, host: Host) -> Network:
        reader = Reader(host.load_saved_value(SAVED_FIRST_NETWORK_KEY) or b"")
        try:
            first = Network.read(reader)
        except Malformed:
            first = self._configured_network
        # An authority that holds a list never leaves that network, unless it was only a rehearsal.
        if (
            not host.load_saved_value(SAVED_CONSENSUS_KEY)
            or first.testing != self._configured_network.testing
        ):
            earlier = self._configured_network.earlier
            first = earlier[0] if earlier and self._is_home_new else self._configured_network
        host.save_value(SAVED_FIRST_NETWORK_KEY, first.encode())
        return first

    def _start_from_own_set(self, document: bytes) -> None:
        """Takes a first consensus from the file's own set too, in case it names the wrong earlier one."""
        if not self.directory_client.consensus.serial:
            consensus = Consensus.empty(self._configured_network).parse_and_verify_next(document)
            self._host.save_value(SAVED_FIRST_NETWORK_KEY, self._configured_network.encode())
            self.directory_client.adopt_consensus(consensus, self._host.now)

    def _successor(self) -> Network | None:
        is_current = self._configured_network == self.directory_client.network
        return None if is_current or self._refusal() else self._configured_network

    def _refusal(self) -> str | None:
        """Returns why the authority cannot vote for the set in its network file, or None if it can."""
        consensus = self.directory_client.consensus
        if self._configured_network == consensus.next_signers:
            return None
        if any(signed.header.network == self._configured_network for signed in consensus.handovers):
            return (
                "This directory's network file names an earlier set of directories. A replacement is never"
                " undone, so the directory goes on with the current set. To bring a directory back, give it a"
                " new key or port, and make a new file."
            )
        if not can_succeed(self._configured_network, consensus.next_signers):
            return (
                "This directory's network file changes too many directories at once, so the directory goes on"
                " with the current set. Change one at a time. To found another network, use a new home and a"
                " new key."
            )
        return None

    def _report_refusal(self) -> None:
        if (refusal := self._refusal()) and refusal != self._reported_refusal:
            self._host.report("warning", message=refusal)
        self._reported_refusal = refusal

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
