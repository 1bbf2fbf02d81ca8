"""Turns the arguments of the Python interface's calls into requests."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, TypedDict, TypeVar

import msgspec

from lanternfish.daemon.api import decode_request
from lanternfish.library.requests import CollectionDescription, Moves, Request
from lanternfish.library.validation import errors_as_refusals
from lanternfish.runtime.errors import Refused

StrPath = str | os.PathLike[str]
RequestT = TypeVar("RequestT", bound=Request)


class SharingTerms(TypedDict, total=False):
    """What to leave out of a collection, and which changes to let out. docs/python.md describes them."""

    public: bool
    hidden: bool | None
    exclude: Sequence[StrPath]
    lift_exclusions: bool
    skip_bad_names: bool | None
    confirm: str | None
    add: Sequence[StrPath]
    all_new_files: bool
    moved: Mapping[Any, StrPath] | None


class EditionTerms(SharingTerms, total=False):
    """What an edition of the catalogue says besides."""

    title: str | None
    publisher: str | None
    descriptions: Mapping[Any, Mapping[str, Any]] | None
    csv: StrPath | None
    subfolders: Sequence[StrPath]
    without: Sequence[StrPath]
    allow_editions: Sequence[str]
    end_editions: Sequence[str]
    lasting_names: Mapping[Any, str] | None


def require_known(terms: Mapping[str, object], kind: type) -> None:
    """A misspelt `exclude` must not be passed over."""
    if unknown := terms.keys() - kind.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {min(unknown)!r}")


def sharing_fields(terms: SharingTerms) -> dict[str, Any]:
    hidden, skip_bad_names = terms.get("hidden"), terms.get("skip_bad_names")
    return {
        "public": bool(terms.get("public")),
        "hidden": None if hidden is None else bool(hidden),
        "exclude": tuple(listed(terms.get("exclude", ()))) or None,
        "lift_exclusions": bool(terms.get("lift_exclusions")),
        "skip_bad_names": None if skip_bad_names is None else bool(skip_bad_names),
        "confirm": terms.get("confirm"),
        "add": tuple(map(absolute, listed(terms.get("add", ())))),
        "all_new_files": bool(terms.get("all_new_files")),
        "moved": moves(terms.get("moved")),
    }


def edition_fields(paths: Sequence[StrPath], terms: EditionTerms) -> dict[str, Any]:
    """Returns the fields of a publication, apart from its descriptions."""
    require_known(terms, EditionTerms)
    return sharing_fields(terms) | {
        "paths": [*map(absolute, paths)],
        "title": terms.get("title"),
        "publisher": terms.get("publisher"),
        "subfolders": [*map(absolute, listed(terms.get("subfolders", ())))],
        "without": [*map(absolute, listed(terms.get("without", ())))],
        "allow_editions": listed(terms.get("allow_editions", ())),
        "end_editions": listed(terms.get("end_editions", ())),
        "lasting_names": {
            absolute(path): str(name) for path, name in (terms.get("lasting_names") or {}).items()
        },
    }


def description_fields(terms: EditionTerms) -> dict[str, Any]:
    from lanternfish.library.spreadsheets import decode_spreadsheet

    try:
        descriptions = {
            absolute(path): msgspec.convert(fields, CollectionDescription)
            for path, fields in (terms.get("descriptions") or {}).items()
        }
    except msgspec.ValidationError as error:
        raise Refused(f"A description is not valid: {error}.") from None
    sheet = terms.get("csv")
    with errors_as_refusals():
        text = None if sheet is None else decode_spreadsheet(Path(sheet).read_bytes(), os.fspath(sheet))
    return {"descriptions": descriptions, "csv": text}


def checked(request: RequestT) -> RequestT:
    """Holds a request to the limits that one from the control socket must keep."""
    fields = msgspec.structs.asdict(request)
    valid: RequestT = decode_request(type(request), fields)
    return valid


def moves(moved: Mapping[Any, StrPath] | None) -> Moves:
    return tuple((absolute(old), absolute(new)) for old, new in dict(moved or {}).items())


def absolute(path: StrPath) -> str:
    if not os.fspath(path):
        raise Refused("A path is empty. To name the working folder, give '.'.")
    return os.path.abspath(path)


def listed(names: StrPath | Sequence[StrPath]) -> list[str]:
    """Takes a single name for a list of one, and not for its letters."""
    return [os.fspath(name) for name in ([names] if isinstance(names, str | os.PathLike) else names)]
