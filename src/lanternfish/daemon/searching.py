"""Lists and searches a home's followed catalogues for the Python interface, whose results name the fields."""

from collections.abc import Mapping
from contextlib import closing
from typing import Any

from lanternfish.archive.dublin_core import SEARCH_FILTERS
from lanternfish.archive.pointer import CatalogueUri, unix_time_of_version
from lanternfish.archive.search import SearchIndex
from lanternfish.library.database import Database
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest.citation import Citation, ListedCollection
from lanternfish.runtime.errors import Refused


def list_catalogues(database: Database) -> list[tuple[Any, ...]]:
    return [
        (
            str(one.uri),
            one.uri.fingerprint,
            one.catalogue.title if one.catalogue else None,
            one.catalogue.publisher if one.catalogue else None,
            one.version and unix_time_of_version(one.version),
            unix_time_of_version(one.newest.version),
        )
        for one in SubscriptionTable(database).list_all()
    ]


def search_catalogues(database: Database, words: str, filters: Mapping[str, str]) -> list[tuple[Any, ...]]:
    if filters.keys() - SEARCH_FILTERS:
        raise Refused(f"There is no such filter. The filters are {', '.join(SEARCH_FILTERS)}.")
    (uris, index), found = _index_for(database, words), []
    with closing(index.database):
        for at, item, _ in index.search(words, filters):
            about = item.to_dublin_core()
            lasting = ListedCollection(uris[at].key, item.lasting_name, item.id or "")
            found.append(
                (
                    item.name,
                    about.title or item.name,
                    item.link,
                    str(lasting),
                    item.files,
                    item.bytes,
                    about.specified_elements(),
                    str(uris[at]),
                )
            )
    return found


def search_files(database: Database, words: str) -> list[tuple[Any, ...]]:
    (uris, index), found = _index_for(database, words), []
    with closing(index.database):
        for row in index.search(words).rows:
            at, item, _ = index.hit(row)
            lasting = ListedCollection(uris[at].key, item.lasting_name, item.id or "")
            for path, about in index.matching_files(row, words, None)[1].items():
                found.append((path, about.specified_elements(), str(Citation(lasting, path)), item.link))
    return found


def _index_for(database: Database, words: str) -> tuple[list[CatalogueUri], SearchIndex]:
    held = {one.uri: one.catalogue for one in SubscriptionTable(database).list_all() if one.catalogue}
    return [*held], SearchIndex(held.values(), load_part=database.load_document, only_for=words)
