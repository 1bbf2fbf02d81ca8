"""Stores a path's baseline: the sizes and hashes with which fixity checks compare its files.

A file enters the baseline with the first link that has it. It changes or leaves only if a person accepts
that. Each link's effect is fixed when the link is issued, as an `Amendment` that is committed with it, so it
does not depend on which links remain or on when checks run. Every function here blocks.
"""

import contextlib
import hashlib
from collections.abc import Callable, Collection, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from lanternfish import system
from lanternfish.archive.downloads import as_spelled_on_disk
from lanternfish.manifest import HASH_SIZE, MAX_MANIFEST_BYTES, BadManifest, Manifest, ManifestFile
from lanternfish.manifest.names import file_name_collision_key
from lanternfish.store import LOCAL_DISK, StoreError, download_saved_at_path, join_manifest_path
from lanternfish.store.hashes import read_checksummed_cache, write_checksummed_cache
from lanternfish.store.source import read_or_empty_if_damaged

# The size and Merkle root of each file, by its path in the collection. A lone file's path is empty.
Files = dict[str, tuple[int, bytes]]


class Amendment(NamedTuple):
    """What one link changes in its path's baseline."""

    id: str
    dropped: list[str]  # The files whose edit or removal a person has published.
    added: Files  # They enter only where the baseline then has no file.
    is_in_download: bool = False  # Whether a download was saved at the path.
    # Those added files that were the download's. They count only if the path has lost its download's record.
    downloaded: frozenset[str] = frozenset()
    # A new baseline begins with the last amendment that has this. Only an earlier release's links precede it.
    is_start: bool = False

    def without_downloaded_files(self) -> "Amendment":
        return self._replace(added={k: v for k, v in self.added.items() if k not in self.downloaded})


class Notes(NamedTuple):
    """Where the files in a baseline came from. Links are stored as their `staging_folder_name`."""

    amendments: tuple[str, ...]  # The ids of those that the baseline includes.
    download: str | None  # The link that was downloaded to the path. The baseline stands in for its manifest.
    settled: str | None  # The path's latest link at the last `verify --accept`.
    added: frozenset[tuple[str, ...]] = frozenset()  # The files that the user added to a downloaded folder.
    accepted: frozenset[str] = frozenset()  # The files whose changes `verify --accept` has recorded here.


def files_of(manifest: Manifest, indexes: Iterable[int] | None = None) -> Files:
    files = manifest.files if indexes is None else (manifest.files[index] for index in indexes)
    return {"/".join(file.path) * manifest.is_folder: (file.size, file.root) for file in files}


def manifest_of(name: str, files: Files) -> Manifest:
    """Of paths that differ only in case, or need a file and a folder of one name, the first is kept."""
    taken: dict[tuple[str, ...], tuple[tuple[str, ...], bool]] = {}
    kept = []
    for path, content in files.items():
        parts = tuple(filter(None, path.split("/")))
        key = tuple(map(file_name_collision_key, parts))
        names = {key[:depth]: (parts[:depth], depth == len(parts)) for depth in range(len(parts) + 1)}
        if all(taken.get(one, spelling) == spelling for one, spelling in names.items()):
            taken |= names
            kept.append(ManifestFile(parts or (name,), *content))
    return Manifest.build(name, kept, is_folder=next(iter(files), None) != "")


def outstanding(amendments: Sequence[Amendment], notes: Notes | None) -> Sequence[Amendment]:
    """Returns the amendments that a baseline with these notes lacks."""
    if notes:
        included = {*notes.amendments}
        return [one for one in amendments if one.id not in included]
    return amendments[max((at for at, one in enumerate(amendments) if one.is_start), default=0) :]


def amended(files: Files, amendments: Iterable[Amendment]) -> Files:
    files = dict(files)
    for amendment in amendments:
        for name in amendment.dropped:
            files.pop(name, None)
        for name, content in amendment.added.items():
            files.setdefault(name, content)
    return files


def load_notes(record: Path) -> Notes | None:
    path = record.with_suffix(".own")
    return read_checksummed_cache(LOCAL_DISK, path, Notes) if LOCAL_DISK.stat(record) else None


def save_notes(record: Path, notes: Notes) -> None:
    write_checksummed_cache(LOCAL_DISK, record.with_suffix(".own"), notes)


def save_baseline(record: Path, manifest: Manifest) -> None:
    draft, stored = record.with_suffix(".new"), manifest.uri.info_hash + manifest.encoded
    LOCAL_DISK.write(draft, 0, stored, len(stored))
    LOCAL_DISK.sync(draft)
    system.rename_replacing(draft, record)
    LOCAL_DISK.sync(record.parent)


def load_baseline(record: Path) -> Manifest:
    stored = LOCAL_DISK.read(record, 0, HASH_SIZE + MAX_MANIFEST_BYTES)
    if hashlib.sha256(stored[HASH_SIZE:]).digest() != stored[:HASH_SIZE]:
        raise StoreError(
            "the record of this path's checksums is itself damaged; make a new one with --accept"
        )
    return Manifest(stored[HASH_SIZE:])


def baseline_version(path: Path, baselines: Path) -> object:
    """Returns a value that changes whenever a path's baseline is recorded again."""
    record = record_of(path, baselines)
    return LOCAL_DISK.stat(record), read_or_empty_if_damaged(LOCAL_DISK, record, 0, HASH_SIZE)


def record_of(path: Path, baselines: Path) -> Path:
    """Returns the file that stores a path's baseline manifest.

    The file is named after the path without resolving symbolic links, so the baseline survives if the folder
    is moved and replaced by a link. Early releases used the path exactly as it was typed.
    """
    proper, typed = _key(spelled := as_spelled_on_disk(path), baselines), _key(path, baselines)
    if LOCAL_DISK.stat(proper) or download_saved_at_path(spelled):
        return proper
    return typed if LOCAL_DISK.stat(typed) else find_record(LOCAL_DISK.resolve(spelled), baselines) or proper


def find_record(root: Path, baselines: Path) -> Path | None:
    """Returns the file of a real path's baseline, if it has one. Only the home is read."""
    real = _key(root, baselines)
    return next((one for one in (real, _noted(real, ".alias")) if one and LOCAL_DISK.stat(one)), None)


def note_alias(root: Path, record: Path) -> None:
    """Lets other paths to the same real path find its baseline."""
    alias = (real := _key(root, record.parent)).with_suffix(".alias")
    if real != record and not LOCAL_DISK.stat(alias):
        LOCAL_DISK.write(alias, 0, record.name.encode(), len(record.name))


def leave_copy_behind(root: Path, record: Path) -> None:
    """Gives the folder to which a symbolic link used to lead its own copy of the baseline of that link.

    Call this before the baseline changes. `root` is the real path to which the link leads now.
    """
    note, real = record.with_suffix(".real"), _key(root, record.parent)
    last = read_or_empty_if_damaged(LOCAL_DISK, note, 0, HASH_SIZE)
    if last == real.name.encode() or not (last or real != record):
        return
    if (
        last.isalnum()
        and LOCAL_DISK.stat(record)
        and not LOCAL_DISK.stat(copy := record.with_name(last.decode()))
    ):
        _note_successor(copy, record)
        _copy_unless_damaged(record, copy)
    LOCAL_DISK.write(note, 0, real.name.encode(), len(real.name))


def is_left_behind(root: Path, baselines: Path) -> bool:
    """Whether a real path's baseline was continued elsewhere, and nothing has been accepted here since."""
    return _latest_successor(own := _key(root, baselines)) != own


def renew_copy_left_behind(root: Path, record: Path) -> None:
    """Call this when a check has found the real path `root` intact, which shows that its collection is back.

    The baseline that was left there then learns what was accepted meanwhile. It goes on expecting any other
    file that is still there.
    """

    def has_gone(name: str) -> bool:
        return not LOCAL_DISK.stat(join_manifest_path(root, *filter(None, name.split("/"))))

    if (own := _key(root, record.parent)) != record and _latest_successor(own) == record:
        _update(own, record, lambda name, is_expected: is_expected or has_gone(name))


def bring_along(former: Sequence[Path], root: Path, baselines: Path) -> None:
    """Gives a real path the baseline of a place from which its collection has come.

    The path keeps any that it has, unless that is an earlier state of the same one.
    """
    own = _key(root, baselines)
    records = {record: place for place in former if (record := find_record(place, baselines))}
    record = _latest_successor(own) if LOCAL_DISK.stat(own) else next(iter(records), own)
    if record != own and record in records and _copy_unless_damaged(record, own):
        _note_successor(own, own)
        if record == _key(records[record], baselines):
            _note_successor(record, own)


def pass_on_acceptance(root: Path, record: Path, accepted: Collection[str]) -> None:
    """If a real path and a symbolic link to it each have a baseline, what is accepted holds for both."""
    other, names = _key(root, record.parent), {*accepted}
    if by_real_path := other == record:
        _note_successor(record, record)
        other = _noted(record, ".alias") or record
        if _noted(other, ".real") != record:  # The link has been seen to lead elsewhere.
            return
    elif names:  # The link may have had another collection, whose baseline does not continue this one.
        _note_successor(other, other)
    if other != record:
        # The link may have moved on since its last check, so it is told of no removal that it has not seen.
        _update(other, record, lambda name, is_kept: name in names and (is_kept or not by_real_path))


def _noted(record: Path, suffix: str) -> Path | None:
    """Returns the baseline that a note beside this one names."""
    name = read_or_empty_if_damaged(LOCAL_DISK, record.with_suffix(suffix), 0, HASH_SIZE)
    return record.with_name(name.decode()) if name.isalnum() else None


def _update(own: Path, record: Path, is_outdated: Callable[[str, bool], bool]) -> None:
    """Adds the files of `record` to a baseline, in place of those that are outdated.

    `is_outdated` is given each file's name, and whether `record` has a file of that name.
    """
    if not LOCAL_DISK.stat(own):
        return
    try:
        old = files_of(load_baseline(own))
    except StoreError:
        old = {}
    manifest, notes, earlier = load_baseline(record), load_notes(record), load_notes(own)
    files = files_of(manifest)
    files |= {name: one for name, one in old.items() if not is_outdated(name, name in files)}
    with contextlib.suppress(BadManifest):  # If they are too many, its own checks go on naming the changes.
        if files != old:
            save_baseline(own, manifest_of(manifest.name, files))
        if notes and earlier:
            included = tuple(dict.fromkeys((*earlier.amendments, *notes.amendments)))
            notes = notes._replace(amendments=included, accepted=notes.accepted | earlier.accepted)
        if notes and notes != earlier:
            save_notes(own, notes)


def _note_successor(record: Path, successor: Path) -> None:
    """A baseline that is its own successor has none."""
    note = record.with_suffix(".next")
    if successor != record or LOCAL_DISK.stat(note):
        LOCAL_DISK.write(note, 0, successor.name.encode(), len(successor.name))


def _latest_successor(record: Path) -> Path:
    seen = set[Path]()
    while record not in seen:
        seen.add(record)
        record = _noted(record, ".next") or record
    return record


def _copy_unless_damaged(record: Path, copy: Path) -> bool:
    try:
        manifest = load_baseline(record)
    except StoreError:
        return False
    if notes := load_notes(record):
        save_notes(copy, notes)
    save_baseline(copy, manifest)
    return True


def _key(path: Path, baselines: Path) -> Path:
    return baselines / hashlib.sha256(bytes(path)).hexdigest()[:32]
