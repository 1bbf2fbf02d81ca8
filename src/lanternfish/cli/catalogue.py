"""`catalogue`: publishing one, following one, and reading those that are followed."""

import os
from collections.abc import Sequence
from dataclasses import asdict
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING

import click

from lanternfish.cli.options import DURATION, SIZE, Common, Parsed, common, limits, link_text, rules
from lanternfish.cli.output import Narrator, describe_size, emit, emit_event, printable, remark, result
from lanternfish.cli.work import daemon_of, perform, perform_errand
from lanternfish.host import Event
from lanternfish.runtime import Refused

if TYPE_CHECKING:
    from lanternfish.archive.catalogue import Item
    from lanternfish.archive.pointer import CatalogueUri
    from lanternfish.client.client import Limits
    from lanternfish.library.subscriptions import Subscription, Subscriptions
    from lanternfish.store import Rules

NONE_FOLLOWED = "You follow no catalogue yet. Begin with `lanternfish catalogue subscribe LINK`."


def _parse_link(text: str) -> "CatalogueUri":
    from lanternfish.archive.pointer import CatalogueUri

    return CatalogueUri.parse(link_text(text))


CATALOGUE_LINK = Parsed("link", _parse_link)


@click.group()
def catalogue() -> None:
    """Publish, follow and search signed lists of collections."""


@catalogue.command()
@click.argument(
    "paths", metavar="PATH...", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path)
)
@click.option("--title", help="The catalogue's title. Needed the first time only.")
@click.option("--publisher", help="Who you say you are. Remembered, like the title.")
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@click.option(
    "--describe", type=(click.Path(), str), multiple=True, metavar="PATH TEXT", help="Remembered. Repeatable."
)
@rules
@common
@limits
def publish(
    common: Common,
    paths: tuple[Path, ...],
    title: str | None,
    publisher: str | None,
    public: bool,
    describe: tuple[tuple[str, str], ...],
    rules: "Rules",
    limits: "Limits",
) -> None:
    """Share each PATH, and list them all under this home's lasting link. Run it again to update the list."""
    from lanternfish.library.library import Library
    from lanternfish.library.requests import Publish, WithRules

    narrator = Narrator()

    def narrate(event: Event, now: float) -> None:
        if event["event"] == "published":
            remark(f"Published the edition of {_date(event['edition'])}, signed by {event['signer']}.")
            remark("This link stays the same from one edition to the next.")
            result(event["link"])
        elif event["event"] != "sharing":
            narrator(event, now)

    each = Library(common.home).resolve([*map(os.path.abspath, paths)], rules, Path.cwd())
    wanted = Publish(
        paths=list(each),
        title=title and printable(title),
        publisher=publisher and printable(publisher),
        descriptions={os.path.abspath(path): printable(text) for path, text in describe},
        choices={path: WithRules(**asdict(its_rules)) for path, its_rules in each.items()},
        public=public,
        exclude_as_is=True,
    )
    perform(common, "publish", [wanted], limits, emit_event if common.json else narrate)


@catalogue.command()
@click.argument("lasting", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@common
def rekey(common: Common, lasting: Path) -> None:
    """Replace the key that signs editions, and keep the link.

    FILE holds the catalogue's lasting key, and belongs on a disk that you can lock away. The first time,
    that key is moved there from the home.
    """
    from lanternfish.library.keys import replace_key

    with common.home.exclusive("catalogue"):
        link = replace_key(common.home, lasting, _subscriptions(common), datetime.now(UTC).timestamp())
    if common.json:
        emit({"event": "rekeyed", "link": str(link), "signer": link.fingerprint})
    else:
        remark(f"This home has a new key for {link.fingerprint}. Lock {lasting} away, with a copy elsewhere.")
        remark("Now publish again. Readers who have seen that edition accept none by an earlier key.")


@catalogue.command()
@click.argument("link", type=CATALOGUE_LINK)
@common
@limits
def subscribe(common: Common, link: "CatalogueUri", limits: "Limits") -> None:
    """Fetch a catalogue's newest edition, and remember the catalogue. Give - to read LINK from stdin."""
    refresh(common, [link], None, limits)


@catalogue.command()
@click.option("--patience", type=DURATION, default="1m", help="How long to wait for a catalogue.")
@common
@limits
def update(common: Common, patience: float, limits: "Limits") -> None:
    """Fetch the newest edition of each catalogue that you follow."""
    from lanternfish.archive.pointer import CatalogueUri
    from lanternfish.library.database import Database

    if not (links := Database(common.home).read().catalogues):
        raise Refused(NONE_FOLLOWED)
    refresh(common, [*map(CatalogueUri.parse, links)], patience, limits)


@catalogue.command("list")
@common
def list_(common: Common) -> None:
    """Show the catalogues that you follow, and who signed them."""
    for subscription in _chosen(common, None):
        _show_heading(common, subscription)


@catalogue.command()
@click.argument("which", required=False)
@common
def browse(common: Common, which: str | None) -> None:
    """List the collections in your catalogues. WHICH is a link, a signer, or part of a title."""
    for subscription in _chosen(common, which):
        _show(common, subscription, subscription.catalogue.collections if subscription.catalogue else ())


@catalogue.command()
@click.argument("words", nargs=-1, required=True)
@common
def search(common: Common, words: tuple[str, ...]) -> None:
    """Find collections by title, description and file name. The words never leave this machine."""
    from lanternfish.archive.search import Index

    found = [
        (known, [hit.item for hit in Index([known.catalogue]).search(" ".join(words))])
        for known in _chosen(common, None)
        if known.catalogue
    ]
    for subscription, items in found:
        if items:
            _show(common, subscription, items)
    if not common.json and not any(items for _, items in found):
        remark("No collection has all of those words.")


@catalogue.command()
@click.argument("which")
@common
def unsubscribe(common: Common, which: str) -> None:
    """Forget a catalogue, and which editions of it you have seen."""
    from lanternfish.library.library import Library
    from lanternfish.library.requests import Unsubscribe

    chosen = _chosen(common, which)
    if len(chosen) > 1:
        raise Refused(f"{len(chosen)} catalogues match {which!r}. Name one by its signer or its link.")
    request = Unsubscribe(str(chosen[0].uri))
    daemon.send(request) if (daemon := daemon_of(common)) else Library(common.home).follow(request)


@catalogue.command()
@click.argument("link", type=CATALOGUE_LINK)
@click.option(
    "--to",
    type=click.Path(file_okay=False, path_type=Path),
    default="mirror",
    show_default=True,
    help="The folder to fill.",
)
@click.option(
    "--disk", type=SIZE, help="Fill at most this, such as 500GB, with what is scarce or most wanted."
)
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@common
@limits
def mirror(
    common: Common, link: "CatalogueUri", to: Path, disk: int | None, public: bool, limits: "Limits"
) -> None:
    """Download and seed what a catalogue lists, and follow its new editions, until stopped."""
    from lanternfish.library.requests import Mirror

    narrator = Narrator()

    def narrate(event: Event, now: float) -> None:
        if event["event"] == "failed" and event["link"] != str(link):
            remark(f"{event['message']} (to be tried again)")
        elif event["event"] != "sharing":
            narrator(event, now)

    wanted = Mirror(str(link), os.path.abspath(to), public, disk)
    perform(common, "mirror", [wanted], limits, emit_event if common.json else narrate)


def refresh(common: Common, links: list["CatalogueUri"], patience: float | None, limits: "Limits") -> None:
    from lanternfish.library.requests import UpdateCatalogues

    narrate = emit_event if common.json else Narrator()
    outdated: list[Event] = []

    def show(event: Event, now: float) -> None:
        """How editions travel is of no interest."""
        if event["event"] == "outdated":
            outdated.append(event)
        elif event["event"] == "waiting" and "link" not in event:
            narrate(event, now)

    try:
        done = perform_errand(
            common, "catalogue", UpdateCatalogues([*map(str, links)], patience), limits, show
        )
    finally:
        for known in filter(None, map(_subscriptions(common).get, links)):
            _show_heading(common, known)
        for event in outdated:
            narrate(event, 0)
    if not done:
        raise Refused("Not brought up to date, since it was stopped.")


def _subscriptions(common: Common) -> "Subscriptions":
    from lanternfish.library.database import Database
    from lanternfish.library.subscriptions import Subscriptions

    return Subscriptions(Database(common.home))


def _chosen(common: Common, which: str | None) -> list["Subscription"]:
    if not (known := _subscriptions(common).all()):
        raise Refused(NONE_FOLLOWED)
    if which is None:
        return known
    # A publisher chooses its title, and could put another's link in it.
    named = [s for s in known if which.lower() in (str(s.uri), s.uri.fingerprint)]
    if chosen := named or [
        s for s in known if s.catalogue and which.casefold() in s.catalogue.title.casefold()
    ]:
        return chosen
    raise Refused(f"No catalogue of yours matches {which!r}. See them with `lanternfish catalogue list`.")


def _show_heading(common: Common, subscription: "Subscription") -> None:
    link, document = subscription.uri, subscription.catalogue
    if common.json:
        emit(
            {
                "event": "catalogue",
                "link": str(link),
                "signer": link.fingerprint,
                "title": document and document.title,
                "publisher": document and document.publisher,
                "collections": document and len(document.collections),
                "edition": subscription.version and _time(subscription.version),
                "newest_edition": _time(subscription.newest.version),
            }
        )
        return
    result(document.title if document else "(not fetched yet)")
    claim = f", who gives the name {document.publisher}" if document and document.publisher else ""
    result(f"  Signed by {link.fingerprint}{claim}")
    if document and subscription.version is not None:
        count = len(document.collections)
        listed = f"{count:,} {'collection' if count == 1 else 'collections'}"
        result(f"  Edition of {_date(_time(subscription.version))}, listing {listed}")
    if not subscription.up_to_date:
        newest = _date(_time(subscription.newest.version))
        result(f"  There is a newer edition, of {newest}, that has not arrived")
    result(f"  {link}")


def _show(common: Common, subscription: "Subscription", items: Sequence["Item"]) -> None:
    import msgspec

    _show_heading(common, subscription)
    for item in items:
        if common.json:
            emit({"event": "collection", "signer": subscription.uri.fingerprint} | msgspec.to_builtins(item))
            continue
        result("")
        result(f"  {item.name} ({describe_size(item.files, item.bytes)})")
        for line in filter(None, [item.description, item.link]):
            result(f"    {line}")
    if not common.json:
        result("")


def _time(version: int) -> int:
    from lanternfish.archive.pointer import time_of

    return time_of(version)


def _date(unix_time: int) -> str:
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


COMMANDS = (catalogue,)
