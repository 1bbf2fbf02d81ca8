"""`share`, `get` and `ping`."""

import functools
from pathlib import Path
from typing import TYPE_CHECKING

import click

from lanternfish.cli.options import LINK, SECONDS, Common, common
from lanternfish.cli.output import remark
from lanternfish.cli.process import Process
from lanternfish.daemon import Refused, explain
from lanternfish.host import Event

if TYPE_CHECKING:
    from lanternfish.manifest import ShareLink

MOST_CIRCUITS = 64


@click.command()
@click.argument(
    "paths", metavar="PATH...", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path)
)
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@common
def share(common: Common, paths: tuple[Path, ...], public: bool) -> None:
    """Seed files or folders in place, each as one collection, and print their links."""
    from lanternfish.node.user import UserNode
    from lanternfish.store import Shelf, StoreError

    seedings = []

    def opened(shelf: Shelf, now: float) -> None:
        seedings.append(user.share(shelf, now, public=public))

    def unreadable(error: Exception, now: float) -> None:
        if isinstance(error, StoreError | OSError):
            raise Refused(explain(error) if isinstance(error, OSError) else str(error))
        raise error

    def close(now: float) -> None:
        for seeding in seedings:
            seeding.close(now)
        process.finish(now)

    with Process(common, "share") as process:
        user = UserNode(process.host, process.network, process.driver.now())
        cache = common.home.folder("hashes")
        for path in paths:
            process.host.run("hashing", functools.partial(Shelf.open, path, cache), opened, unreadable)
        if not common.json:
            remark("Reading the files, and joining the network. Press Ctrl-C to stop sharing.")
        process.run(user, on_signal=close)


@click.command()
@click.argument("link", type=LINK)
@click.option(
    "--to",
    type=click.Path(file_okay=False, path_type=Path),
    default=".",
    help="The folder in which to save the collection. By default, the current one.",
)
@click.option("--seed", is_flag=True, help="Serve it to others too, during and after, until stopped.")
@click.option("--circuits", type=click.IntRange(1, MOST_CIRCUITS), help="Fix how many circuits carry data.")
@common
def get(common: Common, link: "ShareLink", to: Path, seed: bool, circuits: int | None) -> None:
    """Download a collection, or resume doing so. Give - as the LINK to read it from stdin."""
    from lanternfish.node.user import UserNode
    from lanternfish.store import Destination, StoreError

    outcome: Event = {}

    def close(now: float) -> None:
        download.close(now)
        process.finish(now)

    def watch(event: Event, now: float) -> None:
        if event["event"] in ("saved", "failed"):
            outcome.update(event)
            if event["event"] == "failed" or not seed:
                close(now)

    with Process(common, "get") as process:
        try:
            destination = Destination(link, to.absolute())
        except StoreError as error:
            raise Refused(str(error)) from None
        if not common.json:
            from lanternfish.cli.bar import Bar

            process.show = bar = Bar()
            process.callback(bar.close)
        process.driver.listeners.append(watch)
        now = process.driver.now()
        user = UserNode(process.host, process.network, now)
        download = user.get(link, destination, now, seed=seed, circuits=circuits)
        process.run(user, on_signal=close)
    if outcome.get("event") != "saved":
        raise Refused(outcome.get("message", "Stopped before the end. Run the same command again to resume."))


@click.command()
@click.argument("link", type=LINK)
@click.option("--interval", type=SECONDS, default="1", help="The time between probes.")
@common
def ping(common: Common, link: "ShareLink", interval: float) -> None:
    """Time single cells to a seeder and back, over one ordinary circuit."""
    from lanternfish.node.user import UserNode

    with Process(common, "ping") as process:
        now = process.driver.now()
        user = UserNode(process.host, process.network, now)
        user.ping(link, interval, now)
        process.run(user)


COMMANDS = (get, share, ping)
