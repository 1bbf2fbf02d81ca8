"""Finds the download record that owns a path, so that the path can be verified against its manifest.

A download that went unrecognised would be treated as the user's own folder: its present contents would become
the baseline, and be reported as intact. So these functions raise StoreError whenever they are unsure. Every
function here blocks.
"""

import contextlib
import unicodedata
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


def as_spelled_on_disk(path: Path) -> Path:
    """Returns a path with the case and accents that its folders list.

    A file system that ignores case or accents also accepts other spellings of the same path.
    """
    found = Path(path.anchor)
    for part in path.parts[1:]:
        listed = part
        with contextlib.suppress(OSError):
            if LOCAL_DISK.stat(found / part) and part not in (names := LOCAL_DISK.list_folder(found)):
                listed = next((name for name in names if _folded(name) == _folded(part)), part)
        found /= listed
    return found


def _folded(name: str) -> str:
    return unicodedata.normalize("NFD", name).casefold().rstrip(". ")


def find_download_at_path(path: Path, *, since: int = 0) -> LocalCollection | None:
    """Returns the download most recently saved at this path, ignoring any saved before `since` (in ns)."""
    damaged = []
    for record in download_records_in_folder(path.parent):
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
    for place in path, *path.parents:
        with contextlib.suppress(PermissionError):
            if download_saved_at_path(place):
                raise StoreError(
                    "this path belongs to a download; to check that download against its link, name"
                    f" {shown(place)}"
                )
            _refuse_if_record_damaged(place)
    with contextlib.suppress(PermissionError):
        for collection in downloads_saved_in_folder(path.parent):
            if not LOCAL_DISK.stat(collection.path) and _looks_like(path, collection.manifest):
                raise StoreError(
                    f"this path looks like the download {collection.manifest.name}, renamed; to check that"
                    " download against its link, give it its original name again"
                )
    # A folder that cannot be read, such as `lost+found`, adds nothing to a baseline.
    is_readable = partial(LOCAL_DISK.permits, writing=False)
    for parts, entry in walk_folder_tree(LOCAL_DISK, path, STAGING_FOLDER, is_readable):
        if entry.kind is EntryKind.FOLDER and is_readable(path.joinpath(*parts)):
            _refuse_if_contains_downloads(path.joinpath(*parts))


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


def files_with_saved_size_and_mtime(download: LocalCollection) -> list[int]:
    """Returns the downloaded files whose size and date are unchanged. A wrong hash there means corruption."""
    staging = download.path.parent / STAGING_FOLDER / staging_folder_name(download.manifest.uri)
    dates = ModificationTimes(LOCAL_DISK, staging, download.manifest)
    entries = ((file, LOCAL_DISK.stat(download.path_of(file))) for file in download.files)
    return [file for file, entry in entries if entry and not dates.looks_edited(file, entry)]


def refuse_to_share_corrupt_download(download: LocalCollection, shared: Manifest) -> None:
    """Refuses to share a downloaded folder if the new share link would include a corrupted file."""
    versions = {file.path: file for file in shared.files}
    saved = (download.manifest.files[file] for file in files_with_saved_size_and_mtime(download))
    if corrupted := [shown("/".join(file.path)) for file in saved if versions.get(file.path, file) != file]:
        raise StoreError(
            f"{shown(download.path)} is a download, and {join_truncated(corrupted, 3)} changed while the size"
            " and date did not; repair that with `lanternfish verify`, or `touch` the file if you edited it"
        )
