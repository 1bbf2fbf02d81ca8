"""Tracks where each file of a download is: in the staging folder while unfinished, or at its final path.

A file reaches its final path by a rename, once it is complete and synced. From then on it is never written
to, because it may be open in an editor or have another hard link. If a saved file is found to be damaged, it
is moved to `.lanternfish/replaced`, and a copy of it becomes the draft that the download repairs. A saved
file that only cannot be read stays in place. Its unreadable parts are fetched as spares, and it leaves only
once a copy that includes them has been verified.
"""

import contextlib
import errno
import functools
import re
from collections.abc import Callable, Collection, Container, Iterable, Sequence
from pathlib import Path

from lanternfish import system
from lanternfish.manifest import PIECE_SIZE, FileSpan, Manifest, MerkleTree, shown
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.disk import (
    Disk,
    EntryKind,
    FileStat,
    join_manifest_path,
    path_of_file,
    walk_folder_tree,
)
from lanternfish.store.removal import (
    delete_if_copy_exists,
    delete_working_files,
    make_folders,
    remove_if_empty,
)
from lanternfish.store.retrying_reader import UNREADABLE_ERRORS, RetryingReader
from lanternfish.store.saved import download_saved_at_path
from lanternfish.store.source import (
    FILE_DAMAGE_ERRORS,
    REPLACED_FILES_FOLDER,
    STAGING_FOLDER,
    StoreError,
    hash_pieces,
    matches_merkle_root,
    read_exactly,
    read_or_empty_if_damaged,
)

# The prefix of the marker file that exists while a damaged file is being moved back to staging. While the
# marked file is still at its final path, its draft is only a copy and can be discarded.
_LEAVING_MARKER_PREFIX = "leaving-"
# This marker exists from when a damaged file leaves the folder until the download is saved again.
_MENDING_MARKER = "mending"
# The prefix of a verified copy that is about to take the place of a draft with a bad sector.
_RENEWED_DRAFT_PREFIX = "renewed-"
_ARRIVING_PREFIX = "arriving-"  # Of a copy that is about to get its final path on another disk.
_NAMELESS_FOLDER = "nameless"
_SPARES_FOLDER = "spares"
_SHORT_NAME = re.compile(r"(?=.{2,12}\Z)[!-}]+~[!-}]+")  # What Windows may give a long name as its alias.


class FileLocations:
    """Maps a download's files to paths, and moves them between the staging folder and their final paths."""

    def __init__(self, disk: Disk, manifest: Manifest, draft: Path, final: Path) -> None:
        self._disk = disk
        self._manifest = manifest
        self.draft = draft
        self.final = final
        self.at_final_path: set[int] = set()
        self.set_aside: list[Path] = []  # The paths to which damaged files have been moved, oldest first.
        self.reader = RetryingReader(disk, draft.with_name("manifest"))
        # Unselected files that are kept under their numbers, only because they share a piece with a selected
        # file, and the disk may refuse their names.
        self.nameless: set[int] = set()
        self._nameless_folder = draft.with_name(_NAMELESS_FOLDER)
        self._spares_folder = draft.with_name(_SPARES_FOLDER)

    def path_of(self, file: int) -> Path:
        if file in self.at_final_path:
            return self.path_under_root(self.final, file)
        if file in self.nameless:
            return self._nameless_folder / str(file)
        return self.path_under_root(self.draft, file)

    def read_span(self, span: FileSpan, reader: RetryingReader | None = None) -> bytes | None:
        """Returns what a file holds for a span, which is nothing if it has gone. None means a read error."""
        # Asking for a byte past the end detects a file that has grown.
        past_end = span.offset + span.size == self._manifest.files[span.file].size
        try:
            return (reader or self.reader).read(self.path_of(span.file), span.offset, span.size + past_end)
        except OSError as error:
            if error.errno not in FILE_DAMAGE_ERRORS:
                raise
            return None if error.errno in UNREADABLE_ERRORS else b""

    def write_spare(self, span: FileSpan, content: bytes | memoryview) -> None:
        """Durably keeps a span of a file that cannot be read."""
        self._disk.make_folder(self._spares_folder)
        delete_working_files(self._disk, self._spare_path(span))
        self._disk.write(self._spare_path(span), 0, content, span.size)
        self.sync([self._spare_path(span), self._spares_folder, self.draft.parent])

    def read_spare(self, span: FileSpan) -> bytes:
        return read_or_empty_if_damaged(self._disk, self._spare_path(span), 0, span.size)

    def sync_spares(self) -> None:
        """An earlier run may have been killed between writing a spare and syncing it."""
        if names := self._spare_names():
            self.sync(
                [*(self._spares_folder / name for name in names), self._spares_folder, self.draft.parent]
            )

    def files_with_spares(self) -> list[int]:
        numbers = filter(str.isdecimal, (name.partition("-")[0] for name in self._spare_names()))
        return sorted({*map(int, numbers)})

    def _spare_names(self) -> list[str]:
        return self._disk.list_folder(self._spares_folder) if self._disk.stat(self._spares_folder) else []

    def _spare_path(self, span: FileSpan) -> Path:
        return self._spares_folder / f"{span.file}-{span.offset}"

    def create_draft_folders(self, files: Collection[int]) -> list[Path]:
        """Creates the folders for these unfinished files. Returns the folders that the caller must sync."""
        named = [file for file in files if file not in self.nameless]
        folders = self.create_parent_folders(self.draft, named) if files else []
        if len(named) < len(files):
            self._disk.make_folder(self._nameless_folder)
            folders.append(self._nameless_folder)
        return folders

    def create_empty_drafts(self, empty: Sequence[int], selected: Iterable[int]) -> None:
        """Raises StoreError if that has emptied a `selected` file, as a short name on NTFS can."""
        folders, files = self.create_parent_folders(self.draft, empty), self._manifest.files
        for file in empty:
            self._disk.write(self.path_of(file), 0, b"", 0)
        self.sync([*map(self.path_of, empty), *folders])
        for file in selected:
            if files[file].size and file not in self.at_final_path:
                draft = self._disk.stat(self.path_of(file))
                if draft and not draft.size:
                    name = shown("/".join(files[file].path))
                    raise StoreError(
                        f"this disk takes {name} and an empty file of the collection for the"
                        " same file. Save the collection on another kind of disk"
                    )

    def load_nameless_files(self, selected: Container[int]) -> None:
        """Finds the files that are kept under their numbers, and names those that are now selected."""
        disk, folder = self._disk, self._nameless_folder
        for name in filter(str.isdecimal, disk.list_folder(folder) if disk.stat(folder) else []):
            if (file := int(name)) in self.at_final_path:
                delete_working_files(disk, folder / name)
            elif file in selected:
                folders = self.create_parent_folders(self.draft, [file])
                self.sync(folders)
                delete_working_files(disk, self.path_under_root(self.draft, file))
                disk.rename(folder / name, self.path_under_root(self.draft, file))
                self.sync(folders)
            else:
                self.nameless.add(file)

    def delete_drafts_except(self, kept: Collection[int]) -> None:
        """Durably deletes every other file that is not saved. It writes nothing, so a disk may be full."""
        disk = self._disk
        drafts = self.scan_existing_files(self.draft)[0].keys() if kept else set()
        if drafts.isdisjoint(kept):
            delete_working_files(disk, self.draft)
        for file in sorted(drafts - {*kept}):
            delete_working_files(disk, self.path_under_root(self.draft, file))
        for parts, entry in reversed([*walk_folder_tree(disk, self.draft)]):
            if entry.kind is EntryKind.FOLDER:
                disk.sync(self.draft.joinpath(*parts))
                remove_if_empty(disk, self.draft.joinpath(*parts))
        nameless = disk.list_folder(self._nameless_folder) if disk.stat(self._nameless_folder) else []
        for name in sorted({*nameless} - {*map(str, kept)}):
            delete_working_files(disk, self._nameless_folder / name)
        delete_working_files(disk, self._spares_folder)
        disk.sync(self.draft.parent)

    def path_under_root(self, root: Path, file: int) -> Path:
        return path_of_file(root, self._manifest, file)

    def scan_existing_files(self, root: Path) -> tuple[dict[int, FileStat], list[tuple[str, ...]]]:
        """Returns the entries of the collection's files under `root`, and the unrelated files there."""
        if not self._disk.stat(root):
            return {}, []
        files = {self._parts(file): file for file in range(len(self._manifest.files))}
        folders = _folders_above(files)
        entries, unrelated = {}, []
        for parts, entry in walk_folder_tree(self._disk, root):
            if (file := files.get(parts)) is not None and entry.kind is EntryKind.FILE:
                entries[file] = entry
            elif parts in files or (parts in folders and entry.kind is not EntryKind.FOLDER):
                # The entry occupies a path that the collection needs. If it is a symbolic link, it could also
                # redirect writes outside the destination.
                raise self.path_occupied_error(root.joinpath(*parts))
            elif entry.kind is not EntryKind.FOLDER and not _is_arriving(parts):
                unrelated.append(parts)
        if unrelated:
            # A file system that ignores case or accents may list one of the collection's files under another
            # spelling.
            for parts in sorted(folders):
                self._expect(root.joinpath(*parts), EntryKind.FOLDER)
            for parts, file in files.items():
                if file not in entries and (found := self._expect(root.joinpath(*parts), EntryKind.FILE)):
                    entries[file] = found
        return entries, unrelated

    def require_no_aliased_draft(self, files: Iterable[int]) -> None:
        """Raises StoreError if a name leads to another file or folder, as a short name can on Windows."""
        if not self._possible_short_names:
            return
        disk = self._disk
        suspects = {names for file in files for names in self._possible_short_names.get(file, ())}
        # The folders are listed afterwards, since another thread may be creating drafts.
        present = [names for names in sorted(suspects) if disk.stat(join_manifest_path(self.draft, *names))]
        listed = functools.cache(lambda folder: {name.casefold() for name in disk.list_folder(folder)})
        for names in present:
            path = join_manifest_path(self.draft, *names)
            if path.name.casefold() not in listed(path.parent) and disk.stat(path):
                raise StoreError(
                    f"this disk takes {shown('/'.join(names))} for the short form of another name in the"
                    " collection. Save the collection on another kind of disk"
                )

    @functools.cached_property
    def _possible_short_names(self) -> dict[int, list[tuple[str, ...]]]:
        found: dict[int, list[tuple[str, ...]]] = {}
        for index, file in enumerate(self._manifest.files if self._manifest.is_folder else ()):
            for depth, name in enumerate(file.path):
                if "~" in name and _SHORT_NAME.fullmatch(name):
                    found.setdefault(index, []).append(file.path[: depth + 1])
        return found

    def _expect(self, path: Path, kind: EntryKind) -> FileStat | None:
        if (found := self._disk.stat(path)) and found.kind is not kind:
            raise self.path_occupied_error(path)
        return found

    def path_occupied_error(self, path: Path) -> StoreError:
        """Returns the error for a path that the collection needs but that holds unrelated data."""
        advice = (
            "; if it is an earlier edition, use --update"
            if download_saved_at_path(self.final, self._disk)
            else ""
        )
        return StoreError(
            f"{shown(path)} holds other data, which this download will not overwrite; move it away, or"
            f" choose another folder{advice}"
        )

    def create_parent_folders(self, root: Path, files: Iterable[int]) -> list[Path]:
        """Creates the parent folders of these files. Returns the folders that the caller must sync."""
        folders = self.parent_folders(root, files)
        for folder in folders[1:]:
            self._disk.make_folder(folder)
        return folders

    def parent_folders(self, root: Path, files: Iterable[int]) -> list[Path]:
        inside = sorted(_folders_above(map(self._parts, files)))
        return [root.parent, *(root.joinpath(*parts) for parts in inside)]

    def sync(self, paths: Iterable[Path]) -> None:
        self._disk.sync_all([*paths])

    def move_to_final_paths(self, files: Sequence[int]) -> None:
        """Durably moves complete files from the staging folder to their final paths."""
        everything = len(files) == len(self._manifest.files)
        if everything and not self._disk.stat(self.final):
            self._disk.rename(self.draft, self.final)
            self.at_final_path.update(files)
            self._disk.sync(self.final.parent)
            return
        self._move([file for file in files if file not in self.at_final_path])
        # An earlier run may have been killed between its renames and their syncs.
        self.sync(self.parent_folders(self.final, files))
        if everything:
            delete_working_files(self._disk, self.draft)

    def require_regular_files(self, files: Sequence[int]) -> None:
        """Raises StoreError if one of these files or its folders was replaced, say by a symbolic link."""
        for folder in self.parent_folders(self.final, files)[1:]:
            self._expect(folder, EntryKind.FOLDER)
        for file in files:
            self._expect(self.path_under_root(self.final, file), EntryKind.FILE)

    def return_to_staging(self, files: Iterable[int]) -> None:
        """Copies damaged files back to the staging folder for repair, and moves the originals aside."""
        for file in [file for file in files if file in self.at_final_path]:
            self._leave(file, is_good_enough=lambda copy: True)

    def replace_with_verified_copy(self, file: int) -> bool:
        """Returns a file to the staging folder only if its copy, made with its spares, matches its root."""
        _, size, root = self._manifest.files[file]
        return self._leave(file, lambda copy: matches_merkle_root(self._disk, copy, size, root))

    def renew_draft(self, file: int) -> bool:
        """Replaces a complete draft with a copy, made with its spares, if that copy matches its root."""
        _, size, root = self._manifest.files[file]
        self._copy(file, size, copy := self.draft.with_name(f"{_RENEWED_DRAFT_PREFIX}{file}"), [copy.parent])
        if is_sound := matches_merkle_root(self._disk, copy, size, root):
            delete_working_files(self._disk, self.path_of(file))
        self.recover_interrupted_moves()
        return is_sound

    def _settle_renewed_draft(self, copy: Path, file: int) -> None:
        draft = self.path_under_root(self.draft, file)
        if self._disk.stat(draft) or not self._disk.stat(draft.parent):
            delete_working_files(self._disk, copy)
        else:
            self._disk.rename(copy, draft)
            self.sync([draft.parent, copy.parent])

    def _leave(self, file: int, is_good_enough: Callable[[Path], bool]) -> bool:
        disk, original = self._disk, self.path_under_root(self.final, file)
        self.recover_interrupted_moves()
        self.require_regular_files([file])
        if found := disk.stat(original):
            marker = self.draft.with_name(f"{_LEAVING_MARKER_PREFIX}{file}")
            for path in marker, marker.with_name(_MENDING_MARKER):
                disk.write(path, 0, b"", 0)
                disk.sync(path)
            disk.sync(marker.parent)
            copy, folders = (
                self.path_under_root(self.draft, file),
                self.create_parent_folders(self.draft, [file]),
            )
            self._copy(file, min(found.size, self._manifest.files[file].size), copy, folders)
            if not is_good_enough(copy):
                self.recover_interrupted_moves()
                return False
            aside = self.path_under_root(self._replaced_folders(file)[-1], file)
            delete_if_copy_exists(disk, original, aside=aside)
        self.at_final_path.discard(file)
        self.recover_interrupted_moves()
        return True

    def recover_interrupted_moves(self) -> None:
        """Recovers from a crash during `return_to_staging` or `renew_draft`.

        If the file is still at its final path, the move is rolled back. Otherwise the move is made durable.
        """
        disk, staging = self._disk, self.draft.parent
        for name in disk.list_folder(staging):
            renewed = re.fullmatch(f"{_RENEWED_DRAFT_PREFIX}([0-9]+)", name)
            if renewed and int(renewed[1]) < len(self._manifest.files):
                self._settle_renewed_draft(staging / name, int(renewed[1]))
            if not (marker := re.fullmatch(f"{_LEAVING_MARKER_PREFIX}([0-9]+)", name)):
                continue
            if (file := int(marker[1])) < len(self._manifest.files):
                if disk.stat(self.path_under_root(self.final, file)):
                    delete_working_files(disk, self.path_under_root(self.draft, file))
                    self.sync(filter(disk.stat, self.parent_folders(self.draft, [file])))
                else:
                    for root in self._replaced_folders(file)[-2:-1]:
                        self.sync(self.parent_folders(root, [file]))
                        self.sync(filter(disk.stat, self.parent_folders(self.final, [file])))
                        if self.path_under_root(root, file) not in self.set_aside:
                            self.set_aside.append(self.path_under_root(root, file))
            delete_working_files(disk, staging / name)
            disk.sync(staging)

    @property
    def is_mending(self) -> bool:
        """Whether a damaged file has been taken out of the folder since the download was last saved."""
        return bool(self._disk.stat(self.draft.with_name(_MENDING_MARKER)))

    def record_mended(self) -> None:
        delete_working_files(self._disk, self._spares_folder)
        if self.is_mending:
            delete_working_files(self._disk, self.draft.with_name(_MENDING_MARKER))
            self._disk.sync(self.draft.parent)

    def _copy(self, file: int, size: int, copy: Path, folders: Iterable[Path]) -> None:
        disk, original = self._disk, self.path_of(file)
        try:
            for at in range(0, size or 1, PIECE_SIZE):
                span = FileSpan(file, at, min(PIECE_SIZE, size - at))
                content = (self.read_span(span) or self.read_spare(span))[: span.size]
                disk.write(copy, at, content.ljust(span.size, b"\0"), size)
            disk.copy_permissions(original, copy)
            self.sync([copy, *folders])
        except OSError:
            # Delete the partial copy, so that it does not keep the disk full.
            with contextlib.suppress(OSError):
                delete_working_files(disk, copy)
            raise

    def redraft_from_sound_copy(self, file: int) -> dict[int, bytes]:
        """Rewrites a draft from a version that was moved aside but is sound. Returns its pieces' proofs."""
        disk, (_, size, root) = self._disk, self._manifest.files[file]
        draft = self.path_under_root(self.draft, file)
        for folder in self._replaced_folders(file)[:-1] if disk.stat(draft) else ():
            copy = self.path_under_root(folder, file)
            if not ((entry := disk.stat(copy)) and entry[:2] == (EntryKind.FILE, size)):
                continue
            try:
                if (tree := MerkleTree(hash_pieces(disk, copy, size))).root != root:
                    continue
                for at in range(0, size, PIECE_SIZE):
                    disk.write(draft, at, read_exactly(disk, copy, at, min(PIECE_SIZE, size - at)), size)
            except OSError as error:
                if error.errno not in FILE_DAMAGE_ERRORS | {errno.EACCES}:
                    raise
                continue
            disk.sync(draft)
            return {piece: tree.proof(at) for at, piece in enumerate(self._manifest.pieces_of_file(file))}
        return {}

    def _replaced_folders(self, file: int) -> list[Path]:
        """Returns the folders that hold replaced versions of this file, followed by the first unused one."""
        staging = self.draft.parent
        roots: list[Path] = []
        while not roots or self._disk.stat(self.path_under_root(roots[-1], file)):
            roots.append(
                staging.with_name(REPLACED_FILES_FOLDER)
                / f"{staging.name[:8]}-{len(roots) + 1}"
                / self.final.name
            )
        return roots

    def _move(self, files: Sequence[int]) -> None:
        # Sync the folders first. Otherwise a power cut could keep a rename but lose the folder that the file
        # moved into.
        folders = self.create_parent_folders(self.final, files)
        self.sync(folders)
        for file in files:
            try:
                self._disk.rename(
                    self.path_under_root(self.draft, file), self.path_under_root(self.final, file)
                )
            except OSError as error:
                if error.errno != errno.EXDEV:
                    raise
                self._move_by_copying(file)
            self.at_final_path.add(file)
        self.sync(folders)

    def _move_by_copying(self, file: int) -> None:
        """A pool of disks may have put the final folder on another disk than the draft."""
        disk, (_, size, root) = self._disk, self._manifest.files[file]
        draft, final = (self.path_under_root(one, file) for one in (self.draft, self.final))
        copy = final.with_name(STAGING_FOLDER) / f"{_ARRIVING_PREFIX}{self.draft.parent.name}"
        make_folders(disk, copy.parent, inside=final.parent)
        delete_working_files(disk, copy)
        self._copy(file, size, copy, [copy.parent])
        if not matches_merkle_root(disk, copy, size, root):
            delete_working_files(disk, copy)
            raise OSError(errno.EIO, f"{shown(draft)} could not be copied whole", str(draft))
        disk.rename(copy, final)
        self.sync([final.parent, copy.parent])
        remove_if_empty(disk, copy.parent)
        ModificationTimes(disk, self.draft.parent, self._manifest).record({file: disk.stat(final)})
        delete_working_files(disk, draft)
        self.sync([draft.parent, self.draft.parent])

    def _parts(self, file: int) -> tuple[str, ...]:
        return (
            tuple(map(system.to_disk_file_name, self._manifest.files[file].path))
            if self._manifest.is_folder
            else ()
        )


def _is_arriving(parts: tuple[str, ...]) -> bool:
    return parts[-2:-1] == (STAGING_FOLDER,) and parts[-1].startswith(_ARRIVING_PREFIX)


def _folders_above(paths: Iterable[tuple[str, ...]]) -> set[tuple[str, ...]]:
    parents = {parts[:-1] for parts in paths if parts}
    return {parts[:depth] for parts in parents for depth in range(len(parts) + 1)}
