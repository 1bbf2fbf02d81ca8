"""An invitation: one link that names a federation, its network and its catalogues (docs/protocol.md).

An invitation comes from a stranger. Its name and titles are only claims, and its fingerprint, which covers
every byte, is what a person compares with the one that the federation has made known.
"""

import base64
import re
from collections.abc import Mapping
from dataclasses import dataclass

from lanternfish.archive.pointer import CatalogueUri, fingerprint_of
from lanternfish.crypto import KEY_SIZE
from lanternfish.directory import Network
from lanternfish.manifest import shown
from lanternfish.manifest.share_uri import CHECKSUM, read_uri, write_uri
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import sized

# It shares the scheme of a collection's link, so that the same handler opens both.
PREFIX = "lanternfish:invitation-"

# An invitation that exceeds any of these limits is refused.
MAX_TEXT = 16 << 10  # characters of a file or a message that holds the link
MAX_BODY = 4096  # bytes
MAX_CATALOGUES = 16
MAX_NAME = 150  # bytes of the federation's name, and of each title

_CONTEXT = b"lanternfish invitation"


@dataclass(frozen=True, repr=False)
class Invitation:
    """Make one with `create` or `parse`. Both raise ValueError, with a message for a person."""

    name: str
    network: Network
    catalogues: Mapping[CatalogueUri, str]  # each with its title, which may be empty
    _encoded: bytes

    @classmethod
    def create(cls, name: str, network: Network, catalogues: Mapping[CatalogueUri, str]) -> "Invitation":
        """Titles that are too long are shortened."""
        if len(catalogues) > MAX_CATALOGUES:
            raise ValueError(f"an invitation can name {MAX_CATALOGUES} catalogues at most")
        if len(encoded_name := shown(name).encode()) > MAX_NAME:
            raise ValueError(f"the name may have {MAX_NAME} bytes at most")
        body = sized(encoded_name) + sized(network.encode()) + bytes([len(catalogues)])
        for uri, title in catalogues.items():
            body += uri.key + sized(shown(title).encode()[:MAX_NAME].decode(errors="ignore").encode())
        return cls.decode(sized(body))

    @classmethod
    def parse(cls, text: str) -> "Invitation":
        """Finds the link in a text. It states its own length, so it survives being wrapped in an e-mail."""
        if len(text) > MAX_TEXT:
            raise ValueError("this is too long to be an invitation; give only the link, or its file")
        _, found, letters = re.sub(r"[\s>]", "", text).lower().partition(PREFIX)
        if not found:
            raise ValueError(
                f"this is not an invitation; an invitation is a link that starts with '{PREFIX}'"
            )
        try:
            size = 2 + int.from_bytes(base64.b32decode(letters[:8], casefold=True)[:2])
        except ValueError:
            size = 0
        encoded = read_uri(PREFIX + letters[: ((size + CHECKSUM) * 8 + 4) // 5], PREFIX, size)
        try:
            return cls.decode(encoded)
        except ValueError as error:
            raise ValueError(f"this invitation cannot be used ({error}); ask for another") from None

    @classmethod
    def decode(cls, encoded: bytes) -> "Invitation":
        """Bytes after the last catalogue are left for later releases to use."""
        if len(encoded) > MAX_BODY:
            raise Malformed("it is too long")
        reader = Reader(Reader(encoded).sized())
        name, network = _read_text(reader), Network.read(Reader(reader.sized()))
        if (count := reader.uint(1)) > MAX_CATALOGUES:
            raise Malformed("it names too many catalogues")
        catalogues = {CatalogueUri(reader.take(KEY_SIZE)): _read_text(reader) for _ in range(count)}
        # A network file has more rules than the encoding, such as that real networks have public addresses.
        return cls(name, Network.parse(network.to_toml()), catalogues, encoded)

    @property
    def fingerprint(self) -> str:
        return fingerprint_of(_CONTEXT + self._encoded)

    def __str__(self) -> str:
        return write_uri(PREFIX, self._encoded)

    def to_file(self) -> str:
        """The text of an invitation file, which explains itself to somebody who opens it in an editor."""
        return (
            f"{self}\n\nThis is an invitation to Lanternfish from {self.name}.\n"
            "Open this file with Lanternfish, or paste the link above into its welcome page.\n"
        )


def _read_text(reader: Reader) -> str:
    if len(field := reader.sized()) > MAX_NAME:
        raise Malformed("a name is too long")
    return " ".join(shown(field.decode(errors="replace")).split())
