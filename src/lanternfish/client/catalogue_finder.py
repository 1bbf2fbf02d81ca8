"""Finds the catalogue whose seeders a download may ask, if the collection's own do not answer.

Asking tells that catalogue's publisher that a follower reads the link. Only the catalogue through which the
link came is therefore asked: by a lasting link, its entry on the page, or a mirror. A bare link asks none.
"""

import contextlib
from collections.abc import Callable, Sequence
from pathlib import Path

from lanternfish.archive.catalogue import count_entries, lists_link
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.library.database import Database
from lanternfish.manifest import ShareUri
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home

MAX_REMEMBERED_ORIGINS = 4096  # Beyond this many, the oldest counts as a link that came by itself.

# The catalogue through which each link came, by home and exact link. It is not stored, because it would show
# what has been read. It belongs to the process, because `get` resolves and fetches in two sessions.
_origins: dict[Path, dict[str, str]] = {}


def origins_in(home: Home) -> dict[str, str]:
    return _origins.setdefault(home.path, {})


def note_origin(database: Database, catalogue: str, link: str) -> None:
    (origins := origins_in(database.home)).pop(link, None)
    origins[link] = catalogue
    evict_oldest_entries(origins, MAX_REMEMBERED_ORIGINS)


def find_catalogue(
    host: Host, views: Sequence[Database], uri: ShareUri, done: Callable[[ShareUri | None, float], None]
) -> None:
    """Calls back with the topic of that catalogue's seeders, if it is large and still lists the link.

    `views` are the node's clients' views of the home, the newest of which is last.
    """
    for database in reversed(views):
        origin = origins_in(database.home).get(str(uri), "")
        if record := database.choices.catalogues.get(origin):
            break
    else:
        return

    def find() -> ShareUri | None:
        with contextlib.suppress(OSError, Refused):
            document = (record.document and database.load_document(record.document)) or b""
            topic = CatalogueUri.parse(origin).seeders_topic(count_entries(document))
            if topic and lists_link(document, str(uri)):
                return topic
        return None

    host.run("finding catalogues", find, done)
