"""Compares a stored download with what has happened in its destination since the download was requested.

The destination's records outrank the home's, which may have been restored from a backup. Every function here
blocks, so it runs as a job.
"""

from pathlib import Path

from lanternfish.library.choices import Transfer
from lanternfish.library.library import Library
from lanternfish.library.requests import DownloadRequest
from lanternfish.manifest import ShareUri
from lanternfish.store import LOCAL_DISK, STAGING_FOLDER, StoreError, staging_folder_name
from lanternfish.store.place import edition_saved_as, successor_of
from lanternfish.store.update import edition_named_by_marker


class SupersededError(StoreError):
    """An update has replaced the download since it was last requested."""

    def __init__(self) -> None:
        super().__init__("another edition has replaced this one; to bring it back, get it with --update")


def is_superseded(transfer: Transfer) -> bool:
    """Whether the download was saved, and another edition has replaced it since it was last requested."""
    request = transfer.request
    assert isinstance(request, DownloadRequest)
    if request.replace and transfer.replaces_edition is None:
        return False  # An earlier release stored this update, so `edition_to_replace` judges it.
    successor = successor_of(ShareUri.parse(request.link), Path(request.to))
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
