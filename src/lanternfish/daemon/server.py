"""Exposes the daemon's API on the control socket and the web page, whose threads are outside the loop."""

import contextlib
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated, Any

import msgspec

from lanternfish.client.client import Client
from lanternfish.client.events import FixityCheckLogged, event_to_json
from lanternfish.client.task import COMMIT_PATIENCE_S
from lanternfish.daemon import bookmark, standpoint
from lanternfish.daemon.daemon_api import DaemonApi
from lanternfish.daemon.followers import EventStream, OneShotStream
from lanternfish.library.requests import Request
from lanternfish.manifest.share_uri import MAX_LINK_TEXT_CHARACTERS
from lanternfish.runtime import EventLoopDriver, Home, Refused
from lanternfish.runtime.bridge import ThreadBridge

if TYPE_CHECKING:
    from lanternfish.daemon.page import WebPageServer

# The shortest time between batches of streamed events. Each batch costs a disk sync, to store the progress
# that it reports. The last batch does not wait.
MIN_BATCH_INTERVAL_S = 0.1


class GetPageUrl(Request, tag="page", frozen=True):
    """An API request for the web page's address, which starts the page's server if necessary."""

    # A link or invitation about which the page asks the user. The daemon keeps it out of the address.
    link: Annotated[str, msgspec.Meta(max_length=MAX_LINK_TEXT_CHARACTERS)] | None = None


class GetBookmark(Request, tag="bookmark", frozen=True):
    """An API request for a local file that opens the web page, and that can be bookmarked."""


class GetNetworkFile(Request, tag="network", frozen=True):
    """An API request for the text of the daemon's network file."""


class UseProxy(Request, tag="proxy", frozen=True):
    """An API request to try the proxy that a command's environment names, where UDP is blocked."""

    variables: dict[str, str]


class ApiServer:
    """Passes API calls from other threads to the event loop. It must not be called on the loop's thread."""

    def __init__(
        self, api: DaemonApi, driver: EventLoopDriver, home: Home, client: Client, page_port: int
    ) -> None:
        async def network_file(_: GetNetworkFile) -> str:
            return client.network.to_toml() if client.network else ""

        async def use_proxy(asked: UseProxy) -> None:
            client.use_proxy(asked.variables)

        self.api = api
        self.bridge = ThreadBridge(driver, "The daemon has stopped.")
        self._home = home
        self._page_port = page_port
        self._page: WebPageServer | None = None
        self._starting_page = threading.Lock()
        self._writing_bookmark = threading.Lock()
        self._stopping = False
        self._named: dict[str, EventStream] = {}  # The open streams whose callers have named them.
        api.register_handler(network_file, GetNetworkFile)
        api.register_handler(use_proxy, UseProxy)
        api.register_handler(
            lambda asked: driver.host.await_blocking_job(
                "page", lambda: {"url": self.start_page_and_get_url(asked.link)}
            ),
            GetPageUrl,
        )
        api.register_handler(lambda _: driver.host.await_blocking_job("page", self._bookmark), GetBookmark)

    def handle_call(self, method: str, params: dict[str, Any]) -> Any:
        """Returns an API method's result, or a generator of its events. Raises Refused on failure."""
        if method == standpoint.REASON:
            return standpoint.answer(params)
        if method == "finish":
            return self.bridge.run(self._finish(str(params.get("stream"))))
        if self.api.is_stream(method):
            return self._stream(method, params)
        return self.bridge.run(self.api.handle_request(method, params))

    def start_page_and_get_url(self, link: str | None = None) -> str:
        """Returns a new address of the page."""
        return self._started_page().new_address(link)

    def _started_page(self) -> "WebPageServer":
        """Returns the HTTP server, which is imported and started on the first call."""
        from lanternfish.daemon.page import WebPageServer

        with self._starting_page:
            if not self._page:
                self._page = WebPageServer(self.api, self.bridge, self._page_port, self._home)
            return self._page

    @contextlib.contextmanager
    def maintain_bookmark_file(self) -> Iterator[None]:
        """Keeps the bookmark file pointing at the web page while the daemon runs."""
        self._renew_bookmark()
        try:
            yield
        finally:
            self._stopping = True
            self._renew_bookmark()

    def _renew_bookmark(self) -> None:
        """Rewrites the bookmark file, if there is one, and deletes the addresses that no browser took.

        Errors, such as a port in use or a full disk, are ignored so that they do not stop the daemon.
        """
        bookmark.delete_handovers(self._home)
        with contextlib.suppress(Refused, OSError):
            if bookmark.bookmark_file_exists(self._home):
                self._bookmark()

    def _bookmark(self) -> dict[str, str]:
        with self._writing_bookmark:
            url = None if self._stopping else self._started_page().url_for_bookmark
            return {"url": bookmark.write_bookmark(self._home, url).as_uri()}

    async def _finish(self, name: str) -> list[dict[str, Any]]:
        """Stops a check before it answers, and returns any entry that the caller may not have heard of."""
        if not isinstance(stream := self._named.get(name), OneShotStream):
            return []
        task = stream.task
        await task.client.news.wait_until(lambda: not task.is_committing, COMMIT_PATIENCE_S)
        task.finishes_if_abandoned = False
        task.client.release_one_shot(task, task.host.now)
        return [event_to_json(one) for one in task.latest_events() if isinstance(one, FixityCheckLogged)]

    def _stream(self, method: str, params: dict[str, Any]) -> Iterator[dict[str, Any] | None]:
        """Yields events, with None as a heartbeat."""
        if method != "follow":
            # Send a heartbeat before starting the work. If the control socket has no room for another stream,
            # it closes this one here, and nothing has been started.
            yield None
        name = (params := dict(params)).pop("stream", None)
        stream = self.bridge.run(self.api.open_stream(method, params))
        if name:
            self._named[str(name)] = stream
        try:
            pause_s = 0.0
            while True:
                lines = self.bridge.run(stream.wait_for_events(pause_s))
                yield from lines
                if lines and "event" not in lines[-1]:
                    return
                yield None
                pause_s = MIN_BATCH_INTERVAL_S
        finally:
            if self._named.get(str(name)) is stream:
                del self._named[str(name)]
            self.bridge.post(stream.close)
