"""The local web page: its files, the API over HTTP, and playback. Nothing else imports `aiohttp`."""

from lanternfish.daemon.page.server import start_web_page_server

__all__ = ["start_web_page_server"]
