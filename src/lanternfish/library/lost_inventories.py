"""Marks the places whose inventories the home has lost, so that no check takes one for a first visit.

A mark is an empty file, `fixity/KEY.lost`, where KEY is that of the place's record. It counts for as long as
the place has no inventory, and only its owner's `verify --accept` makes a new one. Every function here
blocks, and reads only the home.
"""

import re
from collections.abc import Iterable

from lanternfish import system
from lanternfish.archive.fixity_log import FIXITY_COPIES_NAME, FIXITY_LOG_NAME, FixityLog
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.records import hashed_record_key
from lanternfish.runtime.home import Home
from lanternfish.store import LOCAL_DISK
from lanternfish.store.hashes import names_of_caches

_FOLDER = "fixity"
_SUFFIX = ".lost"
# A row of the table `paths` has its key in its record, and just before the record's checksum.
_KEY_IN_ROW = re.compile(rb'\["paths", "([0-9a-f]{32})"|"([0-9a-f]{32})"[0-9a-f]{8} ')


def is_marked_as_lost(home: Home, root: str) -> bool:
    return bool(LOCAL_DISK.stat(home.path / _FOLDER / f"{hashed_record_key(root)}{_SUFFIX}"))


def mark_as_lost(home: Home, keys: Iterable[str]) -> None:
    """Call this before committing the change that loses them."""
    if keys := sorted(keys):
        folder = home.ensure_folder(_FOLDER)
        for key in keys:
            system.ensure_owner_only_file(folder / f"{key}{_SUFFIX}")
        system.fsync_path(folder.resolve())
        system.fsync_path(home.path.resolve())


def unmark(home: Home, root: str) -> None:
    home.delete_file(f"{_FOLDER}/{hashed_record_key(root)}{_SUFFIX}")


def keys_outside_database(home: Home) -> set[str]:
    """Returns the keys of the places that have a mark, or the baseline of an earlier release."""
    names = LOCAL_DISK.list_folder(folder) if (folder := home.path / _FOLDER).is_dir() else []
    return {
        key for key, _, suffix in (name.partition(".") for name in names) if suffix in ("", "alias", "lost")
    }


def keys_with_traces(home: Home, choices: LibrarySnapshot) -> set[str]:
    """Returns the keys of the places that the home's hash caches or its logs show to have had inventories."""
    keys, moves = names_of_caches(LOCAL_DISK, home.path / "hashes"), choices.current_settings.moves
    for name in FIXITY_LOG_NAME, FIXITY_COPIES_NAME:
        for entry in FixityLog(home.path / name).read_entries():
            # A download has a record of its own, and a declared move has taken an inventory along.
            if entry["event"] == "checked" and not entry.get("download"):
                key = hashed_record_key(entry.get("root") or entry["path"])
                keys |= {key} if entry.get("moves", 0) >= moves.get(key, 0) else set()
    return keys


def keys_in_damaged_database(content: bytes) -> set[str]:
    return {(one or other).decode() for one, other in _KEY_IN_ROW.findall(content)}
