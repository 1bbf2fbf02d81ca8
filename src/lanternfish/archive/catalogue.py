"""The document that an edition holds. Its text is the publisher's, and may be anything."""

from typing import Annotated

import msgspec

from lanternfish.archive.dublin_core import About
from lanternfish.manifest import ShareUri
from lanternfish.wire import Malformed

FILE_NAME = "catalogue.json"
MAX_CATALOGUE = 16 << 20  # some 40,000 collections with a few lines about each
MAX_NAMES = 8 << 20  # bytes of that for the names of files, which are listed only so that they can be found
MAX_NAMES_EACH = 256 << 10

Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 50)]
Jpeg = bytes  # inside `Item`, the name `bytes` is one of its fields


class Item(msgspec.Struct, frozen=True):
    name: str
    link: str
    files: Count
    bytes: Count
    description: str = ""
    # The paths of its first files. An edition from before there were any must encode as it was signed.
    names: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    about: About | msgspec.UnsetType = msgspec.UNSET  # without the description
    cover: Jpeg | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        ShareUri.parse(self.link)

    def dublin_core(self) -> About:
        """All that is said about the collection, within the limits that a publisher should have kept to."""
        return About(description=self.description).over(self.about or About()).bounded()


class News(msgspec.Struct, frozen=True):
    """How an edition differs from an earlier one. A collection is given by its place in the later edition."""

    new: tuple[int, ...]
    changed: tuple[int, ...]  # these have the name of an earlier collection, and other files or descriptions
    removed: int

    def counts(self) -> dict[str, int]:
        return {"new": len(self.new), "changed": len(self.changed), "removed": self.removed}


class Catalogue(msgspec.Struct, frozen=True):
    title: str
    publisher: str  # only a claim; the key is what is known
    collections: tuple[Item, ...]

    def encode(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self), indent=1) + b"\n"

    def news_since(self, earlier: "Catalogue") -> News:
        names = {item.name for item in earlier.collections}
        known = {(item.link, item.description, item.about) for item in earlier.collections}
        different = {
            at: item.name in names
            for at, item in enumerate(self.collections)
            if (item.link, item.description, item.about) not in known
        }
        return News(
            tuple(at for at, was_listed in different.items() if not was_listed),
            tuple(at for at, was_listed in different.items() if was_listed),
            len(names - {item.name for item in self.collections}),
        )

    @classmethod
    def decode(cls, document: bytes) -> "Catalogue":
        try:
            return msgspec.json.decode(document, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise Malformed("it is not a catalogue") from None
