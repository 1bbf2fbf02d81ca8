"""Lists local folders for the web page, which cannot learn real paths from the browser's own file dialog."""

import heapq
import os
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.library.library import Library
from lanternfish.library.requests import RequestWithExclusionRules, ShareRequest
from lanternfish.library.stated_rules import bind_rules, refuse_empty_pattern
from lanternfish.library.validation import errors_as_refusals
from lanternfish.manifest import shown
from lanternfish.runtime import Refused, describe_os_error
from lanternfish.runtime.home import refuse_to_share_home
from lanternfish.store.selection import PathComponents, is_hidden_file

MAX_FOLDER_SUGGESTIONS = 50
# The most names returned in each list of files or folders. The rest are only counted.
MAX_NAMES_LISTED = 1000


def complete_folder_path(prefix: str) -> list[str]:
    parent, start = os.path.split(os.path.expanduser(prefix or "~/"))
    try:
        with os.scandir(parent) as entries:
            folders = (
                os.path.join(entry.path, "")
                for entry in entries
                if entry.name.startswith(start)
                and (start or not is_hidden_file((entry.name,)))
                and _is_folder(entry)
            )
            return heapq.nsmallest(MAX_FOLDER_SUGGESTIONS, folders)
    except (OSError, ValueError):
        return []


def list_folder_entries(folder: Path) -> dict[str, Any]:
    try:
        with os.scandir(folder) as entries:
            found = [(not _is_folder(one), one.name.casefold(), one.name) for one in entries]
    except OSError as error:
        raise Refused(f"Cannot list that folder: {describe_os_error(error)}. Choose another.") from None
    found = sorted(one for one in found if not is_hidden_file(one[2:]) and shown(one[2]) == one[2])
    return {
        "path": str(folder),
        "parent": None if folder == folder.parent else str(folder.parent),
        "drives": system.list_drive_roots(),
        "count": len(found),
        "entries": [
            {"name": name, "path": str(folder / name), "folder": not is_file}
            for is_file, _, name in found[:MAX_NAMES_LISTED]
        ],
    }


def _is_folder(entry: os.DirEntry[str]) -> bool:
    try:
        return entry.is_dir()
    except OSError:  # A symbolic link may loop, or lead where this account may not look.
        return False


def preview_share(library: Library, path: Path, stated: RequestWithExclusionRules) -> dict[str, Any]:
    """Returns the files that sharing a path would include and leave out, without changing anything."""
    refuse_empty_pattern(stated.exclude or ())
    library = library.after_moves_of(ShareRequest(str(path)))
    asked, trouble = stated.selection_rules, None
    try:
        asked = bind_rules(library.database, stated, [str(path)])[str(path)]
    except Refused as refusal:
        trouble = str(refusal)
    with errors_as_refusals():
        refuse_to_share_home(os.path.realpath(path), os.path.realpath(library.home.path))
        review = library.review_files_to_share(ShareRequest(str(path)).with_rules(asked))
    [(rules, selection, fault)] = review.selections.values()
    if selection.unacceptable and not rules.skip_bad_names and selection.files:
        fault = None  # Omit the summary error, because the reply's `unacceptable` list gives the details.

    def listed(paths: list[PathComponents]) -> dict[str, Any]:
        first = heapq.nsmallest(MAX_NAMES_LISTED, paths)
        names = [(shown("/".join(parts) or path.name), selection.unacceptable.get(parts)) for parts in first]
        return {
            "count": len(paths),
            "names": [shown(f"{name} {why}") if why else name for name, why in names],
        }

    return {
        "path": str(path),
        "name": shown(path.name),
        "rules": {"hidden": bool(rules.hidden), "skip_bad_names": bool(rules.skip_bad_names)}
        | {"exclude": [pattern for pattern in rules.exclude or () if pattern]},
        "bytes": sum(entry.size for entry in selection.files.values()),
        "files": listed([*selection.files]),
        "hidden": listed(selection.hidden),
        "excluded": listed(selection.excluded),
        "unacceptable": listed([*selection.unacceptable]),
        "trouble": trouble or fault,
        "is_given_out": any(map(library.database.choices.issued_links_of_path, review.selections)),
        **review.questions_as_json(),
    }
