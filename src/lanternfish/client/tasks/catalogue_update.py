"""Brings catalogues up to date once, and says which could not be."""

import math
import shutil
from collections.abc import Sequence
from functools import partial

from lanternfish import system
from lanternfish.archive.pointer import (
    CatalogueUri,
    format_version_date,
    unix_time_of_version,
)
from lanternfish.client.events import NodeNotice, OutdatedEditionOffered
from lanternfish.client.task import OneShotTask
from lanternfish.client.tasks.companions import fetch_descriptions
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE, EDITION_PATIENCE_S, CatalogueSubscriber
from lanternfish.host import TaskGroup, no_op_callback
from lanternfish.library.own_links import holds_own_edition
from lanternfish.library.subscriptions import (
    FetchPurpose,
    SubscriptionTable,
)
from lanternfish.runtime.errors import Refused

# A lasting link waits this much longer if a mirror offers a later edition than the held one.
FALLBACK_GRACE_S = 2 * EDITION_PATIENCE_S
UPDATE_POLL_INTERVAL_S = 0.25
WAIT_REPORT_INTERVAL_S = 6
INCOMPLETE_ANSWER_MESSAGE = "Too few relays have answered, so there may be a newer edition. Try again later."
ABSENT_PUBLISHER_NOTICE = (
    "The publisher of {} seems to be offline, so this is the newest edition that a mirror has. A later one"
    " may have reached no mirror that is online."
)
OWN_CATALOGUE_NOTICE = (
    "This home's own catalogue is not looked up. If another computer publishes it now, give its link to"
    " `lanternfish catalogue subscribe`."
)


async def update_catalogues(
    links: Sequence[str],
    patience: float | None,
    one_shot: OneShotTask,
    *,
    purpose: FetchPurpose,
    makes_do: bool = True,
    is_for_visitors: bool = False,
) -> None:
    """Downloads the newest edition of each catalogue, using a temporary folder inside the home folder.

    It gives up once it has lasted for `patience` seconds, and no edition's data has arrived for as long.
    An update leaves out the home's own edition.
    With `makes_do`, it gives up sooner on a stalled edition if the home has an older one.
    """
    host, library = one_shot.host, one_shot.client.library
    edition = library.database.choices.published_edition
    # A gateway that offers the home's own catalogue must follow it, if another computer has taken it over.
    if purpose == "update" and not (is_for_visitors and edition and edition.public):
        for own in [*filter(partial(holds_own_edition, library.database.choices), links)]:
            one_shot.emit_event(NodeNotice({"event": "warning", "message": OWN_CATALOGUE_NOTICE}))
            links = [link for link in links if link != own]
    if not links:
        return
    await one_shot.use_download_guards()
    user = one_shot.client.user_node
    scratch = (
        await host.await_blocking_job(CATALOGUE_JOB_QUEUE, partial(library.home.ensure_folder, "edition"))
        / f"update-{one_shot.id}"
    )
    subscriptions = SubscriptionTable(library.database)
    subscribers = [
        CatalogueSubscriber(user, CatalogueUri.parse(link), subscriptions, scratch, purpose=purpose)
        for link in links
    ]
    held = {link: one.version for link, one in library.database.choices.catalogues.items()}
    patience = math.inf if patience is None else patience
    deadline = host.now + patience
    explain_at = host.now + WAIT_REPORT_INTERVAL_S
    try:
        with TaskGroup(host) as group:
            for subscriber in subscribers:
                group.spawn(subscriber, subscriber.run())
            while any(
                host.now < deadline + FALLBACK_GRACE_S * (purpose == "cite" and one.has_fallback_to_try)
                or one.is_receiving(patience, host.now)
                or not one.is_behind  # Success must wait for the slower ring relays, whatever the patience.
                for one in subscribers
                if not one.has_finished_updating(host.now)
                or (one.is_behind and not (makes_do or one.refusal))
            ):
                await host.sleep(UPDATE_POLL_INTERVAL_S)
                if host.now >= explain_at:
                    explain_at += WAIT_REPORT_INTERVAL_S
                    for subscriber in (one for one in subscribers if one.is_behind or not one.has_asked_ring):
                        one_shot.emit_event(subscriber.make_waiting_event(WAIT_REPORT_INTERVAL_S))
            answers = {one: one.ring.answer for one in subscribers}
    finally:
        host.run(
            CATALOGUE_JOB_QUEUE,
            partial(shutil.rmtree, system.to_long_path_form(scratch), ignore_errors=True),
            no_op_callback,
            no_op_callback,
        )
    await host.await_blocking_job(
        CATALOGUE_JOB_QUEUE, no_op_callback
    )  # Wait until the temporary folder has been deleted.
    failures = []
    for subscriber in subscribers:
        known, newest_on_ring = subscriber.subscription, subscriber.newest_on_ring
        if known and newest_on_ring and newest_on_ring.version > known.newest.version:
            version = newest_on_ring.version
            message = f"The edition of {format_version_date(version)} is on offer, but could not be recorded."
            one_shot.emit_event(
                OutdatedEditionOffered(str(known.uri), message, unix_time_of_version(version))
            )
        if subscriber.refusal or subscriber.is_behind:
            failures.append(f"{subscriber.uri.fingerprint}: {subscriber.refusal or subscriber.wait_reason}")
        elif known and newest_on_ring and newest_on_ring.version < known.newest.version:
            date = format_version_date(newest_on_ring.version)
            if unix_time_of_version(newest_on_ring.version) > unix_time_of_version(known.newest.version):
                failures.append(
                    f"{known.uri.fingerprint}: the edition on offer, of {date}, is signed with a key that has"
                    " been replaced. If the publisher made it, they must run `lanternfish catalogue rekey`"
                )
                continue
            message = f"Only an older edition, of {date}, was on offer. It was ignored."
            one_shot.emit_event(OutdatedEditionOffered(str(known.uri), message))
        elif (answer := answers[subscriber]) and not answer.is_complete:
            one_shot.emit_event(OutdatedEditionOffered(str(subscriber.uri), INCOMPLETE_ANSWER_MESSAGE))
        # Only a running publisher announces a summons.
        elif (
            purpose != "cite"
            and known
            and known.version != held.get(str(known.uri))
            and all(one.is_call for one in subscriber.ring.notices)
        ):
            message = ABSENT_PUBLISHER_NOTICE.format(known.uri.fingerprint)
            one_shot.emit_event(NodeNotice({"event": "warning", "message": message}))
    # Whoever opens a link is waiting for that, and not for a search.
    for current in (one.uri for one in subscribers if purpose != "cite" and not one.is_behind):
        if why := await fetch_descriptions(one_shot.client, str(current)):
            message = f"The descriptions of single files in {current.fingerprint} have not arrived: {why}."
            one_shot.emit_event(
                NodeNotice({"event": "warning", "message": f"{message} Update it again later."})
            )
    if failures:
        raise Refused(f"Not brought up to date. {'; '.join(failures)}. Try again later.")
