"""Finds the folders that hold most of an earlier collection's files. Everything here blocks."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import product
from pathlib import Path
from typing import NamedTuple

from lanternfish.library.contents import ContentId, content_of_hashed, read_content
from lanternfish.store import join_manifest_path
from lanternfish.store.disk import FileStat
from lanternfish.store.hashes import HashedFile, HashesByPath
from lanternfish.store.selection import PathComponents

# If names and dates do not show where a collection is, only this many of its files are sought by content.
MAX_FILES_SOUGHT = 15
MAX_COPIES = 15  # A file that more collections have is taken for a common one, such as a licence.
_BOILERPLATE = re.compile(r"(licen[cs]e|copying|readme)(\.\w+)?|bagit\.txt", re.IGNORECASE)

# A file's size, with its name or its date. A copy keeps the name, and a renaming keeps the date.
_Trait = tuple[int, str | int]


class Folder(NamedTuple):
    """The files that a request would list for one path."""

    root: str
    files: Mapping[PathComponents, FileStat]
    contents: Mapping[str, ContentId]  # Of the files that have been read already, by name.


class Likeness(NamedTuple):
    """A path that holds some of the files which tell a collection from the others."""

    key: str
    path: str
    is_distinct: bool  # False if other collections had all of those files too.
    closeness: float  # From 0 to 1, for the same files and no others.
    is_weak: bool  # Whether it lacks most of their bytes, or they are only a part of something larger.
    has_most: bool = True


def find_likenesses(
    collections: Mapping[str, HashesByPath], others: Iterable[HashesByPath], folders: Mapping[str, Folder]
) -> Iterator[Likeness]:
    """A file that several of the `collections` and the `others` had, such as a licence, proves nothing."""
    holders, stamps = Counter[tuple[str, bytes]](), defaultdict[tuple[str, int, int], set[bytes]](set)
    for hashes in (*collections.values(), *others):
        for name, file in hashes.items():
            holders[name, file.piece_hashes] += 1
            stamps[_stamp(name, file)].add(file.piece_hashes)
    finder = _Finder(folders)
    for key, hashes in collections.items():
        own = [name for name, file in hashes.items() if file.size and holders[name, file.piece_hashes] == 1]
        names = sorted(own or hashes)
        found = defaultdict[str, list[str]](list)
        for name in names:
            if len(stamps[stamp := _stamp(name, hashes[name])]) == 1:
                for path in finder.paths_with_stamp.get(stamp, ()):
                    found[path].append(name)
        touched = {*found}
        if not any(2 * len(held) > len(names) for held in found.values()):
            names, found = names[:: 1 + len(names) // (MAX_FILES_SOUGHT + 1)], defaultdict(list)
            for name in names:
                for path in finder.paths_with_content(name, hashes[name]):
                    found[path].append(name)
        for path in sorted(touched.union(found)):
            if 2 * len(held := found[path]) <= len(names):
                if own:
                    yield Likeness(key, path, True, 0, True, has_most=False)
            else:
                files = folders[path].files
                lacks_bytes = 2 * sum(hashes[one].size for one in held) < sum(
                    hashes[one].size for one in names
                )
                is_part = len(files) > len(hashes) and not any(tuple(one.split("/")) in files for one in held)
                closeness = len(held) / len(names) * len(hashes) / max(len(hashes), len(files))
                yield Likeness(
                    key, path, bool(own), closeness, lacks_bytes or is_part or len(files) > 2 * len(hashes)
                )


def has_any_of(hashes: HashesByPath, folder: Folder) -> bool:
    """Whether a folder has one of a collection's files, under the same name."""
    named = ((hashes.get("/".join(parts)), parts, stat) for parts, stat in folder.files.items())
    alike = [(old, parts, stat) for old, parts, stat in named if old and old.size == stat.size > 0]
    return any(
        read_content(join_manifest_path(Path(folder.root), *parts), stat) == content_of_hashed(old)
        for old, parts, stat in alike[:MAX_FILES_SOUGHT]
    )


def find_copied_parts(
    collections: Mapping[str, HashesByPath], sought: Iterable[str], folders: Mapping[str, Folder]
) -> Iterator[tuple[str, str, bool]]:
    """Yields each path with each `sought` collection from which it has a file that only a few others have.

    It also says whether all of those are among the sought ones, as earlier copies are.
    """
    holders, sought = defaultdict[bytes, set[str]](set), {*sought}
    for key, hashes in collections.items():
        for file in hashes.values():
            holders[file.piece_hashes].add(key)
    own = {
        (*_stamp(name, file)[:2], key): file
        for key in sought
        for name, file in collections[key].items()
        if file.size and len(holders[file.piece_hashes]) <= MAX_COPIES
    }
    keys = defaultdict[tuple[str, int], list[str]](list)
    for name, size, key in own:
        keys[name, size].append(key)
    for path, (root, files, _) in folders.items():
        tried, found = Counter[str](), dict[str, bool]()
        for parts, stat in files.items():
            trait = _stamp("/".join(parts), stat)[:2]
            if likely := [
                key for key in keys.get(trait, ()) if not found.get(key) and tried[key] < MAX_FILES_SOUGHT
            ]:
                tried.update(likely)
                content = read_content(join_manifest_path(Path(root), *parts), stat)
                alike = (key for key in likely if content == content_of_hashed(own[*trait, key]))
                found |= {key: holders[own[*trait, key].piece_hashes] <= sought for key in alike}
        yield from ((path, key, found[key]) for key in sorted(found))


class Overlap(NamedTuple):
    """The published files of a collection that another folder has, as far as their traits show."""

    files: int
    is_copy: bool  # Whether they are several, and not all of the kind that any collection may have.
    has_moved: bool  # Whether the collection has lost one of them.


def measure_overlap(hashes: HashesByPath, origin: Folder | None, folder: Folder) -> Overlap:
    """`origin` is the folder of the collection that had these `hashes`, if the request has it."""
    published = {_stamp(name, file)[:2] for name, file in hashes.items()}
    stamps = [_stamp("/".join(parts), stat) for parts, stat in folder.files.items()]
    names = [name for name, size, _ in stamps if (name, size) in published]
    staying = {*map("/".join, origin.files)} if origin else set()
    gone = {one for name in hashes.keys() - staying for one in _traits(_stamp(name, hashes[name]))}
    has_moved = any(not gone.isdisjoint(_traits(stamp)) for stamp in stamps)
    return Overlap(len(names), len(names) > 1 and not all(map(_BOILERPLATE.fullmatch, names)), has_moved)


def is_as_published(old: HashedFile | None, file: Path, stat: FileStat) -> bool:
    if not old or old.size != stat.size:
        return False
    return old.modified == stat.modified or read_content(file, stat) == content_of_hashed(old)


def find_shifts(hashes: HashesByPath, folder: Folder) -> set[tuple[PathComponents, PathComponents]]:
    """Returns the old and the new place of each subfolder that may have moved, as far as its files show."""
    namesakes = defaultdict[tuple[str, int], list[str]](list)
    for name, file in hashes.items():
        namesakes[_stamp(name, file)[:2]].append(name)
    # Namesakes of one size are told apart by their dates, or else by the contents of the first few.
    places = defaultdict[object, tuple[list[PathComponents], ...]](lambda: ([], []))
    for name, file in hashes.items():
        for kind in _stamp(name, file)[:2], (*_stamp(name, file)[:2], file.piece_hashes):
            places[kind][0].append(tuple(name.split("/")))
    reads = 0
    for parts, stat in folder.files.items():
        trait = _stamp("/".join(parts), stat)[:2]
        places[trait][1].append(parts)
        if len({hashes[name].piece_hashes for name in namesakes.get(trait, ())}) > 1:
            alike = {hashes[name] for name in namesakes[trait] if hashes[name].modified == stat.modified}
            if len(alike) != 1 and (reads := reads + 1) <= MAX_FILES_SOUGHT:
                content = read_content(join_manifest_path(Path(folder.root), *parts), stat)
                alike = {
                    hashes[name] for name in namesakes[trait] if content_of_hashed(hashes[name]) == content
                }
            if len(contents := {one.piece_hashes for one in alike}) == 1:
                places[*trait, *contents][1].append(parts)
    shifts, moved = set(), (({*old} - {*new}, {*new} - {*old}) for old, new in places.values())
    for old, new in (one for pair in moved if min(map(len, pair)) == 1 for one in product(*pair)):
        while old and old[-1:] == new[-1:]:
            old, new = old[:-1], new[:-1]
        shifts.add((old, new))
    return shifts - {((), ())}


def _stamp(name: str, file: HashedFile | FileStat) -> tuple[str, int, int]:
    return name.rpartition("/")[2], file.size, file.modified


def _traits(stamp: tuple[str, int, int]) -> tuple[_Trait, _Trait]:
    name, size, modified = stamp
    return (size, name), (size, modified)


class _Finder:
    """Looks files up in a request's folders, and reads those of each trait at most once."""

    def __init__(self, folders: Mapping[str, Folder]) -> None:
        self._folders = folders
        self.paths_with_stamp = defaultdict[tuple[str, int, int], set[str]](set)
        self._unread = defaultdict[_Trait, list[tuple[str, PathComponents]]](list)
        self._paths_with_content = defaultdict[ContentId | None, set[str]](set)
        for path, folder in folders.items():
            for parts, stat in folder.files.items():
                name, size, modified = stamp = _stamp("/".join(parts), stat)
                self.paths_with_stamp[stamp].add(path)
                self._unread[size, name].append((path, parts))
                self._unread[size, modified].append((path, parts))

    def paths_with_content(self, name: str, file: HashedFile) -> set[str]:
        name, size, modified = _stamp(name, file)
        paths = self._paths_with_content[content_of_hashed(file)]
        self._read((size, name))
        if not paths:
            self._read((size, modified))
        return paths

    def _read(self, trait: _Trait) -> None:
        for path, parts in self._unread.pop(trait, ()):
            root, files, contents = self._folders[path]
            place = join_manifest_path(Path(root), *parts)
            self._paths_with_content[contents.get("/".join(parts)) or read_content(place, files[parts])].add(
                path
            )
