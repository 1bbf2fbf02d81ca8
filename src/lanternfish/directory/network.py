"""The network file, which names the authorities that a node trusts when it first starts."""

import hashlib
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import pairwise
from typing import TypeGuard

from lanternfish.crypto import KEY_SIZE
from lanternfish.directory.addresses import (
    format_address,
    is_ipv6,
    is_public_address,
    pack_address,
    parse_address,
    read_address,
)
from lanternfish.directory.keys import AuthorityKey
from lanternfish.wire import Address, Malformed, Reader

# The version of the network file's format. Adding a key that older releases can safely ignore does not
# require a new version.
NETWORK_FILE_VERSION = 1
MAX_AUTHORITIES = 9
MAX_EARLIER_SETS = 32  # A network file names this many earlier sets of authorities, and forgets the oldest.


@dataclass(frozen=True, slots=True)
class AuthorityInfo:
    """One authority's public keys and addresses, as given in a network file."""

    key: AuthorityKey
    address: Address = field(repr=False)
    # An optional IPv6 address, for users who have no IPv4.
    address6: Address | None = field(default=None, repr=False)

    @classmethod
    def parse(cls, text: str) -> "AuthorityInfo":
        word, at, addresses = text.partition("@")
        if not at:
            raise ValueError(f"{text[:20]!r} is not a directory: write KEY@HOST:PORT")
        first, comma, second = addresses.partition(",")
        member = cls(AuthorityKey.parse(word), parse_address(first), parse_address(second) if comma else None)
        if member.address6 and (is_ipv6(member.address) or not is_ipv6(member.address6)):
            raise ValueError("give a directory with two addresses as KEY@IPV4:PORT,[IPV6]:PORT")
        return member

    @classmethod
    def read(cls, reader: Reader) -> "AuthorityInfo":
        key, form = AuthorityKey(reader.take(KEY_SIZE), reader.take(KEY_SIZE)), reader.uint(1)
        if form > 2:
            raise Malformed("authority's address has an unknown format")
        return cls(key, read_address(reader, form == 1), read_address(reader, True) if form == 2 else None)

    def encode(self) -> bytes:
        form = 2 if self.address6 else int(is_ipv6(self.address))
        return self.key.signing + self.key.link + bytes([form]) + b"".join(map(pack_address, self.addresses))

    @property
    def addresses(self) -> tuple[Address, ...]:
        return (self.address,) if self.address6 is None else (self.address, self.address6)

    def __str__(self) -> str:
        return f"{self.key.as_text}@{','.join(map(format_address, self.addresses))}"


@dataclass(frozen=True)
class Network:
    """The identity of one Lanternfish network: its authorities, and whether it is only for testing."""

    # The authorities, sorted by signing key regardless of their order in the file.
    authorities: tuple[AuthorityInfo, ...]
    testing: bool = False
    # The sets that these authorities have replaced, latest first. There are none if the network is new, and
    # the value is None if the file does not say. Only a network file carries this, and nobody signs it.
    earlier: "tuple[Network, ...] | None" = field(default=None, compare=False)

    @classmethod
    def create(cls, authorities: Iterable[str], testing: bool = False) -> "Network":
        members = sorted(map(AuthorityInfo.parse, authorities), key=lambda member: member.key.signing)
        if not 1 <= len(members) <= MAX_AUTHORITIES:
            raise ValueError(f"a network needs 1 to {MAX_AUTHORITIES} directories; three is usual")
        if len({member.key.signing for member in members}) < len(members):
            raise ValueError("a directory key appears twice: give each directory its own")
        if len({member.address for member in members}) < len(members):
            raise ValueError("a directory address appears twice: give each directory its own")
        if len({is_ipv6(member.address) for member in members}) > 1:
            raise ValueError("the directories must reach each other: give all an IPv4 address first, or none")
        for address in (address for member in members for address in member.addresses):
            if not is_public_address(address) and not testing:
                raise ValueError(f"{address[0]} is not a public address: only --testing allows it")
        return cls(tuple(members), testing)

    @classmethod
    def parse(cls, text: str) -> "Network":
        try:
            table = tomllib.loads(text)
        except (tomllib.TOMLDecodeError, RecursionError) as error:
            raise ValueError(f"not a network file ({error}): make one with `network create`") from None
        if not isinstance(version := table.get("format", NETWORK_FILE_VERSION), int):
            raise ValueError("`format` in the network file must be a whole number")
        if version > NETWORK_FILE_VERSION:
            raise ValueError("this network file was made by a newer Lanternfish: upgrade to use it")
        authorities, testing = table.get("directories"), table.get("testing", False)
        if not _is_list_of_text(authorities):
            raise ValueError("not a network file (it lists no directories): make one with `network create`")
        if not isinstance(testing, bool):
            raise ValueError("`testing` in the network file must be true or false")
        network, earlier = cls.create(authorities, testing), table.get("replaces")
        if earlier is None:
            return network
        if not isinstance(earlier, list) or not all(map(_is_list_of_text, earlier)):
            raise ValueError("`replaces` in the network file must be a list of lists of directories")
        return replace(network, earlier=tuple(cls.create(each, testing) for each in earlier))

    def replacing(self, previous: "Network | None") -> "Network":
        """Returns this set as the successor of `previous`, or as the founders of a new network."""
        if previous is None:
            return replace(self, earlier=())
        earlier = (replace(previous, earlier=None), *(previous.earlier or ()))
        if self in earlier:
            raise ValueError("the network has had these directories already: change a key or a port")
        if not can_succeed(self, previous):
            raise ValueError(
                "the remaining directories must be a majority of both files, which must both be for"
                " --testing or neither: change or add one directory at a time"
            )
        return replace(self, earlier=earlier[:MAX_EARLIER_SETS])

    def to_toml(self) -> str:
        lines = [
            "# A Lanternfish network. Its users trust whatever a majority of these directories sign.",
            f"format = {NETWORK_FILE_VERSION}",
            f"testing = {str(self.testing).lower()}",
            "directories = [",
            *(f'    "{authority}",' for authority in self.authorities),
            "]",
        ]
        if self.earlier == ():
            lines += ["# This network is new.", "replaces = []"]
        elif self.earlier:
            lines += ["# The network's earlier sets of directories, latest first.", "replaces = ["]
            for each in self.earlier:
                lines += ["    [", *(f'        "{authority}",' for authority in each.authorities), "    ],"]
            lines += ["]"]
        return "\n".join(lines) + "\n"

    @classmethod
    def read(cls, reader: Reader) -> "Network":
        testing, count = reader.uint(1), reader.uint(1)
        if testing > 1 or not 1 <= count <= MAX_AUTHORITIES:
            raise Malformed("network has an invalid testing flag or number of authorities")
        members = tuple(AuthorityInfo.read(reader) for _ in range(count))
        if any(a.key.signing >= b.key.signing for a, b in pairwise(members)):
            raise Malformed("authorities are not sorted by signing key")
        return cls(members, bool(testing))

    def encode(self) -> bytes:
        return bytes([self.testing, len(self.authorities)]) + b"".join(d.encode() for d in self.authorities)

    @cached_property
    def digest(self) -> bytes:
        return hashlib.sha256(self.encode()).digest()

    @property
    def majority_size(self) -> int:
        return len(self.authorities) // 2 + 1

    def authority_index(self, key: AuthorityKey) -> int | None:
        """Returns the number by which messages identify an authority, or None if the key is not a member."""
        return next((seat for seat, member in enumerate(self.authorities) if member.key == key), None)


def is_same_network(one: Network, other: Network) -> bool:
    """Whether two files name one network, as they do before and after the replacement of directories."""
    return any(
        can_succeed(ours, theirs)
        for ours in (one, *(one.earlier or ()))
        for theirs in (other, *(other.earlier or ()))
    )


def can_succeed(new: Network, old: Network) -> bool:
    """Whether enough authorities remain to be a majority of both sets.

    A directory is known by its keys, because it may move, or add an IPv6 address.
    """
    shared = sum(old.authority_index(member.key) is not None for member in new.authorities)
    return new.testing == old.testing and shared >= max(new.majority_size, old.majority_size)


def _is_list_of_text(value: object) -> TypeGuard[list[str]]:
    return isinstance(value, list) and all(isinstance(entry, str) for entry in value)
