"""The JSON format of a catalogue. All text in a catalogue comes from its publisher, and is untrusted."""

from typing import Annotated

import msgspec

from lanternfish.archive.dublin_core import DublinCore
from lanternfish.manifest import ShareUri
from lanternfish.wire import Malformed

CATALOGUE_FILE_NAME = "catalogue.json"
# The largest catalogue, in bytes. That fits about 40,000 collections with a short description of each.
MAX_CATALOGUE_BYTES = 16 << 20
# The most bytes that lists of file names may take in a whole catalogue, and for one collection. The names are
# included only so that users can search for files.
MAX_FILE_NAMES_BYTES = 8 << 20
MAX_FILE_NAMES_BYTES_PER_COLLECTION = 256 << 10

NonNegativeCount = Annotated[int, msgspec.Meta(ge=0, le=1 << 50)]
# An alias is needed because the catalogue entry has a field named `bytes`, which hides the built-in type.
JpegBytes = bytes


class CatalogueEntry(msgspec.Struct, frozen=True):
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

    def __post_init__(self) -> None:
        ShareUri.parse(self.link)

    def to_dublin_core(self) -> DublinCore:
        """Returns the collection's metadata, truncated to the limits in case the publisher exceeded them."""
        return (
            DublinCore(description=self.description)
            .with_defaults_from(self.about or DublinCore())
            .truncated_to_limits()
        )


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


class Catalogue(msgspec.Struct, frozen=True):
    """A publisher's list of collections, as stored in one edition's `catalogue.json`."""

    title: str
    publisher: str  # The publisher's self-declared name. Only the catalogue's key is authenticated.
    collections: tuple[CatalogueEntry, ...]

    def encode(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self), indent=1) + b"\n"

    def changes_since(self, earlier: "Catalogue") -> EditionChanges:
        names = {item.name for item in earlier.collections}
        known = {(item.link, item.description, item.about) for item in earlier.collections}
        different = {
            at: item.name in names
            for at, item in enumerate(self.collections)
            if (item.link, item.description, item.about) not in known
        }
        return EditionChanges(
            tuple(at for at, was_listed in different.items() if not was_listed),
            tuple(at for at, was_listed in different.items() if was_listed),
            len(names - {item.name for item in self.collections}),
        )

    @classmethod
    def decode(cls, document: bytes) -> "Catalogue":
        try:
            return msgspec.json.decode(document, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise Malformed("the file is not a valid catalogue") from None
