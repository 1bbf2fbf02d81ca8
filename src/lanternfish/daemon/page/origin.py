"""Gives the web page an origin that is new at each start, and that nobody can guess beforehand.

While the daemon is stopped, any account on this machine can take its port. A browser that visits it then
keeps what it is given, such as a service worker, and applies that to later pages of the same origin. So the
page never uses an origin twice.
"""

import contextlib
import errno
import secrets
import socket
from typing import NamedTuple

from lanternfish.runtime.errors import Refused, describe_os_error

# Programs can always reach the API at these hosts. The page itself is never served there.
HOSTS_FOR_PROGRAMS = ("127.0.0.1", "localhost")


class PageOrigin(NamedTuple):
    """The page's host and port, and the sockets that listen for the browser and for programs."""

    host: str
    port: int
    listeners: list[socket.socket]

    @property
    def authority(self) -> str:
        return f"{self.host}:{self.port}"


def listen_at_new_origin(port: int) -> PageOrigin:
    """Listens on loopback at `port`, or at any free port if that is 0. Raises Refused if it is taken."""
    try:
        with contextlib.ExitStack() as undo:
            listeners = [undo.enter_context(socket.create_server((HOSTS_FOR_PROGRAMS[0], port)))]
            port = listeners[0].getsockname()[1]
            host = "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))
            if not (second := _listen_if_local(host, port, socket.AF_INET)):
                # On macOS only 127.0.0.1 is loopback. Browsers lead every name under `localhost` to ::1 as
                # well as to 127.0.0.1, so that port must be ours too.
                host = f"{secrets.token_hex(16)}.localhost"
                second = _listen_if_local("::1", port, socket.AF_INET6)
            undo.pop_all()
    except OSError as error:
        raise Refused(
            f"Cannot serve the page on port {port}: {describe_os_error(error)}. Change --page-port."
        ) from None
    return PageOrigin(host, port, [*listeners, second] if second else listeners)


def _listen_if_local(host: str, port: int, family: socket.AddressFamily) -> socket.socket | None:
    """Listens at an address, or returns None if this machine does not have it."""
    try:
        return socket.create_server((host, port), family=family)
    except OSError as error:
        if error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
            raise
        return None
