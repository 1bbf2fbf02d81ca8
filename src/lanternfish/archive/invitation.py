"""Invitations: links that name a federation, its network and its catalogues (see docs/protocol.md).

An invitation is untrusted input, and its name and titles are not authenticated. The user compares its
fingerprint, which covers every byte, with the fingerprint that the federation has published.
"""

import base64
from collections.abc import Mapping
from dataclasses import dataclass

from lanternfish.archive.pointer import CatalogueUri, readable_fingerprint
from lanternfish.crypto import KEY_SIZE
from lanternfish.directory import Network
from lanternfish.manifest import shown
from lanternfish.manifest.share_uri import (
    MAX_LINK_TEXT_CHARACTERS,
    find_uri,
    format_uri,
    mentions_scheme,
    parse_uri_body,
)
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import length_prefixed

# Invitations use the same URI scheme as collection links, so that one URI handler opens both.
INVITATION_PREFIX = "lanternfish:invitation-"

# An invitation that exceeds any of these limits is refused.
MAX_INVITATION_BYTES = 4096  # The most bytes in an encoded invitation.
MAX_CATALOGUES_PER_INVITATION = 16
MAX_INVITATION_NAME_BYTES = 150  # The most bytes in the federation's name, and in each catalogue's title.

_CONTEXT = b"lanternfish invitation"


@dataclass(frozen=True, repr=False)
class Invitation:
    """A federation's name, network settings and catalogues, which can be written as one link.

    Use `create` or `parse` to make one. Both raise ValueError with a message for the user.
    """

    name: str
    network: Network
    catalogues: Mapping[CatalogueUri, str]  # Maps each catalogue's link to its title, which may be empty.
    _encoded: bytes

    @classmethod
    def create(cls, name: str, network: Network, catalogues: Mapping[CatalogueUri, str]) -> "Invitation":
        """Builds an invitation. Catalogue titles that are too long are truncated."""
        if len(catalogues) > MAX_CATALOGUES_PER_INVITATION:
            raise ValueError(
                f"an invitation can name {MAX_CATALOGUES_PER_INVITATION} catalogues at most; name fewer"
            )
        if len(encoded_name := shown(name).encode()) > MAX_INVITATION_NAME_BYTES:
            raise ValueError(
                f"the federation's name may have {MAX_INVITATION_NAME_BYTES} bytes at most;"
                " choose a shorter one"
            )
        body = length_prefixed(encoded_name) + length_prefixed(network.encode()) + bytes([len(catalogues)])
        for uri, title in catalogues.items():
            body += uri.key + length_prefixed(
                shown(title).encode()[:MAX_INVITATION_NAME_BYTES].decode(errors="ignore").encode()
            )
        return cls.decode(length_prefixed(body))

    @classmethod
    def parse(cls, text: str) -> "Invitation":
        """Finds an invitation link in a text and decodes it."""
        if len(text) > MAX_LINK_TEXT_CHARACTERS:
            raise ValueError("this is too long to be an invitation; give only the link, or its file")
        if not mentions_scheme(text, INVITATION_PREFIX):
            raise ValueError(
                f"this is not an invitation; an invitation is a link that starts with '{INVITATION_PREFIX}'"
            )
        uri = find_uri(text, INVITATION_PREFIX, _stated_size)
        encoded = parse_uri_body(uri, INVITATION_PREFIX, _stated_size(uri.removeprefix(INVITATION_PREFIX)))
        try:
            return cls.decode(encoded)
        except ValueError as error:
            raise ValueError(f"this invitation cannot be used ({error}); ask for another") from None

    @classmethod
    def decode(cls, encoded: bytes) -> "Invitation":
        """Decodes an invitation.

        Bytes after the last catalogue are ignored, as later releases may add fields.
        """
        if len(encoded) > MAX_INVITATION_BYTES:
            raise Malformed("it is too long")
        reader = Reader(Reader(encoded).read_length_prefixed())
        name, network = _read_text(reader), Network.read(Reader(reader.read_length_prefixed()))
        if (count := reader.uint(1)) > MAX_CATALOGUES_PER_INVITATION:
            raise Malformed("it names too many catalogues")
        catalogues = {CatalogueUri(reader.take(KEY_SIZE)): _read_text(reader) for _ in range(count)}
        # Pass the network through the network file's parser, which enforces further rules, such as that a
        # real network has public addresses.
        return cls(name, Network.parse(network.to_toml()), catalogues, encoded)

    @property
    def fingerprint(self) -> str:
        return readable_fingerprint(_CONTEXT + self._encoded)

    def __str__(self) -> str:
        return format_uri(INVITATION_PREFIX, self._encoded)

    def to_file_text(self) -> str:
        """The text of an invitation file, which explains itself to somebody who opens it in an editor."""
        return (
            f"{self}\n\nThis is an invitation to Lanternfish from {self.name}.\n"
            "Open this file with Lanternfish, or paste the link above into its welcome page.\n"
        )


def _stated_size(letters: str) -> int:
    """An invitation begins with its own length."""
    return 2 + int.from_bytes(base64.b32decode(letters[:8], casefold=True)[:2])


def _read_text(reader: Reader) -> str:
    if len(field := reader.read_length_prefixed()) > MAX_INVITATION_NAME_BYTES:
        raise Malformed("a name is too long")
    return " ".join(shown(field.decode(errors="replace")).split())
