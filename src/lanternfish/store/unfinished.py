"""Lets an update take over from earlier editions whose downloads never finished.

    DIR/.lanternfish/ID/succeeds-OTHER    this download takes over the draft in DIR/.lanternfish/OTHER

The update copies the pieces that it shares with such a draft (see `reuse`), and changes nothing there. The
draft is discarded only after the update has been saved, so a crash or a cancelled update loses no piece. Its
complete files that the new edition lacks are kept, as those of a saved edition are.

That also holds for an edition of which a part was saved: the swap leaves its draft where it is.
"""

import re
from collections.abc import Container
from itertools import count
from pathlib import Path
from typing import NamedTuple

from lanternfish.manifest import Manifest, MerkleTree
from lanternfish.store.disk import Disk, join_manifest_path
from lanternfish.store.locations import FileLocations
from lanternfish.store.removal import delete_if_copy_exists, delete_working_files
from lanternfish.store.saved import DownloadRecord, LocalCollection, download_records_in_folder
from lanternfish.store.source import REPLACED_FILES_FOLDER, StoreError, hash_pieces

_MARKER = "succeeds-"


class KeptDraft(NamedTuple):
    """Where an unfinished edition's last copies are. After an `error`, its incomplete files may be too."""

    path: Path
    error: OSError | StoreError | None = None


def drafts_in_folder(disk: Disk, folder: Path) -> list[LocalCollection]:
    """Returns the drafts of the downloads in a folder that have stored something, but not yet saved it."""
    return [*filter(None, (_draft_of(record) for record in download_records_in_folder(folder, disk)))]


def other_drafts_named(disk: Disk, staging: Path, name: str) -> list[Path]:
    """Returns the staging folders of the unfinished downloads of this name, except for later updates."""
    drafts = drafts_in_folder(disk, staging.parent.parent)
    others = (draft.path.parent for draft in drafts if draft.manifest.name == name)
    return [other for other in others if other != staging and not disk.stat(_marker(other, staging))]


def take_over_drafts(disk: Disk, staging: Path, name: str) -> None:
    """Notes the drafts that an update of this name takes over. The caller must sync the staging folder."""
    for other in other_drafts_named(disk, staging, name):
        take_over_draft(disk, staging, other)


def take_over_draft(disk: Disk, staging: Path, other: Path) -> None:
    disk.write(_marker(staging, other), 0, b"", 0)
    disk.sync(_marker(staging, other))


def drafts_taken_over(disk: Disk, staging: Path) -> list[LocalCollection]:
    others = (re.fullmatch(f"{_MARKER}([0-9a-f]+)", name) for name in sorted(disk.list_folder(staging)))
    records = (DownloadRecord(disk, staging.with_name(other[1]), None) for other in others if other)
    return [*filter(None, map(_draft_of, records))]


def may_have_edits(disk: Disk, draft: LocalCollection) -> bool:
    """Whether a draft has copies of files that were being repaired, and no record says any longer which."""
    return _locations(disk, draft).is_mending and not disk.stat(draft.path.with_name("saved"))


def is_still_useful(disk: Disk, draft: LocalCollection, manifest: Manifest, held: Container[int]) -> bool:
    """Whether a draft has begun a file, by name or by content, of which the new edition lacks a piece."""
    lacking = {
        key
        for file, (path, _, root) in enumerate(manifest.files)
        if not all(piece in held for piece in manifest.pieces_of_file(file))
        for key in (path, root)
    }
    begun, _ = _locations(disk, draft).scan_existing_files(draft.path)
    return any(key in lacking for file in begun for key in draft.manifest.files[file][::2])


def retire_draft(
    disk: Disk, draft: LocalCollection, successor: LocalCollection, aside: Path | None = None
) -> Path | None:
    """Removes a draft that nobody has asked to discard. Returns where its last copies now are, if it had any.

    Nobody may serve the earlier edition any more, so every complete file is kept unless `successor` has just
    saved the same bytes. A read error is raised before anything changes, since it does not show that a file
    is incomplete. The rest is deleted first, which makes room, and the last copies then move in one step.
    """
    if not trim_draft(disk, draft, {successor.manifest.files[file][1:] for file in successor.files}):
        return None
    aside = aside or _unused_place_for(disk, draft)
    delete_if_copy_exists(disk, draft.path, aside=aside)
    disk.sync(aside.parent)
    return aside


def trim_draft(disk: Disk, draft: LocalCollection, saved: Container[tuple[int, bytes]] = ()) -> bool:
    """Leaves only the complete files whose size and root are not `saved`. Returns whether there are any."""
    files, locations = draft.manifest.files, _locations(disk, draft)
    last = {
        file
        for file, (_, size, *_) in locations.scan_existing_files(draft.path)[0].items()
        if 0 < size == files[file].size and files[file][1:] not in saved
        if MerkleTree(hash_pieces(disk, draft.path_of(file), size)).root == files[file].root
    }
    locations.delete_drafts_except(last)
    return bool(last)


def _unused_place_for(disk: Disk, draft: LocalCollection) -> Path:
    staging = draft.path.parent
    folders = (
        staging.with_name(REPLACED_FILES_FOLDER) / f"{staging.name[:8]}-unfinished-{n}" for n in count(1)
    )
    return join_manifest_path(next(one for one in folders if not disk.stat(one)), draft.manifest.name)


def _locations(disk: Disk, draft: LocalCollection) -> FileLocations:
    final = join_manifest_path(draft.path.parents[2], draft.manifest.name)
    return FileLocations(disk, draft.manifest, draft.path, final)


def forget_draft(disk: Disk, staging: Path, draft: LocalCollection) -> None:
    delete_working_files(disk, _marker(staging, draft.path.parent))
    disk.sync(staging)


def _marker(staging: Path, other: Path) -> Path:
    return staging / f"{_MARKER}{other.name}"


def _draft_of(record: DownloadRecord) -> LocalCollection | None:
    if not (record.disk.stat(record.path / "draft") and (manifest := record.manifest())):
        return None
    # The draft of a file that was saved is a copy that is being repaired, and may have the user's edits.
    marks = record.saved_file_flags(manifest).ljust(len(manifest.files), b"\0")
    files = [file for file, mark in enumerate(marks) if not mark]
    return LocalCollection(record.path / "draft", manifest, files) if files else None
