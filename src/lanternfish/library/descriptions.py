"""Determines the metadata that a catalogue edition gives for each of its collections.

Metadata that the user has typed or imported overrides a collection's `bag-info.txt`, and persists until it is
replaced. Metadata and covers from a collection's own files are read again for each edition, and only from
files that are shared. An edition therefore never contains data from an excluded file.
"""

from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import NamedTuple

from lanternfish.archive import bags
from lanternfish.archive.bag_format import BAG_INFO_FILE
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.library.cover_files import NOT_SHARED, describe_unfit_cover, folded
from lanternfish.library.records import PublishedCollection
from lanternfish.library.requests import (
    CollectionDescription,
    PublishCatalogueRequest,
)
from lanternfish.library.succession import Succession
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL_DISK, join_manifest_path
from lanternfish.store.disk import FileStat
from lanternfish.store.selection import PathComponents

# Unless the user names another file, a collection's cover is the first of these files that it contains.
DEFAULT_COVER_FILES = [
    f"{top}cover.{kind}" for top in ("", "data/") for kind in ("jpg", "jpeg", "png", "webp")
]


class CollectionMetadata(NamedTuple):
    """The metadata and cover that a new catalogue edition will give for one collection."""

    typed: CollectionDescription
    about: DublinCore
    cover: str | None  # The file in the collection from which to make the cover image.
    quoted: tuple[str, ...]  # The files in the collection from which the metadata or the cover are taken.


def as_description(stated: str | CollectionDescription) -> CollectionDescription:
    return CollectionDescription(description=stated) if isinstance(stated, str) else stated


class MetadataResolver:
    """Assembles the metadata for each path of a publish request, from the request and earlier editions."""

    def __init__(
        self, request: PublishCatalogueRequest, last: Catalogue | None, succession: Succession
    ) -> None:
        self._request, self._predecessors = request, succession.predecessors
        items = {item.link: item for item in last.collections} if last else {}
        self._items = {one.key: items.get(one.link) for one in succession.listed}

    def last_entry(self, path: str) -> CatalogueEntry | None:
        """Returns the last edition's entry for the collection that a path continues."""
        return self.entry_of(before) if (before := self._predecessors.get(path)) else None

    def entry_of(self, collection: PublishedCollection) -> CatalogueEntry | None:
        return self._items.get(collection.key)

    def metadata_for_path(
        self, path: str, files: Collection[str], size: int, read: Callable[[str, int], bytes]
    ) -> CollectionMetadata:
        """Returns the metadata and cover for one path.

        `files` lists the shared files, of `size` bytes. `read` returns one, up to a size limit.
        """
        stated = as_description(self._request.descriptions.get(path, CollectionDescription()))
        try:
            bagged = bags.read_bag_metadata(read) if BAG_INFO_FILE in files else DublinCore()
        except ValueError as fault:
            raise Refused(f"{shown(path)} cannot be described, since its {fault}.") from None
        typed = stated.with_defaults_from(self._typed_before(path, stated, bagged, size))
        spellings = {folded(name): name for name in files}
        wanted = DEFAULT_COVER_FILES if typed.cover is None else [typed.cover]
        cover = next(filter(None, (spellings.get(folded(name)) for name in wanted)), None)
        if stated.cover and not cover:
            raise Refused(describe_unfit_cover(path, stated.cover, NOT_SHARED))
        quoted = [BAG_INFO_FILE] * bool(
            bagged.specified_elements().keys() - typed.specified_elements().keys()
        ) + [cover or ""]
        return CollectionMetadata(
            typed, typed.with_defaults_from(bagged).truncated_to_limits(), cover, tuple(filter(None, quoted))
        )

    def metadata_from_disk(self, path: str, files: Mapping[PathComponents, FileStat]) -> CollectionMetadata:
        """Returns the same for selected files that have not been hashed yet. This blocks."""

        def read(name: str, most: int) -> bytes:
            return LOCAL_DISK.read(join_manifest_path(Path(path), name), 0, most) if name in names else b""

        names = {"/".join(parts) for parts in files}
        return self.metadata_for_path(path, sorted(names), sum(one.size for one in files.values()), read)

    def _typed_before(
        self, path: str, stated: CollectionDescription, bagged: DublinCore, size: int
    ) -> CollectionDescription:
        before, item = self._predecessors.get(path), self.last_entry(path)
        typed = before.typed if before else None
        if typed or not item:
            return typed or CollectionDescription()
        # The last edition was made by an earlier release or on another machine, so the typed metadata was not
        # recorded. Assume that any element missing from `bag-info.txt` was typed.
        inferred = {
            name: value
            for name, value in item.to_dublin_core().specified_elements().items()
            if name not in bagged.specified_elements()
        }
        is_changed_bag = (
            not (before and before.root)
            and item.bytes != size
            and (bagged.specified_elements() or BAG_INFO_FILE in (item.names or ()))
        )
        if is_changed_bag and (unsure := sorted(inferred.keys() - stated.specified_elements().keys())):
            raise Refused(
                f"The last edition gave {shown(path)} these fields: {', '.join(unsure)}. They may have come"
                f" from a {BAG_INFO_FILE} that has been edited since. State each again, or as ''"
                " to clear it"
            )
        return CollectionDescription(**inferred)
