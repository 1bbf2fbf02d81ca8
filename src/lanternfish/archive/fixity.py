"""Fixity checks: verifies that a collection on disk is unchanged.

A check only reads and takes no lock, so it can run while the collection is being seeded. Every function here
blocks.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from msgspec import structs

from lanternfish import system
from lanternfish.archive.bags import require_valid_bags
from lanternfish.archive.downloads import (
    as_spelled_on_disk,
    find_download_at_path,
    refuse_path_overlapping_download,
    unedited_downloads,
)
from lanternfish.archive.inventory import (
    Files,
    Inventory,
    files_of,
    newest_date,
    place_of,
    with_download,
)
from lanternfish.manifest import (
    BadManifest,
    MerkleTree,
    shown,
)
from lanternfish.manifest.names import file_name_collision_key
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    EntryKind,
    FileSelectionRules,
    LocalCollection,
    SharedPath,
    StoreError,
    download_saved_at_path,
    join_manifest_path,
    to_manifest_names,
    walk_folder_tree,
)
from lanternfish.store.hashes import (
    HashedFile,
    is_unmodified_since_hashing,
    load_cached_hashes,
)
from lanternfish.store.selection import ROOT_ANCHORED_PATTERN_PREFIX, join_truncated
from lanternfish.store.source import FILE_DAMAGE_ERRORS, hash_pieces


@dataclass(frozen=True, slots=True)
class FixityResult:
    """A fixity check's result: the indexes of damaged and missing files, and the paths of extra files."""

    damaged: list[int]
    missing: list[int]
    added: list[str]  # Files that are present but not part of the collection. They are never touched.

    @property
    def damaged_or_missing_files(self) -> list[int]:
        return sorted(self.damaged + self.missing)


def load_expected_collection(
    path: Path,
    stored: Inventory | None,
    cache: Path,
    *,
    accept: bool = False,
    may_be_empty: bool = False,
    rules: FileSelectionRules | None = None,
    before_accepting: Callable[[SharedPath, list[str]], object] = lambda *_: None,
    before_first_record: Callable[[SharedPath], object] = lambda _: None,
) -> tuple[LocalCollection, Inventory]:
    """Returns the files against which a path should be verified, and the inventory that lists them.

    That is the `stored` inventory, with the files of any download that has been saved at the path since. A
    path that has neither gets an inventory of its present files, unless `before_first_record` raises.

    With `accept`, the inventory takes in all edits, additions and removals, except new files that the `rules`
    exclude. `before_accepting` is first given the present contents and the names of the edited and removed
    files, and may raise an error.
    """
    path = as_spelled_on_disk(path)
    download = _download_to_check(path, stored, accept)
    inventory = with_download(stored, download) if download else stored
    top = path.parent if may_be_empty and stored and "" in stored.files else path
    is_there = system.to_long_path_form(top).exists()
    if inventory and not accept:
        if inventory.is_lost:
            raise StoreError(
                "the record of this path's checksums is itself damaged or lost, so nothing can be compared."
                " If it has moved here, say so with --moved. Otherwise see that its files are sound, and make"
                " a new record with --accept"
            )
        if download and inventory.files == files_of(download.manifest, download.files):
            return download, inventory
    if not is_there and (accept or not download):
        raise StoreError("this path is not there; check its spelling, and that its disk is connected")
    if accept:
        inventory = _accepted_inventory(path, inventory, cache, rules, before_accepting)
        inventory = inventory.in_download(download) if download else inventory
    elif not (download or (inventory and inventory.is_checked)):
        refuse_path_overlapping_download(path)
    if not inventory:
        before_first_record(found := _hash_provisionally(path, cache, rules))
        found.save_hashes()
        inventory = Inventory("", {}).with_link(found, ())
    collection = _collection_of(path, inventory)
    # A folder with none of its files may be the mount point of a disconnected disk. A repair would then fill
    # the disk underneath, so only a person who names the files may say that it `may_be_empty`.
    if not (may_be_empty or any(LOCAL_DISK.stat(collection.path_of(file)) for file in collection.files)):
        raise StoreError(
            "none of the collection's files is there; check that its disk is connected, or if they are lost,"
            " name them with --only"
        )
    return collection, structs.replace(inventory, is_checked=True)


def _download_to_check(path: Path, stored: Inventory | None, accept: bool) -> LocalCollection | None:
    """Returns the download at a path. A damaged record beside it is an error, until that is accepted."""
    try:
        return find_download_at_path(path)
    except StoreError:
        saved = download_saved_at_path(path)
        if accept or (stored and stored.is_checked and (not saved or stored.includes(saved))):
            return saved and replace(saved, downloaded=True)
        raise


def _collection_of(path: Path, inventory: Inventory) -> LocalCollection:
    try:
        manifest = inventory.manifest()
    except BadManifest as error:
        raise StoreError(
            f"this path's record cannot hold all the files that it has had, since {error}; see that none is"
            " lost, and make a new record with --accept"
        ) from None
    return LocalCollection(LOCAL_DISK.resolve(path), manifest, range(len(manifest.files)))


def _accepted_inventory(
    path: Path,
    old: Inventory | None,
    cache: Path,
    rules: FileSelectionRules | None,
    vet: Callable[[SharedPath, list[str]], object],
) -> Inventory:
    """Returns an inventory of a path's present contents, once `vet` has passed the changes."""
    old = old or Inventory("", {})
    _refuse_to_accept_corruption(path, old, cache, rules)
    found = _hash_provisionally(path, cache, rules)
    linked = files_of(found.manifest)
    files = linked | (_left_out_as_they_are(found.path, old.files, rules) if rules else {})
    changed = {name for name, one in old.files.items() if files.get(name) != one}.union(old.unconfirmed)
    vet(found, sorted(name or found.manifest.name for name in changed))
    found.save_hashes()
    newest = max(old.newest, newest_date(found, files))
    return Inventory(found.manifest.name, files, newest, unlogged=old.unlogged)


def damaged_files_outside_manifest(expected: LocalCollection, inventory: Inventory) -> list[str]:
    """Checks the inventory's files that are on disk, but whose names conflict with those of earlier ones."""
    if len(inventory.files) == len(expected.files):
        return []
    covered = files_of(expected.manifest, expected.files)
    return [
        name or expected.path.name
        for name, (size, root) in inventory.files.items()
        if name not in covered and (entry := LOCAL_DISK.stat(place := place_of(expected.path, name)))
        if entry.kind is EntryKind.FILE and (entry.size != size or _root(place, size) != root)
    ]


def corrupted_added_files(root: Path, added: Iterable[str], cache: Path) -> list[str]:
    """Checks those files outside the inventory that have the size and date with which they were once hashed.

    Only the hash cache knows the files of a refused request, or of a share that an earlier release removed.
    """
    known = load_cached_hashes(LOCAL_DISK, cache, root)
    return [
        name
        for name in added
        if (old := known.get(name))
        and is_unmodified_since_hashing(LOCAL_DISK, path := join_manifest_path(root, *name.split("/")), old)
        and _root(path, old.size) != old.root
    ]


def _left_out_as_they_are(root: Path, old: Files, rules: FileSelectionRules) -> Files:
    """Returns the inventory's excluded files that still exist, with their present sizes and hashes."""
    files = {}
    for name in filter(None, old):
        path = join_manifest_path(root, *(parts := tuple(name.split("/"))))
        entry = LOCAL_DISK.stat(path) if rules.omits_path(parts) else None
        if entry and entry.kind is EntryKind.FILE:
            files[name] = entry.size, _root(path, entry.size) or old[name][1]
    return files


def _refuse_to_accept_corruption(
    path: Path, old: Inventory, cache: Path, rules: FileSelectionRules | None
) -> None:
    """Raises StoreError if accepting would record corruption as valid.

    The hash cache protects most corrupted files, by keeping their old hashes. This function reads the others.
    """
    known = load_cached_hashes(LOCAL_DISK, cache, root := LOCAL_DISK.resolve(path))
    if rules:  # Excluded files are not hashed through the cache, so the cache does not protect them.
        known = {key: one for key, one in known.items() if not rules.omits_path(tuple(key.split("/")))}
    corrupted = {
        shown(name or root.name)
        for name, (size, content) in old.files.items()
        if _is_unchanged_but_unknown(
            place := place_of(root, name), size, content, known.get(name), old.newest
        )
        and _root(place, size) != content
    }
    entries = walk_folder_tree(LOCAL_DISK, root, STAGING_FOLDER, partial(LOCAL_DISK.permits, writing=False))
    folders = [root.joinpath(*parts) for parts, entry in entries if entry.kind is EntryKind.FOLDER]
    for download, paths in unedited_downloads(path, folders):
        # An excluded file that the inventory lacks is not about to be recorded, so its damage is no obstacle.
        wanted = [
            one
            for one, at in paths.items()
            if "/".join(at) in old.files or not (at and rules and rules.omits_path(at))
        ]
        damaged = check_fixity(replace(download, files=wanted)).damaged if wanted else []
        corrupted.update(shown("/".join(download.manifest.files[file].path)) for file in damaged)
    if corrupted:
        raise error_for_accepting_corruption(corrupted)


def error_for_accepting_corruption(names: Iterable[str]) -> StoreError:
    return StoreError(
        f"the contents of {join_truncated(sorted(names), 3)} changed although the size and date did not,"
        " which usually means corruption, so nothing was accepted. To repair the damage, verify without"
        " --accept. If the change was deliberate, update the date with `touch` and accept again"
    )


def _hash_provisionally(path: Path, cache: Path, rules: FileSelectionRules | None) -> SharedPath:
    """Hashes a path as it is now. The `lost+found` at the top of a disk is left out if it is root's alone."""
    if (
        not rules
        and (path / "lost+found").is_dir()
        and not LOCAL_DISK.permits(path / "lost+found", writing=False)
    ):
        rules = FileSelectionRules(hidden=True, exclude=(f"{ROOT_ANCHORED_PATTERN_PREFIX}lost+found",))
    found = SharedPath.open(path, cache, rules=rules, is_provisional=True)
    require_valid_bags(found.path, found.manifest, cache)
    return found


def _is_unchanged_but_unknown(
    place: Path, size: int, content: bytes, hashed: HashedFile | None, newest: int
) -> bool:
    """Whether an inventory's file looks unedited, although the hash cache cannot vouch for it.

    Such a file is missing from the cache, or has been replaced by another with the same date.
    """
    if not (entry := LOCAL_DISK.stat(place)) or entry[:2] != (EntryKind.FILE, size):
        return False
    if hashed is None:
        return entry.modified <= newest
    return (
        hashed.modified == entry.modified
        and not is_unmodified_since_hashing(LOCAL_DISK, place, hashed)
        and hashed.root == content
    )


def check_fixity(collection: LocalCollection) -> FixityResult:
    """Reads every byte of a collection, and reports which files are damaged, missing or extra."""
    # The collection's own name may be a symbolic link, if it was moved to another disk.
    if (top := LOCAL_DISK.stat(collection.path)) and top.kind is EntryKind.OTHER:
        collection = replace(collection, path=LOCAL_DISK.resolve(collection.path))
    manifest = collection.manifest
    folders = {
        tuple(map(file_name_collision_key, one)) for one in {file.path[:-1] for file in manifest.files}
    }

    def enters(folder: Path) -> bool:
        """A folder that cannot be read is an error only if the collection has files in it."""
        if LOCAL_DISK.permits(folder, writing=False):
            return True
        key = tuple(
            map(file_name_collision_key, to_manifest_names(folder.relative_to(collection.path).parts))
        )
        return any(one[: len(key)] == key for one in folders)

    # Lanternfish never shares a folder named `.lanternfish`, but a manifest made by another program might
    # contain one.
    entries = walk_folder_tree(
        LOCAL_DISK,
        collection.path,
        None if any(STAGING_FOLDER in f.path for f in manifest.files) else STAGING_FOLDER,
        enters,
    )
    found = {
        to_manifest_names(parts) or (manifest.name,): entry
        for parts, entry in entries
        if entry.kind is not EntryKind.FOLDER or not enters(collection.path.joinpath(*parts))
    }
    spellings = {
        tuple(map(file_name_collision_key, parts)): parts
        for parts in found.keys() - {f.path for f in manifest.files}
    }
    damaged, missing = [], []
    for index in collection.files:
        file = manifest.files[index]
        listed = file.path
        if listed not in found and LOCAL_DISK.stat(collection.path_of(index)):
            # A file system that ignores case or Unicode normalisation may list the file under another
            # spelling.
            listed = spellings.get(tuple(map(file_name_collision_key, listed)), listed)
        if not (entry := found.pop(listed, None)):
            missing.append(index)
        elif (
            entry[:2] != (EntryKind.FILE, file.size)
            or _root(collection.path_of(index), file.size) != file.root
        ):
            damaged.append(index)
    return FixityResult(damaged, missing, ["/".join(parts) for parts in found])


def _root(path: Path, size: int) -> bytes | None:
    try:
        return MerkleTree(hash_pieces(LOCAL_DISK, path, size)).root
    except OSError as error:
        if error.errno not in FILE_DAMAGE_ERRORS:
            raise
        return None
