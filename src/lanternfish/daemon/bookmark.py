"""A private HTML file in the home that redirects to the web page, and that the user can bookmark.

The page's own address is unsafe to bookmark. While the daemon is not running, another program could take its
port, and would receive any long-lived secret that the address or the browser held.
"""

import html
from pathlib import Path

from lanternfish.runtime import Home

BOOKMARK_FILE = "bookmark.html"
_HEAD = '<!doctype html><html lang="en"><meta charset="utf-8"><title>Lanternfish</title>'


def bookmark_file_exists(home: Home) -> bool:
    return (home.path / BOOKMARK_FILE).exists()


def write_bookmark_redirect(home: Home, url: str | None) -> Path:
    """Rewrites the bookmark file to redirect to `url`, or to say that the daemon is stopped if it is None."""
    if url:
        home.write_file_atomically(
            BOOKMARK_FILE, f'{_HEAD}<meta http-equiv="refresh" content="0; url={html.escape(url)}">\n'
        )
    else:
        home.write_file_atomically(
            BOOKMARK_FILE,
            f"{_HEAD}<p>Lanternfish is not running. Start it with <code>lanternfish open</code>.\n",
        )
    return home.path.absolute() / BOOKMARK_FILE
