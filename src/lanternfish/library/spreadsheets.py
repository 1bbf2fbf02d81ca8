"""Reads and writes descriptions as a CSV file that has a row for each collection, and for any file."""

import csv
import io
import re
import unicodedata
import zlib
from collections.abc import Callable, Iterable, Sequence
from pathlib import PurePath
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.archive.dublin_core import DUBLIN_CORE_ELEMENTS, DublinCore, dublin_core_element_for_label
from lanternfish.archive.file_descriptions import decode_part
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.library.cells import joined_subjects, protected, split_subjects, unprotected
from lanternfish.library.database import Database
from lanternfish.library.requests import CollectionDescription
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.library.usage import UsageTotals
from lanternfish.manifest import shown
from lanternfish.manifest.citation import Citation, ListedCollection
from lanternfish.runtime.errors import Refused
from lanternfish.store.selection import join_truncated
from lanternfish.system.text import decode_text

FOLDER, FILE, COVER = "folder", "file", "cover"
FILE_LABELS = (FILE, "filename", "file name", "file_name")
# Has a checksum of each exported cell that came from the collection's own files. An import ignores such a
# cell until it is edited, so that the field goes on following those files.
FROM_FILES = "from_files"
# An export has these too. An import changes nothing by them, so that the same file can be read back.
REPORT_COLUMNS = (FROM_FILES, "link", "lasting_link", "files", "bytes", "served_bytes", "downloads")
MAX_ERRORS_SHOWN = 10
MAX_LINES_ABOVE_HEADING = 20  # The heading is looked for only this far, and is otherwise the first row.

_HEADING = re.compile(rf'(^|[,;\t])[ "]*{FOLDER}[ "]*([,;\t\r\n]|$)', re.IGNORECASE)


class Row(NamedTuple):
    """What a spreadsheet says about one collection."""

    line: int
    description: CollectionDescription
    cited: ListedCollection | None  # The collection for which the row was exported.
    files: dict[str, DublinCore]  # What other rows say about its files.


def decode_spreadsheet(content: bytes, name: str) -> str:
    """Returns the text of a CSV file. Raises Refused for a code page, or a spreadsheet's own format."""
    try:
        return decode_text(content, name)
    except ValueError:
        raise Refused(
            f"{shown(name)} is not a CSV file in UTF-8. In the spreadsheet program, save it as 'CSV UTF-8'."
        ) from None


def read_descriptions_from_csv(
    text: str,
    paths: Sequence[str],
    cover_fault: Callable[[str, str], str | None] = lambda *_: None,
    find_file: Callable[[str, str], str] = lambda path, name: name,
) -> dict[str, Row]:
    """Parses a CSV file into rows by path, ignoring empty cells.

    Raises Refused with the number and fault of each invalid line.
    """
    lines = io.StringIO(text.removeprefix("\N{BYTE ORDER MARK}"), newline="").readlines()
    # A sheet may have a title above its heading, and Excel may begin with a `sep=` line.
    start = next((at for at, one in enumerate(lines[:MAX_LINES_ABOVE_HEADING]) if _HEADING.search(one)), 0)
    # In locales that use a decimal comma, spreadsheet programs separate columns with semicolons.
    delimiter = max(",;\t", key="".join(lines[start : start + 1]).count)
    rows = csv.reader(lines[start:], delimiter=delimiter, strict=True)
    by_name = _names_of(paths)
    columns: list[str] = []
    descriptions: dict[str, Row] = {}
    files: dict[str, dict[str, DublinCore]] = {}
    faults, line = [], start + 1
    try:
        for row in rows:
            if not {*_marks_of_garbled(map(unprotected, row))} <= {*" ".join(row).split()}:
                faults.append(f"Line {line}: the text is not in UTF-8, so save the file as 'CSV UTF-8'")
                if not columns:
                    break
            elif any(map(str.strip, row)) and not columns:
                columns = _columns(row)
                faults += _rows_above_heading(lines[:start], delimiter, columns.index(FOLDER), by_name)
            elif any(map(str.strip, row)):
                try:
                    path, file, description, exported_as = _row(columns, row, by_name)
                    of_files = files.setdefault(path, {})
                    if file:
                        if description.cover:
                            raise ValueError("a file has no cover, so clear that cell")
                        if (name := _file_named(find_file, path, file)) in of_files:
                            raise ValueError(f"{shown(name)} has an earlier row, so keep only one")
                        of_files[name] = description
                    elif unfit := description.cover and cover_fault(path, description.cover):
                        raise ValueError(unfit)
                    elif (
                        descriptions.setdefault(path, Row(line, description, exported_as, of_files)).line
                        != line
                    ):
                        raise ValueError(f"{shown(PurePath(path).name)} has an earlier row, so keep only one")
                except ValueError as fault:
                    faults.append(f"Line {line}: {fault}")
            # Take the line number from the reader, because a quoted cell may span several lines.
            line = start + rows.line_num + 1
    except csv.Error as error:
        faults.append(f"Line {line}: the row cannot be read ({error}), so check its quotation marks")
    except ValueError as fault:
        faults.append(f"Line {line}: {fault}")
    if faults or not files:
        raise Refused(
            f"{join_truncated(faults, MAX_ERRORS_SHOWN, '. ') or 'The file has no rows'}. Nothing was"
            " imported."
        )
    return {path: Row(0, CollectionDescription(), None, files[path]) for path in files} | descriptions


def export_descriptions(database: Database, usage: UsageTotals) -> str:
    """Returns the collections of the home's last edition as CSV."""
    choices = database.read_snapshot()
    edition = choices.published_edition
    if not (edition and (catalogue := SubscriptionTable(database).load_edition(edition.document))):
        raise Refused("This home has published no catalogue, so there is nothing to export.")
    items, key = {item.link: item for item in catalogue.collections}, CatalogueUri.parse(edition.link).key
    by_name = _names_of([listing.path for listing in edition.listings])
    naming = (FOLDER, FILE) if catalogue.descriptions else (FOLDER,)
    text, columns = io.StringIO(), (*naming, *DUBLIN_CORE_ELEMENTS, COVER, *REPORT_COLUMNS)
    csv.writer(text).writerow(columns)
    # Outside quotation marks, LibreOffice would also split a cell at a semicolon.
    rows = csv.DictWriter(text, columns, quoting=csv.QUOTE_NONNUMERIC)
    for listing in (one for one in edition.listed() if one.link in items):
        item, name = items[listing.link], PurePath(listing.path).name
        about = item.to_dublin_core()
        texts = {
            FOLDER: name if len(by_name[_spelling(name)]) == 1 else shown(listing.path),
            **about.specified_elements(),
            "subject": joined_subjects(about.subject or ()),
            COVER: listing.cover if item.cover else None,
        }
        untyped = (
            _checksum(column, cell)
            for column, cell in texts.items()
            if cell and listing.typed and getattr(listing.typed, column, "") is None
        )
        rows.writerow(
            {
                **{column: protected(cell or "") for column, cell in texts.items()},
                FROM_FILES: " ".join([*untyped, *_marks_of_garbled(texts.values())]),
                "link": item.link,
                "lasting_link": ListedCollection(key, item.lasting_name, item.id or ""),
                "files": item.files,
                "bytes": item.bytes,
                **usage.describe(choices, listing),
            }
        )
        part = database.load_document(item.described.part) if item.described else None
        for file, about in decode_part(part).items() if part else ():
            cells = {FOLDER: texts[FOLDER], FILE: file, **about.specified_elements()}
            cells["subject"] = joined_subjects(about.subject or ())
            marks = {FROM_FILES: " ".join(_marks_of_garbled(cells.values()))}
            rows.writerow({column: protected(cell or "") for column, cell in cells.items()} | marks)
    return "\N{BYTE ORDER MARK}" + text.getvalue()  # Without the mark, Excel assumes a code page.


def _rows_above_heading(
    lines: list[str], delimiter: str, column: int, by_name: dict[str, list[str]]
) -> list[str]:
    """A title may stand there, but a collection's row has got there by sorting, and would be passed over."""
    rows = enumerate(csv.reader(lines, delimiter=delimiter), 1)
    return [
        f"Line {line}: the row is above the heading, so move the heading to the top"
        for line, row in rows
        if sum(map(bool, row)) > 1 and row[column:] and _spelling(unprotected(row[column]).strip()) in by_name
    ]


def _columns(row: list[str]) -> list[str]:
    columns = [dublin_core_element_for_label(label) or label.strip().lower() for label in row]
    columns = [FILE if column in FILE_LABELS else column for column in columns]
    if unknown := [
        column
        for column in columns
        if column not in (FOLDER, FILE, COVER, "", *DUBLIN_CORE_ELEMENTS, *REPORT_COLUMNS)
    ]:
        known = ", ".join((FOLDER, FILE, *DUBLIN_CORE_ELEMENTS, COVER))
        raise ValueError(f"'{shown(unknown[0][:40])}' is not a known column. The columns are {known}")
    if columns.count(FOLDER) != 1 or columns.count(COVER) > 1 or columns.count(FILE) > 1:
        raise ValueError(f"one column must be headed '{FOLDER}', and at most one '{COVER}' and one '{FILE}'")
    return columns


def _row(
    columns: list[str], row: list[str], by_name: dict[str, list[str]]
) -> tuple[str, str | None, CollectionDescription, ListedCollection | None]:
    """Returns a row's collection, any file, its description, and its lasting link."""
    if len(row) != len(columns):
        raise ValueError(f"the row has {len(row)} cells, and the heading has {len(columns)}")
    if is_export := not {*REPORT_COLUMNS}.isdisjoint(columns):
        row = [cell and unprotected(cell) for cell in row]
    cells = [(column, cell) for column, cell in zip(columns, map(str.strip, row), strict=True) if cell]
    if any(not column for column, _ in cells):
        raise ValueError("the row has text in a column without a heading")
    if unedited := dict(cells).get(FROM_FILES, "").split():
        cells = [(column, cell) for column, cell in cells if _checksum(column, cell) not in unedited]
    folder, cover = dict(cells).get(FOLDER, ""), dict(cells).get(COVER)
    # A folder's name may really end in a space.
    if (
        len(found := by_name.get(_spelling(row[columns.index(FOLDER)])) or by_name.get(_spelling(folder), []))
        != 1
    ):
        problem = (
            "names several collections, so give its whole path" if found else "is not among the collections"
        )
        raise ValueError(f"'{shown(folder[:200])}' {problem}")
    description = replace(
        CollectionDescription.from_labels(cells), cover=(cover and cover.replace("\\", "/")) or None
    )
    if is_export and description.subject:
        subjects = (one for column, cell in cells if column == "subject" for one in split_subjects(cell))
        description = replace(description, subject=tuple(subjects))
    if objection := description.validation_error():
        raise ValueError(objection)
    try:
        cited = Citation.find(link).collection if (link := dict(cells).get("lasting_link")) else None
    except ValueError:
        raise ValueError("the lasting_link is not valid, so export again or clear that cell") from None
    return (
        found[0],
        row[columns.index(FILE)] if FILE in dict(cells) else None,
        description,
        cited if isinstance(cited, ListedCollection) else None,
    )


def _file_named(find_file: Callable[[str, str], str], path: str, cell: str) -> str:
    """A file's name may really begin or end with a space."""
    try:
        return find_file(path, cell)
    except ValueError:
        return find_file(path, cell.strip())


def _marks_of_garbled(cells: Iterable[str | None]) -> list[str]:
    """An export notes the cells that were garbled before, so that an import refuses only new damage."""
    return [_checksum("garbled", one) for one in cells if one and "\N{REPLACEMENT CHARACTER}" in one]


def _checksum(column: str, cell: str) -> str:
    """Disregards the spaces and line ends, which spreadsheet programs change."""
    return f"{column}:{zlib.crc32(' '.join(cell.split()).encode(errors='replace')):08x}"


def _names_of(paths: Sequence[str]) -> dict[str, list[str]]:
    """Maps every suffix of each path, such as `voices` or `holdings/voices`, to the paths that have it.

    A row of the CSV file may name a collection by any of these suffixes.
    """
    by_name: dict[str, list[str]] = {}
    for path in paths:
        parts = _spelling(path).split("/")
        for start in range(len(parts)):
            by_name.setdefault("/".join(parts[start:]), []).append(path)
    return by_name


def _spelling(path: str) -> str:
    return unicodedata.normalize("NFC", path.replace("\\", "/")).rstrip("/")
