"""The command for volunteers."""

import ipaddress

import click

from lanternfish.cli.options import ADDRESS, RATE, Common, common, setting
from lanternfish.cli.process import Process
from lanternfish.crypto import PrivateKey
from lanternfish.daemon import Refused
from lanternfish.directory import Side
from lanternfish.host import Host
from lanternfish.wire import Address


@click.command()
@setting("--listen", type=ADDRESS, required=True, help="This machine's address, and a UDP port.")
@setting("--upload", type=RATE, required=True, help="The most it may send, such as 20Mbit.")
@setting(
    "--side",
    type=click.Choice([side.value for side in Side]),
    help="Which users may enter through it. By default it picks one side and keeps it.",
)
@setting("--family", metavar="NAME", help="The same for all your relays, so that no path has two of them.")
@common
def relay(common: Common, listen: Address, upload: float, side: str | None, family: str | None) -> None:
    """Carry other people's encrypted cells. A relay never contacts the open internet for anyone."""
    from lanternfish.node.relay import RelayNode

    if ipaddress.ip_address(listen[0]).is_unspecified:
        raise Refused("Others must be able to reach a relay at its --listen address. Give the real one.")
    with Process(common, "relay", "relay", listen) as process:
        host, now = process.host, process.driver.now()
        identity = PrivateKey(common.home.secret("relay"))
        node = RelayNode(host, process.network, identity, listen, upload, _side(host, side), now, family)
        process.run(node)


def _side(host: Host, asked: str | None) -> Side:
    kept = host.recall("side")
    side = Side(asked or (kept.decode() if kept else host.random.choice(list(Side))))
    host.remember("side", side.value.encode())
    return side


COMMANDS = (relay,)
