"""Determines which paths a catalogue edition lists, and the metadata that it gives for each.

Metadata that the user has typed or imported overrides a collection's `bag-info.txt`, and persists until it is
replaced. Metadata and covers from a collection's own files are read again for each edition, and only from
files that are shared. An edition therefore never contains data from an excluded file.
"""

import dataclasses
import os
import unicodedata
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path, PurePath
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.archive import bags
from lanternfish.archive.bag_format import BAG_INFO_FILE
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.records import PublishedCollection, SharedPathRecord, hashed_record_key
from lanternfish.library.requests import (
    CollectionDescription,
    PublishCatalogueRequest,
    RequestWithExclusionRules,
)
from lanternfish.library.spreadsheets import read_descriptions_from_csv
from lanternfish.library.validation import absolute_path, normalise_share_link, require_readable_path
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL_DISK, STAGING_FOLDER, EntryKind
from lanternfish.store.hashes import HashedFile
from lanternfish.store.selection import is_hidden_file, join_truncated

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


def expand_publish_request(
    request: PublishCatalogueRequest, choices: LibrarySnapshot
) -> PublishCatalogueRequest:
    """Expands a request's `keep`, `subfolders`, `without` and `csv` into `paths` and `descriptions`.

    A folder that is reachable by several paths, through symbolic links, is listed once, under the first path.
    """
    listed = (
        [listing.path for listing in choices.published_edition.listings] if choices.published_edition else []
    )
    unsigned = _unsigned_request(request, choices)
    if request.keep and not choices.published_edition:
        raise Refused(
            "This home has no record of the folders in a last edition, so --keep would keep none of them."
            " Name every folder to list instead."
        )
    inner = [
        path
        for folder in request.subfolders
        for path in _subfolders(require_readable_path(folder), {*listed})
    ]
    named = [*map(absolute_path, request.paths), *inner]
    still_out = _still_left_out(request, named, listed, unsigned, choices) if request.keep else set()
    kept = [path for path in listed if request.keep and path not in still_out]
    by_root: dict[Path, str] = {}
    for path in *kept, *named:
        by_root.setdefault(_root_of(path), path)
    known = {*by_root, *map(_root_of, still_out)}
    by_root = {root: by_root[root] for root in _without(request.without, by_root, known)}

    def listed_as(path: str) -> str:
        if (root := _root_of(path)) not in by_root:
            raise Refused(f"{shown(path)} is not among the paths to publish.")
        return by_root[root]

    rules: dict[str, RequestWithExclusionRules] = {}
    for path, own in request.choices.items():
        if _root_of(path) in by_root or _root_of(path) not in known:
            both = own.selection_rules.combined_with_general(
                rules.get(listed_as(path), RequestWithExclusionRules()).selection_rules
            )
            rules[listed_as(path)] = RequestWithExclusionRules(**dataclasses.asdict(both))
    paths = [*by_root.values()]
    earlier = unsigned.descriptions.items() if unsigned else ()
    descriptions: dict[str, str | CollectionDescription] = {}
    for path, stated in (
        *(item for item in earlier if _root_of(item[0]) in by_root),
        *(() if request.csv is None else read_descriptions_from_csv(request.csv, paths).items()),
        *request.descriptions.items(),
    ):
        description = _as_description(stated).with_defaults_from(
            _as_description(descriptions.get(listed_as(path), CollectionDescription()))
        )
        if objection := description.validation_error():
            raise Refused(f"In the description of {shown(path)}, {objection}.")
        descriptions[listed_as(path)] = description
    allowed = [*map(normalise_share_link, request.allow_editions)]
    ended = {_require_older_edition(link, choices) for link in request.end_editions}
    ended.update(link for link in (unsigned.end_editions if unsigned else ()) if link not in allowed)
    return replace(
        request,
        paths=paths,
        title=request.title or (unsigned.title if unsigned else None),
        publisher=unsigned.publisher if unsigned and request.publisher is None else request.publisher,
        descriptions=descriptions,
        choices=rules,
        # If this request fails too, the next one must know what was left out on purpose.
        left_out=[
            *(str(_root_of(path)) for path in (*request.left_out, *request.without)),
            *sorted(str(root) for root in map(_root_of, still_out) if root not in by_root),
        ],
        allow_editions=allowed,
        end_editions=sorted(ended),
        keep=False,
        subfolders=[],
        without=[],
        csv=None,
    )


def paths_dropped_by(choices: LibrarySnapshot, paths: Collection[str]) -> list[str]:
    """Returns the collections of the last edition that are none of these paths, under any name."""
    listings, named = choices.published_edition.listings if choices.published_edition else (), {*paths}
    if others := [one for one in listings if one.path not in named]:
        named.update(map(os.path.realpath, paths))
    return [shown(one.path) for one in others if one.root not in named]


def _require_older_edition(link: str, choices: LibrarySnapshot) -> str:
    """Normalises the link of an edition to end, which may have ended already.

    Any other link is refused, because the edition that the user meant to end would still be served.
    """
    key = hashed_record_key(link := normalise_share_link(link))
    for listing in choices.published_edition.listings if choices.published_edition else ():
        record = choices.paths.get(hashed_record_key(listing.root))
        if record and key in record.past_links and link != listing.link:
            return link
    raise Refused(
        f"{link} is not an older edition of a collection in your catalogue, so it cannot be ended."
        " Give the link that you allowed."
    )


def _root_of(path: str) -> Path:
    return LOCAL_DISK.resolve(Path(absolute_path(path)))


def _unsigned_request(
    request: PublishCatalogueRequest, choices: LibrarySnapshot
) -> PublishCatalogueRequest | None:
    """Returns the last publish request if it is pending or failed, so that its metadata can be kept."""
    number = choices.published_edition.number if choices.published_edition else 0
    # The daemon's requests erase a command's, so one that is stored is the later.
    follows, stored = choices.current_settings.unsigned_publication or (None, None)
    stored = stored if follows == number else None
    for transfer in choices.transfers.values():
        if isinstance(transfer.request, PublishCatalogueRequest) and transfer.follows == number:
            if request.keep and transfer.has_pending_request and not choices.outdating_version:
                raise Refused(
                    "The edition that you asked for last has not been signed yet. Let the daemon finish it,"
                    " or remove it."
                )
            return stored or transfer.request
    return stored


def _still_left_out(
    request: PublishCatalogueRequest,
    named: Collection[str],
    listed: Sequence[str],
    unsigned: PublishCatalogueRequest | None,
    choices: LibrarySnapshot,
) -> set[str]:
    """Returns the `listed` paths that `--keep` does not restore, as the `unsigned` request left them out.

    The daemon shows a failed request until it is removed. A command may have been cancelled for the very
    reason that it lacked `--keep`, so of its omissions only those made with `--without` are certain.
    """
    if unsigned is None:
        return set()
    asked = {*unsigned.paths}
    omitted = {path for path in listed if path not in asked}
    _, of_a_command = choices.current_settings.unsigned_publication or (None, None)
    if unsigned is not of_a_command:
        return omitted
    unwanted = {*unsigned.left_out}
    certain = {path for path in omitted if str(_root_of(path)) in unwanted}
    settled = {*map(_root_of, (*named, *request.without))}
    unsure = [path for path in sorted(omitted - certain) if _root_of(path) not in settled]
    # Unless `--keep` has some other folder to keep, it can only have been added for the omitted ones.
    if unsure and any(path in asked and _root_of(path) not in settled for path in listed):
        raise Refused(
            "An earlier `publish`, which did not finish, left out these folders of the last edition:"
            f" {join_truncated([shown(path) for path in unsure], MAX_NAMES_SHOWN)}."
            " Name each one to keep it, or give it to --without."
        )
    return certain


def _without(unwanted: Sequence[str], by_root: Mapping[Path, str], known: Collection[Path]) -> list[Path]:
    """Returns the paths to publish without the `unwanted` ones.

    A mistyped name is refused, because the folder that the user meant to leave out would still be published.
    """
    dropped = {_root_of(path): path for path in unwanted}
    for root, path in dropped.items():
        if root not in known:
            raise Refused(f"{shown(path)} is not among the paths to publish, so it cannot be left out.")
        for outer in (by_root[one] for one in root.parents if one in by_root and one not in dropped):
            raise Refused(f"{shown(path)} would still go out inside {shown(outer)}. Use --exclude instead.")
    return [root for root in by_root if root not in dropped]


def _subfolders(folder: str, listed: Collection[str]) -> list[str]:
    """Lists a folder's subfolders, except hidden ones.

    A symbolic link could lead to something private, so it is included only if it is `listed` already.
    """
    if found := [path for path, is_hidden in _folders_in(folder, listed) if not is_hidden]:
        return found
    raise Refused(f"{shown(folder)} has no subfolders. Add it as one collection instead.")


def skipped_subfolders(folders: Sequence[str], paths: Collection[str]) -> list[str]:
    """Returns the subfolders that are not among the `paths` because they are hidden, or named like a bin."""
    found = (one for folder in folders for one in _folders_in(require_readable_path(folder), ()))
    return [shown(path) for path, is_hidden in found if is_hidden and path not in paths]


def _folders_in(folder: str, listed: Collection[str]) -> Iterator[tuple[str, bool]]:
    """Yields each subfolder, and whether it is hidden."""
    for name in LOCAL_DISK.list_folder(Path(folder)):
        path = os.path.join(folder, name)
        entry = None if name == STAGING_FOLDER else LOCAL_DISK.stat(Path(path))
        if entry and (entry.kind is EntryKind.FOLDER or (path in listed and os.path.isdir(path))):
            yield path, entry.is_hidden or is_hidden_file((name,))


def _as_description(stated: str | CollectionDescription) -> CollectionDescription:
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
        stated = _as_description(self._request.descriptions.get(path, CollectionDescription()))
        try:
            bagged = bags.read_bag_metadata(read) if BAG_INFO_FILE in files else DublinCore()
        except ValueError as fault:
            raise Refused(f"{shown(path)} cannot be described, since its {fault}.") from None
        typed = stated.with_defaults_from(self._typed_before(path, stated, bagged, stats))
        spellings = {_folded(name): name for name in files}
        wanted = DEFAULT_COVER_FILES if typed.cover is None else [typed.cover]
        cover = next(filter(None, (spellings.get(_folded(name)) for name in wanted)), None)
        if stated.cover and not cover:
            raise Refused(
                f"{shown(stated.cover)} cannot be the cover of {shown(path)}, since it is not among the files"
                " that are shared. Choose one that is."
            )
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


def _folded(name: str) -> str:
    return unicodedata.normalize("NFC", name).casefold()
