"""Links that can be cited: they may name a file, and may follow a collection through its editions.

    lanternfish:LETTERS[/PATH][#NUMBER]                    exact bytes
    lanternfish:collection-LETTERS/NAME[/PATH][#NUMBER]    what a catalogue now lists under NAME

Names are percent-encoded. The number is a page of a document, or a second of a recording. A lasting link's
letters hold the catalogue's key, a checksum of all that was printed after them, and the collection's id.
Links of 0.3.0 lack the id, and those of 0.2.0 the checksum too.
"""

import re
from dataclasses import dataclass, field, replace
from urllib.parse import quote, unquote

from lanternfish.manifest.link_tails import (
    NAMES_CHECKSUM_SIZE,
    names_checksum,
    readings_of,
    split_checked_names,
)
from lanternfish.manifest.names import invalid_name_reason
from lanternfish.manifest.share_uri import (
    MISTYPED_LINK_MESSAGE,
    SEVERAL_LINKS_MESSAGE,
    SHARE_URI_SCHEME,
    ShareUri,
    find_uri_bodies,
    format_uri,
)

COLLECTION_URI_PREFIX = f"{SHARE_URI_SCHEME}collection-"
UNCLEAR_END_MESSAGE = "it is not clear where this link ends; give only the link, on one line"
COLLECTION_ID_SIZE = 6
_CATALOGUE_KEY_SIZE = 32
_ID_OFFSET = _CATALOGUE_KEY_SIZE + NAMES_CHECKSUM_SIZE


@dataclass(frozen=True, slots=True, repr=False)
class ListedCollection:
    """Names whichever edition of a collection a catalogue lists."""

    catalogue_key: bytes
    name: str
    id: str = ""  # In hexadecimal. It tells the collection from another that has since been given its name.
    has_checksum: bool = field(default=True, compare=False)  # Whether the link that it was read from had one.

    def __str__(self) -> str:
        return self.link_to("")

    def link_to(self, place: str) -> str:
        names = f"/{_encoded(self.name)}{place}"
        checked = names_checksum(unquote(names)) + bytes.fromhex(self.id) if self.has_checksum else b""
        return format_uri(COLLECTION_URI_PREFIX, self.catalogue_key + checked) + names


@dataclass(frozen=True, slots=True, repr=False)
class Citation:
    """A link to a collection, or to a file or folder within it."""

    collection: ShareUri | ListedCollection
    path: str | None = None
    start: int | None = None
    # What was pasted, if only the catalogue can show where the collection's name ends in it.
    unclear_text: str | None = field(default=None, compare=False)

    @classmethod
    def find(cls, text: str) -> "Citation":
        """Returns the one link in a text that a person has pasted. Raises ValueError otherwise."""
        first, *others = _find_readings(text)
        if others and all(other.collection == first.collection for other in others):
            raise ValueError(UNCLEAR_END_MESSAGE)
        return replace(first, unclear_text=text) if others else first

    def readings(self) -> list["Citation"]:
        return _find_readings(self.unclear_text) if self.unclear_text else [self]

    def __str__(self) -> str:
        place = (f"/{_encoded(self.path)}" if self.path else "") + (f"#{self.start}" if self.start else "")
        if isinstance(self.collection, ListedCollection):
            return self.collection.link_to(place)
        return f"{self.collection}{place}"


def is_collection_id(text: str) -> bool:
    return bool(re.fullmatch("[0-9a-f]{2}" * COLLECTION_ID_SIZE, text))


def _encoded(path: str) -> str:
    return re.sub(r"\.\Z", "%2E", quote(path))  # A full stop at the end would be taken for a sentence's.


def _find_readings(text: str) -> list[Citation]:
    """Returns the readings that every mention of the text's one link allows. There is at least one."""
    sizes = _CATALOGUE_KEY_SIZE, _ID_OFFSET, _ID_OFFSET + COLLECTION_ID_SIZE
    bodies = [body for size in sizes for body in find_uri_bodies(text, COLLECTION_URI_PREFIX, size)]
    if bodies and (bodies[1:] or find_uri_bodies(text, SHARE_URI_SCHEME, ShareUri.SIZE)):
        raise ValueError(SEVERAL_LINKS_MESSAGE)
    target = bodies[0] if bodies else ShareUri.find(text)
    head = format_uri(COLLECTION_URI_PREFIX, target) if isinstance(target, bytes) else str(target)
    spelling = "[^a-z0-9]*".join(filter(str.isalnum, head))
    # Compiling that takes longer than all the rest of a request for a download.
    before, *tails = (
        ("", "") if text.strip() == head else re.split(spelling, text.strip(), flags=re.IGNORECASE)
    )
    is_alone = not before and len(tails) == 1
    first, *others = [_read_tail(target, tail, is_alone) for tail in tails or [""]]
    if not (readings := [one for one in first if all(one in other for other in others)]):
        raise ValueError(SEVERAL_LINKS_MESSAGE)
    return readings


def _read_tail(target: ShareUri | bytes, tail: str, is_alone: bool) -> list[Citation]:
    """`target` is an exact link, or the body of a lasting one's letters."""
    checked = ""
    if isinstance(target, bytes) and (checksum := target[_CATALOGUE_KEY_SIZE:_ID_OFFSET]):
        parts = split_checked_names(tail, checksum)
        if not parts or re.match(r"[.~%-]?\w", parts[1], re.ASCII):
            raise ValueError(MISTYPED_LINK_MESSAGE)
        checked, tail = parts
    has_unchecked_name = isinstance(target, bytes) and not checked
    texts = readings_of(tail, begins_with_listed_name=has_unchecked_name)
    if is_alone and tail.startswith("/") and len(tail.splitlines()) == 1:
        # A link that stands alone may have been typed with spaces. In prose, one ends it.
        typed = tail.rstrip(".")
        others = [one for one in texts if one.split("/")[:2] != typed.split("/")[:2]]
        texts = [typed, *others] if has_unchecked_name else [typed]
    readings, faults = list[Citation](), list[ValueError]()
    for text in texts:
        try:
            readings.append(_parse_names(target, checked + (text if text.startswith(("/", "#")) else "")))
        except ValueError as fault:
            faults.append(fault)
    if not readings:
        raise faults[0]
    return [*dict.fromkeys(readings)]


def _parse_names(target: ShareUri | bytes, text: str) -> Citation:
    numbered = re.fullmatch("(/.*)#([0-9]{1,9})", text)
    text, start = (numbered[1], int(numbered[2])) if numbered else (text, None)
    names = [unquote(name, errors="surrogateescape") for name in text.split("/")[1:] if name]
    if any(map(invalid_name_reason, names)):
        raise ValueError("this link ends in a name that no file can have; copy the whole of it again")
    if isinstance(target, ShareUri):
        return Citation(target, "/".join(names) or None, start)
    if not names:
        raise ValueError("this link lacks the collection's name at its end; copy the whole of it again")
    key, has_checksum = target[:_CATALOGUE_KEY_SIZE], len(target) > _CATALOGUE_KEY_SIZE
    listed = ListedCollection(key, names[0], target[_ID_OFFSET:].hex(), has_checksum)
    return Citation(listed, "/".join(names[1:]) or None, start)
