"""Commands for the archives that found a network and run its directories."""

import click

from lanternfish import __version__
from lanternfish.cli.options import ADDRESS, RATE, RELEASE, Common, common, setting
from lanternfish.cli.output import emit, result
from lanternfish.cli.process import Process
from lanternfish.directory import Network, public_word
from lanternfish.directory.versions import Advice, Release
from lanternfish.runtime import Refused
from lanternfish.wire import Address


@click.group()
def directory() -> None:
    """Run one of a network's directories."""


@directory.command()
@common
def keygen(common: Common) -> None:
    """Print this home's public directory key, making it if need be."""
    word = public_word(common.home.secret("directory"))
    if common.json:
        emit({"key": word})
    else:
        result(word)


@directory.command()
@setting("--listen", type=ADDRESS, required=True, help="The address and UDP port to listen on.")
@setting("--listen6", type=ADDRESS, help="A second one, in IPv6, if the network file gives two.")
@setting(
    "--bandwidth",
    type=RATE,
    default="100Mbit",
    show_default=True,
    help="The speed of this machine's link. Relays are measured through it.",
)
@setting(
    "--recommend",
    type=RELEASE,
    default=__version__,
    show_default=True,
    help="Vote that older releases warn their users.",
)
@setting("--require", type=RELEASE, default="0.0.0", help="Vote that older releases stop using the network.")
@common
def run(
    common: Common,
    listen: Address,
    listen6: Address | None,
    bandwidth: float,
    recommend: Release,
    require: Release,
) -> None:
    """Check relays, and sign the list of them with the other directories."""
    from lanternfish.node.authority import AuthorityNode

    members = [member.key.word for member in common.network().authorities]
    if not (common.home.path / "directory.key").exists():
        raise Refused(
            f"{common.home.path} has no directory key. Name the right home, or run `directory keygen`."
        )
    secret = common.home.secret("directory")
    if public_word(secret) not in members:
        raise Refused("This home's directory key is not in the network file. Add it with `network create`.")
    with Process(common, "directory", "directory", listen, listen6) as process:
        advice, now = Advice(recommend, require), process.driver.now()
        process.run(AuthorityNode(process.host, process.network, secret, now, bandwidth, advice))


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
@click.option("--testing", is_flag=True, help="Allow private addresses, and shorten waits to seconds.")
@common
def create(common: Common, members: tuple[str, ...], testing: bool) -> None:
    """Print a network file, which every member, volunteer and reader needs a copy of."""
    try:
        text = Network.create(members, testing).to_toml()
    except ValueError as error:
        raise click.BadParameter(str(error), param_hint="'--directory'") from None
    if common.json:
        emit({"network": text})
    else:
        click.echo(text, nl=False)


COMMANDS = (directory, network)
