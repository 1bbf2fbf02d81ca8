"""The network file: which directories a node trusts when it first starts."""

import tomllib
from collections.abc import Iterable
from dataclasses import dataclass, field

from lanternfish.directory.addresses import is_public, parse_address, show_address
from lanternfish.directory.keys import DirectoryKey
from lanternfish.wire import Address

MOST_DIRECTORIES = 9  # so that all their signatures fit in one cell


@dataclass(frozen=True, slots=True)
class Directory:
    key: DirectoryKey
    address: Address = field(repr=False)

    @classmethod
    def parse(cls, text: str) -> "Directory":
        word, at, address = text.partition("@")
        if not at:
            raise ValueError(f"{text[:20]!r} is not a directory: write KEY@HOST:PORT")
        return cls(DirectoryKey.parse(word), parse_address(address))

    def __str__(self) -> str:
        return f"{self.key.word}@{show_address(self.address)}"


@dataclass(frozen=True, slots=True)
class Network:
    directories: tuple[Directory, ...]  # in the order of their signing keys, whatever the file's order
    testing: bool = False

    @classmethod
    def create(cls, directories: Iterable[str], testing: bool = False) -> "Network":
        members = sorted(map(Directory.parse, directories), key=lambda member: member.key.signing)
        if not 1 <= len(members) <= MOST_DIRECTORIES:
            raise ValueError(f"a network needs 1 to {MOST_DIRECTORIES} directories; three is usual")
        if len({member.key.signing for member in members}) < len(members):
            raise ValueError("a directory key appears twice: give each directory its own")
        if len({member.address for member in members}) < len(members):
            raise ValueError("a directory address appears twice: give each directory its own")
        for member in members:
            if not testing and not is_public(member.address):
                raise ValueError(f"{member.address[0]} is not a public address: only --testing allows it")
        return cls(tuple(members), testing)

    @classmethod
    def parse(cls, text: str) -> "Network":
        try:
            table = tomllib.loads(text)
        except (tomllib.TOMLDecodeError, RecursionError) as error:
            raise ValueError(f"not a network file ({error}): make one with `network create`") from None
        directories, testing = table.get("directories"), table.get("testing", False)
        if not isinstance(directories, list) or not all(isinstance(entry, str) for entry in directories):
            raise ValueError("not a network file (it lists no directories): make one with `network create`")
        if not isinstance(testing, bool):
            raise ValueError("`testing` in the network file must be true or false")
        return cls.create(directories, testing)

    def to_toml(self) -> str:
        lines = [
            "# A Lanternfish network. Its users trust whatever a majority of these directories sign.",
            f"testing = {str(self.testing).lower()}",
            "directories = [",
            *(f'    "{directory}",' for directory in self.directories),
            "]",
        ]
        return "\n".join(lines) + "\n"
