"""Connects a request's paths with records that were stored under another path. Every function here blocks."""

import contextlib
import dataclasses
import os
from collections import Counter
from collections.abc import Collection, Mapping
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.archive.downloads import names_of
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import split_ids
from lanternfish.library.database import Database
from lanternfish.library.exclusion_rules import combine_rules_strictly
from lanternfish.library.path_table import parents
from lanternfish.library.records import SharedPathRecord, hashed_record_key
from lanternfish.store import LOCAL_DISK, join_manifest_path


class Move(NamedTuple):
    """A recorded path that a symbolic link now redirects to another place."""

    old: str
    place: str
    # Set if only an alias has changed, which may now name another collection: whether it does.
    is_stranger: bool | None = None


def find_moves(database: Database, roots: Mapping[str, str]) -> list[Move]:
    """Finds the moves that a request would bring about. It stores nothing, since it may be only a preview.

    `roots` has the real path of each path in a request. Accessing a disk may hang, so only the recorded
    paths above, at or inside these are examined, and those to which one of them used to lead.
    """
    choices = database.read_snapshot()
    aliases = choices.roots_by_alias()
    above = {parent for path in roots for parent in parents(path)}
    near = (
        alias
        for alias, root in aliases.items()
        if alias != root
        and alias not in roots
        and (alias in above or not roots.keys().isdisjoint(parents(alias)))
    )
    leading = {alias: str(LOCAL_DISK.resolve(Path(alias))) for alias in near} | dict(roots)
    targets = {aliases[path]: root for path, root in leading.items() if aliases.get(path, root) != root}
    # A place from which an alias has been pointed away is not examined, unless the way leads through it.
    turned = (path for path in leading if aliases.get(path) in targets)
    known = {str(name): leading[path] for path in turned for name in names_of(Path(path))} | dict(roots)
    redirected = [path for path, root in roots.items() if path != root]
    moves = []
    for old in sorted({*roots, *targets}.union(*map(choices.related_paths, redirected))):
        if (path := choices.paths.get(hashed_record_key(old))) and path.root and path.rules:
            leads_to = known.get(old) or (old if old in targets else str(LOCAL_DISK.resolve(Path(old))))
            place = targets.get(old, leads_to)
            later = choices.later_places_of(path)
            if place != path.root and place not in later and targets.keys().isdisjoint(later):
                is_stranger = None if place == leads_to else not _has_moved_to(database, path, Path(place))
                moves.append(Move(old, place, is_stranger))
    return moves


def follow_moves(draft: LibrarySnapshot, moves: Collection[Move]) -> None:
    """Copies each path's record to its new place. Another collection there gets only the restrictions."""
    # Imported here, so that downloads start faster.
    from lanternfish.library.succession import patterns_leaving

    before = draft.copy() if moves else draft
    for old, place, is_stranger in moves:
        if not ((path := before.paths.get(key := hashed_record_key(old))) and (rules := path.rules)):
            continue
        if is_stranger is not None:  # Hidden files go out only from a place for which they were asked.
            patterns = tuple(sorted({*patterns_leaving(before, old, place)})) or None
            rules = dataclasses.replace(rules, hidden=None, exclude=patterns)
        brought = SharedPathRecord() if is_stranger else replace(path, waived=(), aliases=())
        here = draft.paths.get(hashed_record_key(place), replace(brought, rules=rules))
        is_back = not is_stranger and old in before.later_places_of(here)
        if is_back and not {*path.past_links} < {*here.past_links}:  # The record here is outdated.
            withdrawn = b"".join(sorted({*split_ids(here.withdrawn), *split_ids(brought.withdrawn)}))
            here = replace(brought, rules=here.rules, withdrawn=withdrawn, aliases=here.aliases)
        draft.paths[hashed_record_key(place)] = replace(
            here,
            root=place,
            rules=here.rules
            and combine_rules_strictly(here.with_root_path(place).rules or here.rules, rules),
            proposal=None,
            moved_to=None,
            copy_hold=here.copy_hold or path.copy_hold,
            held_by_restore=here.held_by_restore or path.held_by_restore,
        )
        draft.paths[key] = replace(draft.paths[key], moved_to=place)


def latest_record_of(database: Database, path: Path) -> SharedPathRecord:
    """Returns the record of the collection at a path, even if that has come from another place since."""
    choices, names = database.choices, names_of(path)
    found = (choices.paths.get(hashed_record_key(name)) for name in reversed(names))
    record = next(filter(None, found), None)
    if record and not record.moved_to:
        return record
    before = choices.paths.get(hashed_record_key(choices.roots_by_alias().get(str(path), path)))
    is_back = record and before and before.root in choices.later_places_of(record)
    if record and record.root == str(names[-1]) and not is_back:
        return record
    return before if before and _has_moved_to(database, before, path) else record or SharedPathRecord()


def former_places_of(choices: LibrarySnapshot, record: SharedPathRecord, root: Path) -> list[Path]:
    """Returns the places from which the collection that has this record has followed a symbolic link.

    The latest come first.
    """
    if record.root != str(root):
        return [Path(record.root)] if record.root else []
    left = [one for one in choices.paths.values() if choices.has_followed_a_symlink(one, record)]
    left.sort(key=lambda one: len(choices.later_places_of(one)))
    return [Path(one.root) for one in left if one.root]


def _has_moved_to(database: Database, path: SharedPathRecord, place: Path) -> bool:
    """Whether a place has most of the files of a path's latest link, or little else.

    Their sizes must agree too. In a place that has the path's own name, a move may have cut them short.
    Longer files show another collection, unless more emptied ones show a move that ran out of room.
    """
    document = path.links[0].document if path.links else path.removed_document
    linked, sizes = database.file_hashes_of_link(document) if document else {}, Counter[str]()
    for name, file in linked.items():
        with contextlib.suppress(OSError):
            size = join_manifest_path(place, *filter(None, name.split("/"))).stat().st_size
            sizes["equal" if size == file.size else "shorter" if size < file.size else "longer"] += 1
            sizes["emptied"] += size == 0 < file.size
        if 2 * sizes["equal"] > len(linked):
            return True
    has_name = LOCAL_DISK.resolve(place).name == os.path.basename(path.root or "")
    is_cut = has_name and (sizes["emptied"] > sizes["longer"] or not sizes["longer"])
    if 2 * (found := sizes["equal"] + sizes["shorter"] * is_cut) > len(linked):
        return True
    present = (name for _, _, names in os.walk(place) for name in names if not name.startswith("."))
    return found > 0 and len([*islice(present, 2 * found + 1)]) <= 2 * found


def note_aliases(draft: LibrarySnapshot, roots: Mapping[str, str]) -> None:
    """Remembers where a request's symbolic links lead. Call this in the transaction that stores it."""
    known = draft.roots_by_alias()
    for alias, root in roots.items():
        for place in {root, known.get(alias, root)}:
            if path := draft.paths.get(key := hashed_record_key(place)):
                others = {*path.aliases} - {alias}
                aliases = tuple(sorted(others | {alias} if place == root != alias else others))
                if aliases != path.aliases:
                    draft.paths[key] = replace(path, aliases=aliases)


def locate_inner_paths(database: Database, roots: Collection[str]) -> None:
    """Finds which folders inside `roots` have exclusions stored by an earlier release.

    Earlier releases recorded only a hash of each path, so this walks the folders and compares hashes.
    """
    known = database.read_snapshot().restricted_paths()
    if keys := {key for key, one in known.items() if not (one.root or (one.rules and not one.rules.exclude))}:
        folders = (folder for root in roots for folder, _, _ in os.walk(root))
        if found := [folder for folder in folders if hashed_record_key(folder) in keys]:
            with database.transaction() as draft:
                for folder in found:
                    draft.paths[hashed_record_key(folder)] = draft.paths.get(
                        hashed_record_key(folder), SharedPathRecord()
                    ).with_root_path(folder)
