"""Compares a stored download with what has happened in its destination since the download was requested.

The destination's records outrank the home's, which may have been restored from a backup. Every function here
blocks, so it runs as a job.
"""

import errno
from pathlib import Path

from lanternfish import system
from lanternfish.library.library import Library
from lanternfish.library.records import ResumeData, Transfer
from lanternfish.library.requests import DownloadRequest
from lanternfish.library.validation import has_staging_folder
from lanternfish.manifest import ShareUri
from lanternfish.runtime.disks import missing_disk_message
from lanternfish.runtime.home import Home
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    StoreError,
    download_saved_at_path,
    join_manifest_path,
    staging_folder_name,
)
from lanternfish.store.place import edition_saved_as, successor_of
from lanternfish.store.saved import UpdateFinder, saved_updates_in
from lanternfish.store.source import DISCONNECTED_DISK_ERRORS, FULL_DISK_ERRORS
from lanternfish.store.update import edition_named_by_marker


class SupersededError(StoreError):
    """An update has replaced the download since it was last requested."""

    def __init__(self) -> None:
        super().__init__("another edition has replaced this one; to bring it back, get it with --update")


def is_superseded(transfer: Transfer, updates_in: UpdateFinder = saved_updates_in) -> bool:
    """Whether the download was saved, and another edition has replaced it since it was last requested."""
    request = transfer.request
    assert isinstance(request, DownloadRequest)
    if request.replace and transfer.replaces_edition is None:
        return False  # An earlier release stored this update, so `edition_to_replace` judges it.
    successor = successor_of(ShareUri.parse(request.link), Path(request.to), LOCAL_DISK, updates_in)
    return successor not in (None, transfer.replaces_edition)


def remove_superseded(library: Library, id: str, round: int) -> None:
    """Removes a transfer, as the update would have in this home, unless it has been requested again."""
    with library.database.transaction(transfers_only=True) as draft:
        if (transfer := draft.transfers.get(id)) and transfer.latest_round == transfer.round == round:
            del draft.transfers[id]
            draft.resume_data.pop(id, None)


def edition_to_replace(id: str, transfer: Transfer, transfers: dict[str, Transfer]) -> str | None:
    """Returns the edition that an update may replace.

    Earlier releases recorded that only in the staging folder, once the manifest had arrived. Failing that,
    the edition must be one that this home had asked for before it asked for the update.
    """
    request, recorded = transfer.request, transfer.replaces_edition
    assert isinstance(request, DownloadRequest)
    if recorded is not None or not request.replace:
        return recorded
    staging = Path(request.to, STAGING_FOLDER, staging_folder_name(ShareUri.parse(request.link)))
    if marked := edition_named_by_marker(LOCAL_DISK, staging):
        return marked
    saved = edition_saved_as(Path(request.to), request.replace)
    if not saved or saved.startswith(staging.name):
        return saved
    for other_id, other in transfers.items():
        if other_id == id:
            break
        if isinstance(earlier := other.request, DownloadRequest) and (earlier.to, saved) == (
            request.to,
            staging_folder_name(ShareUri.parse(earlier.link)),
        ):
            return saved
    raise StoreError(
        "an earlier release did not record which edition this update replaces, so nothing was changed;"
        " to replace the edition that is there now, use --update again"
    )


def why_not_to_begin(
    home: Home, id: str, request: DownloadRequest, known: ResumeData, mount: str, asked_again: bool
) -> str | None:
    """Says what is missing, if a download whose staging folder is absent must wait and not make one."""
    folder = Path(request.to)
    # A request that was accepted while its disk was absent has noted the disk around the mount point.
    has_arrived = not (known.round or known.verified_bytes) and Path(mount).is_relative_to(
        known.mount or mount
    )
    if known.mount not in (None, mount) and not has_arrived:
        return (
            f"it was being saved to the disk at {known.mount}, where {folder} no longer leads. "
            "Nothing is lost: reconnect its disk, or remove this download to get it elsewhere"
        )
    if (cause := missing_disk_message(home, folder)) or asked_again or not known.verified_bytes:
        return cause
    path = join_manifest_path(folder, known.name) if known.name else None
    latest = download_saved_at_path(path) if path else None
    if latest and latest.manifest.uri != ShareUri.parse(request.link):
        return (
            "another edition has taken its place. "
            f"To remove this download from the list: lanternfish remove {id}"
        )
    if path and system.to_long_path_form(path).exists():
        return None
    return (
        f"what had been fetched has gone from {folder}: reconnect its disk or put it back. "
        f"To begin again there: lanternfish resume {id}"
    )


def advice_for_waiting(error: OSError, request: DownloadRequest) -> str | None:
    """Returns what will end an error in locking a destination, or None if the download is not to wait."""
    if error.errno in FULL_DISK_ERRORS:
        return "make room"
    if error.errno in DISCONNECTED_DISK_ERRORS:
        return "check the disk and its connection"
    # A read-only folder in which nothing has been begun is more likely to be the wrong folder.
    return "make the folder writable" if error.errno == errno.EROFS and has_staging_folder(request) else None
