"""The local web page: its files, the API over HTTP, and playback. Nothing else imports `aiohttp`."""

from lanternfish.daemon.page.server import WebPageServer

__all__ = ["WebPageServer"]
