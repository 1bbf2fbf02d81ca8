"""Keeps an outbound-only relay's standing links open: those to its anchor guards and to the authorities.

A NAT router admits replies to outgoing traffic. These neighbours therefore send their circuits and probes
over the links that the relay opened, which works with any kind of NAT. When the relay's address changes, each
link migrates with its next keepalive, as a user's link does.
"""

import math
from dataclasses import dataclass

from lanternfish.crypto import PrivateKey
from lanternfish.directory.anchors import AnchorGuardAssignment
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.sources import AddressAndKey
from lanternfish.directory.identities import encode_identity_message
from lanternfish.directory.messages import MessageType, register_message_handler
from lanternfish.directory.relays import relay_id
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Address, Reader

# The first delay between attempts to open and confirm a standing link. It doubles with each attempt.
INITIAL_RETRY_BACKOFF_S = 2.0
MAX_RETRY_BACKOFF_S = 40.0
# Only this many links are opened at once. Links that open together keep sending their keepalives together,
# which would stall a slow uplink.
MAX_SIMULTANEOUS_LINK_ATTEMPTS = 6
# The first IDENTITY message on a link is sent this many times, because a last hop does not acknowledge it.
IDENTITY_MESSAGE_COPIES = 2


@dataclass(slots=True)
class StandingLinkState:
    """The state of an outbound-only relay's link to one anchor guard or authority."""

    is_authority: bool
    link: Link | None = None
    # Whether the neighbour has acknowledged the relay's IDENTITY message on this link.
    confirmed: bool = False
    retry_at: float = -math.inf
    pause: float = INITIAL_RETRY_BACKOFF_S

    @property
    def is_linked(self) -> bool:
        return self.confirmed and self.link is not None and self.link.is_open


class StandingLinks:
    """Opens and maintains the links that an outbound-only relay needs, from `start` until `stop`."""

    def __init__(
        self, host: Host, links: Links, directory_client: DirectoryClient, identity: PrivateKey
    ) -> None:
        self.active = False
        self._links = links
        self._directory_client = directory_client
        self._identity = identity
        self._neighbours: dict[AddressAndKey, StandingLinkState] = {}
        self._timer = host.timer(self._retry_due_links)
        directory_client.listeners.append(self._choose_neighbours)
        links.on_opened = self._on_opened
        register_message_handler(host, links, MessageType.STANDING, self._on_confirmed)

    @property
    def linked_anchor_count(self) -> int:
        return sum(each.is_linked and not each.is_authority for each in self._neighbours.values())

    def is_linked(self, address: Address, key: bytes) -> bool:
        neighbour = self._neighbours.get((address, key))
        return neighbour is not None and neighbour.is_linked

    def start(self, now: float) -> None:
        if not self.active:
            self.active = self._links.behind_nat = True
            self._choose_neighbours(now)

    def stop(self, now: float) -> None:
        """Stops maintaining the links, which close once they are idle. Their circuits keep working."""
        if self.active:
            self.active = self._links.behind_nat = False
            self._choose_neighbours(now)

    def _choose_neighbours(self, now: float) -> None:
        wanted: dict[AddressAndKey, StandingLinkState] = {}
        if self.active:
            for member in self._directory_client.network.authorities:
                wanted[member.address, member.key.link] = StandingLinkState(is_authority=True)
            if listed := self._directory_client.current:
                for guard in AnchorGuardAssignment(listed).guards_for_relay(relay_id(self._identity.public)):
                    wanted[guard.address, guard.key] = StandingLinkState(is_authority=False)
            self._timer.set(now)
        for address_and_key, neighbour in self._neighbours.items():
            if address_and_key in wanted:
                wanted[address_and_key] = neighbour
            elif neighbour.link:
                neighbour.link.standing = False
        self._neighbours = wanted

    def _retry_due_links(self, now: float) -> None:
        due = [item for item in self._neighbours.items() if not item[1].is_linked and now >= item[1].retry_at]
        due.sort(key=lambda item: item[1].retry_at)
        for (address, key), neighbour in due[:MAX_SIMULTANEOUS_LINK_ATTEMPTS]:
            neighbour.link = self._links.connect(address, key, now, low_retry=neighbour.is_authority)
            neighbour.link.standing = True
            neighbour.confirmed = False
            neighbour.retry_at = now + neighbour.pause
            neighbour.pause = min(2 * neighbour.pause, MAX_RETRY_BACKOFF_S)
            if neighbour.link.is_open:
                self._identify(neighbour.link, key, now)
        if self.active:
            self._timer.set(now + INITIAL_RETRY_BACKOFF_S)

    def _on_opened(self, link: Link, key: bytes, now: float) -> None:
        """Sends IDENTITY on every new link, so that last hops also apply a relay's limits to its circuits."""
        if neighbour := self._neighbours.get((link.address, key)):
            neighbour.confirmed = False
        for _ in range(IDENTITY_MESSAGE_COPIES if self.active else 0):
            self._identify(link, key, now)

    def _identify(self, link: Link, key: bytes, now: float) -> None:
        link.send_message(
            MessageType.IDENTITY, encode_identity_message(self._identity, key, link.standing), now
        )

    def _on_confirmed(self, link: Link, reader: Reader, now: float) -> None:
        for neighbour in self._neighbours.values():
            if neighbour.link is link and not neighbour.confirmed:
                neighbour.confirmed = True
                neighbour.pause = INITIAL_RETRY_BACKOFF_S
