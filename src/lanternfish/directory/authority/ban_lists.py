"""What can be banned, an operator's decisions on each target, and the signed form in which they travel."""

import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import reduce
from ipaddress import IPv4Network, IPv6Network, ip_network
from typing import NamedTuple

from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE
from lanternfish.directory.relays import RELAY_ID_SIZE, relay_id
from lanternfish.wire import Address, Malformed, Reader

MAX_BANS = 2000  # For each authority. Its operator cannot add more, and a longer list is dropped.
MAX_HELD_LISTS = 4  # Of one authority, until it has merged them. Beyond this, the oldest is dropped.
# No ban is wider than this, by the size of its address. A slip in the prefix would empty the list.
SHORTEST_BANNED_PREFIX = {4: 8, 16: 16}
# A list of decisions begins with this byte. A bare list of targets, as protocol 4 signed them, never does.
_DECISIONS_MARK = b"\1"
_IPV4_MAPPED = IPv6Network("::ffff:0:0/96")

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
    subnet = _without_mapping(subnet)
    if subnet.prefixlen < (shortest := SHORTEST_BANNED_PREFIX[len(subnet.network_address.packed)]):
        raise ValueError(f"{subnet} is too wide to ban: the widest subnet is a /{shortest}")
    return subnet


def _without_mapping(subnet: IPv4Network | IPv6Network) -> IPv4Network | IPv6Network:
    """Turns the form ::ffff:192.0.2.7, which many logs print, into the IPv4 address that it stands for."""
    if isinstance(subnet, IPv6Network) and subnet.subnet_of(_IPV4_MAPPED):
        return IPv4Network((subnet.network_address.packed[-4:], subnet.prefixlen - _IPV4_MAPPED.prefixlen))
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
        return any(self._including(ban))

    def covering(self, key: bytes, addresses: Collection[Address]) -> Iterator[Ban]:
        """Yields the bans that apply to a relay."""
        yield from self._including(relay_id(key))
        for host, _ in addresses:
            yield from self._including(_without_mapping(ip_network(host)))

    def _including(self, ban: Ban) -> Iterator[Ban]:
        candidates: Iterable[Ban] = [ban]
        if not isinstance(ban, bytes):
            sizes = (
                size for version, size in self._prefixes if version == ban.version and size <= ban.prefixlen
            )
            candidates = [ban.supernet(new_prefix=size) for size in sizes]
        return (one for one in candidates if one in self.bans)


class Decision(NamedTuple):
    """Of two decisions on a target, the greater tuple is the later."""

    version: int
    is_banned: bool


class Decisions(NamedTuple):
    """One operator's last decision on each target."""

    by_target: Mapping[Ban, Decision] = {}
    horizon: int = 0  # A target that is absent may have had its ban lifted at any version up to this.

    def bans(self) -> BanList:
        return BanList(target for target, one in self.by_target.items() if one.is_banned)

    def merged(self, other: "Decisions") -> "Decisions":
        latest: dict[Ban, Decision] = {}
        for these, those in (self, other), (other, self):
            for target, one in these.by_target.items():
                if target in those.by_target or one.version > those.horizon:
                    latest[target] = max(one, latest.get(target, one))
        return Decisions(latest, max(self.horizon, other.horizon))

    def as_of(self, version: int) -> "Decisions":
        """Returns a retired operator's decisions in a form that cannot overrule its successor's."""
        return Decisions(
            {
                target: one._replace(version=min(one.version, version))
                for target, one in self.by_target.items()
            }
        )

    def trimmed(self) -> "Decisions":
        """Keeps `MAX_BANS` targets. The oldest lifted bans go first, and then the oldest bans."""
        kept, horizon = dict(self.by_target), self.horizon
        for target in sorted(kept, key=lambda one: (kept[one].is_banned, kept[one].version))[:-MAX_BANS]:
            horizon = max(horizon, kept.pop(target).version)
        return Decisions(kept, horizon)

    def encode(self) -> bytes:
        made = (one.version.to_bytes(8) + bytes([one.is_banned]) for one in self.by_target.values())
        head = _DECISIONS_MARK + self.horizon.to_bytes(8) + len(self.by_target).to_bytes(2)
        return head + b"".join(made) + BanList(self.by_target).encode()

    @classmethod
    def decode(cls, encoded: bytes) -> "Decisions":
        horizon = (reader := Reader(encoded[len(_DECISIONS_MARK) :])).uint(8)
        made = [Decision(reader.uint(8), bool(reader.uint(1))) for _ in range(reader.uint(2))]
        if len(targets := BanList.decode(reader.read_remaining()).bans) != len(made):
            raise Malformed("list of bans does not have one decision for each target")
        return cls(dict(zip(targets, made, strict=True)), horizon)


class SignedBans(NamedTuple):
    """One authority's decisions, which any other can pass on. Of two, the greater tuple is the newer."""

    author: bytes  # Its signing key.
    version: int = 0  # This rises at each change. It is 0 if nothing is known.
    signature: bytes = bytes(SIGNATURE_SIZE)
    bans: bytes = b""

    def decisions(self) -> Decisions:
        """A bare list of targets bans them all as of its version, and lifts every earlier ban."""
        if self.bans.startswith(_DECISIONS_MARK):
            return Decisions.decode(self.bans)
        targets = (
            one if isinstance(one, bytes) else _without_mapping(one) for one in BanList.decode(self.bans).bans
        )
        narrow = (
            one for one in targets if isinstance(one, bytes) or one.prefixlen >= SHORTEST_BANNED_PREFIX[4]
        )
        return Decisions(dict.fromkeys(narrow, Decision(self.version, True)), self.version)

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


class HeldLists:
    """An authority's signed lists, without any that a newer one includes, and what they amount to."""

    def __init__(self, signed: Iterable[SignedBans]) -> None:
        self.lists: dict[SignedBans, Decisions] = {}
        for one in sorted(signed, reverse=True):
            its = one.decisions()
            is_included = any(newer.merged(its) == newer for newer in self.lists.values())
            if not is_included and len(self.lists) < MAX_HELD_LISTS:
                self.lists[one] = its
        self.version = max((one.version for one in self.lists), default=0)
        self.decisions = reduce(Decisions.merged, self.lists.values(), Decisions())

    def encode(self) -> bytes:
        return b"".join(len(one).to_bytes(4) + one for one in map(SignedBans.encode, self.lists))

    @classmethod
    def decode(cls, encoded: bytes) -> "HeldLists":
        reader, signed = Reader(encoded), []
        while reader.remaining:
            signed.append(SignedBans.decode(reader.take(reader.uint(4))))
        return cls(signed)
