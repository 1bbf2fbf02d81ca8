"""The protocol versions that a relay supports, and the software releases that the authorities recommend."""

import re
from typing import NamedTuple

from lanternfish import __version__
from lanternfish.wire import Malformed, Reader


class ProtocolVersionRange(NamedTuple):
    """The inclusive range of protocol versions that a node supports."""

    oldest: int
    newest: int

    @classmethod
    def read(cls, reader: Reader) -> "ProtocolVersionRange":
        protocols = cls(reader.uint(1), reader.uint(1))
        if not 0 < protocols.oldest <= protocols.newest:
            raise Malformed("range of protocol versions is empty or starts at zero")
        # Most relays share this one object, which saves memory.
        return SUPPORTED_PROTOCOL_VERSIONS if protocols == SUPPORTED_PROTOCOL_VERSIONS else protocols

    def encode(self) -> bytes:
        return bytes(self)

    def overlaps(self, other: "ProtocolVersionRange") -> bool:
        return self.oldest <= other.newest and other.oldest <= self.newest


class ReleaseVersion(NamedTuple):
    """A version number of the software. A security fix needs a new release, but seldom a new protocol."""

    major: int = 0
    minor: int = 0
    patch: int = 0

    @classmethod
    def parse(cls, text: str) -> "ReleaseVersion":
        if not re.fullmatch(r"[0-9]{1,4}\.[0-9]{1,4}\.[0-9]{1,4}", text):
            raise ValueError(f"{text!r} is not a release: write it like {__version__}")
        return cls(*map(int, text.split(".")))

    @classmethod
    def read(cls, reader: Reader) -> "ReleaseVersion":
        return cls(reader.uint(2), reader.uint(2), reader.uint(2))

    def encode(self) -> bytes:
        return b"".join(number.to_bytes(2) for number in self)

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"


class UpgradeAdvice(NamedTuple):
    """The authorities' recommended and required software releases.

    A release older than `recommended` warns its user, and a release older than `required` stops using the
    network.
    """

    recommended: ReleaseVersion = ReleaseVersion()
    required: ReleaseVersion = ReleaseVersion()

    @classmethod
    def read(cls, reader: Reader) -> "UpgradeAdvice":
        return cls(ReleaseVersion.read(reader), ReleaseVersion.read(reader))

    def encode(self) -> bytes:
        return self.recommended.encode() + self.required.encode()

    @property
    def mandatory_upgrade_message(self) -> str | None:
        """A message that says this release is too old to use the network, or None if it is not."""
        if self.required <= CURRENT_RELEASE:
            return None
        return (
            f"this is Lanternfish {CURRENT_RELEASE}, and the network now needs {self.required} or later:"
            " upgrade to go on; your keys and downloads are kept"
        )

    @property
    def warning(self) -> str | None:
        """A message that tells the user to upgrade, or None if this release is recent enough."""
        if self.mandatory_upgrade_message:
            return f"{self.mandatory_upgrade_message[0].upper()}{self.mandatory_upgrade_message[1:]}."
        if self.recommended <= CURRENT_RELEASE:
            return None
        return (
            f"This is Lanternfish {CURRENT_RELEASE}, and the network recommends {self.recommended} or later."
            " It still works, but please upgrade soon."
        )


SUPPORTED_PROTOCOL_VERSIONS = ProtocolVersionRange(5, 5)
# The first release that speaks that protocol. Authorities require it, which tells earlier ones to upgrade.
OLDEST_COMPATIBLE_RELEASE = ReleaseVersion(0, 5, 0)
CURRENT_RELEASE = ReleaseVersion.parse(__version__)
NO_UPGRADE_ADVICE = UpgradeAdvice()
