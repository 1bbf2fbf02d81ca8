"""Interprets a request to publish: which paths it lists, and the rules and description of each.

The terminal, the API, Python and the page all come here. Every function here blocks.
"""

import contextlib
import os
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from lanternfish.archive.dublin_core import DublinCore
from lanternfish.archive.file_descriptions import decode_part, encode_part
from lanternfish.library import taken_back
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.cover_files import cover_fault
from lanternfish.library.database import Database
from lanternfish.library.described_files import FileFinder, merged
from lanternfish.library.descriptions import as_description
from lanternfish.library.keys import catalogue_uri_if_any
from lanternfish.library.lasting_names import choose_lasting_names
from lanternfish.library.lineage import links_allowed_elsewhere
from lanternfish.library.requests import (
    CollectionDescription,
    PublishCatalogueRequest,
    RequestWithExclusionRules,
    exclusion_rules_for_path,
)
from lanternfish.library.spreadsheets import read_descriptions_from_csv
from lanternfish.library.stated_rules import bind_rules
from lanternfish.library.succession import Succession, find_succession, links_listed_for
from lanternfish.library.validation import (
    absolute_path,
    normalise_share_link,
    parse_citation,
    require_readable_path,
)
from lanternfish.manifest import shown
from lanternfish.manifest.citation import COLLECTION_URI_PREFIX, ListedCollection
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    KEEP_STORED_RULES,
    LOCAL_DISK,
    STAGING_FOLDER,
    EntryKind,
    FileSelectionRules,
    StoreError,
)
from lanternfish.store.selection import is_hidden_file, select_files_to_share

CANNOT_ALLOW_MESSAGE = (
    "An edition can be allowed only if your catalogue used to list it for one of these collections,"
    " and it has no file that is excluded or left out now"
)


def interpret_publication(
    database: Database,
    request: PublishCatalogueRequest,
    *,
    choices: LibrarySnapshot | None = None,
    cwd: Path | None = None,
    must_exist: bool = True,
) -> PublishCatalogueRequest:
    """Returns the same request with only `paths`, and `choices` and `descriptions` for single paths.

    Interpreting the result again changes nothing. A folder that is reachable by several paths, through
    symbolic links, is listed once, under the first path.
    """
    choices = choices or database.read_snapshot()
    listings = choices.listings
    listed = [listing.path for listing in listings]
    unsigned = _unsigned_request(request, choices)
    if request.keep and not choices.published_edition:
        raise Refused(
            "This home has no record of the folders in a last edition, so --keep would keep none of them."
            " Name every folder to list instead."
        )
    inner = [
        path
        for folder in request.subfolders
        for path in _subfolders(require_readable_path(folder), {*listed})
    ]
    out, roots = taken_back.left_out_paths(choices), {one.path: one.root for one in listings}
    still_out = {path for path in (*listed, *inner) if roots.get(path, path) in out}
    still_out |= {path for path in inner if out and str(_root_of(path)) in out}
    named = [*map(absolute_path, request.paths), *(path for path in inner if path not in still_out)]
    kept = [path for path in listed if request.keep and path not in still_out]
    by_root: dict[Path, str] = {}
    for path in *kept, *named:
        by_root.setdefault(_root_of(path), path)
    known = {*by_root, *map(_root_of, still_out)}
    # A command that is started again names what it has already taken down, or moved to one of its paths.
    gone = {Path(one.root) for one in choices.retired_collections()} if request.without else set()
    for root in map(_root_of, request.without) if named else ():
        if any(one.listed for one in choices.issued_links_of_path(str(root))):
            gone.add(root)
    if {*map(_root_of, {*named} - {*listed})} - {*map(_root_of, request.without)}:
        gone = set()  # A new path may be that very collection.
    by_root = {root: by_root[root] for root in _without(request.without, by_root, known | gone)}

    def listed_as(path: str) -> str:
        if (root := _root_of(path)) not in by_root:
            raise Refused(f"{shown(path)} is not among the paths to publish.")
        return by_root[root]

    paths, chosen = [*by_root.values()], {*map(_root_of, named)}
    for root, path in by_root.items() if must_exist else ():
        if root in chosen:
            require_readable_path(path)
        elif not os.access(path, os.R_OK):
            raise Refused(
                f"{shown(path)} is missing or unreadable. Connect its disk. If you have moved or renamed it,"
                " say so with --moved OLD NEW."
            )
    unnamed = [path for root, path in by_root.items() if root not in chosen]
    rules = bind_rules(
        database,
        request,
        [path for root, path in by_root.items() if root in chosen],
        kept=unnamed,
        is_general=not (request.paths or request.subfolders),
        cwd=cwd,
        as_is=request.exclude_as_is,
    )
    for spelling, own in request.choices.items():
        if _root_of(spelling) in by_root or _root_of(spelling) not in known:
            path = listed_as(spelling)
            as_is = request.exclude_as_is or not os.access(path, os.R_OK)
            bound = bind_rules(database, own, [path], cwd=cwd, as_is=as_is)[path]
            rules[path] = bound.combined_with_general(rules[path])

    def fault_of_cover(path: str, cover: str) -> str | None:
        return cover_fault(choices, path, cover, rules[path])

    descriptions: dict[str, CollectionDescription] = {}
    for spelling, earlier in unsigned.descriptions.items() if unsigned else ():
        if _root_of(spelling) in by_root:
            path, typed = listed_as(spelling), as_description(earlier)
            is_unfit = typed.cover and fault_of_cover(path, typed.cover)  # It would fail every later request.
            descriptions[path] = replace(typed, cover=None) if is_unfit else typed
    find_file, of_files = FileFinder(), defaultdict[str, list[Mapping[str, DublinCore]]](list)
    for spelling, packed in (
        *(unsigned.described_files.items() if unsigned else ()),
        *request.described_files.items(),
    ):
        if _root_of(spelling) in by_root:
            of_files[listed_as(spelling)].append(decode_part(packed))
    imported = (
        {}
        if request.csv is None
        else read_descriptions_from_csv(request.csv, paths, fault_of_cover, find_file)
    )
    for path, row in imported.items():
        of_files[path] += [row.files] * bool(row.files)
    for path, stated in (
        *((path, row.description) for path, row in imported.items()),
        *request.descriptions.items(),
    ):
        root = _root_of(path)
        if root not in by_root and (outer := next((one for one in root.parents if one in by_root), None)):
            about = _describe_file(find_file, by_root[outer], root.relative_to(outer), as_description(stated))
            of_files[by_root[outer]].append(about)
            continue
        typed = as_description(stated).with_defaults_from(
            descriptions.get(listed_as(path), CollectionDescription())
        )
        if objection := typed.validation_error():
            raise Refused(f"In the description of {shown(path)}, {objection}.")
        descriptions[listed_as(path)] = typed
    allowed = [*map(normalise_share_link, request.allow_editions)]
    if ended := {*map(normalise_share_link, request.end_editions)}:
        for link in sorted(ended - links_allowed_elsewhere(database)):
            taken_back.require_older_edition(link, choices)
    if not ended.isdisjoint(allowed):
        raise Refused("An edition cannot be both allowed and ended, so it counts as ended. Publish again.")
    ended.update(link for link in (unsigned.end_editions if unsigned else ()) if link not in allowed)
    exported = {path: row.cited for path, row in imported.items() if row.cited}
    names = [
        (listed_as(path), name, _as_lasting_link(name))
        for path, name in (*recovered_lasting_links(database, exported), *request.lasting_names.items())
    ]
    # A collection that has nothing left since its takedown must not hold up the others.
    down = {*(choices.published_edition.taken_down or ())} if choices.published_edition else ()
    unasked = (one for one in listings if one.link in down and one.path not in request.paths)
    emptied = {
        one.path for one in unasked if one.path in rules and _is_empty(choices, one.root, rules[one.path])
    }
    return replace(
        request.with_rules(KEEP_STORED_RULES),
        paths=[path for path in paths if path not in emptied],
        title=request.title or (unsigned.title if unsigned else None),
        publisher=unsigned.publisher if unsigned and request.publisher is None else request.publisher,
        descriptions={path: one for path, one in descriptions.items() if path not in emptied},
        described_files={
            path: encode_part(merged(*layers))
            for path, layers in of_files.items()
            if layers and path not in emptied
        },
        choices={
            path: RequestWithExclusionRules().with_rules(rules[path])
            for path in paths
            if rules[path] != KEEP_STORED_RULES and path not in emptied
        },
        exclude_as_is=True,
        kept_from=(edition.number, [path for path in unnamed if path not in emptied])
        if request.keep and (edition := choices.published_edition)
        else request.kept_from,
        exported_rows=request.exported_rows
        | {path: (row.line, row.cited.name) for path, row in imported.items() if row.cited},
        lasting_names={path: cited.name if cited else name for path, name, cited in names},
        lasting_ids=request.lasting_ids | {path: cited.id for path, _, cited in names if cited and cited.id},
        # If this request fails too, the next one must know what was left out on purpose.
        left_out=[
            *(str(_root_of(path)) for path in (*request.left_out, *request.without)),
            *sorted(roots[path] for path in still_out & roots.keys() if _root_of(path) not in by_root),
            *sorted(roots[path] for path in emptied),
        ],
        allow_editions=allowed,
        end_editions=sorted(ended),
        keep=False,
        subfolders=[],
        without=[],
        csv=None,
    )


def paths_within_reach(
    choices: LibrarySnapshot, request: PublishCatalogueRequest
) -> tuple[list[str], list[str]]:
    """Returns the paths that a request's exclusions apply to, and those that they reach only as paths.

    This is for a request that is refused, so a faulty path is skipped, and a pending edition is kept too.
    """
    known = [*dict.fromkeys((*(one.path for one in choices.listings), *choices.unsigned_places()))]
    named, unwanted = list[str](), {*map(Path, taken_back.left_out_paths(choices))}
    for folder in request.subfolders:
        with contextlib.suppress(Refused, OSError):
            named += _subfolders(require_readable_path(folder), known)
    named = [path for path in named if _root_of(path) not in unwanted]
    for path in request.paths:
        with contextlib.suppress(Refused):
            named.append(absolute_path(path))
    kept = [path for path in known if request.keep and path not in named and _root_of(path) not in unwanted]
    return ([*dict.fromkeys(named)], kept) if request.paths or request.subfolders else (kept, [])


def _describe_file(
    find_file: FileFinder, collection: str, name: Path, stated: CollectionDescription
) -> dict[str, DublinCore]:
    try:
        if objection := stated.validation_error() or (stated.cover is not None and "a file has no cover"):
            raise ValueError(objection)
        return {find_file(collection, name.as_posix()): DublinCore(**stated.specified_elements())}
    except ValueError as fault:
        raise Refused(f"In the description of {shown(os.path.join(collection, name))}, {fault}.") from None


def _is_empty(choices: LibrarySnapshot, root: str, asked: FileSelectionRules) -> bool:
    rules = choices.rules_after(root, asked)
    with contextlib.suppress(OSError, StoreError):  # The review reports these.
        found = select_files_to_share(LOCAL_DISK, Path(root), rules)
        return bool(rules.barred_by) or not (found.files or found.unacceptable)
    return False


def recovered_lasting_links(
    database: Database, exported: Mapping[str, ListedCollection]
) -> list[tuple[str, str]]:
    """Returns the lasting links in an export of this catalogue that the home has lost, each with its path."""
    if not (exported and (uri := catalogue_uri_if_any(database.home))):
        return []
    succession = find_succession(database, {path: str(_root_of(path)) for path in exported})
    known = {name for one in (*succession.listed, *succession.retired) for name in one.lasting_names}
    return [
        (path, str(cited))
        for path, cited in exported.items()
        if cited.catalogue_key == uri.key and cited.name not in known and path not in succession.predecessors
    ]


def _as_lasting_link(name: str) -> ListedCollection | None:
    """A whole link restores a collection's id too, in a home that has lost its catalogue's history."""
    cited = parse_citation(name).collection if name.startswith(COLLECTION_URI_PREFIX) else None
    return cited if isinstance(cited, ListedCollection) else None


def require_fit_cover(choices: LibrarySnapshot, request: PublishCatalogueRequest, path: str) -> None:
    """Raises Refused if an interpreted request names a cover for a path that cannot be one."""
    cover = as_description(request.descriptions.get(path, "")).cover
    if fault := cover and cover_fault(choices, path, cover, exclusion_rules_for_path(request, path)):
        raise Refused(f"{fault}.")


def require_possible_terms(
    database: Database, request: PublishCatalogueRequest, succession: Succession
) -> None:
    """Refuses, before a request is stored, the names and allowances that would keep it from being signed."""
    taken_back.require_same_edition(database.choices, request)  # Or the question would mislead.
    require_rows_in_place(request, succession)
    if request.lasting_names:
        choose_lasting_names(succession, request.paths, request.lasting_names)
    if request.allow_editions and (unknown := {*request.allow_editions} - links_allowed_elsewhere(database)):
        roots = [one.root or os.path.realpath(path) for path, one in succession.predecessors.items()]
        if unknown - {one.link for root in roots for one in links_listed_for(database.choices, root)}:
            raise Refused(CANNOT_ALLOW_MESSAGE)


def require_rows_in_place(request: PublishCatalogueRequest, succession: Succession) -> None:
    """Refuses a spreadsheet's row that was exported for another collection than its folder holds."""
    known = {name for one in (*succession.listed, *succession.retired) for name in one.lasting_names}
    for path, (line, name) in request.exported_rows.items():
        before = succession.predecessors.get(path)
        if name in known and not (before and name in before.lasting_names) and os.access(path, os.R_OK):
            raise Refused(
                f"Line {line}: the folder is '{shown(os.path.basename(path))}', but the lasting_link is"
                f" another collection's, '{shown(name)}'. Correct the folder, or clear the link. Nothing was"
                " imported."
            )


def _root_of(path: str) -> Path:
    return LOCAL_DISK.resolve(Path(absolute_path(path)))


def _unsigned_request(
    request: PublishCatalogueRequest, choices: LibrarySnapshot
) -> PublishCatalogueRequest | None:
    """Returns the last publish request if it is pending or failed, so that its metadata can be kept."""
    number = choices.published_edition.number if choices.published_edition else 0
    # The daemon's requests erase a command's, so one that is stored is the later.
    follows, stored = choices.current_settings.unsigned_publication or (None, None)
    stored = stored if follows == number else None
    for transfer in choices.transfers.values():
        if isinstance(transfer.request, PublishCatalogueRequest) and transfer.follows == number:
            if request.keep and transfer.has_pending_request and not choices.outdating_version:
                raise Refused(
                    "The edition that you asked for last has not been signed yet. Let the daemon finish it,"
                    " or remove it."
                )
            return stored or transfer.request
    return stored


def _without(unwanted: Sequence[str], by_root: Mapping[Path, str], known: Collection[Path]) -> list[Path]:
    """Returns the paths to publish without the `unwanted` ones.

    A mistyped name is refused, because the folder that the user meant to leave out would still be published.
    """
    dropped = {_root_of(path): path for path in unwanted}
    for root, path in dropped.items():
        if root not in known:
            raise Refused(f"{shown(path)} is not among the paths to publish, so it cannot be left out.")
        for outer in (by_root[one] for one in root.parents if one in by_root and one not in dropped):
            raise Refused(f"{shown(path)} would still go out inside {shown(outer)}. Use --exclude instead.")
    return [root for root in by_root if root not in dropped]


def _subfolders(folder: str, listed: Collection[str]) -> list[str]:
    """Lists a folder's subfolders, except hidden ones.

    A symbolic link could lead to something private, so it is included only if it is `listed` already.
    """
    if found := [path for path, is_hidden in _folders_in(folder, listed) if not is_hidden]:
        return found
    raise Refused(f"{shown(folder)} has no subfolders. Add it as one collection instead.")


def skipped_subfolders(folders: Sequence[str], paths: Collection[str]) -> dict[str, list[str]]:
    """Returns the subfolders that are not among the `paths`: the hidden ones, and those left out."""
    found = [one for folder in folders for one in _folders_in(require_readable_path(folder), ())]
    roots = {*map(_root_of, paths)} if found else set()
    absent = [(shown(path), is_hidden) for path, is_hidden in found if _root_of(path) not in roots]
    return {
        "skipped": [path for path, is_hidden in absent if is_hidden],
        "left_out": [path for path, is_hidden in absent if not is_hidden],
    }


def _folders_in(folder: str, listed: Collection[str]) -> Iterator[tuple[str, bool]]:
    """Yields each subfolder, and whether it is hidden."""
    for name in LOCAL_DISK.list_folder(Path(folder)):
        path = os.path.join(folder, name)
        entry = None if name == STAGING_FOLDER else LOCAL_DISK.stat(Path(path))
        if entry and (entry.kind is EntryKind.FOLDER or (path in listed and os.path.isdir(path))):
            yield path, entry.is_hidden or is_hidden_file((name,))
