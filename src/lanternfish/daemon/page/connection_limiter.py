"""Accepts the web page's TCP connections, and limits how many are open.

Any user of this machine can connect, and each connection uses one of the daemon's file descriptors.
"""

import asyncio
import socket
from collections.abc import Callable
from typing import NoReturn

from lanternfish.runtime.control_socket import ACCEPT_RETRY_AFTER_S

MAX_CONNECTIONS = 32  # The most connections to the web page at once. One browser opens six.


class ConnectionLimiter:
    """Limits the open connections, by closing the oldest unauthenticated one when there are too many."""

    def __init__(self) -> None:
        # Whether each open connection has authenticated, oldest connection first.
        self._authenticated: dict[asyncio.BaseTransport, bool] = {}

    def mark_authenticated(self, transport: asyncio.BaseTransport | None) -> None:
        if transport in self._authenticated:
            self._authenticated[transport] = True

    def exempt(self, transport: asyncio.BaseTransport | None) -> None:
        """Stops counting a tab's lasting connection. Tabs have a limit of their own."""
        if transport:
            self._authenticated.pop(transport, None)

    async def accept_forever(
        self, listener: socket.socket, new_protocol: Callable[[], asyncio.Protocol]
    ) -> NoReturn:
        loop = asyncio.get_running_loop()
        listener.setblocking(False)
        while True:
            try:
                connection, _ = await loop.sock_accept(listener)
                transport, _ = await loop.connect_accepted_socket(new_protocol, connection)
            except OSError:
                await asyncio.sleep(ACCEPT_RETRY_AFTER_S)
                continue
            # A connection that is closing still counts, because it keeps its file descriptor while its peer
            # does not read.
            self._authenticated = {
                one: authenticated for one, authenticated in self._authenticated.items() if _is_open(one)
            }
            self._authenticated[transport] = False
            if len(self._authenticated) > MAX_CONNECTIONS:
                oldest_anonymous = next(
                    one for one, authenticated in self._authenticated.items() if not authenticated
                )
                del self._authenticated[oldest_anonymous]
                assert isinstance(oldest_anonymous, asyncio.Transport)
                oldest_anonymous.abort()


def _is_open(transport: asyncio.BaseTransport) -> bool:
    return bool(transport.get_extra_info("socket").fileno() >= 0)
