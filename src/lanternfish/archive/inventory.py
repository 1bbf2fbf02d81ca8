"""A collection's inventory: the names, sizes and hashes with which fixity checks compare its files.

A file enters with the first link or check that has it. Its entry changes or leaves only if a person accepts
that: by answering a question that names it, with `verify --accept`, or by excluding and deleting the file and
then asking for a link in person. `library/inventories.py` stores it.
"""

import contextlib
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from lanternfish.archive.downloads import record_folder_of
from lanternfish.manifest import BadManifest, Manifest, ManifestFile
from lanternfish.manifest.names import file_name_collision_key
from lanternfish.store import LOCAL_DISK, LocalCollection, SharedPath, join_manifest_path, staging_folder_name

# The size and Merkle root of each file, by its path in the collection. A lone file's path is empty.
Files = dict[str, tuple[int, bytes]]


class Inventory(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a collection should hold."""

    name: str
    files: Files
    newest: int = 0  # The latest date (ns) that any of the files had when it entered.
    # The download whose files are included, as its `staging_folder_name`, and the range of dates (ns) in
    # which it had last been saved by then.
    download: str | None = None
    saved_between: tuple[int, int] | None = None
    own: tuple[str, ...] = ()  # The files that the user has added to that download. They outlast an update.
    # The files of which the latest link gives out another version. Readers cannot fetch the recorded one.
    superseded: tuple[str, ...] = ()
    # The files on which an earlier release's records disagreed, so that nobody knows the right version.
    unconfirmed: tuple[str, ...] = ()
    unlogged: tuple[str, ...] = ()  # The files whose changes an answer has accepted since the last check.
    # When a link first left out each withdrawn file, as a Unix time. It is 0 once the file has been kept.
    withdrawn_at: dict[str, int] = {}
    is_checked: bool = False  # Whether a check has taken the path for more than a plain download.
    is_lost: bool = False  # Whether the stored inventory was damaged. Only `verify --accept` ends that.

    def __repr__(self) -> str:
        return "<Inventory>"

    def includes(self, download: LocalCollection) -> bool:
        """Whether a download has not been saved again, or replaced, since its files entered. This blocks."""
        first, last = self.saved_between or (1, 0)
        is_same = self.download in (None, staging_folder_name(download.manifest.uri))
        return is_same and first <= _date_saved(download) <= last

    def in_download(self, download: LocalCollection) -> "Inventory":
        """Notes that the files are those of a download, as it is saved now. This blocks."""
        date, downloaded = _date_saved(download), files_of(download.manifest)
        return replace(
            self,
            download=staging_folder_name(download.manifest.uri),
            saved_between=(date, date),
            own=tuple(name for name in self.files if name not in downloaded),
        )

    def with_link(self, found: SharedPath, accepted: Collection[str]) -> "Inventory":
        """Adds the new files of a link, and takes the `accepted` ones as the link has or lacks them."""
        linked, settled = files_of(found.manifest), {*accepted}
        files = {name: one for name, one in self.files.items() if name not in settled}
        new = {name: one for name, one in linked.items() if name not in files}
        files |= new
        return replace(
            self,
            name=found.manifest.name,
            files=files,
            newest=max(self.newest, newest_date(found, new)),
            superseded=tuple(name for name, one in linked.items() if files[name] != one),
            unconfirmed=tuple(name for name in self.unconfirmed if name not in settled),
            unlogged=tuple(sorted(settled.union(self.unlogged))),
        )

    def manifest(self) -> Manifest:
        """Of paths that differ only in case, or need a file and a folder of one name, the first is kept."""
        is_folder = next(iter(self.files), None) != ""
        files = [ManifestFile(parts_of(name), *one) for name, one in self.files.items()]
        if "" not in self.files:
            with contextlib.suppress(BadManifest):
                return Manifest.build(self.name, files, is_folder=True)
        taken: dict[tuple[str, ...], tuple[tuple[str, ...], bool]] = {}
        kept = []
        for file in files:
            parts, key = file.path, tuple(map(file_name_collision_key, file.path))
            names = {key[:depth]: (parts[:depth], depth == len(parts)) for depth in range(len(parts) + 1)}
            if all(taken.get(one, spelling) == spelling for one, spelling in names.items()):
                taken |= names
                kept.append(file._replace(path=parts or (self.name,)))
        return Manifest.build(self.name, kept, is_folder=is_folder)


LOST_INVENTORY = Inventory("", {}, is_lost=True)


def with_download(inventory: Inventory | None, download: LocalCollection) -> Inventory:
    """Enters the files of the download that is saved at an inventory's path, unless it has. This blocks."""
    name, files = download.manifest.name, files_of(download.manifest, download.files)
    if not inventory or inventory.is_lost:
        inventory = Inventory(name, files, is_lost=bool(inventory))
    elif inventory.includes(download):
        pass
    elif inventory.download == staging_folder_name(download.manifest.uri):
        inventory = replace(inventory, files=files | inventory.files)
    else:
        # A folder that was shared before a download took its place says nothing about files that have gone.
        own: Iterable[str] = inventory.own
        if inventory.download is None:
            own = (one for one in inventory.files if LOCAL_DISK.stat(place_of(download.path, one)))
        files |= {one: inventory.files[one] for one in own if one not in files and one in inventory.files}
        inventory = Inventory(name, files, inventory.newest)
    return inventory.in_download(download)


def files_of(manifest: Manifest, indexes: Iterable[int] | None = None) -> Files:
    files = manifest.files if indexes is None else (manifest.files[index] for index in indexes)
    return {"/".join(file.path) * manifest.is_folder: (file.size, file.root) for file in files}


def parts_of(name: str) -> tuple[str, ...]:
    return tuple(name.split("/")) if name else ()


def place_of(root: Path, name: str) -> Path:
    return join_manifest_path(root, *parts_of(name))


def newest_date(found: SharedPath, names: Collection[str]) -> int:
    """Returns the latest date of these files, each of which is limited by the file's change time.

    A date in the future would make every edit look older.
    """
    hashes, newest = found.file_hashes() if names else {}, 0
    dates = [(one.modified, name) for name, one in hashes.items() if name in names]
    for date, name in sorted(dates, reverse=True):
        if date > newest:
            with contextlib.suppress(OSError):
                newest = max(newest, min(date, LOCAL_DISK.inode_and_ctime(place_of(found.path, name))[1]))
    return newest


def _date_saved(download: LocalCollection) -> int:
    marker = LOCAL_DISK.stat(record_folder_of(download) / "saved")
    return marker.modified if marker else 0
