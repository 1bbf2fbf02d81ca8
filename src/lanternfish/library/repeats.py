"""Recognises a request that repeats a stored transfer, and merges the two. Nothing here performs I/O."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from lanternfish.library.choices import LibrarySnapshot, ResumeData, Transfer
from lanternfish.library.requests import (
    DownloadRequest,
    MirrorCatalogueRequest,
    PublishCatalogueRequest,
    ShareRequest,
    TransferRequest,
)
from lanternfish.manifest import ShareUri, shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import staging_folder_name


def asked_again(id: str, old: Transfer, new: Transfer, progress: ResumeData, staged: bool) -> Transfer:
    """Merges a request into the transfer that it repeats, or raises Refused if the two conflict.

    `staged` is False for a download whose staging folder has gone.
    """
    match old.request, new.request:
        case (ShareRequest(), ShareRequest()) | (PublishCatalogueRequest(), PublishCatalogueRequest()):
            is_repeated = _without_consent(old.request) == _without_consent(new.request)
            replaced_in = old.replaced_in if is_repeated else old.round + 1
            return replace(new, round=old.round + 1, answered=old.answered, replaced_in=replaced_in)
        case MirrorCatalogueRequest() as before, MirrorCatalogueRequest() as again if before.to == again.to:
            # A new round checks every copy again.
            return replace(new, round=old.round + 1, limit_set_in=old.round + 1)
        case DownloadRequest() as before, DownloadRequest() as again if before.to == again.to:
            # An update that was refused, and so paused, passes nothing on to a later request.
            if old.refusal and old.paused and before.replace:
                return replace(new, round=old.round + 1)
            # The new request asks only for the file list, which the existing download already covers.
            if again.files == [] and not again.only:
                return old
            if _was_refused_whole(old):
                return replace(new, round=old.round + 1)
            files, only = union_of_files(before.files, again.files), before.only + again.only
            merged = replace(again, files=files, only=only, seed=before.seed or again.seed)
            name = progress.name
            if name and again.replace not in (None, name):
                raise Refused(
                    f"This link is to {name}, and not to an edition of {shown(again.replace)}."
                    " Check the link, or download it without --update or --replace."
                )
            # A plain download fails where another edition is saved, so its consent to seed lapses.
            if not (before.replace or progress.saved) and _replaces_another_edition(new):
                merged = replace(merged, seed=again.seed)
            # A repeated request without `replace` does not cancel an update that is in progress.
            if not again.replace and name in (None, before.replace):
                merged = replace(merged, replace=before.replace)
            is_new_update = bool(again.replace) and new.replaces_edition != old.replaces_edition
            if is_new_update or not merged.replace:
                old = replace(old, replaces_edition=new.replaces_edition)
            # Restart the task, which also verifies again any files that were saved.
            # A request that has a round of its own cannot be blamed for another's mistyped pattern.
            if is_new_update or not staged or progress.saved or before.only:
                return replace(old, request=merged, round=old.round + 1)
            return widened(old, merged)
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
    for id, transfer in choices.transfers.items():
        match request, transfer.request:
            case PublishCatalogueRequest(), PublishCatalogueRequest():
                return id
            case ShareRequest(path=path), ShareRequest(path=other) if path == other:
                return id
            case DownloadRequest(link=link) | MirrorCatalogueRequest(link=link), _ if (
                link == choices.link_of_transfer(transfer)
            ):
                return id
    return None


def union_of_files(files: Sequence[int] | None, more: Sequence[int] | None) -> list[int] | None:
    return None if files is None or more is None else sorted({*files, *more})


def widened(transfer: Transfer, request: DownloadRequest) -> Transfer:
    """Updates a download's request, and restarts its task if necessary.

    A download that has fetched only its file list takes its first selection of files without restarting.
    """
    before = transfer.request
    assert isinstance(before, DownloadRequest)
    goes_on = request == (
        replace(before, files=request.files) if before.files == [] and not before.only else before
    )
    return replace(transfer, request=request, round=transfer.round + (not goes_on))


def without_refused_terms(transfer: Transfer) -> Transfer:
    """Returns a transfer that is to be resumed or widened, without what a refused request asked for."""
    if not (isinstance(get := transfer.request, DownloadRequest) and _was_refused_whole(transfer)):
        return transfer
    return replace(transfer, request=replace(get, replace=None, seed=False), round=transfer.round + 1)


def with_terms_noted(old: Transfer | None, merged: Transfer, request: DownloadRequest) -> Transfer:
    """Notes whether the seeding and the update that `request` asks for depend on its patterns."""
    terms = merged.terms_by_round
    before = old.request if old and merged.request is not request else None
    for term in "seed", "replace":
        if not getattr(request, term):
            continue
        if not request.only:
            terms = tuple(one for one in terms if one[1] != term)
        elif not getattr(before, term, None) or any(name == term for _, name in terms):
            terms = (*terms, (merged.round, term))
    return replace(merged, terms_by_round=terms)


def with_terms_settled(transfer: Transfer, refused: Collection[int]) -> Transfer:
    """Takes back the seeding or the update that only `refused` rounds asked for."""
    get, pending = transfer.request, {round for round, _ in transfer.patterns_by_round}
    assert isinstance(get, DownloadRequest)
    terms = [one for one in transfer.terms_by_round if one[0] not in refused]
    granted = {term for round, term in terms if round not in pending}
    void = {term for _, term in transfer.terms_by_round} - {term for _, term in terms}
    return replace(
        transfer,
        request=replace(
            get, seed=get.seed and "seed" not in void, replace=None if "replace" in void else get.replace
        ),
        round=transfer.round + bool(void),
        terms_by_round=tuple(one for one in terms if one[1] not in granted),
    )


def _replaces_another_edition(transfer: Transfer) -> bool:
    get, saved = transfer.request, transfer.replaces_edition
    assert isinstance(get, DownloadRequest)
    return bool(get.replace and saved and not saved.startswith(staging_folder_name(ShareUri.parse(get.link))))


def _was_refused_whole(transfer: Transfer) -> bool:
    """Whether a refusal has left a download with no files. Its update and its seeding are then void."""
    get = transfer.request
    assert isinstance(get, DownloadRequest)
    return bool(transfer.refusal and get.files == [] and not get.only)


def _without_consent(request: TransferRequest) -> TransferRequest:
    return replace(request, confirm=None, all_new_files=False)
