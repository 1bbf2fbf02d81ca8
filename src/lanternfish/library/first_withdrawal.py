"""Withdraws the files that a request excludes before any of the request's disks is read.

A request with several paths is reviewed as a whole, so one disk that hangs would keep a file on another disk
served. The library's own records say which files each path gave out, which is enough to stop their links.
The review comes afterwards, and withdraws whatever can be found only by reading the disks.
"""

import contextlib
import os
from collections.abc import Collection, Iterator, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from lanternfish.library import taken_back
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import ContentId, content_of_hashed, size_of, split_ids
from lanternfish.library.database import Database
from lanternfish.library.path_rules import add_exclusions
from lanternfish.library.records import SINGLE_ROW_KEY, hashed_record_key
from lanternfish.library.requests import (
    PublishCatalogueRequest,
    RequestWithExclusionRules,
    ShareRequest,
    states_exclusions,
    states_no_hidden,
)
from lanternfish.library.reserve import drawing_on_reserve
from lanternfish.library.validation import absolute_path, errors_as_refusals
from lanternfish.library.withdrawals import contents_ended_with, files_given_out_below
from lanternfish.runtime.errors import Refused
from lanternfish.store import KEEP_STORED_RULES, FileSelectionRules
from lanternfish.store.exclusions import interpret_without_reading, matches_a_whole_path
from lanternfish.store.selection import is_hidden_file


def withdraw_before_reading(
    database: Database,
    requests: Sequence[ShareRequest | PublishCatalogueRequest],
    cwd: Path | None = None,
    code: str | None = None,
) -> list[str]:
    """Commits each new exclusion that matches a file which was given out, and returns those files' names.

    It likewise withdraws the hidden files that a request does not want, and records the collections that a
    publication leaves out, and the editions that it ends.

    A command comes here before it sends its request, and the daemon comes here again. The command gives a
    random `code`, and repeats it as its request's `confirm`, which tells that request from any later one.

    This blocks, but only on the home's disk.
    """
    steps = [partial(_withdraw_files, database, requests, cwd, code)]
    steps += (partial(take_back, database, request, follows_links=False) for request in requests)
    with errors_as_refusals():
        return [name for step in steps for name in drawing_on_reserve(database.home, step)]


def take_back(
    database: Database, request: ShareRequest | PublishCatalogueRequest, *, follows_links: bool
) -> list[str]:
    """Records what a request leaves out or ends, and returns the hidden files that it has withdrawn.

    Following symbolic links may block on any disk.
    """
    if isinstance(request, PublishCatalogueRequest):
        without = [*map(os.path.realpath, filter(_is_path, request.without))] if follows_links else []
        choices = database.read_snapshot()
        stated = taken_back.stated_by(replace(request, without=[*request.without, *without]), choices)
        if new := {*stated, *filter(os.path.exists, without)} - taken_back.firmly(choices):
            with database.transaction() as draft:
                taken_back.record(draft, sorted(new))
                _revoke_approvals(database, draft, new)
    return _withdraw_hidden_files(database, request, follows_links) if states_no_hidden(request) else []


def note_restriction(database: Database) -> None:
    """Makes every later request confirm its new files, if anything has been taken back."""
    if (choices := database.read_snapshot()).current_settings.taken_back and not choices.has_excluded:
        with database.transaction() as draft:
            draft.mark_as_having_excluded()


def _revoke_approvals(database: Database, draft: LibrarySnapshot, ended: Collection[str]) -> None:
    """Keeps a publication that was approved earlier from listing what only these links had."""
    for id in (id for id in draft.publications() if draft.transfers[id].has_pending_request):
        contents = contents_ended_with(database, draft, ended).union(split_ids(draft.transfers[id].revoked))
        draft.transfers[id] = replace(
            draft.transfers[id], revoked=b"".join(sorted(filter(size_of, contents)))
        )


def _is_path(text: str) -> bool:
    with contextlib.suppress(Refused):
        return bool(absolute_path(text)) and os.path.isabs(text)
    return False


def _withdraw_files(
    database: Database,
    requests: Sequence[ShareRequest | PublishCatalogueRequest],
    cwd: Path | None,
    code: str | None,
) -> list[str]:
    choices = database.read_snapshot()
    if not any(map(states_exclusions, requests)):
        return []
    # An earlier request withdrew files and never reached its review, so this is no first exclusion.
    own = {request.confirm for request in requests if request.confirm}
    earlier = (path.unreviewed and path.unreviewed_code not in own for path in choices.paths.values())
    if SINGLE_ROW_KEY not in choices.withheld and any(earlier):
        with database.transaction() as draft:
            draft.mark_as_having_excluded()
    beside = [Path(one.path) for one in requests if isinstance(one, ShareRequest)]
    stated = [entry for request in requests for entry in _stated_patterns(choices, request, cwd, beside)]
    added: dict[str, list[str]] = {}
    hits = set()
    for root, patterns in stated:
        new = [one for one in patterns if one not in choices.own_exclusion_patterns(root)]
        given_out = [*files_given_out_below(database, choices, root)] if new else []
        for pattern in new:
            rules = FileSelectionRules(exclude=(pattern,))
            if matched := {one for one in given_out if one.parts and rules.excludes(one.parts)}:
                added.setdefault(root, []).append(pattern)
                hits |= matched
    if not added:
        return []
    with database.transaction() as draft:
        add_exclusions(
            database,
            draft,
            {root: FileSelectionRules(exclude=tuple(new)) for root, new in added.items()},
        )
        for root, new in added.items():
            path = draft.paths[key := hashed_record_key(root)]
            unreviewed = tuple(dict.fromkeys((*path.unreviewed, *new)))
            draft.paths[key] = replace(path, unreviewed=unreviewed, unreviewed_code=code)
        staying = {content for root, _ in stated for content in _contents_staying(database, draft, root)}
        for hit in hits:
            _withdraw_contents(draft, hit.holder, {hit.content} - staying)
    return sorted({"/".join(hit.parts) for hit in hits})


def _withdraw_hidden_files(
    database: Database, request: ShareRequest | PublishCatalogueRequest, follows_links: bool
) -> list[str]:
    """Ends each link of the request's paths that has a hidden file, and withdraws those files' content."""
    names = set[str]()
    choices = database.read_snapshot()
    pending = {*choices.unsigned_places().values()}
    own = {path: rules.hidden for path, rules in _own_rules(request).items() if rules.hidden is not None}
    for path, root, is_named in _paths_of(choices, request, follows_links):
        if own.get(path, request.hidden if is_named else None) is not False:
            continue
        ended, hidden, shown = [], set[ContentId](), set[ContentId]()
        for issued in choices.issued_links_of_path(root):
            files = database.file_hashes_of_link(issued.document)
            found = {name for name in files if name and is_hidden_file(tuple(name.split("/")))}
            shown.update(content_of_hashed(files[name]) for name in files.keys() - found)
            if found and issued.link not in choices.current_settings.taken_back:
                ended.append(issued.link)
                hidden.update(content_of_hashed(files[name]) for name in found)
                names |= found
        asked = choices.record_at(root).proposal  # A pending request may be about to give them out.
        if (
            ended
            or (asked and asked.rules.hidden)
            or (root in pending and choices.rules_after(root, KEEP_STORED_RULES).hidden)
        ):
            with database.transaction() as draft:
                add_exclusions(database, draft, {root: FileSelectionRules(hidden=False)})
                _withdraw_contents(draft, root, hidden - shown)
                taken_back.record(draft, ended)
    return sorted(names)


def _withdraw_contents(draft: LibrarySnapshot, root: str, contents: set[ContentId]) -> None:
    path = draft.paths[key := hashed_record_key(root)]
    withdrawn = b"".join(sorted({*split_ids(path.withdrawn), *filter(size_of, contents)}))
    draft.paths[key] = replace(path, withdrawn=withdrawn)


def _paths_of(
    choices: LibrarySnapshot, request: ShareRequest | PublishCatalogueRequest, follows_links: bool = False
) -> Iterator[tuple[str, str, bool]]:
    """Yields each path of a request, its real path as the records know it, and whether it is named."""
    roots = {path: root for one in choices.transfers.values() for path, root in one.roots.items()}
    places = choices.unsigned_places() | {one.path: one.root for one in choices.listings}
    roots |= places
    if isinstance(request, ShareRequest):
        named, kept, without = {request.path: None}, [], []
    else:
        folders = {*map(_spelled_out, request.subfolders)}
        inner = (path for path in places if os.path.dirname(path) in folders)
        named = dict.fromkeys((*inner, *map(_spelled_out, request.paths)))
        kept = [*places] if request.keep else []
        named = named if request.paths or folders else dict.fromkeys(kept)
        without = [*map(_spelled_out, request.without)]
    for path in dict.fromkeys((*kept, *named)):
        root = roots.get(path) or (os.path.realpath(path) if follows_links and _is_path(path) else path)
        record = choices.paths.get(hashed_record_key(root))
        if path not in without and record and record.rules and not record.doubted:  # Else nothing is served.
            yield path, root, path in named


def _own_rules(request: ShareRequest | PublishCatalogueRequest) -> dict[str, RequestWithExclusionRules]:
    stated = request.choices if isinstance(request, PublishCatalogueRequest) else {}
    return {_spelled_out(path): rules for path, rules in stated.items()}


def _stated_patterns(
    choices: LibrarySnapshot,
    request: ShareRequest | PublishCatalogueRequest,
    cwd: Path | None,
    beside: Sequence[Path],
) -> Iterator[tuple[str, list[str]]]:
    """Yields the real path of each of a request's paths, with its patterns, unless they are mistakes.

    `beside` has the paths of all the shares that are requested together.
    """
    own = {path: rules.exclude or () for path, rules in _own_rules(request).items()}
    paths, general = [*_paths_of(choices, request)], request.exclude or ()
    if not request.exclude_as_is:
        named = [Path(path) for path, _, is_named in paths if is_named]
        if isinstance(request, PublishCatalogueRequest):
            named = [*{*named, *(Path(_spelled_out(path)) for path in request.paths)}]
        kept = [Path(path) for path, _, is_named in paths if not is_named]
        general = tuple(one for one in general if not matches_a_whole_path(beside or named, kept, one, cwd))
    for path, root, is_named in paths:
        stated = dict.fromkeys(general, is_named) | dict.fromkeys(own.get(path, ()), True)
        patterns = []
        for typed in filter(None, stated):
            start = None if request.exclude_as_is else cwd
            patterns += interpret_without_reading(
                [Path(path), Path(root)], typed, start, is_named=stated[typed]
            )
        yield root, patterns


def _spelled_out(path: str) -> str:
    return os.path.normpath(os.path.expanduser(path))


def _contents_staying(database: Database, draft: LibrarySnapshot, root: str) -> Iterator[bytes]:
    """Yields the content that a path's latest link has under names which are not excluded."""
    rules = draft.exclusions_in_force(root)
    for issued in draft.issued_links_of_path(root)[:1]:
        for name, file in database.file_hashes_of_link(issued.document).items():
            if not (name and rules.excludes(tuple(name.split("/")))):
                yield content_of_hashed(file)
