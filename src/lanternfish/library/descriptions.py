"""Determines the metadata that a catalogue edition gives for each of its collections.

Metadata that the user has typed or imported overrides a collection's `bag-info.txt`, and persists until it is
replaced. Metadata and covers from a collection's own files are read again for each edition, and only from
files that are shared. An edition therefore never contains data from an excluded file.
"""

import os
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from pathlib import PurePath
from typing import NamedTuple

from lanternfish.archive import bags
from lanternfish.archive.bag_format import BAG_INFO_FILE
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.library.cover_files import NOT_SHARED, describe_unfit_cover, folded
from lanternfish.library.database import Database
from lanternfish.library.records import PublishedCollection, SharedPathRecord, hashed_record_key
from lanternfish.library.requests import (
    CollectionDescription,
    PublishCatalogueRequest,
)
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store.hashes import HashedFile

# Unless the user names another file, a collection's cover is the first of these files that it contains.
DEFAULT_COVER_FILES = [
    f"{top}cover.{kind}" for top in ("", "data/") for kind in ("jpg", "jpeg", "png", "webp")
]

SizesAndDates = Mapping[str, tuple[int, int]]  # Of a collection's files, by their names in the hash cache.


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

    def __init__(self, database: Database, request: PublishCatalogueRequest, last: Catalogue | None) -> None:
        self._request, choices = request, database.read_snapshot()
        self._paths, edition = choices.paths, choices.published_edition
        self._listings = {listing.path: listing for listing in edition.listings} if edition else {}
        self._items = {item.link: item for item in last.collections} if last else {}
        # A folder that has moved since the last edition is recognised by its name, if that name is
        # unambiguous, and otherwise by its files.
        wanted = {*request.paths}
        in_place = {
            one.link for path, one in self._listings.items() if path in wanted or os.path.exists(path)
        }
        gone = [item for link, item in self._items.items() if link not in in_place]
        names = Counter(PurePath(path).name for path in request.paths if path not in self._listings)
        self._moved = {item.name: item for item in gone if names[item.name] == 1}
        self._typed = {listing.link: listing.typed for listing in self._listings.values()}
        self._unclaimed_files: dict[tuple[str, int], list[tuple[str, HashedFile]]] = {}  # By name and size.
        unclaimed = {item.link for item in gone if item.name not in self._moved} if names else set()
        for link, listing in {one.link: one for one in self._listings.values()}.items():
            if link in unclaimed and (document := choices.document_of_listing(listing)):
                for name, file in database.file_hashes_of_link(document).items():
                    self._unclaimed_files.setdefault((name, file.size), []).append((link, file))

    def _entry_before_renaming(self, stats: SizesAndDates) -> CatalogueEntry | None:
        """Returns the one entry whose path has gone, and most of whose files are among these."""
        found = Counter(
            link
            for name, (size, modified) in stats.items()
            for link, file in self._unclaimed_files.get((name, size), ())
            if file.fits(size, modified)
        )
        alike = [self._items[link] for link, count in found.items() if 2 * count > self._items[link].files]
        return alike[0] if len(alike) == 1 else None

    def previous_record_and_entry(
        self, path: str
    ) -> tuple[PublishedCollection | None, CatalogueEntry | None]:
        listing = self._listings.get(path)
        return listing, self._items.get(listing.link) if listing else self._moved.get(PurePath(path).name)

    def metadata_for_path(
        self, path: str, files: Collection[str], stats: SizesAndDates, read: Callable[[str, int], bytes]
    ) -> CollectionMetadata:
        """Returns the metadata and cover for one path.

        `files` lists the shared files. `read` returns one, up to a size limit.
        """
        stated = as_description(self._request.descriptions.get(path, CollectionDescription()))
        try:
            bagged = bags.read_bag_metadata(read) if BAG_INFO_FILE in files else DublinCore()
        except ValueError as fault:
            raise Refused(f"{shown(path)} cannot be described, since its {fault}.") from None
        typed = stated.with_defaults_from(self._typed_before(path, stated, bagged, stats))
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

    def _typed_before(
        self, path: str, stated: CollectionDescription, bagged: DublinCore, stats: SizesAndDates
    ) -> CollectionDescription:
        listing, item = self.previous_record_and_entry(path)
        item = item or self._entry_before_renaming(stats)
        if listing:
            typed = listing.typed
        else:
            own = self._paths.get(hashed_record_key(os.path.realpath(path)), SharedPathRecord()).typed
            typed = own or (self._typed.get(item.link) if item else None)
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
            not listing
            and item.bytes != sum(size for size, _ in stats.values())
            and (bagged.specified_elements() or BAG_INFO_FILE in (item.names or ()))
        )
        if is_changed_bag and (unsure := sorted(inferred.keys() - stated.specified_elements().keys())):
            raise Refused(
                f"The last edition gave {shown(path)} these fields: {', '.join(unsure)}. They may have come"
                f" from a {BAG_INFO_FILE} that has been edited since. State each again, or as ''"
                " to clear it"
            )
        return CollectionDescription(**inferred)
