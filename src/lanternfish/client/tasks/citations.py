"""Finds the exact link for which a cited link stands now."""

import contextlib
import math
from collections.abc import Sequence
from functools import partial

from lanternfish.archive.catalogue import CatalogueEntry
from lanternfish.archive.pointer import CatalogueUri, format_version_date
from lanternfish.client.catalogue_finder import note_origin
from lanternfish.client.events import LinkResolved
from lanternfish.client.task import OneShotTask, TaskContext
from lanternfish.client.tasks.catalogue_update import OWN_CATALOGUE_NOTICE, update_catalogues
from lanternfish.client.tasks.one_shots import run_to_end
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE
from lanternfish.library.own_links import holds_own_edition
from lanternfish.library.subscriptions import SubscriptionTable, holding_whole_editions
from lanternfish.library.validation import format_as_sentence
from lanternfish.manifest.citation import UNCLEAR_END_MESSAGE, Citation, ListedCollection
from lanternfish.manifest.names import composed, shown
from lanternfish.runtime.errors import Refused
from lanternfish.store.selection import join_truncated

# After this long without word of a catalogue, the edition that is held already is used.
HELD_EDITION_PATIENCE_S = 30.0
MAX_CANDIDATES_SHOWN = 5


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

    own, held = database.choices.published_edition, await job(held_version)
    if own and own.link == str(uri) and _is_announcing_own_edition(one_shot.client):
        pass  # The publication itself watches for a newer edition.
    elif own and own.link == str(uri) and not (own.public or held):
        raise Refused(OWN_CATALOGUE_NOTICE)
    elif held and own and not own.public and holds_own_edition(database.choices, str(uri)):
        # A lookup could identify a hidden publisher.
        notice = f"{OWN_CATALOGUE_NOTICE} Until then, {describe_held(held)}"
    else:
        try:
            if held:
                patience = min(HELD_EDITION_PATIENCE_S, math.inf if patience is None else patience)
            await update_catalogues([str(uri)], patience, one_shot, purpose="cite")
        except Refused:
            if not (held := await job(held_version)):
                raise
            notice = f"The catalogue could not be brought up to date, so {describe_held(held)}"
    meant, link = await job(partial(find_listed, SubscriptionTable(database), uri, cited.readings(), notice))
    note_origin(database, str(uri), link)
    one_shot.emit_event(LinkResolved(link, meant.path, meant.start, notice=notice))


def _is_announcing_own_edition(client: TaskContext) -> bool:
    tasks = map(client.transfers.get, client.library.database.choices.publications())
    return any(task and task.is_running and task.goal_reached for task in tasks)


def describe_held(version: int) -> str:
    return f"its edition of {format_version_date(version)} is used. There may be a newer one."


def find_listed(
    table: SubscriptionTable, uri: CatalogueUri, readings: list[Citation], notice: str | None
) -> tuple[Citation, str]:
    """Returns the one reading of a link that the catalogue lists, and the exact link that it lists for it."""
    by_name, id = dict[str, list[Citation]](), ""
    for reading in readings:
        assert isinstance(reading.collection, ListedCollection)
        id = reading.collection.id
        by_name.setdefault(composed(reading.collection.name), []).append(reading)
    with holding_whole_editions():
        known = table.get(uri)
        items = known.catalogue.collections if known and known.catalogue else ()
        named = [(one, item) for item in items for one in by_name.get(composed(item.lasting_name), ())]
    found = {(one, item.link) for one, item in named if not (id and item.id) or id == item.id}
    if named and not found:
        raise Refused(
            f"The catalogue {uri.fingerprint} now lists another collection as"
            f" '{shown(named[0][1].lasting_name)}' than the one that this link was made for."
            " Search the catalogue."
        )
    for item in (item for _, item in named if item.needs_id and not id):
        raise Refused(
            f"This link names no collection's id, and '{shown(item.lasting_name)}' may have been another"
            " collection when it was made. If you mean the present one, use"
            f" {ListedCollection(uri.key, item.lasting_name, item.id or '')}"
        )
    if len({reading for reading, _ in found}) > 1:
        raise Refused(format_as_sentence(UNCLEAR_END_MESSAGE))
    if len(found) != 1:
        fault, name = "several collections" if found else "no collection", next(iter(by_name))
        advice = (
            "Choose one in it" if found else "It may have been renamed or withdrawn, so search the catalogue"
        )
        if notice and not found:
            raise Refused(
                f"{notice} That edition lists no collection named '{shown(name)}'. Try again later."
            )
        raise Refused(f"The catalogue {uri.fingerprint} lists {fault} named '{shown(name)}'. {advice}.")
    meant, link = found.pop()
    if isinstance(listed := meant.collection, ListedCollection) and not listed.has_checksum:
        _refuse_if_perhaps_cut(uri, meant, listed.name, items)
    return meant, link


def _refuse_if_perhaps_cut(
    uri: CatalogueUri, meant: Citation, name: str, items: Sequence[CatalogueEntry]
) -> None:
    """A link of 0.2.0 that has lost the end of `box10` is the link of `box1`, letter for letter."""
    alike = [one for one in items if composed(one.lasting_name).startswith(composed(name))]
    if alike[1:] and not (meant.path or meant.start):
        alike.sort(key=lambda one: len(one.lasting_name))
        links = [str(ListedCollection(uri.key, one.lasting_name, one.id or "")) for one in alike]
        raise Refused(
            "This link is of an early kind, which does not show whether its end has been cut off. Use that of"
            f" the collection which you mean: {join_truncated(links, MAX_CANDIDATES_SHOWN, ' or ')}"
        )
