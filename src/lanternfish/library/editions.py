"""Builds and signs a new edition of the user's catalogue, and commits it together with its links."""

from pathlib import PurePath
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lanternfish.archive.catalogue import (
    MAX_FILE_NAMES_BYTES,
    MAX_FILE_NAMES_BYTES_PER_COLLECTION,
    Catalogue,
    CatalogueEntry,
)
from lanternfish.archive.covers import MAX_COVER_BYTES, MAX_PICTURE_BYTES, MAX_TOTAL_COVER_BYTES, make_cover
from lanternfish.archive.publisher import EditionFile, sign_edition
from lanternfish.library import links
from lanternfish.library.choices import (
    SINGLE_ROW_KEY,
    PublishedCollection,
    PublishedEdition,
    Transfer,
    hashed_key,
)
from lanternfish.library.descriptions import CollectionMetadata, MetadataResolver
from lanternfish.library.keys import has_key, signer_of
from lanternfish.library.library import Library
from lanternfish.library.requests import Publish, visibility_of
from lanternfish.library.subscriptions import Subscriptions
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import SharedPath


class UnsignedEdition(NamedTuple):
    """A catalogue edition that has been assembled but not yet signed."""

    catalogue: Catalogue
    entries: dict[str, CollectionMetadata]  # The metadata of each listed collection, by path.


def last_catalogue(library: Library) -> Catalogue | None:
    known = has_key(library.home) and Subscriptions(library.database).get(signer_of(library.home).uri)
    return known.catalogue if known else None


def require_title(library: Library) -> Catalogue:
    """Returns the previous edition, whose title a new one inherits. Raises Refused if there is none."""
    if not (last := last_catalogue(library)):
        raise Refused("A new catalogue needs a title. Give one with --title.")
    return last


def draft_edition(
    library: Library, request: Publish, readings: dict[str, links.ScannedPath]
) -> UnsignedEdition:
    """Assembles an unsigned edition from the hashed paths in `readings`, without changing anything.

    This is slow, because it makes the cover images.
    """
    last = last_catalogue(library)
    describer = MetadataResolver(request, library.database.read(), last)
    entries = {
        path: describer.describe(
            path, _names(one.shared_path), one.shared_path.manifest.total_bytes, one.shared_path.content_of
        )
        for path, one in readings.items()
    }
    room_for_names = min(MAX_FILE_NAMES_BYTES_PER_COLLECTION, MAX_FILE_NAMES_BYTES // len(readings))
    room_for_cover = min(
        MAX_COVER_BYTES, MAX_TOTAL_COVER_BYTES // max(1, sum(bool(one.cover) for one in entries.values()))
    )
    items = {}
    for path, reading in readings.items():
        cover = _cover(path, reading.shared_path, entries[path], describer, room_for_cover)
        item = _item(reading.shared_path, entries[path], cover, room_for_names)
        items[item.link] = item
    listed = sorted(items.values(), key=lambda item: (item.name, item.link))
    publisher = (last.publisher if last else "") if request.publisher is None else request.publisher
    return UnsignedEdition(
        Catalogue(request.title or require_title(library).title, publisher, tuple(listed)), entries
    )


def commit_publish(
    library: Library,
    id: str,
    transfer: Transfer,
    readings: dict[str, links.ScannedPath],
    edition: UnsignedEdition,
    unix_time: float,
) -> None:
    signer, subscriptions, catalogue = (
        signer_of(library.home),
        Subscriptions(library.database),
        edition.catalogue,
    )
    known = subscriptions.get(signer.uri)
    content = catalogue.encode()
    pointer = sign_edition(signer, content, known.newest if known else None, unix_time)
    with links.completing_request(library, id, transfer, *readings.values()) as draft:
        listings = []
        for path, reading in readings.items():
            link, entry = links.issue(library, draft, id, reading), edition.entries[path]
            key = hashed_key(reading.root)
            draft.paths[key] = replace(draft.paths[key], typed=entry.typed)
            listings.append(
                PublishedCollection(path, reading.root, link, entry.typed, entry.cover, entry.quoted)
            )
        document = library.database.add_document(content)
        size = sum(item.bytes for item in catalogue.collections)
        draft.editions[SINGLE_ROW_KEY] = PublishedEdition(
            str(signer.uri),
            pointer.encode(),
            document,
            catalogue.title,
            size,
            tuple(listings),
            visibility_of(transfer.request) == "public",
            draft.edition.number + 1 if draft.edition else 1,
        )
        subscriptions.see_in(draft, pointer, catalogue)


def open_edition(library: Library, edition: PublishedEdition) -> tuple[EditionFile, Catalogue]:
    if not (content := library.database.document(edition.document)):
        raise Refused("The home's record of its last edition is damaged. Publish it again.")
    return EditionFile(content), Catalogue.decode(content)


def _names(shared_path: SharedPath) -> list[str]:
    return ["/".join(file.path) for file in shared_path.manifest.files]


def _cover(
    path: str, shared_path: SharedPath, entry: CollectionMetadata, describer: MetadataResolver, room: int
) -> bytes | None:
    """Makes a collection's cover image, or reuses the previous edition's.

    An unreadable picture is an error if the user chose it, but is ignored if it merely has a default cover
    name.
    """
    if entry.cover is None:
        return None
    listing, item = describer.last_of(path)
    is_same = listing and (listing.link, listing.cover) == (str(shared_path.manifest.uri), entry.cover)
    if is_same and item and item.cover and len(item.cover) <= room:
        return item.cover
    try:
        return make_cover(shared_path.content_of(entry.cover, MAX_PICTURE_BYTES), room)
    except ValueError as error:
        if entry.typed.cover is None:
            return None
        raise Refused(
            f"{shown(entry.cover)} cannot be the cover of {shown(PurePath(path).name)}, since {error}."
            " Choose another"
        ) from None


def _item(
    shared_path: SharedPath, entry: CollectionMetadata, cover: bytes | None, room: int
) -> CatalogueEntry:
    """Builds a collection's catalogue entry, listing as many file names as fit in `room` bytes."""
    manifest, names = shared_path.manifest, []
    for name in _names(shared_path):
        # The extra 8 bytes allow for the name's quotation marks and indentation in JSON.
        if (room := room - len(name.encode()) - 8) < 0:
            break
        names.append(name)
    # The description is stored in its own field, where earlier releases look for it.
    about = replace(entry.about, description=None)
    return CatalogueEntry(
        manifest.name,
        str(manifest.uri),
        len(manifest.files),
        manifest.total_bytes,
        entry.about.description or "",
        tuple(names),
        about if about.stated() else msgspec.UNSET,
        cover or msgspec.UNSET,
    )
