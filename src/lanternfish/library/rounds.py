"""Keeps a transfer's requests apart, each with its own terms and its own result. Nothing here performs I/O.

A request's id is its `round`, which is drawn at random, so a restored home never gives it to another request.
A download runs its requests in order. One that has saved its files adds them and its seeding to what the
download keeps, and one that has failed passes nothing on. A share, a publication or a mirror has no queue,
because a later request takes the place of the one before.
"""

import os
from collections.abc import Callable, Collection, Sequence

from msgspec.structs import replace

from lanternfish.library.records import ResumeData, Transfer
from lanternfish.library.requests import DownloadRequest, RequestResult, WaitingRequest
from lanternfish.runtime.errors import Refused

# A round exceeds the one before by a step of this many random bytes, so later requests have higher ones.
ROUND_STEP_BYTES = 3
# How many ended requests, and how many repetitions, a transfer remembers. `follow` fails for older ones.
MAX_REMEMBERED_ROUNDS = 64
# How many different requests may wait for one download. A further one is refused.
MAX_WAITING_REQUESTS = 1024


def new_round(transfer: Transfer) -> int:
    return max(transfer.round, transfer.latest_round) + 1 + int.from_bytes(os.urandom(ROUND_STEP_BYTES))


def restarted(transfer: Transfer) -> Transfer:
    """Begins the running request again in a new round, which also answers those who follow the old one."""
    return replace(transfer, round=new_round(transfer), repeats=transfer.rounds[-MAX_REMEMBERED_ROUNDS:])


def ended(transfer: Transfer, result: RequestResult) -> Transfer:
    """Records the result of the running request, unless it has one, for those who follow it."""
    new = (replace(result, round=round) for round in transfer.rounds if not transfer.result_of(round))
    return replace(transfer, results=(*transfer.results, *new)[-MAX_REMEMBERED_ROUNDS:], repeats=())


# The rest applies only to downloads.


def result_so_far(transfer: Transfer, progress: ResumeData) -> RequestResult | None:
    """Returns how the running request has ended, or None if it is still at work."""
    if transfer.refusal:
        return RequestResult(error=transfer.refusal)
    if progress.result and progress.result.round in transfer.rounds:
        return progress.result
    if progress.saved and progress.round == transfer.round:
        return RequestResult(saved=progress.saved, part=progress.part)
    return None


def queued(transfer: Transfer, progress: ResumeData, new: Transfer) -> tuple[Transfer, int]:
    """Puts the request of `new` behind the download's others, and returns the download and its round."""
    transfer, request = advanced(transfer, progress), _get(new)
    result = result_so_far(transfer, progress)
    # Any request that has not failed fetches the list of files too.
    if is_listing(request) and not (result and result.error):
        return transfer, transfer.latest_round
    transfer = in_background(request.background, transfer)
    running = WaitingRequest(transfer.round, transfer.asked or _get(transfer), transfer.replaces_edition)
    # An identical request is the same request, unless an update lies between them.
    for earlier in reversed([*([] if result else [running]), *transfer.waiting]):
        if (earlier.request, earlier.replaces_edition) == (request, new.replaces_edition):
            return transfer, earlier.round
        if earlier.request.replace:
            break
    if len(transfer.waiting) >= MAX_WAITING_REQUESTS:
        raise Refused("Too many requests are waiting for this download. Try again when some have finished.")
    last = WaitingRequest(new_round(transfer), request, new.replaces_edition)
    transfer = advanced(replace(transfer, waiting=(*transfer.waiting, last)), progress)
    return replace(transfer, passed_over=None), last.round


def advanced(transfer: Transfer, progress: ResumeData) -> Transfer:
    """Starts the next request, if one is waiting and the running one has ended."""
    result = result_so_far(transfer, progress)
    if not result and is_listing(_get(transfer)):
        result = RequestResult(error="A later request has chosen the files. See `lanternfish list`.")
    if not (result and transfer.waiting):
        return transfer
    kept = replace(_get(transfer), only=[], replace=None, update=False) if result.saved else transfer.kept
    first, terms = transfer.waiting[0], transfer.waiting[0].request
    if kept:
        terms = replace(terms, files=union_of_files(kept.files, terms.files))
        if not terms.seed:
            terms = replace(terms, seed=kept.seed, public=kept.public)
    return replace(
        ended(transfer, result),
        request=terms,
        asked=first.request,
        round=first.round,
        replaces_edition=first.replaces_edition,
        refusal=None,
        waiting=transfer.waiting[1:],
        kept=kept,
        passed_over=result.error or transfer.passed_over,
    )


def with_files_chosen(
    transfer: Transfer, progress: ResumeData, files: list[int] | None
) -> tuple[Transfer, int]:
    """Answers a request that waits for its files to be chosen, or else queues a request for these."""
    get = _get(transfer)
    if is_listing(get) and not (transfer.waiting or transfer.refusal):
        chosen = replace(get, files=files)
        return replace(transfer, request=chosen, asked=chosen), transfer.round
    # Choosing is no new consent to bring back an edition, so it names the same successor as before.
    successor = None if get.replace else transfer.replaces_edition
    request = DownloadRequest(
        get.link, get.to, files, circuits=get.circuits, background=get.background, umask=get.umask
    )
    return queued(transfer, progress, Transfer(request, replaces_edition=successor))


def retried(transfer: Transfer, progress: ResumeData) -> Transfer:
    """Makes a new request of the last one, if that has failed."""
    transfer = advanced(transfer, progress)
    if not ((result := result_so_far(transfer, progress)) and result.error):
        return transfer
    return replace(ended(transfer, result), round=new_round(transfer), refusal=None)


def with_matches(files: Sequence[int], transfer: Transfer) -> Transfer:
    """Replaces the running request's patterns with the files that it turns out to cover."""
    get = _get(transfer)
    request = replace(get, files=union_of_files(get.files, files), only=[])
    return replace(transfer, request=request, asked=transfer.asked or get)


def abandoned_except(awaited: Collection[int], progress: ResumeData, transfer: Transfer) -> Transfer:
    """Ends the unfinished requests for which nobody waits any more. Their verified pieces stay on disk."""
    transfer = replace(transfer, waiting=tuple(one for one in transfer.waiting if one.round in awaited))
    is_awaited = any(round in awaited for round in transfer.rounds)
    if is_awaited or result_so_far(transfer, progress):
        return transfer
    return with_request_ended("The request was given up.", transfer)


def with_request_ended(reason: str, transfer: Transfer) -> Transfer:
    """Ends the running request for good. Unless another is waiting, the download keeps what it had."""
    get, transfer = _get(transfer), replace(ended(transfer, RequestResult(error=reason)), refusal=reason)
    if transfer.waiting:
        return advanced(transfer, ResumeData())
    if transfer.kept:
        return replace(transfer, request=transfer.kept, asked=None, round=new_round(transfer))
    return replace(transfer, request=DownloadRequest(get.link, get.to, files=[]), asked=None)


def with_update_refused(reason: str, transfer: Transfer) -> Transfer:
    """Ends the running update. Unless another request is waiting, the download is paused until `resume`."""
    paused = transfer.paused or not transfer.waiting
    return advanced(replace(transfer, paused=paused, refusal=reason), ResumeData())


def with_every_request(change: Callable[[DownloadRequest], DownloadRequest], transfer: Transfer) -> Transfer:
    return replace(
        transfer,
        request=change(_get(transfer)),
        asked=transfer.asked and change(transfer.asked),
        kept=transfer.kept and change(transfer.kept),
        waiting=tuple(replace(one, request=change(one.request)) for one in transfer.waiting),
    )


def in_background(background: bool, transfer: Transfer) -> Transfer:
    return with_every_request(lambda request: replace(request, background=background), transfer)


def is_listing(request: DownloadRequest) -> bool:
    """Whether a request asks only for the list of files."""
    return request.files == [] and not request.only


def union_of_files(files: Sequence[int] | None, more: Sequence[int] | None) -> list[int] | None:
    return None if files is None or more is None else sorted({*files, *more})


def _get(transfer: Transfer) -> DownloadRequest:
    assert isinstance(transfer.request, DownloadRequest)
    return transfer.request
