"""Matches each path of a publication, one to one, with the earlier collection that it continues.

A path is matched by most of a collection's files, or else by its path, or else by its name. The description,
the rules, the allowed editions, the lasting link and the usage all follow this one match, which is made when
the request is reviewed. Where the evidence is unclear, the owner is asked. Every function here blocks.
"""

import glob
import os
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from functools import cache
from itertools import groupby
from pathlib import Path, PurePath
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.archive.catalogue import MAX_ALLOWED_EDITIONS
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.excluded_files import ExcludedFiles
from lanternfish.library.likeness import (
    Folder,
    Likeness,
    find_copied_parts,
    find_likenesses,
    find_shifts,
    has_any_of,
    is_as_published,
    measure_overlap,
)
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.library.records import IssuedLink, PublishedCollection, SharedPathRecord, hashed_record_key
from lanternfish.manifest import shown
from lanternfish.store import KEEP_STORED_RULES, FileSelectionRules, join_manifest_path
from lanternfish.store.disk import to_manifest_names
from lanternfish.store.exclusions import patterns_within
from lanternfish.store.hashes import HashesByPath
from lanternfish.store.selection import ROOT_ANCHORED_PATTERN_PREFIX, PathComponents


class Succession(NamedTuple):
    """The collections that editions have listed, and the one that each of a request's paths continues."""

    listed: tuple[PublishedCollection, ...] = ()  # By the last edition.
    retired: tuple[PublishedCollection, ...] = ()
    predecessors: Mapping[str, PublishedCollection] = {}
    doubts: tuple[str, ...] = ()  # A sentence for each guess.
    # The other collections from which each path has some of its files.
    sources: Mapping[str, list[PublishedCollection]] = {}

    @property
    def dropped(self) -> list[PublishedCollection]:
        """The last edition's collections that no path continues."""
        continued = {one.key for one in self.predecessors.values()}
        return [one for one in self.listed if one.key not in continued]


def recall_succession(database: Database, choices: LibrarySnapshot, keys: Mapping[str, str]) -> Succession:
    """Rebuilds a match from the `keys` that its transfer has stored."""
    if choices.published_edition:
        listed = choices.published_edition.listings
    else:  # On a new computer, only the catalogue is known, and no path.
        last = last_published_catalogue(database)
        listed = tuple(
            PublishedCollection(
                one.name, "", one.link, id=hashed_record_key(one.link), names=(one.lasting_name,)
            )
            for one in (last.collections if last else ())
        )
    retired = choices.retired_collections()
    known = {one.key: one for one in (*retired, *listed)}
    return Succession(listed, retired, {path: known[key] for path, key in keys.items() if key in known})


def match_folders(
    database: Database,
    choices: LibrarySnapshot,
    folders: Mapping[str, Folder],
    unchanged: Collection[tuple[str, str]],
    excluded: ExcludedFiles | None = None,
) -> Succession:
    """`unchanged` has the real path and the link of each folder that is known to have that link's files.

    Only the `sources` depend on what is `excluded`.
    """
    known = recall_succession(database, choices, {})
    matcher = _Matcher(database, choices, folders)
    for one in known.listed:
        if (path := matcher.place_of(one)) and (folders[path].root, one.link) in unchanged:
            matcher.settle(one, path)
    changed = folders.keys() - matcher.matches.keys()
    if not choices.published_edition:
        matcher.match_by_totals(known.listed)
    matcher.match_by_files(known.listed, known.retired)
    matcher.match_by_path(known.listed, is_retired=False)
    matcher.match_by_name(known.listed)
    matcher.match_by_path(known.retired[::-1], is_retired=True)
    # A restored home knows its later collections only by their places, which may be on a former disk.
    matcher.match_by_name(unread := [one for one in known.retired if one.id and not one.link])
    matcher.hand_entries_to_twins(known.listed)
    sources = matcher.find_sources(known.listed, changed, excluded or ExcludedFiles(database, choices, {}))
    # A takedown is remembered by path, and would miss a collection that has since taken another's place.
    doubts, places = matcher.describe_doubts(), {one.path for one in known.listed}
    unwanted = {one.key for one in known.listed if one.root in choices.current_settings.taken_back}
    doubts += tuple(
        f"{shown(path)} would be listed, although you left that collection out as {shown(one.path)}."
        for path, one in sorted(matcher.matches.items())
        if one.key in unwanted and path in places and path != one.path
    )
    doubts += tuple(
        f"{shown(path)} would count as the collection listed from {shown(one.path)} after the backup."
        for path, one in sorted(matcher.matches.items())
        if one in unread
    )
    return known._replace(predecessors=matcher.matches, doubts=doubts, sources=sources)


class _Matcher:
    """Each step matches only what the steps before it have left over."""

    def __init__(self, database: Database, choices: LibrarySnapshot, folders: Mapping[str, Folder]) -> None:
        self._database, self._choices, self._folders = database, choices, folders
        self._paths = {folder.root: path for path, folder in folders.items()}
        self._load = cache(database.file_hashes_of_link)
        self._taken: set[str] = set()
        self._rivals: dict[str, PublishedCollection] = {}  # What a path may be, on unclear evidence.
        self._unproven: set[str] = set()  # Paths that have none of their predecessor's files.
        self._traces: list[tuple[str, PublishedCollection]] = []  # Paths with any file of a collection.
        self.matches: dict[str, PublishedCollection] = {}

    def place_of(self, one: PublishedCollection) -> str | None:
        return one.path if one.path in self._folders else self._paths.get(one.root)

    def settle(self, one: PublishedCollection, path: str) -> bool:
        if is_free := self._is_free(one.key, path):
            self.matches[path] = one
            self._taken.add(one.key)
        return is_free

    def match_by_totals(self, listed: Collection[PublishedCollection]) -> None:
        """Without a record of the files, a catalogue still tells their number, their bytes and some names."""
        last, by_link = last_published_catalogue(self._database), {one.link: one for one in listed}
        by_totals: dict[tuple[int, int], list[str]] = {}
        for path, (_, files, _) in self._folders.items() if last else ():
            by_totals.setdefault((len(files), sum(one.size for one in files.values())), []).append(path)
        pairs = [
            (item.link, path)
            for item in (last.collections if last else ())
            for path in by_totals.get((item.files, item.bytes), ())
            if item.names and all(tuple(name.split("/")) in self._folders[path].files for name in item.names)
        ]
        counts = Counter(one for pair in pairs for one in pair)
        for link, path in pairs:
            if counts[link] == counts[path] == 1 and link in by_link:
                self.settle(by_link[link], path)

    def match_by_files(
        self, listed: Collection[PublishedCollection], retired: Collection[PublishedCollection]
    ) -> None:
        if not (free := {path: one for path, one in self._folders.items() if path not in self.matches}):
            return
        sought = {one.key: one for one in listed if one.key not in self._taken}
        may_have_moved = sought and {*map(self.place_of, sought.values())} != free.keys()
        others = [self._files_of(one) for one in listed if may_have_moved and one.key in self._taken]
        self._match_alike(sought, others, free)
        # A retired collection may be an older copy of a listed one, whose own folder it must not take.
        claimed = {self.place_of(one) for one in listed if one.key not in self._taken}
        if retired and (free := {path: free[path] for path in free.keys() - self.matches.keys() - claimed}):
            self._match_alike({one.key: one for one in retired}, [*map(self._files_of, listed)], free)

    def _match_alike(
        self,
        sought: Mapping[str, PublishedCollection],
        others: list[HashesByPath],
        free: Mapping[str, Folder],
    ) -> None:
        def rank(like: Likeness) -> tuple[bool, bool, float, bool]:
            one = sought[like.key]
            has_name = one.name == os.path.basename(like.path)
            return like.is_distinct, self.place_of(one) == like.path, like.closeness, has_name

        files = {key: self._files_of(one) for key, one in sought.items()}
        ranked = sorted(find_likenesses(files, others, free) if files else (), key=rank, reverse=True)
        self._traces += [(like.path, sought[like.key]) for like in ranked]
        for (_, has_path, _, has_name), equals in groupby((like for like in ranked if like.has_most), rank):
            likes = [like for like in equals if self._is_free(like.key, like.path)]
            counts = Counter(one for like in likes for one in like[:2])
            for key, path, _, _, is_weak, _ in likes:
                if counts[key] == counts[path] == 1 and (has_path or has_name or not is_weak):
                    self.settle(sought[key], path)
                    # What is left in the old place may be the collection, and this path an unedited copy.
                    left = None if has_path else self.place_of(sought[key])
                    if left and any(
                        tuple(name.split("/")) in self._folders[left].files for name in files[key]
                    ):
                        self._rivals[left] = sought[key]
                elif (typed := sought[key].typed) and typed.specified_elements():
                    self._rivals[path] = sought[key]
        for path in self.matches.keys() & self._rivals.keys():
            del self._rivals[path]

    def match_by_path(self, collections: Collection[PublishedCollection], *, is_retired: bool) -> None:
        for one in collections:
            if (path := self.place_of(one)) and self.settle(one, path) and is_retired:
                # It may have been taken down in order to correct every file, so all their names are enough.
                names = self._files_of(one).keys()
                if names and names != {*map("/".join, self._folders[path].files)}:
                    self._unproven.add(path)

    def match_by_name(self, listed: Collection[PublishedCollection]) -> None:
        paths = [path for path in self._folders if path not in self.matches]
        names, by_name = Counter(map(os.path.basename, paths)), {os.path.basename(one): one for one in paths}
        free = (one for one in listed if one.key not in self._taken and names[one.name] == 1)
        gone = [one for one in free if not (one.root and os.path.exists(one.path))]
        counts = Counter(one.name for one in gone)
        for one in gone:
            if counts[one.name] == 1 and self.settle(one, by_name[one.name]):
                self._require_a_common_file(one, by_name[one.name])

    def hand_entries_to_twins(self, listed: Collection[PublishedCollection]) -> None:
        """Identical folders had one entry. If the folder that gave it has left, a bare copy continues it."""
        bare = {
            one.link: path
            for path, one in self.matches.items()
            if not (one.typed and one.typed.specified_elements())
        }
        left = [one for one in listed if one.key not in self._taken and one.link in bare]
        last = last_published_catalogue(self._database) if left else None
        cited = {(item.link, item.lasting_name) for item in last.collections} if last else set()
        for one in left:
            if (one.link, one.lasting_names[0]) in cited:
                self._taken.remove(self.matches.pop(bare[one.link]).key)
                self.settle(one, bare[one.link])

    def find_sources(
        self, listed: Collection[PublishedCollection], changed: Collection[str], excluded: ExcludedFiles
    ) -> dict[str, list[PublishedCollection]]:
        """Also doubts each part of a described collection that has been split, if no part continues it."""
        sources: dict[str, list[PublishedCollection]] = {}
        for path, one in *self._traces, *self._copies_of_restricted(listed, changed, excluded):
            if self.matches.get(path) is not one and one not in sources.get(path, ()):
                sources.setdefault(path, []).append(one)
        parts = [
            (path, one)
            for path, one in self._traces
            if self._is_free(one.key, path) and (self.place_of(one) or not os.path.exists(one.root))
        ]
        counts = Counter(one.key for _, one in parts)
        for path, one in parts:
            if counts[one.key] > 1 and one.typed and one.typed.specified_elements():
                self._rivals.setdefault(path, one)
        return sources

    def describe_doubts(self) -> tuple[str, ...]:
        doubts = []
        for path in sorted(self._rivals.keys() | self._unproven):
            taken, rival = self.matches.get(path), self._rivals.get(path)
            guess = (
                f"the collection that was listed from {shown(taken.path)}" if taken else "a new collection"
            )
            if path in self._unproven:
                doubts.append(f"{shown(path)} would count as {guess}, although its files are different.")
            elif rival and rival is not taken:
                doubts.append(
                    f"{shown(path)} would count as {guess}, although it resembles the one that was listed"
                    f" from {shown(rival.path)}."
                )
        return tuple(doubts)

    def _new_files_in(self, path: str) -> Folder:
        folder, known = (
            self._folders[path],
            self._files_of(self.matches[path]) if path in self.matches else {},
        )
        return folder._replace(files={k: v for k, v in folder.files.items() if "/".join(k) not in known})

    def _copies_of_restricted(
        self, listed: Collection[PublishedCollection], changed: Collection[str], excluded: ExcludedFiles
    ) -> Iterator[tuple[str, PublishedCollection]]:
        """The match itself does not seek a collection that is still in its place."""
        paths = sorted(changed) if self._choices.exclusion_rules_by_path else ()
        new = {path: folder for path in paths if (folder := self._new_files_in(path)).files}
        by_link = {one.link: one for one in listed if one.root} if new else {}
        if restricted := [
            link for link, one in by_link.items() if any(patterns_leaving(self._choices, one.root, ""))
        ]:
            files = {link: self._files_of(one) for link, one in by_link.items()}
            for path, link, is_distinct in find_copied_parts(files, restricted, new):
                one, (root, arrived, _) = by_link[link], new[path]
                if is_distinct or any(
                    excluded.has_copy(one.root, join_manifest_path(Path(root), *parts), stat)
                    for parts, stat in arrived.items()
                ):
                    yield path, one

    def _require_a_common_file(self, one: PublishedCollection, path: str) -> None:
        if (files := self._files_of(one)) and not has_any_of(files, self._folders[path]):
            self._unproven.add(path)

    def _is_free(self, key: str, path: str) -> bool:
        return key not in self._taken and path not in self.matches

    def _files_of(self, one: PublishedCollection) -> HashesByPath:
        return self._load(document) if (document := self._choices.document_of_listing(one)) else {}


def rules_that_follow(
    database: Database,
    choices: LibrarySnapshot,
    succession: Succession,
    folders: Mapping[str, Folder],
    excluded: ExcludedFiles,
) -> dict[str, FileSelectionRules]:
    """Where a path holds another collection than it did, the exclusions of both places apply.

    Hidden files go out only if the collection itself has had them. From a folder that has merely some of a
    collection's files, nothing is left out unasked but the very files which that collection has excluded.
    """

    def stored(root: str) -> FileSelectionRules:
        return choices.paths.get(hashed_record_key(root), SharedPathRecord()).rules or KEEP_STORED_RULES

    def files_of(one: PublishedCollection) -> HashesByPath:
        return (
            database.file_hashes_of_link(document) if (document := choices.document_of_listing(one)) else {}
        )

    def sort_out(origin: PublishedCollection, path: str, patterns: set[str]) -> set[str]:
        """Returns the exclusions that a part of a collection gets."""
        folder, before = folders[path], succession.predecessors.get(path)
        rules, own = FileSelectionRules(exclude=tuple(patterns)), files_of(before) if before else {}
        copies, others = set[PathComponents](), list[Path]()
        for parts, stat in folder.files.items():
            name, file = "/".join(parts), join_manifest_path(Path(folder.root), *parts)
            if parts and rules.excludes(parts) and not is_as_published(own.get(name), file, stat):
                if excluded.has_copy(origin.root, file, stat):
                    copies.add(parts)
                else:
                    others.append(file)
        overlap = measure_overlap(files_of(origin), by_root.get(origin.root), folder)
        is_part = any(folder.files[parts].size for parts in copies) or overlap.has_moved
        if not (before or others) and (is_part or overlap.is_copy):
            return patterns  # They also cover the files that are yet to come.
        # An excluded folder that has arrived stays excluded as a whole, unless it now has other files too.
        mixed = {parts[:n] for parts in folder.files.keys() - copies for n in range(len(parts))}
        tops = (
            next(
                top for n in range(len(parts)) if (top := parts[: n + 1]) not in mixed and rules.excludes(top)
            )
            for parts in copies
        )
        return {ROOT_ANCHORED_PATTERN_PREFIX + glob.escape("/".join(top)) for top in tops}

    added, occupied = {}, {one.root for one in succession.listed}
    by_root = {folder.root: folder for folder in folders.values()}
    for path, (root, _, _) in folders.items():
        before = succession.predecessors.get(path)
        has_moved = before and before.root not in ("", root) and before.path != path
        origins = succession.sources.get(path, []) + ([before] if before and has_moved else [])
        patterns = set[str]()
        for origin in origins:
            leaving = {*patterns_leaving(choices, origin.root, root)}
            shifts = find_shifts(files_of(origin), folders[path]) if leaving else ()
            leaving |= {one for shift in shifts for pattern in leaving for one in _shifted(pattern, *shift)}
            patterns |= sort_out(origin, path, leaving) if leaving and origin is not before else leaving
        patterns -= choices.own_exclusion_patterns(root)
        is_strangers = has_moved and not stored(before.root).hidden if before else root in occupied
        hidden = False if is_strangers and stored(root).hidden else None
        if patterns or hidden is False:
            added[root] = FileSelectionRules(hidden, tuple(sorted(patterns)) or None)
    return added


def patterns_leaving(choices: LibrarySnapshot, origin: str, root: str) -> Iterator[str]:
    """Yields a folder's exclusions for its new place, with those of the folders inside and above it."""
    yield from choices.own_exclusion_patterns(origin)
    for other in choices.related_paths(origin):
        for pattern in choices.own_exclusion_patterns(other):
            rest, is_name = _split_pattern(pattern)
            if PurePath(other).is_relative_to(origin):
                inner = glob.escape(PurePath(other).relative_to(origin).as_posix())
                yield f"{ROOT_ANCHORED_PATTERN_PREFIX}{inner}/{'**/' * is_name}{rest}"
            elif not is_name:
                below = to_manifest_names(PurePath(origin).parts[len(PurePath(other).parts) :])
                yield from (ROOT_ANCHORED_PATTERN_PREFIX + one for one in patterns_within(below, rest))
            elif not PurePath(root).is_relative_to(other):
                yield pattern


def _shifted(pattern: str, old: PathComponents, new: PathComponents) -> Iterator[str]:
    """Yields what an exclusion by path becomes once the subfolder `old` is at `new`. The top is ()."""
    rest, is_name = _split_pattern(pattern)
    for one in () if is_name else patterns_within(old, rest):
        yield ROOT_ANCHORED_PATTERN_PREFIX + "/".join((*map(glob.escape, new), one))


def _split_pattern(pattern: str) -> tuple[str, bool]:
    """Returns a pattern without its outer slashes, and whether it matches a name at any depth."""
    rest = pattern.removeprefix("./").strip("/")
    return rest, "/" not in rest and not pattern.startswith(ROOT_ANCHORED_PATTERN_PREFIX)


def move_listed_links(
    draft: LibrarySnapshot,
    before: Mapping[str, SharedPathRecord],
    root: str,
    origin: PublishedCollection | None,
) -> None:
    """Makes a path's earlier listed links those of the collection that has just come to it, in a transaction.

    `before` has the paths' records as they were before any of the edition's links was issued.
    """
    path = draft.paths[key := hashed_record_key(root)]
    old = before.get(hashed_record_key(origin.root if origin else ""), SharedPathRecord())
    latest, *rest = path.links
    brought = tuple(one for one in old.listed_links() if one.link != latest.link)[:MAX_ALLOWED_EDITIONS]
    draft.paths[key] = replace(
        path,
        links=(latest, *(replace(one, listed=False) for one in rest)),
        brought_links=brought,
        past_links=tuple(
            dict.fromkeys((*path.past_links, *(hashed_record_key(one.link) for one in brought)))
        ),
    )


def links_listed_for(choices: LibrarySnapshot, root: str) -> list[IssuedLink]:
    """Returns the links that editions have listed for the collection at a real path."""
    path = choices.paths.get(hashed_record_key(root), SharedPathRecord())
    # Nobody has confirmed the files of the links that a restored home's collection had elsewhere.
    return (replace(path, brought_links=()) if path.copy_hold else path).listed_links()
