"""Connects a request's paths with records that were stored under another path. Every function here blocks."""

import contextlib
import dataclasses
import os
from collections.abc import Collection, Mapping
from pathlib import Path

from msgspec.structs import replace

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.exclusion_rules import combine_rules_strictly
from lanternfish.library.records import SharedPathRecord, hashed_record_key
from lanternfish.store import LOCAL_DISK, join_manifest_path


def follow_moves(database: Database, roots: Mapping[str, str]) -> None:
    """Copies a shared path's exclusions and links to its new target, if a symbolic link now redirects it.

    `roots` has the real path of each path in a request. Accessing a disk may hang, so only the recorded
    paths above, at or inside these are examined, and those to which one of them used to lead.
    """
    # Imported here, so that downloads start faster.
    from lanternfish.library.succession import patterns_leaving

    choices = database.read_snapshot()
    aliases = choices.roots_by_alias()
    targets = {aliases[path]: root for path, root in roots.items() if aliases.get(path, root) != root}
    redirected = [path for path, root in roots.items() if path != root]
    for old in sorted({*roots, *targets}.union(*map(choices.related_paths, redirected))):
        if not ((path := choices.paths.get(key := hashed_record_key(old))) and path.root and path.rules):
            continue
        leads_to = roots.get(old) or str(LOCAL_DISK.resolve(Path(old)))
        place = targets.get(old, leads_to)
        if place not in (path.root, path.moved_to):
            if place != leads_to:  # Only an alias has changed, which may now name another collection.
                kept = path if _has_moved_to(database, path, Path(place)) else SharedPathRecord()
                patterns = tuple(sorted({*patterns_leaving(choices, old, place)})) or None
                strict = dataclasses.replace(path.rules, hidden=None, exclude=patterns)
                path = SharedPathRecord(rules=strict, given_out=kept.given_out, amendments=kept.amendments)
            with database.transaction() as draft:
                new = draft.paths.get(hashed_record_key(place), replace(path, waived=(), aliases=()))
                rules = (
                    new.rules
                    and path.rules
                    and combine_rules_strictly(new.with_root_path(place).rules or new.rules, path.rules)
                )
                draft.paths[hashed_record_key(place)] = replace(
                    new, root=place, rules=rules, proposal=None, moved_to=None
                )
                draft.paths[key] = replace(draft.paths[key], moved_to=place)


def record_before_move(database: Database, alias: Path) -> SharedPathRecord:
    """Returns the record of the place to which a path used to lead, if the collection has come from there."""
    choices = database.choices
    path = choices.paths.get(hashed_record_key(choices.roots_by_alias().get(str(alias), alias)))
    return path if path and _has_moved_to(database, path, alias) else SharedPathRecord()


def _has_moved_to(database: Database, path: SharedPathRecord, place: Path) -> bool:
    """Whether a place has a file with the name and size of one in a path's latest link."""
    document = path.links[0].document if path.links else path.removed_document
    for name, file in database.file_hashes_of_link(document).items() if document else ():
        with contextlib.suppress(OSError):
            if join_manifest_path(place, *filter(None, name.split("/"))).stat().st_size == file.size:
                return True
    return False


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
