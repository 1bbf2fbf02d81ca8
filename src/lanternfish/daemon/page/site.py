"""What the owner's page and a gateway serve alike: the static files, the security headers, and no log."""

import asyncio
import base64
import functools
import hashlib
import logging
import socket
from collections.abc import Awaitable, Callable, Iterable, Iterator
from importlib import resources
from importlib.resources.abc import Traversable

from aiohttp import web
from aiohttp.http import HttpProcessingError

from lanternfish.daemon.page.connection_limiter import ConnectionLimiter

HttpHandler = Callable[[web.Request], Awaitable[web.StreamResponse]]

STATIC_FILE_MIME_TYPES = {
    "html": "text/html",
    "css": "text/css",
    "js": "text/javascript",
    "json": "application/json",
    "svg": "image/svg+xml",
    "wasm": "application/wasm",
    "bcmap": "application/octet-stream",
    "pfb": "application/octet-stream",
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

# PDFs, and pictures that browsers cannot read, are decoded in sandboxed frames. Each has its own origin, and
# may not load any URL. The page passes it the bytes with postMessage.
SANDBOXED_FRAMES = ("pdf.html", "picture.html")
FRAME_CONTENT_SECURITY_POLICY = (
    "sandbox allow-scripts; default-src 'none'; script-src 'sha256-{script}' blob: 'wasm-unsafe-eval'; "
    "style-src 'unsafe-inline'; base-uri 'none'; form-action 'none'; frame-ancestors 'self'"
)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """Drops malformed requests, which could flood the log. Our own errors are kept, but not who met them."""
    record.msg, record.args = "A request to the web page has failed.", ()
    return not (
        record.exc_info and isinstance(record.exc_info[1], HttpProcessingError | web.RequestPayloadError)
    )


_QUIET = logging.getLogger(__name__)
_QUIET.addFilter(_is_worth_logging)


async def serve(
    front_page: str,
    routes: Iterable[web.RouteDef],
    guard: Callable[[web.Request, HttpHandler], Awaitable[web.StreamResponse]],
    max_request_bytes: int,
    limiter: ConnectionLimiter,
    listeners: Iterable[socket.socket],
) -> None:
    """Serves the routes and the static files for ever. Every request goes through `guard`."""
    static = static_files()

    async def file(request: web.Request) -> web.Response:
        name = request.match_info["name"] or front_page
        if name not in static:
            return error(404, "There is no such file.")
        body = static[name]
        headers = {"Content-Security-Policy": _frame_policy(body)} if name in SANDBOXED_FRAMES else None
        return web.Response(
            body=body, content_type=STATIC_FILE_MIME_TYPES[name.rpartition(".")[2]], headers=headers
        )

    @web.middleware
    async def guarded(request: web.Request, handler: HttpHandler) -> web.StreamResponse:
        return await guard(request, handler)

    app = web.Application(middlewares=[guarded], client_max_size=max_request_bytes)
    app.on_response_prepare.append(_add_headers)
    app.add_routes([*routes, web.get("/{name:[A-Za-z0-9./-]*}", file)])
    runner = web.AppRunner(app, access_log=None, logger=_QUIET, handler_cancellation=True)
    await runner.setup()
    assert runner.server
    await asyncio.gather(*(limiter.accept_forever(listener, runner.server) for listener in listeners))


@functools.cache
def static_files() -> dict[str, bytes]:
    return dict(_read_static(resources.files(__package__) / "static"))


async def read_json(request: web.Request) -> object:
    """Returns None for a body that is not JSON."""
    try:
        return await request.json()
    except (ValueError, LookupError, RecursionError):
        return None


def error(status: int, message: str) -> web.Response:
    return web.json_response({"error": message}, status=status)


def _read_static(folder: Traversable, prefix: str = "") -> Iterator[tuple[str, bytes]]:
    for entry in folder.iterdir():
        if entry.is_dir():
            yield from _read_static(entry, f"{prefix}{entry.name}/")
        elif entry.name.rpartition(".")[2] in STATIC_FILE_MIME_TYPES:
            yield prefix + entry.name, entry.read_bytes()


def _frame_policy(frame: bytes) -> str:
    """Returns a content security policy that allows only a frame's inline script, by its hash.

    Browsers remove carriage returns before hashing a script, so this function does too.
    """
    script = frame.partition(b'<script type="module">')[2].partition(b"</script>")[0].replace(b"\r", b"")
    return FRAME_CONTENT_SECURITY_POLICY.format(
        script=base64.b64encode(hashlib.sha256(script).digest()).decode()
    )


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name, value in SECURITY_HEADERS.items():
        response.headers.setdefault(name, value)
