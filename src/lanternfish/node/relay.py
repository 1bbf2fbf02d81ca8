"""Assembles a volunteer's relay from its components."""

from typing import Any

from lanternfish.crypto import PrivateKey
from lanternfish.directory import Network, Relay, Side
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.identities import install_identity_handler
from lanternfish.directory.periods import timings_for_network
from lanternfish.directory.relay import DirectoryCache, RelayPublisher
from lanternfish.directory.relays import relay_id
from lanternfish.host import Host, budget
from lanternfish.link import CELL_WIRE_BYTES, Links
from lanternfish.relay import CircuitTable
from lanternfish.relay.downlink_survey import DownlinkSurvey
from lanternfish.relay.trains import TrainSender
from lanternfish.relay.turns import GuardLine
from lanternfish.rendezvous.relay import create_last_hop_services
from lanternfish.rendezvous.relay.descriptor_store import DescriptorStore
from lanternfish.rendezvous.relay.own_places import OwnPlaces
from lanternfish.wire import Address

# Outgoing links are limited because any user can make a relay open a link to every other listed relay.
MAX_OUTGOING_LINKS = budget.OUTGOING_LINKS.max_entries


class RelayNode:
    """A complete relay, with its links, its circuit table, its consensus cache and its registration."""

    def __init__(
        self,
        host: Host,
        network: Network,
        identity: PrivateKey,
        address: Address,
        upload: float,
        side: Side | None,
        now: float,
        family: str | None = None,
        address6: Address | None = None,
        contact: str | None = None,
    ) -> None:
        self.host = host
        self.upload = upload
        self.links = Links(
            host, identity=identity, ceiling=upload, testing=network.testing, max_outgoing=MAX_OUTGOING_LINKS
        )
        self.links.is_relay = self._is_listed
        self.links.trusts_dialled = self._is_authority
        self.receive = self.links.receive
        self.directory_client = DirectoryClient(host, self.links, network, now, caches=None)
        self.links.is_outbound_relay = self.directory_client.lists_key
        self.links.main_address_of = self.directory_client.main_address_of
        install_identity_handler(host, self.links, identity)
        self.cache = DirectoryCache(host, self.links, self.directory_client)
        self.publisher = RelayPublisher(
            host,
            self.links,
            self.directory_client,
            identity,
            address,
            side,
            upload,
            family,
            now,
            address6,
            contact,
        )
        places = OwnPlaces(self.directory_client, relay_id(identity.public))
        self._descriptors = DescriptorStore(host, timings_for_network(network).demand, now, places)
        served = create_last_hop_services(host, self._descriptors)
        self.circuit_table = CircuitTable(
            host, self.links, self.publisher.onion_keys, self.directory_client, served
        )
        self.line = GuardLine(host, self.links, lambda: self.publisher.side is Side.DOWNLOAD)
        if self.circuit_table.has_forgotten_creates:
            self.publisher.onion_keys.replace_all()
        TrainSender(host, self.links, lambda: len(self.directory_client.consensus.records))
        survey = DownlinkSurvey(
            host, self.links, self._other_relays, lambda: self.circuit_table.circuit_count > 0, now
        )
        self.directory_client.listeners.append(survey.on_new_list)

    def begin_graceful_shutdown(self, now: float) -> None:
        """Begins a shutdown: asks to be delisted, refuses new circuits, and gradually closes the rest."""
        self.publisher.request_delisting(now)
        self.circuit_table.drain(now)
        self._descriptors.save(now)

    def cancel_shutdown(self, now: float) -> None:
        self.publisher.request_relisting(now)
        self.circuit_table.cancel_drain()

    def on_memory_measured(self, resident: int, now: float) -> None:
        """Sheds circuits and links as a last resort, if `resident` bytes is too near the memory budget."""
        if (room := budget.allowed_table_fraction(resident)) != self.host.room:
            self.host.room = room
            # Circuits are closed first, because that leaves their links idle and so able to be closed.
            self.circuit_table.shrink_to_memory_limit(now)
            self.links.shrink_to_memory_limit(now)

    def status(self, now: float) -> dict[str, Any]:
        return {
            "role": "relay",
            **self.circuit_table.status(),
            "memory_room": self.host.room,
            "upload": self.upload,
            "share": round(self.links.uplink.fair_rate(now) * CELL_WIRE_BYTES),
            "links": self.links.status(now),
            "list": self.directory_client.status(now),
            "registration": self.publisher.status(now),
            "drops": dict(self.host.drops),
        }

    def _other_relays(self) -> list[Relay]:
        """Returns the other reachable relays, or none while this one is not listed."""
        listed, key = self.directory_client.current, self.links.public_key
        if not listed or not listed.get_reachable_or_outbound(relay_id(key)):
            return []
        return [relay for relay in listed.relays if relay.key != key]

    def _is_listed(self, address: Address) -> bool:
        return self.directory_client.lists_address(address)

    def _is_authority(self, address: Address) -> bool:
        return any(address == member.address for member in self.directory_client.network.authorities)
