"""Fixity checks: verifies that a collection on disk is unchanged.

A check only reads and takes no lock, so it can run while the collection is being seeded. Every function here
blocks.
"""

import contextlib
import hashlib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

from lanternfish import system
from lanternfish.archive.bags import require_valid_bags
from lanternfish.archive.downloads import (
    as_spelled_on_disk,
    files_with_saved_size_and_mtime,
    find_download_at_path,
    refuse_path_overlapping_download,
    unedited_downloads,
)
from lanternfish.manifest import (
    HASH_SIZE,
    MAX_MANIFEST_BYTES,
    BadManifest,
    Manifest,
    ManifestFile,
    MerkleTree,
    shown,
)
from lanternfish.manifest.names import file_name_collision_key
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    EntryKind,
    FileSelectionRules,
    LocalCollection,
    SharedPath,
    StoreError,
    download_saved_at_path,
    join_manifest_path,
    staging_folder_name,
    to_manifest_names,
    walk_folder_tree,
)
from lanternfish.store.hashes import (
    HashesByPath,
    is_unmodified_since_hashing,
    load_cached_hashes,
    read_checksummed_cache,
    write_checksummed_cache,
)
from lanternfish.store.selection import ROOT_ANCHORED_PATTERN_PREFIX, join_truncated
from lanternfish.store.source import FILE_DAMAGE_ERRORS, hash_pieces, read_or_empty_if_damaged


@dataclass(frozen=True, slots=True)
class FixityResult:
    """A fixity check's result: the indexes of damaged and missing files, and the paths of extra files."""

    damaged: list[int]
    missing: list[int]
    added: list[str]  # Files that are present but not part of the collection. They are never touched.

    @property
    def damaged_or_missing_files(self) -> list[int]:
        return sorted(self.damaged + self.missing)


def load_expected_collection(
    path: Path,
    baselines: Path,
    cache: Path,
    *,
    accept: bool = False,
    shared: Manifest | None = None,
    is_shared_current: bool = True,
    is_shared_by_person: bool = False,
    earlier: Iterable[Manifest] = (),
    rules: FileSelectionRules | None = None,
    before_accepting: Callable[[SharedPath, list[str]], object] = lambda *_: None,
    before_first_record: Callable[[SharedPath], object] = lambda _: None,
    after_following_link: Callable[[list[str]], object] = lambda _: None,
) -> LocalCollection:
    """Returns the manifest and files against which a path should be verified.

    A download is verified against its own manifest, until its owner accepts changes to it or shares more
    files from it. Any other path is verified against a baseline manifest, recorded at its first check. The
    baseline is the manifest under which the path was last `shared`, or else describes the present contents.
    `earlier` has the manifests of the previous links, most recent first. Every file of the latest link is
    covered, unless its removal has been accepted and it is still absent, or another edition has since been
    downloaded to the path, in which case `is_shared_current` is false.

    The baseline takes the edits and removals of a latest link that `is_shared_by_person`, and
    `after_following_link` is given their names. Any other link only adds new files, so a service that
    restarts cannot hide a truncated or lost file.

    With `accept`, a new baseline is recorded that includes all edits, additions and removals. New files that
    the `rules` exclude are not added to it. `before_accepting` is first given the present contents and the
    names of the edited and removed files, and may raise an error to keep the old baseline.
    `before_first_record` may likewise refuse the contents of a path that has neither a baseline nor a link.
    """
    record, path = _baseline(path, baselines), as_spelled_on_disk(path)
    baseline, notes = LOCAL_DISK.stat(record), _load_notes(record)
    links = {staging_folder_name(one.uri): one for one in [shared, *earlier] if one}
    # An earlier release's baseline has no notes, and covers all the links but the latest.
    seen = notes.links if notes else [*links][1:] if baseline else []
    new_files = [file for name in reversed(links) if name not in seen for file in links[name].files]
    if shared and notes and is_shared_current and (latest := next(iter(links))) in seen:
        # The link may have been issued again, after the baseline had lost some of its files.
        linked = LocalCollection(path, shared, ())
        new_files += [
            file
            for index, file in enumerate(shared.files)
            if notes.settled != latest or LOCAL_DISK.stat(linked.path_of(index))
        ]
    download, saved = None if accept else _download_since_baseline(path, record), download_saved_at_path(path)
    saved_files = [download.manifest.files[file] for file in download.files] if download else []
    if download and notes and notes.download == staging_folder_name(download.manifest.uri):
        new_files, download = saved_files + new_files, None  # The same link was merely downloaded again.
    elif download and notes:  # A newer edition was downloaded. Keep checking the files that the user added.
        new_files = [file for file in _load_baseline(record).files if file.path in notes.added] + new_files
    elif saved and notes:  # Dates cannot prove that no more files were saved since.
        more = {saved.manifest.files[file]: saved.path_of(file) for file in saved.files}
        new_files += [
            file
            for file, place in more.items()
            if LOCAL_DISK.stat(place) and not (rules and rules.omits_path(file.path))
        ]
    if not download and not system.to_long_path_form(path).exists():
        raise StoreError("this path is not there; check its spelling, and that its disk is connected")
    is_settled = bool(notes and notes.settled == next(iter(links), None) and links.keys() <= {*seen})
    followed = shared if is_shared_by_person and is_shared_current and not (accept or is_settled) else None
    if accept:
        stored = _accepted_baseline(path, record, cache, new_files, rules, before_accepting)
    elif not download:
        stored = _own_baseline(path, record, cache, shared, rules, before_first_record)
    elif download.manifest.is_folder and (
        {file.path for file in new_files} - {file.path for file in saved_files}
        or (followed and _changed_in(followed, saved_files, path, rules))
    ):
        stored = Manifest.build(download.manifest.name, saved_files)
    elif followed and _changed_in(followed, saved_files, path, rules):
        stored = download.manifest
    else:
        return download
    manifest = _extended(stored, new_files) if download or (baseline and not accept) else stored
    if followed and (changed := _changed_in(followed, manifest.files, path, rules)):
        manifest = _extended(followed, (file for file in manifest.files if file not in changed))
        after_following_link(sorted("/".join(file.path) for file in changed))
    if accept or not baseline or manifest is not stored:
        _save_baseline(record, manifest)
    downloaded = {file.path for file in saved.manifest.files} if saved else set()
    settles = accept or followed or (baseline and not notes)
    new_notes = _Notes(
        tuple(links),
        staging_folder_name(saved.manifest.uri) if saved else None,
        next(iter(links), None) if settles else notes.settled if notes else None,
        frozenset(file.path for file in manifest.files if saved and file.path not in downloaded),
    )
    if new_notes != notes:
        write_checksummed_cache(LOCAL_DISK, record.with_suffix(".own"), new_notes)
    if (real := _key(LOCAL_DISK.resolve(path), baselines)) != record and not LOCAL_DISK.stat(
        real.with_suffix(".alias")
    ):
        LOCAL_DISK.write(real.with_suffix(".alias"), 0, record.name.encode(), len(record.name))
    collection = LocalCollection(LOCAL_DISK.resolve(path), manifest, range(len(manifest.files)))
    # A folder with none of its files may be the mount point of a disconnected disk. A repair would then fill
    # the disk underneath.
    if not any(LOCAL_DISK.stat(collection.path_of(file)) for file in collection.files):
        raise StoreError("none of the collection's files is there; check that its disk is connected")
    return collection


def _changed_in(
    link: Manifest, files: Iterable[ManifestFile], path: Path, rules: FileSelectionRules | None
) -> set[ManifestFile]:
    """Returns those files that a link has another version of, or that it lacks because they have gone."""
    linked = {file.path: file for file in link.files}

    def has_gone(file: ManifestFile) -> bool:
        is_left_out = rules and rules.omits_path(file.path)
        return not (is_left_out or LOCAL_DISK.stat(join_manifest_path(path, *file.path)))

    return {file for file in files if (linked[file.path] != file if file.path in linked else has_gone(file))}


def _download_since_baseline(path: Path, record: Path) -> LocalCollection | None:
    """Returns the download at a path, unless it was last saved before the baseline was recorded.

    The baseline's notes say which download it was made from, so a wrong clock cannot hide another one.
    """
    baseline, notes, saved = LOCAL_DISK.stat(record), _load_notes(record), download_saved_at_path(path)
    is_another = notes and saved and notes.download != staging_folder_name(saved.manifest.uri)
    return find_download_at_path(path, since=baseline.modified if baseline and not is_another else 0)


def _accepted_baseline(
    path: Path,
    record: Path,
    cache: Path,
    new_files: Iterable[ManifestFile],
    rules: FileSelectionRules | None,
    vet: Callable[[SharedPath, list[str]], object],
) -> Manifest:
    """Returns a baseline of a path's present contents, once `vet` has passed the names of the changed files.

    `new_files` have been shared since the previous baseline was stored.
    """
    old = _expected_before_accepting(path, record, cache, rules)
    found = _hash_provisionally(path, cache, rules)
    manifest = _extended(found.manifest, _left_out_as_they_are(old, rules) if old and rules else ())
    before = {file.path: file for file in new_files if not (rules and rules.omits_path(file.path))}
    if old:
        indices = old.files if old.downloaded else range(len(old.manifest.files))
        before |= {old.manifest.files[index].path: old.manifest.files[index] for index in indices}
    vet(found, sorted("/".join(file.path) for file in {*before.values()}.difference(manifest.files)))
    found.save_hashes()
    return manifest


def _own_baseline(
    path: Path,
    record: Path,
    cache: Path,
    shared: Manifest | None,
    rules: FileSelectionRules | None,
    vet: Callable[[SharedPath], object],
) -> Manifest:
    """Returns the reference hashes for a path that was not downloaded, computing them if none are stored."""
    # Early releases recorded baselines for downloads that they failed to recognise, so a baseline without
    # notes is also checked for being a download.
    if not (
        LOCAL_DISK.stat(record)
        and (LOCAL_DISK.stat(record.with_suffix(".own")) or download_saved_at_path(path))
    ):
        refuse_path_overlapping_download(path)
    if LOCAL_DISK.stat(record):
        return _load_baseline(record)
    if shared:
        return shared
    vet(found := _hash_provisionally(path, cache, rules))
    found.save_hashes()
    return found.manifest


def files_differing_from_latest_link(
    path: Path, baselines: Path, expected: LocalCollection, shared: Manifest | None
) -> list[int]:
    """Returns the files whose expected hashes differ from those in the path's newest share link.

    Such a file is not reported as intact even if it has the expected hash, because downloaders of the newest
    link cannot fetch it.
    """
    notes = _load_notes(_baseline(path, baselines))
    if not shared or (notes and not expected.downloaded and notes.settled == staging_folder_name(shared.uri)):
        return []
    versions = {file.path: file for file in shared.files}
    files = expected.manifest.files
    return [
        index for index in expected.files if versions.get(files[index].path, files[index]) != files[index]
    ]


class _Notes(NamedTuple):
    """Records where the files in a path's baseline came from.

    The baseline is the stored list of file hashes against which fixity checks compare the path. A share link
    names one version of a collection, and is stored here as a hash.
    """

    # The share links that this user issued for the path, whose files are already in the stored list of
    # hashes.
    links: tuple[str, ...]
    # The share link that was downloaded to the path, if any. Checks use the baseline instead of its manifest.
    download: str | None
    # The path's newest share link when the user last accepted changed files, or shared them in person.
    settled: str | None
    # The paths of the files that the user added to a downloaded folder, and that fixity checks also cover.
    added: frozenset[tuple[str, ...]] = frozenset()


def _load_notes(record: Path) -> _Notes | None:
    return (
        read_checksummed_cache(LOCAL_DISK, record.with_suffix(".own"), _Notes)
        if LOCAL_DISK.stat(record)
        else None
    )


def _save_baseline(record: Path, manifest: Manifest) -> None:
    draft, stored = record.with_suffix(".new"), manifest.uri.info_hash + manifest.encoded
    LOCAL_DISK.write(draft, 0, stored, len(stored))
    LOCAL_DISK.sync(draft)
    system.rename_replacing(draft, record)
    LOCAL_DISK.sync(record.parent)


def _load_baseline(record: Path) -> Manifest:
    stored = LOCAL_DISK.read(record, 0, HASH_SIZE + MAX_MANIFEST_BYTES)
    if hashlib.sha256(stored[HASH_SIZE:]).digest() != stored[:HASH_SIZE]:
        raise StoreError(
            "the record of this path's checksums is itself damaged; make a new one with --accept"
        )
    return Manifest(stored[HASH_SIZE:])


def _extended(baseline: Manifest, more: Iterable[ManifestFile]) -> Manifest:
    """Returns the baseline plus the files whose paths it lacks. `more` has the oldest files first.

    A manifest cannot hold two names that differ only in case, nor a file and a folder of one name. Of such
    paths, the baseline's is kept, or else the newest.
    """
    files, more = {file.path: file for file in baseline.files}, list(more)
    oldest = {file.path: file for file in reversed(more) if file.path not in files}
    if not (baseline.is_folder and oldest):
        return baseline
    taken: dict[tuple[str, ...], tuple[tuple[str, ...], bool]] = {}
    for path in [*files, *oldest]:
        key = tuple(map(file_name_collision_key, path))
        names = {key[:depth]: (path[:depth], depth == len(path)) for depth in range(1, len(path) + 1)}
        if all(taken.get(name, spelling) == spelling for name, spelling in names.items()):
            taken |= names
            if path in oldest:
                files[path] = oldest[path]
    if len(files) > len(baseline.files):
        with contextlib.suppress(BadManifest):
            return Manifest.build(baseline.name, files.values())
    return baseline


def damaged_files_outside_baseline(expected: LocalCollection, shared: Manifest) -> list[str]:
    """Checks the files of the latest link that are on disk, but that the baseline had no room for."""
    covered = {expected.manifest.files[index].path for index in expected.files}
    linked = LocalCollection(expected.path, shared, ())
    others = [
        index
        for index, file in enumerate(shared.files)
        if file.path not in covered and (entry := LOCAL_DISK.stat(linked.path_of(index)))
        if entry.kind is EntryKind.FILE
    ]
    damaged = check_fixity(replace(linked, files=others)).damaged if others else []
    return ["/".join(shared.files[index].path) for index in damaged]


def corrupted_added_files(root: Path, added: Iterable[str], cache: Path) -> list[str]:
    """Checks those files outside the baseline that have the size and date with which they were once hashed.

    Removing a share forgets its links, so only the hash cache knows the files that no check saw in them.
    """
    known = load_cached_hashes(LOCAL_DISK, cache, root)
    return [
        name
        for name in added
        if (old := known.get(name))
        and is_unmodified_since_hashing(LOCAL_DISK, path := join_manifest_path(root, *name.split("/")), old)
        and _root(path, old.size) != MerkleTree(old.piece_hashes).root
    ]


def _left_out_as_they_are(old: LocalCollection, rules: FileSelectionRules) -> Iterator[ManifestFile]:
    """Yields the baseline's excluded files that still exist, with their present sizes and hashes."""
    for index, file in enumerate(old.manifest.files):
        entry = LOCAL_DISK.stat(path := old.path_of(index)) if rules.omits_path(file.path) else None
        if entry and entry.kind is EntryKind.FILE:
            yield ManifestFile(file.path, entry.size, _root(path, entry.size) or file.root)


def _expected_before_accepting(
    path: Path, record: Path, cache: Path, rules: FileSelectionRules | None
) -> LocalCollection | None:
    """Returns the previous baseline, after checking that accepting would not record corruption as valid.

    The hash cache protects most corrupted files, by keeping their old hashes. This function reads the files
    that the cache does not cover, and raises StoreError if one is corrupted.
    """
    baseline, old = LOCAL_DISK.stat(record), None
    suspects: list[LocalCollection] = []
    # Ignore a damaged record, because `--accept` is how the user replaces one.
    with contextlib.suppress(StoreError):
        old = _download_since_baseline(path, record)
        if old and not (
            (notes := _load_notes(record)) and notes.download == staging_folder_name(old.manifest.uri)
        ):
            suspects.append(replace(old, files=files_with_saved_size_and_mtime(old)))
        elif baseline:
            old = LocalCollection(LOCAL_DISK.resolve(path), _load_baseline(record), ())
            known = load_cached_hashes(LOCAL_DISK, cache, old.path)
            if rules:  # Excluded files are not hashed through the cache, so the cache does not protect them.
                known = {
                    key: one for key, one in known.items() if not rules.omits_path(tuple(key.split("/")))
                }
            suspects.append(replace(old, files=[*_unchanged_but_unknown(old, known, baseline.modified)]))
    covered = {file.path for file in old.manifest.files} if old else set()
    root = LOCAL_DISK.resolve(path)
    entries = walk_folder_tree(LOCAL_DISK, root, STAGING_FOLDER, partial(LOCAL_DISK.permits, writing=False))
    folders = [root.joinpath(*parts) for parts, entry in entries if entry.kind is EntryKind.FOLDER]
    for download, paths in unedited_downloads(path, folders):
        # An excluded file that the baseline lacks is not about to be recorded, so its damage is no obstacle.
        wanted = [
            one for one, at in paths.items() if at in covered or not (at and rules and rules.omits_path(at))
        ]
        suspects.append(replace(download, files=wanted))
    corrupted = {
        shown("/".join(one.manifest.files[file].path))
        for one in suspects
        if one.files
        for file in check_fixity(one).damaged
    }
    if corrupted:
        raise error_for_accepting_corruption(corrupted)
    return old


def error_for_accepting_corruption(names: Iterable[str]) -> StoreError:
    return StoreError(
        f"the contents of {join_truncated(sorted(names), 3)} changed although the size and date did not,"
        " which usually means corruption, so nothing was accepted. To repair the damage, verify without"
        " --accept. If the change was deliberate, update the date with `touch` and accept again"
    )


def _hash_provisionally(path: Path, cache: Path, rules: FileSelectionRules | None) -> SharedPath:
    """Hashes a path as it is now. The `lost+found` at the top of a disk is left out if it is root's alone."""
    if (
        not rules
        and (path / "lost+found").is_dir()
        and not LOCAL_DISK.permits(path / "lost+found", writing=False)
    ):
        rules = FileSelectionRules(hidden=True, exclude=(f"{ROOT_ANCHORED_PATTERN_PREFIX}lost+found",))
    found = SharedPath.open(path, cache, rules=rules, is_provisional=True)
    require_valid_bags(found.path, found.manifest, cache)
    return found


def _unchanged_but_unknown(old: LocalCollection, known: HashesByPath, made_at: int) -> Iterator[int]:
    """Yields the baseline's files that look unedited, but that the hash cache cannot vouch for.

    Such a file is missing from the cache, or has been replaced by another with the same date.
    """
    for index, file in enumerate(old.manifest.files):
        entry, key = (
            LOCAL_DISK.stat(old.path_of(index)),
            "/".join(file.path) if old.manifest.is_folder else "",
        )
        if not entry or entry.size != file.size:
            continue
        if (hashed := known.get(key)) is None:
            if entry.modified < made_at:
                yield index
        elif (hashed.modified, MerkleTree(hashed.piece_hashes).root) == (
            entry.modified,
            file.root,
        ) and not is_unmodified_since_hashing(LOCAL_DISK, old.path_of(index), hashed):
            yield index


def has_fixity_record(path: Path, baselines: Path) -> bool:
    """Whether a path has been verified or downloaded before, and so has a record to be checked against."""
    return bool(
        LOCAL_DISK.stat(_baseline(path, baselines)) or find_download_at_path(as_spelled_on_disk(path))
    )


def baseline_version(path: Path, baselines: Path) -> object:
    """Returns a value that changes whenever a path's baseline is recorded again."""
    record = _baseline(path, baselines)
    return LOCAL_DISK.stat(record), read_or_empty_if_damaged(LOCAL_DISK, record, 0, HASH_SIZE)


def _baseline(path: Path, baselines: Path) -> Path:
    """Returns the file that stores a path's baseline manifest.

    The file is named after the path without resolving symbolic links, so the baseline survives if the folder
    is moved and replaced by a link. An alias file, named after the resolved path, lets other paths to the
    same folder find the baseline. Early releases used the path exactly as it was typed.
    """
    proper, typed = _key(as_spelled_on_disk(path), baselines), _key(path, baselines)
    if LOCAL_DISK.stat(proper) or download_saved_at_path(as_spelled_on_disk(path)):
        return proper
    real = _key(LOCAL_DISK.resolve(as_spelled_on_disk(path)), baselines)
    alias = read_or_empty_if_damaged(LOCAL_DISK, real.with_suffix(".alias"), 0, HASH_SIZE)
    others = typed, real, *([baselines / alias.decode()] if alias.isalnum() else [])
    return next(filter(LOCAL_DISK.stat, others), proper)


def _key(path: Path, baselines: Path) -> Path:
    return baselines / hashlib.sha256(bytes(path)).hexdigest()[:32]


def check_fixity(collection: LocalCollection) -> FixityResult:
    """Reads every byte of a collection, and reports which files are damaged, missing or extra."""
    # The collection's own name may be a symbolic link, if it was moved to another disk.
    if (top := LOCAL_DISK.stat(collection.path)) and top.kind is EntryKind.OTHER:
        collection = replace(collection, path=LOCAL_DISK.resolve(collection.path))
    manifest = collection.manifest
    folders = {
        tuple(map(file_name_collision_key, one)) for one in {file.path[:-1] for file in manifest.files}
    }

    def enters(folder: Path) -> bool:
        """A folder that cannot be read is an error only if the collection has files in it."""
        if LOCAL_DISK.permits(folder, writing=False):
            return True
        key = tuple(
            map(file_name_collision_key, to_manifest_names(folder.relative_to(collection.path).parts))
        )
        return any(one[: len(key)] == key for one in folders)

    # Lanternfish never shares a folder named `.lanternfish`, but a manifest made by another program might
    # contain one.
    entries = walk_folder_tree(
        LOCAL_DISK,
        collection.path,
        None if any(STAGING_FOLDER in f.path for f in manifest.files) else STAGING_FOLDER,
        enters,
    )
    found = {
        to_manifest_names(parts) or (manifest.name,): entry
        for parts, entry in entries
        if entry.kind is not EntryKind.FOLDER or not enters(collection.path.joinpath(*parts))
    }
    spellings = {
        tuple(map(file_name_collision_key, parts)): parts
        for parts in found.keys() - {f.path for f in manifest.files}
    }
    damaged, missing = [], []
    for index in collection.files:
        file = manifest.files[index]
        listed = file.path
        if listed not in found and LOCAL_DISK.stat(collection.path_of(index)):
            # A file system that ignores case or Unicode normalisation may list the file under another
            # spelling.
            listed = spellings.get(tuple(map(file_name_collision_key, listed)), listed)
        if not (entry := found.pop(listed, None)):
            missing.append(index)
        elif (
            entry[:2] != (EntryKind.FILE, file.size)
            or _root(collection.path_of(index), file.size) != file.root
        ):
            damaged.append(index)
    return FixityResult(damaged, missing, ["/".join(parts) for parts in found])


def _root(path: Path, size: int) -> bytes | None:
    try:
        return MerkleTree(hash_pieces(LOCAL_DISK, path, size)).root
    except OSError as error:
        if error.errno not in FILE_DAMAGE_ERRORS:
            raise
        return None
