"""Describes the repairs that need a person's confirmation, and recognises the codes that confirm them.

Only a person changes a person's files. A check repairs by itself only corruption in a download, and lists
everything else in a plan. A code is a hash of what it permits, so nothing is stored while a plan waits for
its answer, and the code stops working when a file or its record changes. Every function here blocks.
"""

import contextlib
import hashlib
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal, NamedTuple

from lanternfish.archive.downloads import record_folder_of
from lanternfish.archive.repair import (
    FileVersion,
    files_possibly_edited_by_user,
    is_on_disk,
    versions_in,
    versions_with_present_size_and_date,
)
from lanternfish.store import LOCAL_DISK, LocalCollection
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.disk import FileStat
from lanternfish.store.hashes import hash_cache_path, read_checksummed_cache, write_checksummed_cache

PLAN_CODE_CHARACTERS = 8
FILE_CODE_CHARACTERS = 16  # One request may have the codes of 100,000 files, and none may fit another file.


class Restoration(NamedTuple):
    """One file that a repair could put back."""

    name: str
    version: FileVersion  # What the repair would put there.
    # A file that has kept its size and date counts as corrupted, unless its owner is known to have edited it.
    change: Literal["corrupted", "edited", "missing"]
    found: FileStat | None
    changed_at: int | None  # The inode's change time, which shows even an edit that kept the date.
    shared_versions: frozenset[FileVersion]  # The file's versions in the latest links that have it.
    differs_in: Path | None  # A shared path whose latest link has another version.

    @property
    def has_recorded_size(self) -> bool:
        return bool(self.found and self.found.size == self.version.size)


def find_restorations(
    recorded: LocalCollection,
    unsound: list[int],
    added: Mapping[str, FileVersion],
    links: list[LocalCollection],
    saved: LocalCollection | None,
    cache: Path,
) -> list[Restoration]:
    """Says what has happened to each `unsound` file, and to each corrupted file that was `added` since.

    `links` are the latest links of the path and of the shares that overlap it. `saved` is the download there.
    """
    versions = versions_in(recorded, unsound)
    expected = {"/".join(recorded.manifest.files[file].path): one for file, one in versions.items()} | {
        **added
    }
    places = {one.place for one in expected.values()}
    fitting = versions_with_present_size_and_date(links, places.__contains__, cache)
    for file in {*unsound}.difference(files_possibly_edited_by_user(recorded, unsound, cache, saved)):
        fitting.setdefault(versions[file].place, set()).add(versions[file])
    shared, restorations = shared_versions_at(links, places), []
    for name, version in expected.items():
        found, fits, given = LOCAL_DISK.stat(at := version.place), fitting.get(at, set()), shared[at]
        # Two versions with one size and date mean that the owner has confirmed an edit which kept them.
        is_corrupted = len(fits) == 1 and not any(map(is_on_disk, {*fits, *given} - {version}))
        version = fits.pop() if is_corrupted else version
        differs_in = next((path for one, path in given.items() if one != version), None)
        change: Any = "corrupted" if is_corrupted else "edited" if found else "missing"
        restorations.append(
            Restoration(name, version, change, found, change_time_of(at), frozenset(given), differs_in)
        )
    return restorations


def shared_versions_at(
    links: Iterable[LocalCollection], places: Container[Path]
) -> defaultdict[Path, dict[FileVersion, Path]]:
    """Returns the versions that the links have of each place's file, each with a path that shares it."""
    shared = defaultdict[Path, dict[FileVersion, Path]](dict)
    for link in links:
        for version in versions_in(link, link.files).values():
            if version.place in places:
                shared[version.place].setdefault(version, link.path)
    return shared


def change_time_of(place: Path) -> int | None:
    with contextlib.suppress(OSError):
        return LOCAL_DISK.inode_and_ctime(place)[1]
    return None


def is_rot_in_download(restorations: Iterable[Restoration], saved: LocalCollection | None) -> list[bool]:
    """Says of each file whether it is corrupted and is as it was downloaded, so that nobody need be asked."""
    if not saved:
        return [False for _ in restorations]
    downloaded = {version: file for file, version in versions_in(saved, saved.files).items()}
    dates = ModificationTimes(LOCAL_DISK, record_folder_of(saved), saved.manifest)
    return [
        one.change == "corrupted"
        and one.version in downloaded
        and not (one.found and dates.may_be_edited(downloaded[one.version], one.found))
        for one in restorations
    ]


@dataclass(frozen=True, slots=True)
class RepairPlan:
    """The restorations of one path that a person may confirm."""

    files: list[Restoration]
    only: Container[str] | None  # The names that the person has chosen, if any.
    basis: str  # Identifies the path's record, and its last confirmed repair, so that a code works once.

    def includes(self, file: Restoration) -> bool:
        """An edit or a removal may be deliberate, so it is never undone merely along with other repairs."""
        return file.change == "corrupted" if self.only is None else file.name in self.only

    def code_of(self, file: Restoration) -> str:
        subject = self.basis, file.version, file.found, file.changed_at, sorted(file.shared_versions)
        return _digest(subject)[:FILE_CODE_CHARACTERS]

    @property
    def code(self) -> str | None:
        codes = [self.code_of(file) for file in self.files if self.includes(file)]
        return _digest(codes)[:PLAN_CODE_CHARACTERS] if codes else None

    def confirmed_by(self, codes: Collection[str]) -> list[Restoration]:
        """The plan's code confirms the files that it includes, and a file's own code confirms that file."""
        given, is_confirmed = {*codes}, self.code in codes
        return [
            file
            for file in self.files
            if self.code_of(file) in given or (is_confirmed and self.includes(file))
        ]

    def without(self, files: Collection[Restoration]) -> "RepairPlan":
        names = {file.name for file in files}
        return replace(self, files=[file for file in self.files if file.name not in names])

    def to_json(self) -> dict[str, Any] | None:
        files = [
            {
                "name": one.name,
                "change": one.change,
                "included": self.includes(one),
                "code": self.code_of(one),
            }
            # Rot in a copy that has lost its dates looks just like such an edit.
            | ({"same_size": True} if one.change == "edited" and one.has_recorded_size else {})
            | ({"differs_in": str(one.differs_in)} if one.differs_in else {})
            for one in self.files
        ]
        return {"code": self.code, "files": files} if files else None


def basis_of_plans(recorded: LocalCollection, notes: Path) -> str:
    last_repair = read_checksummed_cache(LOCAL_DISK, _last_repair_record(recorded, notes), str)
    return f"{recorded.manifest.uri} {last_repair}"


def expire_codes(recorded: LocalCollection, notes: Path, label: str) -> None:
    """Notes a confirmed repair. Otherwise its code would bring a file back each time that it is deleted."""
    write_checksummed_cache(LOCAL_DISK, _last_repair_record(recorded, notes), label)


def _last_repair_record(recorded: LocalCollection, notes: Path) -> Path:
    return hash_cache_path(notes, LOCAL_DISK.resolve(recorded.path), ".repaired")


def _digest(subject: object) -> str:
    return hashlib.sha256(ascii(subject).encode()).hexdigest()
