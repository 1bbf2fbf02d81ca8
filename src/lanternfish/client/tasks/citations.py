"""Finds the exact link for which a cited link stands now."""

import contextlib
import unicodedata
from functools import partial

from lanternfish.archive.pointer import CatalogueUri, format_version_date
from lanternfish.client.catalogue_finder import note_citation
from lanternfish.client.events import LinkResolved
from lanternfish.client.task import OneShotTask, TaskContext
from lanternfish.client.tasks.one_shots import run_to_end
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE, update_catalogues
from lanternfish.library.subscriptions import SubscriptionTable, holding_whole_editions
from lanternfish.manifest import shown
from lanternfish.manifest.citation import Citation, ListedCollection
from lanternfish.runtime.errors import Refused

# After this long without word of a catalogue, the edition that is held already is used.
HELD_EDITION_PATIENCE_S = 30.0


async def resolve_link(client: TaskContext, cited: Citation, patience: float | None) -> LinkResolved:
    """Resolves any link. One to exact bytes needs no network."""
    if not isinstance(cited.collection, ListedCollection):
        link, table = str(cited.collection), SubscriptionTable(client.library.database)
        found, find = {}, partial(table.find_newer_editions, [link])
        with contextlib.suppress(OSError, Refused):  # Reading a collection needs nothing from the home.
            found = await client.host.await_blocking_job("newer editions", find)
        return LinkResolved(link, cited.path, cited.start, found[link].link if found else None)
    task = await run_to_end(client, partial(look_up_collection, cited, patience))
    return next(event for event in task.latest_events() if isinstance(event, LinkResolved))


async def look_up_collection(cited: Citation, patience: float | None, one_shot: OneShotTask) -> None:
    """Follows the catalogue that a link names, and reports the collection that its newest edition lists."""
    listed = cited.collection
    assert isinstance(listed, ListedCollection)
    job = partial(one_shot.host.await_blocking_job, CATALOGUE_JOB_QUEUE)
    database, uri, notice = one_shot.client.library.database, CatalogueUri(listed.catalogue_key), None

    def held_version() -> int | None:
        followed = database.read_snapshot().catalogues.get(str(uri))
        return followed.version if followed and followed.document else None

    held, own = await job(held_version), database.choices.published_edition
    # A lookup of the home's own catalogue could identify its publisher.
    if not (own and own.link == str(uri)):
        try:
            patience = HELD_EDITION_PATIENCE_S if held else patience
            await update_catalogues([str(uri)], patience, one_shot, purpose="cite")
        except Refused:
            if not (held := await job(held_version)):
                raise
            notice = (
                f"The catalogue could not be brought up to date, so its edition of"
                f" {format_version_date(held)} is used. There may be a newer one."
            )
    link = await job(partial(_link_listed_as, SubscriptionTable(database), uri, listed.name))
    note_citation(database, link, uri)
    one_shot.emit_event(LinkResolved(link, cited.path, cited.start, notice=notice))


def _link_listed_as(table: SubscriptionTable, uri: CatalogueUri, name: str) -> str:
    composed = partial(unicodedata.normalize, "NFC")
    with holding_whole_editions():
        known = table.get(uri)
        items = known.catalogue.collections if known and known.catalogue else ()
        links = {item.link for item in items if composed(item.lasting_name) == composed(name)}
    if len(links) != 1:
        fault = "several collections" if links else "no collection"
        advice = (
            "Choose one in it" if links else "It may have been renamed or withdrawn, so search the catalogue"
        )
        raise Refused(f"The catalogue {uri.fingerprint} lists {fault} named '{shown(name)}'. {advice}.")
    return links.pop()
