"""Searches catalogues by title, Dublin Core description and file name, with SQLite's full-text index.

The index is kept in memory, so neither it nor any query touches the disk. One thread may use it at a time.
"""

import heapq
import re
import sqlite3
import unicodedata
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.dublin_core import SEARCH_FILTERS

# Only this many characters and words of a search query are used.
MAX_QUERY_CHARACTERS = 10_000
MAX_QUERY_WORDS = 16
# Only this many of the commonest values are suggested for each search filter. Rarer values still work.
MAX_FACET_VALUES = 30

# The most filter values indexed for one catalogue. One short date range can expand to 32 values.
MAX_INDEXED_FACET_VALUES = 300_000
# Unicode normalisation can expand one character into eighteen. Normalised text is truncated to the original's
# length in UTF-8 bytes plus this many characters.
MAX_NORMALISATION_GROWTH = 32
_SLICE = 1024  # Text is normalised in slices of this many characters.

# Scripts that are written without spaces, such as Chinese and Thai, are indexed one character at a time and
# searched for as phrases.
_UNSPACED = re.compile("[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff]")
_WORD = re.compile(r"[^\W_]+")


class SearchHit(NamedTuple):
    """One collection in the results of a search."""

    catalogue: int  # The catalogue's index in the list of indexed catalogues.
    item: CatalogueEntry
    place: int  # The collection's index within its catalogue.
    facets: tuple[tuple[str, str], ...]


class SearchIndex:
    """An in-memory full-text index of the collections in several catalogues."""

    def __init__(self, catalogues: Sequence[Catalogue]) -> None:
        self.hits = [hit for at, one in enumerate(catalogues) for hit in _hits_of(one, at)]
        self._database = sqlite3.connect(":memory:", check_same_thread=False)
        self._database.execute("PRAGMA temp_store = MEMORY")
        self._database.execute(
            "CREATE VIRTUAL TABLE texts USING fts5(title, description, names, content='', prefix='1 2')"
        )
        self._database.executemany(
            "INSERT INTO texts (rowid, title, description, names) VALUES (?, ?, ?, ?)",
            (
                (row, *(_spaced(_plain(text)) for text in _texts(hit.item)))
                for row, hit in enumerate(self.hits)
            ),
        )
        self._database.commit()

    def search(self, query: str) -> list[SearchHit]:
        """Returns the matching collections, best first.

        Each word of the query must match the start of a word, ignoring case and accents.
        """
        if not (words := _words(query)):
            return [] if query.strip() else self.hits
        rows = self._database.execute(
            "SELECT rowid FROM texts WHERE texts MATCH ? ORDER BY bm25(texts, 10, 3, 1)",
            [" ".join(f'"{_spaced(word)}"*' for word in words)],
        )
        return [self.hits[row] for (row,) in rows]


def apply_search_filters(hits: list[SearchHit], filters: Mapping[str, str]) -> list[SearchHit]:
    """Returns the search results that match every filter, ignoring case."""
    for name, value in filters.items():
        wanted = value.casefold()
        hits = [
            hit for hit in hits if any(one == name and text.casefold() == wanted for one, text in hit.facets)
        ]
    return hits


def count_facets(hits: Sequence[SearchHit]) -> dict[str, list[tuple[str, int]]]:
    """Returns each filter's commonest values among the search results, with a count for each."""
    counts: dict[str, dict[str, tuple[str, int]]] = {name: {} for name in SEARCH_FILTERS}
    for (name, text), count in Counter(facet for hit in hits for facet in hit.facets).most_common():
        commonest_spelling, others = counts[name].get(text.casefold(), (text, 0))
        counts[name][text.casefold()] = commonest_spelling, count + others
    return {
        name: heapq.nsmallest(MAX_FACET_VALUES, values.values(), key=lambda pair: (-pair[1], pair[0]))
        for name, values in counts.items()
    }


def file_names_matching_query(item: CatalogueEntry, query: str) -> list[str]:
    """Returns the collection's file names that contain the most query words, or all names if none matches."""
    names = item.names or ()
    words = _words(query)
    scores = [sum(word in name for word in words) for name in map(_plain, names)] if words else []
    best = max(scores, default=0)
    return [name for name, score in zip(names, scores, strict=True) if score == best] if best else [*names]


def _hits_of(catalogue: Catalogue, at: int) -> Iterator[SearchHit]:
    room = MAX_INDEXED_FACET_VALUES
    for place, item in enumerate(catalogue.collections):
        facets = tuple(item.about.search_facets())[:room] if item.about and room else ()
        room -= len(facets)
        yield SearchHit(at, item, place, facets)


def _texts(item: CatalogueEntry) -> tuple[str, str, str]:
    """Returns a collection's text for the index's three columns: title, description and file names."""
    about = item.about.specified_elements() if item.about else {}
    titles = item.name, about.pop("title", "")
    others = *about.pop("subject", ()), *about.values(), item.description
    return "\n".join(titles), "\n".join(others), "\n".join(item.names or ())


def _words(query: str) -> list[str]:
    return _WORD.findall(_plain(query[:MAX_QUERY_CHARACTERS]))[:MAX_QUERY_WORDS]


def _spaced(text: str) -> str:
    return text if text.isascii() else _UNSPACED.sub(r" \g<0> ", text)


def _plain(text: str) -> str:
    """Folds case and removes accents, within `MAX_NORMALISATION_GROWTH`."""
    if text.isascii():
        return text.lower()
    room = len(text.encode(errors="replace")) + MAX_NORMALISATION_GROWTH
    slices = []
    for start in range(0, len(text), _SLICE):
        folded = unicodedata.normalize("NFKD", text[start : start + _SLICE]).casefold()
        slices.append("".join(c for c in folded if not unicodedata.combining(c))[:room])
        room -= len(slices[-1])
        if not room:
            break
    return "".join(slices)
