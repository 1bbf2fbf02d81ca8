"""The options with which a relay or a directory serves readers whose networks block UDP."""

from collections.abc import Iterable
from typing import TYPE_CHECKING

from lanternfish.cli.options import ADDRESS_PARAM_TYPE, CommandFunction, configurable_option
from lanternfish.runtime import EventLoopDriver, Refused
from lanternfish.wire import Address

if TYPE_CHECKING:
    from lanternfish.link import Links
    from lanternfish.runtime.streams.listener import StreamListener


def tcp_options(command: CommandFunction) -> CommandFunction:
    also = configurable_option(
        "--tcp-listen",
        type=ADDRESS_PARAM_TYPE,
        help="A further TCP address, such as 0.0.0.0:443, for readers who can reach only port 443.",
    )
    switch = configurable_option(
        "--tcp/--no-tcp",
        default=True,
        help="Serve readers without UDP, on the TCP port of --listen. This is the default.",
    )
    return switch(also(command))


def listen_on_tcp(
    driver: EventLoopDriver, links: "Links", own: Iterable[Address | None], tcp: bool, further: Address | None
) -> "StreamListener":
    """Only an address that was named for TCP must be free. The node's `own` ones are taken when they are."""
    from lanternfish.runtime.streams.listener import StreamListener

    if further and not tcp:
        raise Refused("--no-tcp turns off every TCP port. Leave out either that or --tcp-listen.")
    driver.streams = listener = StreamListener(driver.host, driver.udp, links.uplink, links.public_key)
    if further:
        listener.listen(further)
    for address in own if tcp and driver.udp.allows_streams else ():
        if address and address != further:
            listener.listen_when_free(address, driver.now())
    return listener
