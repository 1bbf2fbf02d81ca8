"""Recognises a file that an exclusion has kept out, after the file or a folder above it has been moved.

Exclusions are patterns of paths, so a rename is enough to slip past one. Each request therefore notes the
files that it leaves out. A later one that would give out any of them is refused, unless it lifts exclusions.
"""

import contextlib
import hashlib
import itertools
import os
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from lanternfish.library.choices import LATEST, Choices, Withheld, key_of
from lanternfish.library.database import Database
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL, EntryKind, below, manifest_names, walk
from lanternfish.store.disk import Stat
from lanternfish.store.selection import Selection, join_truncated

MAX_FOR_A_PATH = 1000  # each is read at every request; excluded folders and types of file take turns
MAX_REMEMBERED = 20_000  # those that were noted longest ago are forgotten
SAMPLE = 4096  # bytes from each end of a file


class Fingerprint(NamedTuple):
    """A file is taken for this one if it has the same size and sample, and the same name or date."""

    name: str
    modified: int
    size: int
    sample: bytes


def kept_out_by(selections: Mapping[Path, Selection]) -> list[Fingerprint]:
    """The files that some selections exclude, unless they give out a twin from another place."""
    found = [one for pair in selections.items() for one in _left_out(*pair)]
    inside: dict[Path, list[Path]] = {}
    for root in selections:
        for parent in root.parents:
            inside.setdefault(parent, []).append(root)
    twins: set[Fingerprint] = set()
    for root, selection in selections.items() if found else ():
        # Each selection was made without the exclusions that the others are about to add.
        related = [*inside.get(root, ()), *(one for one in root.parents if one in selections)]
        excluded = (below(one, *parts) for one in related for parts in selections[one].excluded)
        inner = {manifest_names(path.relative_to(root).parts) for path in excluded if root in path.parents}
        files = {
            parts: entry
            for parts, entry in selection.files.items()
            if not any(parts[: depth + 1] in inner for depth in range(len(parts)))
        }
        twins.update(recognised(root, Selection(files), found))
    return [one for one in found if one not in twins]


def _left_out(root: Path, selection: Selection) -> list[Fingerprint]:
    """The fingerprints of the files that a selection excludes."""

    def files(tops: list[Path]) -> Iterator[tuple[Path, Stat]]:
        for top in tops:
            with contextlib.suppress(OSError):  # a private folder need not be readable
                for parts, entry in walk(LOCAL, top):
                    if entry.kind is EntryKind.FILE and entry.size:
                        yield top.joinpath(*parts), entry

    groups: dict[Path | str, list[Path]] = {}
    for top in (below(root, *parts) for parts in selection.excluded):
        groups.setdefault(top if os.path.isdir(top) else top.suffix, []).append(top)
    in_turn = itertools.chain.from_iterable(itertools.zip_longest(*map(files, groups.values())))
    first = itertools.islice(filter(None, in_turn), MAX_FOR_A_PATH)
    return [
        Fingerprint(shown(path.name), one.modified, one.size, _sample(path, one.size)) for path, one in first
    ]


def recognised(root: Path, selection: Selection, known: Iterable[Fingerprint]) -> dict[Fingerprint, Path]:
    """Those of the known files that a selection would give out. Only likely files are read."""
    likely: dict[tuple[int, str | int], list[Fingerprint]] = {}
    for one in known:
        likely.setdefault((one.size, one.name), []).append(one)
        likely.setdefault((one.size, one.modified), []).append(one)
    sizes = {size for size, _ in likely}
    found: dict[Fingerprint, Path] = {}
    for parts, entry in selection.files.items():
        if entry.size in sizes:
            path = below(root, *parts)
            if alike := likely.get((entry.size, shown(path.name)), []) + likely.get(
                (entry.size, entry.modified), []
            ):
                sample = _sample(path, entry.size)
                found |= {one: path for one in alike if one.sample == sample}
    return found


def given_out(
    database: Database, root: Path, selection: Selection, known: Iterable[Fingerprint]
) -> dict[Fingerprint, Path]:
    """Like `recognised`, but without the files that the path's link has already, by a waiver."""
    found, path = recognised(root, selection, known), database.choices.paths.get(key_of(root))
    if (
        found
        and path
        and path.waived
        and path.links
        and (content := database.document(path.links[0].document))
    ):
        shared = {below(root, *filter(None, key.split("/"))) for key in msgspec.msgpack.decode(content)[1]}
        return {one: place for one, place in found.items() if place not in shared}
    return found


def complaint(paths: Iterable[Path]) -> str:
    names = join_truncated(sorted({*map(shown, paths)}), 3)
    return (
        f"This would give out what you had excluded, in another place: {names}."
        " Add an --exclude for it. To give it out, state all the exclusions anew, beginning with --exclude ''"
    )


def recall(database: Database, choices: Choices) -> list[Fingerprint]:
    record = choices.withheld.get(LATEST)
    content = record and database.document(record.document)
    return msgspec.msgpack.decode(content, type=list[Fingerprint]) if content else []


def refuse_once_if_damaged(database: Database) -> None:
    if (record := database.read().withheld.get(LATEST)) and database.document(record.document) is None:
        with database.transaction() as draft:
            draft.withheld.pop(LATEST, None)
        raise Refused(
            "The record by which excluded files are recognised after a move has been damaged. If you have"
            " moved or renamed any, add an --exclude for them. Then ask again"
        )


def remember(
    database: Database, draft: Choices, new: Collection[Fingerprint], released: Collection[Fingerprint] = ()
) -> None:
    if not (new or released):
        return
    known = recall(database, draft)
    kept = [one for one in dict.fromkeys([*known, *new]) if one not in released][-MAX_REMEMBERED:]
    if kept != known:
        draft.withheld[LATEST] = Withheld(database.add_document(msgspec.msgpack.encode(kept)))


def _sample(path: Path, size: int) -> bytes:
    with contextlib.suppress(OSError):
        ends = LOCAL.read(path, 0, SAMPLE) + LOCAL.read(path, max(0, size - SAMPLE), SAMPLE)
        return hashlib.sha256(ends).digest()[:16]
    return b""
