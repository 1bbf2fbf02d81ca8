"""Keeps what a publisher has said of single files, and works out what of it an edition gives out.

A description lasts until it is changed, even while its file is excluded or away. An edition has only those of
the files that its link names. Every function here blocks.
"""

from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from lanternfish.archive.catalogue import CatalogueEntry, DescribedFiles
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.archive.file_descriptions import (
    MAX_DESCRIBED_FILES,
    MAX_DESCRIPTIONS_BYTES,
    MAX_UNPACKED_DESCRIPTIONS_BYTES,
    LoadPart,
    decode_part,
    encode_part,
)
from lanternfish.library.cover_files import folded
from lanternfish.library.records import PublishedCollection
from lanternfish.library.rows import document_digest
from lanternfish.manifest.names import composed, shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL_DISK, EntryKind

EMPTY = DublinCore()


class FileDescriptions(NamedTuple):
    """One collection's, as the parts that are to be stored."""

    typed: bytes | None = None
    published: bytes | None = None
    files: int = 0  # Of the published ones.
    is_lost: bool = False  # Whether the last edition had some that this home lacks.

    @property
    def reference(self) -> DescribedFiles | None:
        return DescribedFiles(document_digest(self.published), self.files) if self.published else None


class FileFinder:
    """Finds the files that a person has named, in whichever case and form of Unicode."""

    def __init__(self) -> None:
        self._listings: dict[Path, tuple[dict[str, str], dict[str, list[str]]]] = {}

    def __call__(self, collection: str, typed: str) -> str:
        """Returns the file's path within the collection. Raises ValueError if there is none."""
        place, names = Path(collection), []
        try:
            for part in typed.replace("\\", "/").removeprefix("./").split("/"):
                exact, similar = self._listing(place)
                [name] = [exact[composed(part)]] if composed(part) in exact else similar[folded(part)]
                place /= name
                names.append(name)
            if (found := LOCAL_DISK.stat(place)) and found.kind is EntryKind.FILE:
                (path := composed("/".join(names))).encode()
                return path
        except (OSError, KeyError, ValueError):
            pass
        raise ValueError(f"{shown(Path(collection).name)} has no file '{shown(typed[:200])}'")

    def _listing(self, folder: Path) -> tuple[dict[str, str], dict[str, list[str]]]:
        if folder not in self._listings:
            names, similar = LOCAL_DISK.list_folder(folder), dict[str, list[str]]()
            for name in names:
                similar.setdefault(folded(name), []).append(name)
            self._listings[folder] = {composed(name): name for name in names}, similar
        return self._listings[folder]


def merged(*layers: Mapping[str, DublinCore]) -> dict[str, DublinCore]:
    """Each element of a later layer takes the place of an earlier one's."""
    result: dict[str, DublinCore] = {}
    for layer in layers:
        result |= {
            name: one.with_defaults_from(result[name]) if name in result else one
            for name, one in layer.items()
        }
    return result


def next_descriptions(
    load: LoadPart,
    stated: bytes | None,
    before: PublishedCollection | None,
    entry: CatalogueEntry | None,
    link: str | None,
    names: Iterable[str],
) -> FileDescriptions:
    """Applies the `stated` changes to a collection that has these files, and this link if that is known."""
    last = entry.described if entry and entry.described else None
    published = load(last.part) if last else None
    # On a new computer, the last edition is all that there is to go by.
    typed = (load(before.typed_files) if before and before.typed_files else None) or published
    if not (stated or typed):
        return FileDescriptions(is_lost=bool(last))
    if not stated and entry and last and published and entry.link == link:
        return FileDescriptions(typed, published, last.files)
    known = decode_part(typed) if typed else {}
    if stated:
        changes = merged(known, decode_part(stated))
        known = {name: kept for name, one in changes.items() if (kept := one.truncated_to_limits()) != EMPTY}
        typed = encode_part(known) if known else None
    listed = {name: known[composed(name)] for name in names if composed(name) in known}
    # Another library may compress the same lines differently, and that is no change.
    if listed and not (published and decode_part(published) == listed):
        published = typed if listed.keys() == known.keys() else encode_part(listed)
    return FileDescriptions(typed, published if listed else None, len(listed))


def require_within_limits(collections: Collection[FileDescriptions]) -> None:
    parts = [one.published for one in collections if one.published]
    unpacked = sum(int.from_bytes(part[-4:], "little") for part in parts)  # The end of a gzip file says so.
    if (
        sum(one.files for one in collections) > MAX_DESCRIBED_FILES
        or sum(map(len, parts)) > MAX_DESCRIPTIONS_BYTES
        or unpacked > MAX_UNPACKED_DESCRIPTIONS_BYTES
    ):
        raise Refused(
            f"A catalogue can describe {MAX_DESCRIBED_FILES:,} files, in {MAX_DESCRIPTIONS_BYTES >> 20} MiB"
            " of compressed text. Split this one in two."
        )
