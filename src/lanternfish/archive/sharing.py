"""Keeps a shared folder's links alive while the folder changes, and tells its owner what has changed.

Each link that is given out is recorded, with all that it takes to serve it. Every call blocks.
"""

import contextlib
import errno
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from lanternfish.archive.bags import open_shared_path
from lanternfish.manifest import Manifest, shown
from lanternfish.manifest.names import likeness
from lanternfish.store import LOCAL, STAGING, Changes, Kind, SharedPath, StoreError, named, staging_name, walk
from lanternfish.store.hashes import Hashes, load, record_of, save

# Of one path. Beyond it, links that cannot be served are forgotten first, and then the oldest.
MAX_LINKS = 32
NAMES_SHOWN = 3

ORDER = "order"  # lists the records beside it, the latest first
PUBLIC = ".public"
_Record = tuple[str, Hashes]  # the collection's name, and its files


class Given(NamedTuple):
    """A link that was given out."""

    shared_path: SharedPath
    public: bool


@dataclass(frozen=True, slots=True)
class Offering:
    shared_path: SharedPath
    earlier: list[Given]  # to be served as well
    notice: str | None


def resume(path: Path, cache: Path, uri: str, public: bool) -> Offering:
    """Keeps to the link that was being served, whatever has happened to the files or their disk."""
    given = _given(path, cache)
    shared_path = next((one.shared_path for one in given if str(one.shared_path.manifest.uri) == uri), None)
    if shared_path is None:
        return offer(path, cache, public)
    return _offering(shared_path, given, cache, public, _additions(shared_path))


def offer(path: Path, cache: Path, public: bool) -> Offering:
    """Shares what is there now, and with it each earlier link whose files are all still there."""
    given = _given(path, cache)
    last = given[0].shared_path if given else None
    try:
        shared_path = open_shared_path(path, cache)
    except StoreError as error:
        # Something that was added cannot be shared, which is no reason to stop serving the rest.
        was_served = LOCAL.stat(record_of(cache, LOCAL.resolve(path), ".links"))
        if last and was_served and given[0].public >= public and _is_whole(last):
            return _offering(last, given, cache, public, f"It is shared as it was before, since {error}.")
        raise
    notice = None
    if last and last.manifest.uri != shared_path.manifest.uri:
        served = _is_part(last.manifest, shared_path.manifest) and given[0].public >= public
        fate = "still" if served else "no longer"
        notice = (
            f"{shared_path.manifest.name} has changed, so it has a new link. The old one is {fate} served."
        )
    return _offering(shared_path, given, cache, public, notice)


def last_shared(path: Path, cache: Path) -> Manifest | None:
    return next((one.shared_path.manifest for one in _given(path, cache)), None)


def withdraw(path: Path, cache: Path) -> None:
    """Forgets the links, so that sharing the path again does not bring them back."""
    folder = record_of(cache, LOCAL.resolve(path), ".links")
    LOCAL.make_folder(folder)
    for name in LOCAL.names(folder):
        LOCAL.remove(folder / name)
    LOCAL.sync(folder)


def _given(path: Path, cache: Path) -> list[Given]:
    """The latest first."""
    root = LOCAL.resolve(path)
    folder = record_of(cache, root, ".links")
    if not LOCAL.stat(folder):
        # Early versions kept only the hashes of the last reading, and not whether it was public.
        hashes = load(LOCAL, record_of(cache, root), Hashes)
        return [Given(SharedPath(LOCAL, root, path.name, hashes), False)] if hashes else []
    given = []
    for name in load(LOCAL, folder / ORDER, list[str]) or sorted(set(LOCAL.names(folder)) - {ORDER}):
        if record := load(LOCAL, folder / name, _Record):
            given.append(Given(SharedPath(LOCAL, root, *record), name.endswith(PUBLIC)))
    return given


def _remember(given: list[Given], folder: Path) -> None:
    """A sound record is never written again, so no crash can cost a link."""
    names = [staging_name(one.shared_path.manifest.uri) + PUBLIC * one.public for one in given]
    for name, one in zip(names, given, strict=True):
        if not load(LOCAL, folder / name, _Record):
            save(LOCAL, folder / name, (one.shared_path.manifest.name, one.shared_path.hashes()))
    if names != load(LOCAL, folder / ORDER, list[str]):
        save(LOCAL, folder / ORDER, names)
        with contextlib.suppress(OSError):
            for name in set(LOCAL.names(folder)) - {ORDER, *names}:
                LOCAL.remove(folder / name)


def _offering(
    shared_path: SharedPath, given: list[Given], cache: Path, public: bool, notice: str | None
) -> Offering:
    others = [one for one in given if one.shared_path.manifest.uri != shared_path.manifest.uri]
    others.sort(key=lambda one: not _is_part(one.shared_path.manifest, shared_path.manifest))
    kept = [Given(shared_path, public), *others][:MAX_LINKS]
    _remember(kept, record_of(cache, shared_path.path, ".links"))
    # Those who hold a link that was hidden must not learn the address from a later one that is public.
    # Serving both would let them, so the hidden one lapses.
    earlier = [
        Given(one.shared_path, public)
        for one in kept[1:]
        if _is_part(one.shared_path.manifest, shared_path.manifest) and one.public >= public
    ]
    return Offering(shared_path, earlier, notice)


def _is_part(old: Manifest, new: Manifest) -> bool:
    return old.is_folder == new.is_folder and set(old.files) <= set(new.files)


def _is_whole(shared_path: SharedPath) -> bool:
    try:
        return not shared_path.changes().files
    except OSError:
        return False


def _additions(shared_path: SharedPath) -> str | None:
    """File managers leave hidden files everywhere, and those are not worth a word."""
    ours = {tuple(map(likeness, file.path)) for file in shared_path.manifest.files}
    with contextlib.suppress(OSError):
        added = [
            named(parts)
            for parts, entry in walk(LOCAL, shared_path.path, STAGING)
            if parts
            and entry.kind is Kind.FILE
            and not parts[-1].startswith(".")
            and tuple(map(likeness, named(parts))) not in ours
        ]
        if added:
            return f"Added, and not part of its link: {_some(added)}. For a new link, share it again."
    return None


class Condition(NamedTuple):
    sound_bytes: int
    notice: str | None


def survey(shared_path: SharedPath) -> Condition:
    """What can still be served, and what the owner should do about the rest."""
    manifest, where = shared_path.manifest, shown(shared_path.path)
    try:
        changes = shared_path.changes()
    except OSError as error:
        cause = "has gone" if error.errno == errno.ENODEV else f"cannot be read ({error.strerror})"
        return Condition(0, f"{where} {cause}. Check its disk; it is served again as soon as it is back.")
    if not changes.files:
        return Condition(manifest.total_bytes, None)
    notice = (
        f"Readers cannot finish {manifest.name}: {'; '.join(_clauses(manifest, changes))}. To keep its link,"
        f" put the originals back, or fetch them from others with `lanternfish verify {where}`."
    )
    if changes.missing or changes.edited:
        notice += f" To publish it as it is now, under a new link: `lanternfish share {where}`."
    return Condition(manifest.total_bytes - sum(manifest.files[f].size for f in changes.files), notice)


def _clauses(manifest: Manifest, changes: Changes) -> Iterator[str]:
    kinds = {"changed": changes.edited, "gone": changes.missing, "been damaged": changes.damaged}
    for what, files in kinds.items():
        if files:
            yield f"{_some([manifest.files[f].path for f in files])} {'have' if files[1:] else 'has'} {what}"


def _some(paths: Sequence[tuple[str, ...]]) -> str:
    more = f" and {len(paths) - NAMES_SHOWN:,} more" if paths[NAMES_SHOWN:] else ""
    return ", ".join("/".join(parts) for parts in paths[:NAMES_SHOWN]) + more
