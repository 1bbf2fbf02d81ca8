"""The web page's HTTP server, and the rules that keep out other websites and other users of this machine.

- The server listens only on loopback, and checks the Host header, which defeats DNS rebinding.
- API calls need a token in a header. A cookie would also be sent to every other port of this machine.
- A media player cannot send headers, so a file's URL contains a ticket that is valid for one collection.
- A collection's files are never served with a content type that a browser would execute.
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
from lanternfish.daemon.page.connection_limiter import ConnectionLimiter
from lanternfish.daemon.page.playback import MediaRequestHandler
from lanternfish.runtime.bridge import ThreadBridge
from lanternfish.runtime.control_socket import MAX_REQUEST_BYTES
from lanternfish.runtime.errors import Refused, describe_os_error

HttpHandler = Callable[[web.Request], Awaitable[web.StreamResponse]]

STATIC_FILE_MIME_TYPES = {
    "html": "text/html",
    "css": "text/css",
    "js": "text/javascript",
    "json": "application/json",
    "svg": "image/svg+xml",
    "wasm": "application/wasm",
}
SECURITY_HEADERS = {
    # Otherwise the browser's cache would keep a record of what the user has read.
    "Cache-Control": "no-store",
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

# PDFs are rendered in a sandboxed frame that has its own origin and may not load any URL. The page passes the
# PDF to the frame with postMessage.
PDF_VIEWER_PAGE = "pdf.html"
PDF_CONTENT_SECURITY_POLICY = (
    "sandbox allow-scripts; default-src 'none'; script-src 'sha256-{script}' blob: 'wasm-unsafe-eval'; "
    "style-src 'unsafe-inline'; base-uri 'none'; form-action 'none'; frame-ancestors 'self'"
)

# Suppress the traceback that aiohttp logs for each malformed request, since any user of this machine could
# flood the log with them.
_QUIET = logging.getLogger(__name__)
_QUIET.addFilter(lambda record: not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError)))


def start_web_page_server(api: Api, bridge: ThreadBridge, port: int) -> str:
    """Serves the web page on a background thread until the process ends. Returns its URL, with the token."""
    try:
        listener = socket.create_server(("127.0.0.1", port))
    except OSError as error:
        raise Refused(
            f"Cannot serve the page on port {port}: {describe_os_error(error)}. Change --page-port."
        ) from None
    site = WebPageServer(api, bridge, listener.getsockname()[1])
    threading.Thread(target=asyncio.run, args=(site.run(listener),), daemon=True).start()
    return f"http://127.0.0.1:{site.port}/#{site.token}"


class WebPageServer:
    """Routes and authenticates the web page's HTTP requests: static files, API calls and file content."""

    def __init__(self, api: Api, bridge: ThreadBridge, port: int) -> None:
        self.port = port
        # The token changes at every start, because another program could have used the port in between and
        # captured the old one.
        self.token = secrets.token_urlsafe(24)
        self._daemon = api
        self._bridge = bridge
        self._limiter = ConnectionLimiter()
        self._playback = MediaRequestHandler(bridge, api.player)
        self._static = dict(_read_static(resources.files(__package__) / "static"))

    async def run(self, listener: socket.socket) -> None:
        @web.middleware
        async def guard(request: web.Request, handler: HttpHandler) -> web.StreamResponse:
            return self._refusal(request) or await handler(request)

        app = web.Application(middlewares=[guard], client_max_size=MAX_REQUEST_BYTES)
        app.on_response_prepare.append(_add_headers)
        app.router.add_post("/api/{method}", self._api)
        app.router.add_get(r"/content/{id}/{ticket}/{file:\d{1,9}}", self._content, allow_head=False)
        app.router.add_get("/{name:[a-z0-9./]*}", self._file)
        runner = web.AppRunner(app, access_log=None, logger=_QUIET, handler_cancellation=True)
        await runner.setup()
        assert runner.server
        await self._limiter.accept_forever(listener, runner.server)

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
        headers = {"Content-Security-Policy": _pdf_policy(body)} if name == PDF_VIEWER_PAGE else None
        return web.Response(
            body=body, content_type=STATIC_FILE_MIME_TYPES[name.rpartition(".")[2]], headers=headers
        )

    async def _api(self, request: web.Request) -> web.Response:
        if not _same(request.headers.get("Authorization", ""), f"Bearer {self.token}"):
            return _error(401, "This page needs its key. Open the whole address printed by: lanternfish page")
        self._limiter.mark_authenticated(request.transport)
        try:
            params = await request.json()
        except (ValueError, LookupError, RecursionError):
            params = None
        if not isinstance(params, dict):
            return _error(400, "Send the parameters as one JSON object.")
        method = request.match_info["method"]
        try:
            # Shield the call from cancellation, so that it completes even if the browser disconnects.
            result = await asyncio.shield(
                asyncio.wrap_future(self._bridge.submit(self._daemon.handle_request(method, params)))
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
        if _same(ticket.partition("-")[0], self._mac(id)):
            self._limiter.mark_authenticated(request.transport)
            try:
                manifest = await self._playback.fetch_manifest(id)
                if _same(ticket, self._ticket(id, str(manifest.uri))):
                    return await self._playback.respond(request, id, manifest, int(file))
            except Refused as refusal:
                return _error(404, str(refusal))
        return _error(403, "That ticket is wrong or out of date. Open the file from the page again.")

    def _ticket(self, id: str, link: str | None) -> str:
        """Returns the ticket that authorises reading a transfer's files, bound to its current link.

        A share keeps its id when its files change, but gets a new link. The old ticket then stops working, so
        a player that seeks cannot receive bytes of a different file.
        """
        return f"{self._mac(id)}-{self._mac(f'{id} {link}')}"

    def _mac(self, text: str) -> str:
        return hmac.digest(self.token.encode(), _bytes(text), "sha256")[:16].hex()


def _read_static(folder: Traversable, prefix: str = "") -> Iterator[tuple[str, bytes]]:
    for entry in folder.iterdir():
        if entry.is_dir():
            yield from _read_static(entry, f"{prefix}{entry.name}/")
        elif entry.name.rpartition(".")[2] in STATIC_FILE_MIME_TYPES:
            yield prefix + entry.name, entry.read_bytes()


def _pdf_policy(frame: bytes) -> str:
    """Returns a content security policy that allows only the PDF frame's inline script, by its hash.

    Browsers remove carriage returns before hashing a script, so this function does too.
    """
    script = frame.partition(b'<script type="module">')[2].partition(b"</script>")[0].replace(b"\r", b"")
    return PDF_CONTENT_SECURITY_POLICY.format(
        script=base64.b64encode(hashlib.sha256(script).digest()).decode()
    )


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name, value in SECURITY_HEADERS.items():
        response.headers.setdefault(name, value)


def _bytes(text: str) -> bytes:
    return text.encode(errors="replace")


def _same(given: str, secret: str) -> bool:
    return hmac.compare_digest(_bytes(given), _bytes(secret))


def _error(status: int, message: str) -> web.Response:
    return web.json_response({"error": message}, status=status)
