"""Keeps the newest consensus that a majority of the authorities signed, and never accepts an older one.

A newer consensus replaces the list in use only once it is on the disk, so no crash brings back an older one.

The local clock may be wrong by hours without affecting any of this.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import Any

from lanternfish.directory.client.clock import NetworkClock
from lanternfish.directory.client.rounds import FetchRounds
from lanternfish.directory.client.seen_sides import SeenSides
from lanternfish.directory.client.sources import AddressAndKey
from lanternfish.directory.client.unsaved_lists import UnsavedLists
from lanternfish.directory.consensus import FURTHEST_SERIAL_EXTENSION_TYPE, Consensus, decode_relay_records
from lanternfish.directory.network import Network
from lanternfish.directory.periods import HOUR, timings_for_network
from lanternfish.directory.relays import Relay, RelayList, relay_id
from lanternfish.directory.versions import SUPPORTED_PROTOCOL_VERSIONS, UpgradeAdvice
from lanternfish.host import RESERVE_CONSENSUS_KEY, SAVED_CONSENSUS_KEY, Host
from lanternfish.link import Links
from lanternfish.wire import Address, Malformed

# A first consensus whose date is further than this from the local clock is not used until a majority of the
# authorities have answered with nothing newer.
STALE_CONSENSUS_AGE_S = 3 * HOUR


class DirectoryClient:
    """Verifies and stores the consensus that its `rounds` fetch, and notifies listeners when it changes."""

    def __init__(
        self,
        host: Host,
        links: Links,
        network: Network,
        now: float,
        *,
        caches: Callable[[float], list[Relay] | None] | None,
        authorities: Callable[[], list[AddressAndKey]] | None = None,
    ) -> None:
        """`caches` returns a user's guards, and is None for relays and authorities.

        A user who is idle returns None from `caches`, and then asks nobody unless it has no consensus.
        `authorities` overrides the authorities' addresses in the consensus.
        """
        self.current: RelayList | None = None  # The list in use, which follows `consensus` once it is saved.
        self.changed_at = now  # When the node started, or the relays of the list in use last changed.
        self.unsaved_lists = UnsavedLists(host, self._use)
        # Callbacks for when the set of relays or the order of the hash ring changes.
        self.listeners: list[Callable[[float], None]] = []
        self.consensus = Consensus.empty(network)
        # Callbacks for every new consensus, even if no relay changed.
        self.on_consensus: list[Callable[[Consensus, float], None]] = []
        # Callbacks for every list that is to come into use, before it has been saved.
        self.on_list_verified: list[Callable[[RelayList, float], None]] = []
        # Callbacks for every list that comes into use as `current`, even if no relay changed.
        self.on_list_in_use: list[Callable[[RelayList, float], None]] = []
        # Whether the sources have answered or timed out at least once since startup.
        self.caught_up = False
        # Callbacks for each document that cannot be verified. They may raise `Malformed`.
        self.on_unusable_document: list[Callable[[bytes], None]] = []
        self.periods = timings_for_network(network)
        self.clock = NetworkClock(host)
        self._host = host
        self._is_user = caches is not None
        self._relays: dict[bytes, Relay] = {}  # A cache of parsed relays, keyed by their encoded records.
        self._seen_sides = SeenSides(host, links, network.testing)
        self._is_authority = authorities is not None
        # The link keys of the sources that have shown, before any consensus was in use, that they have none
        # newer than ours.
        self._confirmed_by: set[bytes] = set()
        self.rounds = FetchRounds(host, links, self, now, caches, authorities)
        self.connectivity = self.rounds.connectivity
        self._restore(now)

    @property
    def network(self) -> Network:
        """The currently trusted authorities, which may have replaced those in the network file."""
        return self.consensus.next_signers

    @property
    def upgrade_advice(self) -> UpgradeAdvice:
        return self.consensus.header.advice

    @property
    def changeover_s(self) -> float:
        """How long nodes may go on using a list after others have the next."""
        return self.periods.changeover * self.periods.slowdown_factor(len(self.consensus.records))

    @property
    def is_offline(self) -> bool:
        return self.connectivity.is_offline

    @property
    def is_ipv4_silent(self) -> bool:
        return self.connectivity.is_ipv4_silent

    @property
    def wait_reason(self) -> str | None:
        return self.connectivity.wait_reason

    def next_request_in_s(self, now: float) -> int:
        return self.rounds.next_request_in_s(now)

    def lists_address(self, address: Address) -> bool:
        """Whether the current consensus lists a relay at the given address."""
        return self.current is not None and self.current.has_address(address)

    def lists_key(self, key: bytes) -> bool:
        """Whether the current consensus lists a relay with the given key."""
        return self.current is not None and self.current.get_reachable_or_outbound(relay_id(key)) is not None

    def main_address_of(self, name: Address | bytes) -> Address | bytes:
        """Returns the main address of the reachable relay with the given address or key, or else `name`."""
        if (listed := self.current) is None:
            return name
        relay = listed.get_reachable(relay_id(name)) if isinstance(name, bytes) else listed.at_address(name)
        return relay.address if relay else name

    def status(self, now: float) -> dict[str, Any]:
        if not self.current:
            return {"relays": 0, "waiting": self.wait_reason}
        return {
            "relays": len(self.current.relays),
            "outbound_relays": len(self.current.outbound),
            "serial": self.current.serial,
            "counter": self.current.counter,
            "age_s": round(self._host.unix_time(now) - self.current.serial),
            "upgrade": self.upgrade_advice.warning,
        }

    def note_caught_up(self) -> None:
        """Lets the node serve its consensus, as soon as the lists that it has fetched are in use."""
        self.unsaved_lists.follow_with(lambda: setattr(self, "caught_up", True))

    def receive_document(self, document: bytes, now: float) -> None:
        """Adopts the consensus in a document if it is newer. Raises `Malformed` if it cannot be verified."""
        try:
            consensus = self.consensus.parse_and_verify_next(document)
        except Malformed:
            for listener in self.on_unusable_document:
                listener(document)
            raise
        ours, theirs = self.consensus.header, consensus.header
        if (ours.serial, ours.network) == (theirs.serial, theirs.network) and ours != theirs:
            message = "two different relay lists were signed for one period: a directory is cheating"
            proof = [signed.encode().hex() for signed in (self.consensus.signed, consensus.signed)]
            self._host.report("equivocation", message=message, serial=consensus.serial, proof=proof)
        self.adopt_consensus(consensus, now)
        self.adopt_consensus(self.consensus.with_history_of(consensus), now)

    def note_confirmation(self, source_key: bytes, now: float) -> None:
        """Starts using a stale first consensus once a majority of the authorities have nothing newer."""
        if self.current is None:
            self._confirmed_by.add(source_key)
            members = self.network.authorities
            if sum(member.key.link in self._confirmed_by for member in members) >= self.network.majority_size:
                self._publish(now)

    def adopt_consensus(self, consensus: Consensus, now: float) -> None:
        """Adopts a consensus whose signatures have been verified, if it is newer than the current one."""
        adds_history = consensus.header == self.consensus.header and (
            not consensus.lacks_handovers
            and (self.consensus.lacks_handovers or len(consensus.handovers) > len(self.consensus.handovers))
        )
        if not adds_history and not self._is_newer(consensus, now):
            return
        self._relays = decode_relay_records(consensus.records, self._relays)
        previous, self.consensus = self.consensus, consensus
        self.clock.note_consensus(consensus.serial, now)
        if self.upgrade_advice != previous.header.advice:
            self._report_upgrade_advice()
        self.rounds.note_new_consensus(consensus)
        if self.current or self._is_authority or abs(self._age(now)) < STALE_CONSENSUS_AGE_S:
            self._publish(now)
        for listener in self.on_consensus:
            listener(consensus, now)

    def _is_newer(self, offered: Consensus, now: float) -> bool:
        # A relay hands a higher counter back to the authorities, but nobody asks a user.
        if self._is_user:
            return offered.is_newer_for_user(self.consensus, self._host.unix_time(now))
        return offered.supersedes(self.consensus)

    def _restore(self, now: float) -> None:
        for key in SAVED_CONSENSUS_KEY, RESERVE_CONSENSUS_KEY:
            # Nothing usable is saved at a first start, or if the saved consensus belongs to another network.
            with suppress(Malformed):
                consensus = self.consensus.parse_and_verify_next(self._host.load_saved_value(key) or b"")
                if self._is_newer(consensus, now):
                    self._relays = decode_relay_records(consensus.records, {})
                    self.consensus = consensus
        if not self.consensus.serial:
            return
        self.clock.note_consensus(self.consensus.serial, now)
        self.current = self._usable_relay_list()
        self._report_upgrade_advice()

    def _report_upgrade_advice(self) -> None:
        if message := self.upgrade_advice.warning:
            needed, release = (
                bool(self.upgrade_advice.mandatory_upgrade_message),
                str(max(self.upgrade_advice)),
            )
            self._host.report("upgrade", message=message, required=needed, release=release)

    def _usable_relay_list(self) -> RelayList:
        """Builds the relay list from the consensus.

        For a user, the list omits relays that share no protocol version with this release, and those
        that have changed sides.
        """
        relays, incompatible = list(self._relays.values()), list[Relay]()
        if self._is_user:
            incompatible = [r for r in relays if not r.protocols.overlaps(SUPPORTED_PROTOCOL_VERSIONS)]
            relays = (
                []
                if self.upgrade_advice.mandatory_upgrade_message
                else [r for r in relays if r.protocols.overlaps(SUPPORTED_PROTOCOL_VERSIONS)]
            )
            relays = self._seen_sides.without_changed_sides(relays, self.consensus.header.founded)
        header = self.consensus.header
        went_back = FURTHEST_SERIAL_EXTENSION_TYPE in header.extensions
        return RelayList(
            header.serial,
            relays,
            header.shared_random,
            went_back,
            header.counter,
            incompatible,
            header.founded,
        )

    def _publish(self, now: float) -> None:
        self._host.save_value(SAVED_CONSENSUS_KEY, self.consensus.encode_document())
        listed = self._usable_relay_list()
        for follower in self.on_list_verified:
            follower(listed, now)
        # A node without a list has none to go back to, so a newcomer does not wait for its disk.
        if self.current is None or self._host.saves_at_once:
            self._use(listed, now)
        else:
            self.unsaved_lists.add(listed, now)

    def _use(self, new: RelayList, now: float) -> None:
        old, self.current = self.current, new
        if old and self._is_user:
            self._seen_sides.close_links_to_changed_sides(old, now)
        for follower in self.on_list_in_use:
            follower(new, now)
        if old is None or _contents(old) != _contents(new):
            self.changed_at = now
            for listener in list(self.listeners):
                listener(now)

    def _age(self, now: float) -> float:
        return self._host.unix_time(now) - self.consensus.serial


def _contents(listed: RelayList) -> tuple[object, ...]:
    return listed.relays, listed.outbound, listed.shared_random
