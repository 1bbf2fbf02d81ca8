"""Changes the order of the user's own downloads. Nothing here performs I/O."""

from collections.abc import Iterable

from msgspec.structs import replace

from lanternfish.library import rounds
from lanternfish.library.records import Transfer
from lanternfish.library.requests import DownloadRequest, PrioritiseDownload
from lanternfish.runtime.errors import Refused


def prioritised(transfer: Transfer, change: PrioritiseDownload, transfers: Iterable[Transfer]) -> Transfer:
    if not isinstance(transfer.request, DownloadRequest):
        raise Refused("Only a download has a priority. A mirror always works in the background.")
    if change.place not in ("first", "last") and (change.place is not None or change.background is None):
        raise Refused("Say whether the download is to go first or last, or in the background or foreground.")
    if change.place:
        ranks = [each.rank for each in transfers]
        transfer = replace(transfer, rank=min(ranks) - 1 if change.place == "first" else max(ranks) + 1)
    # Whoever puts a download first is waiting for it, unless they say otherwise.
    if change.background is not None or change.place == "first":
        transfer = rounds.in_background(bool(change.background), transfer)
    return transfer
