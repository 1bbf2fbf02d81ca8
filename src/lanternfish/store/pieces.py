"""Stores the verified pieces of one download on disk.

Crash safety depends on the order of writes: a piece's bytes and its files' directory entries are synced, then
the ledger records the piece, and only then is the piece reported as stored. The ledger therefore never lists
a piece that was not written, and a restart can trust it immediately. The ledger cannot know whether the disk
has changed since, so no file gets its final name until this process has audited its pieces: read them back
and verified them again against the manifest's hashes.

A read error is no verdict. A piece leaves the ledger only when it has been read and found wrong, or its file
has gone. One that cannot be read is wanted again, and is also read again, until either succeeds.

Files move into and out of `DIR/NAME` only under the lock of that name, and what was checked before the lock
was taken is checked again.
"""

import errno
import functools
import itertools
import threading
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path

from lanternfish import system
from lanternfish.manifest import (
    PIECE_SIZE,
    FileSpan,
    Manifest,
    MerkleTree,
    build_verified_parcel,
    shown,
    verify_span,
)
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.disk import Disk, EntryKind, FileStat
from lanternfish.store.ledger import PieceLedger
from lanternfish.store.locations import FileLocations
from lanternfish.store.pieceset import PieceSet
from lanternfish.store.place import Place
from lanternfish.store.removal import delete_working_files
from lanternfish.store.retrying_reader import UNREADABLE_ERRORS, RetryingReader
from lanternfish.store.saved import (
    DownloadRecord,
    PartialCopySize,
    download_saved_at_path,
    partial_copy_size,
)
from lanternfish.store.selection import is_hidden_file
from lanternfish.store.source import (
    FILE_DAMAGE_ERRORS,
    REFUSED_NAME_ERRORS,
    DamagedPiecesError,
    StoreError,
    hash_pieces,
    matches_merkle_root,
    read_piece_with_proof,
    require_disk_present,
)
from lanternfish.store.update import EditionUpdate

REREAD_BATCH_PIECES = 24  # The most unreadable pieces that one job reads again.


class PieceStore:
    """Writes, reads and audits the pieces of one download. `Destination.open_piece_store` creates it.

    `read_piece` may be called from any thread. The other methods must be called one at a time.
    """

    def __init__(
        self,
        disk: Disk,
        manifest: Manifest,
        ledger: PieceLedger,
        locations: FileLocations,
        place: Place,
        files: Collection[int] | None,
        repair: bool,
        update: EditionUpdate | None = None,
        fetch_missing: bool = True,
    ) -> None:
        self.manifest = manifest
        self.path = locations.final
        # The paths to which damaged or edited files were moved before being fetched again.
        self.set_aside = locations.set_aside
        # After an update, the folder that keeps the earlier edition's remaining files.
        self.replaced: Path | None = None
        self.part: PartialCopySize | None = None  # How much of the collection is saved, unless all is.
        # If false, a selected file that has been deleted is treated as a user's edit, and is not fetched
        # again.
        self.fetch_missing = fetch_missing
        # The stored pieces that cannot be read, each with the file at fault, in the order in which they are
        # to be read again. The ledger still lists them, but `pieces` does not.
        self.unreadable: dict[int, Path] = {}
        self._update = update
        self._disk = disk
        self._ledger = ledger
        self._locations = locations
        self._place = place
        self._staging = locations.draft.parent
        self._files = range(len(manifest.files)) if files is None else sorted(set(files))
        self._repair = repair
        # Held while files move between the staging folder and their final paths.
        self._move_lock = threading.RLock()
        # Large unfinished files whose directory entries are known to be synced.
        self._synced_drafts: set[int] = set()
        self._held = PieceSet(
            piece for piece in ledger.load_piece_numbers() if 0 <= piece < manifest.piece_count
        )
        # Peers ask for many pieces at once, so their failed reads must not use up an audit's spaced attempts.
        self._serving_reader = RetryingReader(disk, self._staging / "manifest")
        locations.recover_interrupted_moves()
        locations.sync_spares()
        self._forget_pieces_that_have_left()
        self._unaudited = self._held.copy()
        # The size and modification time of each large file after our last write, to detect writes by other
        # programs.
        self._last_stat: dict[int, FileStat | None] = {}
        # The small files as they were when they joined an audit that a read error has cut short.
        self._small_files_in_audit: dict[int, FileStat | None] = {}
        present = self._scan_existing_files()
        # Files saved earlier stay selected, so that they are fetched again if they turn out to be corrupted.
        if files is not None:
            self._files = sorted(locations.at_final_path.union(files))
        locations.load_nameless_files({*self._files})
        expected = sorted(locations.at_final_path) if fetch_missing else self._files
        self._refuse_if_edited(
            ModificationTimes(disk, self._staging, manifest).touched_since_record(expected)
        )
        if locations.is_mending:
            self._take_back_sound_copies()
        self._remember_stats(file for file in present if manifest.files[file].size > PIECE_SIZE)

    def _forget_pieces_that_have_left(self) -> None:
        """Saved files that went with their whole folder, or gave way to another edition, are not damaged."""
        disk, locations, gone = self._disk, self._locations, self._held.copy()
        if not gone:
            return
        if self._awaits_earlier_edition():
            locations.load_nameless_files(())
            there = {*locations.scan_existing_files(locations.draft)[0], *locations.nameless}
            absent = (file for file in range(len(self.manifest.files)) if file not in there)
            gone = PieceSet(gone.filter_members(self.manifest.pieces_of_files(absent)))
        elif disk.stat(locations.draft) or not self.fetch_missing or disk.stat(locations.final):
            return
        if gone:
            require_disk_present(disk, self._staging)
            self._ledger.remove(gone)
            self._held.difference_update(gone)

    def _take_back_sound_copies(self) -> None:
        """Restores the drafts of files that an earlier release set aside only because of read errors."""
        disk, manifest, locations = self._disk, self.manifest, self._locations
        proofs: dict[int, bytes] = {}
        for file in self._files:
            proofs |= locations.redraft_from_sound_copy(file)
        # A piece of small files, which has no proof, may also need a file that has not come back.
        sound = {
            piece: proof
            for piece, proof in proofs.items()
            if proof or read_piece_with_proof(disk, manifest, piece, proof, locations.path_of)
        }
        self._ledger.add(sound)
        self._held.update(sound)
        self._unaudited.update(sound)

    def pieces(self) -> PieceSet:
        return self._held.copy()

    @property
    def selected_files(self) -> Sequence[int]:
        """The indexes of the files that the download will save: those requested, and those saved earlier."""
        return self._files

    def wanted_pieces(self) -> PieceSet:
        """Returns all pieces of the selected files, including pieces that are already stored."""
        return PieceSet(self.manifest.pieces_of_files(self._files))

    def read_piece(self, piece: int) -> bytes:
        """Returns a verified piece with its Merkle proof. Raises DamagedPieces if verification fails."""
        parcel = self._read(piece, self._serving_reader)
        if not isinstance(parcel, bytes):
            # Another thread may have renamed the file during the read, so read again while holding the lock.
            with self._move_lock:
                parcel = self._read(piece, self._serving_reader)
        if not isinstance(parcel, bytes):
            require_disk_present(self._disk, self._staging)
            raise DamagedPiecesError([piece], is_read_error=parcel is not None)
        return parcel

    def _read(self, piece: int, reader: RetryingReader | None = None) -> bytes | Path | None:
        """Returns a piece's parcel, or the path of a file that cannot be read, or None if it is wrong."""
        manifest, locations = self.manifest, self._locations
        proof = self._ledger.merkle_proof(piece) if manifest.proof_size(piece) else b""
        contents = []
        for span in manifest.file_spans(piece):
            if (content := locations.read_span(span, reader)) is None:
                content = locations.read_spare(span)
                if not verify_span(manifest, span, content, proof):
                    return locations.path_of(span.file)
            contents.append(content)
        return build_verified_parcel(manifest, piece, proof, contents)

    def write_pieces(self, parcels: Mapping[int, bytes]) -> None:
        """Stores pieces that have passed `verify_piece`, with their proofs. They are durable on return."""
        try:
            self._write_pieces(parcels)
        except OSError as error:
            if error.errno not in REFUSED_NAME_ERRORS:
                raise
            # The refused name may be that of a file that was not selected, and so needs none.
            pieces = (piece for piece in parcels if piece not in self._held)
            files = {span.file for piece in pieces for span in self.manifest.file_spans(piece)}
            unselected = files.difference(self._files, self._locations.nameless)
            if not (small := {file for file in unselected if self.manifest.files[file].size <= PIECE_SIZE}):
                raise
            self._locations.nameless |= small
            self._write_pieces(parcels)

    def _write_pieces(self, parcels: Mapping[int, bytes]) -> None:
        require_disk_present(self._disk, self._staging)
        locations, files = self._locations, self.manifest.files
        pieces = sorted(piece for piece in parcels if piece not in self._held)
        spans = [part for piece in pieces for part in self.manifest.unpack_parcel(piece, parcels[piece])]
        drafts = {
            s.file: locations.path_of(s.file) for s, _ in spans if s.file not in locations.at_final_path
        }
        large = [file for file in drafts if files[file].size > PIECE_SIZE]
        # Check for deleted or truncated files before writing. The write would hide the loss, by restoring the
        # file's size and leaving holes.
        self._mark_changed_for_audit(large)
        folders = locations.create_draft_folders([file for file in drafts if file not in self._synced_drafts])
        for span, content in spans:
            if span.file in drafts:
                self._disk.write(drafts[span.file], span.offset, content, files[span.file].size)
        locations.sync([*drafts.values(), *folders])
        replacing = [piece for piece in pieces if piece in self.unreadable]
        for piece in replacing:
            for span, content in self.manifest.unpack_parcel(piece, parcels[piece]):
                locations.write_spare(span, content)  # Even a rewritten draft may stay unreadable.
        self._synced_drafts.update(large)
        self._remember_stats(large)
        self._ledger.add({piece: parcels[piece][: self.manifest.proof_size(piece)] for piece in pieces})
        self._held.update(pieces)
        for piece in replacing:
            del self.unreadable[piece]
        self._mark_large_for_audit(pieces)

    def reread_unreadable(self) -> list[int]:
        """Returns a batch of the unreadable pieces that can now be read, and marks them for the audit."""
        readable = []
        for piece in [*itertools.islice(self.unreadable, REREAD_BATCH_PIECES)]:
            if isinstance(self._read(piece), Path):
                # A bad sector goes to the back, so that it does not hold up the other pieces.
                self.unreadable[piece] = self.unreadable.pop(piece)
                break
            readable.append(piece)
        for piece in readable:
            del self.unreadable[piece]
        self._held.update(readable)
        self._unaudited.update(readable)
        if readable and not self.unreadable:
            self.mark_all_for_audit()  # The wait may have lasted for days.
        return readable

    @property
    def audit_backlog(self) -> int:
        """It includes the small files, which join the audit at its last step."""
        return len(self._unaudited) + (0 if self._small_files_in_audit else self._small_piece_count)

    @functools.cached_property
    def _small_piece_count(self) -> int:
        return sum(not self.manifest.proof_size(piece) for piece in self.wanted_pieces())

    def pieces_awaiting_audit(self, most: int | None = None) -> list[int]:
        """Returns up to `most` stored pieces that still have to be read back and verified."""
        return list(itertools.islice(self._unaudited, most))

    def mark_all_for_audit(self) -> None:
        """Marks every stored piece to be read back and verified again."""
        self._small_files_in_audit = {}
        self._mark_large_for_audit(self._held)

    def _mark_large_for_audit(self, pieces: Iterable[int]) -> None:
        """Marks pieces of large files to be read back and verified again.

        Small files are verified in `verify_and_move_into_place` instead, because there can be too many of
        them to watch for writes by other programs until then.
        """
        self._unaudited.update(filter(self.manifest.proof_size, pieces))

    def reverify_pieces(self, pieces: Iterable[int]) -> list[int]:
        """Reads pieces back from disk and verifies them.

        Drops those that are wrong or unreadable, and returns their numbers.
        """
        suspects = []
        for piece in self._held.filter_members(pieces):
            if not isinstance(self._read(piece), bytes):
                suspects.append(piece)
            else:  # At once, so that an error in a later read does not undo the progress.
                self._unaudited.difference_update([piece])
        damaged = self.drop_damaged_pieces(*suspects)
        self._unaudited.difference_update(suspects)
        return damaged

    def drop_damaged_pieces(self, *suspects: int) -> list[int]:
        """Reads suspect pieces again, drops those that still fail, and returns their numbers.

        Saved files that are wrong move back to the staging folder. Those that are only unreadable stay.
        """
        if not suspects:
            return []
        # The disk may have been disconnected during the first read and reconnected since.
        require_disk_present(self._disk, self._staging)
        with self._place.locked():
            readings = ((piece, self._read(piece)) for piece in self._held.filter_members(suspects))
            found = {piece: reading for piece, reading in readings if not isinstance(reading, bytes)}
            wrong = [piece for piece, reading in found.items() if reading is None]
            large = {self.manifest.file_spans(one)[0].file for one in wrong if self.manifest.proof_size(one)}
            intact = PieceSet(piece for file in sorted(large) for piece in self._rebuild_proofs(file))
            if wrong := [piece for piece in wrong if piece not in intact]:
                self._drop(wrong)
        unreadable = {piece: path for piece, path in found.items() if isinstance(path, Path)}
        self.unreadable |= unreadable
        self._held.difference_update(unreadable)
        self._unaudited.difference_update(unreadable)
        return sorted([*wrong, *unreadable])

    def _rebuild_proofs(self, file: int) -> Iterable[int]:
        """Returns a large file's pieces, with new proofs in the ledger, if the file matches its root.

        A piece also fails verification if its stored proof is what has been damaged.
        """
        pieces, (_, size, root) = self.manifest.pieces_of_file(file), self.manifest.files[file]
        path = self._locations.path_of(file)
        entry = self._disk.stat(path)
        if not (entry and entry[:2] == (EntryKind.FILE, size) and all(one in self._held for one in pieces)):
            return ()
        try:
            tree = MerkleTree(hash_pieces(self._locations.reader, path, size))
        except OSError as error:
            if error.errno not in FILE_DAMAGE_ERRORS:
                raise
            return ()
        if tree.root != root:
            return ()
        self._ledger.add({piece: tree.proof(at) for at, piece in enumerate(pieces)})
        return pieces

    def _drop(self, pieces: list[int]) -> None:
        require_disk_present(self._disk, self._staging)
        self._refuse_if_superseded()
        files = {span.file for piece in pieces for span in self.manifest.file_spans(piece)}
        with self._move_lock:
            self._locations.require_no_aliased_draft(
                f for f, one in enumerate(self.manifest.files) if one.size
            )
            leaving = [f for f in sorted(files & self._locations.at_final_path) if not self._may_stay(f)]
            self._locations.require_regular_files(leaving)
            self._refuse_if_edited(leaving, unless_linked=True)
            # Each file's draft will be a new copy that has not been verified, so forget its recorded size and
            # date.
            self._last_stat.update(
                dict.fromkeys(f for f in leaving if self.manifest.files[f].size > PIECE_SIZE)
            )
            # Move the files before changing the ledger. After a crash, a saved file whose pieces are missing
            # from the ledger would be mistaken for unrelated data.
            self._locations.return_to_staging(leaving)
        self._locations.sync(
            filter(self._disk.stat, self._locations.parent_folders(self._locations.draft, files))
        )
        self._ledger.remove(pieces)
        self._held.difference_update(pieces)
        self._unaudited.difference_update(pieces)

    def _awaits_earlier_edition(self) -> bool:
        """Whether an earlier edition still occupies the final path, as it does until this one is complete."""
        return bool(self._update and self._update.earlier_edition())

    def _refuse_if_superseded(self) -> None:
        """Refuses to repair files that differ only because another edition was saved at the same path."""
        latest = download_saved_at_path(self.path, self._disk) if self._disk.stat(self.path) else None
        if latest and latest.manifest.uri != self.manifest.uri and not self._update:
            raise self._locations.path_occupied_error(self.path)

    def _refuse_if_edited(self, files: Iterable[int], *, unless_linked: bool = False) -> None:
        """Raises StoreError if the user has edited a saved file, because a repair would undo the edit.

        With `unless_linked`, a file with a second hard link may be repaired. That is for a running seeder,
        whose readers would be left without the file, while the edited version survives under its other name.
        """
        disk, dates = self._disk, ModificationTimes(self._disk, self._staging, self.manifest)
        for file in () if self._repair else files:
            path, (_, size, root) = self._locations.path_of(file), self.manifest.files[file]
            if not ((entry := disk.stat(path)) or self.fetch_missing):
                raise StoreError(
                    f"{shown(self._locations.path_under_root(self.path, file))} has gone since it was saved:"
                    " it was deleted, moved or renamed. To fetch it again, run the same `lanternfish get`"
                )
            if not (entry and file in self._locations.at_final_path and dates.may_be_edited(file, entry)):
                continue
            if not (
                (unless_linked and disk.has_other_hard_links(path))
                or matches_merkle_root(disk, path, size, root)
            ):
                self._refuse_if_superseded()
                raise self._edited_error(path)

    def _edited_error(self, path: Path) -> StoreError:
        return StoreError(
            f"{shown(path)} has changed since it was saved, and was left as it is. To fetch the original"
            " again, move your version away, or run"
            f" `lanternfish verify {system.quote_for_shell(str(self.path))}"
            f" --only {system.quote_for_shell('*')}` and confirm its plan"
        )

    def _may_stay(self, file: int) -> bool:
        """Whether a file of a wrong piece is not to blame, since small files share their pieces."""
        span = FileSpan(file, 0, self.manifest.files[file].size)
        if span.size > PIECE_SIZE:
            return False
        content = self._locations.read_span(span)
        return content is None or verify_span(self.manifest, span, content, b"")

    def _remember_stats(self, files: Iterable[int]) -> None:
        self._last_stat.update({file: self._disk.stat(self._locations.path_of(file)) for file in files})

    def _mark_changed_for_audit(self, files: Iterable[int]) -> None:
        for file in files:
            entry = self._disk.stat(self._locations.path_of(file))
            if entry is None or entry != self._last_stat.get(file):
                self._synced_drafts.discard(file)
                self._mark_for_audit(file)

    def _mark_for_audit(self, *files: int) -> None:
        self._unaudited.update(self._held.filter_members(self.manifest.pieces_of_files(files)))

    def verify_and_move_into_place(self) -> Path:
        """Verifies the selected files and moves them from the staging folder to their final paths.

        Raises DamagedPieces if some pieces must be fetched again.
        """
        require_disk_present(self._disk, self._staging)
        locations, files = self._locations, self.manifest.files
        with self._place.locked(), self._move_lock:
            locations.recover_interrupted_moves()
            # Read the modification times before the audit. Otherwise an edit made just after the audit would
            # be recorded as the time of a verified file.
            present = self._scan_existing_files()
            entries = {f: present.get(f) or self._disk.stat(locations.path_of(f)) for f in self._files}
            small = {file: entry for file, entry in entries.items() if files[file].size <= PIECE_SIZE}
            audited = self._small_files_in_audit
            self._mark_for_audit(*(f for f, one in small.items() if not (one and one == audited.get(f))))
            for file in entries.keys() - small.keys() - locations.at_final_path:
                if not ((entry := entries[file]) and entry.size == files[file].size):
                    self._mark_for_audit(file)
            self._small_files_in_audit = small
            self._mark_changed_for_audit(self._last_stat)
            wanted = self.wanted_pieces()
            # Small files come last, because nothing watches them for writes by other programs.
            pending = wanted.filter_members(self._unaudited)
            self.reverify_pieces(sorted(pending, key=lambda piece: not self.manifest.proof_size(piece)))
            self._small_files_in_audit = {}
            if missing := wanted - self._held:
                raise DamagedPiecesError(missing)
            for file in filter(entries.__contains__, locations.files_with_spares()):
                entries[file] = self._replace_if_unreadable(file) or entries.get(file)
            # Empty files belong to no piece, so they have not been created yet.
            if empty := [f for f in self._files if not files[f].size and f not in locations.at_final_path]:
                locations.create_empty_drafts(empty, self._files)
            locations.require_no_aliased_draft(self._files)
            ModificationTimes(self._disk, self._staging, self.manifest).record(entries)
            self._disk.sync(self._staging)
            self._move_into_place()
            locations.record_mended()
        self.part = partial_copy_size(self.manifest, locations.at_final_path)
        return self.path

    def _replace_if_unreadable(self, file: int) -> FileStat | None:
        """Swaps a file that still cannot be read for a verified copy, and returns the copy's entry."""
        locations, (_, size, root) = self._locations, self.manifest.files[file]
        if matches_merkle_root(self._disk, path := locations.path_of(file), size, root):
            return None
        if is_saved := file in locations.at_final_path:
            self._refuse_if_superseded()
            self._refuse_if_edited([file])
        self._mark_for_audit(file)  # If the copy is wrong, the next attempt finds out why.
        if not (locations.replace_with_verified_copy if is_saved else locations.renew_draft)(file):
            raise OSError(errno.EIO, f"{shown(path)} could not be copied whole", str(path))
        entry = self._last_stat[file] = self._disk.stat(locations.path_of(file))
        if is_saved:
            ModificationTimes(self._disk, self._staging, self.manifest).record({file: entry})
            self._place.save_files(self.manifest, locations, [file])
        self._unaudited.difference_update(self.manifest.pieces_of_file(file))
        return entry

    def _move_into_place(self) -> None:
        update = self._update
        if update and (earlier := update.earlier_edition()):
            update.require_replaceable(self._files)
            self.replaced = update.finish_update_of_earlier_edition() or self.replaced
            self._place.replace_edition(earlier, self.manifest, update, self._files)
            self._locations.at_final_path = set(self._files)
        else:
            self._place.save_files(self.manifest, self._locations, self._files)
        if update and (kept := update.finish(self._locations.at_final_path)):
            # If two updates have kept files, name the folder that holds both.
            self.replaced = kept.parent.parent if self.replaced else kept
        self._update = None

    def _scan_existing_files(self) -> dict[int, FileStat]:
        """Scans the final path and the staging folder, and returns the entry of each file in either.

        Raises StoreError if the final path holds data that this download did not save and that does not match
        the manifest.
        """
        locations, files = self._locations, self.manifest.files
        found, unrelated = (
            ({}, []) if self._awaits_earlier_edition() else locations.scan_existing_files(locations.final)
        )
        drafts, _ = locations.scan_existing_files(locations.draft)
        # A file whose pieces are all in the ledger, and which is no longer in the staging folder, was saved
        # by this download.
        ours = {
            file
            for file in found
            if files[file].size
            and file not in drafts
            and all(one in self._held or one in self.unreadable for one in self.manifest.pieces_of_file(file))
        }
        # Extra files are tolerated in a folder that this download saved, since users and file managers add
        # files. The record says whose the folder is, unless none of its files is left and somebody has put
        # other things under its name.
        if unrelated:
            marks = DownloadRecord(self._disk, self._staging, None).saved_file_flags(self.manifest)
            saved = {file for file, mark in enumerate(marks) if mark}
            # An empty file may be anybody's. A draft shows only that the file is being fetched again, unless
            # it was taken out of the folder to be repaired.
            telling = {file for file in saved if files[file].size} or saved
            is_recorded = saved and (
                not telling.isdisjoint(found)
                or (locations.is_mending and not saved.isdisjoint(drafts))
                or all(map(is_hidden_file, unrelated))
            )
            if not (ours or is_recorded):
                raise locations.path_occupied_error(locations.final.joinpath(*unrelated[0]))
            self._refuse_if_superseded()
        for file, entry in found.items():
            if entry.size != files[file].size:
                if file not in ours:
                    raise locations.path_occupied_error(locations.path_under_root(locations.final, file))
                if not self._repair:
                    self._refuse_if_superseded()
                    raise self._edited_error(locations.path_under_root(locations.final, file))
                self._mark_for_audit(file)
        self._adopt(
            [file for file in found if file not in ours and file not in locations.at_final_path], found
        )
        for file in found:
            if file in drafts:
                delete_working_files(self._disk, locations.path_under_root(locations.draft, file))
        locations.at_final_path = set(found)
        return drafts | found

    def _adopt(self, files: list[int], found: Collection[int]) -> None:
        """Verifies files that were already at the final path, and records their pieces as stored."""
        manifest, locations = self.manifest, self._locations
        proofs, entries = {}, {}
        for file in files:
            path = locations.path_under_root(locations.final, file)
            entry = self._disk.stat(path)
            try:
                tree = MerkleTree(hash_pieces(self._disk, path, manifest.files[file].size))
            except OSError as error:
                marks = DownloadRecord(self._disk, self._staging, None).saved_file_flags(manifest)
                needs_proofs = manifest.files[file].size > PIECE_SIZE
                if error.errno not in UNREADABLE_ERRORS or needs_proofs or not any(marks[file : file + 1]):
                    raise
                # This download saved the file, so it stays, and is left to the audit.
                proofs.update(dict.fromkeys(manifest.pieces_of_file(file), b""))
                continue
            entries[file] = entry
            if tree.root != manifest.files[file].root:
                raise locations.path_occupied_error(path)
            proofs.update({piece: tree.proof(at) for at, piece in enumerate(manifest.pieces_of_file(file))})
        whole = {
            piece: proof
            for piece, proof in proofs.items()
            if all(span.file in found for span in manifest.file_spans(piece))
        }
        if files:
            locations.sync(locations.path_under_root(locations.final, file) for file in files)
            locations.sync(locations.parent_folders(locations.final, files))
            # Without their dates, an edit of these files would be taken for corruption, and undone.
            ModificationTimes(self._disk, self._staging, manifest).record(entries)
            self._disk.sync(self._staging)
            self._ledger.add(whole)
            self._unaudited.update(self._held.filter_members(proofs))
            self._held.update(whole)
