"""The `relay` command, with which a volunteer runs a relay."""

import functools
import ipaddress
import os
from dataclasses import dataclass

import click

from lanternfish import system
from lanternfish.cli.full_disk import NO_WAITING, waits_for_room
from lanternfish.cli.options import (
    ADDRESS_PARAM_TYPE,
    RATE_PARAM_TYPE,
    SIZE_PARAM_TYPE,
    TEST_NETWORK_WARNING,
    CommonOptions,
    ParsedParamType,
    common,
    configurable_option,
    read_link_argument,
)
from lanternfish.cli.output import print_notice
from lanternfish.cli.process import NodeProcess
from lanternfish.cli.tcp import listen_on_tcp, tcp_options
from lanternfish.directory import Network, Side, is_same_network
from lanternfish.directory.addresses import is_public_address
from lanternfish.directory.enrolment import MAX_CONTACT_BYTES, is_valid_contact
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.hours import Hours
from lanternfish.runtime.network_file import MAX_NETWORK_FILE_BYTES, require_network
from lanternfish.system.text import decode_leniently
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


@dataclass(frozen=True)
class _InvitedOptions(CommonOptions):
    """The options of a relay that takes its network from an invitation, and none of its catalogues."""

    invitation: str

    @functools.cached_property
    def named_network(self) -> Network:
        from lanternfish.library.joining import open_invitation

        invitation = open_invitation(read_link_argument(self.invitation))
        print_notice(
            f"Serving the network of {invitation.name}, with the fingerprint {invitation.fingerprint}."
        )
        if invitation.network.testing:
            print_notice(TEST_NETWORK_WARNING)
        return invitation.network


def _with_invitation(common: CommonOptions, invitation: str | None) -> CommonOptions:
    """An invitation may also be given as `--network`, which is how a service's settings can name one."""
    if invitation:
        invited = _InvitedOptions(common.home, None, common.json, invitation)
        if common.network_file and not is_same_network(
            require_network(common.named_network), invited.named_network
        ):
            raise Refused(
                "This invitation is to another network than --network names. Leave out one of them."
            )
        return invited
    try:
        _ = common.named_network
    except Refused:
        from lanternfish.archive.invitation import INVITATION_PREFIX

        source = text = str(common.network_file or "")
        if os.path.isfile(source):
            with open(source, "rb") as file:
                text = decode_leniently(file.read(MAX_NETWORK_FILE_BYTES))
        if INVITATION_PREFIX not in text.lower():
            raise
        return _InvitedOptions(common.home, None, common.json, source)
    return common


def _refuse_beside_hidden_seeding(home: Home) -> None:
    """Call this with the relay's lock held, which keeps hidden seeding from beginning afterwards."""
    if (home.path / "seeds-hidden").exists():
        from lanternfish.library.roles import RELAY_IN_HIDDEN_HOME_MESSAGE

        raise Refused(RELAY_IN_HIDDEN_HOME_MESSAGE)


@click.command()
@click.argument("invitation", required=False)
@configurable_option(
    "--listen",
    type=ADDRESS_PARAM_TYPE,
    default="0.0.0.0:7400",
    show_default=True,
    help="The address and the port on which to serve.",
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
    "--hours",
    type=ParsedParamType("from-until", Hours.parse),
    help="Serve only at these local times, such as 22:00-07:00.",
)
@click.option("--until-stdin-closes", is_flag=True, hidden=True)  # For `daemon/own_relay.py`.
@configurable_option(
    "--metrics-port", type=click.IntRange(1, 65535), help="Serve Prometheus metrics on 127.0.0.1."
)
@tcp_options
@common
@waits_for_room
def relay(
    common: CommonOptions,
    invitation: str | None,
    listen: Address,
    listen6: Address | None,
    upload: float,
    side: str | None,
    family: str | None,
    contact: str | None,
    announce: Address | None,
    upnp: bool,
    monthly_quota: int | None,
    hours: Hours | None,
    until_stdin_closes: bool,
    metrics_port: int | None,
    tcp: bool,
    tcp_listen: Address | None,
) -> None:
    """Carry other people's encrypted cells. A relay never contacts the open internet for anyone.

    An INVITATION, which is a text or a file, names the network to serve. The home remembers it.
    """
    from lanternfish.node.relay import RelayNode
    from lanternfish.operator.identity import KEY_FILE, load_relay_identity
    from lanternfish.operator.memory_usage import monitor_memory
    from lanternfish.operator.upnp import PortMapping
    from lanternfish.operator.volunteer import ManagedRelay
    from lanternfish.runtime.loop_pacer import RELAY_SLICE_S
    from lanternfish.system.scheduling import ask_for_short_slices

    if until_stdin_closes:
        # A wait for room would heed no request to stop, and the daemon tries again anyway.
        os.environ[NO_WAITING] = "1"
    if upnp and announce:
        raise Refused("With --upnp the router says what the public address is. Leave out --announce.")
    if listen6 and ipaddress.ip_address(listen6[0]).is_unspecified:
        raise Refused("Users need an address at which to reach a relay. Give the real one in --listen6.")
    with NodeProcess(_with_invitation(common, invitation), "relay", "relay", listen, listen6) as process:
        _refuse_beside_hidden_seeding(common.home)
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
        volunteer = ManagedRelay(driver, common.home, node, monthly_quota, hours)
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
        if until_stdin_closes:
            process.stop_when_stdin_closes()
        if not common.json:
            print_notice(f"Asking the directories to list this relay, on UDP port {address[1]}.")
        process.run(volunteer, on_signal=lambda now: volunteer.stop(process.schedule_shutdown, now))
    if is_restarting and not process.signalled:
        system.restart_in_place()


COMMANDS = (relay,)
