"""Finds the followed catalogue whose seeders a download may ask, if the collection's own do not answer."""

import contextlib
from collections.abc import Callable

from lanternfish.archive.catalogue import count_entries, lists_link
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.host import Host
from lanternfish.library.database import Database
from lanternfish.manifest import ShareUri
from lanternfish.runtime.errors import Refused


def find_catalogue(
    host: Host, database: Database, uri: ShareUri, done: Callable[[ShareUri | None, float], None]
) -> None:
    """Chooses the first large catalogue that lists the link. Asking two would link their readers."""

    def find() -> ShareUri | None:
        for link, record in followed.items():
            with contextlib.suppress(OSError, Refused):
                document = (database.load_document(record.document) if record.document else None) or b""
                topic = CatalogueUri.parse(link).seeders_topic(count_entries(document))
                if topic and lists_link(document, str(uri)):
                    return topic
        return None

    if followed := database.choices.catalogues:
        host.run("finding catalogues", find, done)
