"""Works out which files a request would share, before the request is committed. Every function here blocks.

Two rules prevent a file from being shared without its owner's knowledge.

1. A request shares only the files that existed when it was made, with the sizes and dates that they had.
However much later a folder is hashed, `require_approved` refuses anything else.

2. If an exclusion may have missed a file, the request is refused with a question that lists the suspect
files. The user confirms by repeating the request with the question's code, which is a hash of that list.
"""

import glob
import hashlib
import os
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.archive.bags import require_complete_bag
from lanternfish.library import withheld
from lanternfish.library.choices import Choices, Transfer, hashed_key
from lanternfish.library.database import Database
from lanternfish.library.keys import refuse_to_share_secrets
from lanternfish.library.library import Library, refuse_if_excluded_by_parent
from lanternfish.library.requests import Publish, Share, rules_by_path
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.store import LOCAL, SelectionRules, StoreError, below, manifest_names
from lanternfish.store.disk import Stat
from lanternfish.store.hashes import HashesByPath
from lanternfish.store.selection import (
    ANCHORED_PREFIX,
    MAX_NAMES_IN_ERROR,
    Parts,
    Selection,
    join_truncated,
    select,
)

FILE_STAMP_BYTES = 8
CONFIRMATION_CODE_CHARACTERS = 6
MAX_NAMES_SHOWN = 3

_DAMAGED = "The record of where your excluded files were has been damaged, so a move would go unnoticed. "


class PathSelection(NamedTuple):
    """The files that a request would share from one path, and the rules that selected them."""

    rules: SelectionRules
    selection: Selection
    fault: str | None  # Why the path cannot be shared, or None if it can.

    @property
    def approval(self) -> bytes:
        """A short hash of each selected file's path, size and date, to be stored with the request."""
        files = self.selection.files.items()
        return b"".join(_stamp("/".join(parts), stat.size, stat.modified) for parts, stat in files)


@dataclass(frozen=True, slots=True)
class ConfirmationRequest:
    """Asks the user to confirm that some possibly private files are meant to be shared."""

    text: str
    code: str

    def refusal(self) -> Refused:
        return Refused(
            f"{self.text} Add an --exclude for any that is private. To give them all out, repeat the command"
            f" with --confirm {self.code}"
        )


class SharingReview(NamedTuple):
    """The files that some requests would share, and any question that the user must answer first."""

    selections: dict[str, PathSelection]  # The selected files of each shared path, by its real path.
    question: ConfirmationRequest | None
    # The changes to make to the record of excluded files if the request is committed.
    changes: withheld.ExcludedFiles | None
    # Exclusions to add to other shared folders that have the same files, by real path.
    exclusions: dict[str, SelectionRules]

    def commit(self, database: Database, draft: Choices, transfers: Sequence[Transfer]) -> list[Transfer]:
        """Records the excluded files, and returns the transfers with their lists of approved files.

        Call this inside a transaction.
        """
        if self.changes is not None:
            withheld.update(database, draft, self.changes)
        for root, added in self.exclusions.items():
            if root not in self.selections and (path := draft.paths.get(hashed_key(root))) and path.rules:
                draft.paths[hashed_key(root)] = replace(path, rules=added.over(path.rules), proposal=None)
        # If a symbolic link was redirected since the review, its new target was not reviewed, so none of the
        # target's files is approved.
        approvals = defaultdict(
            bytes, {root: selected.approval for root, selected in self.selections.items()}
        )
        return [
            replace(transfer, approvals={root: approvals[root] for root in transfer.roots.values()})
            for transfer in transfers
        ]


def review(library: Library, before: Choices, draft: Choices, transfers: Mapping[str, str]) -> SharingReview:
    """Lists the files that a request would share, and finds those that an exclusion may have missed.

    `draft` has the rules that the request proposes. `transfers` maps each shared path to its transfer's id.
    """
    selections = {root: _select_files(library, draft, id, root) for root, id in transfers.items()}
    record = withheld.load(library.database, before)
    is_damaged = record is None and bool(before.exclusions)
    auditor = _Auditor(before, record or {}, selections, is_damaged=is_damaged)
    requests = (draft.transfers[id].request for id in {*transfers.values()})
    stated = (rules_by_path(one) for one in requests if isinstance(one, Share | Publish))
    # One `--exclude ''` applies to all of a command's paths, although its author may have had one in mind.
    is_lifting = sum(rules.lifts_exclusions for by_path in stated for rules in by_path.values()) == 1
    suspects: dict[Path, _SuspectFile] = {}
    for root, selected in selections.items() if record or before.exclusions else ():
        links = before.links_of(root)
        suspects |= auditor.suspects(
            Path(root),
            selected.selection,
            library.hashes_in(links[0].document) if links else {},
            is_lifting=is_lifting,
        )
    question = _question(auditor.alarm, auditor.missing, suspects) if suspects else None
    changes = auditor.changes(is_confirmed=question is not None)
    exclusions = _exclusions_for_other_places(library, before, [one for one in changes if changes[one]])
    # A damaged record of excluded files is replaced only after the user has been warned about it.
    is_stored = question if is_damaged else changes
    return SharingReview(selections, question, changes if is_stored else None, exclusions)


def _exclusions_for_other_places(
    library: Library, choices: Choices, excluded: Sequence[withheld.ExcludedFile]
) -> dict[str, SelectionRules]:
    """Returns exclusions that apply newly excluded files to the other folders whose links have those files.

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
            twins = [other for other in roots_by_link[hashed_key(issued.link)] if other != root]
            for name, one in library.hashes_in(issued.document).items() if twins or is_absent else ():
                is_in_twin = any(below(Path(twin), *name.split("/")) in paths for twin in twins)
                if name and (is_in_twin or (is_absent and (name.rpartition("/")[2], *one[:2]) in files)):
                    names.add(ANCHORED_PREFIX + glob.escape(name))
        if names:
            found[root] = SelectionRules(exclude=tuple(sorted(names)))
    return found


def require_approved(root: Path, hashes: HashesByPath, approval: bytes) -> None:
    """Raises Refused if a path has files that were added or changed after the request was reviewed."""
    approved = {approval[at : at + FILE_STAMP_BYTES] for at in range(0, len(approval), FILE_STAMP_BYTES)}
    late = [name for name, one in hashes.items() if _stamp(name, one.size, one.modified) not in approved]
    if late:
        names = join_truncated(sorted(shown(name or root.name) for name in late), MAX_NAMES_SHOWN)
        raise Refused(
            f"{shown(root)} has files that were added or changed after your request, so it was not given"
            f" out: {names}. Share or publish it again"
        )


def _stamp(name: str, size: int, modified: int) -> bytes:
    return hashlib.sha256(ascii((name, size, modified)).encode()).digest()[:FILE_STAMP_BYTES]


def _select_files(library: Library, draft: Choices, id: str, root: str) -> PathSelection:
    """Selects the files to share from one path, and finds the errors that can be found without hashing."""
    path, selection = Path(root), Selection()
    rules = library.proposed_rules(draft, id, root)
    try:
        library.home.refuse_to_share(path)
        selection = select(LOCAL, path, rules)
        refuse_if_excluded_by_parent(root, rules)
        selection.require_usable(path, rules)
        refuse_to_share_secrets(library.home, path, selection)
        # Once a BagIt bag has been validated and shared, a stray hidden file does not make it invalid.
        require_complete_bag(
            path, Selection(excluded=selection.excluded) if draft.links_of(root) else selection
        )
    except (StoreError, Refused) as error:
        return PathSelection(rules, selection, str(error))
    except OSError as error:
        return PathSelection(rules, selection, describe_os_error(error))
    return PathSelection(rules, selection, None)


def _related_patterns(
    before: Choices, selections: Mapping[str, PathSelection], moved: Collection[Path]
) -> tuple[str, ...]:
    """Returns the patterns that an owner may expect to apply to any of a request's paths.

    These are the earlier patterns that any of the paths keeps, and those of other folders that have `moved`,
    or that have the same name as a new path, which may be a copy of one.
    """
    patterns = [
        before.patterns_of(root).intersection(one.rules.exclude or ()) for root, one in selections.items()
    ]
    new_names = {Path(root).name for root in selections if not before.links_of(root)}
    others = (path.root for path in before.paths.values() if path.root and path.root not in selections)
    patterns += [
        before.patterns_of(root) for root in others if Path(root).name in new_names or Path(root) in moved
    ]
    # An earlier release did not record which folder had these rules, so any new path may be that folder.
    unplaced = (path.rules for path in before.paths.values() if new_names and not path.root)
    patterns += [{*filter(None, rules.exclude or ())} for rules in unplaced if rules]
    return tuple(sorted(set().union(*patterns)))


class _SuspectFile(NamedTuple):
    """A file that the user must confirm before it is shared."""

    stat: Stat
    reason: str | None  # Why the file looks private, or None if it is suspect only because it is new.


class _Auditor:
    """Compares the record of excluded files with the disk, to find what an exclusion may have missed."""

    def __init__(
        self,
        before: Choices,
        record: withheld.ExcludedFiles,
        selections: Mapping[str, PathSelection],
        *,
        is_damaged: bool,
    ) -> None:
        found = {root: withheld.excluded_entries(Path(root), *one[:2]) for root, one in selections.items()}
        self._record = record
        self._excluded = [entry for entries in found.values() for entry in entries]
        self._present = present = withheld.present_versions(record)
        self._watched_paths = {entry.encoded_path for entry in present}
        # A file that has disappeared needs no question if this request excludes it at its new location.
        arrived = {
            one[1:] for one in self._excluded if one.size and one.encoded_path not in self._watched_paths
        }
        self.missing = {entry for entry, now in present.items() if now is None and entry[1:] not in arrived}
        self.alarm = _DAMAGED if is_damaged else _describe_missing(self.missing)
        self._changed = [entry.path for entry, now in present.items() if now and now != entry]
        # Look for copies of newly excluded files only in paths that already had exclusions. A user who first
        # excludes a folder of drafts does not mean to exclude the final copies.
        newly_excluded = (entry for root in found if before.patterns_of(root) for entry in found[root])
        self._copies = withheld.ExcludedCopyFinder(
            {*record, *filter(None, present.values()), *newly_excluded}
        )
        moved = {entry.path for entry in self.missing}
        self._patterns = SelectionRules(exclude=_related_patterns(before, selections, moved))
        self._missing_by_name = {entry.path.name: entry.path for entry in sorted(self.missing) if entry.size}

    def suspects(
        self, root: Path, selection: Selection, given_out: HashesByPath, *, is_lifting: bool
    ) -> dict[Path, _SuspectFile]:
        """Returns the selected files that need confirmation. `given_out` has the latest link's files."""

        @cache
        def is_given_out_already(rules: SelectionRules) -> bool:
            return any(rules.excludes(tuple(name.split("/"))) for name in given_out)

        def pattern_for(parts: Parts) -> str | None:
            """A related pattern that matches a file, unless the collection has such files already."""
            for pattern in self._patterns.exclude or () if self._patterns.excludes(parts) else ():
                rules = SelectionRules(exclude=(pattern,))
                if rules.excludes(parts) and not is_given_out_already(rules):
                    return pattern
            return None

        # A log is rotated by renaming it and beginning a new one, which leaves nothing missing.
        changed = [path for path in self._changed if path.is_relative_to(root)]
        by_suffix, by_stem = (
            {one.suffix: one for one in changed if one.suffix},
            {one.stem: one for one in changed},
        )
        root_pattern = None if given_out else pattern_for(manifest_names([root.name]))
        suspects = {}
        for parts, stat in selection.files.items():
            path, old = below(root, *parts), given_out.get("/".join(parts))
            is_new = old is None or (old.size, old.modified) != (stat.size, stat.modified)
            if not (is_new or self.missing) or ((old or is_lifting) and bytes(path) in self._watched_paths):
                continue  # The file has been shared as it is, or its exclusion has been lifted on purpose.
            originals = [
                one.path for one in self._copies.originals_of(path, stat) if is_new or one in self.missing
            ]
            stems = (by_stem.get(path.name[:length]) for length in range(len(path.name)) if changed)
            if is_new and path.name in self._missing_by_name:
                originals.append(self._missing_by_name[path.name])
            if bytes(path) in self._watched_paths:
                suspects[path] = _SuspectFile(stat, "which you had excluded")
            elif originals:
                suspects[path] = _SuspectFile(stat, f"like {shown(min(originals))}, which you excluded")
            elif not old and (pattern := root_pattern or pattern_for(parts)):
                suspects[path] = _SuspectFile(
                    stat, f"you excluded '{shown(pattern)}' from another collection"
                )
            elif not old and (source := by_suffix.get(path.suffix) or next(filter(None, stems), None)):
                suspects[path] = _SuspectFile(stat, f"perhaps saved from {shown(source)}, which you excluded")
            elif is_new and self.alarm:
                suspects[path] = _SuspectFile(stat, None)
        return suspects

    def changes(self, *, is_confirmed: bool) -> withheld.ExcludedFiles:
        """Returns how the request changes the record. A missing file is watched until that is confirmed."""
        excluded_paths = {entry.encoded_path for entry in self._excluded}
        unwatched = [
            entry
            for entry, now in self._present.items()
            if entry.encoded_path in excluded_paths
            or (now is None and (is_confirmed or entry not in self.missing))
        ]
        changes = dict.fromkeys(unwatched, False) | dict.fromkeys(self._excluded, True)
        return {entry: watched for entry, watched in changes.items() if self._record.get(entry) != watched}


def _describe_missing(missing: Iterable[withheld.ExcludedFile]) -> str:
    paths = {entry.path for entry in missing}
    if not (outermost := sorted(shown(path) for path in paths if paths.isdisjoint(path.parents))):
        return ""
    return (
        f"No longer in place: {join_truncated(outermost, MAX_NAMES_IN_ERROR)}. You had excluded that, or"
        " files inside it, and an exclusion does not follow a move. If you confirm, you will not be"
        " reminded of it. "
    )


def _question(
    alarm: str, missing: Iterable[withheld.ExcludedFile], suspects: Mapping[Path, _SuspectFile]
) -> ConfirmationRequest:
    in_order = sorted(suspects.items(), key=lambda item: (not item[1].reason, item[0]))
    names = [shown(path) + (f" ({suspect.reason})" if suspect.reason else "") for path, suspect in in_order]
    subject = sorted(missing), [(bytes(path), suspect.stat[1:]) for path, suspect in in_order]
    code = hashlib.sha256(ascii(subject).encode()).hexdigest()[:CONFIRMATION_CODE_CHARACTERS]
    return ConfirmationRequest(
        f"{alarm}These files would go out, and may be private: {join_truncated(names, MAX_NAMES_IN_ERROR)}.",
        code,
    )
