"""Says which earlier collection each path of a publication continues: the one whose place it is.

The description, the allowed editions, the lasting link and the usage all follow from that. On a new computer
no place is known, so the catalogue's names stand in for them. Every function here blocks.
"""

import os
from collections import Counter
from collections.abc import Callable, Mapping
from typing import NamedTuple

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.library.records import IssuedLink, PublishedCollection, hashed_record_key
from lanternfish.library.requests import Moves


class Succession(NamedTuple):
    """The collections that editions have listed, and the one that each of a request's paths continues."""

    listed: tuple[PublishedCollection, ...] = ()  # By the last edition.
    retired: tuple[PublishedCollection, ...] = ()
    predecessors: Mapping[str, PublishedCollection] = {}

    @property
    def dropped(self) -> list[PublishedCollection]:
        """The last edition's collections that no path continues."""
        continued = {one.key for one in self.predecessors.values()}
        return [one for one in self.listed if one.key not in continued]


def find_succession(
    database: Database, roots: Mapping[str, str], moved: Moves = (), links: Mapping[str, str] = {}
) -> Succession:
    """`roots` has the real path of each of a publication's paths, and `links` their links, once hashed."""
    choices = database.choices
    if edition := choices.published_edition:
        retired = choices.retired_collections()
        known = {one.root: one for one in (*retired, *edition.listings)}
        found = {path: known[root] for path, root in roots.items() if root in known}
        return Succession(edition.listings, retired, found)
    last = last_published_catalogue(database)
    listed = tuple(
        PublishedCollection(one.name, "", one.link, id=hashed_record_key(one.link), names=(one.lasting_name,))
        for one in (last.collections if last else ())
    )
    declared = {os.path.normpath(new): os.path.basename(os.path.normpath(old)) for old, new in moved}
    marks: list[tuple[Callable[[str], str | None], Callable[[PublishedCollection], str]]] = [
        (declared.get, lambda one: one.lasting_names[0]),
        (links.get, lambda one: one.link),
        (os.path.basename, lambda one: one.name),
    ]
    found = {}
    for mark_of_path, mark_of_entry in marks:
        paths, taken = [path for path in roots if path not in found], {one.key for one in found.values()}
        free = [one for one in listed if one.key not in taken]
        counts = Counter(map(mark_of_path, paths)), Counter(map(mark_of_entry, free))
        entries = {mark_of_entry(one): one for one in free}
        for path in paths:
            if (mark := mark_of_path(path)) and counts[0][mark] == counts[1][mark] == 1:
                found[path] = entries[mark]
    return Succession(listed, (), found)


def links_listed_for(choices: LibrarySnapshot, root: str) -> list[IssuedLink]:
    """Returns the links that editions have listed for the collection at a real path."""
    return [one for one in choices.issued_links_of_path(root) if one.listed]
