"""The page's HTTP server, and the rules that keep other sites and other users of this machine out of it.

- It listens on loopback only, and answers only to its own name, which defeats DNS rebinding.
- The API wants a token in a header. A cookie would be sent to every other port of this machine as well.
- A player cannot send headers, so content wants a ticket in its address, which opens one link only.
- A collection's content is never served as anything that a browser would run.
"""

import asyncio
import base64
import hashlib
import hmac
import logging
import secrets
import socket
import threading
from collections.abc import Awaitable, Callable, Iterator
from importlib import resources
from importlib.resources.abc import Traversable

from aiohttp import web
from aiohttp.http import HttpProcessingError

from lanternfish.daemon.api import Api
from lanternfish.daemon.page.door import Door
from lanternfish.daemon.page.playback import Playback
from lanternfish.runtime.bridge import Bridge
from lanternfish.runtime.control_socket import MAX_REQUEST
from lanternfish.runtime.errors import Refused, explain

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

STATIC_TYPES = {
    "html": "text/html",
    "css": "text/css",
    "js": "text/javascript",
    "json": "application/json",
    "svg": "image/svg+xml",
    "wasm": "application/wasm",
}
HEADERS = {
    "Cache-Control": "no-store",  # or the browser would keep its own record of what was read
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self' data:; "
        "media-src 'self'; frame-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "Cross-Origin-Opener-Policy": "same-origin",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
}

# The frame that draws PDFs has an origin of its own, and may load no address. The page posts it its input.
PDF_FRAME = "pdf.html"
PDF_POLICY = (
    "sandbox allow-scripts; default-src 'none'; script-src 'sha256-{script}' blob: 'wasm-unsafe-eval'; "
    "style-src 'unsafe-inline'; base-uri 'none'; form-action 'none'; frame-ancestors 'self'"
)

# The server would log a traceback for each malformed request, and anyone on this machine can send those.
_QUIET = logging.getLogger(__name__)
_QUIET.addFilter(lambda record: not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError)))


def serve(api: Api, bridge: Bridge, port: int) -> str:
    """Serves the page from its own thread until the process ends. Returns its address, with the token."""
    try:
        listener = socket.create_server(("127.0.0.1", port))
    except OSError as error:
        raise Refused(
            f"Cannot serve the page on port {port}: {explain(error)}. Change --page-port."
        ) from None
    site = Site(api, bridge, listener.getsockname()[1])
    threading.Thread(target=asyncio.run, args=(site.run(listener),), daemon=True).start()
    return f"http://127.0.0.1:{site.port}/#{site.token}"


class Site:
    """The page's routes."""

    def __init__(self, api: Api, bridge: Bridge, port: int) -> None:
        self.port = port
        self.token = secrets.token_urlsafe(24)  # new at each start, since another program may get the port
        self._daemon = api
        self._bridge = bridge
        self._door = Door()
        self._playback = Playback(bridge, api.player)
        self._static = dict(_read_static(resources.files(__package__) / "static"))

    async def run(self, listener: socket.socket) -> None:
        @web.middleware
        async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
            return self._refusal(request) or await handler(request)

        app = web.Application(middlewares=[guard], client_max_size=MAX_REQUEST)
        app.on_response_prepare.append(_add_headers)
        app.router.add_post("/api/{method}", self._api)
        app.router.add_get(r"/content/{id}/{ticket}/{file:\d{1,9}}", self._content, allow_head=False)
        app.router.add_get("/{name:[a-z0-9./]*}", self._file)
        runner = web.AppRunner(app, access_log=None, logger=_QUIET, handler_cancellation=True)
        await runner.setup()
        assert runner.server
        await self._door.keep(listener, runner.server)

    def _refusal(self, request: web.Request) -> web.Response | None:
        host = request.headers.get("Host")
        if host not in (f"127.0.0.1:{self.port}", f"localhost:{self.port}"):
            return _error(403, "This page answers only at the address that `lanternfish page` prints.")
        if request.headers.get("Origin", f"http://{host}") != f"http://{host}":
            return _error(403, "Other sites may not use this page.")
        return None

    async def _file(self, request: web.Request) -> web.Response:
        name = request.match_info["name"] or "index.html"
        if name not in self._static:
            return _error(404, "There is no such file.")
        body = self._static[name]
        headers = {"Content-Security-Policy": _pdf_policy(body)} if name == PDF_FRAME else None
        return web.Response(body=body, content_type=STATIC_TYPES[name.rpartition(".")[2]], headers=headers)

    async def _api(self, request: web.Request) -> web.Response:
        if not _same(request.headers.get("Authorization", ""), f"Bearer {self.token}"):
            return _error(401, "This page needs its key. Open the whole address printed by: lanternfish page")
        self._door.trust(request.transport)
        try:
            params = await request.json()
        except (ValueError, LookupError, RecursionError):
            params = None
        if not isinstance(params, dict):
            return _error(400, "Send the parameters as one JSON object.")
        method = request.match_info["method"]
        try:
            # Shielded, so that a request is carried through even if the browser hangs up.
            result = await asyncio.shield(
                asyncio.wrap_future(self._bridge.submit(self._daemon.answer(method, params)))
            )
        except Refused as refusal:
            return _error(400, str(refusal))
        if method == "show":
            result["ticket"] = self._ticket(result["id"], result["link"])
        elif method == "look":
            result["ticket"] = self._ticket(result["link"], result["link"])
        return web.json_response({"result": result})

    async def _content(self, request: web.Request) -> web.StreamResponse:
        id, ticket, file = (request.match_info[part] for part in ("id", "ticket", "file"))
        if _same(ticket.partition("-")[0], self._seal(id)):
            self._door.trust(request.transport)
            try:
                manifest = await self._playback.manifest(id)
                if _same(ticket, self._ticket(id, str(manifest.uri))):
                    return await self._playback.respond(request, id, manifest, int(file))
            except Refused as refusal:
                return _error(404, str(refusal))
        return _error(403, "That ticket is wrong or out of date. Open the file from the page again.")

    def _ticket(self, id: str, link: str | None) -> str:
        """A share keeps its id when its files change. A player that then seeks must not get another file."""
        return f"{self._seal(id)}-{self._seal(f'{id} {link}')}"

    def _seal(self, text: str) -> str:
        return hmac.digest(self.token.encode(), _bytes(text), "sha256")[:16].hex()


def _read_static(folder: Traversable, prefix: str = "") -> Iterator[tuple[str, bytes]]:
    for entry in folder.iterdir():
        if entry.is_dir():
            yield from _read_static(entry, f"{prefix}{entry.name}/")
        elif entry.name.rpartition(".")[2] in STATIC_TYPES:
            yield prefix + entry.name, entry.read_bytes()


def _pdf_policy(frame: bytes) -> str:
    """Names the frame's one script by its hash. A browser drops carriage returns before it hashes."""
    script = frame.partition(b'<script type="module">')[2].partition(b"</script>")[0].replace(b"\r", b"")
    return PDF_POLICY.format(script=base64.b64encode(hashlib.sha256(script).digest()).decode())


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name, value in HEADERS.items():
        response.headers.setdefault(name, value)


def _bytes(text: str) -> bytes:
    return text.encode(errors="replace")


def _same(given: str, secret: str) -> bool:
    return hmac.compare_digest(_bytes(given), _bytes(secret))


def _error(status: int, message: str) -> web.Response:
    return web.json_response({"error": message}, status=status)
