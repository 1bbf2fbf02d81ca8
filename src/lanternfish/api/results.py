"""What the Python interface's listings and searches return."""

from typing import Any, NamedTuple


class FileInfo(NamedTuple):
    """One file of a collection."""

    path: str
    size: int


class CollectionInfo(NamedTuple):
    """One collection of a followed catalogue."""

    name: str
    title: str
    link: str  # To this edition's exact bytes.
    lasting_link: str  # To whichever edition the catalogue lists.
    files: int
    size: int
    about: dict[str, Any]  # Its Dublin Core elements, including the description.
    catalogue: str  # The catalogue's link.
