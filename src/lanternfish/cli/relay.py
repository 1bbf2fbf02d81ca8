"""The `relay` command, with which a volunteer runs a relay."""

import ipaddress

import click

from lanternfish import system
from lanternfish.cli.full_disk import waits_for_room
from lanternfish.cli.options import (
    ADDRESS_PARAM_TYPE,
    RATE_PARAM_TYPE,
    SIZE_PARAM_TYPE,
    CommonOptions,
    ParsedParamType,
    common,
    configurable_option,
)
from lanternfish.cli.output import print_notice
from lanternfish.cli.process import NodeProcess
from lanternfish.cli.tcp import listen_on_tcp, tcp_options
from lanternfish.directory import Side
from lanternfish.directory.addresses import is_public_address
from lanternfish.directory.enrolment import MAX_CONTACT_BYTES, is_valid_contact
from lanternfish.runtime import Refused
from lanternfish.wire import Address


def _parse_family_phrase(text: str) -> str:
    try:
        text.encode()
    except UnicodeEncodeError:
        # The bytes are not accepted as they are, since the same phrase in UTF-8 would be another family.
        raise ValueError("The phrase is not UTF-8 text. Use plain letters, or a UTF-8 terminal.") from None
    return text


def _parse_contact(text: str) -> str:
    if not is_valid_contact(text := text.strip()):
        raise ValueError(f"Give one line of at most {MAX_CONTACT_BYTES} bytes, such as an email address.")
    return text


@click.command()
@configurable_option(
    "--listen",
    type=ADDRESS_PARAM_TYPE,
    required=True,
    help="An address and a port, such as 0.0.0.0:7400.",
)
@configurable_option(
    "--listen6", type=ADDRESS_PARAM_TYPE, help="A public IPv6 address as well, for users who have no IPv4."
)
@configurable_option(
    "--upload", type=RATE_PARAM_TYPE, required=True, help="The most it may send, such as 20Mbit."
)
@configurable_option(
    "--side",
    type=click.Choice([side.value for side in Side]),
    help="Which users may enter through it. By default it picks one side and keeps it.",
)
@configurable_option(
    "--family",
    type=ParsedParamType("phrase", _parse_family_phrase),
    help="A secret shared by all your relays, so that no path has two. Best kept in settings.toml.",
)
@configurable_option(
    "--contact",
    type=ParsedParamType("text", _parse_contact),
    help="How the network's founders can reach you, such as an email address. Only they are told.",
)
@configurable_option(
    "--announce",
    type=ADDRESS_PARAM_TYPE,
    help="The public address, if a router forwards another port to --listen.",
)
# `--upnp` opens the port without configuring the router by hand, so the relay is not limited to outbound
# links (journal/home-lines.md). The gain was not measured, and only a fake router has been tried. It is off
# because it changes the router's settings and needs an extra package. Turn it on behind a home router that
# supports UPnP (journal/bugs/relay_starts_before_its_router.md).
@configurable_option("--upnp/--no-upnp", default=False, help="Ask the router to forward the port.")
@configurable_option(
    "--monthly-quota", type=SIZE_PARAM_TYPE, help="The most to send and receive in a month, such as 500GB."
)
@configurable_option(
    "--metrics-port", type=click.IntRange(1, 65535), help="Serve Prometheus metrics on 127.0.0.1."
)
@tcp_options
@common
@waits_for_room
def relay(
    common: CommonOptions,
    listen: Address,
    listen6: Address | None,
    upload: float,
    side: str | None,
    family: str | None,
    contact: str | None,
    announce: Address | None,
    upnp: bool,
    monthly_quota: int | None,
    metrics_port: int | None,
    tcp: bool,
    tcp_listen: Address | None,
) -> None:
    """Carry other people's encrypted cells. A relay never contacts the open internet for anyone."""
    from lanternfish.node.relay import RelayNode
    from lanternfish.operator.identity import KEY_FILE, load_relay_identity
    from lanternfish.operator.memory_usage import monitor_memory
    from lanternfish.operator.upnp import PortMapping
    from lanternfish.operator.volunteer import ManagedRelay
    from lanternfish.runtime.loop_pacer import RELAY_SLICE_S
    from lanternfish.system.scheduling import ask_for_short_slices

    if upnp and announce:
        raise Refused("With --upnp the router says what the public address is. Leave out --announce.")
    if listen6 and ipaddress.ip_address(listen6[0]).is_unspecified:
        raise Refused("Users need an address at which to reach a relay. Give the real one in --listen6.")
    with NodeProcess(common, "relay", "relay", listen, listen6) as process:
        host, driver = process.host, process.driver
        # Keep running after losing the listening address only if that address is public. A private address
        # may belong to a VPN tunnel, and the operator may not want the relay to continue without the tunnel.
        driver.udp.rebinds_on_address_loss = is_public_address(listen) or process.require_network.testing
        process.serve_metrics(lambda: volunteer, metrics_port)
        mapping = None
        if upnp:
            # Only a first start is refused. After a power cut, a relay is often up before its router.
            has_run = (common.home.path / KEY_FILE).exists()
            mapping = PortMapping(
                listen, allow_private=process.require_network.testing, may_wait=has_run, tcp=tcp
            )
            process.callback(mapping.close)
        address, now = (mapping and mapping.address) or announce or listen, driver.now()
        identity = load_relay_identity(common.home)
        node = RelayNode(
            host,
            process.require_network,
            identity,
            address,
            upload,
            Side(side) if side else None,
            now,
            family,
            listen6,
            contact,
        )
        streams = listen_on_tcp(driver, node.links, (listen, listen6), tcp, tcp_listen)
        volunteer = ManagedRelay(driver, common.home, node, monthly_quota)
        process.callback(volunteer.close)
        is_restarting = False

        def restart(now: float) -> None:
            nonlocal is_restarting
            is_restarting = True
            volunteer.stop(process.schedule_shutdown, now)

        ask_for_short_slices(RELAY_SLICE_S)
        monitor_memory(
            node,
            now,
            lambda: system.resident_memory_bytes() + streams.socket_memory_bytes,
            restart if system.CAN_RESTART_IN_PLACE else None,
        )
        if mapping:
            volunteer.keep_port_mapped(mapping, now)
        if not common.json:
            print_notice(f"Asking the directories to list this relay, on UDP port {address[1]}.")
        process.run(volunteer, on_signal=lambda now: volunteer.stop(process.schedule_shutdown, now))
    if is_restarting and not process.signalled:
        system.restart_in_place()


COMMANDS = (relay,)
