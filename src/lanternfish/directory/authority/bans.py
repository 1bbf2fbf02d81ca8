"""Keeps out the relays that a majority of the authorities' operators have banned.

Each authority signs its operator's bans, with a version, and all pass on the newest that they hold. One that
returns with an old or empty disk thus gets back its own too. An authority goes on vouching for a relay that
only a minority have banned, even if it is one of them. So a lone ban changes nothing while another is down.
"""

import hashlib
import re
from collections.abc import Callable, Collection, Iterable
from ipaddress import IPv4Network, IPv6Network, ip_network
from typing import NamedTuple

from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE
from lanternfish.directory.authority.gossip import Gossip, SignedMessage
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.consensus import SignatureSubject, statement_to_sign
from lanternfish.directory.keys import AuthorityKey, AuthoritySecret
from lanternfish.directory.network import AuthorityInfo
from lanternfish.directory.relays import RELAY_ID_SIZE, relay_id
from lanternfish.host import Host
from lanternfish.wire import Address, Malformed, Reader

SAVED_BANS_KEY_PREFIX = "signed-bans-"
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


class SignedBans(NamedTuple):
    """One authority's bans, in a form that any other can pass on. Of two, the greater tuple is the newer."""

    author: bytes  # Its signing key.
    version: int = 0  # This rises at each change. It is 0 if nothing is known.
    signature: bytes = bytes(SIGNATURE_SIZE)
    bans: bytes = b""

    @property
    def statement(self) -> bytes:
        return b"lanternfish bans" + self.version.to_bytes(8) + self.bans

    def encode(self) -> bytes:
        return self.author + self.version.to_bytes(8) + self.signature + self.bans

    @classmethod
    def decode(cls, encoded: bytes) -> "SignedBans":
        reader = Reader(encoded)
        return cls(
            reader.take(KEY_SIZE), reader.uint(8), reader.take(SIGNATURE_SIZE), reader.read_remaining()
        )


class BanRegister:
    """Holds and passes on every authority's newest bans, and says which relays a majority of them cover."""

    def __init__(
        self, host: Host, gossip: Gossip, directory_client: DirectoryClient, secret: AuthoritySecret
    ) -> None:
        self._host = host
        self._gossip = gossip
        self._directory_client = directory_client
        self._secret = secret
        self._held: dict[AuthorityKey, tuple[SignedBans, BanList]] = {}
        self._on_caught_up: Callable[[float], object] | None = None
        self._answered: set[AuthorityKey] = set()  # Those who have said what they hold of our bans.
        self._askers: set[AuthorityKey] = set()  # Those who have asked that since the last regular message.
        self._timer = host.timer(self._repeat)
        if any(self._held_of(one.key)[0].version for one in directory_client.network.authorities):
            self._timer.set(host.now)
        gossip.on_bans = self._on_message

    @property
    def own(self) -> BanList:
        return self._held_of(self._secret.public)[1]

    @property
    def own_version(self) -> int:
        return self._held_of(self._secret.public)[0].version

    @property
    def is_caught_up(self) -> bool:
        """Whether a majority have been consulted, so that `own` is not from an old or empty disk."""
        return 1 + len(self._answered) >= self._directory_client.network.majority_size

    def catch_up(self, done: Callable[[float], object], now: float) -> None:
        """Asks the others for the bans that they hold, until enough have answered."""
        self._on_caught_up = done
        self._timer.set(now)

    def next_version(self, now: float) -> int:
        return max(self.own_version + 1, int(self._host.unix_time(now)))

    def set_own(self, bans: Iterable[Ban], now: float, version: int | None = None) -> None:
        """Replaces all of this authority's bans, so catch up first."""
        unsigned = SignedBans(
            self._secret.public.signing, version or self.next_version(now), bans=BanList(bans).encode()
        )
        self._keep_if_newer(
            self._secret.public, unsigned._replace(signature=self._secret.sign(unsigned.statement))
        )
        self._timer.set(now)

    def by_authority(self) -> dict[AuthorityInfo, BanList]:
        """Returns the bans of the authorities that are in office."""
        return {one: self._held_of(one.key)[1] for one in self._directory_client.network.authorities}

    def banners_of(self, key: bytes, addresses: Collection[Address]) -> list[AuthorityInfo]:
        return [one for one, its in self.by_authority().items() if its.bans and its.covers(key, addresses)]

    def is_banned(self, key: bytes, addresses: Collection[Address]) -> bool:
        return len(self.banners_of(key, addresses)) >= self._directory_client.network.majority_size

    def _held_of(self, author: AuthorityKey) -> tuple[SignedBans, BanList]:
        if author not in self._held:
            saved = self._host.load_saved_value(SAVED_BANS_KEY_PREFIX + author.signing.hex())
            signed = SignedBans.decode(saved) if saved else SignedBans(author.signing)
            self._held[author] = signed, BanList.decode(signed.bans)
        return self._held[author]

    def _keep_if_newer(self, author: AuthorityKey, signed: SignedBans) -> None:
        if signed.version and signed > self._held_of(author)[0]:
            if not author.verify_signature(signed.statement, signed.signature):
                raise Malformed("list of bans is not signed by its author")
            self._held[author] = signed, BanList.decode(signed.bans)
            self._host.save_value(SAVED_BANS_KEY_PREFIX + author.signing.hex(), signed.encode())
            self._timer.set_no_later_than(self._host.now + self._directory_client.periods.probe)

    def _repeat(self, now: float) -> None:
        self._timer.set(now + self._directory_client.periods.probe)
        self._askers.clear()
        self._send_held(None, now)
        self._note_if_caught_up(now)
        if self._on_caught_up:
            self._send(b"", now)

    def _send_held(self, asker: AuthorityKey | None, now: float) -> None:
        """The `asker` is told even that nothing of its own is held."""
        for member in self._directory_client.network.authorities:
            if (signed := self._held_of(member.key)[0]).version or member.key == asker:
                self._send(signed.encode(), now)

    def _send(self, body: bytes, now: float) -> None:
        network, subject = self._directory_client.network, SignatureSubject.BANS
        if (seat := network.authority_index(self._secret.public)) is not None:
            serial, digest = int(self._host.unix_time(now)), hashlib.sha256(body).digest()
            signature = self._secret.sign(statement_to_sign(subject, network, serial, digest))
            self._gossip.broadcast(SignedMessage(subject, serial, seat, digest, signature, body), now)

    def _on_message(self, message: SignedMessage, now: float) -> None:
        members = [one.key for one in self._directory_client.network.authorities]
        sender = members[message.author]
        if not message.body:
            if sender not in self._askers:
                self._askers.add(sender)
                self._timer.set_no_later_than(now + self._directory_client.periods.probe)
                self._send_held(sender, now)
            return
        signed = SignedBans.decode(message.body)
        for author in (one for one in members if one.signing == signed.author):
            self._keep_if_newer(author, signed)
            if author == self._secret.public:
                self._answered.add(sender)
                self._note_if_caught_up(now)

    def _note_if_caught_up(self, now: float) -> None:
        if self._on_caught_up and self.is_caught_up:
            done, self._on_caught_up = self._on_caught_up, None
            done(now)
