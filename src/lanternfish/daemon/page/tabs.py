"""Serves each browser tab over one WebSocket, so that a tab ends with its daemon.

A tab that made a new connection for each call would send its next call, with a link in it, to whichever
program holds the port after the daemon has stopped. For the same reason the daemon, and not the browser,
remembers where the Back button leads: `static/navigation.js` is the other half.

A tab sends `{"id", "method", "params"}`, and receives `{"id", "result"}` or `{"id", "error"}`. It sends
`{"key", "route"}` to have a route remembered, and `{"draft"}`, the next edition's draft, which the other tabs
then receive. The daemon's first message is `{"token", "link", "routes", "draft"}`.
"""

import asyncio
import contextlib
import json
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from aiohttp import WSMsgType, web

from lanternfish.daemon.page.tokens import Admission
from lanternfish.daemon.page.wording import for_the_page
from lanternfish.host.bounds import evict_oldest_entries
from lanternfish.runtime.control_socket import MAX_REQUEST_BYTES
from lanternfish.runtime.errors import Refused, describe_unexpected_error

# A browser cannot set headers on a WebSocket, so a tab lists its tokens as further subprotocols after this
# one.
SUBPROTOCOL = "lanternfish"
MAX_TABS = 64  # One tab more than this disconnects the oldest.
MAX_ROUTES = 1000  # After a reload, going back to a route that is older than these leads to the library.
MAX_ROUTE_CHARACTERS = 32 << 10  # A longer route is not remembered. An invitation is the longest real one.

CallHandler = Callable[[str, Any], Awaitable[Any]]


class Tabs:
    """The open tabs' connections, and the routes that they have visited."""

    def __init__(self, call: CallHandler) -> None:
        self._call = call
        self._tabs: dict[web.WebSocketResponse, asyncio.Transport] = {}  # The oldest comes first.
        self._routes: dict[str, Any] = {}
        self._draft: Any = None
        self._calls: set[asyncio.Task[None]] = set()  # A call completes even if its tab is closed.

    async def serve(self, request: web.Request, admission: Admission) -> web.StreamResponse:
        # A message that is too large must get an error, where the library's own limit would end the tab.
        socket = web.WebSocketResponse(protocols=[SUBPROTOCOL], compress=False, max_msg_size=0)
        await socket.prepare(request)
        if not (transport := request.transport):
            return socket
        self._tabs[socket] = transport
        for oldest in [*self._tabs.values()][:-MAX_TABS]:
            oldest.abort()
        try:
            await _send(socket, admission._asdict() | {"routes": self._routes, "draft": self._draft})
            async for message in socket:
                if message.type is WSMsgType.TEXT:
                    self._receive(socket, message.data)
        finally:
            del self._tabs[socket]
        return socket

    def _receive(self, socket: web.WebSocketResponse, text: str) -> None:
        match json.loads(text):
            case {"key": str(key), "route": route} if len(text) <= MAX_ROUTE_CHARACTERS:
                self._routes.pop(key, None)
                self._routes[key] = route
                evict_oldest_entries(self._routes, MAX_ROUTES)
            case {"draft": draft} if len(text) <= MAX_REQUEST_BYTES:
                self._draft = draft
                for other in self._tabs.keys() - {socket}:
                    self._start(_send(other, {"draft": draft}))
            case {"id": id, "method": str(method), "params": params}:
                self._start(self._answer(socket, id, method, params, len(text)))

    def _start(self, work: Coroutine[None, None, None]) -> None:
        self._calls.add(call := asyncio.create_task(work))
        call.add_done_callback(self._calls.discard)

    async def _answer(
        self, socket: web.WebSocketResponse, id: object, method: str, params: object, size: int
    ) -> None:
        try:
            if size > MAX_REQUEST_BYTES:
                raise Refused("That request is too large. Choose fewer files, or a smaller one.")
            reply = {"result": await self._call(method, params)}
        except Refused as refusal:
            reply = refusal.to_json()
        except Exception as error:  # Without a reply, the tab would wait for ever.
            reply = {"error": describe_unexpected_error(error)}
        await _send(socket, {"id": id} | for_the_page(reply))


async def _send(socket: web.WebSocketResponse, message: dict[str, Any]) -> None:
    with contextlib.suppress(ConnectionError):
        await socket.send_json(message)
