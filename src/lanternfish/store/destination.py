"""Locks a download's staging folder, and opens the piece store inside it.

    DIR/NAME                           whole, verified files only
    DIR/.lanternfish/ID/format         the version of everything in this folder
    DIR/.lanternfish/ID/lock
    DIR/.lanternfish/ID/manifest
    DIR/.lanternfish/ID/pieces.sqlite  the ledger, which lists the stored pieces
    DIR/.lanternfish/ID/draft          the unfinished download, which becomes DIR/NAME
    DIR/.lanternfish/ID/nameless/N     unselected file N, if the disk refused a name in its piece
    DIR/.lanternfish/ID/saved          which files have reached their final paths
    DIR/.lanternfish/ID/answered       the last request that was saved, in case its home cannot record that
    DIR/.lanternfish/ID/dates          their dates and inodes, which distinguish corruption from an edit
    DIR/.lanternfish/ID/leaving-N      exists while damaged file N is being moved back to staging
    DIR/.lanternfish/ID/mending        exists until the files that were moved back are saved again
    DIR/.lanternfish/ID/spares/N-AT    a fetched part of file N, which could not be read at offset AT
    DIR/.lanternfish/ID/renewed-N      a copy that is about to replace unreadable draft N
    DIR/.lanternfish/ID/updating-N     exists while this download is replacing an earlier edition
    DIR/.lanternfish/ID/succeeds-OTHER this download takes over from an unfinished one (see `unfinished`)
    DIR/.lanternfish/ID/lineage        a hash of the editions that were saved as DIR/NAME before this one
    DIR/.lanternfish/former-ID         the NAME that this edition had before another replaced it
    DIR/.lanternfish/name-HASH.*       the lock and the journal of DIR/NAME itself (see `place`)
    DIR/.lanternfish/replaced/         the old versions of files that were repaired or replaced

The staging folder is beside the saved collection because a rename is atomic only within one file system. It
is kept after saving, so that the collection can be verified and seeded without fetching its manifest again.
"""

import contextlib
import errno
from collections.abc import Callable, Collection
from pathlib import Path

from lanternfish import system
from lanternfish.manifest import Manifest, ShareUri, shown
from lanternfish.store.disk import LOCAL_DISK, Disk, EntryKind, join_manifest_path, store_record
from lanternfish.store.ledger import PieceLedger
from lanternfish.store.locations import FileLocations
from lanternfish.store.mounts import is_mount_point
from lanternfish.store.pieces import PieceStore
from lanternfish.store.pieceset import PieceSet
from lanternfish.store.place import Place, edition_saved_as, settle_places_in
from lanternfish.store.removal import delete_working_files, remove_if_empty
from lanternfish.store.retrying_reader import RetryingReader, with_retried_reads
from lanternfish.store.reuse import EarlierEditionPieceCopier
from lanternfish.store.saved import (
    DownloadRecord,
    LocalCollection,
    download_saved_at_path,
    edition_identity,
    ensure_format_stamp,
    require_supported_staging_format,
    staging_folder_name,
)
from lanternfish.store.source import (
    STAGING_FOLDER,
    StoreError,
    read_or_empty_if_damaged,
    require_disk_present,
)
from lanternfish.store.stored_pieces import StoredPieces
from lanternfish.store.unfinished import (
    KeptDraft,
    drafts_taken_over,
    forget_draft,
    is_still_useful,
    may_have_edits,
    other_drafts_named,
    retire_draft,
    take_over_drafts,
)
from lanternfish.store.unjournaled import recover_unjournaled_update, unjournaled_updates
from lanternfish.store.update import EditionUpdate, inherited_files, overtaken_error

# Errors to ignore when syncing a destination's ancestor folders, which may be unreadable, read-only or on a
# virtual file system.
_IGNORED_SYNC_ERRORS = errno.EACCES, errno.EINVAL, errno.EROFS
# Another download that closes removes `DIR/.lanternfish` if it is empty, which it is until ours is inside.
MAX_ATTEMPTS_TO_MAKE_STAGING = 10


class DestinationInUseError(StoreError):
    """Another command has locked the download."""


class DownloadDestination:
    """Holds the lock on a download's staging folder, and opens its store."""

    def __init__(
        self,
        uri: ShareUri,
        directory: Path,
        *,
        disk: Disk = LOCAL_DISK,
        repair: bool = False,
        begin: bool = True,
        fetch_missing: bool = True,
        replace: str | None = None,
        replace_is_guess: bool = False,
        replaces_edition: str | None = None,
        earlier: Callable[[str], LocalCollection | None] | None = None,
        earlier_drafts: Callable[[], list[LocalCollection]] = list,
        admit: Callable[[Manifest], None] | None = None,
    ) -> None:
        """Takes the lock on the staging folder. Raises StoreError if another download holds the lock.

        - With `repair`, a saved file is restored even if its size or date shows that somebody has edited it.
        - Without `begin`, the staging folder must exist already, and is not created.
        - Without `fetch_missing`, a selected file that is missing is assumed to have been deleted on purpose.
        - `replace` names the collection in this directory, saved or unfinished, of which this download is a
          new edition.
        - With `replace_is_guess`, a collection of another name is saved too, and replaces nothing.
        - `replaces_edition` is what `edition_saved_as` returned when that update was requested. No other
          edition is replaced. By default, the update is requested now.
        - `earlier` finds an earlier edition elsewhere, whose pieces are copied but which is never modified.
          `earlier_drafts` finds unfinished ones. Pieces are copied from no other collection.
        - `admit` is called with the manifest before anything is stored, and can refuse it by raising
          StoreError.
        """
        # Copies pieces from an earlier edition into the most recently opened store, if there is such an
        # edition.
        self.reuse: EarlierEditionPieceCopier | None = None
        self.replace = replace
        self._replace_is_guess = replace_is_guess
        self._earlier = earlier
        self._earlier_drafts = earlier_drafts
        self._admit = admit
        self.uri = uri
        self.directory_as_given = directory
        self.directory = disk.resolve(directory)
        self._disk = disk
        self._repair = repair
        self._fetch_missing = fetch_missing
        self._staging = self.directory / STAGING_FOLDER / staging_folder_name(uri)
        self._ledger = PieceLedger(disk, self._staging)
        # While the lock is released, a hash of the ledger's piece list, to detect changes by other processes.
        self._ledger_hash_at_release: int | None = None
        self._reader = RetryingReader(disk)
        # An update takes a record that it cannot read for another edition's, so it must not give up at once.
        self._update_disk = with_retried_reads(disk)
        self._place: Place | None = None
        settle_places_in(self.directory, disk)
        if replace and replaces_edition is None:
            replaces_edition = edition_saved_as(self.directory, replace, disk)
        self._replaces_edition = replaces_edition
        if not begin:
            require_disk_present(disk, self._staging)
        require_supported_staging_format(disk, self._staging)
        self._fresh = not disk.stat(self._staging)
        self.was_saved = not self._fresh and bool(disk.stat(self._staging / "saved"))
        for attempts_left in reversed(range(MAX_ATTEMPTS_TO_MAKE_STAGING)):
            try:
                self._make_staging_folder()
                break
            except FileNotFoundError:
                if not attempts_left:
                    raise
        try:
            self._unlock = disk.lock(self._staging / "lock")
        except BlockingIOError:
            where = shown(self.directory)
            raise DestinationInUseError(
                f"this collection is already being fetched to {where} by another Lanternfish command; wait"
                " for that command to finish, or stop it first"
            ) from None

    def _make_staging_folder(self) -> None:
        disk = self._disk
        for folder in [*reversed(self._staging.parents), self._staging]:
            entry = disk.stat(folder)
            if not entry:
                disk.make_folder(folder)
            elif entry.kind is not EntryKind.FOLDER:
                raise StoreError(
                    f"cannot save under {shown(folder)}, because it is not a folder; choose another"
                    " place to save to"
                )

    def stored_manifest(self) -> Manifest | None:
        """Returns the manifest kept in the staging folder, or None if it is missing or damaged."""
        encoded = self._stored()
        return Manifest.of(encoded) if ShareUri.for_manifest(encoded) == self.uri else None

    def _stored(self) -> bytes:
        require_disk_present(self._disk, self._staging)
        return read_or_empty_if_damaged(
            self._reader, self._staging / "manifest", 0, self.uri.manifest_size + 1
        )

    def open_piece_store(self, manifest: Manifest, files: Collection[int] | None = None) -> PieceStore:
        """Opens the piece store for downloading `files`, or the whole collection if `files` is None.

        Raises StoreError, without changing anything, if unrelated data already occupies the collection's
        path.
        """
        assert manifest.uri == self.uri
        disk = self._disk
        require_disk_present(disk, self._staging)
        if files is not None and not all(0 <= file < len(manifest.files) for file in files):
            raise StoreError(
                f"{manifest.name} has no such file; choose from the files that the collection lists"
            )
        if self._replace_is_guess and self.replace != manifest.name:
            self.replace = None
            if other_drafts_named(disk, self._staging, manifest.name):
                raise StoreError(
                    f"{shown(self.directory)} holds several downloads; if this is a new edition of the"
                    f" unfinished one, use --replace {system.quote_for_shell(manifest.name)}"
                )
        if self.replace not in (None, manifest.name):
            raise StoreError(
                f"this link is to {manifest.name}, and not to an edition of {shown(self.replace or '')};"
                " nothing was changed; check the link, or download it without --update or --replace"
            )
        if self._admit:
            self._admit(manifest)
        # Folders that already existed are synced too, because the process that created them may have been
        # killed before it synced them.
        for folder in self._staging.parents:
            try:
                disk.sync(folder)
            except OSError as error:
                if error.errno not in _IGNORED_SYNC_ERRORS:
                    raise
        self._place = Place(disk, join_manifest_path(self.directory, manifest.name))
        with self._place.locked():
            for _, update in unjournaled_updates(disk, self._staging.parent, [self._staging.name]):
                recover_unjournaled_update(disk, manifest, update)
            return self._open(manifest, files, self._place)

    def _open(self, manifest: Manifest, files: Collection[int] | None, place: Place) -> PieceStore:
        disk, path = self._disk, self._staging / "manifest"
        locations = FileLocations(disk, manifest, self._staging / "draft", place.path)
        if self.replace:
            permitted = "", edition_identity(self._update_disk, self._staging), self._replaces_edition
            if edition_saved_as(self.directory, self.replace, self._update_disk) not in permitted:
                raise overtaken_error(place.path)
        update = EditionUpdate.resume(self._update_disk, manifest, self._staging, wanted=bool(self.replace))
        if self.replace and not update:
            update = EditionUpdate.begin(self._update_disk, manifest, self._staging)
        if files is not None:
            files = {*files, *self._inherited_files(manifest, update)}
        if update and update.earlier_edition():
            update.require_replaceable(range(len(manifest.files)))
        store = PieceStore(
            disk, manifest, self._ledger, locations, place, files, self._repair, update, self._fetch_missing
        )
        lacks_pieces = bool(store.wanted_pieces() - store.pieces())
        if lacks_pieces and not self._repair and disk.stat(place.path) and is_mount_point(place.path):
            raise StoreError(
                f"{shown(place.path)} is the top folder of a disk, so finished files cannot be moved into it;"
                f" save to a folder on that disk instead, as in --to {shown(place.path)}"
            )
        store_record(disk, path, manifest.encoded, self._stored())
        ensure_format_stamp(disk, self._staging)
        if self.replace and lacks_pieces:
            take_over_drafts(disk, self._staging, manifest.name)
        disk.sync(self._staging)
        self.reuse = None
        if lacks_pieces:
            earlier = update.earlier_edition() if update else self._earlier and self._earlier(manifest.name)
            drafts = drafts_taken_over(disk, self._staging) + self._earlier_drafts()
            if (drafts := [one for one in drafts if not may_have_edits(disk, one)]) or earlier:
                self.reuse = EarlierEditionPieceCopier(disk, store, earlier, drafts)
        return store

    def open_for_reading(self, manifest: Manifest) -> StoredPieces:
        """Returns what is stored, and releases the lock, so that a reader holds up no other command."""
        final = join_manifest_path(self.directory, manifest.name)
        locations = FileLocations(self._disk, manifest, self._staging / "draft", final)
        stored = StoredPieces(self._disk, manifest, self._ledger, locations)
        self.release_lock_and_files()
        return stored

    def _inherited_files(self, manifest: Manifest, update: EditionUpdate | None) -> list[int]:
        # An earlier release may have been killed after it had moved the earlier edition aside.
        paths = [join_manifest_path(self.directory, manifest.name), *([update.aside] if update else [])]
        editions = (download_saved_at_path(path, self._disk) for path in filter(self._disk.stat, paths))
        return inherited_files(manifest, next(filter(None, editions), None))

    def stored_and_total_bytes(self, manifest: Manifest, files: Collection[int] | None) -> tuple[int, int]:
        """Returns the progress that a download of `files` would report, without opening its store."""
        disk, final = self._disk, join_manifest_path(self.directory, manifest.name)
        if files is None:
            files = range(len(manifest.files))
        else:
            marks = DownloadRecord(disk, self._staging, None).saved_file_flags(manifest)
            saved = (file for file, mark in enumerate(marks) if mark)
            files = {*files, *saved, *self._inherited_files(manifest, None)} & {*range(len(manifest.files))}
        wanted = PieceSet(piece for file in files for piece in manifest.pieces_of_file(file))
        is_there = disk.stat(self._staging / "draft") or disk.stat(final)
        held = wanted.filter_members(self._ledger.load_piece_numbers() if is_there else ())
        return sum(map(manifest.piece_bytes, held)), sum(map(manifest.piece_bytes, wanted))

    def release_lock_and_files(self) -> None:
        """Releases the lock and all open files, so that one process can seed any number of collections.

        The store may still be read, because every read is verified. Call `reacquire_lock` before any other
        operation.
        """
        if self._ledger_hash_at_release is None:
            pieces = hash(tuple(self._ledger.load_piece_numbers()))
            self._ledger.close_until_next_use()
            self._ledger_hash_at_release = pieces
            self._unlock()

    def reacquire_lock(self) -> None:
        """Takes the staging folder's lock again after `release_lock_and_files`.

        Raises OSError if another command holds the lock, and StoreError if the ledger changed in the
        meantime.
        """
        if self._ledger_hash_at_release is None:
            return
        require_disk_present(self._disk, self._staging)
        with contextlib.ExitStack() as undo:
            try:
                unlock = self._disk.lock(self._staging / "lock")
            except BlockingIOError:
                raise OSError(errno.EBUSY, "another command is using this collection") from None
            undo.callback(unlock)
            require_supported_staging_format(self._disk, self._staging)
            undo.callback(self._ledger.close_until_next_use)
            if hash(tuple(self._ledger.load_piece_numbers())) != self._ledger_hash_at_release:
                where = shown(self.directory)
                raise StoreError(
                    f"the record of this collection in {where} has changed, because another command used"
                    " it; run `lanternfish get` for it again"
                )
            undo.pop_all()
        self._unlock, self._ledger_hash_at_release = unlock, None

    def close(self) -> None:
        """Releases the staging folder, and deletes it if the download never stored anything.

        Call this only when no job is using the store.
        """
        self._ledger.close()
        with contextlib.suppress(OSError):
            if (
                self._fresh
                and self._ledger_hash_at_release is None
                and not self._disk.stat(self._staging / "manifest")
            ):
                self._clear()
        self._unlock()

    def discard_partial_data(self) -> None:
        """Cancels the download and deletes its unfinished files. Saved files and their record are kept."""
        self.reacquire_lock()
        try:
            if manifest := self.stored_manifest():
                self._place = Place(self._disk, join_manifest_path(self.directory, manifest.name))
                self._place.settle()
            place = self._place
            if manifest and place and all(map(self._disk.stat, [self._staging / "saved", place.path])):
                self._discard_all_but_saved_files(manifest, place.path)
            else:
                self._ledger.close()
                self._clear()
        finally:
            self._ledger.close()
            self._unlock()

    def _discard_all_but_saved_files(self, manifest: Manifest, final: Path) -> None:
        """A saved small file is verified and served as part of a piece, so the rest of that piece stays."""
        disk, locations = self._disk, FileLocations(self._disk, manifest, self._staging / "draft", final)
        marks = DownloadRecord(disk, self._staging, None).saved_file_flags(manifest)
        kept = {
            piece
            for file, mark in enumerate(marks)
            if mark and disk.stat(locations.path_under_root(final, file))
            for piece in manifest.pieces_of_file(file)
        }
        locations.delete_drafts_except({span.file for piece in kept for span in manifest.file_spans(piece)})
        self._ledger.remove({*self._ledger.load_piece_numbers()} - kept)  # Last, since it needs room.

    def discard_drafts_taken_over(self, store: PieceStore) -> list[KeptDraft]:
        """Retires the unfinished editions that this saved one has taken over, and has no more use for.

        Returns what the user must be told of. After an error, the next save tries that draft again.
        """
        disk, kept = self._disk, []
        saved = LocalCollection(store.path, store.manifest, store.selected_files)
        try:
            drafts = drafts_taken_over(disk, self._staging)
        except OSError as error:  # The disk has gone since the save, which must not fail for that.
            return [KeptDraft(self._staging.parent, error)] if self.replace else []
        for draft in drafts:
            try:
                if is_still_useful(disk, draft, store.manifest, store.pieces()):
                    continue
                with contextlib.suppress(DestinationInUseError):  # The draft is left to that command.
                    other = DownloadDestination(draft.manifest.uri, self.directory, disk=disk, begin=False)
                    with contextlib.closing(other):
                        if folder := retire_draft(disk, draft, saved):
                            kept.append(KeptDraft(folder))
                        other.discard_partial_data()
                forget_draft(disk, self._staging, draft)
            except (OSError, StoreError) as error:
                kept.append(KeptDraft(self._whereabouts_of(draft), error))
        return kept

    def _whereabouts_of(self, draft: LocalCollection) -> Path:
        with contextlib.suppress(OSError):
            if self._disk.stat(draft.path):
                return draft.path
        return self._staging.parent

    def _clear(self) -> None:
        self._fresh = False
        for name in self._disk.list_folder(self._staging) if self._disk.stat(self._staging) else []:
            delete_working_files(self._disk, self._staging / name)
        # Some file systems keep a deleted file's name for as long as the file is open, so close the lock file
        # first.
        self._unlock()
        with contextlib.suppress(OSError, StoreError):  # Other downloads may still be using these folders.
            remove_if_empty(self._disk, self._staging)
            if self._place:
                self._place.delete_lock_file()
            remove_if_empty(self._disk, self._staging.parent)


class NoDestination(DownloadDestination):
    """The destination of a download that selects no files. It has no folder, so it needs no lock."""

    def __init__(self) -> None:
        self.replace, self.was_saved, self.directory_as_given = None, False, Path()

    def stored_manifest(self) -> None:
        return None

    def close(self) -> None:
        pass
