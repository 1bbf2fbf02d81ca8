"""Checks the user's requests against the running tasks, and has the library commit them."""

import contextlib
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from lanternfish.abandonment import stop_if_abandoned
from lanternfish.client.publication_line import PublicationLine
from lanternfish.client.task import RESTRICTIONS_QUEUE, TaskContext, TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.host import PathQueue, no_op_callback
from lanternfish.library import requests
from lanternfish.library.moves import declare_moves
from lanternfish.library.validation import absolute_path, refusal_after_withdrawal, with_exact_link
from lanternfish.manifest import ShareUri
from lanternfish.runtime.errors import Refused
from lanternfish.swarm.download import disk_job_queue_name, wait_for_disk_jobs


async def store_requests(
    client: TaskContext,
    wanted: Sequence[requests.TransferRequest],
    tasks_by_subject: Mapping[str, Sequence[TransferTask]],
    publications: PublicationLine,
    on_stored_too_late: Callable[[list[tuple[str, int]]], object],
) -> Sequence[tuple[str, int]]:
    """Commits requests together, and returns the id and round of each one's transfer."""
    # Validating a request reads the disk. Each path gets its own job queue, so that one hung disk does
    # not block requests for other paths.
    match request := wanted[0]:
        case requests.DownloadRequest():
            request = with_exact_link(request)
            uri = ShareUri.parse(link := request.link)
            queue: str | None = disk_job_queue_name(uri, absolute_path(request.to))
            await wait_for_disk_jobs(client.host, uri)  # A download of it may have just been removed.
            for task in [*tasks_by_subject.get(link, ())] if request.only else ():
                if isinstance(task, DownloadTask):
                    await task.require_patterns_match_files(request.only)
        case requests.ShareRequest():
            queue = PathQueue("validating", request.path)
        case requests.MirrorCatalogueRequest():
            queue = PathQueue("validating", request.to)
        case _:
            queue = None
    with contextlib.suppress(Refused):  # The library refuses it again, once any files have been withdrawn.
        own = (one for one in wanted if isinstance(one, requests.RequestWithExclusionRules))
        await store_moves(client, tuple(pair for one in own for pair in one.moved))
    withdrawn = await withdraw_first(client, wanted)
    queue, require_turn = (queue, no_op_callback) if queue else await publications.take_turn()

    def last_check() -> None:
        stop_if_abandoned()
        require_turn()

    try:
        accept = partial(client.library.accept_requests, *wanted, last_check=last_check)
        return await client.host.await_reading(queue, accept, on_stored_too_late)
    except Refused as refusal:
        client.reconcile_tasks(client.host.now)  # Even a refused request may have withdrawn a file.
        raise refusal_after_withdrawal(refusal, withdrawn) from None


async def store_moves(client: TaskContext, moved: requests.Moves) -> None:
    if moved:
        declare = partial(declare_moves, client.library.database, moved)
        await client.run_library_transaction(declare, PathQueue("validating", moved[0][1]))


async def withdraw_first(client: TaskContext, wanted: Sequence[requests.TransferRequest]) -> list[str]:
    """Withdraws what requests exclude, even while one of their disks is missing or hangs."""
    offers = [one for one in wanted if isinstance(one, requests.RequestWithExclusionRules)]
    if not any(map(requests.takes_something_back, offers)):
        return []
    from lanternfish.library.first_withdrawal import withdraw_before_reading

    return await client.run_library_transaction(
        partial(withdraw_before_reading, client.library.database, offers), RESTRICTIONS_QUEUE
    )


async def store_change(client: TaskContext, task: TransferTask, request: requests.TransferChange) -> int:
    """Commits a change to a task's transfer, and returns the transfer's round."""
    discards = isinstance(request, requests.RemoveTransfer) and request.discard
    if discards and any(map(task.may_write_to_collection, client.repairing)):
        raise Refused("This download is being repaired. Discard it after the repair has finished.")
    places: set[str] = set()
    if isinstance(request, requests.RemoveTransfer):
        places.update(task.collection_paths, client.choices.paths_scheduled_by(task.id))
    # A folder keeps its scheduled fixity checks if another transfer still uses it.
    if places & client.choices.schedules.keys():
        places.difference_update(
            *(other.collection_paths for other in client.transfers.values() if other is not task)
        )
    link = task.link

    def change() -> int:
        round = client.library.change_transfer(request, places)
        if isinstance(request, requests.RemoveTransfer):
            client.library.known_files.forget_unlisted(link)
        return round

    # Only the end of a download's pause looks at its folder, whose disk may hang.
    reads_folder = isinstance(request, requests.ResumeTransfer) and isinstance(task, DownloadTask)
    queue = PathQueue("validating", task.path) if reads_folder else "library"
    return await client.host.await_blocking_job(queue, change)
