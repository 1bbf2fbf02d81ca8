"""Lists and searches a home's followed catalogues for the Python interface, whose results name the fields."""

from collections.abc import Mapping
from contextlib import closing
from typing import Any

from lanternfish.archive.dublin_core import SEARCH_FILTERS
from lanternfish.archive.pointer import unix_time_of_version
from lanternfish.archive.search import SearchIndex
from lanternfish.library.database import Database
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest.citation import ListedCollection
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
    held = {one.uri: one.catalogue for one in SubscriptionTable(database).list_all() if one.catalogue}
    uris, index, found = [*held], SearchIndex(held.values()), []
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
