"""Decides when a collection's record moves. Every function here blocks.

A collection has one place: the path as its owner first typed it. Whatever is there now is that collection, so
its record follows a symbolic link that is pointed elsewhere. Only a declared move changes the place, and the
files are never consulted. Both kinds of move are committed before a request is reviewed or a path is checked,
so that all other code finds a record by its real path.
"""

import contextlib
import os
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import chain
from pathlib import Path

from msgspec.structs import replace

from lanternfish import system
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database, Rehearsal
from lanternfish.library.path_table import parents, rebased
from lanternfish.library.records import hashed_record_key
from lanternfish.library.relocation import Move, relocate, relocate_transfers
from lanternfish.library.requests import Moves, PublishCatalogueRequest, ShareRequest, TransferRequest
from lanternfish.library.validation import absolute_path, errors_as_refusals, require_readable_path
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL_DISK
from lanternfish.store.hashes import move_cached_hashes


def settle_places(database: Database, requests: Sequence[TransferRequest]) -> None:
    """Commits the moves that these requests declare, and then follows the paths that they name."""
    if own := [one for one in requests if isinstance(one, ShareRequest | PublishCatalogueRequest)]:
        declare_moves(database, tuple(pair for request in own for pair in request.moved))
        follow_places(database, [path for request in own for path in _paths_of(request, database)])


def declare_moves(database: Database, moved: Moves) -> None:
    """Moves the collections at or inside each old path, all together. Repeating that changes nothing."""
    if not moved:
        return
    with errors_as_refusals():
        gone = {absolute_path(old) for old, new in moved if new == f"{old} (replaced)"}
        pairs = {
            (path, require_readable_path(new)): None
            for old, new in moved
            if (path := absolute_path(old)) not in gone
        }
        for side in zip(*pairs, strict=True):
            if twice := [path for path, count in Counter(side).items() if count > 1]:
                raise Refused(f"{shown(twice[0])} is in two moves, but a collection has only one place.")
        locate_inner_paths(database, [old for old, _ in pairs])

        def find(now: LibrarySnapshot) -> list[Move]:
            # An inner folder's own move comes last, and so overrides that of a folder above it.
            moves = [one for pair in sorted(pairs) for one in _declared(database, now, *pair)]
            _require_whole_exchange(now, {one.root: one for one in moves}, {*map(_real, gone)})
            return moves

        _commit(database, find)


def follow_places(database: Database, paths: Iterable[str]) -> None:
    """Moves the records at, above or inside these paths to where their places lead now."""
    with errors_as_refusals():
        if (choices := database.read_snapshot()).paths:
            named = {path: _real(path) for path in paths}
            if _redirected(database, choices, named):
                _commit(database, lambda latest: _redirected(database, latest, named))


def note_places(draft: LibrarySnapshot, roots: dict[str, str]) -> None:
    """Gives each of a request's collections a place, unless it has one. Call this inside a transaction."""
    for path, root in roots.items():
        if (record := draft.paths.get(key := hashed_record_key(root))) and not record.place:
            draft.paths[key] = replace(record, place=path)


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
                    draft.paths[hashed_record_key(folder)] = draft.record_at(folder).with_root_path(folder)


def _commit(database: Database, find: Callable[[LibrarySnapshot], list[Move]]) -> None:
    """Disks are asked outside the transaction, since one that hangs must not hold the home's lock."""
    from lanternfish.library import lost_inventories  # Downloads start faster without these.
    from lanternfish.library.inventories import convert_earlier_record

    whole, is_real = database.with_daemon_tables(), not isinstance(database, Rehearsal)
    while moves := find(seen := whole.read_snapshot()):
        with whole.transaction() as draft:
            if any(draft.record_at(one.root) != seen.record_at(one.root) for one in moves):
                continue  # Another command may have made the move meanwhile.
            for one in moves:
                convert_earlier_record(whole, draft, one.root, one.place)
            moves = relocate(draft, moves)
            # A link may have been pointed at another collection, and the former folder may still be there.
            left = (hashed_record_key(one.root) for one in moves if not (one.origin or one.is_displaced))
            lost_inventories.mark_as_lost(database.home, {*left} - draft.paths.keys() if is_real else ())
        if whole is not database:
            database.read_snapshot()
            with database.transaction(transfers_only=True) as draft:
                relocate_transfers(draft, moves)
        if is_real:
            for root in (root for one in moves if one.origin for root in (one.root, one.new_root)):
                lost_inventories.unmark(database.home, root)
            renamed = {Path(one.root): Path(one.new_root) for one in moves}
            move_cached_hashes(LOCAL_DISK, database.home.path / "hashes", renamed)
        return


def _declared(database: Database, choices: LibrarySnapshot, old: str, new: str) -> list[Move]:
    # The inode number tells a command that is run again from a second exchange of the same two names.
    origin = old, LOCAL_DISK.inode_and_ctime(Path(_real(new)))[0]
    arrived = [one for root in _found_at(choices, new) if (one := choices.record_at(root).moved_from)]
    if origin in arrived:
        return []
    found = _found_at(choices, top := old) or _found_at(choices, top := _real(old))
    others, spellings = _found_without_record(database, choices, old, top, new), {*found.values()}
    found = {root: path for root, path in others.items() if path not in spellings} | found
    if not found:
        is_done = old in dict(arrived) or _real(new) in choices.current_settings.taken_back
        if is_done or _is_known_only_by_name(database, old):
            return []
        raise Refused(
            f"This home knows no collection at {shown(old)}, so nothing was moved. Give the path by which it"
            " was shared, published or checked."
        )
    places, moves = choices.places_by_root(), []
    if (
        top in found.values()
    ):  # The owner speaks of one collection, and others may have been confused with it.
        _refuse_folder_of_others(choices, found, top, new)
        found = {root: path for root, path in found.items() if path == top or not _has_stayed(path, top, new)}
    for root, path in found.items():
        place, new_root = places.get(root, root), _real(new_place := rebased(path, top, new))
        if place != path and place != root and _real(place) == new_root:
            new_place = place  # Its symbolic link has been pointed there too.
        moves.append(
            Move(root, new_root, rebased(path, top, old) if place == root else place, new_place, origin)
        )
    return moves


def _refuse_folder_of_others(choices: LibrarySnapshot, moving: Collection[str], old: str, new: str) -> None:
    inside = _found_at(choices, new) if new in parents(old) else {}
    for path in (path for root, path in inside.items() if root not in moving and new in parents(path)):
        if os.path.exists(path) and hashed_record_key(_real(path)) in choices.paths:
            raise Refused(
                f"{shown(new)} holds another collection, {shown(path)}, so nothing was moved. Name the"
                " folder that has only the files of the collection which has moved."
            )


def _has_stayed(inner: str, old: str, new: str) -> bool:
    return os.path.exists(inner) and not os.path.exists(rebased(inner, old, new))


def _require_whole_exchange(choices: LibrarySnapshot, moves: Mapping[str, Move], gone: set[str]) -> None:
    """Refuses to put a listed collection in the place of another published one, which may have moved too.

    That one's exclusions could be meant for either collection, and only their owner knows which.
    """
    listed = {one.root: one.link for one in choices.listings}
    others = {*listed, *(one.root for one in choices.retired_collections())} - moves.keys() - gone
    for move in (one for one in moves.values() if one.root in listed and one.new_root in others):
        is_another = move.new_root in listed and listed[move.new_root] != listed[move.root]  # Not its copy.
        may_be_exchanged = is_another and os.path.exists(move.root)
        if may_be_exchanged or choices.own_exclusion_patterns(move.new_root):
            place = shown(move.new_place)
            old, aside = map(system.quote_for_shell, (place, f"{place} (replaced)"))
            raise Refused(
                f"{place} is the place of another collection, so nothing was moved. Say where that one is now"
                f" too, with --moved {old} NEW, or that it has gone, with --moved {old} {aside}",
                "occupied",
            )


def _found_at(choices: LibrarySnapshot, top: str) -> dict[str, str]:
    """Returns the real path of each collection or left-out folder at or inside a path, with its spelling."""
    roots = [top] * (hashed_record_key(top) in choices.paths) + [*choices.current_settings.taken_back]
    roots += filter(None, (one.root for one in choices.paths.values()))
    known = {root: root for root in roots} | choices.roots_by_spelling()
    known |= {place: root for root, place in choices.places_by_root().items()}
    return {root: path for path, root in known.items() if path == top or top in parents(path)}


def _found_without_record(
    database: Database, choices: LibrarySnapshot, old: str, top: str, new: str
) -> dict[str, str]:
    """Like `_found_at`, for the places that format 5 had only checked, and those whose records are lost.

    The home has only hashes of their paths, so each path inside `new` is tried as it was inside `old`.
    """
    from lanternfish.library.inventories import load_inventory
    from lanternfish.library.lost_inventories import keys_outside_database

    used = {key for one in choices.paths.values() for key in one.baseline_keys}
    if not (keys := keys_outside_database(database.home) - choices.paths.keys() - used):
        return {}
    inner = (os.path.join(above, one) for above, folders, files in os.walk(new) for one in folders + files)
    found, real = {}, _real(old)
    for path in chain([new], inner):
        typed, root = rebased(path, new, old), rebased(path, new, real)
        is_known = not keys.isdisjoint(map(hashed_record_key, (typed, root)))
        if is_known and load_inventory(database, choices, root, typed).inventory:
            found[root] = rebased(path, new, top)
    return found


def _is_known_only_by_name(database: Database, old: str) -> bool:
    # Imported here, so that downloads start faster.
    from lanternfish.library.succession import find_succession

    names = (one.lasting_names[0] for one in find_succession(database, {}).listed if not one.root)
    return os.path.basename(old) in names


def _redirected(database: Database, choices: LibrarySnapshot, named: Mapping[str, str]) -> list[Move]:
    """`named` has the real path of each of a request's paths. No other disk is asked, since it may hang."""
    places = choices.places_by_root()
    above = {*named}.union(*map(parents, named))
    waiting = [root for root, place in places.items() if place in above]
    for root, place in places.items():
        top = next((one for one in parents(place) if one in named), None)
        if top and _has_moved_with(place, root, top, named[top]):
            waiting.append(root)
    asked = {*waiting, *named}
    for path, root in named.items():
        if path != root:
            waiting += [path, *(one for one in choices.related_paths(path) if one not in places)]
    waiting += named.values()
    moves: dict[str, Move] = {}
    for root in waiting:
        if root not in moves and hashed_record_key(root) in choices.paths:
            place = places.get(root, root)
            if (new_root := named.get(place) or _real(place)) != root and os.path.exists(new_root):
                moves[root] = Move(root, new_root, place, place)
                waiting.append(new_root)
    # Format 5 left a copy of the record behind, which has the same place as the record that has moved.
    ends = {one.new_root: one for one in reversed(moves.values()) if places.get(one.new_root) != one.place}
    moves = {one.root: one for one in ends.values()}
    while blocked := [
        one
        for one in moves.values()
        if one.new_root not in moves and _would_hide_a_record(database, choices, one)
    ]:
        if (move := blocked[0]).root in asked and not (move.root in named and move.place not in above):
            place, old = (system.quote_for_shell(shown(one)) for one in (move.place, move.root))
            raise Refused(
                f"{shown(move.place)} now leads to {shown(move.new_root)}, which has a record of its own. If"
                f" the collection has moved there, add --moved {old} {place}. If it has stayed where it was,"
                f" add --moved {place} {old}."
            )
        del moves[move.root]
    return [*moves.values()]


def _has_moved_with(place: str, root: str, top: str, real_top: str) -> bool:
    inner = rebased(place, top, real_top)
    way = [one for one in (inner, *parents(inner)) if real_top in parents(one)]
    return inner != root and not any(map(os.path.islink, reversed(way)))


def _would_hide_a_record(database: Database, choices: LibrarySnapshot, move: Move) -> bool:
    """Whether the folder to which a place now leads has links or files that its collection lacks."""
    from lanternfish.library.inventories import load_inventory

    there, own = (choices.record_at(one) for one in (move.new_root, move.root))
    if any(hashed_record_key(one.link) not in own.past_links for one in there.links):
        return True
    if not (found := load_inventory(database, choices, move.new_root, move.new_root).inventory):
        return False
    known = load_inventory(database, choices, move.root, move.place).inventory
    return not (known and found.files.items() <= known.files.items())


def _paths_of(request: ShareRequest | PublishCatalogueRequest, database: Database) -> list[str]:
    """Returns a request's paths. Its validation reports those that are not whole ones."""
    typed, paths = [request.path] if isinstance(request, ShareRequest) else [], []
    if isinstance(request, PublishCatalogueRequest):
        typed = [*request.paths, *request.subfolders]
    for path in typed:
        with contextlib.suppress(Refused):
            paths.append(absolute_path(path))
    if isinstance(request, PublishCatalogueRequest):
        listed = (one.path for one in database.read_snapshot().listings if one.path not in request.without)
        paths += [one for one in listed if request.keep or os.path.dirname(one) in request.subfolders]
    return paths


def _real(path: str) -> str:
    return str(LOCAL_DISK.resolve(Path(path)))
