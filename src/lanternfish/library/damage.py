"""Finds the files in doubt before a request is accepted, and follows them until they are repaired.

`store/hashes.py` says which files are in doubt. Everything here blocks.
"""

import contextlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Self

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import ContentId, content_of_hashed, read_content
from lanternfish.library.database import Database
from lanternfish.library.known_files import KnownFiles
from lanternfish.library.questions import CODE_SEPARATOR, damage_question
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL_DISK, SharedPath, join_manifest_path
from lanternfish.store.hashes import HashedFile, HashesByPath, load_cached_hashes, with_moved_records
from lanternfish.store.selection import FileSelection, join_truncated
from lanternfish.store.source import matches_merkle_root

MAX_NAMES_ASKED = 100


@dataclass(slots=True)
class Survey:
    """What has become of those files of a path that have their recorded size and date."""

    # The content that a link would give each of them, by name. A file in doubt keeps its recorded content.
    contents: dict[str, ContentId] = field(default_factory=dict)
    in_doubt: dict[Path, ContentId] = field(default_factory=dict)  # The present content of those in doubt.
    has_replacements: bool = False  # Whether any of those in doubt is another file than was recorded.


def survey_files(database: Database, choices: LibrarySnapshot, root: str, selection: FileSelection) -> Survey:
    """Reads only the files that were written to, or that failed a check. Hashing finds any others."""
    caches = database.home.path / "hashes"
    known = load_cached_hashes(LOCAL_DISK, caches, Path(root))
    known = known or hashes_of_latest_link(database, choices, root)
    known = with_moved_records(LOCAL_DISK, caches, Path(root), selection.files, known)
    survey, familiar = Survey(), cache(lambda: {*map(content_of_hashed, known.values())})
    for parts, stat in selection.files.items():
        if not ((old := known.get(name := "/".join(parts))) and old.fits(stat.size, stat.modified)):
            continue
        path, recorded = join_manifest_path(Path(root), *parts), content_of_hashed(old)
        survey.contents[name] = content = read_content(path, stat, old) or recorded
        if content != recorded and content not in familiar():
            survey.contents[name], survey.in_doubt[path] = recorded, content
            survey.has_replacements |= old.was_replaced(LOCAL_DISK.inode_and_ctime(path))
    return survey


def hashes_of_latest_link(database: Database, choices: LibrarySnapshot, root: str) -> HashesByPath:
    """Returns the record that stands in for a path's hash cache, even if the link has been removed."""
    path = choices.record_at(root)
    document = path.removed_document or next((one.document for one in path.links), None)
    return database.file_hashes_of_link(document) if document else {}


def by_place(top: Path, hashes: HashesByPath) -> dict[Path, HashedFile]:
    """Keys a path's files by their own real paths."""
    return {join_manifest_path(top, *filter(None, key.split("/"))): one for key, one in hashes.items()}


def contradicted_records(
    cache: Path, new: dict[Path, HashedFile], cached: Iterable[Path], others: Iterable[SharedPath]
) -> Iterator[tuple[Path, Path]]:
    """Yields each of a path's `new` files that is in doubt by another path's record, with that other path.

    Whether that path was shared or only checked, it is `cached`. The `others` links stand in for a cache
    that has been lost. Only the home is read, since the other paths' disks may hang.
    """
    linked = {link.path: link for link in others}
    for top in sorted({*cached, *linked}) if new else ():
        hashes = load_cached_hashes(LOCAL_DISK, cache, top)
        for record in hashes, linked[top].file_hashes() if top in linked else {}:
            familiar = {one.piece_hashes for one in record.values()}
            for place, old in by_place(top, record).items():
                if (
                    (now := new.get(place))
                    and old.fits(now.size, now.modified)
                    and now.piece_hashes not in familiar
                ):
                    yield place, top


class AlteredCopiesError(Refused):
    """A question that no preview can ask, since it arises only once the files have been read."""

    def __init__(self, text: str, earlier_codes: Sequence[str], code: str) -> None:
        codes = CODE_SEPARATOR.join([*earlier_codes, code])
        advice = "If it is an edit, or another file, `touch` it"
        super().__init__(
            f"{text} {advice}, or ask again at a terminal, with --confirm {codes}", "question", codes
        )
        self.question = {"text": text, "code": code}


def refuse_altered_copies(known: KnownFiles, found: SharedPath, answers: Sequence[str], outcome: str) -> None:
    """Asks about the files that the home knows with other content, unless that has been answered."""
    if not (altered := known.find_altered(found)):
        return
    codes = [code for answer in answers for code in answer.split(CODE_SEPARATOR) if code]
    if (code := damage_question(altered).code) not in codes:
        names = join_truncated(sorted(map(shown, altered)), MAX_NAMES_ASKED)
        text = (
            f"{outcome}: {names} changed while the size and date did not, since this home saw it before a"
            " move or a copy. That usually means corruption, so put a sound copy there."
        )
        raise AlteredCopiesError(text, codes, code)


class KnownDamage:
    """The files of a scanned path that were in doubt, and have not been found intact since.

    A seed cannot follow them, because it learns of corruption only when a reader asks for the piece.
    """

    def __init__(self, root: Path, files: HashesByPath) -> None:
        self.files = files  # The sound records of those that were in doubt at first.
        self._root = root
        self._recorded = by_place(root, files)
        self._as_read: dict[Path, object] = {}

    @classmethod
    def found_in(cls, scanned: SharedPath) -> Self:
        recorded = scanned.file_hashes() if scanned.in_doubt else {}
        return cls(scanned.path, {name: recorded[name] for name in sorted(scanned.in_doubt)})

    @property
    def notice(self) -> str | None:
        top = self._root.parent if self._root in self._recorded else self._root
        if not (names := [shown(place.relative_to(top).as_posix()) for place in self._recorded]):
            return None
        return (
            f"Damaged, so readers cannot finish: {join_truncated(names, MAX_NAMES_SHOWN)}. Repair that with"
            " `lanternfish verify`. If it is an edit that kept the date, `touch` the file and share it again."
        )

    def forget_repaired_files(self) -> None:
        """Reads each file that has changed since the last call."""
        remaining = dict(self._recorded)
        for place, old in self._recorded.items():
            with contextlib.suppress(OSError):
                state = LOCAL_DISK.stat(place), LOCAL_DISK.inode_and_ctime(place)
                is_new = state != self._as_read.get(place)
                if is_new and matches_merkle_root(LOCAL_DISK, place, old.size, old.root):
                    del remaining[place]
                self._as_read[place] = state
        self._recorded = remaining
