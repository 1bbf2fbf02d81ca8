"""The share URI, which is the link that people exchange to share a collection.

Anyone who has the URI can download the collection, so it must never appear in logs.
"""

import base64
import contextlib
import hashlib
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import ClassVar

from lanternfish.manifest.merkle import HASH_SIZE

SHARE_URI_SCHEME = "lanternfish:"
URI_CHECKSUM_SIZE = 4

# The largest manifest, in bytes. The size is limited because a downloader must hold a whole manifest in
# memory before verifying it. A manifest of 100,000 files takes about 9 MB.
MAX_MANIFEST_BYTES = 16 << 20

# The most characters in a message or file in which a link is looked for.
MAX_LINK_TEXT_CHARACTERS = 16 << 10

MISTYPED_LINK_MESSAGE = "this link is cut short or mistyped; copy the whole of it again"
SEVERAL_LINKS_MESSAGE = "this has several different links; give one at a time"
_WRONG_KIND = "this is not a link of the right kind; give one that starts with '{}'"
_DEBRIS = re.compile("[^a-z0-9:]+")  # What wrapping, quoting and hyphenation may put into a link.
_BASE32 = re.compile("[a-z2-7]+")
_AS_DIGITS = str.maketrans("abcdefghijklmnopqrstuvwxyz234567", "0123456789abcdefghijklmnopqrstuv")


@dataclass(frozen=True, slots=True)
class ShareUri:
    """Identifies a collection by the SHA-256 hash and size of its manifest, like a magnet link."""

    SIZE: ClassVar = HASH_SIZE + 4

    info_hash: bytes = field(repr=False)
    manifest_size: int  # The URI includes the manifest's size, so that a peer cannot misreport that size.

    @classmethod
    def for_manifest(cls, manifest: bytes) -> "ShareUri":
        return cls(hashlib.sha256(manifest).digest(), len(manifest))

    @classmethod
    def parse(cls, text: str) -> "ShareUri":
        uri = cls.decode(parse_uri_body(text, SHARE_URI_SCHEME, cls.SIZE))
        if not 0 < uri.manifest_size <= MAX_MANIFEST_BYTES:
            raise ValueError("this link names a list of files of an impossible size; ask for another link")
        return uri

    @classmethod
    def find(cls, text: str) -> "ShareUri":
        """Like `parse`, for text that a person has pasted."""
        return cls.parse(find_uri(text, SHARE_URI_SCHEME, lambda _: cls.SIZE))

    @classmethod
    def decode(cls, encoded: bytes) -> "ShareUri":
        return cls(encoded[:HASH_SIZE], int.from_bytes(encoded[HASH_SIZE:]))

    def encode(self) -> bytes:
        return self.info_hash + self.manifest_size.to_bytes(self.SIZE - HASH_SIZE)

    def __str__(self) -> str:
        return format_uri(SHARE_URI_SCHEME, self.encode())


@lru_cache(maxsize=64)  # Base 32 is slow, and the code that serves a link spells it again and again.
def format_uri(scheme: str, body: bytes) -> str:
    return scheme + base64.b32encode(body + _checksum(scheme, body)).decode().rstrip("=").lower()


def is_whole_uri(text: str) -> bool:
    """Whether a text is just one URI, of any kind, with a right checksum."""
    if found := re.fullmatch("([a-z:-]+[:-])([a-z2-7]{8,})", text.strip().lower()):
        with contextlib.suppress(ValueError):
            return bool(parse_uri_body(found[0], found[1], len(found[2]) * 5 // 8 - URI_CHECKSUM_SIZE))
    return False


def mentions_scheme(text: str, scheme: str) -> bool:
    return _letters(scheme) in _letters(text)


def find_uri(text: str, scheme: str, size_of: Callable[[str], int]) -> str:
    """Returns the one URI of a scheme in a text, as `format_uri` spells it. Raises ValueError otherwise.

    The URI may be wrapped, quoted and surrounded by prose, because its length is known and its checksum shows
    whether it is whole. `size_of` gives the size of the body, from the letters that follow the scheme.
    """
    found = find_uri_bodies(text, scheme, size_of)
    if re.fullmatch(rf"{re.escape(scheme)}\w+\?\S+", text.strip().lower()):
        raise ValueError("a link takes no parameters; give it without the '?' and what follows")
    if len(found) > 1:
        raise ValueError(SEVERAL_LINKS_MESSAGE)
    if not found:
        raise ValueError(
            MISTYPED_LINK_MESSAGE if mentions_scheme(text, scheme) else _WRONG_KIND.format(scheme)
        )
    return format_uri(scheme, found.pop())


def find_uri_bodies(text: str, scheme: str, size_of: int | Callable[[str], int]) -> set[bytes]:
    """Returns the body of each whole URI of a scheme in a text."""
    if len(text) > MAX_LINK_TEXT_CHARACTERS:
        raise ValueError("this is too long to be a link; give only the link")
    found = set()
    for letters in _letters(text).split(_letters(scheme))[1:]:
        with contextlib.suppress(ValueError):
            size = size_of if isinstance(size_of, int) else size_of(letters)
            uri = scheme + letters[: ((size + URI_CHECKSUM_SIZE) * 8 + 4) // 5]
            found.add(parse_uri_body(uri, scheme, size))
    return found


def _letters(text: str) -> str:
    return _DEBRIS.sub("", text.lower())


def parse_uri_body(text: str, scheme: str, size: int) -> bytes:
    """Validates a URI's scheme, length and checksum, and returns its decoded body.

    Without the checksum, a mistyped URI would start a search for a collection that does not exist.
    """
    text = text.strip().lower()
    if not text.startswith(scheme):
        raise ValueError(_WRONG_KIND.format(scheme))
    letters = text.removeprefix(scheme)
    # `base64` takes five times as long, which adds up to seconds for the links in a large catalogue.
    spare_bits = 5 * len(letters) - 8 * (size + URI_CHECKSUM_SIZE)
    if 0 <= spare_bits < 5 and _BASE32.fullmatch(letters):
        number, padding = divmod(int(letters.translate(_AS_DIGITS), 32), 1 << spare_bits)
        decoded = number.to_bytes(size + URI_CHECKSUM_SIZE)
        if not padding and decoded[size:] == _checksum(scheme, decoded[:size]):
            return decoded[:size]
    raise ValueError(MISTYPED_LINK_MESSAGE)


def _checksum(scheme: str, body: bytes) -> bytes:
    return hashlib.sha256(scheme.encode() + body).digest()[:URI_CHECKSUM_SIZE]
