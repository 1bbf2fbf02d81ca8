"""Connects a request's paths with records that were stored under another path. Every function here blocks."""

import os
from collections.abc import Collection, Mapping
from pathlib import Path

from msgspec.structs import replace

from lanternfish.library.database import Database
from lanternfish.library.exclusion_rules import combine_rules_strictly
from lanternfish.library.records import SharedPathRecord, Transfer, hashed_record_key
from lanternfish.store import LOCAL_DISK


def follow_moves(database: Database, roots: Mapping[str, str]) -> None:
    """Copies a shared path's exclusions and links to its new target, if a symbolic link now redirects it.

    `roots` has the real path of each path in a request. Accessing a disk may hang, so only the recorded
    paths above, at or inside these are examined, and those to which one of them used to lead.
    """
    choices = database.read_snapshot()
    listings = choices.published_edition.listings if choices.published_edition else ()
    earlier = [(one.path, one.root) for one in listings]
    linked = choices.derived.select(choices.transfers, Transfer.has_redirected_path)
    earlier += [pair for transfer in linked.values() for pair in transfer.roots.items()]
    named = {*roots, *(root for path, root in earlier if path in roots)}
    redirected = [path for path, root in roots.items() if path != root]
    for old in sorted(named.union(*map(choices.related_paths, redirected))):
        if not ((path := choices.paths.get(key := hashed_record_key(old))) and path.root and path.rules):
            continue
        place = roots.get(path.root) or str(LOCAL_DISK.resolve(Path(path.root)))
        if place not in (path.root, path.moved_to):
            with database.transaction() as draft:
                new = draft.paths.get(hashed_record_key(place), replace(path, waived=()))
                rules = new.rules and combine_rules_strictly(
                    new.with_root_path(place).rules or new.rules, path.rules
                )
                draft.paths[hashed_record_key(place)] = replace(
                    new, root=place, rules=rules, proposal=None, moved_to=None
                )
                draft.paths[key] = replace(draft.paths[key], moved_to=place)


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
