"""Works out which files a request would give out, before the request is committed. Every call blocks.

Two rules keep a file from going out without its owner's knowledge.

1. A request gives out only the files that were there when it was made, with the sizes and dates that they
   had. However much later a folder is hashed, `require_approved` refuses anything else.
2. If an exclusion may have missed a file, the request is refused with a question that lists the files in
   doubt. The answer is the same request with the question's code, which stands for exactly that list.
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
from lanternfish.library.choices import Choices, Transfer, key_of
from lanternfish.library.database import Database
from lanternfish.library.keys import refuse_to_give_out
from lanternfish.library.library import Library, refuse_if_barred
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.store import LOCAL, SelectionRules, StoreError, below
from lanternfish.store.disk import Stat
from lanternfish.store.hashes import HashesByPath
from lanternfish.store.selection import ANCHORED_PREFIX, MAX_NAMES_IN_ERROR, Selection, join_truncated, select

STAMP_SIZE = 8
CODE_LENGTH = 6
NAMES_SHOWN = 3

_DAMAGED = "The record of where your excluded files were has been damaged, so a move would go unnoticed. "


class Survey(NamedTuple):
    """What a request would give out of one path."""

    rules: SelectionRules
    selection: Selection
    fault: str | None  # why the path cannot be shared

    @property
    def approval(self) -> bytes:
        """A stamp for each selected file, to be stored with the request."""
        files = self.selection.files.items()
        return b"".join(_stamp("/".join(parts), stat.size, stat.modified) for parts, stat in files)


@dataclass(frozen=True, slots=True)
class Question:
    """Asks the owner whether some files are meant to go out."""

    text: str
    code: str

    def refusal(self) -> Refused:
        return Refused(
            f"{self.text} Add an --exclude for any that is private. To give them all out, repeat the command"
            f" with --confirm {self.code}"
        )


class Review(NamedTuple):
    """What some requests would give out, and what their owner must be asked first."""

    surveys: dict[str, Survey]  # by root
    question: Question | None
    changes: withheld.Record | None  # to the record of withheld files, if the request is committed
    exclusions: dict[str, SelectionRules]  # by root, to be added to folders that are away

    def commit(self, database: Database, draft: Choices, transfers: Sequence[Transfer]) -> list[Transfer]:
        """In a transaction: records the withheld files, and returns the transfers with their approvals."""
        if self.changes is not None:
            withheld.update(database, draft, self.changes)
        for root, added in self.exclusions.items():
            if (path := draft.paths.get(key_of(root))) and path.rules:
                draft.paths[key_of(root)] = replace(path, rules=added.over(path.rules), proposal=None)
        # A root has no survey if a symbolic link was changed meanwhile, and then none of its files goes out.
        approvals = defaultdict(bytes, {root: survey.approval for root, survey in self.surveys.items()})
        return [
            replace(transfer, approvals={root: approvals[root] for root in transfer.roots.values()})
            for transfer in transfers
        ]


def review(library: Library, before: Choices, draft: Choices, transfers: Mapping[str, str]) -> Review:
    """`draft` has the rules that a request proposes, and `transfers` has the transfer's id for each root."""
    surveys = {root: _survey(library, draft, id, root) for root, id in transfers.items()}
    stored = withheld.load(library.database, before)
    if stored is None and not before.exclusions:
        stored = {}
    record = stored or {}
    found = {root: withheld.excluded_entries(Path(root), *survey[:2]) for root, survey in surveys.items()}
    current = {entry: True for entries in found.values() for entry in entries}

    # A missing file is accounted for if the request excludes it in a new place.
    old_paths = {entry.encoded_path for entry, watched in record.items() if watched}
    arrived = {entry[1:] for entry in current if entry.size and entry.encoded_path not in old_paths}
    gone = withheld.missing_entries(record)
    missing = [entry for entry in gone if entry[1:] not in arrived]

    # Whoever excludes a folder of drafts for the first time does not mean to exclude their final copies.
    originals = [*record, *(one for root in found if before.patterns_of(root) for one in found[root])]
    alarm = _DAMAGED if stored is None else _describe_missing(missing)
    auditor = _Auditor(originals, missing, _lasting_patterns(before, surveys))
    doubts: dict[Path, _Doubt] = {}
    for root, survey in surveys.items() if originals or alarm else ():
        links = before.links_of(root)
        given_out = library.hashes_in(links[0].document) if links else {}
        doubts |= auditor.doubts(Path(root), survey.selection, given_out, doubts_all_new=bool(alarm))
    question = _question(alarm, missing, doubts) if doubts else None

    current_paths = {entry.encoded_path for entry in current}
    unwatched = [entry for entry in record if entry.encoded_path in current_paths]  # earlier versions
    unwatched += gone if question else set(gone).difference(missing)
    changes = dict.fromkeys(unwatched, False) | current
    changes = {entry: watched for entry, watched in changes.items() if record.get(entry) != watched}
    exclusions = _exclusions_for_absent_folders(library, before, [one for one in changes if changes[one]])
    if stored is None:  # A damaged record is replaced only once its owner has been told.
        return Review(surveys, question, changes if question else None, exclusions)
    return Review(surveys, question, changes or None, exclusions)


def _exclusions_for_absent_folders(
    library: Library, choices: Choices, excluded: Sequence[withheld.Entry]
) -> dict[str, SelectionRules]:
    """Excludes newly excluded files in their former places too.

    A disk may come up under another name for a while. Its old links are served again when it is back.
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
    """Raises Refused if a path has files that its request's `Survey.approval` does not cover."""
    approved = {approval[at : at + STAMP_SIZE] for at in range(0, len(approval), STAMP_SIZE)}
    late = [name for name, one in hashes.items() if _stamp(name, one.size, one.modified) not in approved]
    if late:
        names = join_truncated(sorted(shown(name or root.name) for name in late), NAMES_SHOWN)
        raise Refused(
            f"{shown(root)} has files that were added or changed after your request, so it was not given"
            f" out: {names}. Share or publish it again"
        )


def _stamp(name: str, size: int, modified: int) -> bytes:
    return hashlib.sha256(ascii((name, size, modified)).encode()).digest()[:STAMP_SIZE]


def _survey(library: Library, draft: Choices, id: str, root: str) -> Survey:
    """Finds the faults that need no hashing."""
    path, selection = Path(root), Selection()
    rules = library.proposed_rules(draft, id, root)
    try:
        library.home.refuse_to_share(path)
        selection = select(LOCAL, path, rules)
        refuse_if_barred(root, rules)
        selection.require_usable(path, rules)
        refuse_to_give_out(library.home, path, selection)
        # A stray hidden file does not spoil a bag that has been validated already.
        require_complete_bag(
            path, Selection(excluded=selection.excluded) if draft.links_of(root) else selection
        )
    except (StoreError, Refused) as error:
        return Survey(rules, selection, str(error))
    except OSError as error:
        return Survey(rules, selection, describe_os_error(error))
    return Survey(rules, selection, None)


def _lasting_patterns(before: Choices, surveys: Mapping[str, Survey]) -> list[str]:
    """The names and wildcards that earlier requests excluded from any of these paths, and this one keeps."""
    kept = (before.patterns_of(root).intersection(one.rules.exclude or ()) for root, one in surveys.items())
    return sorted(
        {pattern for patterns in kept for pattern in patterns if not pattern.startswith(ANCHORED_PREFIX)}
    )


class _Doubt(NamedTuple):
    stat: Stat
    reason: str | None  # None if it is in doubt only because it is new


class _Auditor:
    """Finds the files that an exclusion may have missed."""

    def __init__(
        self, originals: Sequence[withheld.Entry], missing: Iterable[withheld.Entry], patterns: Sequence[str]
    ) -> None:
        self._lookalikes = withheld.Lookalikes(originals)
        self._originals = set(originals)
        self._missing = set(missing)
        self._patterns = {pattern: SelectionRules(exclude=(pattern,)) for pattern in patterns}

    def doubts(
        self, root: Path, selection: Selection, given_out: HashesByPath, *, doubts_all_new: bool
    ) -> dict[Path, _Doubt]:
        """`given_out` has the files of the path's latest link."""

        @cache
        def is_given_out_already(pattern: str) -> bool:
            return any(self._patterns[pattern].excludes(tuple(name.split("/"))) for name in given_out)

        doubts = {}
        for parts, stat in selection.files.items():
            path, old = below(root, *parts), given_out.get("/".join(parts))
            if withheld.Entry(bytes(path), stat.size, stat.modified) in self._originals:
                continue  # It has not moved, so it is selected because its exclusion has been lifted.
            is_new = old is None or (old.size, old.modified) != (stat.size, stat.modified)
            originals = self._lookalikes.originals_of(path, stat) if is_new or self._missing else []
            matching = (one for one, rules in self._patterns.items() if not old and rules.excludes(parts))
            if original := next((one for one in originals if is_new or one in self._missing), None):
                doubts[path] = _Doubt(stat, f"like {shown(original.path)}, which you excluded")
            elif pattern := next((one for one in matching if not is_given_out_already(one)), None):
                doubts[path] = _Doubt(stat, f"you excluded '{shown(pattern)}' from another collection")
            elif is_new and doubts_all_new:
                doubts[path] = _Doubt(stat, None)
        return doubts


def _describe_missing(missing: Iterable[withheld.Entry]) -> str:
    paths = {entry.path for entry in missing}
    if not (outermost := sorted(shown(path) for path in paths if paths.isdisjoint(path.parents))):
        return ""
    return (
        f"No longer in place: {join_truncated(outermost, MAX_NAMES_IN_ERROR)}. You had excluded that, or"
        " files inside it, and an exclusion does not follow a move. If you confirm, you will not be"
        " reminded of it. "
    )


def _question(alarm: str, missing: Iterable[withheld.Entry], doubts: Mapping[Path, _Doubt]) -> Question:
    in_order = sorted(doubts.items(), key=lambda item: (not item[1].reason, item[0]))
    names = [shown(path) + (f" ({doubt.reason})" if doubt.reason else "") for path, doubt in in_order]
    subject = sorted(missing), [(bytes(path), doubt.stat[1:]) for path, doubt in in_order]
    code = hashlib.sha256(ascii(subject).encode()).hexdigest()[:CODE_LENGTH]
    return Question(
        f"{alarm}These files would go out, and may be private: {join_truncated(names, MAX_NAMES_IN_ERROR)}.",
        code,
    )
