"""Holds the BagIt bags in a collection to their own checksums, before it gets a link or a baseline.

A bag may be the collection itself, or lie at any depth in it. It is judged as the collection has it: a file
that is left out does no harm unless the bag lists it. Every function here blocks.
"""

import contextlib
import hashlib
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from pathlib import Path

from lanternfish import system
from lanternfish.archive.bag_format import (
    BAG_INFO_FILE,
    DECLARATION_FILE,
    MAX_DECLARATION_BYTES,
    PAYLOAD_FOLDER,
    Bag,
    Declaration,
    parse_tags,
    write_tag_files,
)
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.manifest import Manifest, ManifestFile, shown
from lanternfish.store import (
    LOCAL_DISK,
    FileSelectionRules,
    LocalCollection,
    SharedPath,
    StoreError,
    join_manifest_path,
    to_manifest_names,
    walk_folder_tree,
)
from lanternfish.store.selection import FileSelection, PathComponents, join_truncated
from lanternfish.system.text import decode_text

MAX_BAG_INFO_BYTES = 1 << 20  # A `bag-info.txt` larger than this many bytes describes nothing.


def open_shared_path_validating_bag(
    path: Path, cache: Path, rules: FileSelectionRules | None = None, *, is_provisional: bool = False
) -> SharedPath:
    """Like `SharedPath.open`, but raises StoreError unless every bag would reach a downloader valid."""
    shared_path = SharedPath.open(path, cache, rules=rules, is_provisional=True)
    root, manifest = shared_path.path, shared_path.manifest
    require_complete_bag(root, shared_path.left_out)
    require_valid_bags(root, manifest, cache)
    for bag, files in _files_by_bag(root, manifest).items():
        if not any(name[0] == PAYLOAD_FOLDER for name in files):
            raise StoreError(
                f"{shown(bag)} is a bag with no payload, and would not be valid without its empty `data`"
                " folder, which cannot be shared; make a new bag with some files"
            )
    if not is_provisional:
        shared_path.save_hashes()
    return shared_path


def require_valid_bags(root: Path, manifest: Manifest, cache: Path) -> None:
    """Raises StoreError unless every bag among the files of a manifest, which are at `root`, is valid.

    The same bytes are validated only once. After that the collection's own piece hashes protect them, so a
    restart is quick, and corruption takes only the damaged pieces offline rather than the whole collection.
    """
    for path, files in _files_by_bag(root, manifest).items():
        contents = ascii([(name, file.size, file.root) for name, file in files.items()])
        mark = cache / f"valid-bag-{hashlib.sha256(contents.encode()).hexdigest()[:32]}"
        if not mark.exists():
            needed = validate_bag(path, files.__contains__)
            if needed <= files.keys():  # Otherwise the verdict rests on more than the mark names.
                with contextlib.suppress(OSError):
                    mark.touch()


def validate_bag(
    path: Path, is_included: Callable[[PathComponents], bool] = lambda name: True
) -> set[PathComponents]:
    """Returns the files that a valid bag needs. Raises StoreError if the folder is not a valid bag."""
    with _as_invalid_bag(path):
        bag = Bag(path)
        bag.validate(lambda name: is_included(_components(name)))
    return {*map(_components, bag.needed)}


def require_complete_bag(root: Path, selection: FileSelection) -> None:
    """Refuses to share a bag without a file that it needs. Only the bags' lists are read."""
    left_out = {*selection.hidden, *selection.excluded, *selection.staging, *selection.unacceptable}
    for folder in _bags_among(root, {one[:depth] for one in left_out for depth in range(len(one))}):
        with _as_invalid_bag(path := join_manifest_path(root, *folder)):
            needed = [folder + _components(name) for name in Bag(path).needed]
        lacking = left_out & {one[: depth + 1] for one in needed for depth in range(len(folder), len(one))}
        if names := sorted(shown("/".join(one[len(folder) :])) for one in lacking):
            raise StoreError(
                f"{shown(path)} is a bag, and would not be valid without {join_truncated(names, 3)}, which"
                " would be left out; share the whole bag, with --hidden if necessary, or make a new bag"
                " without those files"
            )


def is_bag(path: Path) -> bool:
    return system.to_long_path_form(path / DECLARATION_FILE).is_file()


def _bags_among(root: Path, folders: Iterable[PathComponents]) -> list[PathComponents]:
    """Returns the folders that are bags, except those in another's payload, which the RFC calls opaque.

    Below the top, a `bagit.txt` with neither a payload nor a manifest beside it is just somebody's file.
    """
    bags: dict[PathComponents, None] = {}
    for folder in sorted(folders):
        path = join_manifest_path(root, *folder)
        is_payload = any(name == PAYLOAD_FOLDER and folder[:at] in bags for at, name in enumerate(folder))
        if not is_payload and is_bag(path):
            names = LOCAL_DISK.list_folder(path)
            if not folder or any(name == PAYLOAD_FOLDER or name.startswith("manifest-") for name in names):
                bags[folder] = None
    return [*bags]


def _files_by_bag(root: Path, manifest: Manifest) -> dict[Path, dict[PathComponents, ManifestFile]]:
    declared = (file.path[:-1] for file in manifest.files if file.path[-1] == DECLARATION_FILE)
    bags: dict[PathComponents, dict[PathComponents, ManifestFile]]
    bags = {folder: {} for folder in _bags_among(root, declared)}
    for file in manifest.files if bags else ():
        for depth in range(len(file.path)):
            if (files := bags.get(file.path[:depth])) is not None:
                files[file.path[depth:]] = file
    return {join_manifest_path(root, *folder): files for folder, files in bags.items()}


def _components(name: str) -> PathComponents:
    return to_manifest_names(name.split("/"))


@contextlib.contextmanager
def _as_invalid_bag(path: Path) -> Iterator[None]:
    try:
        yield
    except ValueError as fault:
        raise StoreError(
            f"{shown(path)} is not a valid bag, and must be corrected first: {shown(str(fault))}"
        ) from None


def read_bag_metadata(read: Callable[[str, int], bytes]) -> DublinCore:
    """Returns the Dublin Core metadata in the `bag-info.txt` of a collection, which need not be a bag.

    `read` takes a file name and a size limit in bytes, and returns the file's content. Raises ValueError if
    the file cannot be decoded.
    """
    try:
        declaration = Declaration.parse(read(DECLARATION_FILE, MAX_DECLARATION_BYTES))
    except (ValueError, OSError):
        declaration = None
    content = read(BAG_INFO_FILE, MAX_BAG_INFO_BYTES)
    text = (declaration.decode if declaration else decode_text)(content, BAG_INFO_FILE)
    return DublinCore.from_labels((label, value or "") for label, value in parse_tags(text))


def export_as_bag(collection: LocalCollection, target: Path) -> None:
    """Copies a collection into a new BagIt bag, which appears at `target` atomically.

    A collection that is already a complete, valid bag is copied unchanged.
    """
    from lanternfish.archive.fixity import check_fixity  # That module imports this one.

    if LOCAL_DISK.stat(target):
        raise StoreError(
            f"cannot create the bag, because {shown(target)} exists already; name another place with --to"
        )
    if target.is_relative_to(collection.path):
        raise StoreError("a bag cannot go inside its own collection; name another place with --to")
    manifest = collection.manifest
    with tempfile.TemporaryDirectory(
        prefix=".lanternfish-bag-", dir=system.to_long_path_form(target.parent)
    ) as scratch:
        payload = Path(scratch, "bag", PAYLOAD_FOLDER)
        copy = replace(
            collection, path=payload if manifest.is_folder else join_manifest_path(payload, manifest.name)
        )
        for file in collection.files:
            copy.path_of(file).parent.mkdir(parents=True, exist_ok=True)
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
        for parts, _ in walk_folder_tree(LOCAL_DISK, draft):
            LOCAL_DISK.sync(draft.joinpath(*parts))
        LOCAL_DISK.rename(draft, target)
    LOCAL_DISK.sync(target.parent)
