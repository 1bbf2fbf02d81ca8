"""The `get`, `share`, `files` and `ping` commands."""

import contextlib
import os
from collections.abc import Iterator
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

from lanternfish.cli.options import LINK, SECONDS, Common, common, limits, rules
from lanternfish.cli.output import Narrator, emit, emit_event, remark, result
from lanternfish.cli.work import Show, daemon_of, perform, perform_errand, perform_here
from lanternfish.daemon.remote import Remote
from lanternfish.host import Event
from lanternfish.runtime import Refused
from lanternfish.runtime.control_socket import MAX_FIXED_CIRCUITS
from lanternfish.runtime.units import show_size

if TYPE_CHECKING:
    from lanternfish.client.client import Limits
    from lanternfish.manifest import ShareUri
    from lanternfish.store import SelectionRules


@click.command()
@click.argument("link", type=LINK)
@click.option(
    "--to",
    type=click.Path(file_okay=False),
    default=".",
    help="The folder in which to save the collection. By default, the current one.",
)
@click.option(
    "--only", metavar="PATTERN", multiple=True, help="A file, folder or wildcard to fetch. Repeatable."
)
@click.option(
    "--update", is_flag=True, help="Replace the earlier edition there, and fetch only what changed."
)
@click.option("--replace", metavar="NAME", help="Like --update, in a folder that holds several downloads.")
@click.option("--seed", is_flag=True, help="Serve it to others too, during and after, until stopped.")
@click.option(
    "--circuits", type=click.IntRange(1, MAX_FIXED_CIRCUITS), help="Fix how many circuits carry data."
)
@click.option("--detach", is_flag=True, help="Leave it to the daemon, and return at once.")
@common
@limits
def get(
    common: Common,
    link: "ShareUri",
    to: str,
    only: tuple[str, ...],
    update: bool,
    replace: str | None,
    seed: bool,
    circuits: int | None,
    detach: bool,
    limits: "Limits",
) -> None:
    """Download a collection, or resume doing so.

    Give - as the LINK to read it from stdin, where other users of this machine cannot see it.
    """
    from lanternfish.library.requests import Get

    replace = Path(replace).name if replace else _only_download_in(Path(to)) if update else None
    request = Get(str(link), os.path.abspath(to), only=[*only], seed=seed, circuits=circuits, replace=replace)
    if detach:
        added = (daemon_of(common) or Remote(common.home)).send(request)
        emit({"event": "added"} | added) if common.json else result(added["id"])
        return
    with _progress(common) as show:
        perform(common, "get", [request], limits, show)


@click.command()
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, type=click.Path(exists=True))
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@rules
@common
@limits
def share(
    common: Common,
    paths: tuple[str, ...],
    public: bool,
    rules: "SelectionRules",
    confirm: str | None,
    limits: "Limits",
) -> None:
    """Seed files or folders in place, and print their links.

    Each PATH is one collection. It is seeded until you stop this command, or else by the daemon.
    """
    from lanternfish.library.library import Library
    from lanternfish.library.requests import Share

    each = Library(common.home).resolve([*map(os.path.abspath, paths)], rules, Path.cwd())
    wanted = [
        Share(path, public, exclude_as_is=True, confirm=confirm, **asdict(its_rules))
        for path, its_rules in each.items()
    ]
    perform(common, "share", wanted, limits, emit_event if common.json else Narrator())


@click.command()
@click.argument("link", type=LINK)
@common
@limits
def files(common: Common, link: "ShareUri", limits: "Limits") -> None:
    """List a collection's files without fetching them."""
    from lanternfish.library.requests import ListFiles

    narrate = emit_event if common.json else Narrator()

    def show(event: Event, now: float) -> None:
        if event["event"] != "listed":
            narrate(event, now)
            return
        for index, (path, size) in enumerate(event["files"]):
            if common.json:
                emit({"event": "file", "index": index, "path": path, "size": size})
            else:
                result(f"{show_size(size):>9}  {path}")
        if not common.json:
            remark(f"{show_size(sum(size for _, size in event['files'])):>9}  in all, in {event['name']}")

    if not perform_errand(common, "files", ListFiles(str(link)), limits, show):
        raise Refused("Stopped before the list of files arrived.")


@click.command()
@click.argument("link", type=LINK)
@click.option("--interval", type=SECONDS, default="1", help="The time between probes.")
@common
def ping(common: Common, link: "ShareUri", interval: float) -> None:
    """Measure the round-trip time to a seeder."""
    from lanternfish.client.client import Limits
    from lanternfish.client.tasks import errands

    # Always ping from this process. In the daemon, the probes would queue behind its transfers, which would
    # distort the measurement.
    show = emit_event if common.json else Narrator()
    perform_here(common, "ping", Limits(), show, errand=partial(errands.ping, link, interval))


def _only_download_in(folder: Path) -> str | None:
    from lanternfish.store import LOCAL, StoreError
    from lanternfish.store.update import only_download_in

    try:
        return only_download_in(LOCAL.resolve(folder), LOCAL)
    except StoreError as error:
        raise Refused(str(error)) from None


@contextlib.contextmanager
def _progress(common: Common) -> Iterator[Show]:
    if common.json:
        yield emit_event
        return
    from lanternfish.cli.bar import Bar

    with contextlib.closing(Bar()) as bar:
        yield bar


COMMANDS = (get, share, files, ping)
