"""Fetches the descriptions of an edition's files into the home, and serves them from there."""

from collections.abc import Callable
from functools import partial

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.file_descriptions import MAX_DESCRIPTIONS_BYTES, PART_SUFFIX, open_descriptions
from lanternfish.client.task import TaskContext, close_on_exit, user_message_for_error
from lanternfish.client.tasks.one_shots import OnDemandPieceFetcher
from lanternfish.library.gate import Gate
from lanternfish.library.rows import document_digest
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.rendezvous.service import Listing
from lanternfish.runtime.errors import Refused

DESCRIPTIONS_JOB_QUEUE = "descriptions"
DESCRIPTIONS_PATIENCE_S = 30.0  # A fetch ends once nothing has arrived for this long.
# A mirror that could not have them tries again after a pause that doubles from the first of these.
FIRST_RETRY_S, MAX_RETRY_S = 5.0, 3600.0
READ_AHEAD_PIECES = 16
MAX_MANIFEST_BYTES_PER_PART = 256  # A companion whose list of files is longer is not fetched.


async def fetch_descriptions(client: TaskContext, catalogue: str) -> str | None:
    """Fetches the parts that the held edition lacks. Returns the reason if they could not be had."""
    database, job = client.library.database, partial(client.host.await_blocking_job, DESCRIPTIONS_JOB_QUEUE)
    if not ((followed := database.choices.catalogues.get(catalogue)) and (link := followed.descriptions)):
        return None
    parts = followed.description_parts
    try:
        sizes = await job(lambda: {one: len(database.load_document(one) or b"") for one in parts})
        fetched: dict[str, bytearray] = {}
        if lacking := {one + PART_SUFFIX for one in parts if not sizes[one]}:
            if ShareUri.parse(link).manifest_size > MAX_MANIFEST_BYTES_PER_PART * (1 + len(parts)):
                raise Refused("they are not in the right form")
            fetched = await _fetch_parts(client, link, lacking, MAX_DESCRIPTIONS_BYTES - sum(sizes.values()))
        if (
            await job(lambda: {document_digest(bytes(one)) + PART_SUFFIX for one in fetched.values()})
            != lacking
        ):
            raise Refused("they are not those that the catalogue names")
        if lacking or followed.lacks_descriptions:
            store = partial(
                SubscriptionTable(database).store_descriptions, catalogue, link, map(bytes, fetched.values())
            )
            await client.run_library_transaction(store, DESCRIPTIONS_JOB_QUEUE)
    except TimeoutError:
        return "nobody who has them has answered"
    except (OSError, Refused) as error:
        return str(error).rstrip(".")
    return None


async def _fetch_parts(client: TaskContext, link: str, names: set[str], room: int) -> dict[str, bytearray]:
    with close_on_exit(client.host, OnDemandPieceFetcher(client, link)) as fetcher:
        manifest: Manifest = await fetcher.while_data_arrives(
            partial(fetcher.fetch_manifest, DESCRIPTIONS_PATIENCE_S)
        )
        wanted = {at: bytearray() for at, one in enumerate(manifest.files) if "/".join(one.path) in names}
        if sum(manifest.files[at].size for at in wanted) > room:
            raise Refused("they are too large")
        pieces = sorted({piece for at in wanted for piece in manifest.pieces_of_file(at)})
        for at, piece in enumerate(pieces):
            fetch = partial(fetcher.fetch_piece, pieces[at : at + READ_AHEAD_PIECES], DESCRIPTIONS_PATIENCE_S)
            for span, content in manifest.unpack_parcel(piece, await fetcher.while_data_arrives(fetch)):
                if span.file in wanted:
                    wanted[span.file] += content
        return {manifest.files[at].path[0]: content for at, content in wanted.items()}


async def mirror_descriptions(
    client: TaskContext,
    link: str,
    may_quote: Callable[[str], bool],
    catalogue: Catalogue,
    may_serve: Callable[[], bool],
    note: Callable[[bool, str | None], None],
    *,
    public: bool,
) -> None:
    """Passes on an edition's descriptions, while the mirror `may_quote` every collection that they are of.

    `note` is told whether they are being served, and why they have not arrived, if they have not.
    """

    allowed_by: Gate | None = None

    def is_allowed() -> bool:
        nonlocal allowed_by
        if allowed_by is not client.gate and all(map(may_quote, described)):
            allowed_by = client.gate
        return allowed_by is client.gate

    host, load, pause = client.host, client.library.database.load_document, FIRST_RETRY_S
    described, source = [one.link for one in catalogue.collections if one.described], None
    while True:
        try:
            if not (trouble := await fetch_descriptions(client, link)):
                source = await host.await_blocking_job(
                    DESCRIPTIONS_JOB_QUEUE, partial(open_descriptions, catalogue, load)
                )
        except (OSError, Refused) as error:
            trouble = user_message_for_error(error)
        if source:
            break
        note(False, trouble or "the home could not keep them")
        await host.sleep(pause := min(2 * pause, MAX_RETRY_S))
    while True:
        if is_allowed():
            seeding = client.user_node.start_seeding(
                source,
                host.now,
                public=public,
                listing=Listing(is_edition=True, is_mirrored=True),
                may_serve=lambda: may_serve() and is_allowed(),
            )
            seeding.is_reported = False
            with close_on_exit(host, seeding):
                note(True, None)
                await client.news.wait_until(lambda: not is_allowed())
        note(False, None)
        await host.sleep(FIRST_RETRY_S)
