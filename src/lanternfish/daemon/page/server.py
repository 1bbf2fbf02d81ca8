"""The web page's HTTP server, and the rules that keep out other websites and other users of this machine.

- The server listens only on loopback, and checks the Host header, which defeats DNS rebinding.
- The page has a new origin at each start (`origin.py`), and a tab ends with its daemon (`tabs.py`).
- A browser is sent here only after the daemon has shown that it is the one that answers (`../bookmark.py`).
- API calls need a token in a header (`tokens.py`). A cookie would also be sent to every other port.
- A media player cannot send headers, so a file's URL contains a ticket that is valid for one collection.
- A collection's files are never served with a content type that a browser would execute.
"""

import asyncio
import threading
from typing import Any

from aiohttp import web

from lanternfish.daemon import bookmark
from lanternfish.daemon.daemon_api import DaemonApi
from lanternfish.daemon.page import site
from lanternfish.daemon.page.connection_limiter import ConnectionLimiter
from lanternfish.daemon.page.origin import HOSTS_FOR_PROGRAMS, listen_at_new_origin
from lanternfish.daemon.page.playback import MediaRequestHandler
from lanternfish.daemon.page.tabs import Tabs
from lanternfish.daemon.page.tokens import Tokens, is_same_secret
from lanternfish.host.bounds import evict_oldest_entries
from lanternfish.runtime.bridge import ThreadBridge
from lanternfish.runtime.control_socket import MAX_REQUEST_BYTES
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home

# The most collections that tabs can be viewing. A tab that shows one renews its entry every second.
MAX_VIEWED_COLLECTIONS = 1000

READABLE_BY_FILES = {"Access-Control-Allow-Origin": "null"}  # The origin of a page that is a local file.


class WebPageServer:
    """Routes and authenticates the web page's HTTP requests: static files, API calls and file content."""

    def __init__(self, api: DaemonApi, bridge: ThreadBridge, port: int, home: Home) -> None:
        """Serves the page on a background thread until the process ends."""
        self._origin = listen_at_new_origin(port)
        self._home = home
        self._loop = asyncio.new_event_loop()
        self._tokens = Tokens()
        self._tabs = Tabs(self._call_from_tab)
        # The links of the collections that tabs have shown, by the code that stands for each in its URLs.
        self._viewed: dict[str, str] = {}
        self._daemon = api
        self._bridge = bridge
        self._limiter = ConnectionLimiter()
        self._playback = MediaRequestHandler(bridge, api.player)
        threading.Thread(target=self._loop.run_until_complete, args=(self._run(),), daemon=True).start()

    def new_address(self, link: str | None = None) -> str:
        """Returns a URL with a new token. The tab that opens it asks the user about `link`, if given."""
        token = self._tokens.issue_for_address(link)
        self._loop.call_soon_threadsafe(
            self._loop.call_later, bookmark.HANDOVER_LIFETIME_S, self._delete_handover, token
        )
        return f"http://{self._origin.authority}/#{token}"

    @property
    def url_for_bookmark(self) -> str:
        """Where a bookmark asks for a handover file. The URL itself gives access to nothing."""
        return f"http://{self._origin.authority}/bookmark/{self._tokens.mac('bookmark', '')}/"

    def _delete_handover(self, token: str) -> None:
        self._loop.run_in_executor(None, bookmark.delete_handovers, self._home, token)

    async def _run(self) -> None:
        async def guard(request: web.Request, handler: site.HttpHandler) -> web.StreamResponse:
            return self._refusal(request) or await handler(request)

        routes = [
            web.post("/api/{method}", self._api),
            web.get(r"/content/{id}/{ticket}/{file:\d{1,9}}", self._content),
            web.get(r"/content/{code}/{file:\d{1,9}}", self._viewed_content),
            web.get("/tab", self._tab, allow_head=False),
            web.get("/bookmark/{code}/{nonce:[0-9-]{1,48}}", self._bookmark, allow_head=False),
            web.get("/proof/{nonce:[0-9a-f]{16}}", self._proof, allow_head=False),
        ]
        await site.serve(
            "index.html", routes, guard, MAX_REQUEST_BYTES, self._limiter, self._origin.listeners
        )

    def _refusal(self, request: web.Request) -> web.Response | None:
        host = request.headers.get("Host")
        is_from_program = request.path.startswith(("/api/", "/content/")) and host in [
            f"{name}:{self._origin.port}" for name in HOSTS_FOR_PROGRAMS
        ]
        if host != self._origin.authority and not is_from_program:
            return site.error(403, "This page answers only at the address that `lanternfish page` prints.")
        origin = request.headers.get("Origin", f"http://{host}")
        is_from_file = origin == "null" and request.path.startswith(("/bookmark/", "/proof/"))
        if origin != f"http://{host}" and not is_from_file:
            return site.error(403, "Other sites may not use this page.")
        return None

    async def _bookmark(self, request: web.Request) -> web.Response:
        if not is_same_secret(request.match_info["code"], self._tokens.mac("bookmark", "")):
            return site.error(403, "That bookmark is out of date.")
        self._limiter.keep(request.transport)
        nonce = request.match_info["nonce"]
        try:
            await asyncio.to_thread(bookmark.hand_over_to_bookmark, self._home, nonce, self.new_address())
        except OSError:
            return site.error(500, "The address could not be saved in the home.")
        return web.Response(headers=READABLE_BY_FILES)

    async def _proof(self, request: web.Request) -> web.Response:
        token = self._tokens.token_with_nonce(request.match_info["nonce"])
        return web.Response(text=bookmark.proof_of_token(token), headers=READABLE_BY_FILES)

    async def _tab(self, request: web.Request) -> web.StreamResponse:
        offered = [one.strip() for one in request.headers.get("Sec-WebSocket-Protocol", "").split(",")]
        if not (admission := self._tokens.admit_tab(offered)):
            return site.error(
                401, "This page needs its key. Open the whole address printed by: lanternfish page"
            )
        self._limiter.exempt(request.transport)
        for token in filter(self._tokens.is_spent, offered):
            self._delete_handover(token)
        try:
            return await self._tabs.serve(request, admission)
        finally:
            self._tokens.end_tab(admission.token)

    async def _api(self, request: web.Request) -> web.Response:
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        if not (scheme == "Bearer" and self._tokens.admits_program(token)):
            return site.error(
                401, "That token is wrong, or a browser has used it. Get one with: lanternfish page"
            )
        self._limiter.keep(request.transport)
        params = await site.read_json(request)
        method = request.match_info["method"]
        try:
            result = await self._call(method, params)
        except Refused as refusal:
            return web.json_response(refusal.to_json(), status=400)
        if method == "show":
            result["ticket"] = self._ticket(result["id"], result["link"])
        elif method == "look":
            result["ticket"] = self._ticket(result["link"], result["link"])
        return web.json_response({"result": result})

    async def _call(self, method: str, params: object) -> Any:
        if not isinstance(params, dict):
            raise Refused("Send the parameters as one JSON object.")
        # Shield the call from cancellation, so that it completes even if the caller disconnects.
        return await asyncio.shield(
            asyncio.wrap_future(self._bridge.submit(self._daemon.handle_request(method, params)))
        )

    async def _call_from_tab(self, method: str, params: object) -> Any:
        result = await self._call(method, params)
        if method == "look":
            # A browser records the URLs of files, and a player repeats them to whoever holds the port, so
            # they must not contain the link.
            code = self._tokens.mac("viewed", result["link"])
            self._viewed[code] = self._viewed.pop(code, result["link"])
            evict_oldest_entries(self._viewed, MAX_VIEWED_COLLECTIONS)
            result["content"] = f"content/{code}"
        return result

    async def _viewed_content(self, request: web.Request) -> web.StreamResponse:
        link = self._viewed.get(request.match_info["code"])
        return await self._respond(request, link, self._ticket(link, link)) if link else _wrong_ticket()

    async def _content(self, request: web.Request) -> web.StreamResponse:
        return await self._respond(request, request.match_info["id"], request.match_info["ticket"])

    async def _respond(self, request: web.Request, id: str, ticket: str) -> web.StreamResponse:
        if is_same_secret(ticket.partition("-")[0], self._tokens.mac("transfer", id)):
            self._limiter.keep(request.transport)
            try:
                manifest = await self._playback.fetch_manifest(id)
                if is_same_secret(ticket, self._ticket(id, str(manifest.uri))):
                    return await self._playback.respond(
                        request, id, manifest, int(request.match_info["file"])
                    )
            except Refused as refusal:
                return site.error(404, str(refusal))
        return _wrong_ticket()

    def _ticket(self, id: str, link: str | None) -> str:
        """Returns the ticket that authorises reading a transfer's files, bound to its current link.

        A share keeps its id when its files change, but gets a new link. The old ticket then stops working, so
        a player that seeks cannot receive bytes of a different file.
        """
        return f"{self._tokens.mac('transfer', id)}-{self._tokens.mac('link', f'{id} {link}')}"


def _wrong_ticket() -> web.Response:
    return site.error(403, "That ticket is wrong or out of date. Open the file from the page again.")
