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

from lanternfish.archive.catalogue import MAX_NAMES_EACH, Catalogue, Item
from lanternfish.archive.dublin_core import FILTERS

MAX_WORDS = 16  # of a query; the rest are ignored
MAX_FACET_VALUES = 30  # that are offered for each filter; rarer ones can still be asked for

# A catalogue's text comes from a stranger. Text beyond these limits cannot be searched for.
MAX_TEXT = MAX_NAMES_EACH  # characters of one collection's title, description or list of names
MAX_NAMES_SEARCHED = MAX_NAMES_EACH // 8  # in one collection; our own publisher lists fewer
MAX_FACETS = 300_000  # values that filters can match, in one catalogue; a short date can stand for 32
# Normalisation can turn one character into eighteen. A text may come out with as many characters as it had
# bytes in UTF-8, and this many more.
MAX_GROWTH = 32
_SLICE = 1024  # characters that are normalised at a time

# Scripts that are written without spaces are indexed by the character, and searched for as phrases.
_UNSPACED = re.compile("[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff]")
_WORD = re.compile(r"[^\W_]+")


class Hit(NamedTuple):
    catalogue: int  # its place among those that were indexed
    item: Item
    place: int  # the item's, in its catalogue
    facets: tuple[tuple[str, str], ...]


class Index:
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

    def search(self, query: str) -> list[Hit]:
        """The hits, best first. Each word of the query must begin a word, whatever its case and accents."""
        if not (words := _words(query)):
            return [] if query.strip() else self.hits
        rows = self._database.execute(
            "SELECT rowid FROM texts WHERE texts MATCH ? ORDER BY bm25(texts, 10, 3, 1)",
            [" ".join(f'"{_spaced(word)}"*' for word in words)],
        )
        return [self.hits[row] for (row,) in rows]


def filtered(hits: list[Hit], filters: Mapping[str, str]) -> list[Hit]:
    """The hits that have each filter's value, in any case."""
    for name, value in filters.items():
        wanted = value.casefold()
        hits = [
            hit for hit in hits if any(one == name and text.casefold() == wanted for one, text in hit.facets)
        ]
    return hits


def count_facets(hits: Sequence[Hit]) -> dict[str, list[tuple[str, int]]]:
    """For each filter, its commonest values among the hits, each with the number of hits that have it."""
    counts: dict[str, dict[str, tuple[str, int]]] = {name: {} for name in FILTERS}
    for (name, text), count in Counter(facet for hit in hits for facet in hit.facets).most_common():
        commonest_spelling, others = counts[name].get(text.casefold(), (text, 0))
        counts[name][text.casefold()] = commonest_spelling, count + others
    return {
        name: heapq.nsmallest(MAX_FACET_VALUES, values.values(), key=lambda pair: (-pair[1], pair[0]))
        for name, values in counts.items()
    }


def matching_names(item: Item, query: str) -> list[str]:
    """Its files that have the most of the query's words. If none has any, that is all of them."""
    names = (item.names or ())[:MAX_NAMES_SEARCHED]
    words = _words(query)
    scores = [sum(word in name for word in words) for name in map(_plain, names)] if words else []
    best = max(scores, default=0)
    return [name for name, score in zip(names, scores, strict=True) if score == best] if best else [*names]


def _hits_of(catalogue: Catalogue, at: int) -> Iterator[Hit]:
    room = MAX_FACETS
    for place, item in enumerate(catalogue.collections):
        facets = tuple(item.about.bounded().facets())[:room] if item.about and room else ()
        room -= len(facets)
        yield Hit(at, item, place, facets)


def _texts(item: Item) -> tuple[str, str, str]:
    """What goes into each column of the index."""
    about = item.about.bounded().stated() if item.about else {}
    titles = item.name, about.pop("title", "")
    others = *about.pop("subject", ()), *about.values(), item.description
    return "\n".join(titles), "\n".join(others), "\n".join(item.names or ())


def _words(query: str) -> list[str]:
    return _WORD.findall(_plain(query))[:MAX_WORDS]


def _spaced(text: str) -> str:
    return text if text.isascii() else _UNSPACED.sub(r" \g<0> ", text)


def _plain(text: str) -> str:
    """Folds case and removes accents, within `MAX_TEXT` and `MAX_GROWTH`."""
    text = text[:MAX_TEXT]
    if text.isascii():
        return text.lower()
    room = len(text.encode(errors="replace")) + MAX_GROWTH
    slices = []
    for start in range(0, len(text), _SLICE):
        folded = unicodedata.normalize("NFKD", text[start : start + _SLICE]).casefold()
        slices.append("".join(c for c in folded if not unicodedata.combining(c))[:room])
        room -= len(slices[-1])
        if not room:
            break
    return "".join(slices)
