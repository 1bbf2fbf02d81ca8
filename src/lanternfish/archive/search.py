"""Searches catalogues by title, description and file name, with SQLite's full-text index.

The index is kept in memory, so neither it nor any query touches the disk. One thread may use it at a time.
"""

import re
import sqlite3
import unicodedata
from collections.abc import Sequence
from typing import NamedTuple

from lanternfish.archive.catalogue import MAX_NAMES_EACH, Catalogue, Item

MAX_WORDS = 16  # of a query; the rest are ignored

# A catalogue's text comes from a stranger. Text beyond these limits cannot be searched for.
MAX_TEXT = MAX_NAMES_EACH  # characters of one collection's title, description or list of names
MAX_NAMES_SEARCHED = MAX_NAMES_EACH // 8  # in one collection; our own publisher lists fewer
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


class Index:
    def __init__(self, catalogues: Sequence[Catalogue]) -> None:
        self.hits = [Hit(at, item) for at, one in enumerate(catalogues) for item in one.collections]
        self._database = sqlite3.connect(":memory:", check_same_thread=False)
        self._database.execute("PRAGMA temp_store = MEMORY")
        self._database.execute(
            "CREATE VIRTUAL TABLE texts USING fts5(title, description, names, content='', prefix='1 2')"
        )
        self._database.executemany(
            "INSERT INTO texts (rowid, title, description, names) VALUES (?, ?, ?, ?)",
            (
                (
                    row,
                    *(_spaced(_plain(t)) for t in (item.name, item.description, "\n".join(item.names or ()))),
                )
                for row, (_, item) in enumerate(self.hits)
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


def matching_names(item: Item, query: str) -> list[str]:
    """Its files that have the most of the query's words. If none has any, that is all of them."""
    names = (item.names or ())[:MAX_NAMES_SEARCHED]
    words = _words(query)
    scores = [sum(word in name for word in words) for name in map(_plain, names)] if words else []
    best = max(scores, default=0)
    return [name for name, score in zip(names, scores, strict=True) if score == best] if best else [*names]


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
