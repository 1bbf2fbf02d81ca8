"""A private file in the home that leads to the page, and so can be bookmarked.

The page's own address cannot be. While the daemon is down anybody may take its port, and would be handed
whatever lasting secret the address or the browser held for it.
"""

import html
from pathlib import Path

from lanternfish.runtime import Home

NAME = "bookmark.html"
_HEAD = '<!doctype html><html lang="en"><meta charset="utf-8"><title>Lanternfish</title>'


def exists(home: Home) -> bool:
    return (home.path / NAME).exists()


def point(home: Home, url: str | None) -> Path:
    """Points the bookmark at the page, or with None says that there is no page."""
    if url:
        home.write(NAME, f'{_HEAD}<meta http-equiv="refresh" content="0; url={html.escape(url)}">\n')
    else:
        home.write(
            NAME, f"{_HEAD}<p>Lanternfish is not running. Start it with <code>lanternfish open</code>.\n"
        )
    return home.path.absolute() / NAME
