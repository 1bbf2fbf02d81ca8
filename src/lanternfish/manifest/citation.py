"""Links that can be cited: they may name a file, and may follow a collection through its editions.

    lanternfish:LETTERS[/PATH][#NUMBER]                    exact bytes
    lanternfish:collection-LETTERS/NAME[/PATH][#NUMBER]    what a catalogue now lists under NAME

Names are percent-encoded. The number is a page of a document, or a second of a recording.
"""

import re
from dataclasses import dataclass
from urllib.parse import quote, unquote

from lanternfish.manifest.names import invalid_name_reason
from lanternfish.manifest.share_uri import (
    SHARE_URI_SCHEME,
    ShareUri,
    find_uri,
    format_uri,
    mentions_scheme,
    parse_uri_body,
)

COLLECTION_URI_PREFIX = f"{SHARE_URI_SCHEME}collection-"
_CATALOGUE_KEY_SIZE = 32


@dataclass(frozen=True, slots=True, repr=False)
class ListedCollection:
    """Names whichever edition of a collection a catalogue lists."""

    catalogue_key: bytes
    name: str

    def __str__(self) -> str:
        return f"{format_uri(COLLECTION_URI_PREFIX, self.catalogue_key)}/{_encoded(self.name)}"


@dataclass(frozen=True, slots=True, repr=False)
class Citation:
    """A link to a collection, or to a file or folder within it."""

    collection: ShareUri | ListedCollection
    path: str | None = None
    start: int | None = None

    @classmethod
    def find(cls, text: str) -> "Citation":
        """Returns the one link in a text that a person has pasted. Raises ValueError otherwise."""
        if not mentions_scheme(text, COLLECTION_URI_PREFIX):
            names, start = _names_after(str(uri := ShareUri.find(text)), text)
            return cls(uri, "/".join(names) or None, start)
        head = find_uri(text, COLLECTION_URI_PREFIX, lambda _: _CATALOGUE_KEY_SIZE)
        names, start = _names_after(head, text)
        if not names:
            raise ValueError("this link lacks the collection's name at its end; copy the whole of it again")
        key = parse_uri_body(head, COLLECTION_URI_PREFIX, _CATALOGUE_KEY_SIZE)
        return cls(ListedCollection(key, names[0]), "/".join(names[1:]) or None, start)

    def __str__(self) -> str:
        path, start = f"/{_encoded(self.path)}" if self.path else "", f"#{self.start}" if self.start else ""
        return f"{self.collection}{path}{start}"


def _encoded(path: str) -> str:
    return re.sub(r"\.\Z", "%2E", quote(path))  # A full stop at the end would be taken for a sentence's.


def _names_after(head: str, text: str) -> tuple[list[str], int | None]:
    """Returns the names and the number that follow a link's letters, which may have been wrapped."""
    text = text.strip()
    letters = "[^a-z0-9]*".join(head.removeprefix(SHARE_URI_SCHEME).replace("-", ""))
    if "/" not in text or not (found := re.search(rf"{letters}/([^\r\n]*)", text, re.IGNORECASE)):
        return [], None
    # A link that stands alone may have been typed with spaces. In prose, one ends it.
    if found.end() == len(text) and text.lower().startswith(head):
        tail = found[1].rstrip(".")
    else:
        tail = re.split(r'[\s<>"`]', found[1])[0].rstrip(".,;:!?)]'*\u201d\u2019\u00bb")
    numbered = re.fullmatch("(.*)#([0-9]{1,9})", tail)
    names = [
        unquote(name, errors="surrogateescape") for name in (numbered[1] if numbered else tail).split("/")
    ]
    if any(map(invalid_name_reason, names := [*filter(None, names)])):
        raise ValueError("this link ends in a name that no file can have; copy the whole of it again")
    return names, int(numbered[2]) if numbered else None
