"""The `catalogue` commands, which publish, subscribe to, browse, search and mirror catalogues."""

import os
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

from lanternfish.cli import publishing
from lanternfish.cli.mirrors import mirrors, prune
from lanternfish.cli.named_paths import WatchedPath
from lanternfish.cli.options import (
    DURATION_PARAM_TYPE,
    SIZE_PARAM_TYPE,
    CommonOptions,
    ParsedParamType,
    common,
    limits,
    read_link_argument,
)
from lanternfish.cli.output import (
    EventPrinter,
    describe_size,
    describe_time,
    print_event_json,
    print_json,
    print_notice,
    print_result,
)
from lanternfish.cli.process import error_for_early_stop
from lanternfish.cli.work import (
    connect,
    perform_transfers,
    run_one_shot_request,
)
from lanternfish.host import Event
from lanternfish.runtime import Refused
from lanternfish.runtime.units import format_size

if TYPE_CHECKING:
    from lanternfish.archive.dublin_core import DublinCore
    from lanternfish.archive.pointer import CatalogueUri
    from lanternfish.client.limits import Limits
    from lanternfish.library.subscriptions import Subscription, SubscriptionTable

MAX_FILES_SHOWN = 10  # Of each collection that a search has found. With --json, all are given.
NO_SUBSCRIPTIONS_MESSAGE = "You follow no catalogue yet. Begin with `lanternfish catalogue subscribe LINK`."


def _parse_link(text: str) -> "CatalogueUri":
    from lanternfish.archive.pointer import CatalogueUri

    return CatalogueUri.find(read_link_argument(text))


CATALOGUE_LINK_PARAM_TYPE = ParsedParamType("link", _parse_link)


@click.group()
def catalogue() -> None:
    """Publish, follow and search signed lists of collections."""


@catalogue.command()
@click.argument("link", type=CATALOGUE_LINK_PARAM_TYPE)
@common
@limits
def subscribe(common: CommonOptions, link: "CatalogueUri", limits: "Limits") -> None:
    """Fetch a catalogue's newest edition, and remember the catalogue. Give - to read LINK from stdin."""
    fetch_newest_editions(common, [link], None, limits)


@catalogue.command()
@click.option("--patience", type=DURATION_PARAM_TYPE, default="1m", help="How long to wait for a catalogue.")
@common
@limits
def update(common: CommonOptions, patience: float, limits: "Limits") -> None:
    """Fetch the newest edition of each catalogue that you follow."""
    from lanternfish.archive.pointer import CatalogueUri
    from lanternfish.library.database import Database

    if not (links := Database(common.home).read_snapshot().catalogues):
        raise Refused(NO_SUBSCRIPTIONS_MESSAGE)
    fetch_newest_editions(common, [*map(CatalogueUri.parse, links)], patience, limits, only_followed=True)


@catalogue.command("list")
@common
def list_(common: CommonOptions) -> None:
    """Show the catalogues that you follow, and who signed them."""
    unfound = _never_found(common)
    for subscription in _subscriptions(common).list_all() if unfound else _chosen(common, None):
        _show_heading(common, subscription)
    for uri in unfound:
        print_notice(f"You follow {uri.fingerprint}, which has not been found yet: {uri}")


@catalogue.command()
@click.argument("which", required=False)
@click.option(
    "--news", is_flag=True, help="Only what is new or changed since the last edition that you browsed."
)
# Exact links are the default, since only they need no catalogue and prove what they lead to.
@click.option("--cite", is_flag=True, help="Show lasting links, which follow each collection's corrections.")
@common
def browse(common: CommonOptions, which: str | None, news: bool, cite: bool) -> None:
    """List the collections in your catalogues. WHICH is a link, a fingerprint, or part of a title."""
    for known in (chosen := _chosen(common, which)):
        every = range(len(known.catalogue.collections) if known.catalogue else 0)
        _show(common, known, sorted(known.change_status_by_index()) if news else every, cite)
    _subscriptions(common).note_news_seen({str(known.uri): known.version for known in chosen})


@catalogue.command()
@click.argument("words", nargs=-1)
@click.option("--creator", help="Only collections by this creator.")
@click.option("--subject", help="Only those with this subject.")
@click.option("--language", help="Only those in this language.")
@click.option("--rights", help="Only those with this licence.")
@click.option("--decade", help="Only those of a decade, such as 1970s.")
@common
def search(common: CommonOptions, words: tuple[str, ...], **options: str | None) -> None:
    """Find collections and files by their names and descriptions. The words never leave this machine."""
    from lanternfish.archive.search import SearchIndex
    from lanternfish.library.database import Database

    filters = {name: value for name, value in options.items() if value}
    if not (words or filters):
        raise click.UsageError("Give some words to look for, or a filter such as --subject.")
    query, load, is_found = " ".join(words), Database(common.home).load_document, False
    for known in _chosen(common, None):
        if not (edition := known.catalogue):
            continue
        index = SearchIndex([edition], load_part=load, only_for=query)
        if places := index.search(query, filters).rows:
            # Only a lasting link lets `get` ask a large catalogue's own seeders.
            is_large, is_found = bool(known.uri.seeders_topic(len(edition.collections))), True
            limit = None if common.json else MAX_FILES_SHOWN
            _show(common, known, places, is_large, partial(index.matching_files, query=query, limit=limit))
        if known.lacks_descriptions:
            print_notice(
                f"The descriptions of the files in {edition.title} have not all arrived, so this search may"
                " have missed some. Run `lanternfish catalogue update`."
            )
    if not (common.json or is_found):
        print_notice(f"No collection has all of those {'values' if filters else 'words'}.")


@catalogue.command()
@click.argument("which")
@common
def unsubscribe(common: CommonOptions, which: str) -> None:
    """Forget a catalogue, and which editions of it you have seen."""
    from lanternfish.library.requests import UnsubscribeFromCatalogue

    unfound = [uri for uri in _never_found(common) if which.lower() in (str(uri), uri.fingerprint)]
    chosen = unfound or [one.uri for one in _chosen(common, which)]
    if len(chosen) > 1:
        raise Refused(f"{len(chosen)} catalogues match {which!r}. Name one by its fingerprint or its link.")
    with connect(common, "catalogue", needs_network=False) as node:
        node.send_request(UnsubscribeFromCatalogue(str(chosen[0])))


@catalogue.command()
@click.argument("which")
@click.argument("edition", type=click.IntRange(0, 2**40))
@common
def serve(common: CommonOptions, which: str, edition: int) -> None:
    """Let your mirror or gateway serve EDITION, although a newer one may have withdrawn something.

    Use this only if the publisher has gone for good, or for a gateway that has no network. EDITION is the
    number that `lanternfish catalogue list --json` gives as "edition".
    """
    from lanternfish.library.requests import ServeHeldEdition

    if len(chosen := _chosen(common, which)) > 1:
        raise Refused(f"{len(chosen)} catalogues match {which!r}. Name one by its fingerprint or its link.")
    with connect(common, "catalogue", needs_network=False) as node:
        node.send_request(ServeHeldEdition(str(chosen[0].uri), edition))
    if not common.json:
        print_notice("That edition may be served, until a further one may have withdrawn something.")


@catalogue.command()
@click.argument("link", type=CATALOGUE_LINK_PARAM_TYPE)
@click.option(
    "--to",
    type=WatchedPath(file_okay=False, path_type=Path),
    default="mirror",
    show_default=True,
    help="The folder to fill.",
)
@click.option(
    "--disk",
    type=SIZE_PARAM_TYPE,
    help="The most space to use, such as 500GB. Scarce and popular collections come first.",
)
@click.option(
    "--keep", metavar="NAME", multiple=True, help="With --disk, always hold this collection. Repeatable."
)
# `--public` lets a mirror take load off the relays. In a model, public mirrors of the most wanted collections
# gave the network 1.2 to 1.3 times its capacity (journal/cheaper-bytes.md). It is off because it gives up the
# mirror's anonymity. Turn it on for a mirror whose address need not be secret.
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@common
@limits
def mirror(
    common: CommonOptions,
    link: "CatalogueUri",
    to: Path,
    disk: int | None,
    keep: tuple[str, ...],
    public: bool,
    limits: "Limits",
) -> None:
    """Download and seed what a catalogue lists, and follow its new editions, until stopped."""
    from lanternfish.library.requests import MirrorCatalogueRequest

    printer = EventPrinter()

    def print_event(event: Event, now: float) -> None:
        if event["event"] == "failed" and event["link"] != str(link):
            print_notice(f"{event['message']} (to be tried again)")
        elif event["event"] != "sharing":
            printer(event, now)

    wanted = MirrorCatalogueRequest(str(link), os.path.abspath(to), public, disk, keep)
    perform_transfers(common, "mirror", [wanted], limits, print_event_json if common.json else print_event)


def fetch_newest_editions(
    common: CommonOptions,
    links: list["CatalogueUri"],
    patience: float | None,
    limits: "Limits",
    *,
    only_followed: bool = False,
) -> None:
    from lanternfish.library.requests import UpdateCatalogues

    print_event = print_event_json if common.json else EventPrinter()
    outdated: list[Event] = []

    def show(event: Event, now: float) -> None:
        if event["event"] == "outdated":
            outdated.append(event)
        else:
            print_event(event, now)

    request = UpdateCatalogues([*map(str, links)], patience, only_followed)
    try:
        done = run_one_shot_request(common, "catalogue", request, limits, show)
    finally:
        unrecorded = {event["link"]: event.get("newest_edition") for event in outdated}
        for known in filter(None, map(_subscriptions(common).get, links)):
            _show_heading(common, known, unrecorded.get(str(known.uri)))
        for event in outdated:
            print_event(event, 0)
    if not done:
        raise error_for_early_stop(
            "The command was stopped before the catalogues were brought up to date. Run it again."
        )


def _subscriptions(common: CommonOptions) -> "SubscriptionTable":
    from lanternfish.library.database import Database
    from lanternfish.library.subscriptions import SubscriptionTable

    return SubscriptionTable(Database(common.home))


def _never_found(common: CommonOptions) -> list["CatalogueUri"]:
    """Returns the followed catalogues for which no pointer has been seen, and which `_chosen` leaves out."""
    from lanternfish.archive.pointer import CatalogueUri
    from lanternfish.library.database import Database

    followed = Database(common.home).read_snapshot().catalogues
    return [CatalogueUri.parse(link) for link, record in followed.items() if not record.newest]


def _chosen(common: CommonOptions, which: str | None) -> list["Subscription"]:
    if not (known := _subscriptions(common).list_all()):
        raise Refused(NO_SUBSCRIPTIONS_MESSAGE)
    if which is None:
        return known
    # Match links and fingerprints before titles, because a publisher could put another catalogue's link in
    # its own title.
    named = [s for s in known if which.lower() in (str(s.uri), s.uri.fingerprint)]
    if chosen := named or [
        s for s in known if s.catalogue and which.casefold() in s.catalogue.title.casefold()
    ]:
        return chosen
    raise Refused(f"No catalogue of yours matches {which!r}. See them with `lanternfish catalogue list`.")


def _show_heading(common: CommonOptions, subscription: "Subscription", unrecorded: int | None = None) -> None:
    """`unrecorded` is the date of a newer edition than the home has been able to record."""
    from lanternfish.library.subscriptions import why_edition_may_not_be_served

    link, document = subscription.uri, subscription.catalogue
    if common.json:
        print_json(
            {
                "event": "catalogue",
                "link": str(link),
                "signer": link.fingerprint,
                "title": document and document.title,
                "publisher": document and document.publisher,
                "collections": document and len(document.collections),
                "edition": subscription.version and _time(subscription.version),
                "newest_edition": unrecorded or _time(subscription.newest.version),
                "news": subscription.news and subscription.news.counts_by_kind(),
                "withdrawn": subscription.withdrawn_names,
            }
        )
        return
    print_result(document.title if document else "(not fetched yet)")
    if document and document.publisher:
        print_result(
            f"  Published by {document.publisher} (anybody can write any name, so check the fingerprint)"
        )
    print_result(f"  Fingerprint {link.fingerprint}")
    if document and subscription.version is not None:
        count = len(document.collections)
        listed = f"{count:,} {'collection' if count == 1 else 'collections'}"
        print_result(f"  Edition of {describe_time(_time(subscription.version))}, listing {listed}")
    if subscription.news and (
        news := [f"{n:,} {what}" for what, n in subscription.news.counts_by_kind().items() if n]
    ):
        print_result(f"  Since the last edition that you browsed: {', '.join(news)}")
    if subscription.withdrawn_names:
        print_result(f"  Withdrawn or replaced: {', '.join(subscription.withdrawn_names)}")
    if unrecorded or not subscription.has_newest_edition:
        newest = describe_time(unrecorded or _time(subscription.newest.version))
        print_result(f"  There is a newer edition, of {newest}, that has not arrived")
    held, waived = subscription.version, subscription.waived_version
    if held and (cause := why_edition_may_not_be_served(subscription.newest, held, waived)):
        print_result(f"  For mirrors and gateways, {cause}")
    print_result(f"  {link}")


def _show(
    common: CommonOptions,
    subscription: "Subscription",
    places: Sequence[int],
    cite: bool = False,
    files_at: "Callable[[int], tuple[int, dict[str, DublinCore]]]" = lambda place: (0, {}),
) -> None:
    import msgspec

    from lanternfish.manifest.citation import Citation, ListedCollection

    _show_heading(common, subscription)
    news = subscription.change_status_by_index()
    for place in places:
        assert subscription.catalogue
        item = subscription.catalogue.collections[place]
        lasting = ListedCollection(subscription.uri.key, item.lasting_name, item.id or "")
        count, files = files_at(place)
        if common.json:
            head = {"event": "collection", "signer": subscription.uri.fingerprint, "news": news.get(place)}
            matching = [
                {
                    "path": path,
                    "about": about.specified_elements(),
                    "lasting_link": str(Citation(lasting, path)),
                }
                for path, about in files.items()
            ]
            print_json(
                head | msgspec.to_builtins(item) | {"lasting_link": str(lasting), "matching_files": matching}
            )
            continue
        print_result("")
        print_result(
            f"  {item.name} ({describe_size(item.files, item.bytes)})"
            + f", {news.get(place)}" * (place in news)
        )
        for name, value in item.to_dublin_core().specified_elements().items():
            text = "; ".join(value) if name == "subject" else " ".join(value.split())
            label = "Licence" if name == "rights" else name.capitalize()
            print_result(f"    {text}" if name == "description" else f"    {label}: {text}")
        if item.previews:
            print_result(f"    Previews ({format_size(item.previews.bytes)}): {item.previews.companion}")
        for path, about in files.items():
            print_result(f"    File: {path}  {about.caption}".rstrip())
        if count > len(files):
            print_result(f"    and {count - len(files):,} more files")
        print_result(f"    {lasting if cite else item.link}")
    if not common.json:
        print_result("")


def _time(version: int) -> int:
    from lanternfish.archive.pointer import unix_time_of_version

    return unix_time_of_version(version)


for command in *publishing.COMMANDS, mirrors, prune:
    catalogue.add_command(command)

COMMANDS = (catalogue,)
