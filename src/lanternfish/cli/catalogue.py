"""`catalogue`: publishing one, following one, and reading those that are followed."""

import math
import os
from collections.abc import Sequence
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

from lanternfish import system
from lanternfish.cli.options import DURATION, Common, Parsed, common, limits, link_text
from lanternfish.cli.output import describe_size, emit, printable, remark, result
from lanternfish.cli.process import Process
from lanternfish.cli.work import Part, Work
from lanternfish.host import Event, ignore
from lanternfish.runtime import Refused

if TYPE_CHECKING:
    from lanternfish.archive.catalogue import Item
    from lanternfish.archive.pointer import CatalogueUri, Pointer
    from lanternfish.archive.subscriptions import Subscription, Subscriptions
    from lanternfish.client.client import Limits

WATCH_INTERVAL = 0.25
EXPLAIN_INTERVAL = 6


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
@common
@limits
def publish(
    common: Common,
    paths: tuple[Path, ...],
    title: str | None,
    publisher: str | None,
    public: bool,
    limits: "Limits",
) -> None:
    """Share each PATH, and list them all under this home's lasting link. Run it again to update the list."""
    from lanternfish.archive import bags, sharing
    from lanternfish.archive.catalogue import Catalogue, Item
    from lanternfish.archive.publisher import issue
    from lanternfish.archive.publisher_startup import PublisherStartup
    from lanternfish.client.catalogue_keys import signer_of
    from lanternfish.store import StoreError
    from lanternfish.swarm.upload import Seeding

    def begin(now: float) -> list[Part]:
        seedings = [
            work.user.share(shared_path, now, public=public)
            for shared_path in (edition, *shared_paths.values())
        ]
        older = filter(
            None, (work.user.share_quietly(one.shared_path, now, public=one.public) for one in earlier)
        )
        return [
            PublisherStartup(work.user, pointer, now, partial(findable, seedings), outranked),
            *seedings,
            *older,
        ]

    def outranked(newer: "Pointer", now: float) -> None:
        rivals.append(newer)
        work.finish(now)

    def findable(seedings: list[Seeding], now: float) -> None:
        if all(seeding.findable for seeding in seedings):
            process.host.report(
                "published", link=str(link), edition=_time(pointer.version), signer=link.fingerprint
            )
        elif not seedings[0].closed:
            process.host.timer(partial(findable, seedings), now + WATCH_INTERVAL)

    def narrate(event: Event, now: float) -> None:
        if event["event"] == "published":
            remark(f"Published the edition of {_date(pointer.version)}, signed by {link.fingerprint}.")
            remark("This link stays the same from one edition to the next. Press Ctrl-C to stop sharing.")
            result(str(link))
        elif event["event"] != "sharing":
            show(event, now)

    for path in paths:
        common.home.refuse_to_share(path)
    home, subscriptions = common.home, _subscriptions(common)
    rivals: list[Pointer] = []
    earlier: list[sharing.Given] = []
    with Process(common, "publish") as process, home.exclusive("catalogue"):
        signer = signer_of(home)
        link = signer.uri
        if (last := subscriptions.get(link)) and last.catalogue:
            title = title or last.catalogue.title
            publisher = last.catalogue.publisher if publisher is None else publisher
        if not title:
            raise Refused("A new catalogue needs a title. Give one with --title.")
        try:
            shared_paths, items = {}, {}
            for path in paths:
                if not common.json:
                    remark(f"Reading {path}")
                offering = sharing.offer(Path(os.path.abspath(path)), home.folder("hashes"), public)
                shared_path = offering.shared_path
                earlier += offering.earlier
                if offering.notice and not common.json:
                    remark(offering.notice)
                manifest, text = shared_path.manifest, bags.description(shared_path.path)
                shared_paths[manifest.uri] = shared_path
                items[manifest.uri] = Item(
                    manifest.name, str(manifest.uri), len(manifest.files), manifest.total_bytes, text
                )
            listed = tuple(sorted(items.values(), key=lambda item: (item.name, item.link)))
            now = process.driver.now()
            document = Catalogue(printable(title), printable(publisher or ""), listed)
            pointer, edition = issue(
                signer, document, subscriptions, home.folder("edition"), process.host.unix_time(now)
            )
        except StoreError as error:
            raise Refused(str(error)) from None
        if not common.json:
            show, process.show = process.show, narrate
        work = Work(common, process, limits)
        work.run(begin, lasting=True)
    for newer in rivals:
        subscriptions.see(newer)  # so that the next edition, or the next key, outranks it
        raise Refused(
            f"Readers are offered a newer edition, of {_date(newer.version)}, that this home did not know."
            " If you made it, publish again. If not, first run `lanternfish catalogue rekey`."
        )


@catalogue.command()
@click.argument("lasting", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@common
def rekey(common: Common, lasting: Path) -> None:
    """Replace the key that signs editions, and keep the link.

    FILE holds the catalogue's lasting key, and belongs on a disk that you can lock away. The first time,
    that key is moved there from the home.
    """
    from lanternfish.client.catalogue_keys import replace_key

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
    _refresh(common, [link], math.inf, limits)


@catalogue.command()
@click.option("--patience", type=DURATION, default="1m", help="How long to wait for a catalogue.")
@common
@limits
def update(common: Common, patience: float, limits: "Limits") -> None:
    """Fetch the newest edition of each catalogue that you follow."""
    _refresh(common, [subscription.uri for subscription in _chosen(common, None)], patience, limits)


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
    """Find collections by name and description. The words never leave this machine."""
    found = [(s, s.catalogue.search(" ".join(words))) for s in _chosen(common, None) if s.catalogue]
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
    chosen = _chosen(common, which)
    if len(chosen) > 1:
        raise Refused(f"{len(chosen)} catalogues match {which!r}. Name one by its signer or its link.")
    _subscriptions(common).drop(chosen[0].uri)


@catalogue.command()
@click.argument("link", type=CATALOGUE_LINK)
@click.option(
    "--to", type=click.Path(file_okay=False, path_type=Path), required=True, help="The folder to fill."
)
@common
@limits
def mirror(common: Common, link: "CatalogueUri", to: Path, limits: "Limits") -> None:
    """Download and seed all that a catalogue lists, and follow its new editions, until stopped."""
    from lanternfish.archive.mirror import CatalogueMirror
    from lanternfish.runtime.disks import missing_disk, remember_disk

    def narrate(event: Event, now: float) -> None:
        if event["event"] == "failed":
            remark(f"{event['message']} (to be tried again)")
        elif event["event"] != "sharing":
            show(event, now)

    with Process(common, "mirror") as process:
        if not missing_disk(common.home, to):  # or else it is waited for
            to.mkdir(parents=True, exist_ok=True)
            remember_disk(common.home, to)
        if not common.json:
            show, process.show = process.show, narrate
        work, subscriptions = Work(common, process, limits), _subscriptions(common)
        work.run(
            lambda now: [CatalogueMirror(work.user, link, subscriptions, to.absolute(), now)], lasting=True
        )


def _refresh(common: Common, links: list["CatalogueUri"], patience: float, limits: "Limits") -> None:
    import tempfile

    from lanternfish.archive.subscriber import Subscriber

    def begin(now: float) -> list[Subscriber]:
        subscribers.extend(Subscriber(work.user, link, subscriptions, Path(scratch), now) for link in links)
        process.host.timer(watch, now)
        process.host.timer(explain, now + EXPLAIN_INTERVAL)
        return subscribers

    def watch(now: float) -> None:
        if now > began + patience or all(subscriber.is_settled(now) for subscriber in subscribers):
            work.finish(now)
        else:
            process.host.timer(watch, now + WATCH_INTERVAL)

    def explain(now: float) -> None:
        for subscriber in subscribers:
            if not (subscriber.heard and subscriber.subscription and subscriber.subscription.up_to_date):
                wait = {"stage": "catalogue", "cause": subscriber.waiting, "retry_s": EXPLAIN_INTERVAL}
                show({"event": "waiting", **wait}, now)
        process.host.timer(explain, now + EXPLAIN_INTERVAL)

    with (
        Process(common, "catalogue") as process,
        tempfile.TemporaryDirectory(dir=common.home.folder("edition"), ignore_cleanup_errors=True) as scratch,
    ):
        show, process.show = process.show, ignore  # how editions travel is of no interest
        began, subscriptions = process.driver.now(), _subscriptions(common)
        subscribers: list[Subscriber] = []
        work = Work(common, process, limits)
        work.run(begin, lasting=False)
    troubles = []
    for subscriber in subscribers:
        known, heard = subscriber.subscription, subscriber.heard
        if known:
            _show_heading(common, known)
        if subscriber.refusal or not (heard and known and known.up_to_date):
            troubles.append(f"{subscriber.uri.fingerprint}: {subscriber.refusal or subscriber.waiting}")
        elif heard.version < known.newest.version:
            message = f"Only an older edition, of {_date(heard.version)}, was on offer. It was ignored."
            show({"event": "outdated", "link": str(known.uri), "message": message}, began)
    if troubles:
        raise Refused(f"Not brought up to date. {'; '.join(troubles)}. Try again later.")


def _subscriptions(common: Common) -> "Subscriptions":
    from lanternfish.archive.subscriptions import Subscriptions
    from lanternfish.runtime.disks import WaryDisk

    system.touch_private(
        common.home.folder() / "catalogues.db"
    )  # the home may be older than we are, and open
    return Subscriptions(common.home.folder(), WaryDisk(common.home))


def _chosen(common: Common, which: str | None) -> list["Subscription"]:
    subscriptions = _subscriptions(common)
    known = [subscription for link in subscriptions.links() if (subscription := subscriptions.get(link))]
    if not known:
        raise Refused("You follow no catalogue yet. Begin with `lanternfish catalogue subscribe LINK`.")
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
        result(f"  Edition of {_date(subscription.version)}, listing {len(document.collections):,}")
    if not subscription.up_to_date:
        result(f"  There is a newer edition, of {_date(subscription.newest.version)}, that has not arrived")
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


def _date(version: int) -> str:
    return datetime.fromtimestamp(_time(version), UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


COMMANDS = (catalogue,)
