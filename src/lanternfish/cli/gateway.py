"""The `gateway` command: a daemon that also serves the reading room to other people's browsers."""

import re
from ipaddress import IPv4Address, IPv6Address, ip_address
from pathlib import Path
from typing import TYPE_CHECKING

import click

from lanternfish.cli.daemon import downloads_option, page_port_option, run_daemon
from lanternfish.cli.full_disk import waits_for_room
from lanternfish.cli.options import (
    ADDRESS_PARAM_TYPE,
    RATE_PARAM_TYPE,
    SIZE_PARAM_TYPE,
    CommonOptions,
    ParsedParamType,
    common,
    limits,
)
from lanternfish.cli.output import print_notice
from lanternfish.directory.addresses import format_address
from lanternfish.runtime.units import format_size
from lanternfish.wire import Address

if TYPE_CHECKING:
    from lanternfish.client.client import Client
    from lanternfish.client.limits import Limits
    from lanternfish.daemon.server import ApiServer

MIN_CACHE_BYTES = 32_000_000  # In less, visitors would push out each other's pieces before they were sent.
MAX_OPEN_COLLECTIONS = 32  # While this many are being fetched from, a request for another waits.


def _parse_host_name(text: str) -> str:
    if not re.fullmatch(r"[a-z0-9.-]+", name := text.lower()):
        raise ValueError(f"{text!r} is not a host name. Write one such as read.example.org")
    return name


@click.command()
# This is no setting, since a relay's `listen` in the environment must not open a gateway to the world.
@click.option(
    "--listen",
    type=ADDRESS_PARAM_TYPE,
    default="127.0.0.1:7480",
    show_default=True,
    help="Where to serve. Give 0.0.0.0:7480 to let in everybody who can reach this machine.",
)
@click.option(
    "--name",
    "names",
    type=ParsedParamType("host", _parse_host_name),
    multiple=True,
    help="A public host name by which visitors come, such as read.example.org.",
)
@click.option(
    "--proxy",
    "proxies",
    type=ParsedParamType("address", ip_address),
    multiple=True,
    help="The address of your HTTPS proxy, if that is on another machine.",
)
@click.option(
    "--cache", type=SIZE_PARAM_TYPE, default="512MB", show_default=True, help="The memory for what was read."
)
@click.option(
    "--visitor-limit",
    type=RATE_PARAM_TYPE,
    default="40Mbit",
    show_default=True,
    help="The most to send to one visitor.",
)
@page_port_option
@downloads_option
@common
@limits
@waits_for_room
def gateway(
    common: CommonOptions,
    listen: Address,
    names: tuple[str, ...],
    proxies: tuple[IPv4Address | IPv6Address, ...],
    cache: int,
    visitor_limit: float,
    page_port: int,
    downloads: Path | None,
    limits: "Limits",
) -> None:
    """Let other people's browsers read the catalogues that you follow.

    Visitors can browse, search, view, play and save files, and can change nothing. This is the home's daemon
    too, so your other commands and your own page go on working.
    """
    from lanternfish.daemon.page.gateway import GatewayServer, GatewaySettings
    from lanternfish.daemon.reading_room import ReadingRoom

    def serve(server: "ApiServer", client: "Client") -> dict[str, str]:
        server.api.player.make_room(cache, MAX_OPEN_COLLECTIONS)
        settings = GatewaySettings(listen, names, proxies, visitor_limit)
        GatewayServer(room := ReadingRoom(server.api, client), server.bridge, settings)
        if not (room.offered_catalogues() or client.is_unconfirmed):
            print_notice("Visitors will find nothing until you run `lanternfish catalogue subscribe LINK`.")
        if ip_address(listen[0]).is_unspecified:
            print_notice(f"Visitors type this machine's own address or name in place of {listen[0]}.")
        return {"gateway": f"http://{format_address(listen)}/"}

    if cache < MIN_CACHE_BYTES:
        raise click.BadParameter(f"give at least {format_size(MIN_CACHE_BYTES)}", param_hint="'--cache'")
    common.require_network()
    run_daemon(common, limits, serve, page_port, downloads)


COMMANDS = (gateway,)
