"""Stores collections on disk: both folders that are shared in place and downloads in progress.

Every function here blocks, so nodes call them only from worker jobs. A disk failure raises OSError without
losing data, and the failed call may be retried.
"""

from lanternfish.store.destination import Destination
from lanternfish.store.disk import LOCAL, Disk, EntryKind, LocalDisk, below, manifest_names, walk
from lanternfish.store.mounts import mount_point
from lanternfish.store.pieces import PieceStore
from lanternfish.store.pieceset import PieceSet
from lanternfish.store.saved import (
    LocalCollection,
    PartialCopySize,
    partial_copy_size,
    saved_at,
    saved_in,
    staging_name,
)
from lanternfish.store.selection import UNCHANGED_RULES, SelectionRules
from lanternfish.store.shared_path import ChangedFiles, SharedPath
from lanternfish.store.source import REPLACED_FOLDER, STAGING_FOLDER, DamagedPieces, PieceSource, StoreError

__all__ = [
    "LOCAL",
    "REPLACED_FOLDER",
    "STAGING_FOLDER",
    "UNCHANGED_RULES",
    "ChangedFiles",
    "DamagedPieces",
    "Destination",
    "Disk",
    "EntryKind",
    "LocalCollection",
    "LocalDisk",
    "PartialCopySize",
    "PieceSet",
    "PieceSource",
    "PieceStore",
    "SelectionRules",
    "SharedPath",
    "StoreError",
    "below",
    "manifest_names",
    "mount_point",
    "partial_copy_size",
    "saved_at",
    "saved_in",
    "staging_name",
    "walk",
]
