"""Withdraws the files that a request excludes before any of the request's disks is read.

A request with several paths is reviewed as a whole, so one disk that hangs would keep a file on another disk
served. The library's own records say which files each path gave out, which is enough to stop their links.
The review comes afterwards, and withdraws whatever can be found only by reading the disks.
"""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import content_of_hashed, size_of, split_ids
from lanternfish.library.library import Library
from lanternfish.library.path_rules import add_exclusions
from lanternfish.library.records import SINGLE_ROW_KEY, hashed_record_key
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest, states_exclusions
from lanternfish.library.validation import errors_as_refusals
from lanternfish.library.withdrawals import files_given_out_below
from lanternfish.store import FileSelectionRules
from lanternfish.store.exclusions import interpret_without_reading


def withdraw_before_reading(
    library: Library,
    requests: Sequence[ShareRequest | PublishCatalogueRequest],
    cwd: Path | None = None,
    code: str | None = None,
) -> list[str]:
    """Commits each new exclusion that matches a file which was given out, and returns those files' names.

    It also records the collections that a publication leaves out, and the editions that it ends.

    A command comes here before it sends its request, and the daemon comes here again. The command gives a
    random `code`, and repeats it as its request's `confirm`, which tells that request from any later one.

    This blocks, but only on the home's disk.
    """
    with errors_as_refusals():
        names = _withdraw_files(library, requests, cwd, code)
        for request in requests:
            library.take_back(request, follows_links=False)
        return names


def _withdraw_files(
    library: Library,
    requests: Sequence[ShareRequest | PublishCatalogueRequest],
    cwd: Path | None,
    code: str | None,
) -> list[str]:
    choices = library.database.read_snapshot()
    if not any(map(states_exclusions, requests)):
        return []
    # An earlier request withdrew files and never reached its review, so this is no first exclusion.
    own = {request.confirm for request in requests if request.confirm}
    earlier = (path.unreviewed and path.unreviewed_code not in own for path in choices.paths.values())
    if SINGLE_ROW_KEY not in choices.withheld and any(earlier):
        with library.database.transaction() as draft:
            draft.mark_as_having_excluded()
    stated = [entry for request in requests for entry in _stated_patterns(choices, request, cwd)]
    added: dict[str, list[str]] = {}
    hits = set()
    for root, patterns in stated:
        new = [one for one in patterns if one not in choices.own_exclusion_patterns(root)]
        given_out = [*files_given_out_below(library.database, choices, root)] if new else []
        for pattern in new:
            rules = FileSelectionRules(exclude=(pattern,))
            if matched := {one for one in given_out if one.parts and rules.excludes(one.parts)}:
                added.setdefault(root, []).append(pattern)
                hits |= matched
    if not added:
        return []
    with library.database.transaction() as draft:
        add_exclusions(
            library.database,
            draft,
            {root: FileSelectionRules(exclude=tuple(new)) for root, new in added.items()},
        )
        for root, new in added.items():
            path = draft.paths[key := hashed_record_key(root)]
            unreviewed = tuple(dict.fromkeys((*path.unreviewed, *new)))
            draft.paths[key] = replace(path, unreviewed=unreviewed, unreviewed_code=code)
        staying = {content for root, _ in stated for content in _contents_staying(library, draft, root)}
        for hit in hits:
            if size_of(hit.content) and hit.content not in staying:
                path = draft.paths[key := hashed_record_key(hit.holder)]
                withdrawn = b"".join(sorted({*split_ids(path.withdrawn), hit.content}))
                draft.paths[key] = replace(path, withdrawn=withdrawn)
    return sorted({"/".join(hit.parts) for hit in hits})


def _stated_patterns(
    choices: LibrarySnapshot, request: ShareRequest | PublishCatalogueRequest, cwd: Path | None
) -> Iterator[tuple[str, list[str]]]:
    """Yields the real path of each of a request's paths, as far as the records know it, with its patterns."""
    listings = choices.published_edition.listings if choices.published_edition else ()
    roots = {path: root for one in choices.transfers.values() for path, root in one.roots.items()}
    roots |= {one.path: one.root for one in listings}
    if isinstance(request, ShareRequest):
        named, kept, without, own = {request.path: None}, [], [], {}
    else:
        folders = {*map(_spelled_out, request.subfolders)}
        inner = (one.path for one in listings if os.path.dirname(one.path) in folders)
        named = dict.fromkeys((*inner, *map(_spelled_out, request.paths)))
        kept = [one.path for one in listings if request.keep]
        named = named if request.paths or folders else dict.fromkeys(kept)
        without = [*map(_spelled_out, request.without)]
        own = {_spelled_out(path): rules.exclude or () for path, rules in request.choices.items()}
    for path in dict.fromkeys((*kept, *named)):
        record = choices.paths.get(hashed_record_key(root := roots.get(path, path)))
        if path in without or not (record and record.rules) or record.doubted:
            continue  # Nothing is to be served from it.
        stated = dict.fromkeys(request.exclude or (), path in named) | dict.fromkeys(own.get(path, ()), True)
        patterns = []
        for typed in filter(None, stated):
            start = None if request.exclude_as_is else cwd
            patterns += interpret_without_reading(
                [Path(path), Path(root)], typed, start, is_named=stated[typed]
            )
        yield root, patterns


def _spelled_out(path: str) -> str:
    return os.path.normpath(os.path.expanduser(path))


def _contents_staying(library: Library, draft: LibrarySnapshot, root: str) -> Iterator[bytes]:
    """Yields the content that a path's latest link has under names which are not excluded."""
    rules = draft.effective_rules(root, FileSelectionRules(exclude=tuple(draft.own_exclusion_patterns(root))))
    for issued in draft.issued_links_of_path(root)[:1]:
        for name, file in library.database.file_hashes_of_link(issued.document).items():
            if not (name and rules.excludes(tuple(name.split("/")))):
                yield content_of_hashed(file)
