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

    def __init__(self, limit: int = MAX_CONNECTIONS) -> None:
        self._limit = limit
        self._is_kept: dict[asyncio.BaseTransport, bool] = {}  # The open connections, oldest first.

    def keep(self, transport: asyncio.BaseTransport | None, is_kept: bool = True) -> None:
        """Marks a connection that has authenticated or, at a gateway, one that is being answered."""
        if transport in self._is_kept:
            self._is_kept[transport] = is_kept

    def choose_victim(self, is_kept: dict[asyncio.BaseTransport, bool]) -> asyncio.BaseTransport:
        return next(one for one in is_kept if not is_kept[one])

    def exempt(self, transport: asyncio.BaseTransport | None) -> None:
        """Stops counting a tab's lasting connection. Tabs have a limit of their own."""
        if transport:
            self._is_kept.pop(transport, None)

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
            self.admit(transport)

    def admit(self, transport: asyncio.Transport) -> None:
        # A connection that is closing still counts, because it keeps its file descriptor while its peer
        # does not read.
        self._is_kept = {one: is_kept for one, is_kept in self._is_kept.items() if is_open(one)}
        self._is_kept[transport] = False
        if len(self._is_kept) > self._limit:
            del self._is_kept[victim := self.choose_victim(self._is_kept)]
            assert isinstance(victim, asyncio.Transport)
            victim.abort()


def is_open(transport: asyncio.BaseTransport) -> bool:
    return bool(transport.get_extra_info("socket").fileno() >= 0)
