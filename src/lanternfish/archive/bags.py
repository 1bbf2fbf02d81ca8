"""Holds the BagIt bags in a collection to their own checksums, before it gets a link or an inventory.

A bag may be the collection itself, or lie at any depth in it. It is judged as the collection has it: a file
that is left out does no harm unless the bag lists it. Every function here blocks.
"""

import contextlib
import hashlib
from collections.abc import Callable, Iterable, Iterator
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
)
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.manifest import Manifest, ManifestFile, shown
from lanternfish.store import (
    LOCAL_DISK,
    FileSelectionRules,
    SharedPath,
    StoreError,
    join_manifest_path,
    to_manifest_names,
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
