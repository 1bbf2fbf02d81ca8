"""Checks that a collection on disk is still what it was, and keeps a log of the checks.

A check only reads, and takes no lock, so it can run beside a seeder. Every call blocks.
"""

import contextlib
import hashlib
import json
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.archive.downloads import download_at, refuse_near_downloads, spelled
from lanternfish.manifest import HASH, MAX_MANIFEST, BadManifest, File, Manifest, Tree, shown
from lanternfish.manifest.names import collision_key
from lanternfish.store import (
    LOCAL,
    STAGING,
    Holding,
    Kind,
    Rules,
    SharedPath,
    StoreError,
    named,
    saved_at,
    staging_name,
    walk,
)
from lanternfish.store.dates import Dates
from lanternfish.store.hashes import Hashes, looks_untouched, recall
from lanternfish.store.selection import some
from lanternfish.store.source import DAMAGE, hash_pieces, read_or_nothing

MAX_NOTE = 4096  # bytes, which hold the names of all of a path's links


@dataclass(frozen=True, slots=True)
class Findings:
    damaged: list[int]
    missing: list[int]
    added: list[str]  # not part of the collection, and left alone

    @property
    def unsound(self) -> list[int]:
        return sorted(self.damaged + self.missing)


def expected_at(
    path: Path,
    baselines: Path,
    cache: Path,
    *,
    accept: bool = False,
    shared: Manifest | None = None,
    earlier: Iterable[Manifest] = (),
    rules: Rules | None = None,
) -> Holding:
    """A download is held to its manifest. Anything else is held to a baseline, made at its first check.

    The baseline is the manifest under which it was last `shared`, or failing that, what is there. The files
    that a later link adds join the baseline, so sharing again hides no change to an earlier file.
    `earlier` has the links before the last, the latest first. With `accept`, files that were edited, added or
    removed since then make a new baseline. It takes in no new file that the `rules` leave out.
    """
    record, path = _baseline(path, baselines), spelled(path)
    baseline, vetted = LOCAL.stat(record), record.with_suffix(".own")
    if not accept and (download := download_at(path, since=baseline.modified if baseline else 0)):
        return download
    if not system.native(path).exists():
        raise StoreError("it is not there; check the path, and that its disk is connected")
    # Early versions made baselines of downloads that they failed to recognise, so those are vetted too.
    if not (accept or (baseline and (LOCAL.stat(vetted) or saved_at(path)))):
        refuse_near_downloads(spelled(LOCAL.resolve(path)))
    old = _expected_before_accepting(path, record, cache, rules) if accept else None
    # The note names the links that the baseline takes account of. Earlier releases left it empty.
    noted = read_or_nothing(LOCAL, vetted, 0, MAX_NOTE)
    links = {staging_name(one.uri).encode(): one for one in [shared, *earlier] if one}
    note = b" ".join([b"links", *links])
    if accept or not baseline:
        manifest = shared if shared and not accept else SharedPath.open(path, cache, rules=rules).manifest
        if old and rules:
            manifest = _extended(manifest, _left_out_as_they_are(old, rules))
        _save_baseline(record, manifest)
    else:
        manifest = _load_baseline(record)
        unseen = [one for name, one in links.items() if name not in noted and (noted or one is shared)]
        if (
            larger := _extended(manifest, (f for one in reversed(unseen) for f in one.files))
        ) is not manifest:
            _save_baseline(record, manifest := larger)
    if note != noted:
        LOCAL.write(vetted, 0, note, len(note))
        LOCAL.sync(vetted)
    if (real := _key(LOCAL.resolve(path), baselines)) != record and not LOCAL.stat(
        real.with_suffix(".alias")
    ):
        LOCAL.write(real.with_suffix(".alias"), 0, record.name.encode(), len(record.name))
    holding = Holding(LOCAL.resolve(path), manifest, range(len(manifest.files)))
    # It may be a bare mount point, and a repair would fill the disk underneath.
    if not any(LOCAL.stat(holding.path_of(file)) for file in holding.files):
        raise StoreError("none of its files is there; check that its disk is connected")
    return holding


def _save_baseline(record: Path, manifest: Manifest) -> None:
    draft, stored = record.with_suffix(".new"), manifest.uri.info_hash + manifest.encoded
    LOCAL.write(draft, 0, stored, len(stored))
    LOCAL.sync(draft)
    system.replace(draft, record)
    LOCAL.sync(record.parent)


def _load_baseline(record: Path) -> Manifest:
    stored = LOCAL.read(record, 0, HASH + MAX_MANIFEST)
    if hashlib.sha256(stored[HASH:]).digest() != stored[:HASH]:
        raise StoreError("its record is itself damaged; make a new one with --accept")
    return Manifest(stored[HASH:])


def _extended(baseline: Manifest, more: Iterable[File]) -> Manifest:
    """The baseline with the first file of each new name, if those names fit beside its own."""
    files = {file.path: file for file in baseline.files}
    for file in more:
        files.setdefault(file.path, file)
    if baseline.is_folder and len(files) > len(baseline.files):
        with contextlib.suppress(BadManifest):
            return Manifest.build(baseline.name, files.values())
    return baseline


def _left_out_as_they_are(old: Holding, rules: Rules) -> Iterator[File]:
    for index, file in enumerate(old.manifest.files):
        entry = LOCAL.stat(path := old.path_of(index)) if rules.leaves_out(file.path) else None
        if entry and entry.kind is Kind.FILE:
            yield File(file.path, entry.size, _root(path, entry.size) or file.root)


def _expected_before_accepting(path: Path, record: Path, cache: Path, rules: Rules | None) -> Holding | None:
    """Refuses if a file has rotted that the cache of hashes would not keep out of a new baseline."""
    baseline, old, suspects = LOCAL.stat(record), None, []
    with contextlib.suppress(StoreError):  # accepting is the way out of a damaged record
        if old := download_at(path, since=baseline.modified if baseline else 0):
            dates = Dates(LOCAL, path.parent / STAGING / staging_name(old.manifest.uri), old.manifest)
            entries = ((file, LOCAL.stat(old.path_of(file))) for file in old.files)
            suspects = [file for file, entry in entries if entry and not dates.looks_edited(file, entry)]
        elif baseline:
            old = Holding(LOCAL.resolve(path), _load_baseline(record), ())
            known = recall(LOCAL, cache, old.path)
            if rules:  # what they leave out does not pass through the cache
                known = {
                    key: one for key, one in known.items() if not rules.leaves_out(tuple(key.split("/")))
                }
            suspects = list(_unchanged_but_unknown(old, known, baseline.modified))
    if suspects and old and (rotten := check(replace(old, files=suspects)).damaged):
        names = some([shown("/".join(old.manifest.files[file].path)) for file in rotten], 3)
        raise StoreError(
            f"{names} changed while its size and date did not, as with rot, so nothing was accepted; `touch`"
            " it and accept again, or first mend it by verifying without --accept"
        )
    return old


def _unchanged_but_unknown(old: Holding, known: Hashes, made_at: int) -> Iterator[int]:
    """A baseline's files with their old sizes and dates, which the cache lacks or knows by another inode."""
    for index, file in enumerate(old.manifest.files):
        entry = LOCAL.stat(path := old.path_of(index))
        hashed = known.get("/".join(file.path) if old.manifest.is_folder else "")
        if not entry or entry.size != file.size:
            continue
        if hashed is None:
            if entry.modified < made_at:
                yield index
        elif (hashed.modified, Tree(hashed.tops).root) == (entry.modified, file.root) and not looks_untouched(
            LOCAL, path, hashed
        ):
            yield index


def is_known(path: Path, baselines: Path) -> bool:
    """Whether a path has been checked or downloaded. If not, a first check has at most its link to go by."""
    return bool(LOCAL.stat(_baseline(path, baselines)) or download_at(spelled(path)))


def _baseline(path: Path, baselines: Path) -> Path:
    """Where a path's baseline is kept. Early versions went by the path as it was typed.

    It goes by the path's name, so that it outlasts a move behind a symbolic link. An alias under the real
    path leads other names of the same folder to it.
    """
    proper, typed = _key(spelled(path), baselines), _key(path, baselines)
    if LOCAL.stat(proper) or saved_at(spelled(path)):
        return proper
    real = _key(LOCAL.resolve(spelled(path)), baselines)
    alias = read_or_nothing(LOCAL, real.with_suffix(".alias"), 0, HASH)
    others = typed, real, *([baselines / alias.decode()] if alias.isalnum() else [])
    return next(filter(LOCAL.stat, others), proper)


def _key(path: Path, baselines: Path) -> Path:
    return baselines / hashlib.sha256(bytes(path)).hexdigest()[:32]


def check(holding: Holding) -> Findings:
    """Checks a collection, reading every byte."""
    manifest = holding.manifest
    # We would not share a folder of that name, but another program might.
    entries = walk(LOCAL, holding.path, None if any(STAGING in f.path for f in manifest.files) else STAGING)
    found = {
        named(parts) or (manifest.name,): entry for parts, entry in entries if entry.kind is not Kind.FOLDER
    }
    spellings = {
        tuple(map(collision_key, parts)): parts for parts in found.keys() - {f.path for f in manifest.files}
    }
    damaged, missing = [], []
    for index in holding.files:
        file = manifest.files[index]
        listed = file.path
        if listed not in found and LOCAL.stat(holding.path_of(index)):
            # A disk that ignores case or the form of accents may list it under another spelling.
            listed = spellings.get(tuple(map(collision_key, listed)), listed)
        if not (entry := found.pop(listed, None)):
            missing.append(index)
        elif entry[:2] != (Kind.FILE, file.size) or _root(holding.path_of(index), file.size) != file.root:
            damaged.append(index)
    return Findings(damaged, missing, ["/".join(parts) for parts in found])


def _root(path: Path, size: int) -> bytes | None:
    try:
        return Tree(hash_pieces(LOCAL, path, size)).root
    except OSError as error:
        if error.errno not in DAMAGE:
            raise
        return None


class Log:
    """One JSON object a line, only ever added to. It names files, but holds no links."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def add(self, entry: dict[str, Any]) -> None:
        system.touch_private(self.path)
        with open(self.path, "ab") as log:
            # A line that a crash cut short must not swallow this one.
            torn = log.tell() and LOCAL.read(LOCAL.resolve(self.path), log.tell() - 1, 1) != b"\n"
            log.write(b"\n" * torn + json.dumps(entry).encode() + b"\n")
        LOCAL.sync(LOCAL.resolve(self.path))

    def entries(self) -> Iterator[dict[str, Any]]:
        with contextlib.suppress(FileNotFoundError), open(self.path, "rb") as log:
            for line in log:
                with contextlib.suppress(ValueError, KeyError, TypeError):
                    entry = json.loads(line)
                    if all(isinstance(entry[key], str) for key in ("event", "path", "time")):
                        yield entry

    def last_checks(self) -> dict[str, str]:
        """When each path was last read through."""
        return {entry["path"]: entry["time"] for entry in self.entries() if entry["event"] == "checked"}
