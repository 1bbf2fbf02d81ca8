"""Stores each path's inventory with its record, and enters the files of each new link. Everything blocks."""

import contextlib
from collections.abc import Callable, Collection
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lanternfish.archive.earlier_baselines import EarlierLink, earlier_inventory, find_baseline
from lanternfish.archive.inventory import (
    LOST_INVENTORY,
    Inventory,
    files_of,
    parts_of,
    place_of,
    with_download,
)
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.lost_inventories import is_marked_as_lost
from lanternfish.library.records import IssuedLink, SharedPathRecord, hashed_record_key
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import ShareUri, shown
from lanternfish.store import LOCAL_DISK, FileSelectionRules, LocalCollection, SharedPath, staging_folder_name
from lanternfish.store.selection import join_truncated

MAX_CHANGES_NAMED = 200  # In a link's notice. The next check logs them all.
# A file that goes this soon after its withdrawal has been destroyed. One that was kept longer is a master.
DESTROYING_WITHIN_S = 3600


class StoredInventory(NamedTuple):
    """A path's inventory, as it was read from the path's record or made from an earlier release's."""

    root: str
    typed: str
    digest: str | None
    inventory: Inventory | None
    baseline_keys: tuple[str, ...] = ()  # The paths under which an earlier release's baseline was found.


def load_inventory(database: Database, choices: LibrarySnapshot, root: str, *typed: str) -> StoredInventory:
    """Reads only the home. `typed` has the ways in which the caller has spelled the real path `root`."""
    record = choices.record_at(root)
    if record.inventory:
        content = database.load_document(record.inventory)
        stored = msgspec.msgpack.decode(content, type=Inventory) if content else LOST_INVENTORY
        return StoredInventory(root, typed[0], record.inventory, stored)
    keys = map(hashed_record_key, filter(None, [*typed, record.place, root]))
    found = {key: file for key in keys if (file := find_baseline(database.home.path / "fixity", key))}
    # A baseline stays behind when its collection moves, and says nothing about the next one in that place.
    for key in (key for one in choices.paths.values() for key in one.baseline_keys) if found else ():
        found.pop(key, None)
    amendments = database.load_document(record.amendments) if record.amendments else None
    issued = reversed(record.links[:1] if amendments else record.links)
    links = [link for one in issued if (link := _earlier_link(database, one)).files]
    inventory = earlier_inventory(next(iter(found.values()), None), amendments, links)
    if (record.links and not inventory) or is_marked_as_lost(database.home, root):
        inventory = replace(inventory or LOST_INVENTORY, is_lost=True)
    return StoredInventory(root, typed[0], None, inventory, tuple(found))


def _earlier_link(database: Database, issued: IssuedLink) -> EarlierLink:
    hashes = database.file_hashes_of_link(issued.document)
    files = {name: (one.size, one.root) for name, one in hashes.items()}
    id = staging_folder_name(ShareUri.parse(issued.link))
    return EarlierLink(id, issued.name, files, issued.by_person, bool(issued.download))


def store_inventory(database: Database, draft: LibrarySnapshot, old: StoredInventory, new: Inventory) -> bool:
    """Replaces an inventory inside a transaction. Returns False if another command has done so first."""
    record = draft.paths.get(key := hashed_record_key(old.root), SharedPathRecord(old.root, place=old.typed))
    if record.inventory != old.digest:
        return False
    if not (old.digest and new == old.inventory):
        digest, keys = database.add_document(msgspec.msgpack.encode(new)), old.baseline_keys
        draft.paths[key] = replace(
            record, inventory=digest, amendments=None, baseline_keys=keys or record.baseline_keys
        )
    return True


def convert_earlier_record(database: Database, draft: LibrarySnapshot, root: str, typed: str) -> None:
    """Stores what an earlier release knew of a path's files. Call this in a transaction that may move it."""
    if not draft.record_at(root).inventory:
        old = load_inventory(database, draft, root, typed)
        if old.inventory:
            store_inventory(database, draft, old, old.inventory)


class LinkEntry(NamedTuple):
    """What a scanned path's link will change in its inventory, once it is committed."""

    commit: Callable[[LibrarySnapshot], None]
    remarks: list[str]
    is_open: bool  # Whether the remarks are to be repeated, even if the path's files do not change.


def prepare_link_entry(
    database: Database,
    path: str,
    found: SharedPath,
    rules: FileSelectionRules,
    download: LocalCollection | None,
    answered: Collection[str],
) -> LinkEntry:
    """Compares a scanned path with its inventory. `answered` names the files whose changes a person meant.

    No link accepts a change to a downloaded file.
    """
    now, title = files_of(found.manifest), found.manifest.name
    downloaded = files_of(download.manifest, download.files) if download else {}

    def enter(choices: LibrarySnapshot) -> tuple[StoredInventory, Inventory, set[str]]:
        stored = load_inventory(database, choices, str(found.path), path)
        old = with_download(stored.inventory, download) if download else stored.inventory
        old = old or Inventory(title, {})
        differing = (name for name in answered if name in old.files and now.get(name) != old.files[name])
        accepted = {*differing, *{*old.unconfirmed}.intersection(answered)} - downloaded.keys()
        new = old.with_link(found, accepted)
        left_out = (name for name in new.files.keys() - now.keys() if _is_left_out(found.path, name, rules))
        asked_at = database.guard.stamp.changed_at
        since = {name: old.withdrawn_at.get(name, asked_at) for name in sorted(left_out)}
        since = {name: at if asked_at - at < DESTROYING_WITHIN_S else 0 for name, at in since.items()}
        earlier = {name: at for name, at in old.withdrawn_at.items() if name in new.files and name not in now}
        new = replace(new, withdrawn_at=earlier | since)
        return stored, new.in_download(download) if download else new, accepted

    def commit(draft: LibrarySnapshot) -> None:
        if not store_inventory(database, draft, stored, new):
            store_inventory(database, draft, *enter(draft)[:2])

    stored, new, accepted = enter(database.choices)
    gone = (name for name in new.files.keys() - now.keys() if not _is_left_out(found.path, name, rules))
    doubted, remarks = {*new.superseded, *gone}, []
    if accepted:
        names = [
            f"{shown(one or title)} ({'edited' if one in now else 'removed'})" for one in sorted(accepted)
        ]
        remarks.append(
            f"Checks of {title} now take these changes for yours: {join_truncated(names, MAX_CHANGES_NAMED)}."
        )
    if doubted:
        listed = join_truncated(sorted(shown(name or title) for name in doubted), MAX_NAMES_SHOWN)
        remarks.append(
            f"These files of {title} have changed or gone since they were"
            f" {'downloaded' if doubted <= downloaded.keys() else 'recorded'}, and may be damaged: {listed}."
            " Restore them with `lanternfish verify`, or keep the changes with its --accept."
        )
    return LinkEntry(commit, remarks, not doubted.isdisjoint(downloaded))


def find_deleted_excluded_files(
    database: Database, choices: LibrarySnapshot, root: str, rules: FileSelectionRules
) -> dict[str, bool]:
    """Returns the inventory's excluded files that have gone, each with whether it went once withdrawn."""
    inventory = load_inventory(database, choices, root, root).inventory or LOST_INVENTORY
    excluded = (name for name in inventory.files if name and rules.excludes(parts_of(name)))
    return {
        name: _has_gone_soon_after(place_of(Path(root), name), inventory.withdrawn_at.get(name, 0))
        for name in excluded
        if not _is_left_out(Path(root), name, rules)
    }


def _has_gone_soon_after(place: Path, withdrawn_at: int) -> bool:
    """A deletion dates the folder that had the file. A clock may be coarse, hence the second's grace."""
    with contextlib.suppress(OSError):
        folder = next(filter(None, map(LOCAL_DISK.stat, place.parents)))
        return bool(withdrawn_at) and -1 <= folder.modified / 1e9 - withdrawn_at < DESTROYING_WITHIN_S
    return False


def _is_left_out(root: Path, name: str, rules: FileSelectionRules) -> bool:
    """Whether the rules keep a file out of the link, and it may still be there."""
    if not (name and rules.omits_path(parts_of(name))):
        return False
    with contextlib.suppress(OSError):  # An excluded folder may be unreadable.
        return bool(LOCAL_DISK.stat(place_of(root, name)))
    return True
