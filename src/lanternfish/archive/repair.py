"""Replaces a collection's damaged files with copies from the swarm.

Nothing is mended in place. The files are downloaded on the side, starting from whatever pieces are still
good, and exchanged by renaming. What they replace is kept: the "damage" may have been somebody's edit.
Every call blocks.
"""

import contextlib
import shutil
from collections.abc import Sequence
from pathlib import Path

from lanternfish import system
from lanternfish.archive.downloads import download_at
from lanternfish.manifest import ShareUri, shown
from lanternfish.store import (
    LOCAL,
    REPLACED,
    STAGING,
    Damaged,
    Destination,
    Holding,
    Kind,
    PieceStore,
    SharedPath,
    Source,
    StoreError,
    below,
    saved_at,
    staging_name,
)
from lanternfish.store.disk import remove_tree
from lanternfish.store.update import SWAP_LOCK

SALVAGE_BATCH = 64  # pieces in memory at once


class Repair:
    def __init__(self, holding: Holding, files: Sequence[int], cache: Path) -> None:
        self._holding = holding
        self._was_there = bool(LOCAL.stat(holding.path))
        self._last_saved = _uri_of(saved_at(holding.path))
        self._files = files
        self._cache = cache
        self._uri = holding.manifest.uri
        self._staging = holding.path.parent / STAGING
        self.scratch = self._staging / f"repair-{staging_name(self._uri)}"
        self._record = self._staging / staging_name(self._uri)

    def prepare(self) -> None:
        """Copies the good pieces of the damaged files to the side."""
        self._refuse_if_replaced()
        with contextlib.closing(Destination(self._uri, self.scratch)) as destination:
            store = destination.open(self._holding.manifest, self._files)
            with contextlib.ExitStack() as stack:
                if source := self._source(stack):
                    _salvage(source, store)

    def claim(self) -> Destination:
        """Where to download the files to."""
        return Destination(self._uri, self.scratch)

    def finish(self, label: str) -> Path:
        """Swaps in the downloaded files.

        Returns the folder, named by `label`, that holds what was replaced.
        """
        with contextlib.ExitStack() as stack:
            # Fetching may have taken hours, and an update must not come between this look and the renames.
            try:
                stack.callback(LOCAL.lock(self._record / SWAP_LOCK))
            except BlockingIOError:
                raise StoreError("another command is replacing its files; verify again") from None
            except FileNotFoundError:
                pass  # it is no download, or no longer
            self._refuse_if_replaced()
            return self._swap(label)

    def _refuse_if_replaced(self) -> None:
        """The files of one edition must never go into another, nor into the gap between the two."""
        holding = self._holding
        if holding.downloaded:
            replaced = _uri_of(download_at(holding.path)) != self._uri
        else:  # a baseline may have been accepted for a download, which can be updated like any other
            replaced = _uri_of(saved_at(holding.path)) != self._last_saved
        if replaced:
            remove_tree(LOCAL, self.scratch)
            raise StoreError("it was updated or removed meanwhile, so nothing was repaired; verify again")
        if self._was_there and holding.manifest.is_folder and not LOCAL.stat(holding.path):
            raise StoreError("it was moved meanwhile, so nothing was repaired; verify again")

    def _swap(self, label: str) -> Path:
        manifest, kept = self._holding.manifest, self._staging / REPLACED / label
        mended = Holding(below(self.scratch, manifest.name), manifest, self._files)
        replaced = Holding(below(kept, manifest.name), manifest, self._files)
        for file in self._files:
            path, new = self._holding.path_of(file), mended.path_of(file)
            self._make_way(path)
            if entry := LOCAL.stat(path):
                if entry.kind is Kind.FILE:
                    shutil.copymode(system.native(path), system.native(new))
                self._make_way(replaced.path_of(file))
                _move(path, replaced.path_of(file))
            _move(new, path)
        remove_tree(LOCAL, self.scratch)
        return kept

    def _source(self, stack: contextlib.ExitStack) -> Source | None:
        """Whatever has the proofs that tell good pieces from bad. Without it, whole files are fetched."""
        holding, source = self._holding, None
        with contextlib.suppress(StoreError, OSError):
            if saved_at(holding.path):
                destination = Destination(self._uri, holding.path.parent, repair=True)
                stack.callback(destination.close)
                return destination.open(holding.manifest, holding.files)
            source = SharedPath.open(holding.path, self._cache)
        return source if source and source.manifest.uri == self._uri else None

    def _make_way(self, path: Path) -> None:
        for folder in reversed(path.parents[: len(path.parts) - len(self._staging.parts)]):
            if not (entry := LOCAL.stat(folder)):
                LOCAL.make_folder(folder)
                LOCAL.sync(folder.parent)
            elif entry.kind is not Kind.FOLDER:
                raise StoreError(f"{shown(folder)} is in the way of a folder; move it, and verify again")


def _uri_of(holding: Holding | None) -> ShareUri | None:
    return holding.manifest.uri if holding else None


def _move(old: Path, new: Path) -> None:
    LOCAL.rename(old, new)
    LOCAL.sync(new.parent)


def _salvage(source: Source, store: PieceStore) -> None:
    pieces = sorted(store.wanted() - store.pieces())
    for first in range(0, len(pieces), SALVAGE_BATCH):
        parcels = {}
        for piece in pieces[first : first + SALVAGE_BATCH]:
            with contextlib.suppress(Damaged):
                parcels[piece] = source.read(piece)
        store.commit(parcels)
