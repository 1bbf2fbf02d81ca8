"""Collections on disk: those shared in place, and those being downloaded.

Everything here blocks, so nodes call it only inside jobs. Trouble with the disk raises OSError, loses
nothing, and the same call may be tried again.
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
