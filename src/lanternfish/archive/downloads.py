"""Finds the download record that owns a path, so that the path can be verified against its manifest.

A download that went unrecognised would be treated as the user's own folder: its present contents would become
the inventory, and be reported as intact. So these functions raise StoreError whenever they are unsure. Every
function here blocks.
"""

import contextlib
import os
import unicodedata
from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

from lanternfish.manifest import MAX_MANIFEST_BYTES, Manifest, shown
from lanternfish.manifest.encoding import recover_collection_name
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    EntryKind,
    LocalCollection,
    StoreError,
    download_saved_at_path,
    downloads_saved_in_folder,
    join_manifest_path,
    staging_folder_name,
    to_manifest_names,
    walk_folder_tree,
)
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.saved import (
    DownloadRecord,
    download_records_in_folder,
    require_supported_staging_format,
)
from lanternfish.store.selection import join_truncated
from lanternfish.store.source import read_or_empty_if_damaged

MAX_SYMBOLIC_LINKS_FOLLOWED = 40  # Systems take a longer chain for a loop, so it leads to no files.


def as_spelled_on_disk(path: Path) -> Path:
    """Returns a path with the case and accents that its folders list.

    A file system that ignores case or accents also accepts other spellings of the same path.
    """
    found = Path(path.anchor)
    for part in path.parts[1:]:
        listed = part
        with contextlib.suppress(OSError):
            if _may_be_misspelled(found, part) and part not in (names := LOCAL_DISK.list_folder(found)):
                listed = next((name for name in names if _folded(name) == _folded(part)), part)
        found /= listed
    return found


def _may_be_misspelled(folder: Path, name: str) -> bool:
    """Spares most listings, which would make a check of every entry in a folder take quadratic time."""
    other = name.swapcase()
    is_plain = name.isascii() and name == name.rstrip(". ")
    if is_plain and (other == name or not LOCAL_DISK.stat(folder / other)):
        return False
    return bool(LOCAL_DISK.stat(folder / name))


def _folded(name: str) -> str:
    return unicodedata.normalize("NFD", name).casefold().rstrip(". ")


def real_path_of(collection: LocalCollection, file: int) -> Path:
    """Returns a path that does not end in the symbolic link which may have replaced a moved collection."""
    return collection.path_of(file) if collection.manifest.is_folder else LOCAL_DISK.resolve(collection.path)


def names_of(path: Path) -> list[Path]:
    """Returns a path, and what it becomes as each symbolic link in it is followed.

    The record of a download that was moved, and replaced with a link, stays beside that link.
    """
    names = [path]
    with contextlib.suppress(OSError, ValueError):
        for _ in range(MAX_SYMBOLIC_LINKS_FOLLOWED):
            places = (*reversed(names[-1].parents), names[-1])
            if not (link := next(filter(_is_link, places), None)):
                break
            target = os.path.normpath(link.parent / os.readlink(link))
            names.append(target / names[-1].relative_to(link))
    real = LOCAL_DISK.resolve(path)
    same = [name for name in names if LOCAL_DISK.resolve(name) == real]
    return [*dict.fromkeys([*same, real])]


def _is_link(path: Path) -> bool:
    return bool((entry := LOCAL_DISK.stat(path)) and entry.kind is EntryKind.OTHER)


def download_reached_by(path: Path) -> LocalCollection | None:
    """Returns the download that is saved at a path, or at any other name that the path leads through."""
    return next(filter(None, map(_download_at, names_of(path))), None)


def _download_at(path: Path) -> LocalCollection | None:
    # Finding the spelling lists every folder above, which is too slow to do for thousands of shares.
    has_records = LOCAL_DISK.stat(path.parent / STAGING_FOLDER)
    return download_saved_at_path(as_spelled_on_disk(path)) if has_records else None


def _downloads_containing(path: Path) -> Iterator[LocalCollection]:
    for place in dict.fromkeys(one for name in names_of(path) for one in (name, *name.parents) if one.name):
        with contextlib.suppress(PermissionError, FileNotFoundError, NotADirectoryError):
            if (saved := _download_at(place)) and _real(path).is_relative_to(_real(place)):
                yield saved


def _real(path: Path) -> Path:
    return as_spelled_on_disk(LOCAL_DISK.resolve(path))


def unedited_downloads(
    path: Path, folders: Iterable[Path]
) -> Iterator[tuple[LocalCollection, dict[int, tuple[str, ...]]]]:
    """Yields each download that overlaps a path, with the names within the path of its unedited files.

    `folders` are the path's own folders in which to look for downloads.
    """
    downloads: dict[Path, LocalCollection] = {}
    for folder in None, *folders:
        with contextlib.suppress(PermissionError, FileNotFoundError, NotADirectoryError, StoreError):
            for saved in downloads_saved_in_folder(folder) if folder else _downloads_containing(path):
                downloads.setdefault(saved.path, saved)
    for saved in downloads.values():
        with contextlib.suppress(PermissionError, StoreError):
            root, real = _real(path), replace(saved, path=_real(saved.path))
            places = {file: real.path_of(file) for file in files_with_saved_size_and_mtime(saved)}
            names = {
                file: to_manifest_names(place.relative_to(root).parts)
                for file, place in places.items()
                if place.is_relative_to(root)
            }
            yield saved, names


def find_download_at_path(path: Path, *, since: int = 0) -> LocalCollection | None:
    """Returns the download most recently saved at this path, ignoring any saved before `since` (in ns)."""
    damaged = []
    for record in download_records_in_folder(path.parent, named=path.name):
        manifest = record.manifest() if (record.saved or 1) > since else None
        if not manifest and (record.saved or 0) > since:
            damaged.append(record)
        if not (manifest and _is_same(join_manifest_path(path.parent, manifest.name), path)):
            continue
        # A download can be complete without its `saved` marker, if the marker was lost or the process crashed
        # just before writing it.
        if record.saved or _reached_final_path(record, path):
            for later in damaged:
                _refuse_unless_elsewhere(later)
            return _files_to_verify(path, record, manifest)
    return None


def _refuse_unless_elsewhere(damaged: DownloadRecord) -> None:
    """Refuses to verify while a more recent download record is damaged, since it may be a newer edition.

    The damaged record is ignored only if it still names an existing path that no other record accounts for.
    """
    require_supported_staging_format(LOCAL_DISK, damaged.path)
    folder = damaged.path.parent.parent
    name = recover_collection_name(
        read_or_empty_if_damaged(LOCAL_DISK, damaged.path / "manifest", 0, MAX_MANIFEST_BYTES)
    )
    others = (
        manifest.name for record in download_records_in_folder(folder) if (manifest := record.manifest())
    )
    if not (
        name
        and LOCAL_DISK.stat(join_manifest_path(folder, name))
        and _folded(name) not in map(_folded, others)
    ):
        raise StoreError(
            f"the record of a later download, {shown(damaged.path)}, is damaged. That download may be a"
            " newer edition of this collection, so this collection cannot be checked; run `lanternfish get`"
            " with its link again"
        )


def _is_same(saved: Path, path: Path) -> bool:
    return saved == path or (
        _folded(saved.name) == _folded(path.name) and as_spelled_on_disk(saved) == as_spelled_on_disk(path)
    )


def _reached_final_path(record: DownloadRecord, path: Path) -> bool:
    return bool(LOCAL_DISK.stat(path)) and not LOCAL_DISK.stat(record.path / "draft")


def _files_to_verify(path: Path, record: DownloadRecord, manifest: Manifest) -> LocalCollection:
    """Returns the download with the files to verify: those present, and those saved but now missing."""
    require_supported_staging_format(LOCAL_DISK, record.path)
    every, marks = (
        LocalCollection(path, manifest, range(len(manifest.files))),
        record.saved_file_flags(manifest),
    )
    files = [f for f in every.files if any(marks[f : f + 1]) or LOCAL_DISK.stat(every.path_of(f))]
    if len(files) < len(every.files) and (len(marks) < len(every.files) or max(marks) != 1):
        raise StoreError(
            "the record of which of this download's files were saved is damaged; run the same"
            " `lanternfish get` again"
        )
    return LocalCollection(path, manifest, files, downloaded=True)


def refuse_path_overlapping_download(path: Path) -> None:
    """Raises StoreError if an unrecognised path is inside a download, contains one or resembles one."""
    if download := next(_downloads_containing(path), None):
        raise StoreError(
            "this path belongs to a download; to check that download against its link, name"
            f" {shown(download.path)}"
        )
    path = _real(path)
    for place in path, *path.parents:
        with contextlib.suppress(PermissionError):
            _refuse_if_record_damaged(place)
    with contextlib.suppress(PermissionError):
        for collection in downloads_saved_in_folder(path.parent):
            if not LOCAL_DISK.stat(collection.path) and _looks_like(path, collection.manifest):
                raise StoreError(
                    f"this path looks like the download {collection.manifest.name}, renamed; to check that"
                    " download against its link, give it its original name again"
                )
    # A folder that cannot be read, such as `lost+found`, adds nothing to an inventory.
    is_readable = partial(LOCAL_DISK.permits, writing=False)
    for parts, entry in walk_folder_tree(LOCAL_DISK, path, STAGING_FOLDER, is_readable):
        if entry.kind is EntryKind.FOLDER and is_readable(path.joinpath(*parts)):
            _refuse_if_contains_downloads(path.joinpath(*parts))


def moved_download_entered_as(typed: str | Path) -> LocalCollection | None:
    """Returns the download that contains a typed path, if only the shell's name for it leads to the record.

    The system gives the working folder's real path, even if the shell came there through a symbolic link.
    """
    path = Path(os.path.abspath(typed))
    logical = Path(os.path.abspath(os.path.join(os.environ.get("PWD", ""), typed)))
    with contextlib.suppress(OSError, StoreError):  # Whoever uses the path reports these.
        is_other_name = logical != path and LOCAL_DISK.resolve(logical) == LOCAL_DISK.resolve(path)
        if is_other_name and not any(_downloads_containing(path)):
            return next(_downloads_containing(logical), None)
    return None


def _refuse_if_record_damaged(place: Path) -> None:
    for record in download_records_in_folder(place.parent):
        if not record.manifest():
            require_supported_staging_format(LOCAL_DISK, record.path)
        if record.saved and not record.manifest():
            raise StoreError(
                f"this path may be a download whose record, {shown(record.path)}, is damaged, so it cannot"
                " be checked; run `lanternfish get` with its link again, or if these are your own files,"
                " use --accept"
            )


def _refuse_if_contains_downloads(folder: Path) -> None:
    for record in download_records_in_folder(folder):
        manifest = record.manifest()
        if LOCAL_DISK.stat(join_manifest_path(folder, manifest.name)) if manifest else record.saved:
            example = f", as in {shown(join_manifest_path(folder, manifest.name))}" if manifest else ""
            raise StoreError(
                f"this folder holds downloads; to check those against their links, name each{example}"
            )


def _looks_like(path: Path, manifest: Manifest) -> bool:
    """Whether most of the manifest's files exist under `path` with the right sizes."""
    renamed = LocalCollection(path, manifest, ())
    entries = ((LOCAL_DISK.stat(renamed.path_of(index)), file) for index, file in enumerate(manifest.files))
    alike = sum(entry is not None and entry[:2] == (EntryKind.FILE, file.size) for entry, file in entries)
    return 2 * alike > len(manifest.files)


def record_folder_of(collection: LocalCollection) -> Path:
    return collection.path.parent / STAGING_FOLDER / staging_folder_name(collection.manifest.uri)


def files_with_saved_size_and_mtime(download: LocalCollection) -> list[int]:
    """Returns the downloaded files whose size and date are unchanged. A wrong hash there means corruption."""
    dates = ModificationTimes(LOCAL_DISK, record_folder_of(download), download.manifest)
    entries = ((file, LOCAL_DISK.stat(real_path_of(download, file))) for file in download.files)
    return [file for file, entry in entries if entry and not dates.looks_edited(file, entry)]


def refuse_to_share_corrupt_download(path: Path, shared: Manifest) -> None:
    """Refuses to share a path if the new share link would include a corrupted file of any download."""
    versions = {file.path if shared.is_folder else (): file[1:] for file in shared.files}
    root, folders = LOCAL_DISK.resolve(path), {at[:depth] for at in versions for depth in range(len(at))}
    for download, names in unedited_downloads(
        path, (join_manifest_path(root, *at) for at in sorted(folders))
    ):
        files = download.manifest.files
        if corrupted := [
            shown("/".join(files[file].path))
            for file, at in names.items()
            if at in versions and versions[at] != files[file][1:]
        ]:
            raise StoreError(
                f"{shown(download.path)} is a download, and {join_truncated(corrupted, 3)} changed while the"
                " size and date did not; repair that with `lanternfish verify`, or `touch` the file if you"
                " edited it"
            )
