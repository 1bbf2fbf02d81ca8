"""Finds the picture that a description names as its cover, and checks it. Every function here blocks."""

import unicodedata
from functools import lru_cache
from pathlib import Path

from lanternfish.archive.covers import MAX_COVER_BYTES, MAX_COVER_SOURCE_IMAGE_BYTES, make_cover_thumbnail
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.records import SINGLE_ROW_KEY, PublishedEdition
from lanternfish.manifest import shown
from lanternfish.store import LOCAL_DISK, EntryKind, FileSelectionRules, to_manifest_names
from lanternfish.store.disk import FileStat

# The most verdicts on pictures that are kept. Beyond this, a repeated preview decodes a picture again.
MAX_REMEMBERED_PICTURES = 1 << 14

NOT_SHARED = "it is not among the files that are shared"


def folded(name: str) -> str:
    """The spelling in which a typed cover is compared with the files' names."""
    return unicodedata.normalize("NFC", name).casefold()


def describe_unfit_cover(path: str, cover: str, cause: object) -> str:
    return f"{shown(cover)} cannot be the cover of {shown(Path(path).name)}, since {cause}. Choose another"


def cover_fault(choices: LibrarySnapshot, path: str, cover: str, asked: FileSelectionRules) -> str | None:
    """Says why a file cannot be a path's cover once the `asked` rules apply, or returns None if it can."""
    place = root = LOCAL_DISK.resolve(Path(path))
    try:
        is_its_own_cover = root.is_file() and folded(cover) == folded(Path(path).name)
        for part in () if is_its_own_cover else cover.split("/"):
            names = [name for name in LOCAL_DISK.list_folder(place) if folded(name) == folded(part)]
            if not names:
                name = shown(cover)
                return f"{shown(Path(path).name)} has no file '{name}', so {name} cannot be the cover"
            place /= names[0]
        stat, cause = LOCAL_DISK.stat(place), None
        rules = choices.rules_after(str(root), asked)
        parts = to_manifest_names(place.relative_to(root).parts)
        if not (stat and stat.kind is EntryKind.FILE) or rules.omits_path(parts):
            cause = NOT_SHARED
        elif _typed_covers(choices).get(str(root)) != cover:  # An edition has been made from that one.
            cause = _picture_fault(place, stat)
    except OSError as error:
        cause = f"it cannot be read ({error.strerror})"
    return cause and describe_unfit_cover(path, cover, cause)


def _typed_covers(choices: LibrarySnapshot) -> dict[str, str | None]:
    return choices.derived.of(choices.editions, _typed_covers_of).get(SINGLE_ROW_KEY, {})


def _typed_covers_of(edition: PublishedEdition) -> dict[str, str | None]:
    return {one.root: one.typed.cover for one in edition.listings if one.typed}


@lru_cache(maxsize=MAX_REMEMBERED_PICTURES)
def _picture_fault(place: Path, stat: FileStat) -> str | None:
    picture = LOCAL_DISK.read(place, 0, stat.size) if stat.size <= MAX_COVER_SOURCE_IMAGE_BYTES else b""
    try:
        make_cover_thumbnail(picture, MAX_COVER_BYTES)
    except ValueError as error:
        return str(error)
    return None
