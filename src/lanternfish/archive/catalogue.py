"""The document that an edition holds. Its text is the publisher's, and may be anything."""

from typing import Annotated

import msgspec

from lanternfish.manifest import ShareUri
from lanternfish.wire import Malformed

FILE_NAME = "catalogue.json"
MAX_CATALOGUE = 16 << 20  # some 40,000 collections with a few lines about each
MAX_NAMES = 8 << 20  # bytes of that for the names of files, which are listed only so that they can be found
MAX_NAMES_EACH = 256 << 10

Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 50)]


class Item(msgspec.Struct, frozen=True):
    name: str
    link: str
    files: Count
    bytes: Count
    description: str = ""
    # The paths of its first files. An edition from before there were any must encode as it was signed.
    names: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        ShareUri.parse(self.link)


class Catalogue(msgspec.Struct, frozen=True):
    title: str
    publisher: str  # only a claim; the key is what is known
    collections: tuple[Item, ...]

    def encode(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self), indent=1) + b"\n"

    @classmethod
    def decode(cls, document: bytes) -> "Catalogue":
        try:
            return msgspec.json.decode(document, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise Malformed("it is not a catalogue") from None
