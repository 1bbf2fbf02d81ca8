"""Moves collections' records to other paths, with all that refers to them. Nothing here performs I/O.

A record moves whole, and is never copied or merged. One that is in the way is set aside, under a path that
ends in ` (replaced)`. A move lifts no exclusion: the collection takes on those that it leaves behind in other
records, and those that were made for its new path.
"""

import glob
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from itertools import count, takewhile
from pathlib import PurePath
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from lanternfish.library import rounds
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.exclusion_rules import combine_rules_strictly
from lanternfish.library.path_table import parents, rebased
from lanternfish.library.records import (
    SINGLE_ROW_KEY,
    PublishedCollection,
    hashed_record_key,
)
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import FileSelectionRules, to_manifest_names
from lanternfish.store.exclusions import patterns_within
from lanternfish.store.selection import ROOT_ANCHORED_PATTERN_PREFIX

ValueT = TypeVar("ValueT")


class Move(NamedTuple):
    """A collection's real path and its place, before and after."""

    root: str
    new_root: str
    place: str
    new_place: str
    origin: tuple[str, int] | None = None  # If the move was declared, the record's `moved_from`.
    is_displaced: bool = False  # Whether another collection takes its path.


def relocate(draft: LibrarySnapshot, wanted: Sequence[Move]) -> list[Move]:
    """Makes the moves inside a transaction, and returns them with those that they have caused."""
    moves, before = {one.root: one for one in wanted}, draft.copy()
    for root, number in Counter(one.new_root for one in moves.values()).items():
        if number > 1:
            raise Refused(f"Two collections cannot both be at {shown(root)}, so nothing was moved.")
    moves |= {one.root: one for one in _displaced_by(before, moves)}
    records = {root: one for root in moves if (one := draft.paths.pop(hashed_record_key(root), None))}
    for root, record in records.items():
        move, record = moves[root], record.with_root_path(root)
        if record.rules and not move.is_displaced:
            patterns = FileSelectionRules(True, tuple(_patterns_taken_on(before, move, moves)))
            record = replace(record, rules=combine_rules_strictly(record.rules, patterns))
        draft.paths[hashed_record_key(move.new_root)] = replace(
            record,
            root=move.new_root,
            place=move.new_place,
            moved_from=move.origin or record.moved_from,
            proposal=None,
            waived=tuple(
                (id, (moves[outer].new_root if outer in moves else outer, pattern))
                for id, (outer, pattern) in record.waived
            ),
        )
    _relocate_edition(before, draft, moves)
    relocate_transfers(draft, [*moves.values()])
    return [*moves.values()]


def relocate_transfers(draft: LibrarySnapshot, made: Sequence[Move]) -> None:
    """Has the transfers and the schedules follow. A pending request approves no file in the new place."""
    moves, renamed = {one.root: one for one in made}, dict[str, str]()
    for id, transfer in [*draft.transfers.items()]:
        own = {path: moves[root] for path, root in transfer.roots.items() if root in moves}
        if not own or (transfer.shared_path() and all(one.is_displaced for one in own.values())):
            continue
        paths = {path: one.new_place for path, one in own.items()}
        renamed |= {path: one.new_place for path, one in own.items() if one.origin}
        if isinstance(request := transfer.request, ShareRequest):
            name = transfer.link_name or to_manifest_names(PurePath(request.path).parts)[-1]
            transfer = replace(transfer, request=replace(request, path=paths[request.path]), link_name=name)
        elif isinstance(request, PublishCatalogueRequest):
            transfer = replace(transfer, request=_with_paths(request, paths))
        roots = {
            paths.get(path, path): own[path].new_root if path in own else root
            for path, root in transfer.roots.items()
        }
        again = replace(rounds.restarted(transfer), roots=roots)
        if transfer.has_pending_request:
            again = replace(again, approvals=again.approvals | {one.new_root: b"" for one in own.values()})
        draft.transfers[id] = again if transfer.has_pending_request else replace(again, answered=again.round)
    renamed |= {path: one.new_place for one in made if one.origin for path in (one.root, one.place)}
    schedules = {new: draft.schedules.pop(old) for old, new in renamed.items() if old in draft.schedules}
    draft.schedules.update(schedules)


def _displaced_by(choices: LibrarySnapshot, moves: Mapping[str, Move]) -> Iterator[Move]:
    for move in moves.values():
        if (root := move.new_root) in moves or hashed_record_key(root) not in choices.paths:
            continue
        for id in choices.transfers_about(hashed_record_key(root)) if move.origin else ():
            raise Refused(
                f"{shown(move.new_place)} is shared as another collection, so nothing was moved. Say where"
                f" that one has moved too, or first run: lanternfish remove {id}",
                "occupied",
            )
        names = (f"{root} (replaced{f' {number}' * (number > 1)})" for number in count(1))
        aside = next(one for one in names if hashed_record_key(one) not in choices.paths)
        yield Move(root, aside, root, aside, is_displaced=True)


def _patterns_taken_on(choices: LibrarySnapshot, move: Move, moves: Mapping[str, Move]) -> Iterator[str]:
    """Yields the exclusions that other records have for a collection, and that would not cover it now."""
    if move.new_root in moves and moves[move.new_root].is_displaced:
        yield from sorted(choices.own_exclusion_patterns(move.new_root))
    for other in choices.related_paths(move.root):
        now = moves[other].new_root if other in moves else other
        if _way(other, move.root) == _way(now, move.new_root):
            continue
        for pattern in sorted(choices.own_exclusion_patterns(other)):
            rest = pattern.removeprefix("./").strip("/")
            is_name = "/" not in rest and not pattern.startswith(ROOT_ANCHORED_PATTERN_PREFIX)
            if move.root in parents(other):
                inner = glob.escape(PurePath(other).relative_to(move.root).as_posix())
                yield f"{ROOT_ANCHORED_PATTERN_PREFIX}{inner}/{'**/' * is_name}{rest}"
            elif not is_name:
                below = to_manifest_names(PurePath(move.root).parts[len(PurePath(other).parts) :])
                yield from (ROOT_ANCHORED_PATTERN_PREFIX + one for one in patterns_within(below, rest))
            elif now not in parents(move.new_root):
                yield pattern


def _way(one: str, other: str) -> tuple[tuple[str, ...], ...]:
    """Returns what is left of two paths without the folders that they have in common."""
    both = PurePath(one).parts, PurePath(other).parts
    common = len([*takewhile(lambda pair: pair[0] == pair[1], zip(*both, strict=False))])
    return tuple(parts[common:] for parts in both)


def _relocate_edition(before: LibrarySnapshot, draft: LibrarySnapshot, moves: Mapping[str, Move]) -> None:
    def moved(one: PublishedCollection) -> PublishedCollection:
        if not (move := moves.get(one.root)):
            return one
        pinned = replace(one, id=one.key, names=one.lasting_names, moved_from=one.moved_from or one.path)
        return replace(pinned, path=move.new_place, root=move.new_root)

    if edition := before.published_edition:
        listings, retired = (
            tuple(map(moved, one)) for one in (edition.listings, before.retired_collections())
        )
        draft.editions[SINGLE_ROW_KEY] = replace(edition, listings=listings, retired=retired)
    settings = before.current_settings
    taken_back = {
        moves[one].new_root if one in moves else one: how for one, how in settings.taken_back.items()
    }
    # A folder that was left out has no place of its own, so it stays out beside its neighbours.
    for old, new in {_differing_tops(one) for one in moves.values() if not one.is_displaced}:
        for one in (one for one in settings.taken_back if one not in moves and old in parents(one)):
            if hashed_record_key(beside := rebased(one, old, new)) not in draft.paths:
                taken_back.setdefault(beside, "firmly")
    if unsigned := settings.unsigned_publication:
        paths = {path: one.new_place for one in moves.values() for path in (one.root, one.place)}
        unsigned = unsigned[0], _with_paths(unsigned[1], paths)
    ends = {hashed_record_key(root) for one in moves.values() if one.origin for root in one[:2]}
    counts = settings.moves | {key: settings.moves.get(key, 0) + 1 for key in sorted(ends)}
    draft.change_settings(taken_back=taken_back, unsigned_publication=unsigned, moves=counts)


def _differing_tops(move: Move) -> tuple[str, str]:
    old, new = PurePath(move.root), PurePath(move.new_root)
    while old.name and old.name == new.name:
        old, new = old.parent, new.parent
    return str(old), str(new)


def _with_paths(request: PublishCatalogueRequest, paths: Mapping[str, str]) -> PublishCatalogueRequest:
    def keyed(table: Mapping[str, ValueT]) -> dict[str, ValueT]:
        return {paths.get(path, path): value for path, value in table.items()}

    return replace(
        request,
        paths=[paths.get(path, path) for path in request.paths],
        left_out=[paths.get(path, path) for path in request.left_out],
        descriptions=keyed(request.descriptions),
        described_files=keyed(request.described_files),
        choices=keyed(request.choices),
        lasting_names=keyed(request.lasting_names),
        lasting_ids=keyed(request.lasting_ids),
        exported_rows=keyed(request.exported_rows),
    )
