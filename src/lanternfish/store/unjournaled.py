"""Recovers an update that an earlier release left half done.

Such a release kept no journal. It moved the earlier edition to the `replaced` folder, then that edition's
records, and then it gave the new files their names, one by one if it had fetched only some.
"""

import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from lanternfish.manifest import Manifest
from lanternfish.store.disk import Disk, EntryKind, walk_folder_tree
from lanternfish.store.locations import FileLocations
from lanternfish.store.removal import remove_if_empty
from lanternfish.store.saved import (
    DownloadRecord,
    download_records_in_folder,
    download_saved_at_path,
    record_saved_files,
    require_supported_staging_format,
)
from lanternfish.store.source import REPLACED_FILES_FOLDER, STAGING_FOLDER, matches_merkle_root
from lanternfish.store.update import EditionUpdate, awaits_merge, inherited_files

_ASIDE_NAME = re.compile("([0-9a-f]{8})-earlier-([0-9]+)")


def unjournaled_updates(
    disk: Disk, working_folder: Path, names: Sequence[str]
) -> Iterator[tuple[Manifest, EditionUpdate]]:
    """Yields each update that has moved an edition aside and stopped, from the staging folders `names`."""
    entry = disk.stat(folder := working_folder / REPLACED_FILES_FOLDER)
    # A folder that cannot be read was made by another account, and must not stop this one's download.
    is_readable = entry and entry.kind is EntryKind.FOLDER and disk.permits(folder, writing=False)
    replaced = disk.list_folder(folder) if is_readable else []
    for found in filter(None, map(_ASIDE_NAME.fullmatch, replaced)):
        for staging in (working_folder / name for name in names if name.startswith(found[1])):
            if awaits_merge(disk, staging, int(found[2])) and (
                manifest := DownloadRecord(disk, staging, None).manifest()
            ):
                update = EditionUpdate(disk, manifest, staging, int(found[2]))
                if disk.stat(update.aside):
                    yield manifest, update


def recover_unjournaled_update(disk: Disk, manifest: Manifest, update: EditionUpdate) -> None:
    """Leaves one edition in the folder, with the user's own files.

    The destination's lock must be held, and the update must no longer be running.
    """
    require_supported_staging_format(disk, update.staging)
    if not (awaits_merge(disk, update.staging, update.number) and disk.stat(update.aside)):
        return
    if not disk.stat(update.final):
        if disk.stat(update.staging / "draft") and not disk.stat(update.staging / "saved"):
            _undo(disk, update)
        return
    if not download_saved_at_path(update.final, disk):
        _record_arrivals(disk, manifest, update)
    if (saved := download_saved_at_path(update.final, disk)) and saved.manifest.uri == manifest.uri:
        update.merge(saved.files)
        update.record_merge()


def _undo(disk: Disk, update: EditionUpdate) -> None:
    root = update.aside.parent
    for record in download_records_in_folder(root, disk):
        disk.rename(record.path, update.staging.with_name(record.path.name))
    disk.sync(update.staging.parent)
    disk.rename(update.aside, update.final)
    disk.sync(update.final.parent)
    for folder in root / STAGING_FOLDER, root:
        remove_if_empty(disk, folder)


def _record_arrivals(disk: Disk, manifest: Manifest, update: EditionUpdate) -> None:
    """Saves the files that have arrived, and those that the update inherits. The rest stay drafts."""
    locations = FileLocations(disk, manifest, update.staging / "draft", update.final)

    def is_intact(root: Path, file: int) -> bool:
        path = locations.path_under_root(root, file)
        return bool(disk.stat(path)) and matches_merkle_root(disk, path, *manifest.files[file][1:])

    present, _ = locations.scan_existing_files(update.final)
    if any(disk.stat(locations.path_under_root(locations.draft, file)) for file in present):
        return  # That file has not arrived, so somebody has copied the earlier edition back.
    is_empty = all(entry.kind is EntryKind.FOLDER for _, entry in walk_folder_tree(disk, update.final))
    if not (is_empty or any(manifest.files[file].size and is_intact(update.final, file) for file in present)):
        return  # Somebody has given the name to something else.
    inherited = inherited_files(manifest, download_saved_at_path(update.aside, disk))
    locations.at_final_path = set(present)
    waiting = [file for file in inherited if file not in present and is_intact(locations.draft, file)]
    locations.move_to_final_paths([*present, *waiting])
    # The record names every inherited file, so that one whose draft was damaged is fetched again.
    record_saved_files(disk, update.staging, manifest, [*present, *inherited])
