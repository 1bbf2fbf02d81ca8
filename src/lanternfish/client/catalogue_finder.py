"""Finds the followed catalogue whose seeders a download may ask, if the collection's own do not answer."""

import contextlib
from collections.abc import Callable
from pathlib import Path

from lanternfish.archive.catalogue import count_entries, lists_link
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.library.database import Database
from lanternfish.manifest import ShareUri
from lanternfish.runtime.errors import Refused

MAX_REMEMBERED_CITATIONS = 4096  # Beyond this many, the oldest counts as a link that came by itself.

# The catalogue in which each lasting link was resolved, by home and exact link. It is not stored, because it
# would show what has been read. It belongs to the process, because `get` resolves and fetches on two nodes.
_cited: dict[tuple[Path, str], str] = {}


def note_citation(database: Database, link: str, catalogue: CatalogueUri) -> None:
    _cited.pop(key := (database.path, link), None)
    _cited[key] = str(catalogue)
    evict_oldest_entries(_cited, MAX_REMEMBERED_CITATIONS)


def find_catalogue(
    host: Host, database: Database, uri: ShareUri, done: Callable[[ShareUri | None, float], None]
) -> None:
    """Chooses one large catalogue that lists the link, because asking two would link their readers.

    After a lasting link, only its own catalogue may be chosen. Otherwise it is the first that is followed.
    """

    def find() -> ShareUri | None:
        for link, record in followed.items():
            with contextlib.suppress(OSError, Refused):
                document = (database.load_document(record.document) if record.document else None) or b""
                topic = CatalogueUri.parse(link).seeders_topic(count_entries(document))
                if topic and lists_link(document, str(uri)):
                    return topic
        return None

    cited = _cited.get((database.path, str(uri)))
    followed = {
        link: record
        for link, record in database.choices.catalogues.items()
        if (link == cited if cited else not record.is_only_cited)
    }
    if followed:
        host.run("finding catalogues", find, done)
