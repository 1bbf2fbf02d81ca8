"""Records the content that this home gave out and has since excluded. Every function here blocks.

An exclusion matches paths, but the same bytes may also lie in another share, a download or a mirror. So each
shared path remembers what it has given out, even after its share is removed, and an exclusion withdraws that
content from the whole home. The gate then stops every link that has it.

Only the request's own paths are read, so that no other disk can hold up a withdrawal.
"""

import contextlib
import dataclasses
import os
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lanternfish.archive.inventory import parts_of
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import ContentId, content_of_hashed, read_content, size_of, split_ids
from lanternfish.library.database import Database
from lanternfish.library.path_table import components
from lanternfish.library.records import SharedPathRecord, Transfer, hashed_record_key
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest, exclusion_rules_by_path
from lanternfish.library.taken_back import paths_with_takedowns
from lanternfish.store import (
    LOCAL_DISK,
    EntryKind,
    FileSelectionRules,
    join_manifest_path,
    to_manifest_names,
    walk_folder_tree,
)
from lanternfish.store.disk import FileStat
from lanternfish.store.hashes import HashesByPath
from lanternfish.store.selection import FileSelection, PathComponents

GivenOut = set[tuple[str, ContentId]]  # The name and content of each file that a path's links have had.


class GivenOutFile(NamedTuple):
    """A file that has been in a link, named relative to some folder."""

    holder: str  # The real path whose link had the file.
    parts: PathComponents
    content: ContentId


def find_withdrawals(
    database: Database,
    before: LibrarySnapshot,
    draft: LibrarySnapshot,
    selections: Mapping[str, tuple[FileSelectionRules, FileSelection]],
) -> dict[str, set[ContentId]]:
    """Returns the content that a request's exclusions withdraw, by the real path that records it.

    A path is listed, even with no content, if a file that it gave out is newly excluded.

    Content that the request goes on giving out under its old name is not withdrawn. Somebody who excludes a
    folder of drafts does not mean to exclude the final copies.
    """
    if not draft.exclusion_rules_by_path:
        return {}
    found: dict[str, set[ContentId]] = defaultdict(set)
    staying: dict[ContentId, list[tuple[Path, FileStat, int]]] = defaultdict(list)
    for root, (_, selection) in selections.items():
        for issued in before.issued_links_of_path(root)[:1]:
            for name, old in database.file_hashes_of_link(issued.document).items():
                if (now := selection.files.get(parts_of(name))) and now.size == old.size:
                    place = join_manifest_path(Path(root), *parts_of(name))
                    staying[content_of_hashed(old)].append((place, now, old.modified))

    def is_kept(content: ContentId) -> bool:
        return any(
            stat.modified == modified or read_content(file, stat) == content
            for file, stat, modified in staying.get(content, ())
        )

    added = {
        root: FileSelectionRules(exclude=tuple(patterns))
        for root in selections
        if (patterns := draft.own_exclusion_patterns(root) - before.own_exclusion_patterns(root))
    }
    elsewhere: dict[str, set[ContentId]] = defaultdict(set)  # What any path has given out, by name.
    for path in before.paths.values() if added else ():
        for name, content in _load_given_out(database, path):
            elsewhere[name].add(content)
    for root, rules in added.items():
        for holder, parts, content in files_given_out_below(database, before, root):
            if holder != root and rules.excludes(parts):
                found[holder].add(content)
    for root, (rules, selection) in selections.items():
        own = _load_given_out(database, before.record_at(root))
        found[root] |= {content for name, content in own if name and rules.excludes(parts_of(name))}
        # An excluded file may have been given out under another name, or from the folder's earlier place.
        gone = {content for _, content in own} - staying.keys() - found[root]
        sizes = {*map(size_of, gone)}
        for name, file, stat in _excluded_files(Path(root), selection) if gone or root in added else ():
            namesakes = elsewhere.get(name, set()) - found[root] if root in added else set()
            if stat.size in sizes or stat.size in map(size_of, namesakes):
                found[root] |= {
                    one for one in [read_content(file, stat)] if one and (one in gone or one in namesakes)
                }
    lost = {root: {one for one in found[root] if size_of(one) and not is_kept(one)} for root in found}
    return {root: contents for root, contents in lost.items() if contents or (found[root] and added)}


def files_given_out_below(database: Database, choices: LibrarySnapshot, root: str) -> Iterator[GivenOutFile]:
    """Yields the files in a folder that it, or a shared path above or inside it, has given out."""
    top, own = components(root), choices.paths.get(hashed_record_key(root))
    for holder, path in (choices.related_paths(root) | ({root: own} if own else {})).items():
        holder_top = components(holder)
        for name, content in _load_given_out(database, path):
            if (parts := holder_top + parts_of(name))[: len(top)] == top:
                yield GivenOutFile(holder, parts[len(top) :], content)


def before_first_withdrawal(choices: LibrarySnapshot, transfers: Iterable[Transfer]) -> LibrarySnapshot:
    """Returns the choices without the exclusions that these requests have committed ahead of their review."""
    before = choices.copy()
    for transfer in transfers:
        assert isinstance(transfer.request, ShareRequest | PublishCatalogueRequest)
        for named, asked in exclusion_rules_by_path(transfer.request).items():
            path = before.paths.get(key := hashed_record_key(transfer.roots[named]))
            if path and path.rules and (early := {*path.unreviewed}.intersection(asked.exclude or ())):
                rest = tuple(one for one in path.rules.exclude or () if one not in early)
                before.paths[key] = replace(path, rules=dataclasses.replace(path.rules, exclude=rest or None))
    return before


def end_links_in_doubt(database: Database, draft: LibrarySnapshot, confirmed: Collection[str] = ()) -> None:
    """Ends the links that a newer edition puts in doubt. Call this before that edition is forgotten."""
    for key, path in [*draft.paths.items()]:
        if path.root and path.root not in confirmed and draft.may_lack_exclusions(path.root):
            path = path if path.given_out else with_files_given_out(database, path, {})
            # The hold stops a request that was approved before the doubt arose, and has yet to issue a link.
            draft.paths[key] = replace(path, links=(), agreed=None, copy_hold="found")
            draft.mark_as_having_excluded()


def names_given_out(database: Database, choices: LibrarySnapshot, root: str) -> set[PathComponents]:
    """Returns the files that a folder has given out and not withdrawn, even those that have gone since."""
    path = choices.record_at(root)
    return {parts_of(name) for name, _ in _load_given_out(database, path) if name}


def files_taken_down(database: Database, choices: LibrarySnapshot) -> dict[str | None, GivenOut]:
    """Returns all that each collection which has had a takedown has ever given out, by its real path."""
    return {path.root: _load_given_out(database, path) for path in paths_with_takedowns(choices)}


def contents_ended_with(
    database: Database, choices: LibrarySnapshot, links: Collection[str]
) -> set[ContentId]:
    """Returns the content that these older editions have, and their collections' present ones lack."""
    found, keys = set[ContentId](), {*map(hashed_record_key, links)}
    for listing in choices.listings:
        path, document = choices.record_at(listing.root), choices.document_of_listing(listing)
        if listing.link not in links and not keys.isdisjoint(path.past_links):
            present = _entries(database.file_hashes_of_link(document)) if document else set()
            found |= {one for _, one in _load_given_out(database, path)} - {one for _, one in present}
    return found


def excludes_only_what_has_gone(
    database: Database, before: LibrarySnapshot, draft: LibrarySnapshot, root: str
) -> bool:
    """Whether a new exclusion of a path matches files that it gave out, none of which is still there."""
    for pattern in draft.own_exclusion_patterns(root) - before.own_exclusion_patterns(root):
        rules = FileSelectionRules(exclude=(pattern,))
        names = [*filter(rules.excludes, names_given_out(database, before, root))]
        if names and not any(os.path.lexists(join_manifest_path(Path(root), *parts)) for parts in names):
            return True
    return False


def record_withdrawals(
    database: Database, draft: LibrarySnapshot, withdrawals: Mapping[str, set[ContentId]]
) -> None:
    """Moves content from a path's record of what it gave out to its withdrawn content, in a transaction."""
    for root, contents in withdrawals.items():
        if path := draft.paths.get(hashed_record_key(root)):
            rest = {entry for entry in _load_given_out(database, path) if entry[1] not in contents}
            draft.paths[hashed_record_key(root)] = replace(
                path,
                given_out=_store_given_out(database, rest),
                withdrawn=b"".join(sorted({*split_ids(path.withdrawn), *contents})),
            )


def with_files_given_out(database: Database, path: SharedPathRecord, files: HashesByPath) -> SharedPathRecord:
    """Returns a path's record with these files added to what it has given out, in a transaction."""
    return replace(
        path, given_out=_store_given_out(database, _load_given_out(database, path) | _entries(files))
    )


def _load_given_out(database: Database, path: SharedPathRecord) -> GivenOut:
    if content := path.given_out and database.load_document(path.given_out):
        return msgspec.msgpack.decode(content, type=GivenOut)
    # The record is damaged, or is from an earlier release, so only the links that remain can tell.
    return {entry for one in path.links for entry in _entries(database.file_hashes_of_link(one.document))}


def _store_given_out(database: Database, entries: GivenOut) -> str:
    return database.add_document(msgspec.msgpack.encode(sorted(entries)))


def _entries(files: HashesByPath) -> GivenOut:
    return {(name, content_of_hashed(file)) for name, file in files.items()}


def _excluded_files(root: Path, selection: FileSelection) -> Iterator[tuple[str, Path, FileStat]]:
    for top_parts in selection.excluded:
        top = join_manifest_path(root, *top_parts)
        with contextlib.suppress(OSError):  # An excluded folder may be unreadable, which is not an error.
            for parts, stat in walk_folder_tree(LOCAL_DISK, top):
                if stat.kind is EntryKind.FILE:
                    yield "/".join(top_parts + to_manifest_names(parts)), top.joinpath(*parts), stat
