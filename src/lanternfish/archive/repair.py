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
    REPLACED,
    STAGING,
    Damaged,
    Destination,
    Holding,
    Kind,
    PieceStore,
    Rules,
    SharedPath,
    Source,
    StoreError,
    below,
    saved_at,
    staging_name,
)
from lanternfish.store.dates import Dates
from lanternfish.store.hashes import looks_untouched, recall
from lanternfish.store.removal import discard, displace, make_folders
from lanternfish.store.source import has_root
from lanternfish.store.update import SWAP_LOCK

# The most intact pieces that are held in memory at once while being copied out of damaged files.
SALVAGE_BATCH = 64


def deliberate_changes(holding: Holding, unsound: Sequence[int], cache: Path) -> list[int]:
    """Returns the damaged or missing files that the user may have edited or deleted on purpose.

    A repair must not undo such changes without being asked. Corruption leaves a file's size and modification
    time unchanged. If the hash `cache` has lost the times of the user's own files, every change is treated as
    deliberate.
    """
    manifest = holding.manifest
    known = {} if holding.downloaded else recall(LOCAL, cache, holding.path)
    dates = Dates(LOCAL, _record_of(holding), manifest)
    # A missing file was not deleted on purpose if it has a draft: either its download is repairing it, or a
    # repair was killed between two renames.
    drafts = _record_of(holding) / "draft", below(_scratch_of(holding), manifest.name)

    def is_accident(index: int) -> bool:
        file, path = manifest.files[index], holding.path_of(index)
        if not (entry := LOCAL.stat(path)):
            return any(LOCAL.stat(replace(holding, path=draft).path_of(index)) for draft in drafts)
        if holding.downloaded:
            return not dates.looks_edited(index, entry)
        old = known.get("/".join(file.path) if manifest.is_folder else "")
        if not old or (old.size, Tree(old.tops).root) != (file.size, file.root):
            return False
        return looks_untouched(LOCAL, path, old)

    return [index for index in unsound if not is_accident(index)]


class Repair:
    """One repair of a set of files.

    Call `prepare`, download into the result of `claim`, then call `finish`.
    """

    def __init__(
        self, holding: Holding, files: Sequence[int], cache: Path, rules: Rules | None = None
    ) -> None:
        """`rules` are the exclusion rules with which the folder is shared, if it is the user's own folder."""
        self._holding = holding
        self._was_there = bool(LOCAL.stat(holding.path))
        self._last_saved = _uri_of(saved_at(holding.path))
        self.files = files
        self._rules = rules
        self._as_found = {file: LOCAL.stat(holding.path_of(file)) for file in files}
        self._cache = cache
        self._uri = holding.manifest.uri
        self._staging = holding.path.parent / STAGING
        self.scratch = _scratch_of(holding)

    def prepare(self) -> None:
        """Copies the intact pieces of the damaged files into the scratch folder."""
        self._refuse_if_replaced()
        with contextlib.closing(Destination(self._uri, self.scratch)) as destination:
            store = destination.open(self._holding.manifest, self.files)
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
                stack.callback(LOCAL.lock(_record_of(self._holding) / SWAP_LOCK))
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
        holding = self._holding
        if holding.downloaded:
            replaced = _uri_of(download_at(holding.path)) != self._uri
        else:  # A download with an accepted baseline is not marked as downloaded, but can still be updated.
            replaced = _uri_of(saved_at(holding.path)) != self._last_saved
        if replaced:
            discard(LOCAL, self.scratch)
            raise StoreError(
                "the collection was updated or removed meanwhile, so nothing was repaired; verify again"
            )
        if self._was_there and holding.manifest.is_folder and not LOCAL.stat(holding.path):
            raise StoreError(
                "the collection was moved meanwhile, so nothing was repaired; verify it at its new location"
            )

    def _swap(self, label: str) -> Path:
        manifest, kept = self._holding.manifest, self._staging / REPLACED / label
        mended = Holding(below(self.scratch, manifest.name), manifest, self.files)
        replaced = Holding(below(kept, manifest.name), manifest, self.files)
        files = [file for file in self.files if self._still_needs_repair(file)]
        for file in files:
            make_folders(LOCAL, self._holding.path_of(file).parent, inside=self._staging.parent)
        record, entries = _record_of(self._holding), {}
        for file in files:
            path, new = self._holding.path_of(file), mended.path_of(file)
            if entry := LOCAL.stat(path):
                if entry.kind is Kind.FILE:
                    shutil.copymode(system.native(path), system.native(new))
                displace(LOCAL, path, aside=replaced.path_of(file))
                LOCAL.sync(replaced.path_of(file).parent)
            entries[file] = LOCAL.stat(new)
            LOCAL.rename(new, path)
            LOCAL.sync(path.parent)
        if self._holding.downloaded:
            Dates(LOCAL, record, manifest).record(entries)
            LOCAL.sync(record)
        discard(LOCAL, self.scratch)
        return kept

    def _still_needs_repair(self, file: int) -> bool:
        """Whether the file is still damaged. Raises StoreError if it was edited after the repair began."""
        path, (_, size, root) = self._holding.path_of(file), self._holding.manifest.files[file]
        # A running download that finds the same damage removes the file, and later puts back an intact one.
        if LOCAL.stat(path) in (self._as_found[file], None):
            return True
        if has_root(LOCAL, path, size, root):
            return False
        raise StoreError(f"{shown(path)} was changed meanwhile, so nothing was repaired; verify again")

    def _source(self, stack: contextlib.ExitStack) -> Source | None:
        """Opens the collection with the Merkle proofs that identify its intact pieces.

        Returns None if the proofs are unavailable, in which case the damaged files are downloaded in full.
        """
        holding, source = self._holding, None
        with contextlib.suppress(StoreError, OSError):
            if saved_at(holding.path):
                destination = Destination(self._uri, holding.path.parent, repair=True)
                stack.callback(destination.close)
                return destination.open(holding.manifest, holding.files)
            source = SharedPath.open(holding.path, self._cache, rules=self._rules)
        return source if source and source.manifest.uri == self._uri else None


def _record_of(holding: Holding) -> Path:
    return holding.path.parent / STAGING / staging_name(holding.manifest.uri)


def _scratch_of(holding: Holding) -> Path:
    return holding.path.parent / STAGING / f"repair-{staging_name(holding.manifest.uri)}"


def _uri_of(holding: Holding | None) -> ShareUri | None:
    return holding.manifest.uri if holding else None


def _salvage(source: Source, store: PieceStore) -> None:
    pieces = sorted(store.wanted() - store.pieces())
    for first in range(0, len(pieces), SALVAGE_BATCH):
        parcels = {}
        for piece in pieces[first : first + SALVAGE_BATCH]:
            with contextlib.suppress(Damaged):
                parcels[piece] = source.read(piece)
        store.commit(parcels)
