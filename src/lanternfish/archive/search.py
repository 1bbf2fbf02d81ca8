"""Searches catalogues' collections, and their files' names and descriptions, with SQLite's full-text index.

The index holds all that a search needs, including the entries, so its user need not keep any catalogue in
memory. What exceeds `MAX_CACHE_BYTES` goes to a file. Queries and their results never touch the disk. One
thread may use an index at a time.
"""

import re
import sqlite3
import unicodedata
from array import array
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import islice
from typing import NamedTuple

import msgspec

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.dublin_core import SEARCH_FILTERS, DublinCore
from lanternfish.archive.file_descriptions import DescribedFile, LoadPart, PartReader

MAX_CACHE_BYTES = 24 << 20  # The rest of a larger index is written to its file.
MAX_TITLE_CHARACTERS = (
    200  # A collection's title is cut to this length, for lists of transfers and for sorting.
)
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
_BATCH = 256  # Described files are indexed this many at a time.
_SLICE = 1024  # Text is normalised in slices of this many characters.

# Scripts that are written without spaces, such as Chinese and Thai, are indexed one character at a time and
# searched for as phrases.
_UNSPACED = re.compile("[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff]")
# A word includes the vowel signs of Indic scripts. The index cuts words there, so the parts are one phrase.
_WORD = re.compile(r"[^\W_](?:[^\W_]|[\u0900-\u0963\u0966-\u0dff])*")
_NOT_ASCII = re.compile("[^\x00-\x7f]+")
# Letters that normalisation does not split from their marks, and the Turkish lower case of `I`.
# A soft hyphen is invisible, so it must not cut a word.
_PLAIN_LETTERS = str.maketrans("\u0131\u0142\u00f8\u0111\u0127", "ilodh", "\u00ad")


_SCHEMA = (
    "CREATE VIRTUAL TABLE texts USING fts5(title, description, names, content='', prefix='1 2')",
    "CREATE VIRTUAL TABLE file_texts USING fts5(own, collection, content='', columnsize=0)",
    "CREATE TABLE files (id INTEGER PRIMARY KEY, row INTEGER, line BLOB)",
    "CREATE TABLE items (row INTEGER PRIMARY KEY, item BLOB)",
    "CREATE TABLE entries (row INTEGER PRIMARY KEY, link TEXT, title TEXT, sort_key BLOB, added TEXT)",
    "CREATE INDEX by_link ON entries (link)",
    "CREATE INDEX by_title ON entries (sort_key)",
    "CREATE TABLE facets (name, folded, text, row, PRIMARY KEY (name, folded, text, row)) WITHOUT ROWID",
)


class SearchHit(NamedTuple):
    """One collection in the results of a search."""

    catalogue: int  # The catalogue's index in the list of indexed catalogues.
    item: CatalogueEntry
    place: int  # The collection's index within its catalogue.


class SearchIndex:
    """A full-text index of the collections in several catalogues. Each collection has one row."""

    def __init__(
        self,
        catalogues: Iterable[Catalogue],
        database: sqlite3.Connection | None = None,
        *,
        load_part: LoadPart = lambda digest: None,
        only_for: str | None = None,
    ) -> None:
        """Indexes the catalogues, one at a time, in an empty database. By default that is in memory.

        An index that is `only_for` one query skips the described files that cannot match it.
        """
        self._load_part = load_part
        self._only_words = None if only_for is None else _words(only_for)
        self._described = 0  # How many files have been indexed.
        self._matches: tuple[str, dict[int, array[int]]] = "", {}  # The last query's files, by row.
        self.database = database or sqlite3.connect(":memory:", check_same_thread=False)
        self.size = 0  # The number of rows, including those of catalogues that have been removed.
        self._first_rows: list[int] = []
        for setting in "temp_store = MEMORY", "journal_mode = OFF", f"cache_size = -{MAX_CACHE_BYTES >> 10}":
            self.database.execute(f"PRAGMA {setting}")
        # The transaction is never committed, so SQLite writes only the pages that do not fit in its cache.
        self.database.execute("BEGIN")
        for statement in _SCHEMA:
            self.database.execute(statement)
        self.extend(catalogues)

    def extend(self, catalogues: Iterable[Catalogue]) -> None:
        for catalogue in catalogues:
            self._add_described_files(catalogue.collections)
            self._add(catalogue.collections)
            del catalogue  # Otherwise it would stay in memory while the next one is decoded.

    def remove(self, at: int) -> None:
        """Removes one catalogue. The full-text table cannot delete its words, so searches skip them."""
        for table in "items", "entries", "facets", "files":
            self.database.execute(f"DELETE FROM {table} WHERE row >= ? AND row < ?", self._bounds_of(at))
        del self._first_rows[at]
        self._matches = "", {}

    def _bounds_of(self, at: int) -> list[int]:
        return [*self._first_rows, self.size][at : at + 2]

    def _add_described_files(self, items: tuple[CatalogueEntry, ...]) -> None:
        reader, self._matches = PartReader(), ("", {})
        for row, item in enumerate(items, self.size) if self._only_words != [] else ():
            if not (item.described and (part := self._load_part(item.described.part))):
                continue
            title = _spaced(plain := _plain(_title(item)))
            needed = [word for word in self._only_words or () if word not in plain and word.isascii()]
            lines = reader.read(part, partial(_may_have_words, needed) if needed else bool)
            while batch := [*enumerate(islice(lines, _BATCH), self._described)]:
                self._described += len(batch)
                self.database.executemany(
                    "INSERT INTO file_texts (rowid, own, collection) VALUES (?, ?, ?)",
                    ((id, _spaced(_plain(_text_of_file(one))), title) for id, one in batch),
                )
                self.database.executemany(
                    "INSERT INTO files VALUES (?, ?, ?)",
                    ((id, row, msgspec.msgpack.encode(one)) for id, one in batch),
                )

    def _described_matches(self, query: str) -> dict[int, "array[int]"]:
        """Returns the files that have every word, except for any that their collection's title supplies."""
        if self._matches[0] != query:
            found: defaultdict[int, array[int]] = defaultdict(lambda: array("I"))
            if self._described and (phrases := _phrases(query)):
                select = "SELECT row, id FROM file_texts(?) JOIN files ON id = file_texts.rowid"
                for row, id in self.database.execute(
                    select, [f"({' '.join(phrases)}) AND own: ({' OR '.join(phrases)})"]
                ):
                    found[row].append(id)
            self._matches = query, dict(found)
        return self._matches[1]

    def matching_files(self, row: int, query: str, limit: int | None) -> tuple[int, dict[str, DublinCore]]:
        """Returns how many files of a collection match, and the first of those with their descriptions."""
        if ids := self._described_matches(query).get(row):
            lines = (
                self.database.execute("SELECT line FROM files WHERE id = ?", [id]).fetchone()[0]
                for id in ids[:limit]
            )
            files = (msgspec.msgpack.decode(line, type=DescribedFile) for line in lines)
            return len(ids), {one.file: one.truncated_to_limits() for one in files}
        names = _best_names(self.hit(row).item.names or (), query)
        return len(names), dict.fromkeys(names[:limit], DublinCore())

    def _add(self, items: tuple[CatalogueEntry, ...]) -> None:
        def rows() -> Iterator[tuple[int, CatalogueEntry]]:
            return enumerate(items, self.size)

        insert = self.database.executemany
        insert(
            "INSERT INTO texts (rowid, title, description, names) VALUES (?, ?, ?, ?)",
            ((row, *(_spaced(_plain(text)) for text in _texts(item))) for row, item in rows()),
        )
        insert(
            "INSERT INTO items VALUES (?, ?)", ((row, msgspec.msgpack.encode(item)) for row, item in rows())
        )
        insert(
            "INSERT INTO entries VALUES (?, ?, ?, ?, ?)",
            (
                (row, item.link, title := _title(item), _natural(title), str(item.added or ""))
                for row, item in rows()
            ),
        )
        facets = ((row, facet) for row, item in rows() if item.about for facet in item.about.search_facets())
        insert(
            "INSERT INTO facets VALUES (?, ?, ?, ?)",
            (
                (name, _folded(_plain(text)), text, row)
                for row, (name, text) in islice(facets, MAX_INDEXED_FACET_VALUES)
            ),
        )
        self._first_rows.append(self.size)
        self.size += len(items)

    def search(
        self,
        query: str,
        filters: Mapping[str, str] | None = None,
        *,
        link: str | None = None,
        by_title: bool = False,
    ) -> "SearchResults":
        """Returns the collections that match the query and every filter, ignoring case.

        Each word of the query must match the start of a word, ignoring accents too. The best match comes
        first. Without a query, the order is that of the catalogues, or of the titles if `by_title` is set.
        """
        conditions: list[tuple[str, tuple[str | bytes, ...]]] = [
            (
                "+rowid IN (SELECT row FROM facets WHERE name = ? AND folded = ?)",
                (name, _folded(_plain(f"{value}s" if name == "decade" and value.isdigit() else value))),
            )
            for name, value in (filters or {}).items()
        ]
        if link:
            conditions.append(("+rowid IN (SELECT row FROM entries WHERE link = ?)", (link,)))
        by_files = self._described_matches(query)
        allowed = {*self._select("entries", conditions, "rowid")} if by_files else set()
        if phrases := _phrases(query):
            conditions.append(("texts MATCH ?", (" ".join(phrases),)))
            conditions.append(("EXISTS (SELECT 1 FROM entries WHERE row = texts.rowid)", ()))
            table, order = "texts", "bm25(texts, 10, 3, 1)"
        elif query.strip():
            return SearchResults(self, array("I"))
        else:
            table, order = "entries", "sort_key, rowid" if by_title else "rowid"
        rows = self._select(table, conditions, order)
        rows.extend(
            sorted(
                allowed.intersection(by_files).difference(rows), key=lambda row: (-len(by_files[row]), row)
            )
        )
        return SearchResults(self, rows)

    def _select(
        self, table: str, conditions: list[tuple[str, tuple[str | bytes, ...]]], order: str
    ) -> "array[int]":
        where = " AND ".join(["1", *(condition for condition, _ in conditions)])
        rows = self.database.execute(
            f"SELECT rowid FROM {table} WHERE {where} ORDER BY {order}",
            [value for _, values in conditions for value in values],
        )
        return array("I", (row for (row,) in rows))

    def locate(self, row: int) -> tuple[int, int]:
        """Returns the index of a row's catalogue, and the collection's index within it."""
        at = bisect_right(self._first_rows, row) - 1
        return at, row - self._first_rows[at]

    def hit(self, row: int) -> SearchHit:
        (encoded,) = self.database.execute("SELECT item FROM items WHERE row = ?", [row]).fetchone()
        at, place = self.locate(row)
        return SearchHit(at, msgspec.msgpack.decode(encoded, type=CatalogueEntry), place)

    def links_and_titles(self) -> Iterator[tuple[str, str]]:
        """Yields the link and the title in each row, in order."""
        return self.database.execute("SELECT link, title FROM entries ORDER BY row")

    def links_in(self, at: int) -> list[str]:
        query = "SELECT link FROM entries WHERE row >= ? AND row < ? ORDER BY row"
        return [link for (link,) in self.database.execute(query, self._bounds_of(at))]

    def title_of(self, link: str) -> str | None:
        rows = self.database.execute("SELECT title FROM entries WHERE link = ? ORDER BY row LIMIT 1", [link])
        return next((title for (title,) in rows), None)


@dataclass(frozen=True, slots=True)
class SearchResults:
    """The rows that a search found, in order. An entry is read from the index only when it is asked for."""

    index: SearchIndex
    rows: "array[int]"

    def __len__(self) -> int:
        return len(self.rows)

    def __iter__(self) -> Iterator[SearchHit]:
        return map(self.index.hit, self.rows)

    def only(self, is_wanted: Callable[[int, int], bool]) -> "SearchResults":
        """Keeps the results whose catalogue and place are wanted."""
        rows = (row for row in self.rows if is_wanted(*self.index.locate(row)))
        return SearchResults(self.index, array("I", rows))

    def without_links(self, links: Iterable[str]) -> "SearchResults":
        query = "SELECT row FROM entries WHERE link = ?"
        unwanted = {row for link in links for (row,) in self.index.database.execute(query, [link])}
        return SearchResults(self.index, array("I", (row for row in self.rows if row not in unwanted)))

    def newest_first(self) -> "SearchResults":
        found = {*self.rows}
        rows = self.index.database.execute("SELECT row FROM entries ORDER BY added DESC, sort_key")
        return SearchResults(self.index, array("I", (row for (row,) in rows if row in found)))

    def sorted_by_link(self, rank: Callable[[str], float]) -> "SearchResults":
        """Sorts the results by the rank of their links. Those of equal rank keep their order."""
        ranks = array("d", [0]) * self.index.size
        for row, link in self.index.database.execute("SELECT row, link FROM entries"):
            ranks[row] = rank(link)
        groups: defaultdict[float, array[int]] = defaultdict(lambda: array("I"))
        for row in self.rows:
            groups[ranks[row]].append(row)
        return SearchResults(self.index, array("I", (row for one in sorted(groups) for row in groups[one])))


def count_facets(results: SearchResults) -> dict[str, list[tuple[str, int]]]:
    """Returns each filter's commonest values among the results, in their commonest spelling, with counts."""
    is_found = bytearray(results.index.size)
    for row in results.rows:
        is_found[row] = 1
    # Both queries group in the order of the table's key, so they need no memory for the groups.
    among = "FROM facets WHERE substr(?, row + 1, 1) = x'01' AND name = ?"
    values = f"SELECT folded, count(*) {among} GROUP BY folded ORDER BY 2 DESC, min(text) LIMIT ?"
    spelling = f"SELECT text {among} AND folded = ? GROUP BY text ORDER BY count(*) DESC, min(row) LIMIT 1"
    execute = results.index.database.execute
    return {
        name: sorted(
            (
                (execute(spelling, [is_found, name, folded]).fetchone()[0], count)
                for folded, count in execute(values, [is_found, name, MAX_FACET_VALUES]).fetchall()
            ),
            key=lambda pair: (-pair[1], pair[0]),
        )
        for name in SEARCH_FILTERS
    }


def _best_names(names: tuple[str, ...], query: str) -> list[str]:
    """Returns the file names that contain the most of the query's words, if any contains one."""
    words = _words(query)
    scores = [sum(word in name for word in words) for name in map(_plain, names)] if words else []
    best = max(scores, default=0)
    return [name for name, score in zip(names, scores, strict=True) if score == best] if best else []


def _text_of_file(file: DescribedFile) -> str:
    values = (value for value in msgspec.structs.astuple(file) if value)
    return "\n".join(value if isinstance(value, str) else "\n".join(value) for value in values)


def _may_have_words(words: list[str], line: bytes) -> bool:
    text = "" if b"\\u" in line else _plain(line.decode())  # JSON may spell any letter as a number.
    return not text or all(word in text for word in words)


def _phrases(query: str) -> list[str]:
    return [f'"{_spaced(word)}"*' for word in _words(query)]


def _title(item: CatalogueEntry) -> str:
    return ((item.about and item.about.title) or item.name)[:MAX_TITLE_CHARACTERS]


def _natural(title: str) -> bytes:
    """Returns a natural sort key, by which "Box 2" comes before "box 10"."""
    return _folded(re.sub("[0-9]+", lambda number: number[0].zfill(10), title))


def _folded(text: str) -> bytes:
    return text.casefold().encode(errors="surrogatepass")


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


def _without_marks(run: re.Match[str]) -> str:
    return "".join(c for c in run[0].translate(_PLAIN_LETTERS) if not unicodedata.combining(c))


def _plain(text: str) -> str:
    """Folds case and removes accents, within `MAX_NORMALISATION_GROWTH`."""
    if text.isascii():
        return text.lower()
    room = len(text.encode(errors="replace")) + MAX_NORMALISATION_GROWTH
    slices = []
    for start in range(0, len(text), _SLICE):
        folded = unicodedata.normalize("NFKD", text[start : start + _SLICE]).casefold()
        slices.append(_NOT_ASCII.sub(_without_marks, folded)[:room])
        room -= len(slices[-1])
        if not room:
            break
    return "".join(slices)
