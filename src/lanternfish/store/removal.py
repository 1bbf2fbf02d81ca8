"""The only module that deletes or replaces a user's file.

A user's file is any file that has been at its final path in a collection, since it may have been edited, or
be the last copy anywhere. `delete_if_copy_exists` deletes such a file only with proof that the same bytes
exist elsewhere, or if its owner has named it. Without proof it moves the file into `.lanternfish/replaced`,
where the file stays until the user deletes it.

The program's own working files, such as drafts and records, go through `delete_working_files`, which refuses
every other path. `tests/store/test_removal.py` fails if another module deletes or replaces a file directly.
"""

import itertools
from dataclasses import dataclass
from pathlib import Path

from lanternfish.manifest import shown
from lanternfish.store.disk import Disk, EntryKind, walk_folder_tree
from lanternfish.store.source import REPLACED_FILES_FOLDER, STAGING_FOLDER, StoreError, matches_merkle_root


@dataclass(frozen=True, slots=True)
class DuplicateFileEvidence:
    """Evidence for deleting a file: another local file has the same content. Both files are verified first.

    A Merkle root identifies content only together with a size, because a 64-byte file that consists of the
    root's two child hashes has the same root.
    """

    size: int
    root: bytes
    path: Path
    may_be_hard_link: bool = False  # Whether `path` may be another name for the same stored bytes.


@dataclass(frozen=True, slots=True)
class OtherSeederEvidence:
    """Evidence for deleting a file: its publisher has just verified every piece with this size and root."""

    size: int
    root: bytes


@dataclass(frozen=True, slots=True)
class OwnersWord:
    """No evidence of another copy: the owner has named this file, knowing that, and it must be unchanged."""

    size: int
    root: bytes


Evidence = DuplicateFileEvidence | OtherSeederEvidence | OwnersWord


def delete_if_copy_exists(
    disk: Disk,
    path: Path,
    *,
    proof: Evidence | None = None,
    aside: Path | None = None,
    link_via: Path | None = None,
) -> None:
    """Deletes a file if `proof` shows that its content exists elsewhere.

    Otherwise the file is moved to `aside`, or is left in place if `aside` is None. `aside` must be an unused
    path in a `replaced` folder. A whole folder can be moved there, but is never deleted. With `link_via`, a
    temporary path, the file is atomically replaced by a hard link to its duplicate.

    If this function raises, the file is still in place. If it returns, the caller must sync the affected
    folders.
    """
    if proof and _proof_is_valid(disk, path, proof):
        if link_via and isinstance(proof, DuplicateFileEvidence):
            disk.replace_with_hard_link(proof.path, path, link_via)
        else:
            disk.remove(path)
    elif aside:
        make_folders_for_replaced(disk, aside)
        disk.rename(path, aside)


def exchange_with_replaced(disk: Disk, path: Path, replacement: Path) -> bool:
    """Exchanges a file or folder with its replacement, which must be waiting in a `replaced` folder.

    Returns False, and changes nothing, if the disk cannot do so atomically.
    """
    _replaced_folder_above(replacement)
    return disk.exchange(path, replacement)


def make_folders_for_replaced(disk: Disk, aside: Path) -> None:
    """Durably makes the folders above a path in a `replaced` folder.

    They are private, since the file may have relied on its own folder to keep other accounts out.
    """
    make_folders(disk, aside.parent, inside=(replaced := _replaced_folder_above(aside)).parent.parent)
    if aside.parent != replaced:
        disk.close_to_others(replaced / aside.relative_to(replaced).parts[0])


def _replaced_folder_above(path: Path) -> Path:
    for folder in reversed(path.parents):
        if folder.parts[-2:] == (STAGING_FOLDER, REPLACED_FILES_FOLDER):
            return folder
    raise ValueError(f"a user's file may be moved only to a `replaced` folder, and {path.name} is in none")


def _proof_is_valid(disk: Disk, path: Path, proof: Evidence) -> bool:
    # On a case-insensitive file system, or through a symbolic link, the supposed duplicate may be the file
    # itself.
    if isinstance(proof, DuplicateFileEvidence) and (
        (
            disk.is_same_file(path, proof.path)
            and not (proof.may_be_hard_link and disk.has_other_hard_links(path))
        )
        or not matches_merkle_root(disk, proof.path, proof.size, proof.root)
    ):
        return False
    # The file to be deleted is hashed last, which leaves the least time for an edit to go unnoticed.
    return matches_merkle_root(disk, path, proof.size, proof.root)


def delete_working_files(disk: Disk, path: Path, *, within: str = STAGING_FOLDER) -> None:
    """Deletes one of the program's own working files or folders, if it exists.

    As a safeguard, the path must be inside a folder named `within`.
    """
    if not any(
        folder == within and name != REPLACED_FILES_FOLDER for folder, name in itertools.pairwise(path.parts)
    ):
        raise ValueError(f"only working files may be discarded, and {path.name} may be a user's file")
    for parts, _ in reversed(list(walk_folder_tree(disk, path))):
        disk.remove(path.joinpath(*parts))


def remove_if_empty(disk: Disk, folder: Path) -> None:
    if (entry := disk.stat(folder)) and entry.kind is EntryKind.FOLDER and not disk.list_folder(folder):
        disk.remove(folder)


def make_folders(disk: Disk, folder: Path, *, inside: Path) -> None:
    """Durably makes a folder and its parents below `inside`. It never follows a symbolic link."""
    parent = inside
    for name in folder.relative_to(inside).parts:
        entry = disk.stat(parent / name)
        if entry and entry.kind is not EntryKind.FOLDER:
            raise StoreError(
                f"{shown(parent / name)} is in the way of a folder that Lanternfish must create; move"
                " it, and try again"
            )
        disk.make_folder(parent / name)
        # Sync even if the folder existed, because the process that created it may have been killed before
        # syncing.
        disk.sync(parent)
        parent /= name
