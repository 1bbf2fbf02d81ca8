"""Recognises a request for a transfer that exists already, and admits it. Nothing here performs I/O."""

from msgspec.structs import replace

from lanternfish.library import rounds
from lanternfish.library.changes import keys_with
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.records import ResumeData, Transfer
from lanternfish.library.requests import (
    DownloadRequest,
    MirrorCatalogueRequest,
    PublishCatalogueRequest,
    RequestResult,
    ShareRequest,
    TransferRequest,
)
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused


def asked_again(
    id: str, old: Transfer, new: Transfer, progress: ResumeData, staged: bool
) -> tuple[Transfer, int]:
    """Returns a transfer with one more request, and that request's round. Raises Refused at a conflict.

    `staged` is False for a download whose staging folder has gone.
    """
    match old.request, new.request:
        case (ShareRequest(), ShareRequest()) | (PublishCatalogueRequest(), PublishCatalogueRequest()):
            is_same = _without_consent(old.request) == _without_consent(new.request)
            new = replace(_in_place_of(old, new, is_same), answered=old.answered)
            return new, new.round
        case MirrorCatalogueRequest() as before, MirrorCatalogueRequest() as again if before.to == again.to:
            new = _in_place_of(old, new, before == again)  # A new round checks every copy again.
            return replace(new, limit_set_in=new.round), new.round
        case DownloadRequest() as before, DownloadRequest() as again if before.to == again.to:
            if progress.name and not again.update and again.replace not in (None, progress.name):
                raise Refused(
                    f"This link is to {progress.name}, and not to an edition of {shown(again.replace)}."
                    " Check the link, or download it without --update or --replace."
                )
            transfer, round = rounds.queued(old, progress, new)
            # The running request waits for an emptied folder to come back, until somebody asks again.
            if transfer.round == old.round and not (staged or rounds.is_listing(again)):
                transfer = rounds.restarted(transfer)
            if again.seed:  # Asking again also ends a stop for a takedown.
                transfer = replace(
                    transfer,
                    sources=new.sources | old.sources,
                    possible_sources=(new.possible_sources or {}) | (old.possible_sources or {}),
                    requested_at=new.requested_at or old.requested_at,
                    taken_down_by=None,
                )
            return replace(transfer, paused=False), round
    place = (
        old.request.to
        if isinstance(old.request, DownloadRequest | MirrorCatalogueRequest)
        else next(iter(old.roots))
    )
    raise Refused(
        f"That collection is already in {place}. To put it somewhere else, first run: lanternfish remove {id}"
    )


def find_repeated_transfer(choices: LibrarySnapshot, request: TransferRequest) -> str | None:
    """Returns the id of the existing transfer that a request repeats or conflicts with, if any."""
    match request:
        case PublishCatalogueRequest():
            found = choices.publications()
        case ShareRequest(path=path):
            found = keys_with(choices.derived.of(choices.transfers, Transfer.shared_path), {path})
        case _:
            found = choices.transfers_with_link(request.link)
    return next(iter(found), None)


def _in_place_of(old: Transfer, new: Transfer, is_same: bool) -> Transfer:
    if not is_same:
        error = "A later request has taken this one's place. See `lanternfish list` for the result."
        if isinstance(old.request, PublishCatalogueRequest) and old.has_pending_request:
            error = "A later `publish` has taken this one's place, so this list was not signed."
        old = rounds.ended(old, RequestResult(error=error))
    again = rounds.restarted(old)
    return replace(new, round=again.round, repeats=again.repeats if is_same else (), results=old.results)


def _without_consent(request: TransferRequest) -> TransferRequest:
    return replace(request, confirm=None, all_new_files=False, add=(), unattended=False)
