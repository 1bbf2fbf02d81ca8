"""Compares a path's files with its previous link, and holds a later scan to what the comparison found.

However much later a folder is hashed, a request gives out only the files that existed when it was made, as
they were then. Every function here blocks.
"""

import hashlib
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from lanternfish.archive.inventory import place_of
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import ContentId, content_of_hashed, read_content, size_of
from lanternfish.library.damage import Survey
from lanternfish.library.excluded_files import ExcludedFiles
from lanternfish.library.questions import Difference
from lanternfish.library.records import hashed_record_key
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest
from lanternfish.library.taken_back import left_out_paths
from lanternfish.library.unchanged import state_of_files, terms_of_scan
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import FileSelectionRules
from lanternfish.store.hashes import HashesByPath
from lanternfish.store.selection import FileSelection, join_truncated

FILE_METADATA_HASH_BYTES = 8

_VOUCHED = b"overwritten with "  # Marks the stamp of a file in doubt whose present content is meant.


class FilesSelectedFromPath(NamedTuple):
    """The files that a request would share from one path, and the rules that selected them."""

    rules: FileSelectionRules
    selection: FileSelection
    fault: str | None  # Why the path cannot be shared, or None if it can.


class Comparison(NamedTuple):
    """How the files that are selected from one path differ from its previous link."""

    approval: bytes = b""  # What `require_files_unchanged_since_review` is to accept.
    differences: tuple[Difference, ...] = ()
    released: tuple[ContentId, ...] = ()  # The withdrawn content among the files.
    survey: Survey = Survey()
    unchanged_link: str | None = None  # The previous link, if the path keeps it without a scan.


class Comparer:
    """Compares selected files with a previous link, reading only those whose size and date leave a doubt."""

    def __init__(
        self, draft: LibrarySnapshot, withdrawn: frozenset[ContentId], excluded: ExcludedFiles
    ) -> None:
        self._draft, self._withdrawn, self._excluded = draft, withdrawn, excluded
        self._withdrawn_sizes = {*map(size_of, withdrawn)}
        self._left_out = [*map(Path, left_out_paths(draft))]

    def _left_out_of(self, root: Path, previous: HashesByPath) -> list[Path]:
        """Returns the left-out paths in or above a path, unless its owner has let their files out there."""
        return [
            place
            for place in self._left_out
            if (place.is_relative_to(root) or root.is_relative_to(place))
            and not any((root / name).is_relative_to(place) for name in previous)
        ]

    def unchanged_link(
        self, cache: Path, id: str, root: str, selected: FilesSelectedFromPath, document: str | None
    ) -> str | None:
        """Returns a path's latest link, if its last scan still holds and no file could raise a question."""
        record, request = self._draft.paths[hashed_record_key(root)], self._draft.transfers[id].request
        assert isinstance(request, ShareRequest | PublishCatalogueRequest)
        last, files = record.last_scan, selected.selection.files
        if not (last and record.links and record.links[0].document == document) or selected.fault:
            return None
        if last.terms != terms_of_scan(record, selected.rules, request.public):
            return None
        if last.files != state_of_files(cache, Path(root), selected.selection.digest()):
            return None
        if self._draft.exclusion_rules_by_path:
            old = self._draft.exclusions_in_force(root, id)
            if old.barred_by or (old.has_patterns and any(map(old.excludes, files))):
                return None
        if self._withdrawn and any(stat.size in self._withdrawn_sizes for stat in files.values()):
            return None
        return record.links[0].link

    def compare(
        self,
        id: str,
        root: str,
        selected: FilesSelectedFromPath,
        previous: HashesByPath,
        survey: Survey,
        *,
        is_vouched: bool,
        lists_all: bool,
        is_strict: bool,
    ) -> Comparison:
        """With `is_vouched`, the files in doubt count as edited. `lists_all` lists unchanged files as new.

        Unless `is_strict`, the request has the home's first exclusion, of which no file can be a later copy.
        """
        old_rules, (rules, selection, _) = self._draft.exclusions_in_force(root, id), selected
        stamps, differences, released, absent = [], [], [], dict(previous)
        left_out = self._left_out_of(top := Path(root), {} if lists_all else previous)
        for parts, stat in sorted(selection.files.items()):
            old, content = absent.pop(name := "/".join(parts), None), survey.contents.get(name)
            if is_vouched and (present := survey.in_doubt.get(place_of(top, name))):
                content = present
                stamps.append(_stamp(name, stat.size, stat.modified, _VOUCHED + content))
            elif not content and ((old and old.size == stat.size) or stat.size in self._withdrawn_sizes):
                content = read_content(place_of(top, name), stat)
            if content and content in self._withdrawn:
                released.append(content)
            is_same = bool(old and content == content_of_hashed(old))
            if is_strict and (old_rules.barred_by or old_rules.excludes(parts)):
                remark = "which you had excluded"
            elif content in self._withdrawn:
                remark = "the same as a file that you have withdrawn"
            elif is_same and not lists_all:
                stamps.append(_stamp(name, stat.size, stat.modified, content))
                continue
            elif left_out and any(map(place_of(top, name).is_relative_to, left_out)):
                remark = "which you had left out"
            elif is_strict and not is_same and self._excluded.resembles_excluded(root, parts, stat):
                remark = "like a file that you have excluded"
            elif not is_same and self._excluded.was_taken_down(root, parts, stat, is_new=not old):
                remark = "like a file that you have taken down"
            else:
                remark = None
            stamps.append(_stamp(name, stat.size, stat.modified))
            former_size = old.size if old and not is_same else None
            differences.append(Difference(top, name, stat.size, stat.modified, former_size, remark))
        gone = {tuple(filter(None, name.split("/"))): name for name in sorted(absent)}
        for (parts, name), hidden in zip(gone.items(), selection.hidden_above(gone), strict=True):
            if not (hidden or (parts and rules.excludes(parts))):
                differences.append(Difference(top, name, None, 0, absent[name].size))
        stamps += (_stamp_of_presence(name) for name in previous if name not in absent)
        return Comparison(b"".join(stamps), tuple(differences), tuple(released), survey)


def files_vouched_for(in_doubt: HashesByPath, approval: bytes) -> HashesByPath:
    """Returns those of the files in doubt whose present content their owner has confirmed."""
    approved = _split_stamps(approval) if in_doubt else set()
    return {
        name: one
        for name, one in in_doubt.items()
        if _stamp(name, one.size, one.modified, _VOUCHED + content_of_hashed(one)) in approved
    }


def approval_of(hashes: HashesByPath) -> bytes:
    """Returns the approval of exactly these files."""
    stamps = (_stamp(name, one.size, one.modified, content_of_hashed(one)) for name, one in hashes.items())
    return b"".join(stamps) + b"".join(map(_stamp_of_presence, hashes))


def require_files_unchanged_since_review(
    root: Path, hashes: HashesByPath, approval: bytes, expected: Iterable[str]
) -> None:
    """Raises Refused if files were added or changed after the review, or any of the `expected` were lost."""
    approved = _split_stamps(approval)
    late = [
        name
        for name, one in hashes.items()
        if _stamp(name, one.size, one.modified) not in approved
        and _stamp(name, one.size, one.modified, content_of_hashed(one)) not in approved
    ]
    lost = {name for name in expected if name not in hashes and _stamp_of_presence(name) in approved}
    if late or lost:
        names = join_truncated(sorted(shown(name or root.name) for name in late or lost), MAX_NAMES_SHOWN)
        raise Refused(
            f"{shown(root)} has files that were {'added or changed' if late else 'lost'} after your request,"
            f" so it was not given out: {names}. Share or publish it again"
        )


def _split_stamps(approval: bytes) -> set[bytes]:
    return {
        approval[at : at + FILE_METADATA_HASH_BYTES]
        for at in range(0, len(approval), FILE_METADATA_HASH_BYTES)
    }


def _stamp(name: str, size: int, modified: int, content: ContentId | None = None) -> bytes:
    """Hashes a file as it was reviewed. A file that passed as unchanged is also held to its `content`."""
    digest = hashlib.sha256(ascii((name, size, modified)).encode() + (content or b"")).digest()
    return digest[:FILE_METADATA_HASH_BYTES]


def _stamp_of_presence(name: str) -> bytes:
    return _stamp(name, -1, 0)
