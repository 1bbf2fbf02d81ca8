"""Stores collections on disk: both folders that are shared in place and downloads in progress.

Every function here blocks, so nodes call them only from worker jobs. A disk failure raises OSError without
losing data, and the failed call may be retried.
"""

from lanternfish.store.destination import DownloadDestination
from lanternfish.store.disk import (
    LOCAL_DISK,
    Disk,
    EntryKind,
    LocalDisk,
    join_manifest_path,
    to_manifest_names,
    walk_folder_tree,
)
from lanternfish.store.mounts import disk_name, disks_of, mount_point
from lanternfish.store.pieces import PieceStore
from lanternfish.store.pieceset import PieceSet
from lanternfish.store.saved import (
    LocalCollection,
    PartialCopySize,
    download_saved_at_path,
    downloads_saved_in_folder,
    partial_copy_size,
    staging_folder_name,
)
from lanternfish.store.selection import KEEP_STORED_RULES, FileSelectionRules
from lanternfish.store.shared_path import ChangedFiles, SharedPath
from lanternfish.store.source import (
    REPLACED_FILES_FOLDER,
    STAGING_FOLDER,
    DamagedPiecesError,
    PieceSource,
    StoreError,
)

__all__ = [
    "KEEP_STORED_RULES",
    "LOCAL_DISK",
    "REPLACED_FILES_FOLDER",
    "STAGING_FOLDER",
    "ChangedFiles",
    "DamagedPiecesError",
    "Disk",
    "DownloadDestination",
    "EntryKind",
    "FileSelectionRules",
    "LocalCollection",
    "LocalDisk",
    "PartialCopySize",
    "PieceSet",
    "PieceSource",
    "PieceStore",
    "SharedPath",
    "StoreError",
    "disk_name",
    "disks_of",
    "download_saved_at_path",
    "downloads_saved_in_folder",
    "join_manifest_path",
    "mount_point",
    "partial_copy_size",
    "staging_folder_name",
    "to_manifest_names",
    "walk_folder_tree",
]
