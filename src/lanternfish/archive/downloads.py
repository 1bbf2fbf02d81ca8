"""Which download a path is, or is near.

A download that is not recognised would be taken for somebody's own work, recorded as it stands, and called
intact. So any doubt is a refusal. Every call blocks.
"""

import contextlib
import unicodedata
from pathlib import Path

from lanternfish.manifest import MAX_MANIFEST, Manifest, shown
from lanternfish.manifest.encoding import recover_name
from lanternfish.store import LOCAL, STAGING, Holding, Kind, StoreError, below, saved_at, saved_in, walk
from lanternfish.store.saved import Record, check_format, records_in
from lanternfish.store.source import read_or_nothing


def spelled(path: Path) -> Path:
    """A path as its folders spell it. A disk that ignores case or accents accepts other spellings."""
    found = Path(path.anchor)
    for part in path.parts[1:]:
        listed = part
        with contextlib.suppress(OSError):
            if LOCAL.stat(found / part) and part not in (names := LOCAL.names(found)):
                listed = next((name for name in names if _folded(name) == _folded(part)), part)
        found /= listed
    return found


def _folded(name: str) -> str:
    return unicodedata.normalize("NFD", name).casefold().rstrip(". ")


def download_at(path: Path, *, since: int = 0) -> Holding | None:
    """The download that was last saved under this path, unless that was before `since` (in ns)."""
    damaged = []
    for record in records_in(path.parent):
        manifest = record.manifest() if (record.saved or 1) > since else None
        if not manifest and (record.saved or 0) > since:
            damaged.append(record)
        if not (manifest and _is_same(below(path.parent, manifest.name), path)):
            continue
        # With no note that it was saved, a crash may have come just before that, or the note is lost.
        if record.saved or _was_shown(record, path):
            for later in damaged:
                _refuse_unless_elsewhere(later)
            return _holding(path, record, manifest)
    return None


def _refuse_unless_elsewhere(damaged: Record) -> None:
    """It may be of a newer edition, unless it still names something that no other record accounts for."""
    check_format(LOCAL, damaged.path)
    folder = damaged.path.parent.parent
    name = recover_name(read_or_nothing(LOCAL, damaged.path / "manifest", 0, MAX_MANIFEST))
    others = (manifest.name for record in records_in(folder) if (manifest := record.manifest()))
    if not (name and LOCAL.stat(below(folder, name)) and _folded(name) not in map(_folded, others)):
        raise StoreError(
            f"the record of a later download, {shown(damaged.path)}, is damaged, and that may be a newer"
            " edition of this one, so it cannot be checked; run `lanternfish get` with its link again"
        )


def _is_same(saved: Path, path: Path) -> bool:
    return saved == path or (_folded(saved.name) == _folded(path.name) and spelled(saved) == spelled(path))


def _was_shown(record: Record, path: Path) -> bool:
    return bool(LOCAL.stat(path)) and not LOCAL.stat(record.path / "draft")


def _holding(path: Path, record: Record, manifest: Manifest) -> Holding:
    """The files to check: all that are there, and those that were saved and are now missing."""
    check_format(LOCAL, record.path)
    every, marks = Holding(path, manifest, range(len(manifest.files))), record.marks(manifest)
    files = [f for f in every.files if any(marks[f : f + 1]) or LOCAL.stat(every.path_of(f))]
    if len(files) < len(every.files) and (len(marks) < len(every.files) or max(marks) != 1):
        raise StoreError(
            "the record of which of its files were saved is damaged; run the same `lanternfish get` again"
        )
    return Holding(path, manifest, files, downloaded=True)


def refuse_near_downloads(path: Path) -> None:
    """Refuses a path that is not itself known as a download, but may be part of one or hold one."""
    for place in path, *path.parents:
        with contextlib.suppress(PermissionError):
            if saved_at(place):
                raise StoreError(
                    f"it belongs to a download; to check that against its link, name {shown(place)}"
                )
            _refuse_beside_damage(place)
    with contextlib.suppress(PermissionError):
        for holding in saved_in(path.parent):
            if not LOCAL.stat(holding.path) and _looks_like(path, holding.manifest):
                raise StoreError(
                    f"it looks like the download {holding.manifest.name}, renamed; to check that against"
                    " its link, give it that name again"
                )
    for parts, entry in walk(LOCAL, path, STAGING):
        if entry.kind is Kind.FOLDER:
            _refuse_to_hold(path.joinpath(*parts))


def _refuse_beside_damage(place: Path) -> None:
    for record in records_in(place.parent):
        if not record.manifest():
            check_format(LOCAL, record.path)
        if record.saved and not record.manifest():
            raise StoreError(
                f"it may be a download whose record, {shown(record.path)}, is damaged, so it cannot be"
                " checked; run `lanternfish get` with its link again, or if it is your own, use --accept"
            )


def _refuse_to_hold(folder: Path) -> None:
    for record in records_in(folder):
        manifest = record.manifest()
        if LOCAL.stat(below(folder, manifest.name)) if manifest else record.saved:
            example = f", as in {shown(below(folder, manifest.name))}" if manifest else ""
            raise StoreError(f"it holds downloads; to check those against their links, name each{example}")


def _looks_like(path: Path, manifest: Manifest) -> bool:
    renamed = Holding(path, manifest, ())
    entries = ((LOCAL.stat(renamed.path_of(index)), file) for index, file in enumerate(manifest.files))
    alike = sum(entry is not None and entry[:2] == (Kind.FILE, file.size) for entry, file in entries)
    return 2 * alike > len(manifest.files)
