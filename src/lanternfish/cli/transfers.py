"""`get`, `share`, `files` and `ping`. The first two hand their work to the daemon, if one is running."""

import contextlib
import os
from collections.abc import Callable, Iterator
from time import monotonic
from typing import TYPE_CHECKING

import click

from lanternfish.cli.options import LINK, SECONDS, Common, common, limits
from lanternfish.cli.output import Narrator, emit, emit_event, remark, result
from lanternfish.cli.process import Process
from lanternfish.cli.remote import Remote
from lanternfish.host import Event
from lanternfish.runtime import Refused
from lanternfish.runtime.control_socket import MAX_FIXED_CIRCUITS
from lanternfish.runtime.units import show_size

if TYPE_CHECKING:
    from lanternfish.client.client import Limits
    from lanternfish.client.transfers import ResumeData, Transfer
    from lanternfish.manifest import ShareUri

Show = Callable[[Event, float], object]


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
    seed: bool,
    circuits: int | None,
    detach: bool,
    limits: "Limits",
) -> None:
    """Download a collection, or resume doing so.

    Give - as the LINK to read it from stdin, where other users of this machine cannot see it.
    """
    from lanternfish.client.transfers import ResumeData

    daemon, to = Remote(common), os.path.abspath(to)
    if daemon.takes_over() or detach:
        added = daemon.call("get", link=str(link), to=to, only=only, seed=seed, circuits=circuits)
        if detach:
            emit({"event": "added"} | added) if common.json else result(added["id"])
            return
        if not common.json:
            remark(f"The daemon has this download, as {added['id']}. It carries on if you press Ctrl-C.")
        with _progress(common) as show:
            for event in daemon.follow(added["id"]):
                show(event, monotonic())
        return
    resume_data = ResumeData(
        "get", to, str(link), seed=seed, circuits=circuits, files=[] if only else None, only=[*only]
    )
    with _progress(common) as show:
        _alone(common, "get", [resume_data], limits, show, until=None if seed else "saved")
    if not resume_data.saved:
        raise Refused("Stopped before the end. Run the same command again to resume.")


@click.command()
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, type=click.Path(exists=True))
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@common
@limits
def share(common: Common, paths: tuple[str, ...], public: bool, limits: "Limits") -> None:
    """Seed files or folders in place, and print their links.

    Each PATH is one collection. It is seeded until you stop this command, or else by the daemon.
    """
    from lanternfish.client.transfers import ResumeData

    daemon, show = Remote(common), emit_event if common.json else Narrator()
    wanted = [ResumeData("share", os.path.abspath(path), public=public) for path in paths]
    if not daemon.takes_over():
        _alone(common, "share", wanted, limits, show)
        return
    for added in [daemon.call("share", path=resume_data.path, public=public) for resume_data in wanted]:
        for event in daemon.follow(added["id"]):
            show(event, monotonic())
    if not common.json:
        remark("The daemon goes on seeding, until you say `lanternfish remove`.")


@click.command()
@click.argument("link", type=LINK)
@common
@limits
def files(common: Common, link: "ShareUri", limits: "Limits") -> None:
    """List a collection's files without fetching them."""
    from lanternfish.client.transfers import ResumeData

    resume_data = ResumeData("get", str(common.home.path), str(link), files=[])
    limits = Remote(common).completes(limits)
    [transfer] = _alone(
        common, "files", [resume_data], limits, emit_event if common.json else Narrator(), "manifest"
    )
    if transfer.manifest is None:
        raise Refused("Stopped before the list of files arrived.")
    for index, (path, size, _) in enumerate(transfer.manifest.files):
        if common.json:
            emit({"event": "file", "index": index, "path": "/".join(path), "size": size})
        else:
            result(f"{show_size(size):>9}  {'/'.join(path)}")
    if not common.json:
        remark(f"{show_size(transfer.manifest.total_bytes):>9}  in all, in {transfer.manifest.name}")


@click.command()
@click.argument("link", type=LINK)
@click.option("--interval", type=SECONDS, default="1", help="The time between probes.")
@common
def ping(common: Common, link: "ShareUri", interval: float) -> None:
    """Time single cells to a seeder and back."""
    from lanternfish.node.user import UserNode

    with Process(common, "ping") as process:
        now = process.driver.now()
        user = UserNode(process.host, process.network, now)
        user.ping(link, interval, now)
        process.run(user)


def _alone(
    common: Common,
    command: str,
    wanted: "list[ResumeData]",
    limits: "Limits",
    show: Show,
    until: str | None = None,
) -> "list[Transfer]":
    """Runs transfers in this process, until that event, a failure or a signal."""
    from lanternfish.client.client import Client

    failures = []

    def stop(now: float) -> None:
        client.stop(now)
        process.finish(now)

    def watch(event: Event, now: float) -> None:
        if event["event"] == "failed":
            failures.append(event["message"])
        if event["event"] in ("failed", until):
            stop(now)

    with Process(common, command) as process:
        process.show = show
        client = Client(process.driver, common.home, process.network, limits, lasting=False)
        process.callback(client.close)
        process.driver.listeners.append(watch)
        transfers = [client.add(resume_data, process.driver.now()) for resume_data in wanted]
        process.run(client.user, on_signal=stop)
    if failures:
        raise Refused(failures[0])
    return transfers


@contextlib.contextmanager
def _progress(common: Common) -> Iterator[Show]:
    if common.json:
        yield emit_event
        return
    from lanternfish.cli.bar import Bar

    with contextlib.closing(Bar()) as bar:
        yield bar


COMMANDS = (get, share, files, ping)
