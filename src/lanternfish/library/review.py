"""Works out which files a request would share, before the request is committed. Every function here blocks.

Two rules prevent a file from being shared without its owner's knowledge.

1. A request shares only the files that existed when it was made, with the sizes and dates that they had.
However much later a folder is hashed, `require_files_unchanged_since_review` refuses anything else.

2. If an exclusion may have missed a file, the request is refused with a question that lists the suspect
files. The user confirms by repeating the request with the question's code, which is a hash of that list.
"""

import glob
import hashlib
import os
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.archive.bags import require_complete_bag
from lanternfish.library import withheld
from lanternfish.library.choices import LibrarySnapshot, Transfer, hashed_record_key
from lanternfish.library.database import Database
from lanternfish.library.keys import refuse_to_share_secrets
from lanternfish.library.library import Library, refuse_if_excluded_by_parent
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest, exclusion_rules_by_path
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.store import (
    LOCAL_DISK,
    FileSelectionRules,
    StoreError,
    join_manifest_path,
    to_manifest_names,
)
from lanternfish.store.disk import FileStat
from lanternfish.store.hashes import HashesByPath
from lanternfish.store.selection import (
    MAX_NAMES_IN_ERROR,
    ROOT_ANCHORED_PATTERN_PREFIX,
    FileSelection,
    PathComponents,
    join_truncated,
    select_files_to_share,
)

FILE_METADATA_HASH_BYTES = 8
CONFIRMATION_CODE_CHARACTERS = 6
MAX_NAMES_SHOWN = 3

_WAS_EXCLUDED = "which you had excluded"
_DAMAGED = "The record of where your excluded files were has been damaged, so a move would go unnoticed. "


class FilesSelectedFromPath(NamedTuple):
    """The files that a request would share from one path, and the rules that selected them."""

    rules: FileSelectionRules
    selection: FileSelection
    fault: str | None  # Why the path cannot be shared, or None if it can.

    @property
    def file_metadata_hashes(self) -> bytes:
        """A short hash of each selected file's path, size and date, to be stored with the request."""
        files = self.selection.files.items()
        return b"".join(_stamp("/".join(parts), stat.size, stat.modified) for parts, stat in files)


@dataclass(frozen=True, slots=True)
class ConfirmationRequest:
    """Asks the user to confirm that some possibly private files are meant to be shared."""

    text: str
    code: str

    def to_refusal_error(self) -> Refused:
        return Refused(
            f"{self.text} Nothing was changed. Add an --exclude or --without for any that is private. To give"
            f" them all out, repeat the command with --confirm {self.code}"
        )


class SharingReview(NamedTuple):
    """The files that some requests would share, and any question that the user must answer first."""

    selections: dict[str, FilesSelectedFromPath]  # The selected files of each shared path, by its real path.
    question: ConfirmationRequest | None
    # The changes to make to the record of excluded files if the request is committed.
    changes: withheld.ExcludedFiles | None
    # Exclusions to add to other shared folders that have the same files, by real path.
    exclusions: dict[str, FileSelectionRules]
    left_out: dict[str, bool]  # Whether each of these folders is from now on left out of the catalogue.
    withdrawn: dict[str, list[str]]  # The hashes of the links that have a newly excluded file, by real path.

    def record_approval(
        self, database: Database, draft: LibrarySnapshot, transfers: Sequence[Transfer]
    ) -> list[Transfer]:
        """Records the excluded files, and returns the transfers with their lists of approved files.

        Call this inside a transaction.
        """
        if self.changes is not None or self.left_out:
            left_out = dict.fromkeys(withheld.left_out_collections(draft), True) | self.left_out
            withheld.update_excluded_files(database, draft, self.changes, filter(left_out.get, left_out))
        for root, added in self.exclusions.items():
            if (
                root not in self.selections
                and (path := draft.paths.get(hashed_record_key(root)))
                and path.rules
            ):
                draft.paths[hashed_record_key(root)] = replace(
                    path, rules=added.applied_on_top_of(path.rules), proposal=None
                )
        for root, links in self.withdrawn.items():
            if path := draft.paths.get(hashed_record_key(root)):
                withdrawn = tuple(dict.fromkeys([*path.withdrawn_links, *links]))
                draft.paths[hashed_record_key(root)] = replace(path, withdrawn_links=withdrawn)
        # If a symbolic link was redirected since the review, its new target was not reviewed, so none of the
        # target's files is approved.
        approvals = defaultdict(
            bytes, {root: selected.file_metadata_hashes for root, selected in self.selections.items()}
        )
        return [
            replace(transfer, approvals={root: approvals[root] for root in transfer.roots.values()})
            for transfer in transfers
        ]


def review_files_to_share(
    library: Library,
    before: LibrarySnapshot,
    draft: LibrarySnapshot,
    transfers: Mapping[str, str],
    *,
    only_excluding: bool = False,
) -> SharingReview:
    """Lists the files that a request would share, and finds those that an exclusion may have missed.

    `draft` has the rules that the request proposes. `transfers` maps each shared path to its transfer's id.
    A request that is `only_excluding` gives out nothing, so it raises no question.
    """
    selections = {root: _select_files(library, draft, id, root) for root, id in transfers.items()}
    requests = [draft.transfers[id].request for id in {*transfers.values()}]
    stated = (
        exclusion_rules_by_path(one)
        for one in requests
        if isinstance(one, ShareRequest | PublishCatalogueRequest)
    )
    lifts = sum(rules.clears_exclusions for by_path in stated for rules in by_path.values())
    publication = next((one for one in requests if isinstance(one, PublishCatalogueRequest)), None)
    left_out = withheld.left_out_collections(before) if publication else ()
    edition = before.published_edition if publication else None
    listed = {LOCAL_DISK.resolve(Path(listing.root)) for listing in edition.listings} if edition else set()
    record = withheld.load_excluded_files(library.database, before)
    auditor = _ExclusionAuditor(before, record or {}, selections, is_damaged=record is None)
    suspects: dict[Path, _SuspectFile] = {}
    for root, selected in selections.items():
        if only_excluding or not (record != {} or left_out or before.exclusion_rules_by_path):
            break
        links, files = before.issued_links_of_path(root), selected.selection.files
        # A collection that the last edition did not list is new to the catalogue's readers.
        is_known = links and (not publication or Path(root) in listed)
        given_out = library.file_hashes_of_link(links[0].document) if is_known else {}
        lifted = _lifted_files(draft, transfers[root], root, selected.selection) if lifts else set()
        unlifted = {parts: stat for parts, stat in files.items() if parts not in lifted}
        suspects |= auditor.suspects(Path(root), unlifted, given_out)
        suspects |= _files_left_out(Path(root), files, given_out, left_out)
        # `--exclude ''` lifts everything, also on other paths or since a draft edition was prepared. Only for
        # a single share is it certain which exclusions its author meant.
        for parts in lifted if publication or lifts > 1 else ():
            suspects[join_manifest_path(Path(root), *parts)] = _SuspectFile(files[parts], _WAS_EXCLUDED)
    question = _question(auditor.alarm, auditor.missing, suspects) if suspects else None
    changes = auditor.changes(is_confirmed=question is not None)
    # A folder that is left out is watched like an excluded one, so that renaming it is noticed too.
    newly_left_out = [root for root in publication.left_out if root not in selections] if publication else []
    changes |= {
        withheld.ExcludedFile(os.fsencode(root)): True for root in newly_left_out if os.path.isdir(root)
    }
    listed_again = (one for one in left_out if any(map(Path(one).is_relative_to, selections)))
    # A damaged record of excluded files is replaced only after the user has been warned about it.
    is_stored = question if record is None else changes
    return SharingReview(
        selections,
        question,
        changes if is_stored else None,
        _exclusions_for_other_places(library, before, auditor.newly_excluded),
        dict.fromkeys(listed_again, False) | dict.fromkeys(newly_left_out, True),
        _links_with_files(library, before, auditor.newly_excluded),
    )


def _files_left_out(
    root: Path, files: Mapping[PathComponents, FileStat], given_out: HashesByPath, left_out: Sequence[str]
) -> dict[Path, "_SuspectFile"]:
    """Returns the files that would bring back a folder which the user has left out of the catalogue."""
    folders = [one for one in map(Path, left_out) if one.is_relative_to(root) or root.is_relative_to(one)]
    if not given_out and any(Path(one).name == root.name for one in left_out):
        folders.append(root)  # It may be that folder, moved or copied to another disk.
    suspects = {}
    for parts, stat in files.items() if folders else ():
        path = join_manifest_path(root, *parts)
        folder = next(filter(path.is_relative_to, folders), None)
        if folder and (folder.is_relative_to(root) or "/".join(parts) not in given_out):
            suspects[path] = _SuspectFile(stat, f"you had left out {shown(folder.name)}")
    return suspects


def _links_with_files(
    library: Library, choices: LibrarySnapshot, files: Sequence[withheld.ExcludedFile]
) -> dict[str, list[str]]:
    """Returns the hashes of the issued links that contain any of these files, by shared path."""
    paths = {entry.path for entry in files}
    found = defaultdict(list)
    for folder in {parent for one in {path.parent for path in paths} for parent in (one, *one.parents)}:
        for issued in choices.issued_links_of_path(str(folder)):
            names = library.file_hashes_of_link(issued.document)
            if any(join_manifest_path(folder, *name.split("/")) in paths for name in names):
                found[str(folder)].append(hashed_record_key(issued.link))
    return found


def _lifted_files(
    draft: LibrarySnapshot, id: str, root: str, selection: FileSelection
) -> set[PathComponents]:
    """Returns the selected files that remain excluded until the request has been carried out."""
    rules = draft.effective_rules(
        root, FileSelectionRules(exclude=tuple(draft.own_exclusion_patterns(root))), id
    )
    return {parts for parts in selection.files if rules.barred_by or rules.excludes(parts)}


def _exclusions_for_other_places(
    library: Library, choices: LibrarySnapshot, excluded: Sequence[withheld.ExcludedFile]
) -> dict[str, FileSelectionRules]:
    """Returns rules that also exclude the newly excluded files from other shared folders that have them.

    Such a folder is either a copy that serves one of the same links, or is currently missing. A disk may be
    mounted under another name for a while, and its old links are served again when it returns.
    """
    paths = {entry.path for entry in excluded}
    files = {(entry.path.name, entry.size, entry.modified) for entry in excluded if entry.size}
    known = {path.root: path for path in choices.paths.values() if path.root and paths}
    roots_by_link = defaultdict(list)
    for root, path in known.items():
        for link in path.past_links:
            roots_by_link[link].append(root)
    found = {}
    for root, path in known.items():
        is_absent, names = not os.path.exists(root), set()
        for issued in path.links:
            twins = [other for other in roots_by_link[hashed_record_key(issued.link)] if other != root]
            for name, one in (
                library.file_hashes_of_link(issued.document).items() if twins or is_absent else ()
            ):
                is_in_twin = any(join_manifest_path(Path(twin), *name.split("/")) in paths for twin in twins)
                if name and (is_in_twin or (is_absent and (name.rpartition("/")[2], *one[:2]) in files)):
                    names.add(ROOT_ANCHORED_PATTERN_PREFIX + glob.escape(name))
        if names:
            found[root] = FileSelectionRules(exclude=tuple(sorted(names)))
    return found


def require_files_unchanged_since_review(root: Path, hashes: HashesByPath, approval: bytes) -> None:
    """Raises Refused if a path has files that were added or changed after the request was reviewed."""
    approved = {
        approval[at : at + FILE_METADATA_HASH_BYTES]
        for at in range(0, len(approval), FILE_METADATA_HASH_BYTES)
    }
    late = [name for name, one in hashes.items() if _stamp(name, one.size, one.modified) not in approved]
    if late:
        names = join_truncated(sorted(shown(name or root.name) for name in late), MAX_NAMES_SHOWN)
        raise Refused(
            f"{shown(root)} has files that were added or changed after your request, so it was not given"
            f" out: {names}. Share or publish it again"
        )


def _stamp(name: str, size: int, modified: int) -> bytes:
    return hashlib.sha256(ascii((name, size, modified)).encode()).digest()[:FILE_METADATA_HASH_BYTES]


def _select_files(library: Library, draft: LibrarySnapshot, id: str, root: str) -> FilesSelectedFromPath:
    """Selects the files to share from one path, and finds the errors that can be found without hashing."""
    path, selection = Path(root), FileSelection()
    rules = library.rules_including_pending(draft, id, root)
    try:
        library.home.refuse_to_share(path)
        selection = select_files_to_share(LOCAL_DISK, path, rules)
        refuse_if_excluded_by_parent(root, rules)
        selection.require_shareable(path, rules)
        refuse_to_share_secrets(library.home, path, selection)
        # Once a BagIt bag has been validated and shared, a stray hidden file does not make it invalid.
        require_complete_bag(
            path,
            FileSelection(excluded=selection.excluded) if draft.issued_links_of_path(root) else selection,
        )
    except (StoreError, Refused) as error:
        return FilesSelectedFromPath(rules, selection, str(error))
    except OSError as error:
        return FilesSelectedFromPath(rules, selection, describe_os_error(error))
    return FilesSelectedFromPath(rules, selection, None)


def _related_patterns(
    before: LibrarySnapshot, selections: Mapping[str, FilesSelectedFromPath], moved: Collection[Path]
) -> tuple[str, ...]:
    """Returns the earlier exclusion patterns that the user may expect to apply to a request's paths.

    These are the earlier patterns that any of the paths keeps, and those of other folders that have `moved`,
    or that have the same name as a new path, which may be a copy of one.
    """
    patterns = [
        before.own_exclusion_patterns(root).intersection(one.rules.exclude or ())
        for root, one in selections.items()
    ]
    names = {Path(root).name for root in selections}
    has_new_path = not all(map(before.issued_links_of_path, selections))
    others = (path.root for path in before.paths.values() if path.root and path.root not in selections)
    patterns += [
        before.own_exclusion_patterns(root)
        for root in others
        if Path(root).name in names or Path(root) in moved
    ]
    # Earlier releases stored exclusion rules without their folder's path, so a newly shared path may be the
    # folder that those rules were meant for.
    unplaced = (path.rules for path in before.paths.values() if has_new_path and not path.root)
    patterns += [{*filter(None, rules.exclude or ())} for rules in unplaced if rules]
    return tuple(sorted(set().union(*patterns)))


class _SuspectFile(NamedTuple):
    """A file that the user must confirm before it is shared."""

    stat: FileStat
    reason: str | None  # Why the file looks private, or None if it is suspect only because it is new.


class _ExclusionAuditor:
    """Compares the record of excluded files with the disk, to find what an exclusion may have missed."""

    def __init__(
        self,
        before: LibrarySnapshot,
        record: withheld.ExcludedFiles,
        selections: Mapping[str, FilesSelectedFromPath],
        *,
        is_damaged: bool,
    ) -> None:
        found = {root: withheld.excluded_entries(Path(root), *one[:2]) for root, one in selections.items()}
        self._record, self._returned = record, withheld.watch_again_what_is_back(record)
        self._excluded = [entry for entries in found.values() for entry in entries]
        self._present = present = withheld.stat_excluded_files(record | self._returned)
        self._watched_paths = {entry.encoded_path for entry in present}
        self.newly_excluded = [one for one in self._excluded if one.encoded_path not in self._watched_paths]
        self.missing = {entry for entry, now in present.items() if now is None}
        self.alarm = _DAMAGED if is_damaged else _describe_missing(self.missing)
        # A log is rotated by renaming it and beginning a new one, which leaves nothing missing.
        self._changed = {entry: now for entry, now in present.items() if now and now != entry}
        self._changed_by_suffix = {one.path.suffix: one.path for one in self._changed if one.path.suffix}
        self._changed_by_stem = {one.path.stem: one.path for one in self._changed}
        # Look for copies of newly excluded files only in paths that already had exclusions. A user who first
        # excludes a folder of drafts does not mean to exclude the final copies.
        known_private = (
            entry for root in found if before.own_exclusion_patterns(root) for entry in found[root]
        )
        shared = {path.root for path in before.paths.values()}.union(withheld.left_out_collections(before))
        folders = (
            now.path for now in present.values() if now and not now.modified and str(now.path) not in shared
        )
        added = withheld.files_added_to(folders, self._watched_paths)
        self._copies = withheld.ExcludedCopyFinder(
            {*record, *filter(None, present.values()), *added, *known_private}
        )
        moved = {entry.path for entry in self.missing}
        self._patterns = FileSelectionRules(exclude=_related_patterns(before, selections, moved))
        self._missing_by_name = {entry.path.name: entry.path for entry in sorted(self.missing) if entry.size}

    def suspects(
        self, root: Path, files: Mapping[PathComponents, FileStat], given_out: HashesByPath
    ) -> dict[Path, _SuspectFile]:
        """Returns the selected files that need confirmation. `given_out` has the latest link's files."""

        @cache
        def is_given_out_already(rules: FileSelectionRules) -> bool:
            return any(rules.excludes(tuple(name.split("/"))) for name in given_out)

        def pattern_for(parts: PathComponents) -> str | None:
            """Returns an earlier exclusion pattern that matches a file, unless such files are shared."""
            for pattern in self._patterns.exclude or () if self._patterns.excludes(parts) else ():
                rules = FileSelectionRules(exclude=(pattern,))
                if rules.excludes(parts) and not is_given_out_already(rules):
                    return pattern
            return None

        root_pattern = None if given_out else pattern_for(to_manifest_names([root.name]))
        suspects = {}
        for parts, stat in files.items():
            path, old = join_manifest_path(root, *parts), given_out.get("/".join(parts))
            is_new = old is None or (old.size, old.modified) != (stat.size, stat.modified)
            if bytes(path) in self._watched_paths:
                reason = None if old else _WAS_EXCLUDED
            elif original := self._original_of(path, stat, is_new=is_new):
                reason = f"like {shown(original)}, which you excluded"
            elif not old and (pattern := root_pattern or pattern_for(parts)):
                reason = f"you excluded '{shown(pattern)}' from another collection"
            elif not old and (source := self._changed_namesake(path)):
                reason = f"perhaps saved from {shown(source)}, which you excluded"
            else:
                reason = None
            if reason or (is_new and self.alarm):
                suspects[path] = _SuspectFile(stat, reason)
        return suspects

    def _original_of(self, path: Path, stat: FileStat, *, is_new: bool) -> Path | None:
        """Returns an excluded file that may have been copied or moved to a path.

        A file that has been shared as it is needs a question only if its original has just gone missing.
        """
        if is_new and path.name in self._missing_by_name:
            return self._missing_by_name[path.name]
        originals = self._copies.originals_of(path, stat) if is_new or self.missing else []
        return min((one.path for one in originals if is_new or one in self.missing), default=None)

    def _changed_namesake(self, path: Path) -> Path | None:
        """Returns an excluded file that has changed, and that has a path's extension or begins its name."""
        lengths = range(len(path.name) if self._changed else 0)
        by_stem = filter(None, (self._changed_by_stem.get(path.name[:length]) for length in lengths))
        return self._changed_by_suffix.get(path.suffix) or next(by_stem, None)

    def changes(self, *, is_confirmed: bool) -> withheld.ExcludedFiles:
        """Returns how the request changes the record.

        A missing or changed file stays on record as it was until the user has confirmed a question, because
        it may have gone into a collection that this request does not include.
        """
        changes = self._returned | dict.fromkeys(self._excluded, True)
        for entry, now in self._present.items():
            if now is None and is_confirmed:
                changes[entry] = False
            elif now and entry in self._changed:
                changes |= {entry: not is_confirmed, now: is_confirmed}
        return {entry: watched for entry, watched in changes.items() if self._record.get(entry) != watched}


def _describe_missing(missing: Iterable[withheld.ExcludedFile]) -> str:
    paths = {entry.path for entry in missing}
    if not (outermost := sorted(shown(path) for path in paths if paths.isdisjoint(path.parents))):
        return ""
    return (
        f"No longer in place: {join_truncated(outermost, MAX_NAMES_IN_ERROR)}. You had excluded that or"
        " files in it, and an exclusion does not follow a move. If you confirm, you will not be"
        " reminded of it. "
    )


def _question(
    alarm: str, missing: Iterable[withheld.ExcludedFile], suspects: Mapping[Path, _SuspectFile]
) -> ConfirmationRequest:
    # The rarest reasons come first, so that many files with one weak reason cannot hide a file with another.
    counts = Counter(suspect.reason for suspect in suspects.values())
    in_order = sorted(
        suspects.items(), key=lambda item: (not item[1].reason, counts[item[1].reason], item[0])
    )
    names = [shown(path) + (f" ({suspect.reason})" if suspect.reason else "") for path, suspect in in_order]
    subject = sorted(missing), [(bytes(path), suspect.stat[1:]) for path, suspect in in_order]
    code = hashlib.sha256(ascii(subject).encode()).hexdigest()[:CONFIRMATION_CODE_CHARACTERS]
    return ConfirmationRequest(
        f"{alarm}These files would go out, and may be private: {join_truncated(names, MAX_NAMES_IN_ERROR)}.",
        code,
    )
