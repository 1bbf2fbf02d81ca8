"""Lets an update take over from earlier editions whose downloads never finished.

    DIR/.lanternfish/ID/succeeds-OTHER    this download takes over the draft in DIR/.lanternfish/OTHER

The update copies the pieces that it shares with such a draft (see `reuse`), and changes nothing there. The
draft is discarded only after the update has been saved, so a crash or a cancelled update loses no piece. Its
complete files that the new edition lacks are kept, as those of a saved edition are.
"""

import re
from collections.abc import Container
from dataclasses import replace
from itertools import count
from pathlib import Path

from lanternfish.manifest import Manifest, MerkleTree
from lanternfish.store.disk import Disk, EntryKind, join_manifest_path
from lanternfish.store.removal import delete_if_copy_exists, delete_working_files
from lanternfish.store.saved import DownloadRecord, LocalCollection, download_records_in_folder
from lanternfish.store.source import REPLACED_FILES_FOLDER, hash_pieces

_MARKER = "succeeds-"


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
        disk.write(_marker(staging, other), 0, b"", 0)
        disk.sync(_marker(staging, other))


def drafts_taken_over(disk: Disk, staging: Path) -> list[LocalCollection]:
    others = (re.fullmatch(f"{_MARKER}([0-9a-f]+)", name) for name in sorted(disk.list_folder(staging)))
    records = (DownloadRecord(disk, staging.with_name(other[1]), None) for other in others if other)
    return [*filter(None, map(_draft_of, records))]


def is_still_useful(disk: Disk, draft: LocalCollection, manifest: Manifest, held: set[int]) -> bool:
    """Whether a draft has begun a file that the new edition lists, but that is not among its `held` files."""
    lacking = {one.path for file, one in enumerate(manifest.files) if one.size and file not in held}
    return any(
        draft.manifest.files[file].path in lacking and disk.stat(draft.path_of(file)) for file in draft.files
    )


def keep_last_copies(disk: Disk, draft: LocalCollection, saved: Container[bytes]) -> Path | None:
    """Moves a draft's complete files to the `replaced` folder, except those whose roots are `saved`.

    Nobody may serve the earlier edition any more. Returns the folder that keeps them, if there are any.
    A read error is raised before anything moves, since it does not show that a file is incomplete.
    """
    files, staging = draft.manifest.files, draft.path.parent
    last = [file for file in draft.files if files[file].root not in saved and _is_complete(disk, draft, file)]
    folders = (
        staging.with_name(REPLACED_FILES_FOLDER) / f"{staging.name[:8]}-unfinished-{n}" for n in count(1)
    )
    folder = next(one for one in folders if not disk.stat(one))
    aside = replace(draft, path=join_manifest_path(folder, draft.manifest.name))
    for file in last:
        delete_if_copy_exists(disk, draft.path_of(file), aside=aside.path_of(file))
        disk.sync(aside.path_of(file).parent)
    return aside.path if last else None


def _is_complete(disk: Disk, draft: LocalCollection, file: int) -> bool:
    path, (_, size, root) = draft.path_of(file), draft.manifest.files[file]
    if not (size and (entry := disk.stat(path)) and entry[:2] == (EntryKind.FILE, size)):
        return False
    return MerkleTree(hash_pieces(disk, path, size)).root == root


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
