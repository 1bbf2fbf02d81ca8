"""Puts the API on a real machine: behind the control socket's threads, and behind the web page."""

import contextlib
import threading
import time
from collections.abc import Iterator
from typing import Any

from lanternfish.client.client import Client
from lanternfish.daemon import bookmark
from lanternfish.daemon.api import Api, is_stream
from lanternfish.library.requests import Request
from lanternfish.runtime import Driver, Home, Refused
from lanternfish.runtime.bridge import Bridge

MIN_BATCH_INTERVAL = 0.1  # each batch of events costs a sync of the figures in it


class Page(Request, tag="page", frozen=True):
    """Asks for the page's address."""


class Bookmark(Request, tag="bookmark", frozen=True):
    """Asks for a file that leads to the page."""


class NetworkFile(Request, tag="network", frozen=True):
    """Asks for the text of the daemon's network file."""


class Server:
    """Answers for the daemon on any thread but the loop's."""

    def __init__(self, api: Api, driver: Driver, home: Home, client: Client, page_port: int) -> None:
        async def network_file(_: NetworkFile) -> str:
            return client.network.to_toml() if client.network else ""

        self._api = api
        self._bridge = Bridge(driver, "The daemon has stopped.")
        self._home = home
        self._page_port = page_port
        self._page_url: str | None = None
        self._starting_page = threading.Lock()
        api.offer(network_file, NetworkFile)
        api.offer(lambda _: driver.host.job("page", lambda: {"url": self.page_url()}), Page)
        api.offer(lambda _: driver.host.job("page", self._bookmark), Bookmark)

    def answer(self, method: str, params: dict[str, Any]) -> Any:
        """A method's result, or a generator of its events. Raises Refused."""
        if is_stream(method):
            return self._stream(method, params)
        return self._bridge.run(self._api.answer(method, params))

    def page_url(self) -> str:
        """The page is served only once it is asked for, and only then is its server imported."""
        from lanternfish.daemon.page import serve

        with self._starting_page:
            self._page_url = self._page_url or serve(self._api, self._bridge, self._page_port)
            return self._page_url

    @contextlib.contextmanager
    def keeping_bookmark(self) -> Iterator[None]:
        """For as long as the daemon runs. A port that is taken, or a full home, costs only the bookmark."""
        with contextlib.suppress(Refused, OSError):
            if bookmark.exists(self._home):
                self._bookmark()
        try:
            yield
        finally:
            with contextlib.suppress(Refused, OSError):
                if bookmark.exists(self._home):
                    bookmark.point(self._home, None)

    def _bookmark(self) -> dict[str, str]:
        return {"url": bookmark.point(self._home, self.page_url()).as_uri()}

    def _stream(self, method: str, params: dict[str, Any]) -> Iterator[dict[str, Any] | None]:
        """Yields events, with None as a heartbeat."""
        if method != "follow":
            yield None  # so that a command for which the socket has no room begins nothing
        follower = self._bridge.run(self._api.open_stream(method, params))
        try:
            while True:
                lines = self._bridge.run(follower.next_lines())
                yield from lines
                if lines and "event" not in lines[-1]:
                    return
                yield None
                time.sleep(MIN_BATCH_INTERVAL)
        finally:
            self._bridge.post(follower.close)
