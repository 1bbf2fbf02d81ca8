"""Works out what an edition lists, and what it says about each collection.

What its owner has typed or imported outranks a collection's `bag-info.txt`, and lasts until it is replaced.
Whatever comes from a collection's own files is read afresh for each edition, and only from files that the
collection gives out. So no edition is signed that quotes an excluded file.
"""

import contextlib
import os
import unicodedata
from collections import Counter
from collections.abc import Callable, Collection
from pathlib import Path, PurePath
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.archive import bags
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.library.choices import Choices, Listing, OwnPath, key_of
from lanternfish.library.requests import Description, Publish
from lanternfish.library.spreadsheets import read_descriptions
from lanternfish.library.validation import absolute, readable
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL, STAGING_FOLDER, EntryKind
from lanternfish.store.selection import is_hidden

# Unless its owner names another file, the first of these that a collection has is its cover.
USUAL_COVERS = [f"{top}cover.{kind}" for top in ("", "data/") for kind in ("jpg", "jpeg", "png", "webp")]


class Entry(NamedTuple):
    """What an edition is to say about one collection."""

    typed: Description
    about: DublinCore
    cover: str | None  # the file to make it from
    quoted: tuple[str, ...]  # the files that the entry is made from


def expanded(request: Publish, choices: Choices) -> Publish:
    """The same request, with every path in `paths` and every description in `descriptions`."""
    kept = [listing.path for listing in choices.edition.listings] if choices.edition and request.keep else []
    # Keeping the last edition's list would undo the request before, and bring back what that had left out.
    if request.keep and any(
        one.unanswered and isinstance(one.request, Publish) for one in choices.transfers.values()
    ):
        raise Refused(
            "The edition that you asked for last has not been signed yet. Wait for it, or remove it."
        )
    inner = [path for folder in request.subfolders for path in _subfolders(readable(folder))]
    paths = dict.fromkeys([*kept, *map(absolute, request.paths), *inner])
    for path in dict.fromkeys(map(absolute, request.without)):
        if path not in paths:  # a mistyped name must not leave the folder that was meant in the edition
            raise Refused(f"{shown(path)} is not among the paths to publish, so it cannot be left out.")
        del paths[path]
    for path in map(absolute, request.without):
        for outer in filter(paths.__contains__, map(str, PurePath(path).parents)):
            raise Refused(f"{shown(path)} would still go out inside {shown(outer)}. Use --exclude instead.")
    descriptions = {} if request.csv is None else read_descriptions(request.csv, [*paths])
    for path, stated in request.descriptions.items():
        description = _as_description(stated).over(descriptions.get(absolute(path), DublinCore()))
        if absolute(path) not in paths:
            raise Refused(f"{shown(path)} is not among the paths to publish.")
        if objection := description.validation_error():
            raise Refused(f"In the description of {shown(path)}, {objection}.")
        descriptions[absolute(path)] = description
    return replace(
        request,
        paths=[*paths],
        descriptions=dict(descriptions),
        keep=False,
        subfolders=[],
        without=[],
        csv=None,
    )


def _subfolders(folder: str) -> list[str]:
    """Hidden folders are left out, and so are symbolic links, which could lead to something private."""
    names = (name for name in LOCAL.names(Path(folder)) if name != STAGING_FOLDER and not is_hidden((name,)))
    entries = ((name, LOCAL.stat(Path(folder, name))) for name in sorted(names))
    if found := [
        os.path.join(folder, name) for name, entry in entries if entry and entry.kind is EntryKind.FOLDER
    ]:
        return found
    raise Refused(f"{shown(folder)} has no subfolders. Add it as one collection instead.")


def _as_description(stated: str | Description) -> Description:
    return Description(description=stated) if isinstance(stated, str) else stated


class Describer:
    """Describes the paths of one request, which has been `expanded`."""

    def __init__(self, request: Publish, choices: Choices, last: Catalogue | None) -> None:
        self._request = request
        self._paths, edition = choices.paths, choices.edition
        self._listings = {listing.path: listing for listing in edition.listings} if edition else {}
        self._items = {item.link: item for item in last.collections} if last else {}
        # A folder that has been moved is recognised by its name, if no other folder can be meant.
        wanted = {*request.paths}
        in_place = {
            one.link for path, one in self._listings.items() if path in wanted or os.path.exists(path)
        }
        gone = [item for link, item in self._items.items() if link not in in_place]
        names = Counter(PurePath(path).name for path in request.paths if path not in self._listings)
        self._moved = {item.name: item for item in gone if names[item.name] == 1}
        self._typed = {listing.link: listing.typed for listing in self._listings.values()}

    def last_of(self, path: str) -> tuple[Listing | None, CatalogueEntry | None]:
        listing = self._listings.get(path)
        return listing, self._items.get(listing.link) if listing else self._moved.get(PurePath(path).name)

    def describe(self, path: str, files: Collection[str], read: Callable[[str, int], bytes]) -> Entry:
        """`files` are those that the collection gives out, and `read` returns one unless it is too large."""
        stated = _as_description(self._request.descriptions.get(path, Description()))
        typed = stated.over(self._typed_before(path))
        bagged = bags.read_metadata(read) if bags.INFO in files else DublinCore()
        spellings = {_folded(name): name for name in files}
        wanted = USUAL_COVERS if typed.cover is None else [typed.cover]
        cover = next(filter(None, (spellings.get(_folded(name)) for name in wanted)), None)
        if stated.cover and not cover:
            raise Refused(
                f"{shown(stated.cover)} cannot be the cover of {shown(path)}, since it is not among the files"
                " that are shared. Choose one that is."
            )
        quoted = [bags.INFO] * bool(bagged.stated().keys() - typed.stated().keys()) + [cover or ""]
        return Entry(typed, typed.over(bagged).bounded(), cover, tuple(filter(None, quoted)))

    def _typed_before(self, path: str) -> Description:
        listing, item = self.last_of(path)
        own = self._paths.get(key_of(LOCAL.resolve(Path(path))), OwnPath()).typed
        typed = listing.typed if listing else own or (self._typed.get(item.link) if item else None)
        if typed or not item:
            return typed or Description()
        # An earlier release, or another home, made the last edition. What the bag does not say was typed.
        bagged = DublinCore()
        with contextlib.suppress(OSError):
            bagged = bags.read_metadata(lambda name, most: LOCAL.read(Path(path, name), 0, most))
        return Description(
            **{k: v for k, v in item.dublin_core().stated().items() if k not in bagged.stated()}
        )


def _folded(name: str) -> str:
    return unicodedata.normalize("NFC", name).casefold()
