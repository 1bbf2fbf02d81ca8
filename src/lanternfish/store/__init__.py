"""Stores collections on disk: both folders that are shared in place and downloads in progress.

Every function here blocks, so nodes call them only from worker jobs. A disk failure raises OSError without
losing data, and the failed call may be retried.
"""

from lanternfish.store.destination import Destination
from lanternfish.store.disk import LOCAL, Disk, Kind, LocalDisk, below, named, walk
from lanternfish.store.mounts import mount_point
from lanternfish.store.pieces import PieceStore
from lanternfish.store.pieceset import PieceSet
from lanternfish.store.saved import Holding, Part, part_of, saved_at, saved_in, staging_name
from lanternfish.store.selection import AS_BEFORE, Rules
from lanternfish.store.shared_path import Changes, SharedPath
from lanternfish.store.source import REPLACED, STAGING, Damaged, Source, StoreError

__all__ = [
    "AS_BEFORE",
    "LOCAL",
    "REPLACED",
    "STAGING",
    "Changes",
    "Damaged",
    "Destination",
    "Disk",
    "Holding",
    "Kind",
    "LocalDisk",
    "Part",
    "PieceSet",
    "PieceStore",
    "Rules",
    "SharedPath",
    "Source",
    "StoreError",
    "below",
    "mount_point",
    "named",
    "part_of",
    "saved_at",
    "saved_in",
    "staging_name",
    "walk",
]
