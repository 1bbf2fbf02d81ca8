"""Prunes a mirror's folder on request, whether or not the mirror is running."""

from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Any

from lanternfish.archive.copies import MirrorFolder, mirrored_copy_folder
from lanternfish.archive.edition_cache import EditionCache
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.archive.pruning import Pruning
from lanternfish.client.task import TaskContext, user_message_for_error
from lanternfish.client.tasks.mirrored_copy import home_mark, job_queue_of
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.records import Transfer
from lanternfish.library.requests import PruneMirror
from lanternfish.library.subscriptions import SubscriptionTable, holding_whole_editions
from lanternfish.library.validation import absolute_path, normalise_catalogue_link
from lanternfish.manifest import ShareUri
from lanternfish.node.user import SAVED_SEEDER_SECRET_KEY
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL_DISK, StoreError


async def prune(client: TaskContext, request: PruneMirror) -> dict[str, Any]:
    def current_links() -> tuple[int, set[ShareUri]]:
        with holding_whole_editions():
            known = SubscriptionTable(client.library.database).get(uri)
            if not (known and known.catalogue):
                raise Refused("This home has no edition of that catalogue, so it cannot tell what is old.")
            links = (link for entry in known.catalogue.collections for link in entry.links)
            return known.version or 0, {*map(ShareUri.parse, links)}

    def find_copies() -> list[ShareUri]:
        if not (found := copies.saved_copies()):
            raise Refused(f"{folder} has no copies from that catalogue. Give the mirror's own folder.")
        held = EditionCache(LOCAL_DISK, folder, uri).find_newest_edition(holding_whole_editions)
        if held and version < held[0].version:
            raise Refused(
                f"{folder} has a later edition than this home, which therefore cannot tell what is old."
                " Start the mirror first."
            )
        return [copy.manifest.uri for copy, _ in found]

    def work() -> dict[str, Any]:
        plan = Pruning(LOCAL_DISK, copies, current, spared)
        if request.confirm is None:
            return plan.describe() | {"deleted": 0}
        if request.confirm != plan.describe()["code"]:
            raise Refused("That is not the code of the old copies as they are now. Look at them again.")
        deleted = plan.carry_out(LOCAL_DISK.resolve(path.parent) / path.name for path in also)
        return Pruning(LOCAL_DISK, copies, current, spared).describe() | {"deleted": deleted}

    uri, job = CatalogueUri.parse(normalise_catalogue_link(request.link)), client.host.await_blocking_job
    to, also = Path(absolute_path(request.to)), [Path(absolute_path(path)) for path in request.also]
    folder = await job(job_queue_of(to), partial(LOCAL_DISK.resolve, to))
    if request.confirm and client.library.database.is_unconfirmed:
        raise Refused(
            "This home has been copied or restored. Nothing is deleted until you have confirmed it."
        )
    # Making the secret would mark the home as one that has seeded.
    has_seeded = client.host.load_saved_value(SAVED_SEEDER_SECRET_KEY)
    copies = MirrorFolder(LOCAL_DISK, folder, uri, home=home_mark(client.host, uri) if has_seeded else "")
    try:
        version, current = await job(CATALOGUE_JOB_QUEUE, current_links)
        spared = {*await shared_among(client, folder, await job(job_queue_of(folder), find_copies))}
        if request.confirm is None:
            return await client.host.await_reading(f"pruning {folder}", work)
        return await job(f"pruning {folder}", work)
    except StoreError as error:
        raise Refused(user_message_for_error(error)) from None


async def shared_among(client: TaskContext, folder: Path, uris: Iterable[ShareUri]) -> list[ShareUri]:
    """Returns the collections whose copies in a real folder overlap a path that the home shares or publishes.

    That covers every running command and program, and a daemon even if it has stopped. If the daemon's
    transfers cannot be read, it returns all.
    """
    library, roots = client.library, set[Path]()
    transfers: list[tuple[LibrarySnapshot, Transfer]] = []
    if not library.database.for_daemon and library.database.path.exists():
        onlooker = partial(Database, library.home, for_daemon=True, is_onlooker=True)
        try:
            choices = await client.host.await_blocking_job(
                CATALOGUE_JOB_QUEUE, lambda: onlooker().read_snapshot()
            )
        except (OSError, Refused):
            return [*uris]
        transfers += ((choices, one) for one in choices.transfers.values())
    # A command that is suspended has told this node nothing, so all that was ever given out may be its.
    if await client.host.await_blocking_job(CATALOGUE_JOB_QUEUE, library.home.has_offering_command):
        try:
            stored = await client.host.await_blocking_job(CATALOGUE_JOB_QUEUE, library.database.read_snapshot)
        except (OSError, Refused):
            return [*uris]
        roots.update(Path(one.root) for one in stored.paths.values() if one.links and one.root)
    transfers += ((task.client.choices, task.transfer) for task in client.transfers_in_home())
    for choices, transfer in transfers:
        roots.update(map(Path, transfer.roots.values()))
        roots.update(Path(root) for root, _ in choices.current_paths_and_links(transfer))
    around = {parent for root in roots for parent in root.parents}
    places = ((uri, mirrored_copy_folder(uri, folder)) for uri in uris)
    return [uri for uri, place in places if place in around or roots & {place, *place.parents}]
