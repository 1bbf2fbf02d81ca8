"""Exports a download as a BagIt bag. This blocks."""

import contextlib
import hashlib
import itertools
import os
import shutil
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

from lanternfish import system
from lanternfish.archive.bag_format import (
    PAYLOAD_FOLDER,
    write_tag_files,
)
from lanternfish.archive.bags import validate_bag
from lanternfish.archive.downloads import as_spelled_on_disk, download_reached_by, find_download_at_path
from lanternfish.archive.fixity import check_fixity
from lanternfish.manifest import shown
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    EntryKind,
    LocalCollection,
    PartialCopySize,
    StoreError,
    join_manifest_path,
    partial_copy_size,
    to_manifest_names,
    walk_folder_tree,
)
from lanternfish.store.place import settle_places_in
from lanternfish.store.selection import join_truncated


class Bag(NamedTuple):
    """A bag that has been made of a download."""

    path: Path
    part: PartialCopySize | None  # Set if only some of the collection's files had been fetched.
    left_out: list[str]  # The files in the download's folder that are not part of its link.


def bag_download(path: Path, to: Path | None) -> Bag:
    """Copies the download that is saved at `path` into a new bag, which is by default beside it."""
    # A moved download's record stays beside the symbolic link that has taken its place.
    moved = download_reached_by(Path(os.path.abspath(path))) if path.is_symlink() else None
    path = moved.path if moved else as_spelled_on_disk(path.resolve())
    target = to.resolve() if to else Path(f"{path}.bag")
    settle_places_in(path.parent)
    try:
        holding = find_download_at_path(path)
    except StoreError as error:
        raise StoreError(f"{path}: {error}") from None
    if not holding:
        raise StoreError(f"{path} was not saved there by `lanternfish get`. Give the path that it printed.")
    if not target.parent.is_dir():
        raise StoreError(f"{target.parent} is not a folder. Name another place with --to.")
    export_as_bag(holding, target)
    return Bag(target, partial_copy_size(holding.manifest, holding.files), files_left_out(holding))


def export_as_bag(collection: LocalCollection, target: Path) -> None:
    """Copies a collection into a new BagIt bag, which appears at `target` atomically.

    A collection that is already a complete, valid bag is copied unchanged.
    """
    if LOCAL_DISK.stat(target):
        raise StoreError(
            f"cannot create the bag, because {shown(target)} exists already; name another place with --to"
        )
    if target.is_relative_to(LOCAL_DISK.resolve(collection.path)):
        raise StoreError("a bag cannot go inside its own collection; name another place with --to")
    manifest = collection.manifest
    with _scratch_for(target) as scratch:
        payload = Path(scratch, "bag", PAYLOAD_FOLDER)
        copy = replace(
            collection, path=payload if manifest.is_folder else join_manifest_path(payload, manifest.name)
        )
        for _, siblings in itertools.groupby(collection.files, lambda file: manifest.files[file].path[:-1]):
            copy.path_of((files := [*siblings])[0]).parent.mkdir(parents=True, exist_ok=True)
            for file in files:
                with contextlib.suppress(FileNotFoundError):
                    shutil.copyfile(system.to_long_path_form(collection.path_of(file)), copy.path_of(file))
        # Verify the copy rather than the original, because the bag's checksums will be computed from the
        # copy.
        if differing := check_fixity(copy).damaged_or_missing_files:
            names = [shown("/".join(manifest.files[file].path) or manifest.name) for file in differing]
            raise StoreError(
                f"{shown(collection.path)} differs from its link in {join_truncated(names, 3)}, so no bag was"
                " made; if it is damaged, repair it with `lanternfish verify`, and if you have edited it,"
                " download the link to another folder and bag that"
            )
        try:
            validate_bag(draft := payload)
        except StoreError:
            info = {"External-Identifier": str(manifest.uri), "Internal-Sender-Identifier": manifest.name}
            write_tag_files(draft := payload.parent, info)
        LOCAL_DISK.sync_all([draft.joinpath(*parts) for parts, _ in walk_folder_tree(LOCAL_DISK, draft)])
        LOCAL_DISK.rename(draft, target)
    LOCAL_DISK.sync(target.parent)


def files_left_out(collection: LocalCollection) -> list[str]:
    """Returns the files in a download's folder that its link lacks, and so its bag too."""
    linked, root = {file.path for file in collection.manifest.files}, LOCAL_DISK.resolve(collection.path)
    entries = walk_folder_tree(LOCAL_DISK, root, STAGING_FOLDER, partial(LOCAL_DISK.permits, writing=False))
    found = {
        to_manifest_names(parts) for parts, entry in entries if parts and entry.kind is not EntryKind.FOLDER
    }
    return sorted(shown("/".join(parts)) for parts in found - linked)


@contextlib.contextmanager
def _scratch_for(target: Path) -> Iterator[Path]:
    """Makes a bag's temporary folder. Its name is fixed, so a repetition clears what a killed export left."""
    name = f".lanternfish-bag-{hashlib.sha256(bytes(target)).hexdigest()[:16]}"
    system.make_owner_only_folder(scratch := system.to_long_path_form(target.with_name(name)))
    if scratch.is_symlink():
        raise StoreError(f"{shown(scratch)} is in the way of the bag's temporary folder; remove it")
    try:
        unlock = LOCAL_DISK.lock(scratch / "lock")
    except BlockingIOError:
        raise StoreError(f"another command is making {shown(target)}; wait until it has finished") from None
    try:
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(scratch / "bag")
        yield scratch
    finally:
        unlock()
        shutil.rmtree(scratch, ignore_errors=True)
