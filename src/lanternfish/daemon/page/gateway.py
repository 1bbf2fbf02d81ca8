"""The gateway's HTTP server, which gives other people's browsers the reading room and nothing else.

- It shares the page's files, headers and playback, but none of its routes or tokens. `../reading_room.py`
  lists all that can be asked.
- It answers only to addresses, local names and those that its operator gives, which defeats DNS rebinding.
- It keeps no session and logs no request, so a visitor's tab outlives a restart or a change of network.
"""

import asyncio
import html
import math
import re
import socket
import threading
import time
from collections.abc import Coroutine, Sequence
from typing import Any, NamedTuple, TypeVar
from urllib.parse import unquote

import msgspec
from aiohttp import web

from lanternfish.archive.pointer import CATALOGUE_URI_SCHEME
from lanternfish.daemon.page import site
from lanternfish.daemon.page.playback import READ_ERRORS, MediaRequestHandler
from lanternfish.daemon.page.visitors import MAX_REQUESTS_AT_ONCE, IpAddress, VisitorConnections, Visitors
from lanternfish.daemon.player import PATIENCE_S
from lanternfish.daemon.reading_room import CatalogueIsDark, NotOffered, ReadingRoom
from lanternfish.directory.addresses import format_address, is_ipv6
from lanternfish.runtime.bridge import ThreadBridge
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.wire import Address

MAX_CONNECTIONS = 640  # Enough for 100 browsers, and well below the usual limit of 1,024 open files.
MAX_QUERY_BYTES = 4096
OFFER_VALIDITY_S = 0.05  # A visitor who takes a run of pieces faster than this needs one check for them all.
PAGE_PATIENCE_S = 3  # A browser is kept waiting for only this long while a list of files is fetched.
FEED_TYPE = "application/atom+xml"
UNAVAILABLE = "This reading room cannot fetch that just now. Try again later, or tell whoever runs it."

# No web site can have one of these as its host: an address, a name without a dot, or one kept for local use.
_LOCAL_DOMAINS = r"local|localhost|localdomain|internal|intranet|private|corp|lan|home|home\.arpa"
_LOCAL_HOST = re.compile(rf"[\d.]+|\[[\da-f:.]+\]|[\w-]+|[\w.-]+\.({_LOCAL_DOMAINS})\.?")

ResultT = TypeVar("ResultT")


class GatewaySettings(NamedTuple):
    """What the operator has chosen."""

    listen: Address
    names: Sequence[str]
    proxies: Sequence[IpAddress]
    visitor_bytes_per_s: float


class GatewayServer:
    """Routes and limits visitors' requests."""

    def __init__(self, room: ReadingRoom, bridge: ThreadBridge, settings: GatewaySettings) -> None:
        """Serves on a background thread until the process ends. Raises Refused if it cannot listen."""
        self._room = room
        self._bridge = bridge
        self._names = settings.names
        self._visitors = Visitors(settings.visitor_bytes_per_s, settings.proxies)
        self._connections = VisitorConnections(MAX_CONNECTIONS)
        self._playback = MediaRequestHandler(bridge, room.player)
        threading.Thread(target=asyncio.run, args=(self._run(_listen(settings.listen)),), daemon=True).start()

    async def _run(self, listener: socket.socket) -> None:
        routes = [
            web.get("/", self._page),
            web.get("/feed", self._feed),
            web.post("/api/{method}", self._api),
            web.get(r"/content/{link}/{file:\d{1,9}}", self._content),
        ]
        await site.serve("gateway.html", routes, self._guard, MAX_QUERY_BYTES, self._connections, [listener])

    async def _guard(self, request: web.Request, handler: site.HttpHandler) -> web.StreamResponse:
        host = re.sub(r":\d+$", "", request.headers.get("Host", "").lower())
        if not (host in self._names or _LOCAL_HOST.fullmatch(host)):
            return _error(
                request, 403, "This gateway does not answer to that name. Its operator can add a --name."
            )
        visitor, transport = self._visitors.of(request), request.transport
        if visitor.requests >= MAX_REQUESTS_AT_ONCE:
            return _error(request, 429, "You have asked for too much at once. Wait for some of it to arrive.")
        visitor.requests += 1
        self._connections.keep(transport)
        try:
            await visitor.wait_to_ask()
            response = await handler(request)
            if isinstance(response, web.Response):
                await visitor.wait_to_receive(response.content_length or 0)
                # The body stays in memory until it has been taken, so until then the request counts.
                await response.prepare(request)
                await response.write_eof()
            return response
        except NotOffered as refusal:
            return _error(request, 503 if isinstance(refusal, CatalogueIsDark) else 404, str(refusal))
        except READ_ERRORS:
            return _error(request, 503, UNAVAILABLE)
        finally:
            visitor.requests -= 1
            self._connections.keep(transport, False)

    async def _page(self, request: web.Request) -> web.Response:
        """Every address gets the one page, which then explains itself. The status is for other programs."""
        body, status = site.static_files()["gateway.html"], 200
        if link := _link_in(request):
            patience = PATIENCE_S if request.method == "HEAD" else PAGE_PATIENCE_S
            try:
                await self._on_node(self._room.require_address(link, patience))
            except READ_ERRORS as error:
                status = 404 if type(error) is NotOffered else 503
            if status == 200 and link.startswith(CATALOGUE_URI_SCHEME):
                feed = f'<link rel="alternate" type="{FEED_TYPE}" href="feed?link={html.escape(link)}">'
                body = body.replace(b"</head>", f"{feed}</head>".encode())
        return web.Response(body=body, status=status, content_type="text/html")

    async def _feed(self, request: web.Request) -> web.Response:
        async with (visitor := self._visitors.of(request)).one_query:
            await visitor.wait_to_receive(0)
            feed = await self._on_node(self._room.write_feed(_link_in(request)))
        return web.Response(body=feed, content_type=FEED_TYPE, charset="utf-8")

    async def _api(self, request: web.Request) -> web.Response:
        # Another site can send this type only with a permission that is never given.
        params = await site.read_json(request) if request.content_type == "application/json" else None
        if not isinstance(params, dict):
            raise NotOffered
        if (method := request.match_info["method"]) == "look":  # It waits only for the network.
            result = await self._on_node(self._room.answer(method, params))
            result["content"] = f"content/{result['link']}"
        elif method == "picture":  # So does this.
            await self._visitors.of(request).wait_to_receive(0)
            result = await self._on_node(self._room.answer(method, params))
        else:
            async with (visitor := self._visitors.of(request)).one_query:
                await visitor.wait_to_receive(0)  # Answers must not pile up behind the visitor's limit.
                result = await self._on_node(self._room.answer(method, params))
        return web.Response(body=msgspec.json.encode({"result": result}), content_type="application/json")

    async def _content(self, request: web.Request) -> web.StreamResponse:
        checked_at = -math.inf

        async def send(response: web.StreamResponse, content: memoryview) -> None:
            nonlocal checked_at
            await self._visitors.of(request).wait_to_receive(len(content))
            # A response can last for hours, and must end once its collection is no longer offered.
            if time.monotonic() > checked_at + OFFER_VALIDITY_S:
                await self._on_node(self._room.require_offered(link, manifest))
                checked_at = time.monotonic()
            await response.write(content)

        async def fetch(coming: list[int], has_begun: bool) -> bytes:
            nonlocal checked_at
            patience = math.inf if has_begun else PATIENCE_S
            parcel = await self._on_node(self._room.fetch_piece(manifest, file, coming, patience))
            checked_at = time.monotonic()  # A check is the last step of that.
            return parcel

        link, file = request.match_info["link"], int(request.match_info["file"])
        manifest = await self._on_node(self._room.fetch_manifest(link))
        if file >= len(manifest.files):
            raise NotOffered
        # An address always leads to the same bytes, so any tag lets a browser resume saving them.
        return await self._playback.respond(request, link, manifest, file, send, tag='"1"', fetch=fetch)

    async def _on_node(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        return await asyncio.wrap_future(self._bridge.submit(coroutine))


def _link_in(request: web.Request) -> str:
    """A link is in the query as it is written anywhere else, unless a program has encoded it once more."""
    found = re.search("(?:^|&)link=([^&]*)", request.rel_url.raw_query_string)
    return "" if not found else found[1] if ":" in found[1] else unquote(found[1])


def _error(request: web.Request, status: int, message: str) -> web.Response:
    """The page reads the API's errors. Any other may be shown to a person as it is."""
    if request.path.startswith("/api/"):
        return site.error(status, message)
    return web.Response(status=status, text=message)


def _listen(address: Address) -> socket.socket:
    try:
        family = socket.AF_INET6 if is_ipv6(address) else socket.AF_INET
        is_for_both = address[0] == "::" and socket.has_dualstack_ipv6()
        return socket.create_server(
            address, family=family, backlog=MAX_CONNECTIONS, dualstack_ipv6=is_for_both
        )
    except OSError as error:
        raise Refused(
            f"Cannot listen at {format_address(address)}: {describe_os_error(error)}. Change --listen."
        ) from None
