"""Replaces a collection's damaged files with copies downloaded from other seeders.

No file is modified in place. Replacements are downloaded into a scratch folder, starting from the pieces that
are still intact, and are swapped in by renaming. The replaced files are kept. A file that appears to have
been edited is replaced only on request. Every function here blocks.
"""

import contextlib
import shutil
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from lanternfish import system
from lanternfish.archive.downloads import download_at
from lanternfish.manifest import ShareUri, Tree, shown
from lanternfish.store import (
    LOCAL,
    REPLACED_FOLDER,
    STAGING_FOLDER,
    DamagedPieces,
    Destination,
    EntryKind,
    LocalCollection,
    PieceSource,
    PieceStore,
    SelectionRules,
    SharedPath,
    StoreError,
    below,
    saved_at,
    staging_name,
)
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.hashes import load_cached_hashes, looks_untouched
from lanternfish.store.removal import discard, displace, make_folders
from lanternfish.store.source import matches_merkle_root
from lanternfish.store.update import SWAP_LOCK_FILE

# The most intact pieces that are held in memory at once while being copied out of damaged files.
SALVAGE_BATCH_PIECES = 64


def deliberate_changes(collection: LocalCollection, unsound: Sequence[int], cache: Path) -> list[int]:
    """Returns the damaged or missing files that the user may have edited or deleted on purpose.

    A repair must not undo such changes without being asked. Corruption leaves a file's size and modification
    time unchanged. If the hash `cache` has lost the times of the user's own files, every change is treated as
    deliberate.
    """
    manifest = collection.manifest
    known = {} if collection.downloaded else load_cached_hashes(LOCAL, cache, collection.path)
    dates = ModificationTimes(LOCAL, _record_of(collection), manifest)
    # A missing file was not deleted on purpose if it has a draft: either its download is repairing it, or a
    # repair was killed between two renames.
    drafts = _record_of(collection) / "draft", below(_scratch_of(collection), manifest.name)

    def is_accident(index: int) -> bool:
        file, path = manifest.files[index], collection.path_of(index)
        if not (entry := LOCAL.stat(path)):
            return any(LOCAL.stat(replace(collection, path=draft).path_of(index)) for draft in drafts)
        if collection.downloaded:
            return not dates.looks_edited(index, entry)
        old = known.get("/".join(file.path) if manifest.is_folder else "")
        if not old or (old.size, Tree(old.piece_hashes).root) != (file.size, file.root):
            return False
        return looks_untouched(LOCAL, path, old)

    return [index for index in unsound if not is_accident(index)]


class Repair:
    """One repair of a set of files.

    Call `prepare`, download into the result of `claim`, then call `finish`.
    """

    def __init__(
        self,
        collection: LocalCollection,
        files: Sequence[int],
        cache: Path,
        rules: SelectionRules | None = None,
    ) -> None:
        """`rules` are the exclusion rules with which the folder is shared, if it is the user's own folder."""
        self._collection = collection
        self._was_there = bool(LOCAL.stat(collection.path))
        self._last_saved = _uri_of(saved_at(collection.path))
        self.files = files
        self._rules = rules
        self._as_found = {file: LOCAL.stat(collection.path_of(file)) for file in files}
        self._cache = cache
        self._uri = collection.manifest.uri
        self._staging = collection.path.parent / STAGING_FOLDER
        self.scratch = _scratch_of(collection)

    def prepare(self) -> None:
        """Copies the intact pieces of the damaged files into the scratch folder."""
        self._refuse_if_replaced()
        with contextlib.closing(Destination(self._uri, self.scratch)) as destination:
            store = destination.open(self._collection.manifest, self.files)
            with contextlib.ExitStack() as stack:
                if source := self._source(stack):
                    _salvage(source, store)

    def claim(self) -> Destination:
        """Locks the scratch folder, and returns it as the destination for the download."""
        return Destination(self._uri, self.scratch)

    def finish(self, label: str) -> Path:
        """Swaps the downloaded files into the collection.

        Returns the folder, named by `label`, that keeps the replaced files.
        """
        with contextlib.ExitStack() as stack:
            # The download may have taken hours, so check again that the edition is unchanged. The lock stops
            # an update from running between that check and the renames.
            try:
                stack.callback(LOCAL.lock(_record_of(self._collection) / SWAP_LOCK_FILE))
            except BlockingIOError:
                raise StoreError(
                    "another command is replacing this collection's files; verify again when it has finished"
                ) from None
            except FileNotFoundError:
                pass  # The collection has no download record, so there is no lock to take.
            self._refuse_if_replaced()
            return self._swap(label)

    def _refuse_if_replaced(self) -> None:
        """Refuses to continue if the collection has been updated to another edition, moved or removed."""
        collection = self._collection
        if collection.downloaded:
            replaced = _uri_of(download_at(collection.path)) != self._uri
        else:  # A download with an accepted baseline is not marked as downloaded, but can still be updated.
            replaced = _uri_of(saved_at(collection.path)) != self._last_saved
        if replaced:
            discard(LOCAL, self.scratch)
            raise StoreError(
                "the collection was updated or removed meanwhile, so nothing was repaired; verify again"
            )
        if self._was_there and collection.manifest.is_folder and not LOCAL.stat(collection.path):
            raise StoreError(
                "the collection was moved meanwhile, so nothing was repaired; verify it at its new location"
            )

    def _swap(self, label: str) -> Path:
        manifest, kept = self._collection.manifest, self._staging / REPLACED_FOLDER / label
        mended = LocalCollection(below(self.scratch, manifest.name), manifest, self.files)
        replaced = LocalCollection(below(kept, manifest.name), manifest, self.files)
        files = [file for file in self.files if self._still_needs_repair(file)]
        for file in files:
            make_folders(LOCAL, self._collection.path_of(file).parent, inside=self._staging.parent)
        record, entries = _record_of(self._collection), {}
        for file in files:
            path, new = self._collection.path_of(file), mended.path_of(file)
            if entry := LOCAL.stat(path):
                if entry.kind is EntryKind.FILE:
                    shutil.copymode(system.native(path), system.native(new))
                displace(LOCAL, path, aside=replaced.path_of(file))
                LOCAL.sync(replaced.path_of(file).parent)
            entries[file] = LOCAL.stat(new)
            LOCAL.rename(new, path)
            LOCAL.sync(path.parent)
        if self._collection.downloaded:
            ModificationTimes(LOCAL, record, manifest).record(entries)
            LOCAL.sync(record)
        discard(LOCAL, self.scratch)
        return kept

    def _still_needs_repair(self, file: int) -> bool:
        """Whether the file is still damaged. Raises StoreError if it was edited after the repair began."""
        path, (_, size, root) = self._collection.path_of(file), self._collection.manifest.files[file]
        # A running download that finds the same damage removes the file, and later puts back an intact one.
        if LOCAL.stat(path) in (self._as_found[file], None):
            return True
        if matches_merkle_root(LOCAL, path, size, root):
            return False
        raise StoreError(f"{shown(path)} was changed meanwhile, so nothing was repaired; verify again")

    def _source(self, stack: contextlib.ExitStack) -> PieceSource | None:
        """Opens the collection with the Merkle proofs that identify its intact pieces.

        Returns None if the proofs are unavailable, in which case the damaged files are downloaded in full.
        """
        collection, source = self._collection, None
        with contextlib.suppress(StoreError, OSError):
            if saved_at(collection.path):
                destination = Destination(self._uri, collection.path.parent, repair=True)
                stack.callback(destination.close)
                return destination.open(collection.manifest, collection.files)
            source = SharedPath.open(collection.path, self._cache, rules=self._rules)
        return source if source and source.manifest.uri == self._uri else None


def _record_of(collection: LocalCollection) -> Path:
    return collection.path.parent / STAGING_FOLDER / staging_name(collection.manifest.uri)


def _scratch_of(collection: LocalCollection) -> Path:
    return collection.path.parent / STAGING_FOLDER / f"repair-{staging_name(collection.manifest.uri)}"


def _uri_of(collection: LocalCollection | None) -> ShareUri | None:
    return collection.manifest.uri if collection else None


def _salvage(source: PieceSource, store: PieceStore) -> None:
    pieces = sorted(store.wanted() - store.pieces())
    for first in range(0, len(pieces), SALVAGE_BATCH_PIECES):
        parcels = {}
        for piece in pieces[first : first + SALVAGE_BATCH_PIECES]:
            with contextlib.suppress(DamagedPieces):
                parcels[piece] = source.read(piece)
        store.commit(parcels)
