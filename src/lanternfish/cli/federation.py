"""Commands for the archives that found a network and run its directories."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from lanternfish import __version__
from lanternfish.cli import governing
from lanternfish.cli.catalogue import CATALOGUE_LINK_PARAM_TYPE
from lanternfish.cli.full_disk import waits_for_room
from lanternfish.cli.options import (
    ADDRESS_PARAM_TYPE,
    RATE_PARAM_TYPE,
    RELEASE_PARAM_TYPE,
    CommonOptions,
    common,
    configurable_option,
)
from lanternfish.cli.output import print_json, print_notice, print_result
from lanternfish.cli.process import NodeProcess
from lanternfish.cli.tcp import listen_on_tcp, tcp_options
from lanternfish.directory import Network, public_key_text
from lanternfish.directory.keys import SAVED_SINCE_KEYGEN_KEY
from lanternfish.directory.versions import OLDEST_COMPATIBLE_RELEASE, ReleaseVersion, UpgradeAdvice
from lanternfish.runtime import Refused
from lanternfish.runtime.network_file import load_network_file, present_network, require_network
from lanternfish.wire import Address

if TYPE_CHECKING:
    from lanternfish.archive.pointer import CatalogueUri


@click.group(commands=governing.SUBCOMMANDS)
def directory() -> None:
    """Run one of a network's directories, and govern its relays."""


@directory.command()
@common
def keygen(common: CommonOptions) -> None:
    """Print this home's public directory key, making it if need be."""
    is_new = not (common.home.path / "directory.key").exists()
    word = public_key_text(common.home.load_or_create_secret("directory"))
    if is_new:
        common.home.open_saved_state("directory").save_at_once(SAVED_SINCE_KEYGEN_KEY, b"\1")
    if common.json:
        print_json({"key": word})
    else:
        print_result(word)


@directory.command()
@configurable_option(
    "--listen", type=ADDRESS_PARAM_TYPE, required=True, help="The address and port to listen on."
)
@configurable_option(
    "--listen6", type=ADDRESS_PARAM_TYPE, help="A second one, in IPv6, if the network file gives two."
)
@configurable_option(
    "--bandwidth",
    type=RATE_PARAM_TYPE,
    default="100Mbit",
    show_default=True,
    help="The speed of this machine's link. Relays are measured through it.",
)
@configurable_option(
    "--recommend",
    type=RELEASE_PARAM_TYPE,
    default=__version__,
    show_default=True,
    help="Vote that older releases warn their users.",
)
@configurable_option(
    "--require",
    type=RELEASE_PARAM_TYPE,
    default=str(OLDEST_COMPATIBLE_RELEASE),
    show_default=True,
    help="Vote that older releases stop using the network.",
)
@click.option("--confirm", metavar="RELEASE", help="Agree to a --require that may empty the list.")
@tcp_options
# This is no setting, since a relay in the same home or environment would be given the same port.
@click.option("--metrics-port", type=click.IntRange(1, 65535), help="Serve Prometheus metrics on 127.0.0.1.")
@common
@waits_for_room
def run(
    common: CommonOptions,
    listen: Address,
    listen6: Address | None,
    bandwidth: float,
    recommend: ReleaseVersion,
    require: ReleaseVersion,
    confirm: str | None,
    tcp: bool,
    tcp_listen: Address | None,
    metrics_port: int | None,
) -> None:
    """Check relays, and sign the list of them with the other directories."""
    from lanternfish.node.authority import AuthorityNode
    from lanternfish.operator.governing import Governor

    members = [member.key.as_text for member in require_network(common.named_network).authorities]
    if not (common.home.path / "directory.key").exists():
        raise Refused(
            f"{common.home.path} has no directory key. Name the right home, or run `directory keygen`."
        )
    secret = common.home.load_or_create_secret("directory")
    if public_key_text(secret) not in members:
        raise Refused("This home's directory key is not in the network file. Add it with `network create`.")
    with NodeProcess(common, "directory", "directory", listen, listen6) as process:
        governing.confirm_requirement(common, process.host, require, confirm)
        advice, now = UpgradeAdvice(recommend, require), process.driver.now()
        process.serve_metrics(lambda: node, metrics_port)
        node = AuthorityNode(process.host, process.require_network, secret, now, bandwidth, advice)
        listen_on_tcp(process.driver, node.links, (listen, listen6), tcp, tcp_listen)
        governor = Governor(common.home, node, process.driver.call_and_wait, now)
        process.run(node, answer=governor.answer)


@click.group()
def network() -> None:
    """Found a network."""


@network.command()
@click.option(
    "--directory",
    "members",
    metavar="KEY@HOST:PORT",
    multiple=True,
    required=True,
    help="Once for each. A second, IPv6 address may follow a comma.",
)
# `--testing` lets a whole network run on one machine, and react in seconds: a dead relay left the list in
# 10.6 to 15.3 s (journal/relay-list.md). It is off because it allows private addresses, and ignores the
# subnets that keep one operator's relays apart. Turn it on only for rehearsals and tests.
@click.option("--testing", is_flag=True, help="Allow private addresses, and shorten waits to seconds.")
@click.option(
    "--replaces",
    type=click.Path(dir_okay=False, path_type=Path),
    metavar="FILE",
    help="The network's present file. Without it, the new file founds a network.",
)
@common
def create(common: CommonOptions, members: tuple[str, ...], testing: bool, replaces: Path | None) -> None:
    """Print a network file, which every member, volunteer and reader needs a copy of."""
    previous = load_network_file(common.home, replaces) if replaces else None
    try:
        text = Network.create(members, testing).replacing(previous).to_toml()
    except ValueError as error:
        raise click.BadParameter(str(error), param_hint="'--directory'") from None
    if common.json:
        print_json({"network": text})
    else:
        click.echo(text, nl=False)


@network.command()
@click.argument("links", metavar="[CATALOGUE]...", nargs=-1, type=CATALOGUE_LINK_PARAM_TYPE)
@click.option("--name", required=True, help="Who the invitation is from.")
@click.option(
    "--file", type=click.Path(dir_okay=False, path_type=Path), help="Such as federation.lanternfish."
)
@common
def invite(common: CommonOptions, links: "tuple[CatalogueUri, ...]", name: str, file: Path | None) -> None:
    """Print an invitation to this network and to some catalogues, as a link. With --file, save it too.

    It gives the titles of the catalogues that this home publishes or follows.
    """
    from lanternfish.archive.invitation import Invitation
    from lanternfish.library.database import Database
    from lanternfish.library.subscriptions import SubscriptionTable

    known = {link: SubscriptionTable(Database(common.home)).get(link) for link in links}
    titles = {link: one.catalogue.title if one and one.catalogue else "" for link, one in known.items()}
    network = present_network(common.home, require_network(common.named_network))
    try:
        invitation = Invitation.create(name, network, titles)
    except ValueError as error:
        raise click.UsageError(f"Cannot make that invitation: {error}") from None
    if file:
        try:
            with open(file, "x", encoding="utf-8") as saved:
                saved.write(invitation.to_file_text())
        except FileExistsError:
            raise Refused(f"{file} exists already. Delete it first, or name another file.") from None
    if common.json:
        print_json({"link": str(invitation), "fingerprint": invitation.fingerprint})
    else:
        print_result(str(invitation))
        print_notice(
            f"Its fingerprint is {invitation.fingerprint}. Make that known where people already trust you."
        )


COMMANDS = (directory, network)
