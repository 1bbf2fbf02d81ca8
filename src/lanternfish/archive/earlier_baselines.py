"""Makes an inventory from the records with which releases up to 0.3.0 checked a path. Only the home is read.

They kept a *baseline* in a file that is named after a hash of the checked path, and brought it up to date at
each check from the *amendments* of the path's links. The inventory is what their next check would expect.
"""

import hashlib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from lanternfish.archive.inventory import LOST_INVENTORY, Files, Inventory, files_of
from lanternfish.manifest import HASH_SIZE, MAX_MANIFEST_BYTES, Manifest
from lanternfish.store import LOCAL_DISK
from lanternfish.store.hashes import read_checksummed_cache
from lanternfish.store.source import read_or_empty_if_damaged


class EarlierLink(NamedTuple):
    """A link that an earlier release issued for the path."""

    id: str  # Its `staging_folder_name`.
    name: str
    files: Files
    by_person: bool  # Only one release recorded this.
    is_in_download: bool


class _Amendment(NamedTuple):
    id: str
    dropped: list[str]  # The files whose edit or removal a person has published.
    added: Files  # They enter only where the baseline then has no file.
    is_in_download: bool = False
    downloaded: frozenset[str] = frozenset()  # Those added files that were the download's.
    is_start: bool = False  # A first check began with the last amendment that has this.


class _Notes(NamedTuple):
    amendments: tuple[str, ...]  # The ids of those that the baseline includes.
    download: str | None
    settled: str | None  # The path's latest link at the last `verify --accept`.
    added: frozenset[tuple[str, ...]] = frozenset()  # The files that the user added to a downloaded folder.
    accepted: frozenset[str] = frozenset()


def find_baseline(folder: Path, key: str) -> Path | None:
    """Returns the file of a path's baseline. That of a real path may have been made by a symbolic link."""
    alias = read_or_empty_if_damaged(LOCAL_DISK, folder / f"{key}.alias", 0, HASH_SIZE)
    names = [key, alias.decode()] if alias.isalnum() else [key]
    return next((folder / name for name in names if LOCAL_DISK.stat(folder / name)), None)


def earlier_inventory(
    baseline: Path | None, stored_amendments: bytes | None, links: Sequence[EarlierLink]
) -> Inventory | None:
    """The `links` come oldest first. If there are `stored_amendments`, the latest is enough."""
    manifest = notes = None
    if baseline:
        stored = LOCAL_DISK.read(baseline, 0, HASH_SIZE + MAX_MANIFEST_BYTES)
        if hashlib.sha256(stored[HASH_SIZE:]).digest() != stored[:HASH_SIZE]:
            return LOST_INVENTORY
        manifest = Manifest(stored[HASH_SIZE:])
        notes = read_checksummed_cache(LOCAL_DISK, baseline.with_suffix(".own"), _Notes)
    if stored_amendments:
        amendments = msgspec.msgpack.decode(stored_amendments, type=list[_Amendment])
    else:
        amendments = [*_amendments_of(links)]
    start = max((at for at, one in enumerate(amendments) if one.is_start), default=0)
    changes = [one for one in amendments if one.id not in notes.amendments] if notes else amendments[start:]
    latest = links[-1] if links and not (notes and notes.settled == links[-1].id) else None
    if latest and any(one.id == latest.id for one in amendments):  # It may have only the files that changed.
        changes.append(_Amendment("", [], latest.files, latest.is_in_download))
    files, download = files_of(manifest) if manifest else {}, notes.download if notes else None
    own = {"/".join(parts) for parts in notes.added} if notes else set()
    for one in changes:
        for name in own.intersection(one.dropped) if download else one.dropped:
            files.pop(name, None)
        added = {
            k: v for k, v in one.added.items() if k not in files and not (download and k in one.downloaded)
        }
        files |= added
        own |= added.keys() - one.downloaded if one.is_in_download else set()
    unconfirmed = set[str]()
    if not baseline:
        unconfirmed = _add_forgotten_files(files, amendments[:start], amendments[start:])
    elif not download and links and links[0].by_person and links[0].id in (one.id for one in changes):
        # A person's link is compared with the one before it, which an exclusion may have ended.
        edited = {name: one for name, one in links[0].files.items() if files.get(name, one) != one}
        files, unconfirmed = files | edited, {*edited}
    if not files:
        return None
    written = entry.modified if baseline and (entry := LOCAL_DISK.stat(baseline)) else 0
    now = LOCAL_DISK.inode_and_ctime(baseline)[1] if baseline else 0  # By the disk's clock.
    is_dated = baseline and (download or not notes) and written <= now
    return Inventory(
        manifest.name if manifest else links[-1].name if links else "collection",
        files,
        newest=min(written, now),
        # No download has an empty name, so the one that is there replaces all but the user's own files.
        download="" if not baseline and any(one.is_in_download for one in changes) else download,
        saved_between=(0, written) if is_dated else None,
        own=tuple(sorted(own & files.keys())),
        superseded=tuple(k for k, v in latest.files.items() if files.get(k, v) != v) if latest else (),
        unconfirmed=tuple(sorted(unconfirmed)),
        unlogged=tuple(sorted({name for one in changes for name in one.dropped})),
        is_checked=bool(notes),
    )


def _amendments_of(links: Sequence[EarlierLink]) -> Iterator[_Amendment]:
    """Stands in for amendments that are damaged, or that a release before 0.3.0 did not write."""
    before: Files = {}
    start = next((one for one in links if one.by_person or one is links[-1]), None)
    for link in links:
        now = link.files
        yield _Amendment(
            link.id,
            [name for name in before if link.by_person and before[name] != now.get(name)],
            now if link is start else {k: v for k, v in now.items() if before.get(k) != v},
            link.is_in_download,
            is_start=link is start,
        )
        before = now


def _add_forgotten_files(
    files: Files, skipped: Iterable[_Amendment], later: Iterable[_Amendment]
) -> set[str]:
    """Adds the files that only `skipped` links had, and returns those of which they had another version.

    Nothing says whether a person or a script issued the link that lacked or changed them.
    """
    accepted = {name for one in later for name in one.dropped}
    return {
        name
        for one in skipped
        if not one.is_in_download
        for name, content in one.added.items()
        if name not in accepted and files.setdefault(name, content) != content
    }
