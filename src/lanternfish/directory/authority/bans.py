"""Keeps out the relays that a majority of the authorities' operators have banned.

Each authority tells the others its operator's bans, and remembers theirs. It goes on vouching for a relay
that only a minority have banned, even if it is one of them. So a lone ban changes nothing while a colleague
is down, and a ban that holds is not lifted by one.
"""

import hashlib
import re
from collections.abc import Collection, Iterable
from ipaddress import IPv4Network, IPv6Network, ip_network

from lanternfish.directory.authority.gossip import Gossip, SignedMessage
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.consensus import SignatureSubject, statement_to_sign
from lanternfish.directory.keys import AuthorityKey, AuthoritySecret
from lanternfish.directory.network import AuthorityInfo
from lanternfish.directory.relays import RELAY_ID_SIZE, relay_id
from lanternfish.host import Host
from lanternfish.wire import Address, Malformed, Reader

SAVED_BANS_KEY_PREFIX = "bans-"
MAX_BANS = 2000  # For each authority. Its operator cannot add more, and a longer list is dropped.
# No ban is wider than this, by the size of its address. A slip in the prefix would empty the list.
SHORTEST_BANNED_PREFIX = {4: 8, 16: 16}

Ban = bytes | IPv4Network | IPv6Network  # A relay's id, or a range of addresses.


def parse_ban(text: str) -> Ban:
    """Parses a relay's id, an address or a subnet. Raises ValueError."""
    if re.fullmatch(f"[0-9a-fA-F]{{{2 * RELAY_ID_SIZE}}}", text):
        return bytes.fromhex(text)
    try:
        subnet = ip_network(text, strict=False)
    except ValueError:
        subnet = None
    if subnet is None or "%" in text:
        raise ValueError(
            f"{text[:60]!r} is not a relay's id, an address such as 192.0.2.7 without its port, or a subnet"
            " such as 192.0.2.0/24"
        )
    if subnet.prefixlen < (shortest := SHORTEST_BANNED_PREFIX[len(subnet.network_address.packed)]):
        raise ValueError(f"{subnet} is too wide to ban: the widest subnet is a /{shortest}")
    return subnet


def format_ban(ban: Ban) -> str:
    return ban.hex() if isinstance(ban, bytes) else str(ban)


class BanList:
    """One operator's bans."""

    def __init__(self, bans: Iterable[Ban] = ()) -> None:
        self.bans = dict.fromkeys(bans)
        self._prefixes = {(one.version, one.prefixlen) for one in self.bans if not isinstance(one, bytes)}

    def encode(self) -> bytes:
        return b"".join(
            b"\0" + one
            if isinstance(one, bytes)
            else bytes([one.version, one.prefixlen]) + one.network_address.packed
            for one in self.bans
        )

    @classmethod
    def decode(cls, encoded: bytes) -> "BanList":
        reader, bans = Reader(encoded), list[Ban]()
        while reader.remaining:
            if (kind := reader.uint(1)) not in (0, 4, 6) or len(bans) == MAX_BANS:
                raise Malformed("list of bans is too long, or has an unknown kind of entry")
            if kind == 0:
                bans.append(reader.take(RELAY_ID_SIZE))
                continue
            prefix, address = reader.uint(1), reader.take(4 if kind == 4 else 16)
            if not SHORTEST_BANNED_PREFIX[len(address)] <= prefix <= 8 * len(address):
                raise Malformed("banned subnet has an invalid prefix")
            bans.append(ip_network((address, prefix), strict=False))
        return cls(bans)

    def includes(self, ban: Ban) -> bool:
        """Whether the list has this ban, or a wider one."""
        if isinstance(ban, bytes):
            return ban in self.bans
        wider = (size for version, size in self._prefixes if version == ban.version and size <= ban.prefixlen)
        return any(ban.supernet(new_prefix=size) in self.bans for size in wider)

    def covers(self, key: bytes, addresses: Collection[Address]) -> bool:
        return self.includes(relay_id(key)) or any(self.includes(ip_network(host)) for host, _ in addresses)


class BanRegister:
    """Holds every authority's latest bans, and says which relays a majority of them cover."""

    def __init__(
        self, host: Host, gossip: Gossip, directory_client: DirectoryClient, secret: AuthoritySecret
    ) -> None:
        self._host = host
        self._gossip = gossip
        self._directory_client = directory_client
        self._secret = secret
        self._lists: dict[AuthorityKey, BanList] = {}
        self._serials: dict[AuthorityKey, int] = {}  # Of each colleague's latest message.
        self._timer = host.timer(self._announce)
        gossip.on_bans = self._on_bans

    @property
    def own(self) -> BanList:
        return self._list_of(self._secret.public)

    def set_own(self, bans: Iterable[Ban], now: float) -> None:
        """Until this is called, as after the loss of a disk, colleagues keep what they last heard."""
        self._store(self._secret.public, BanList(bans))
        self._timer.set(now)

    def by_authority(self) -> dict[AuthorityInfo, BanList]:
        """Returns the bans of the authorities that are in office."""
        return {one: self._list_of(one.key) for one in self._directory_client.network.authorities}

    def banners_of(self, key: bytes, addresses: Collection[Address]) -> list[AuthorityInfo]:
        return [one for one, its in self.by_authority().items() if its.bans and its.covers(key, addresses)]

    def is_banned(self, key: bytes, addresses: Collection[Address]) -> bool:
        return len(self.banners_of(key, addresses)) >= self._directory_client.network.majority_size

    def _list_of(self, author: AuthorityKey) -> BanList:
        if author not in self._lists:
            self._lists[author] = BanList.decode(self._host.load_saved_value(_saved_key(author)) or b"")
        return self._lists[author]

    def _store(self, author: AuthorityKey, bans: BanList) -> None:
        self._lists[author] = bans
        if (encoded := bans.encode()) != self._host.load_saved_value(_saved_key(author)):
            self._host.save_value(_saved_key(author), encoded)

    def _announce(self, now: float) -> None:
        client, subject = self._directory_client, SignatureSubject.BANS
        self._timer.set(now + client.periods.consensus)
        if (seat := client.network.authority_index(self._secret.public)) is not None:
            body, serial = self.own.encode(), int(self._host.unix_time(now))
            digest = hashlib.sha256(body).digest()
            signature = self._secret.sign(statement_to_sign(subject, client.network, serial, digest))
            self._gossip.broadcast(SignedMessage(subject, serial, seat, digest, signature, body), now)

    def _on_bans(self, message: SignedMessage, now: float) -> None:
        client = self._directory_client
        author, bans = client.network.authorities[message.author].key, BanList.decode(message.body)
        # A serial that is no longer timely, as after our clock was corrected, holds nothing back.
        latest = self._serials.get(author, 0)
        if message.serial >= latest or not self._gossip.is_timely(latest, now):
            self._serials[author] = message.serial
            self._store(author, bans)


def _saved_key(author: AuthorityKey) -> str:
    return SAVED_BANS_KEY_PREFIX + author.signing.hex()
