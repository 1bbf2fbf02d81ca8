"""Reads or discards what a stopped download has on disk. Every function here blocks, so it runs as a job."""

import contextlib
from bisect import bisect_left
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

from lanternfish.library.requests import DownloadRequest, RequestResult
from lanternfish.library.validation import LITERAL_NAME_PREFIX, errors_as_refusals, has_staging_folder
from lanternfish.manifest import Manifest, ShareUri, shown
from lanternfish.manifest.names import composed
from lanternfish.runtime.disks import missing_disk_message
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    DownloadDestination,
    PartialCopySize,
    PieceSet,
    StoreError,
    download_saved_at_path,
    join_manifest_path,
    partial_copy_size,
)
from lanternfish.store.stored_pieces import StoredPieces


def stored_progress(request: DownloadRequest, *, was_saved: bool) -> dict[str, Any] | None:
    """Returns the fields of `ResumeData` that the destination's ledger gives, if the download has begun."""
    if not has_staging_folder(request):
        return None
    destination = DownloadDestination(ShareUri.parse(request.link), Path(request.to), begin=False)
    with contextlib.closing(destination):
        if (manifest := destination.stored_manifest()) is None:
            return None
        matches = (file for files in match_patterns(manifest, request.only).values() for file in files)
        if (files := None if request.files is None else [*request.files, *matches]) == []:
            return None
        verified, total = destination.stored_and_total_bytes(manifest, files)
    figures = {"name": manifest.name, "verified_bytes": verified, "total_bytes": total}
    if not was_saved:
        return figures
    saved = download_saved_at_path(join_manifest_path(destination.directory, manifest.name))
    if not (saved and saved.manifest.uri == manifest.uri and verified == total):
        # The download's own checks report saved files that are missing, and those may come back.
        return figures if verified else None
    return figures | {"part": partial_copy_size(manifest, saved.files)}


def unrecorded_save(request: DownloadRequest, round: int) -> dict[str, Any] | None:
    """Returns the fields of `ResumeData` for an answered request, unless its files are no longer saved."""
    if not (figures := stored_progress(request, was_saved=True)) or "part" not in figures:
        return None
    path = str(join_manifest_path(LOCAL_DISK.resolve(Path(request.to)), figures["name"]))
    result = RequestResult(saved=path, part=figures["part"], round=round)
    return figures | {"saved": path, "round": round, "result": result}


def discard_stored_data(home: Home, request: DownloadRequest) -> None:
    """Deletes the unfinished data of a download that has been removed. Raises Refused if any may remain."""
    folder = Path(request.to)
    try:
        with errors_as_refusals():
            if has_staging_folder(request):
                DownloadDestination(ShareUri.parse(request.link), folder, begin=False).discard_partial_data()
            elif missing_disk_message(home, folder):
                raise Refused("its disk is not connected")
    except Refused as cause:
        raise Refused(
            f"The download was removed, but its unfinished data is still in {shown(folder / STAGING_FOLDER)}:"
            f" {str(cause).removesuffix('.')}. To delete the data later, get the link there again, and"
            " discard that download."
        ) from None


class PlaybackStore:
    """Opens a stopped download's stored pieces for reading. The methods block, so they run as jobs."""

    def __init__(self, uri: ShareUri) -> None:
        self._uri = uri
        self._destination: DownloadDestination | None = None
        self._store: StoredPieces | None = None

    @property
    def is_open(self) -> bool:
        return self._destination is not None

    def load_manifest_and_pieces(
        self, request: DownloadRequest
    ) -> tuple[Manifest, PieceSet, PartialCopySize | None]:
        """Returns the manifest, the stored pieces, and the size of the copy if it is partial.

        The saved files are read from the record on disk, because an earlier request may have saved more files
        than the current one chose.
        """
        store = self._open(request)
        saved = download_saved_at_path(store.path)
        part = (
            partial_copy_size(store.manifest, saved.files)
            if saved and saved.manifest.uri == self._uri
            else None
        )
        return store.manifest, store.pieces(), part

    def read_piece(self, request: DownloadRequest, piece: int) -> bytes:
        return self._open(request).read_piece(piece)

    def close(self) -> None:
        destination, self._destination, self._store = self._destination, None, None
        if destination:
            destination.close()

    def _open(self, request: DownloadRequest) -> StoredPieces:
        if self._store is None:
            self.close()
            self._destination = DownloadDestination(self._uri, Path(request.to), begin=False)
            if (manifest := self._destination.stored_manifest()) is None:
                raise StoreError("no part of this collection is stored on disk")
            self._store = self._destination.open_for_reading(manifest)
        return self._store


def refusal_for_unmatched(manifest: Manifest, matches: dict[str, list[int]]) -> Refused | None:
    for pattern in (pattern for pattern, files in matches.items() if not files):
        if (name := pattern.removeprefix(LITERAL_NAME_PREFIX)) != pattern:
            return Refused(
                f"{manifest.name} has no file or folder {name!r}; list them with `files`", "absent_file"
            )
        return Refused(f"no file of {manifest.name} matches {pattern!r}; list them with `files`")
    return None


def match_patterns(manifest: Manifest, patterns: list[str]) -> dict[str, list[int]]:
    """Returns the indexes of the files that each pattern matches.

    A pattern names a file or a folder inside the collection. If none has that very name, it may contain
    wildcards, unless it begins with `LITERAL_NAME_PREFIX`.
    """
    paths = [composed("/".join(file.path)) for file in manifest.files]
    in_order = sorted((f"{path}/", index) for index, path in enumerate(paths))

    def matches(pattern: str) -> list[int]:
        name = pattern.removeprefix(LITERAL_NAME_PREFIX).rstrip("/")
        first, end = (bisect_left(in_order, (name + after,)) for after in "/0")  # "0" follows "/".
        if first < end or pattern.startswith(LITERAL_NAME_PREFIX) or not any(one in pattern for one in "*?["):
            return sorted(index for _, index in in_order[first:end])
        return [index for index, path in enumerate(paths) if fnmatchcase(path, pattern)]

    return {pattern: matches(composed(pattern)) for pattern in patterns}
