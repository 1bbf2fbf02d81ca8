"""Connects a request's paths with records that were stored under another path. Every function here blocks."""

import contextlib
import dataclasses
import os
from collections.abc import Collection, Mapping
from itertools import islice
from pathlib import Path

from msgspec.structs import replace

from lanternfish.archive.downloads import names_of
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.exclusion_rules import combine_rules_strictly
from lanternfish.library.path_table import parents
from lanternfish.library.records import SharedPathRecord, hashed_record_key
from lanternfish.store import LOCAL_DISK, join_manifest_path


def follow_moves(database: Database, roots: Mapping[str, str]) -> None:
    """Copies a shared path's exclusions and links to its new target, if a symbolic link now redirects it.

    A preview or a refused request does this too, after which the link may be pointed back. So it is repeated
    at each review, until a link has been issued at the new place.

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
    redirected = [path for path, root in roots.items() if path != root]
    for old in sorted({*roots, *targets}.union(*map(choices.related_paths, redirected))):
        if not ((path := choices.paths.get(key := hashed_record_key(old))) and path.root and path.rules):
            continue
        leads_to = roots.get(old) or str(LOCAL_DISK.resolve(Path(old)))
        place, successor = targets.get(old, leads_to), _successor_of(choices, path)
        if place == path.root or (successor and (place == path.moved_to or path.moved_to in targets)):
            continue
        if place != leads_to:
            path = _behind_another_alias(database, choices, path, place)
        with database.transaction() as draft:
            new = _arrived(path, draft.paths.get(hashed_record_key(place)), place)
            draft.paths[hashed_record_key(place)] = new
            draft.paths[key] = replace(draft.paths[key], moved_to=place)


def _successor_of(choices: LibrarySnapshot, path: SharedPathRecord) -> SharedPathRecord | None:
    """Returns the record that has replaced this one, by issuing a link at the place to which it has moved."""
    new = choices.paths.get(hashed_record_key(path.moved_to)) if path.moved_to else None
    return new if new and not new.arrival else None


def _behind_another_alias(
    database: Database, choices: LibrarySnapshot, path: SharedPathRecord, place: str
) -> SharedPathRecord:
    """Only an alias has changed, and it may now name another collection, which gets only the restrictions."""
    # Imported here, so that downloads start faster.
    from lanternfish.library.succession import patterns_leaving

    assert path.root and path.rules
    patterns = tuple(sorted({*patterns_leaving(choices, path.root, place)})) or None
    strict = dataclasses.replace(path.rules, hidden=None, exclude=patterns)
    if _has_moved_to(database, path, Path(place)):
        return replace(path, rules=strict)
    return SharedPathRecord(rules=strict, copy_hold=path.copy_hold, held_by_restore=path.held_by_restore)


def _arrived(path: SharedPathRecord, here: SharedPathRecord | None, place: str) -> SharedPathRecord:
    """Returns the record of a place to which a path has come. The restrictions of both apply."""
    if here is None:
        return replace(
            path, root=place, waived=(), aliases=(), proposal=None, moved_to=None, arrival="copied"
        )
    if here.arrival == "copied":
        here = replace(here, amendments=path.amendments)
    elif not here.arrival:
        here = replace(here, proposal=None, arrival="merged")
    rules = here.with_root_path(place).rules
    return replace(
        here,
        root=place,
        rules=rules and path.rules and combine_rules_strictly(rules, path.rules),
        moved_to=None,
        copy_hold=here.copy_hold or path.copy_hold,
        held_by_restore=here.held_by_restore if here.copy_hold else path.held_by_restore,
    )


def latest_record_of(database: Database, path: Path) -> SharedPathRecord:
    """Returns the record of the collection at a path, even if that has come from another place since."""
    choices, names = database.choices, names_of(path)
    found = (choices.paths.get(hashed_record_key(name)) for name in reversed(names))
    record = next(filter(None, found), None)
    if record and record.arrival != "copied" and (record.root == str(names[-1]) or not record.moved_to):
        return record
    before = choices.paths.get(hashed_record_key(choices.roots_by_alias().get(str(path), path)))
    return before if before and _has_moved_to(database, before, path) else record or SharedPathRecord()


def _has_moved_to(database: Database, path: SharedPathRecord, place: Path) -> bool:
    """Whether a place has most of the files of a path's latest link, or little else, by names and sizes."""
    document = path.links[0].document if path.links else path.removed_document
    linked, found = database.file_hashes_of_link(document) if document else {}, 0
    for name, file in linked.items():
        with contextlib.suppress(OSError):
            found += join_manifest_path(place, *filter(None, name.split("/"))).stat().st_size == file.size
        if 2 * found > len(linked):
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
