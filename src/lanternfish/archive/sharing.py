"""Keeps a shared folder's links alive while the folder changes, and tells its owner what has changed.

Each link that is given out is recorded, with all that it takes to serve it. Every call blocks.
"""

import contextlib
import errno
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

from lanternfish.archive.bags import open_shared_path
from lanternfish.manifest import Manifest, shown
from lanternfish.manifest.names import likeness
from lanternfish.store import AS_BEFORE, LOCAL, Changes, Rules, SharedPath, StoreError, staging_name
from lanternfish.store.hashes import Hashes, load, record_of, save
from lanternfish.store.selection import is_hidden, recall_rules, remember_rules, select, some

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


def rules_for(path: Path, cache: Path, asked: Rules = AS_BEFORE) -> Rules:
    try:
        return asked.over(recall_rules(LOCAL, cache, LOCAL.resolve(path)) or AS_BEFORE)
    except StoreError:
        if asked.exclude is None:
            raise
        return asked  # it replaces the exclusions that were lost, and the other choices default to safety


def unless_recorded(path: Path, cache: Path, rules: Rules) -> Rules:
    """A transfer's own copy of its rules may be out of date, so it counts only if the record has gone."""
    return AS_BEFORE if recall_rules(LOCAL, cache, LOCAL.resolve(path)) else rules


def resume(path: Path, cache: Path, uri: str, public: bool, rules: Rules = AS_BEFORE) -> Offering:
    """Resumes the link that was being served, whatever has happened to the files or their disk."""
    given = _given(path, cache)
    shared_path = next((one.shared_path for one in given if str(one.shared_path.manifest.uri) == uri), None)
    if shared_path is None or _has_excluded(shared_path.manifest, rules_for(path, cache, rules)):
        return offer(path, cache, public, rules)
    rules = rules_for(path, cache, rules)
    remarks = filter(None, [_additions(shared_path, rules), _exposure(shared_path.manifest, rules)])
    return _offering(shared_path, given, cache, public, " ".join(remarks) or None)


def offer(path: Path, cache: Path, public: bool, rules: Rules = AS_BEFORE) -> Offering:
    """Shares what is there now, and with it each earlier link whose files are all still there.

    A link with a file that is now excluded is forgotten, since its owner wants that file kept in.
    """
    is_new_choice = rules != AS_BEFORE
    given, rules = _given(path, cache), rules_for(path, cache, rules)
    last = given[0] if given else None
    given = [one for one in given if not _has_excluded(one.shared_path.manifest, rules)]
    try:
        shared_path = open_shared_path(path, cache, rules)
    except StoreError as error:
        # Something that was added cannot be shared, which is no reason to stop serving the rest.
        was_served = LOCAL.stat(record_of(cache, LOCAL.resolve(path), ".links"))
        if last and last in given and was_served and last.public >= public and _is_whole(last.shared_path):
            notice = f"It is shared as it was before, since {error}."
            return _offering(last.shared_path, given, cache, public, notice)
        raise
    if is_new_choice:
        remember_rules(cache, shared_path.path, rules)
    offering = _offering(shared_path, given, cache, public, None)
    manifest, earlier = shared_path.manifest, [one.shared_path.manifest for one in offering.earlier]
    remarks = []
    if last and (old := last.shared_path.manifest.uri) != manifest.uri:
        fate = "still" if any(one.uri == old for one in earlier) else "no longer"
        remarks.append(f"{manifest.name} has changed, so it has a new link. The old one is {fate} served.")
    remarks += _omissions(shared_path)
    if not all(_is_part(one, manifest) for one in earlier):
        remarks.append("An earlier link still gives out hidden files. To end it, add --exclude '.*'.")
    return replace(offering, notice=" ".join(remarks) or None)


def _exposure(manifest: Manifest, rules: Rules) -> str | None:
    """Early versions took in hidden files without a word."""
    if rules.hidden or not (hidden := [file.path for file in manifest.files if is_hidden(file.path)]):
        return None
    return f"Its link gives out hidden files: {_some(hidden)}. To end that, share it with --exclude '.*'."


def _has_excluded(manifest: Manifest, rules: Rules) -> bool:
    return manifest.is_folder and any(rules.excludes(file.path) for file in manifest.files)


def _omissions(shared_path: SharedPath) -> Iterator[str]:
    left_out, name = shared_path.left_out, shared_path.manifest.name
    if left_out.hidden:
        yield f"Left out of {name} as hidden or system files: {_some(left_out.hidden)}."
    if left_out.excluded:
        yield f"Excluded from {name}: {_some(left_out.excluded)}."
    if left_out.unacceptable:
        yield f"Skipped in {name}, as they cannot be shared: {_some(list(left_out.unacceptable))}."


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
    """The links that were given out for a path, the latest first."""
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
    """Saves the links. A sound record is never written again, so no crash can cost a link."""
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
    living = [one for one in others if _lives_on(one.shared_path, shared_path.manifest)]
    others.sort(key=lambda one: one not in living)
    kept = [Given(shared_path, public), *others][:MAX_LINKS]
    _remember(kept, record_of(cache, shared_path.path, ".links"))
    # Those who hold a link that was hidden must not learn the address from a later one that is public.
    # Serving both would let them, so the hidden one lapses.
    earlier = [Given(one.shared_path, public) for one in kept[1:] if one in living and one.public >= public]
    return Offering(shared_path, earlier, notice)


def _lives_on(old: SharedPath, new: Manifest) -> bool:
    """Whether its files are all still there, counting hidden ones, which the new link may have left out."""
    beyond = set(old.manifest.files) - set(new.files)
    if old.manifest.is_folder != new.is_folder:
        return False
    return not beyond or (all(is_hidden(file.path) for file in beyond) and _is_whole(old))


def _is_part(old: Manifest, new: Manifest) -> bool:
    return old.is_folder == new.is_folder and set(old.files) <= set(new.files)


def _is_whole(shared_path: SharedPath) -> bool:
    try:
        return not shared_path.changes().files
    except OSError:
        return False


def _additions(shared_path: SharedPath, rules: Rules) -> str | None:
    ours = {tuple(map(likeness, file.path)) for file in shared_path.manifest.files}
    with contextlib.suppress(OSError, StoreError):
        there = select(LOCAL, shared_path.path, rules).files
        added = sorted(parts for parts in there if parts and tuple(map(likeness, parts)) not in ours)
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
    return some([shown("/".join(parts)) for parts in paths], NAMES_SHOWN)
