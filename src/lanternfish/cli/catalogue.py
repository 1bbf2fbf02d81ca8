"""The `catalogue` commands, which publish, subscribe to, browse, search and mirror catalogues."""

import os
import re
import time
from collections.abc import Sequence
from dataclasses import asdict
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO

import click

from lanternfish.cli.options import (
    DURATION_PARAM_TYPE,
    SIZE_PARAM_TYPE,
    CommonOptions,
    ParsedParamType,
    common,
    limits,
    read_link_argument,
    refuse_expanded_wildcards,
    rules,
)
from lanternfish.cli.output import (
    EventPrinter,
    describe_size,
    print_event_json,
    print_json,
    print_notice,
    print_result,
    replace_control_characters,
)
from lanternfish.cli.process import error_for_early_stop
from lanternfish.cli.work import (
    connect_to_running_daemon,
    is_attended,
    perform_transfers,
    run_one_shot_request,
    withdrawing_first,
)
from lanternfish.host import Event
from lanternfish.runtime import Refused

if TYPE_CHECKING:
    from lanternfish.archive.pointer import CatalogueUri
    from lanternfish.client.client import Limits
    from lanternfish.library.library import Library
    from lanternfish.library.requests import CollectionDescription, PublishCatalogueRequest
    from lanternfish.library.subscriptions import Subscription, SubscriptionTable
    from lanternfish.store import FileSelectionRules

NO_SUBSCRIPTIONS_MESSAGE = "You follow no catalogue yet. Begin with `lanternfish catalogue subscribe LINK`."


def _parse_link(text: str) -> "CatalogueUri":
    from lanternfish.archive.pointer import CatalogueUri

    return CatalogueUri.find(read_link_argument(text))


CATALOGUE_LINK_PARAM_TYPE = ParsedParamType("link", _parse_link)


@click.group()
def catalogue() -> None:
    """Publish, follow and search signed lists of collections."""


@catalogue.command()
# Click is not asked to check these paths, because a missing or hung disk must not hold up an exclusion.
@click.argument("paths", metavar="[PATH]...", nargs=-1)
@click.option(
    "--subfolders", metavar="FOLDER", multiple=True, help="List each subfolder of FOLDER. Repeatable."
)
# `--keep` saves naming every earlier collection again. That is a convenience, and was not measured. It is off
# so that an edition lists only what the command names. Turn it on to add collections to an existing edition
# (journal/bugs/keep_drops_every_collection.md).
@click.option("--keep", is_flag=True, help="Also list every collection of the last edition.")
@click.option("--without", metavar="PATH", multiple=True, help="Do not list this collection. Repeatable.")
@click.option("--title", help="The catalogue's title. Needed the first time only.")
@click.option("--publisher", help="The publisher's name to show to readers. Remembered.")
# `--public` shortens the path: relays send 3.7 bytes for each byte served, instead of 6.3
# (journal/cheaper-bytes.md). It is off because it gives up the publisher's anonymity. Turn it on for an
# archive whose address need not be secret.
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@click.option(
    "--describe",
    type=(click.Path(), str),
    multiple=True,
    metavar="PATH TEXT",
    help="A collection's description. Remembered. Repeatable.",
)
@click.option(
    "--set",
    "elements",
    type=(click.Path(), str, str),
    multiple=True,
    metavar="PATH FIELD TEXT",
    help="A title, creator, date, rights, language, subject, cover or other field. Remembered. Repeatable.",
)
@click.option(
    "--csv", type=click.File("rb"), help="Descriptions, with a row for each collection. Remembered."
)
@click.option(
    "--allow-edition",
    metavar="LINK",
    multiple=True,
    help="Let mirrors keep serving this older link. Remembered.",
)
@click.option("--end-edition", metavar="LINK", multiple=True, help="Undo an --allow-edition.")
# `--preview` shows a mistake before it goes out. How many it catches was not measured. It is off because
# nothing is published with it. Turn it on to check an edition first. The journal has no entry on this flag;
# journal/asking-first.md says how a preview is made.
@click.option("--preview", is_flag=True, help="Only show how this edition would differ from the last.")
# `--yes` lets a script that runs at a terminal withdraw collections. It is off because a forgotten `--keep`
# would withdraw a whole archive (journal/unchanged-paths.md).
@click.option("--yes", is_flag=True, help="Do not ask before withdrawing collections that are not named.")
@rules
@common
@limits
def publish(
    common: CommonOptions,
    paths: tuple[str, ...],
    subfolders: tuple[str, ...],
    keep: bool,
    without: tuple[str, ...],
    title: str | None,
    publisher: str | None,
    public: bool,
    describe: tuple[tuple[str, str], ...],
    elements: tuple[tuple[str, str, str], ...],
    csv: BinaryIO | None,
    allow_edition: tuple[str, ...],
    end_edition: tuple[str, ...],
    preview: bool,
    yes: bool,
    rules: "FileSelectionRules",
    confirm: str | None,
    all_new_files: bool,
    limits: "Limits",
) -> None:
    """Share each PATH, and list them all in your catalogue. Run it again to publish a new edition."""
    from msgspec.structs import replace

    from lanternfish.library.descriptions import expand_publish_request, skipped_subfolders
    from lanternfish.library.keys import describe_catalogue_key
    from lanternfish.library.library import Library
    from lanternfish.library.requests import PublishCatalogueRequest, RequestWithExclusionRules
    from lanternfish.library.spreadsheets import decode_spreadsheet
    from lanternfish.library.validation import errors_as_refusals
    from lanternfish.store import KEEP_STORED_RULES

    if not (paths or subfolders or keep):
        raise click.UsageError("Say what to list: give a PATH, --subfolders FOLDER or --keep.")
    printer, library = EventPrinter(), Library(common.home)

    def print_event(event: Event, now: float) -> None:
        if event["event"] == "published":
            print_notice(
                f"Published the edition of {_date(event['edition'])}, with the fingerprint {event['signer']}."
            )
            print_notice("This link stays the same from one edition to the next.")
            if (key := describe_catalogue_key(library)) and key["needs_backup"]:
                print_notice(
                    "Give out that fingerprint with the link, so that readers can tell that it is yours."
                )
                print_notice(
                    "Without the catalogue's secret key you could never update it. To copy the key,"
                    " run: lanternfish catalogue backup FOLDER"
                )
            print_result(event["link"])
        elif event["event"] != "sharing":
            printer(event, now)

    typed = PublishCatalogueRequest(
        paths=[*map(os.path.abspath, paths)],
        title=title and _signable(title),
        publisher=publisher and _signable(publisher),
        descriptions=_descriptions([*((path, "description", text) for path, text in describe), *elements]),
        public=public,
        confirm=confirm,
        all_new_files=all_new_files,
        allow_editions=[*allow_edition],
        end_editions=[*end_edition],
        unattended=not is_attended(common),
        keep=keep,
        subfolders=[*map(os.path.abspath, subfolders)],
        without=[*map(os.path.abspath, without)],
    )
    excluding = [] if preview else [replace(typed, exclude=rules.exclude)]
    with withdrawing_first(library, excluding, (*paths, *subfolders)) as code, errors_as_refusals():
        if csv:  # Only now, since an exclusion must take effect even if the file is refused.
            typed = replace(typed, csv=decode_spreadsheet(csv.read(), csv.name))
        wanted = expand_publish_request(typed, library.snapshot_with_daemon_transfers())
        refuse_expanded_wildcards(paths, wanted.paths)
        each = library.resolve_exclusion_patterns(wanted.paths, rules, Path.cwd())
        if skipped := skipped_subfolders(typed.subfolders, wanted.paths):
            print_notice(f"Left out as hidden or system folders: {', '.join(skipped)}. Name one to list it.")
    choices = {
        path: RequestWithExclusionRules(**asdict(its_rules))
        for path, its_rules in each.items()
        if its_rules != KEEP_STORED_RULES
    }
    wanted = replace(wanted, choices=choices, exclude_as_is=True, confirm=confirm or code)
    if preview:
        from lanternfish.daemon.edition_preview import preview_edition

        (print_json if common.json else _show_changes)(
            preview_edition(library, wanted) | {"skipped": skipped}
        )
    else:
        if is_attended(common) and not yes:
            _ask_before_withdrawing(library, wanted)
        perform_transfers(
            common, "publish", [wanted], limits, print_event_json if common.json else print_event
        )


def _ask_before_withdrawing(library: "Library", request: "PublishCatalogueRequest") -> None:
    """Asks about the last edition's collections that a request neither lists nor leaves out by name."""
    from lanternfish.library.descriptions import paths_dropped_by
    from lanternfish.store.selection import join_truncated

    if not (
        dropped := paths_dropped_by(library.database.read_snapshot(), [*request.paths, *request.left_out])
    ):
        return
    print_notice(f"This would withdraw {len(dropped):,} of your collections: {join_truncated(dropped, 20)}.")
    if not click.confirm("Withdraw them?", err=True):
        raise Refused("Nothing was published. To list them too, add --keep.")


def _signable(text: str) -> str:
    """Replaces control characters, but keeps the soft hyphens and direction marks that pasted text has."""
    return re.sub("[^\u00ad\u200e\u200f]+", lambda run: replace_control_characters(run[0]), text)


def _descriptions(elements: Sequence[tuple[str, str, str]]) -> "dict[str, str | CollectionDescription]":
    from lanternfish.library.requests import CollectionDescription

    stated: dict[str, dict[str, Any]] = {}
    for path, name, text in elements:
        if name not in CollectionDescription.__struct_fields__:
            known = ", ".join(CollectionDescription.__struct_fields__)
            raise click.BadParameter(
                f"there is no field {name!r}. The fields are {known}", param_hint="'--set'"
            )
        fields = stated.setdefault(os.path.abspath(path), {})
        if name == "subject":
            fields[name] = (
                *fields.get(name, ()),
                *filter(None, map(str.strip, _signable(text).split(";"))),
            )
        else:
            fields[name] = re.sub(r"[^\r\n\t]+", lambda run: _signable(run[0]), text)
    return {path: CollectionDescription(**fields) for path, fields in stated.items()}


def _show_changes(preview: dict[str, Any]) -> None:
    for one in (one for one in preview["collections"] if one["status"] != "unchanged"):
        details = [f"{one[what]:,} {what}" for what in ("added", "edited", "deleted", "damaged") if one[what]]
        if one["status"] == "new":
            details = [describe_size(one["files"], one["bytes"])]
        details += ["new description"] * one["described"]
        print_result(f"{one['status']:9}{one['name']}" + f" ({', '.join(details)})" * bool(details))
        if one["trouble"]:
            print_result(f"{'':9}{one['trouble']}")
    if question := preview["damage_question"]:
        print_result(f"{question['text']} If you made these changes, add --confirm {question['code']}")
    if question := preview["question"]:
        print_result(f"{question['text']} To give them all out, add --confirm {question['code']}")
    counts = ", ".join(f"{count:,} {status}" for status, count in preview["counts"].items())
    print_notice(f"Collections: {counts}. Nothing has been published yet.")


@catalogue.command()
@common
def export(common: CommonOptions) -> None:
    """Print your catalogue as CSV: its descriptions and links, and how much of each has been served."""
    from lanternfish.library.database import Database
    from lanternfish.library.spreadsheets import export_descriptions
    from lanternfish.library.usage import SAVED_USAGE_KEY, UsageTotals

    usage = UsageTotals(common.home.open_saved_state("user").read_value(SAVED_USAGE_KEY))
    text = export_descriptions(Database(common.home), usage)
    print_json({"csv": text}) if common.json else click.echo(text.encode(), nl=False)


@catalogue.command()
@click.argument("folder", type=click.Path(exists=True, file_okay=False))
@common
def backup(common: CommonOptions, folder: str) -> None:
    """Copy the catalogue's secret key into FOLDER, ideally on a disk that you can lock away."""
    from lanternfish.library.keys import back_up_master_key
    from lanternfish.library.library import Library
    from lanternfish.library.requests import BackUpCatalogueKey

    key = back_up_master_key(Library(common.home), BackUpCatalogueKey(os.path.abspath(folder)))
    assert key
    if common.json:
        print_json(key)
    else:
        print_result(f"The key of {key['fingerprint']} has been copied to {key['backup']}. Keep it secret.")


@catalogue.command()
@click.argument("lasting", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@common
def rekey(common: CommonOptions, lasting: Path) -> None:
    """Replace the key that signs editions, and keep the catalogue's link.

    FILE holds the catalogue's master key, and belongs on a disk that you can lock away. The first time, the
    master key is moved there from the home. The command takes up to a minute.
    """
    from lanternfish.library.keys import rotate_working_key

    # Keys are ranked by the minute in which they were made, and another computer may have made one in this.
    next_minute = (time.time() // 60 + 1) * 60

    def wait() -> None:
        seconds = min(60, max(0, next_minute - time.time()))
        if not common.json:
            print_notice(f"Waiting {seconds:.0f} s, so that the new key outranks any made in this minute.")
        time.sleep(seconds)

    with common.home.lock_role("catalogue"):
        link = rotate_working_key(common.home, lasting, _subscriptions(common), next_minute, wait)
    if common.json:
        print_json({"event": "rekeyed", "link": str(link), "signer": link.fingerprint})
    else:
        print_notice(
            f"This home has a new key for {link.fingerprint}. Lock {lasting} away, with a copy elsewhere."
        )
        print_notice(
            "Now publish again. Readers who have seen the new edition will reject editions signed by an"
            " earlier key."
        )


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
# `--news` shortens the listing to what has changed. That is a convenience, and was not measured. It is off
# because it hides the other collections. Turn it on after a new edition. The journal has no entry on this
# flag; journal/first-start.md says what counts as new.
@click.option(
    "--news", is_flag=True, help="Only what is new or changed since the edition that you had before."
)
# `--cite` is off because only a link to exact bytes needs no catalogue, and proves what it leads to. Turn it
# on for links that are to be printed or bookmarked (journal/lasting-links.md).
@click.option("--cite", is_flag=True, help="Show lasting links, which follow each collection's corrections.")
@common
def browse(common: CommonOptions, which: str | None, news: bool, cite: bool) -> None:
    """List the collections in your catalogues. WHICH is a link, a fingerprint, or part of a title."""
    for known in _chosen(common, which):
        every = range(len(known.catalogue.collections) if known.catalogue else 0)
        _show(common, known, sorted(known.change_status_by_index()) if news else every, cite)


@catalogue.command()
@click.argument("words", nargs=-1)
@click.option("--creator", help="Only collections by this creator.")
@click.option("--subject", help="Only those with this subject.")
@click.option("--language", help="Only those in this language.")
@click.option("--rights", help="Only those with this licence.")
@click.option("--decade", help="Only those of a decade, such as 1970s.")
@common
def search(common: CommonOptions, words: tuple[str, ...], **options: str | None) -> None:
    """Find collections by title, description and file name. The words never leave this machine."""
    from lanternfish.archive.search import SearchIndex

    filters = {name: value for name, value in options.items() if value}
    if not (words or filters):
        raise click.UsageError("Give some words to look for, or a filter such as --subject.")
    found = [
        (known, [hit.place for hit in SearchIndex([known.catalogue]).search(" ".join(words), filters)])
        for known in _chosen(common, None)
        if known.catalogue
    ]
    for subscription, places in found:
        if places:
            _show(common, subscription, places)
    if not common.json and not any(places for _, places in found):
        print_notice(f"No collection has all of those {'values' if filters else 'words'}.")


@catalogue.command()
@click.argument("which")
@common
def unsubscribe(common: CommonOptions, which: str) -> None:
    """Forget a catalogue, and which editions of it you have seen."""
    from lanternfish.library.library import Library
    from lanternfish.library.requests import UnsubscribeFromCatalogue

    unfound = [uri for uri in _never_found(common) if which.lower() in (str(uri), uri.fingerprint)]
    chosen = unfound or [one.uri for one in _chosen(common, which)]
    if len(chosen) > 1:
        raise Refused(f"{len(chosen)} catalogues match {which!r}. Name one by its fingerprint or its link.")
    request = UnsubscribeFromCatalogue(str(chosen[0]))
    daemon.send_request(request) if (daemon := connect_to_running_daemon(common)) else Library(
        common.home
    ).change_subscription(request)


@catalogue.command()
@click.argument("link", type=CATALOGUE_LINK_PARAM_TYPE)
@click.option(
    "--to",
    type=click.Path(file_okay=False, path_type=Path),
    default="mirror",
    show_default=True,
    help="The folder to fill.",
)
@click.option(
    "--disk",
    type=SIZE_PARAM_TYPE,
    help="The most space to use, such as 500GB. Scarce and popular collections come first.",
)
# `--public` lets a mirror take load off the relays. In a model, public mirrors of the most wanted collections
# gave the network 1.2 to 1.3 times its capacity (journal/cheaper-bytes.md). It is off because it gives up the
# mirror's anonymity. Turn it on for a mirror whose address need not be secret.
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@common
@limits
def mirror(
    common: CommonOptions, link: "CatalogueUri", to: Path, disk: int | None, public: bool, limits: "Limits"
) -> None:
    """Download and seed what a catalogue lists, and follow its new editions, until stopped."""
    from lanternfish.library.requests import MirrorCatalogueRequest

    printer = EventPrinter()

    def print_event(event: Event, now: float) -> None:
        if event["event"] == "failed" and event["link"] != str(link):
            print_notice(f"{event['message']} (to be tried again)")
        elif event["event"] != "sharing":
            printer(event, now)

    wanted = MirrorCatalogueRequest(str(link), os.path.abspath(to), public, disk)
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
        """Reports outdated catalogues and network delays, and hides the editions' download events."""
        if event["event"] == "outdated":
            outdated.append(event)
        elif event["event"] == "waiting" and "link" not in event:
            print_event(event, now)

    request = UpdateCatalogues([*map(str, links)], patience, only_followed)
    try:
        done = run_one_shot_request(common, "catalogue", request, limits, show)
    finally:
        for known in filter(None, map(_subscriptions(common).get, links)):
            _show_heading(common, known)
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


def _show_heading(common: CommonOptions, subscription: "Subscription") -> None:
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
                "newest_edition": _time(subscription.newest.version),
                "news": subscription.news and subscription.news.counts_by_kind(),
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
        print_result(f"  Edition of {_date(_time(subscription.version))}, listing {listed}")
    if subscription.news and (
        news := [f"{n:,} {what}" for what, n in subscription.news.counts_by_kind().items() if n]
    ):
        print_result(f"  Since the edition that you had before: {', '.join(news)}")
    if not subscription.has_newest_edition:
        newest = _date(_time(subscription.newest.version))
        print_result(f"  There is a newer edition, of {newest}, that has not arrived")
    print_result(f"  {link}")


def _show(
    common: CommonOptions, subscription: "Subscription", places: Sequence[int], cite: bool = False
) -> None:
    import msgspec

    from lanternfish.manifest.citation import ListedCollection

    _show_heading(common, subscription)
    news = subscription.change_status_by_index()
    for place in places:
        assert subscription.catalogue
        item = subscription.catalogue.collections[place]
        lasting = str(ListedCollection(subscription.uri.key, item.name))
        if common.json:
            head = {"event": "collection", "signer": subscription.uri.fingerprint, "news": news.get(place)}
            print_json(head | msgspec.to_builtins(item) | {"lasting_link": lasting})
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
        print_result(f"    {lasting if cite else item.link}")
    if not common.json:
        print_result("")


def _time(version: int) -> int:
    from lanternfish.archive.pointer import unix_time_of_version

    return unix_time_of_version(version)


def _date(unix_time: int) -> str:
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


COMMANDS = (catalogue,)
