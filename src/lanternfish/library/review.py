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
from collections.abc import Iterable, Mapping, Sequence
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
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.store import LOCAL, SelectionRules, StoreError, below
from lanternfish.store.disk import Stat
from lanternfish.store.hashes import HashesByPath
from lanternfish.store.selection import ANCHORED_PREFIX, MAX_NAMES_IN_ERROR, Selection, join_truncated, select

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
    # Exclusions to add to shared folders whose disks are disconnected, by real path.
    exclusions: dict[str, SelectionRules]

    def commit(self, database: Database, draft: Choices, transfers: Sequence[Transfer]) -> list[Transfer]:
        """Records the excluded files, and returns the transfers with their lists of approved files.

        Call this inside a transaction.
        """
        if self.changes is not None:
            withheld.update(database, draft, self.changes)
        for root, added in self.exclusions.items():
            if (path := draft.paths.get(hashed_key(root))) and path.rules:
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
    stored = withheld.load(library.database, before)
    if stored is None and not before.exclusions:
        stored = {}
    record = stored or {}
    found = {
        root: withheld.excluded_entries(Path(root), *selected[:2]) for root, selected in selections.items()
    }
    current = {entry: True for entries in found.values() for entry in entries}

    # An excluded file that has disappeared needs no question if this request excludes it at its new location.
    old_paths = {entry.encoded_path for entry, watched in record.items() if watched}
    arrived = {entry[1:] for entry in current if entry.size and entry.encoded_path not in old_paths}
    gone = withheld.missing_entries(record)
    missing = [entry for entry in gone if entry[1:] not in arrived]

    # Look for copies of newly excluded files only in paths that already had exclusions. A user who first
    # excludes a folder of drafts does not mean to exclude the final copies.
    originals = [*record, *(one for root in found if before.patterns_of(root) for one in found[root])]
    alarm = _DAMAGED if stored is None else _describe_missing(missing)
    auditor = _Auditor(originals, missing, _retained_patterns(before, selections))
    suspects: dict[Path, _SuspectFile] = {}
    for root, selected in selections.items() if originals or alarm else ():
        links = before.links_of(root)
        given_out = library.hashes_in(links[0].document) if links else {}
        suspects |= auditor.suspects(Path(root), selected.selection, given_out, suspect_all_new=bool(alarm))
    question = _question(alarm, missing, suspects) if suspects else None

    current_paths = {entry.encoded_path for entry in current}
    # Stop watching the earlier versions of files that are still excluded.
    unwatched = [entry for entry in record if entry.encoded_path in current_paths]
    unwatched += gone if question else set(gone).difference(missing)
    changes = dict.fromkeys(unwatched, False) | current
    changes = {entry: watched for entry, watched in changes.items() if record.get(entry) != watched}
    exclusions = _exclusions_for_absent_folders(library, before, [one for one in changes if changes[one]])
    # A damaged record of excluded files is replaced only after the user has been warned about it.
    if stored is None:
        return SharingReview(selections, question, changes if question else None, exclusions)
    return SharingReview(selections, question, changes or None, exclusions)


def _exclusions_for_absent_folders(
    library: Library, choices: Choices, excluded: Sequence[withheld.ExcludedFile]
) -> dict[str, SelectionRules]:
    """Returns exclusions that apply newly excluded files to shared folders that are currently missing.

    A disk may be mounted under another name for a while. When it returns to its old name, its old links are
    served again, and must not include files that were excluded in the meantime.
    """
    files = {(entry.path.name, entry.size, entry.modified) for entry in excluded if entry.size}
    found = {}
    for path in choices.paths.values() if files else ():
        if path.root and not os.path.exists(path.root):
            hashes = (item for link in path.links for item in library.hashes_in(link.document).items())
            if names := {name for name, one in hashes if (name.rpartition("/")[2], *one[:2]) in files}:
                patterns = (ANCHORED_PREFIX + glob.escape(name) for name in sorted(names))
                found[path.root] = SelectionRules(exclude=tuple(patterns))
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


def _retained_patterns(before: Choices, selections: Mapping[str, PathSelection]) -> list[str]:
    """Returns the unanchored patterns that these paths already excluded, and that this request keeps."""
    kept = (
        before.patterns_of(root).intersection(one.rules.exclude or ()) for root, one in selections.items()
    )
    return sorted(
        {pattern for patterns in kept for pattern in patterns if not pattern.startswith(ANCHORED_PREFIX)}
    )


class _SuspectFile(NamedTuple):
    """A file that the user must confirm before it is shared."""

    stat: Stat
    reason: str | None  # Why the file looks private, or None if it is suspect only because it is new.


class _Auditor:
    """Finds the files that an exclusion may have missed."""

    def __init__(
        self,
        originals: Sequence[withheld.ExcludedFile],
        missing: Iterable[withheld.ExcludedFile],
        patterns: Sequence[str],
    ) -> None:
        self._lookalikes = withheld.ExcludedCopyFinder(originals)
        self._originals = set(originals)
        self._missing = set(missing)
        self._patterns = {pattern: SelectionRules(exclude=(pattern,)) for pattern in patterns}

    def suspects(
        self, root: Path, selection: Selection, given_out: HashesByPath, *, suspect_all_new: bool
    ) -> dict[Path, _SuspectFile]:
        """Returns the selected files that need confirmation. `given_out` has the latest link's files."""

        @cache
        def is_given_out_already(pattern: str) -> bool:
            return any(self._patterns[pattern].excludes(tuple(name.split("/"))) for name in given_out)

        suspects = {}
        for parts, stat in selection.files.items():
            path, old = below(root, *parts), given_out.get("/".join(parts))
            if withheld.ExcludedFile(bytes(path), stat.size, stat.modified) in self._originals:
                # The file is at the path where it was excluded, so the user must have removed that exclusion
                # on purpose.
                continue
            is_new = old is None or (old.size, old.modified) != (stat.size, stat.modified)
            originals = self._lookalikes.originals_of(path, stat) if is_new or self._missing else []
            matching = (one for one, rules in self._patterns.items() if not old and rules.excludes(parts))
            if original := next((one for one in originals if is_new or one in self._missing), None):
                suspects[path] = _SuspectFile(stat, f"like {shown(original.path)}, which you excluded")
            elif pattern := next((one for one in matching if not is_given_out_already(one)), None):
                suspects[path] = _SuspectFile(
                    stat, f"you excluded '{shown(pattern)}' from another collection"
                )
            elif is_new and suspect_all_new:
                suspects[path] = _SuspectFile(stat, None)
        return suspects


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
