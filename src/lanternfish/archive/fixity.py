"""Fixity checks: verifies that a collection on disk is unchanged.

A check only reads and takes no lock, so it can run while the collection is being seeded. Every function here
blocks.
"""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from lanternfish import system
from lanternfish.archive.bags import require_valid_bags
from lanternfish.archive.baseline import (
    Amendment,
    Files,
    Notes,
    amended,
    files_of,
    leave_copy_behind,
    load_baseline,
    load_notes,
    manifest_of,
    note_alias,
    outstanding,
    pass_on_acceptance,
    record_of,
    save_baseline,
    save_notes,
)
from lanternfish.archive.downloads import (
    as_spelled_on_disk,
    files_with_saved_size_and_mtime,
    find_download_at_path,
    refuse_path_overlapping_download,
    unedited_downloads,
)
from lanternfish.manifest import (
    BadManifest,
    Manifest,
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
)
from lanternfish.store.selection import ROOT_ANCHORED_PATTERN_PREFIX, join_truncated
from lanternfish.store.source import FILE_DAMAGE_ERRORS, hash_pieces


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
    may_be_empty: bool = False,
    shared: Manifest | None = None,
    amendments: Sequence[Amendment] = (),
    rules: FileSelectionRules | None = None,
    before_accepting: Callable[[SharedPath, list[str]], object] = lambda *_: None,
    before_first_record: Callable[[SharedPath], object] = lambda _: None,
    after_amending: Callable[[list[str]], object] = lambda _: None,
) -> LocalCollection:
    """Returns the manifest and files against which a path should be verified.

    A download is verified against its own manifest, until its owner accepts changes to it. Any other path is
    verified against its baseline, which the `amendments` of its links make, or else its first check.
    `after_amending` is given the files whose edits and removals they have accepted since the last check.
    Every file of the latest link, `shared`, is covered, unless its removal has been accepted and it is still
    absent.

    With `accept`, a new baseline is recorded that includes all edits, additions and removals. New files that
    the `rules` exclude are not added to it. `before_accepting` is first given the present contents and the
    names of the edited and removed files, and may raise an error to keep the old baseline.
    `before_first_record` may likewise refuse the contents of a path that has neither a baseline nor a link.
    """
    record, path = record_of(path, baselines), as_spelled_on_disk(path)
    notes, saved = load_notes(record), download_saved_at_path(path)
    download = None if accept else _download_since_baseline(path, record)
    top = path.parent if may_be_empty and shared and not shared.is_folder else path
    if not download and not system.to_long_path_form(top).exists():
        raise StoreError("this path is not there; check its spelling, and that its disk is connected")
    latest, settled = staging_folder_name(shared.uri) if shared else None, notes.settled if notes else None
    changes = [*outstanding(amendments, notes)]
    if shared:
        # An earlier release's link lends its name to its amendment, which may lack some of its files.
        is_entered = amendments and all(one.id != latest for one in amendments)
        linked = _present(files_of(shared), path) if settled == latest or is_entered else files_of(shared)
        changes.append(Amendment("", [], linked, is_in_download=True))
    if saved := download or saved:
        changes = [_for_download(one, saved) for one in changes]
    if saved and notes and notes.download == staging_folder_name(saved.manifest.uri):
        more = files_of(saved.manifest, saved.files)
        # The same link was downloaded again, or may have been: dates cannot prove that it was not.
        changes.insert(0, Amendment("", [], more if download else _present(more, path, rules)))
        download = None
    elif download and notes:  # A newer edition was downloaded. Keep checking the files that the user added.
        own = {k: v for k, v in files_of(load_baseline(record)).items() if tuple(k.split("/")) in notes.added}
        changes.insert(0, Amendment("", [], own))
    accepted = notes.accepted if notes else frozenset()
    if accept:
        manifest, changed = _accepted_baseline(path, record, cache, changes, rules, before_accepting)
        stored, accepted = None, accepted.union(changed)
    else:
        stored = None if download else _own_baseline(path, record)
        before = (
            files_of(download.manifest, download.files) if download else files_of(stored) if stored else {}
        )
        files = amended(before, changes)
        if download and files == before:
            return download
        origin = download.manifest if download else stored or shared
        if stored and files == before:
            manifest = stored
        elif files:
            manifest = _with_files(origin, path, files)
        else:
            before_first_record(found := _hash_provisionally(path, cache, rules))
            found.save_hashes()
            manifest = found.manifest
        after_amending(sorted({name or manifest.name for one in changes for name in one.dropped}))
    leave_copy_behind(LOCAL_DISK.resolve(path), record)
    if not stored or manifest.uri != stored.uri:
        save_baseline(record, manifest)
    downloaded = {file.path for file in saved.manifest.files} if saved else set()
    new_notes = Notes(
        # While a new disk is empty, a check may be given another record's amendments, or none.
        tuple(dict.fromkeys([*(notes.amendments if notes else ()), *(one.id for one in amendments)])),
        staging_folder_name(saved.manifest.uri) if saved else None,
        latest if accept or (stored and not notes) else settled,
        frozenset(file.path for file in manifest.files if saved and file.path not in downloaded),
        accepted,
    )
    if new_notes != notes:
        save_notes(record, new_notes)
    collection = LocalCollection(LOCAL_DISK.resolve(path), manifest, range(len(manifest.files)))
    note_alias(collection.path, record)
    if accept:
        pass_on_acceptance(collection.path, record, changed)
    # A folder with none of its files may be the mount point of a disconnected disk. A repair would then fill
    # the disk underneath, so only a person who names the files may say that it `may_be_empty`.
    if not (may_be_empty or any(LOCAL_DISK.stat(collection.path_of(file)) for file in collection.files)):
        raise StoreError(
            "none of the collection's files is there; check that its disk is connected, or if they are lost,"
            " name them with --only"
        )
    return collection


def _present(files: Files, path: Path, rules: FileSelectionRules | None = None) -> Files:
    """Returns the files that are on disk, and that the rules do not leave out."""
    return {
        name: content
        for name, content in files.items()
        if LOCAL_DISK.stat(join_manifest_path(path, *(parts := tuple(filter(None, name.split("/"))))))
        and not (rules and parts and rules.omits_path(parts))
    }


def _for_download(amendment: Amendment, saved: LocalCollection) -> Amendment:
    """Limits an amendment to the files that the user has added to a download."""
    downloaded, added = files_of(saved.manifest, saved.files), amendment.without_downloaded_files().added
    return amendment._replace(
        dropped=[name for name in amendment.dropped if name not in downloaded],
        # A folder that was shared before the download took its place says nothing about files that have gone.
        added=added if amendment.is_in_download else _present(added, saved.path),
    )


def _with_files(origin: Manifest | None, path: Path, files: Files) -> Manifest:
    try:
        return manifest_of(origin.name if origin else to_manifest_names([path.name])[0], files)
    except BadManifest as error:
        raise StoreError(
            f"this path's record cannot hold all the files that it has had, since {error}; see that none is"
            " lost, and make a new record with --accept"
        ) from None


def _download_since_baseline(path: Path, record: Path) -> LocalCollection | None:
    """Returns the download at a path, unless it was last saved before the baseline was recorded.

    The baseline's notes say which download it was made from, so a wrong clock cannot hide another one.
    """
    baseline, notes, saved = LOCAL_DISK.stat(record), load_notes(record), download_saved_at_path(path)
    is_another = notes and saved and notes.download != staging_folder_name(saved.manifest.uri)
    return find_download_at_path(path, since=baseline.modified if baseline and not is_another else 0)


def _accepted_baseline(
    path: Path,
    record: Path,
    cache: Path,
    changes: Sequence[Amendment],
    rules: FileSelectionRules | None,
    vet: Callable[[SharedPath, list[str]], object],
) -> tuple[Manifest, list[str]]:
    """Returns a baseline of a path's present contents, and the changed files, once `vet` has passed those.

    `changes` are those that the stored baseline lacks.
    """
    old = _expected_before_accepting(path, record, cache, rules)
    before = amended(files_of(old.manifest, old.files if old.downloaded else None) if old else {}, changes)
    found = _hash_provisionally(path, cache, rules)
    files = files_of(found.manifest) | (_left_out_as_they_are(found.path, before, rules) if rules else {})
    changed = [name for name in before if files.get(name) != before[name]]
    vet(found, sorted(name or found.manifest.name for name in changed))
    found.save_hashes()
    with contextlib.suppress(BadManifest):
        return manifest_of(found.manifest.name, files), changed
    return found.manifest, changed


def _own_baseline(path: Path, record: Path) -> Manifest | None:
    """Returns the stored baseline of a path that is not checked as a download."""
    # Early releases recorded baselines for downloads that they failed to recognise, so a baseline without
    # notes is also checked for being a download.
    if not (
        LOCAL_DISK.stat(record)
        and (LOCAL_DISK.stat(record.with_suffix(".own")) or download_saved_at_path(path))
    ):
        refuse_path_overlapping_download(path)
    return load_baseline(record) if LOCAL_DISK.stat(record) else None


def files_differing_from_latest_link(
    path: Path, baselines: Path, expected: LocalCollection, shared: Manifest | None
) -> list[int]:
    """Returns the files whose expected hashes differ from those in the path's newest share link.

    Such a file is not reported as intact even if it has the expected hash, because downloaders of the newest
    link cannot fetch it.
    """
    notes = load_notes(record_of(path, baselines))
    if not shared or (notes and not expected.downloaded and notes.settled == staging_folder_name(shared.uri)):
        return []
    versions = {file.path: file for file in shared.files}
    files = expected.manifest.files
    return [
        index for index in expected.files if versions.get(files[index].path, files[index]) != files[index]
    ]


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

    Only the hash cache knows the files of a refused request, or of a share that an earlier release removed.
    """
    known = load_cached_hashes(LOCAL_DISK, cache, root)
    return [
        name
        for name in added
        if (old := known.get(name))
        and is_unmodified_since_hashing(LOCAL_DISK, path := join_manifest_path(root, *name.split("/")), old)
        and _root(path, old.size) != MerkleTree(old.piece_hashes).root
    ]


def _left_out_as_they_are(root: Path, old: Files, rules: FileSelectionRules) -> Files:
    """Returns the baseline's excluded files that still exist, with their present sizes and hashes."""
    files = {}
    for name in filter(None, old):
        path = join_manifest_path(root, *(parts := tuple(name.split("/"))))
        entry = LOCAL_DISK.stat(path) if rules.omits_path(parts) else None
        if entry and entry.kind is EntryKind.FILE:
            files[name] = entry.size, _root(path, entry.size) or old[name][1]
    return files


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
            (notes := load_notes(record)) and notes.download == staging_folder_name(old.manifest.uri)
        ):
            suspects.append(replace(old, files=files_with_saved_size_and_mtime(old)))
        elif baseline:
            old = LocalCollection(LOCAL_DISK.resolve(path), load_baseline(record), ())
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
        LOCAL_DISK.stat(record_of(path, baselines)) or find_download_at_path(as_spelled_on_disk(path))
    )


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
