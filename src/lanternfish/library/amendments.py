"""Decides what a new link changes in its path's baseline, and tells the owner. Everything here blocks.

Every link adds its new files. A person's link also accepts the edits and removals that its notice names,
which are those since the edition or the link that it replaces. No link accepts a change to a downloaded file.
"""

import contextlib
import hashlib
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lanternfish.archive import baseline
from lanternfish.archive.baseline import Amendment, Files, amended, files_of, outstanding
from lanternfish.library.database import Database
from lanternfish.library.records import SharedPathRecord
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import MerkleTree, ShareUri, shown
from lanternfish.store import (
    LOCAL_DISK,
    FileSelectionRules,
    LocalCollection,
    SharedPath,
    StoreError,
    join_manifest_path,
    staging_folder_name,
)
from lanternfish.store.hashes import HashesByPath
from lanternfish.store.selection import join_truncated

# The most changes that one collection's notice names. Any others are left to `verify --accept`.
MAX_CHANGES_NAMED = 200

_encode = partial(msgspec.msgpack.encode, order="deterministic")


class Proposal(NamedTuple):
    """An amendment that has yet to be committed with its link."""

    amendment: Amendment
    remarks: list[str]
    # Whether the path's next request may have more to say, even if the files that it selects are the same.
    is_open: bool


def propose(
    database: Database,
    path: SharedPathRecord,
    found: SharedPath,
    rules: FileSelectionRules,
    download: LocalCollection | None,
    replaced: HashesByPath | None,
    confirmed: Iterable[str],
    origin: SharedPathRecord | None,
    is_vacated: bool,
) -> Proposal:
    """Compares a scanned path with its baseline.

    `replaced` has the files of the edition or link that a person is replacing, and is None for a script.
    `confirmed` names the files in doubt that their owner has called edits, in answer to that question.
    A collection brings along the baseline of the `origin` from which it has moved. A place that it
    has left `is_vacated`, and no longer misses its files.
    """
    amendments, now = load_amendments(database, path), files_of(found.manifest)
    downloaded = files_of(download.manifest, download.files) if download else {}
    entered = amended({}, outstanding(amendments, None))
    if download:
        amendments = [one.without_downloaded_files() for one in amendments]
    linked = amended(downloaded, outstanding(amendments, None)) | downloaded
    expected = own = _checked_files(database, found.path, amendments, download) or linked
    inherited: Files = {}
    if origin and not download:
        history = load_amendments(database, origin)
        checked = _checked_files(database, Path(origin.root), history, None) if origin.root else None
        inherited = checked or amended({}, outstanding(history, None))
        if any(one.listed for one in path.links):  # That was another collection, or is outdated.
            expected = inherited
        else:
            settled = _accepted_files(database, found.path)
            inherited = {name: one for name, one in inherited.items() if name not in settled}
            expected = own | inherited
    elif is_vacated and not download:
        expected = {name: one for name, one in own.items() if name in now}
    differing = {name for name in expected if now.get(name) != expected[name]}
    omitted = {name for name in differing - now.keys() if name and rules.omits_path(tuple(name.split("/")))}
    differing -= {name for name in omitted if _may_exist(found.path, name)}
    meant = differing.intersection(confirmed)
    if replaced is not None:
        before = _files_in(replaced)
        meant |= {name for name in differing if name in omitted or before.get(name) != now.get(name)}
    accepted = sorted(meant - downloaded.keys())[:MAX_CHANGES_NAMED]
    known = (entered.keys() & expected.keys()).difference(accepted)
    added = {name: downloaded.get(name, one) for name, one in now.items() if name not in known}
    added |= {name: inherited[name] for name in sorted(inherited.keys() - accepted)}
    remarks, title = [], found.manifest.name
    if accepted:
        names = (f"{shown(name or title)} ({'edited' if name in now else 'removed'})" for name in accepted)
        remarks.append(f"Checks of {title} now take these changes for yours: {', '.join(names)}.")
    # A script's edits of its own files always wait for an acceptance, so they get no remark.
    doubted = differing & downloaded.keys() if replaced is None else differing.difference(accepted)
    if doubted:
        listed = join_truncated(sorted(shown(name or title) for name in doubted), MAX_NAMES_SHOWN)
        remarks.append(
            f"These files of {title} have changed or gone since they were"
            f" {'downloaded' if doubted <= downloaded.keys() else 'recorded'}, and may be damaged: {listed}."
            " Restore them with `lanternfish verify`, or keep the changes with its --accept."
        )
    displaced = (name for name in own if own[name] != expected.get(name))
    amendment = Amendment(
        "", sorted({*accepted, *displaced}), added, bool(download), frozenset(added.keys() & downloaded)
    )
    return Proposal(amendment, remarks, bool(omitted or doubted))


def with_amendment(database: Database, path: SharedPathRecord, new: Amendment) -> SharedPathRecord:
    """Adds an amendment to a path's record, in the transaction that is about to add its link."""
    amendments = load_amendments(database, path)
    if new.dropped or new.added:
        id = hashlib.sha256(_encode((path.amendments, new))).hexdigest()[:16]
        amendments.append(new._replace(id=id))
    return replace(path, amendments=database.add_document(_encode(amendments)))


def load_amendments(database: Database, path: SharedPathRecord) -> list[Amendment]:
    """Returns a path's amendments, oldest first."""
    if content := path.amendments and database.load_document(path.amendments):
        return msgspec.msgpack.decode(content, type=list[Amendment])
    return [*_amendments_of_links(database, path)]


def _amendments_of_links(database: Database, path: SharedPathRecord) -> Iterable[Amendment]:
    """Stands in for amendments that are damaged, or that an earlier release did not write."""
    before: Files = {}
    # The first releases did not say who had issued a link, and compared a first check with the latest one.
    start = next((one for one in reversed(path.links) if one.by_person or one is path.links[0]), None)
    for link in reversed(path.links):
        if now := _files_in(database.file_hashes_of_link(link.document)):
            yield Amendment(
                staging_folder_name(ShareUri.parse(link.link)),
                [name for name in before if link.by_person and before[name] != now.get(name)],
                now if link is start else {k: v for k, v in now.items() if before.get(k) != v},
                is_in_download=bool(link.download),
                is_start=link is start and not path.amendments,
            )
            before = now


def _checked_files(
    database: Database, root: Path, amendments: list[Amendment], download: LocalCollection | None
) -> Files | None:
    """Returns what the next check would expect, if an earlier one has stored a baseline that still holds."""
    with contextlib.suppress(OSError, StoreError):  # The check reports a damaged baseline.
        record = baseline.find_record(root, database.home.path / "fixity")
        saved = staging_folder_name(download.manifest.uri) if download else None
        if record and (notes := baseline.load_notes(record)) and notes.download == saved:
            return amended(files_of(baseline.load_baseline(record)), outstanding(amendments, notes))
    return None


def _accepted_files(database: Database, root: Path) -> frozenset[str]:
    with contextlib.suppress(OSError, StoreError):
        record = baseline.find_record(root, database.home.path / "fixity")
        if record and (notes := baseline.load_notes(record)):
            return notes.accepted
    return frozenset()


def _may_exist(root: Path, name: str) -> bool:
    with contextlib.suppress(OSError):  # An excluded folder may be unreadable.
        return bool(LOCAL_DISK.stat(join_manifest_path(root, *name.split("/"))))
    return True


def _files_in(hashes: HashesByPath) -> Files:
    return {name: (one.size, MerkleTree(one.piece_hashes).root) for name, one in hashes.items()}
