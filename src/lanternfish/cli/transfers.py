"""The `get`, `share`, `files` and `ping` commands."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from lanternfish.cli.consent import perform_with_consent
from lanternfish.cli.named_paths import WatchedPath, watched
from lanternfish.cli.options import (
    SECONDS_PARAM_TYPE,
    SHARE_LINK_PARAM_TYPE,
    CommonOptions,
    common,
    limits,
    moved,
    refuse_expanded_wildcards,
    rules,
)
from lanternfish.cli.output import EventPrinter, print_event_json, print_json, print_notice, print_result
from lanternfish.cli.process import error_for_early_stop
from lanternfish.cli.work import (
    EventHandler,
    connect_to_running_daemon,
    is_attended,
    perform_transfers,
    run_one_shot_request,
    session,
    show_events,
    withdrawing_first,
)
from lanternfish.daemon.remote import DaemonClient
from lanternfish.host import Event
from lanternfish.runtime import Refused
from lanternfish.runtime.control_socket import MAX_FIXED_CIRCUITS
from lanternfish.runtime.units import format_size

if TYPE_CHECKING:
    from lanternfish.client.limits import Limits
    from lanternfish.library.requests import Moves, RequestWithExclusionRules
    from lanternfish.manifest import ShareUri
    from lanternfish.manifest.citation import Citation


@click.command()
@click.argument("link", type=SHARE_LINK_PARAM_TYPE)
@click.option(
    "--to",
    type=WatchedPath(file_okay=False),
    default=".",
    help="The folder in which to save the collection. By default, the current one.",
)
@click.option(
    "--only", metavar="PATTERN", multiple=True, help="A file, folder or wildcard to fetch. Repeatable."
)
# `--update` fetches only what changed: 2.0 to 3.8 MB were downloaded when 1 MB of 2 GB had changed
# (journal/editions.md). It is off because it replaces the edition in the folder. Turn it on to bring a saved
# copy up to date.
@click.option(
    "--update", is_flag=True, help="Replace the earlier edition there, and fetch only what changed."
)
@click.option("--replace", metavar="NAME", help="Like --update, in a folder that holds several downloads.")
# `--seed` adds this machine's uplink to the swarm. The gain was not measured by itself. It is off because the
# machine then goes on uploading, and because one relay knows both addresses for 2-4% of the pairs in which
# the downloader seeds (journal/bugs/people_who_seed_and_download_share_relays.md). Turn it on to keep a
# collection available, if docs/threat-model.md says that you can afford to seed.
@click.option("--seed", is_flag=True, help="Serve it to others too, during and after, until stopped.")
# `--public` spares the relays two of a byte's five hops (journal/ordinary-days.md). It is off because it
# shows what this machine downloads. Turn it on at an institution whose holdings are no secret.
@click.option(
    "--public",
    is_flag=True,
    help="With --seed: spare the relays, but show that this address has the collection.",
)
# `--circuits` switches off the controller that adapts the number of circuits, which makes experiments
# repeatable. No gain in speed was measured. It is off because a fixed number lets one popular collection slow
# the readers of rare ones (measured in journal/connection-count.md; journal/multipath.md has the present
# controller). Turn it on only for measurements.
@click.option(
    "--circuits", type=click.IntRange(1, MAX_FIXED_CIRCUITS), help="Fix how many circuits carry data."
)
# `--background` leaves full relays to the people who are waiting. It is off because whoever types a command
# usually is one. Turn it on in scripts and for the night.
@click.option("--background", is_flag=True, help="Nobody is waiting: give way while the network is full.")
@click.option("--detach", is_flag=True, help="Leave it to the daemon, and return at once.")
@common
@limits
def get(
    common: CommonOptions,
    link: "Citation",
    to: str,
    only: tuple[str, ...],
    update: bool,
    replace: str | None,
    seed: bool,
    public: bool,
    circuits: int | None,
    background: bool,
    detach: bool,
    limits: "Limits",
) -> None:
    """Download a collection, or resume doing so.

    Give - as the LINK to read it from stdin, where other users of this machine cannot see it.
    """
    from lanternfish.library.requests import DownloadRequest
    from lanternfish.manifest.citation import Citation

    replace = Path(replace).name if replace else None
    if only and link.path:
        raise click.UsageError("This link names a file or folder already, so it takes no --only.")
    request = DownloadRequest(
        str(Citation(*_resolve(common, link, limits))),
        os.path.abspath(to),
        only=[*only],
        seed=seed,
        public=public,
        circuits=circuits,
        replace=replace,
        update=update,
        background=background,
    )
    if detach:
        added = (connect_to_running_daemon(common) or DaemonClient(common.home)).send_request(request)
        print_json({"event": "added"} | added) if common.json else print_result(added["id"])
        return
    with _progress(common) as show:
        perform_transfers(common, "get", [request], limits, show)


def _resolve(common: CommonOptions, cited: "Citation", limits: "Limits") -> "tuple[ShareUri, str | None]":
    """Returns the edition and the path for which a link stands, and says if it has been replaced."""
    from lanternfish.library.database import Database
    from lanternfish.library.requests import LookUpCollection
    from lanternfish.library.subscriptions import SubscriptionTable, describe_replacement
    from lanternfish.manifest import ShareUri

    print_event, found = print_event_json if common.json else EventPrinter(), list[Event]()
    if isinstance(uri := cited.collection, ShareUri):
        with contextlib.suppress(OSError, Refused):  # The request itself reports what is wrong with the home.
            for newer in SubscriptionTable(Database(common.home)).find_newer_editions([str(uri)]).values():
                message = describe_replacement(newer.link)
                print_event(
                    {"event": "replaced", "link": str(uri), "newer_link": newer.link, "message": message}, 0
                )
        return uri, cited.path

    def show(event: Event, now: float) -> None:
        print_event(event, now)
        if event["event"] == "resolved":
            found.append(event)
            if event.get("notice"):
                print_notice(event["notice"])

    request = LookUpCollection(cited.unclear_text or str(cited))
    if not run_one_shot_request(common, "catalogue", request, limits, show):
        raise Refused("Stopped before the catalogue arrived. Run the same command again.")
    return ShareUri.parse(found[-1]["link"]), found[-1].get("path")


@click.command()
# Click is not asked to check these paths, because a missing or hung disk must not hold up an exclusion.
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, type=watched)
# `--public` shortens the path: relays send 3.7 bytes for each byte served, instead of 6.3
# (journal/cheaper-bytes.md). It is off because it gives up the seeder's anonymity. Turn it on for an archive
# whose address need not be secret.
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@moved
@rules
@common
@limits
def share(
    common: CommonOptions,
    paths: tuple[str, ...],
    public: bool,
    moved: "Moves",
    rules: "RequestWithExclusionRules",
    confirm: str | None,
    add: tuple[str, ...],
    all_new_files: bool,
    limits: "Limits",
) -> None:
    """Seed files or folders in place, and print their links.

    Each PATH is one collection. It is seeded until you stop this command, or else by the daemon.
    """
    from lanternfish.archive.downloads import moved_download_entered_as, record_folder_of
    from lanternfish.library.library import Library
    from lanternfish.library.requests import ShareRequest
    from lanternfish.library.stated_rules import bind_rules

    library, places = Library(common.home), [*map(os.path.abspath, paths)]
    typed = [ShareRequest(place, moved=moved, hidden=rules.hidden, exclude=rules.exclude) for place in places]
    with withdrawing_first(common, library, typed, paths) as code:
        refuse_expanded_wildcards(paths)
        each = bind_rules(library.database, rules, places, cwd=Path.cwd())
    for download in filter(None, map(moved_download_entered_as, paths)):
        library.known_files.note_download(str(download.manifest.uri), record_folder_of(download))
    wanted = [
        ShareRequest(
            path,
            public,
            exclude_as_is=True,
            confirm=confirm or code,
            all_new_files=all_new_files,
            unattended=not is_attended(common),
            add=tuple(map(os.path.abspath, add)),
        ).with_rules(its_rules)
        for path, its_rules in each.items()
    ]
    perform_with_consent(common, "share", wanted, limits, print_event_json if common.json else EventPrinter())


@click.command()
@click.argument("link", type=SHARE_LINK_PARAM_TYPE)
@common
@limits
def files(common: CommonOptions, link: "Citation", limits: "Limits") -> None:
    """List a collection's files without fetching them."""
    from lanternfish.archive.dublin_core import DublinCore
    from lanternfish.library.database import Database
    from lanternfish.library.requests import ListFiles
    from lanternfish.library.subscriptions import SubscriptionTable
    from lanternfish.manifest.names import is_within, shown

    print_event, absent = print_event_json if common.json else EventPrinter(), list[str]()
    uri, within = _resolve(common, link, limits)

    def show(event: Event, now: float) -> None:
        if event["event"] != "listed":
            print_event(event, now)
            return
        listed = [
            (index, *one)
            for index, one in enumerate(event["files"])
            if not within or is_within(one[0], within)
        ]
        if not listed:
            absent.append(f"{event['name']} has no file or folder {shown(within)}.")
            return
        described = {}
        with contextlib.suppress(OSError, Refused):  # Listing a collection needs nothing from the home.
            if (database := Database(common.home)).path.exists():
                described = SubscriptionTable(database).describe_files(str(uri))
        for index, path, size in listed:
            about = described.get(str(path)) or DublinCore()
            if common.json:
                extra = {"about": about.specified_elements()} if path in described else {}
                print_json({"event": "file", "index": index, "path": path, "size": size} | extra)
            else:
                print_result(f"{format_size(size):>9}  {path}" + (about.caption and f"  {about.caption}"))
        if not common.json:
            print_notice(f"{format_size(sum(size for *_, size in listed)):>9}  in all, in {event['name']}")

    if not run_one_shot_request(common, "files", ListFiles(str(uri)), limits, show):
        raise error_for_early_stop("Stopped before the list of files arrived. Run the same command again.")
    if absent:
        raise Refused(absent[0])


@click.command()
@click.argument("link", type=SHARE_LINK_PARAM_TYPE)
@click.option("--interval", type=SECONDS_PARAM_TYPE, default="1", help="The time between probes.")
@common
def ping(common: CommonOptions, link: "Citation", interval: float) -> None:
    """Measure the round-trip time to a seeder."""
    from lanternfish.client.limits import Limits
    from lanternfish.daemon.commands import Ping

    print_event, has_answered = print_event_json if common.json else EventPrinter(), False

    def show(event: Event, now: float) -> None:
        nonlocal has_answered
        has_answered |= event["event"] == "pong"
        print_event(event, now)

    uri, _ = _resolve(common, link, Limits())
    with session(common, "ping") as node:
        show_events(node.run_one_shot(Ping(str(uri), interval)), show)
    if not has_answered:
        raise error_for_early_stop("Stopped before any seeder answered.")


@contextlib.contextmanager
def _progress(common: CommonOptions) -> Iterator[EventHandler]:
    if common.json:
        yield print_event_json
        return
    from lanternfish.cli.bar import ProgressBar

    with contextlib.closing(ProgressBar()) as bar:
        yield bar


COMMANDS = (get, share, files, ping)
