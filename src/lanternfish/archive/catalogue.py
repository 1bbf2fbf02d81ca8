"""The JSON format of a catalogue.

All text in a catalogue comes from its publisher, and is untrusted. Every limit is applied once, in
`Catalogue.decode`, so code that holds a `Catalogue` need not check them again.
"""

import hashlib
import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from datetime import date
from typing import Annotated

import msgspec
from msgspec.structs import replace

from lanternfish.archive.covers import is_cover_safe_to_decode
from lanternfish.archive.dublin_core import MAX_DESCRIPTION_CHARACTERS, DublinCore
from lanternfish.manifest import ShareUri
from lanternfish.manifest.citation import is_collection_id
from lanternfish.wire import Malformed

CATALOGUE_FILE_NAME = "catalogue.json"
# The largest catalogue, in bytes. That fits about 40,000 collections with a short description of each.
MAX_CATALOGUE_BYTES = 16 << 20
# An edition is one file, whose manifest has about 200 bytes. One with a larger manifest is not fetched, since
# empty files and folders would take memory and disk space without counting towards its size.
MAX_EDITION_MANIFEST_BYTES = 512
# The most bytes that lists of file names may take in a whole catalogue, and for one collection. The names are
# included only so that users can search for files.
MAX_FILE_NAMES_BYTES = 8 << 20
MAX_FILE_NAMES_BYTES_PER_COLLECTION = 256 << 10
# Each name counts as this many bytes more than its length, for its quotation marks and indentation.
FILE_NAME_OVERHEAD_BYTES = 8
MAX_FILE_NAME_CHARACTERS = 4096  # A longer path is cut.
# A catalogue's title, its publisher's name and a collection's name are cut to this many characters.
MAX_NAME_CHARACTERS = 255
# A catalogue with more commas than this is refused unread, because each value costs about 90 bytes of memory
# however short it is. A published one has an indented line for each value, of about 20 bytes or more.
MAX_CATALOGUE_VALUES = MAX_CATALOGUE_BYTES // 14
MAX_SUBJECTS = 300_000  # In a catalogue with more than this in all, the later collections lose theirs.
MAX_ENDED_EDITIONS = 32  # A publisher that has more counts them as a takedown of all earlier ones.
MAX_ALLOWED_EDITIONS = 32  # A collection's further earlier editions are ignored.

_BEFORE_ENTRY_LINK = b'\n   "link": "'  # The link of an earlier edition is indented further.
_ENTRY_START, _ENTRY_END = b"\n  {", b"\n  }"

NonNegativeCount = Annotated[int, msgspec.Meta(ge=0, le=1 << 50)]
# An alias is needed because the catalogue entry has a field named `bytes`, which hides the built-in type.
JpegBytes = bytes


class AllowedEdition(msgspec.Struct, frozen=True):
    """An earlier edition of a collection, which mirrors may go on serving."""

    link: str
    files: NonNegativeCount
    bytes: NonNegativeCount


class DescribedFiles(msgspec.Struct, frozen=True):
    """Names the part of the edition's companion that describes a collection's files."""

    part: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]  # Its SHA-256.
    files: NonNegativeCount


class Previews(msgspec.Struct, frozen=True):
    """Names the companion that has small copies of a collection's pictures."""

    companion: str  # Its link.
    bytes: NonNegativeCount


class CatalogueEntry(msgspec.Struct, frozen=True, gc=False):  # That saves 16 bytes of each.
    """One collection's entry in a catalogue: its name, link, size and descriptive metadata."""

    name: str
    link: str
    files: NonNegativeCount
    bytes: NonNegativeCount
    description: str = ""
    # The paths of the collection's first files. The field is unset, rather than empty, in older editions, so
    # that they still encode to the bytes that were signed.
    names: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # The Dublin Core metadata, except for the description, which has its own field.
    about: DublinCore | msgspec.UnsetType = msgspec.UNSET
    cover: JpegBytes | msgspec.UnsetType = msgspec.UNSET
    earlier: tuple[AllowedEdition, ...] | msgspec.UnsetType = msgspec.UNSET

    cited_as: str | msgspec.UnsetType = msgspec.UNSET  # The name in its lasting link, if that is not `name`.
    # Drawn at random when the collection is first listed, and kept from one edition to the next.
    id: str | msgspec.UnsetType = msgspec.UNSET
    # Set if its publisher cannot tell whether another collection has had its lasting name.
    needs_id: bool | msgspec.UnsetType = msgspec.UNSET
    # This changes whenever the collection is taken down, and not when a link is merely replaced.
    takedowns: NonNegativeCount | msgspec.UnsetType = msgspec.UNSET
    # The day on which it was first listed, or last gained files. A time would show when its publisher works.
    added: date | msgspec.UnsetType = msgspec.UNSET
    described: DescribedFiles | msgspec.UnsetType = msgspec.UNSET
    previews: Previews | msgspec.UnsetType = msgspec.UNSET
    # The `mark_of_link` of each older edition that has been ended by itself, which stops no other's seeders.
    ended: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET

    def has_ended(self, link: str) -> bool:
        return bool(self.ended) and mark_of_link(link) in (self.ended or ())

    def ending(self, links: Iterable[str], known: Iterable[str] = ()) -> "CatalogueEntry":
        """Adds these older editions, and the `known` marks, to `ended`. If it overflows, all are ended."""
        marks = {*known, *(self.ended or ()), *map(mark_of_link, links)} - {*map(mark_of_link, self.links)}
        if len(marks) > MAX_ENDED_EDITIONS:
            return replace(self, ended=msgspec.UNSET, takedowns=(self.takedowns or 0) + 1)
        return replace(self, ended=tuple(sorted(marks)) or msgspec.UNSET)

    @property
    def links(self) -> tuple[str, ...]:
        return self.link, *(old.link for old in self.earlier or ())

    @property
    def lasting_name(self) -> str:
        return self.cited_as or self.name

    def to_dublin_core(self) -> DublinCore:
        """Returns the collection's metadata, without its empty elements."""
        return replace(self.about or DublinCore(), description=self.description).truncated_to_limits()


def mark_of_link(link: str) -> str:
    """It cannot be used to fetch the collection."""
    return hashlib.sha256(link.encode()).hexdigest()[:12]


class EntryIndex:
    """Finds entries by their links, or as the continuation of an earlier edition's entry."""

    def __init__(self, entries: Sequence[CatalogueEntry]) -> None:
        self._by_link = {link: one for one in entries for link in one.links}
        self._by_id, self._by_name = dict[str, list[CatalogueEntry]](), dict[str, list[CatalogueEntry]]()
        self._without_id_by_name: dict[str, list[CatalogueEntry]] = {}
        for one in entries:
            if not one.id:
                self._without_id_by_name.setdefault(one.lasting_name, []).append(one)
            self._by_id.setdefault(one.id or "", []).append(one)
            self._by_name.setdefault(one.lasting_name, []).append(one)

    def with_link(self, link: str) -> CatalogueEntry | None:
        return self._by_link.get(link)

    def continuing(self, id: str, lasting_name: str) -> CatalogueEntry | None:
        """Returns the only entry with this id. The name decides only where either has no id."""
        found = self._by_id.get(id) if id else None
        found = found or (self._without_id_by_name if id else self._by_name).get(lasting_name, [])
        return found[0] if len(found) == 1 else None


class EditionChanges(msgspec.Struct, frozen=True):
    """The differences between two editions of a catalogue.

    Collections are identified by their index in the later edition.
    """

    new: tuple[int, ...]
    # Collections with the same name as in the earlier edition, but with different files or metadata.
    changed: tuple[int, ...]
    removed: int

    def counts_by_kind(self) -> dict[str, int]:
        return {"new": len(self.new), "changed": len(self.changed), "removed": self.removed}


class Catalogue(msgspec.Struct, frozen=True, weakref=True):
    """A publisher's list of collections, as stored in one edition's `catalogue.json`."""

    title: str
    publisher: str  # The publisher's self-declared name. Only the catalogue's key is authenticated.
    collections: tuple[CatalogueEntry, ...]
    descriptions: str | msgspec.UnsetType = msgspec.UNSET  # The link of the companion that describes files.

    def description_parts(self) -> tuple[str, ...]:
        return tuple(sorted({one.described.part for one in self.collections if one.described}))

    def encode(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self), indent=1) + b"\n"

    def allowed_editions(self) -> list[CatalogueEntry]:
        """Returns an entry for each earlier edition that mirrors may go on serving."""
        return [
            CatalogueEntry(item.name, old.link, old.files, old.bytes)
            for item in self.collections
            for old in item.earlier or ()
        ]

    def without(
        self, links: set[str], counts: Mapping[str, int], ended: Mapping[str, Iterable[str]]
    ) -> "Catalogue":
        """Returns this edition without these links. `counts` and `ended` add to each entry's, by link."""

        def reduced(item: CatalogueEntry) -> CatalogueEntry:
            earlier = tuple(old for old in item.earlier or () if old.link not in links)
            takedowns = (item.takedowns or 0) + counts.get(item.link, 0)
            item = replace(item, earlier=earlier or msgspec.UNSET, takedowns=takedowns or msgspec.UNSET)
            return item.ending(ended[item.link]) if item.link in ended else item

        return replace(
            self, collections=tuple(reduced(one) for one in self.collections if one.link not in links)
        )

    def links_changed_since(self, earlier: "Catalogue") -> list[str]:
        """Returns the links that an earlier edition gives out, and that are gone or described otherwise."""
        items = {item.link: item for item in self.collections}

        def is_kept(old: CatalogueEntry) -> bool:
            new = items.get(old.link)
            # A growing catalogue has less room for each cover and each list of names.
            return bool(
                new
                and (new.name, new.lasting_name) == (old.name, old.lasting_name)
                and new.to_dublin_core() == old.to_dublin_core()
                and (new.cover or not old.cover)
                and old.described in (msgspec.UNSET, new.described)
            )

        return [
            link
            for old in earlier.collections
            for link in old.links
            if not (is_kept(old) and link in items[old.link].links)
        ]

    def changes_since(self, earlier: "Catalogue") -> EditionChanges:
        known = {(item.link, item.description, item.about, item.described) for item in earlier.collections}
        # Several collections may have one name, so each earlier one accounts for only one that is listed now.
        unmatched = Counter(item.name for item in earlier.collections)
        different, new, changed = [], list[int](), list[int]()
        for at, item in enumerate(self.collections):
            if (item.link, item.description, item.about, item.described) in known:
                unmatched[item.name] -= 1
            else:
                different.append(at)
        for at in different:
            name = self.collections[at].name
            (changed if unmatched[name] > 0 else new).append(at)
            unmatched[name] -= 1
        return EditionChanges(tuple(new), tuple(changed), sum(max(0, left) for left in unmatched.values()))

    def links_dropped_since(self, earlier: "Catalogue") -> dict[str, str | None]:
        """Maps each link that is no longer listed to the link that its entry has now, or to None.

        An entry is known by its id, or else by its lasting name. If several such entries have changed, none
        can be followed. Failing that, it is the one entry that allows the link as its earlier edition.
        """
        dropped, added = _entries_only_in(earlier, self), _entries_only_in(self, earlier)
        index = EntryIndex(added)
        now = {
            one.link: new.link for one in dropped if (new := index.continuing(one.id or "", one.lasting_name))
        }
        claims = Counter(now.values())
        now = {old: new for old, new in now.items() if claims[new] == 1}
        allowing: dict[str, str | None] = {}
        for item in self.collections:
            for old in item.earlier or ():
                allowing[old.link] = None if old.link in allowing else item.link
        return {item.link: now.get(item.link) or allowing.get(item.link) for item in dropped}

    @classmethod
    def decode(cls, document: bytes) -> "Catalogue":
        """Parses a catalogue, and cuts off whatever exceeds the limits that an honest publisher keeps."""
        values = _count_values(document)
        try:
            whole = msgspec.json.decode(document, type=cls)
            descriptions = whole.descriptions and str(ShareUri.parse(whole.descriptions))
            for item in whole.collections:
                ShareUri.parse(item.link)
                for old in item.earlier or ():
                    ShareUri.parse(old.link)
                if item.previews and str(ShareUri.parse(item.previews.companion)) != item.previews.companion:
                    raise ValueError
        except (msgspec.DecodeError, ValueError, RecursionError):
            raise Malformed("the file is not a valid catalogue") from None
        title, publisher, items = whole.title, whole.publisher, [*whole.collections]
        del whole  # Each entry is then freed as it is replaced, so the catalogue is never in memory twice.
        room_for_names, room_for_subjects = MAX_FILE_NAMES_BYTES, MAX_SUBJECTS
        for at, unchecked in enumerate(items):
            items[at] = item = _within_limits(unchecked, room_for_names, room_for_subjects)
            room_for_names -= sum(map(_size_of_name, item.names or ()))
            room_for_subjects -= len(item.about.subject or ()) if item.about else 0
        catalogue = cls(
            title[:MAX_NAME_CHARACTERS], publisher[:MAX_NAME_CHARACTERS], tuple(items), descriptions
        )
        # A reader stores the catalogue with every description spelled out, and must read that back.
        if values + len(items) > MAX_CATALOGUE_VALUES:
            _count_values(msgspec.json.encode(catalogue))
        return catalogue


def _entries_only_in(catalogue: Catalogue, other: Catalogue) -> list[CatalogueEntry]:
    links = {item.link for item in other.collections}
    return [item for item in catalogue.collections if item.link not in links]


def lists_link(document: bytes, link: str) -> bool:
    """Whether a catalogue that `Catalogue.encode` wrote has an entry with this link. It decodes nothing."""
    return _BEFORE_ENTRY_LINK + f'{link}"'.encode() in document


def entry_with_link(document: bytes, link: str) -> CatalogueEntry | None:
    """Decodes only the entry that lists or allows a link, in a catalogue that `Catalogue.encode` wrote."""
    if not (found := re.search(rb'\n +"link": "%s"' % re.escape(link.encode()), document)):
        return None
    start, end = document.rindex(_ENTRY_START, 0, found.start()), document.index(_ENTRY_END, found.end())
    return msgspec.json.decode(document[start : end + len(_ENTRY_END)], type=CatalogueEntry)


def count_entries(document: bytes) -> int:
    """Counts the entries of a catalogue that `Catalogue.encode` wrote. It decodes nothing."""
    return document.count(_BEFORE_ENTRY_LINK)


def _count_values(document: bytes) -> int:
    if (count := document.count(b",")) > MAX_CATALOGUE_VALUES:
        raise Malformed("the catalogue has too many values")
    return count


def file_names_that_fit(names: Iterable[str], room: int) -> tuple[str, ...]:
    """Returns as many of the first names as a collection's entry may list in `room` bytes."""
    room, fitting = min(room, MAX_FILE_NAMES_BYTES_PER_COLLECTION), []
    for name in (name[:MAX_FILE_NAME_CHARACTERS] for name in names):
        if (room := room - _size_of_name(name)) < 0:
            break
        fitting.append(name)
    return tuple(fitting)


def _size_of_name(name: str) -> int:
    return len(name.encode()) + FILE_NAME_OVERHEAD_BYTES


def _within_limits(item: CatalogueEntry, room_for_names: int, room_for_subjects: int) -> CatalogueEntry:
    about = item.about and item.about.truncated_to_limits()
    if about and about.subject:
        about = replace(about, subject=about.subject[:room_for_subjects])
    return replace(
        item,
        name=item.name[:MAX_NAME_CHARACTERS],
        cited_as=item.cited_as and item.cited_as[:MAX_NAME_CHARACTERS],
        id=item.id if item.id and is_collection_id(item.id) else msgspec.UNSET,
        link=item.link.strip().lower(),
        description=item.description[:MAX_DESCRIPTION_CHARACTERS],
        names=item.names and file_names_that_fit(item.names, room_for_names),
        about=about,
        ended=item.ended and item.ended[:MAX_ENDED_EDITIONS],
        earlier=item.earlier
        and tuple(replace(one, link=one.link.strip().lower()) for one in item.earlier[:MAX_ALLOWED_EDITIONS]),
        cover=item.cover if item.cover and is_cover_safe_to_decode(item.cover) else msgspec.UNSET,
    )
