"""Converts the patterns typed after `--exclude` into patterns for each folder that is to be shared.

A typed pattern can be interpreted in two ways: as a name, path or wildcard inside a collection, or as a path
on this machine, such as a shell completes. Both interpretations apply. A pattern that matches nothing either
way is refused, because the user wrongly believes that it keeps something private. Every function here blocks.
"""

import contextlib
import os
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from pathlib import Path

from lanternfish.manifest import shown
from lanternfish.manifest.names import file_name_collision_key
from lanternfish.store.disk import LOCAL_DISK, EntryKind, to_manifest_names
from lanternfish.store.selection import ROOT_ANCHORED_PATTERN_PREFIX, FileSelectionRules, PathComponents
from lanternfish.store.source import StoreError


def resolve_exclusions(
    roots: Sequence[Path],
    typed: Sequence[str],
    *,
    unnamed: Sequence[Path] = (),
    cwd: Path | None = None,
    remembered: Mapping[Path, Collection[str]] | None = None,
    given_out: Callable[[Path], Iterable[PathComponents]] = lambda _: (),
) -> dict[Path, tuple[str, ...]]:
    """Returns the exclusion patterns for each shared path that has any.

    Raises StoreError for a pattern that matches nothing, or that matches a whole shared path. Without `cwd`,
    only absolute patterns are interpreted as paths on this machine. A `remembered` pattern was accepted
    earlier for the same path, so it may be repeated even after the files that it matched have been deleted.
    A pattern may also match a file that was `given_out` and has been deleted, whose copies it withdraws.

    The `unnamed` paths are shared too, but a pattern applies to them only as a path that leads into them.
    """
    resolved: dict[Path, list[str]] = {}
    for pattern in typed:
        interpretations = _interpretations(roots, pattern, cwd, unnamed)
        is_new = not remembered or all(
            {*patterns}.isdisjoint(remembered[root]) for root, patterns in interpretations.items()
        )
        if whole := matches_a_whole_path(roots, unnamed, pattern, cwd, follows_links=True):
            raise StoreError(
                f"The exclusion '{shown(pattern)}' matches all of {shown(whole)}, "
                + ("so it was not added." if is_new else "which would still be shared.")
                + " To keep that private, take it off the list of paths to share. To leave out something"
                " inside a folder, give its whole path."
            )
        matches = (
            _matches(root, patterns) or any(map(_rules(patterns).excludes, given_out(root)))
            for root, patterns in interpretations.items()
        )
        if pattern and is_new and not any(matches):
            where = shown(roots[0]) if len(roots) == 1 else "any of the folders that you named"
            raise StoreError(
                f"The exclusion '{shown(pattern)}' matches nothing inside {where}, so it was not added."
                " Check its spelling, or give the path of the file or folder to leave out."
            )
        for root, patterns in interpretations.items():
            resolved.setdefault(root, []).extend(patterns)
    return {root: tuple(dict.fromkeys(patterns)) for root, patterns in resolved.items()}


def matches_a_whole_path(
    roots: Sequence[Path],
    unnamed: Sequence[Path],
    pattern: str,
    cwd: Path | None,
    *,
    follows_links: bool = False,
) -> Path | None:
    """Returns a path to share that a pattern matches entirely. That is a mistake, since it would go out."""

    def covers(root: Path, start: Path | None) -> bool:
        spellings = _spellings(pattern, start, follows_links=follows_links)
        return any(() in _remainders(path.parts, root.parts) for path in spellings)

    for root in roots if pattern and len(roots) > 1 else ():
        if _rules([pattern]).excludes(to_manifest_names([root.name])) or covers(root, cwd):
            return root
    return next((root for root in unnamed if covers(root, _cwd_for_unnamed(pattern, cwd))), None)


def interpret_without_reading(
    spellings: Sequence[Path], pattern: str, cwd: Path | None, *, is_named: bool = True
) -> list[str]:
    """Returns the patterns that a typed one may stand for in one folder, following no symbolic link."""
    if pattern.startswith(ROOT_ANCHORED_PATTERN_PREFIX):
        return [pattern] * is_named
    cwd = cwd if is_named else _cwd_for_unnamed(pattern, cwd)
    path = Path(os.path.normpath((cwd or Path()) / os.path.expanduser(pattern)))
    rests = (rest for top in spellings if path.is_absolute() for rest in _remainders(path.parts, top.parts))
    inner = {"/".join(to_manifest_names(rest)) for rest in rests if rest}
    if is_named:
        inner.discard(pattern.removeprefix("./").rstrip("/"))
    return [pattern] * is_named + [ROOT_ANCHORED_PATTERN_PREFIX + rest for rest in sorted(inner)]


def patterns_within(folder: PathComponents, pattern: str) -> list[str]:
    """Returns what a stored exclusion by path says of a subfolder, comparing names as it does."""
    parts, names = tuple(pattern.split("/")), tuple(map(file_name_collision_key, folder))
    rests = _remainders(tuple(map(file_name_collision_key, parts)), names)
    return ["/".join(parts[-len(rest) :]) for rest in rests if rest]


def _cwd_for_unnamed(pattern: str, cwd: Path | None) -> Path | None:
    """A pattern that begins with `**` would lead from `cwd` into every folder, and so names none of them."""
    return None if pattern.startswith("**") else cwd


def _interpretations(
    roots: Sequence[Path], pattern: str, cwd: Path | None, unnamed: Sequence[Path]
) -> dict[Path, list[str]]:
    """Returns the exclusion patterns that one typed pattern stands for, by shared path."""
    inner = {root: rests for root in roots if (rests := _relative_to(root, pattern, cwd))}
    for root in unnamed:
        if rests := _relative_to(root, pattern, _cwd_for_unnamed(pattern, cwd)):
            inner[root] = rests
    # A file path that points inside one shared folder does not apply to the other shared folders, unless it
    # also matches something as a relative pattern.
    is_only_a_path = (
        bool(inner) and "/" in pattern.rstrip("/") and not any(_matches(root, [pattern]) for root in roots)
    )
    named = {*roots}
    interpretations = {} if is_only_a_path else {root: [pattern] for root in roots}
    for root, rest in ((root, rest) for root, rests in inner.items() for rest in rests):
        if is_only_a_path or root not in named or "/".join(rest) != pattern.removeprefix("./").rstrip("/"):
            interpretations.setdefault(root, []).append(ROOT_ANCHORED_PATTERN_PREFIX + "/".join(rest))
    return interpretations


def _relative_to(root: Path, pattern: str, cwd: Path | None) -> list[PathComponents]:
    """Interprets a pattern as a path on this machine, and returns its possible forms relative to `root`."""
    for path in _spellings(pattern, cwd):
        for top in root, LOCAL_DISK.resolve(root):
            if rests := _remainders(path.parts, top.parts):
                return [to_manifest_names(rest) for rest in rests if rest]
    return []


def _remainders(pattern: PathComponents, names: PathComponents) -> list[PathComponents]:
    """Matches the start of a wildcard pattern against a path, and returns each possible unmatched rest.

    An empty rest means that the pattern matches the path itself or one of its ancestors.
    """
    places, end = {0}, len(pattern)
    for name in names:
        for at in range(end):
            if at in places and pattern[at] == "**":
                places.add(at + 1)
        fitting = (at for at in places - {end} if _fits(name, pattern[at]))
        places = {at + (pattern[at] != "**") for at in fitting} | (places & {end})
    return [pattern[at:] for at in sorted(places)]


def _spellings(pattern: str, cwd: Path | None, *, follows_links: bool = True) -> list[Path]:
    """The absolute path that a pattern names, with and without its folders' symbolic links followed."""
    if not pattern or "\0" in pattern:
        return []
    path = Path(os.path.expanduser(pattern))
    if cwd:
        path = cwd / path
    if not path.is_absolute():
        return []
    followed = [LOCAL_DISK.resolve(path.parent) / path.name] if follows_links else []
    return [Path(os.path.normpath(one)) for one in (path, *followed)]


def _fits(name: str, pattern: str) -> bool:
    return name == pattern or any(fnmatchcase(name, one) for one in (pattern, pattern.replace("[^", "[!")))


def _matches(root: Path, patterns: Sequence[str]) -> bool:
    return any(map(_rules(patterns).excludes, _contents(root)))


def _rules(patterns: Sequence[str]) -> FileSelectionRules:
    return FileSelectionRules(exclude=tuple(patterns))


def _contents(root: Path) -> Iterator[PathComponents]:
    """Yields the paths under a folder, shallowest first. A folder that cannot be read is not entered."""
    waiting: deque[tuple[PathComponents, Path]] = deque([((), LOCAL_DISK.resolve(root))])
    while waiting:
        parts, path = waiting.popleft()
        with contextlib.suppress(OSError):
            entry = LOCAL_DISK.stat(path)
            for name in LOCAL_DISK.list_folder(path) if entry and entry.kind is EntryKind.FOLDER else []:
                inner = parts + to_manifest_names([name])
                yield inner
                waiting.append((inner, path / name))
