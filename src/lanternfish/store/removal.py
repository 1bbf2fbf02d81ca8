"""The one place where a person's file is deleted or replaced.

A person's file is any file that has been visible under a collection's name, since it may have been edited, or
be the last copy anywhere. `displace` deletes such a file only with proof that the same bytes remain. Without
proof it moves the file into `.lanternfish/replaced`, from where only a person removes it.

Our own working files, such as drafts and records, go through `discard`, which refuses every other path.
`tests/store/test_removal.py` fails if another module deletes or replaces a file by itself.
"""

import itertools
from dataclasses import dataclass
from pathlib import Path

from lanternfish.manifest import shown
from lanternfish.store.disk import Disk, Kind, walk
from lanternfish.store.source import REPLACED, STAGING, StoreError, has_root


@dataclass(frozen=True, slots=True)
class Duplicate:
    """The claim that another file, which stays, has the same content. `displace` reads both to check it.

    A Merkle root identifies content only together with a size: the two hashes below any root, taken as a
    file of 64 bytes, have that root too.
    """

    size: int
    root: bytes
    path: Path


@dataclass(frozen=True, slots=True)
class Witnessed:
    """The fact that another seeder has just served every piece of a file with this size and root."""

    size: int
    root: bytes


def displace(
    disk: Disk,
    path: Path,
    *,
    proof: Duplicate | Witnessed | None = None,
    aside: Path | None = None,
    link_via: Path | None = None,
) -> None:
    """Deletes a file if the proof holds. Otherwise moves it to `aside`, or without that leaves it alone.

    `aside` is an unused path in a `replaced` folder. A whole folder can be moved there, but never deleted.
    With `link_via`, a scratch path, the file is atomically replaced by a hard link to its duplicate.
    If this raises, the file is still in place. If it returns, the caller must sync the folders concerned.
    """
    if proof and _holds(disk, path, proof):
        if link_via and isinstance(proof, Duplicate):
            disk.link_over(proof.path, path, link_via)
        else:
            disk.remove(path)
    elif aside:
        replaced = next(each for each in reversed(aside.parents) if each.parts[-2:] == (STAGING, REPLACED))
        make_folders(disk, aside.parent, inside=replaced.parent.parent)
        disk.rename(path, aside)


def _holds(disk: Disk, path: Path, proof: Duplicate | Witnessed) -> bool:
    # A disk that ignores case, or a symbolic link, can make one file look like two.
    if isinstance(proof, Duplicate) and (
        disk.is_same_file(path, proof.path) or not has_root(disk, proof.path, proof.size, proof.root)
    ):
        return False
    # The file itself is read last, which leaves the least time for an edit to go unnoticed.
    return has_root(disk, path, proof.size, proof.root)


def discard(disk: Disk, path: Path, *, within: str = STAGING) -> None:
    """Deletes a file or folder of our own, if it exists. It must be inside a folder named `within`."""
    if not any(folder == within and name != REPLACED for folder, name in itertools.pairwise(path.parts)):
        raise ValueError(f"only working files may be discarded, and {path.name} may be a person's")
    for parts, _ in reversed(list(walk(disk, path))):
        disk.remove(path.joinpath(*parts))


def remove_if_empty(disk: Disk, folder: Path) -> None:
    if (entry := disk.stat(folder)) and entry.kind is Kind.FOLDER and not disk.names(folder):
        disk.remove(folder)


def make_folders(disk: Disk, folder: Path, *, inside: Path) -> None:
    """Durably makes a folder and its parents below `inside`. It never follows a symbolic link."""
    parent = inside
    for name in folder.relative_to(inside).parts:
        entry = disk.stat(parent / name)
        if entry and entry.kind is not Kind.FOLDER:
            raise StoreError(f"{shown(parent / name)} is in the way of a folder; move it, and try again")
        disk.make_folder(parent / name)
        disk.sync(parent)  # even if the folder was there: its maker may have been killed before syncing
        parent /= name
