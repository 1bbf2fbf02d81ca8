"""Turns what a person typed after `--exclude` into patterns for each folder that is to be shared.

A typed pattern has two readings: a name, path or wildcard inside a collection, and a path on this machine, as
a shell completes it. Both apply. A pattern that matches nothing under either reading is refused, because its
author believes that something is being kept private. Every call blocks.
"""

import contextlib
import os
from collections import deque
from collections.abc import Collection, Iterator, Sequence
from fnmatch import fnmatchcase
from pathlib import Path

from lanternfish.manifest import shown
from lanternfish.store.disk import LOCAL, Kind, named
from lanternfish.store.selection import FROM_TOP, Parts, Rules
from lanternfish.store.source import StoreError


def resolve_exclusions(
    roots: Sequence[Path], typed: Sequence[str], *, cwd: Path | None = None, remembered: Collection[str] = ()
) -> dict[Path, tuple[str, ...]]:
    """Returns the patterns for each root that has any. Raises StoreError for a pattern that will not do.

    Without `cwd`, only absolute paths are read as paths on this machine. A `remembered` pattern was accepted
    on an earlier occasion, so it may be repeated after its files have gone.
    """
    resolved: dict[Path, list[str]] = {}
    for pattern in typed:
        readings = _readings(roots, pattern, cwd)
        is_new = not any(one in remembered for patterns in readings.values() for one in patterns)
        if pattern and len(roots) > 1:
            _refuse_whole_root(roots, pattern, cwd)
        if pattern and is_new and not any(_matches(root, readings[root]) for root in readings):
            where = shown(roots[0]) if len(roots) == 1 else "any of the folders to share"
            raise StoreError(
                f"The exclusion '{shown(pattern)}' matches nothing inside {where}, so nothing was changed."
                " Check its spelling, or give the path of the file or folder to leave out."
            )
        for root, patterns in readings.items():
            resolved.setdefault(root, []).extend(patterns)
    return {root: tuple(dict.fromkeys(patterns)) for root, patterns in resolved.items()}


def _readings(roots: Sequence[Path], pattern: str, cwd: Path | None) -> dict[Path, list[str]]:
    """The patterns that a typed one stands for, in each root to which it applies."""
    inner = {root: rests for root in roots if (rests := _relative_to(root, pattern, cwd))}
    # A path that leads into one root is no rule for the others, unless it means something there too.
    is_only_a_path = (
        bool(inner) and "/" in pattern.rstrip("/") and not any(_matches(root, [pattern]) for root in roots)
    )
    readings = {} if is_only_a_path else {root: [pattern] for root in roots}
    for root, rest in ((root, rest) for root, rests in inner.items() for rest in rests):
        if is_only_a_path or "/".join(rest) != pattern.removeprefix("./").rstrip("/"):
            readings.setdefault(root, []).append(FROM_TOP + "/".join(rest))
    return readings


def _relative_to(root: Path, pattern: str, cwd: Path | None) -> list[Parts]:
    """Reads a pattern as a path on this machine, and returns what may be left of it after `root`."""
    for path in _spellings(pattern, cwd):
        for top in root, LOCAL.resolve(root):
            if rests := _remainders(path.parts, top.parts):
                return [named(rest) for rest in rests if rest]
    return []


def _remainders(pattern: Parts, names: Parts) -> list[Parts]:
    """What may be left of a pattern after these names. Nothing is, if it has matched one of them already."""
    places, end = {0}, len(pattern)
    for name in names:
        for at in range(end):
            if at in places and pattern[at] == "**":
                places.add(at + 1)
        fitting = (at for at in places - {end} if _fits(name, pattern[at]))
        places = {at + (pattern[at] != "**") for at in fitting} | (places & {end})
    return [pattern[at:] for at in sorted(places)]


def _spellings(pattern: str, cwd: Path | None) -> list[Path]:
    """The absolute path that a pattern names, with and without its folders' symbolic links followed."""
    if not pattern or "\0" in pattern:
        return []
    path = Path(os.path.expanduser(pattern))
    if cwd:
        path = cwd / path
    if not path.is_absolute():
        return []
    return [Path(os.path.normpath(path)), Path(os.path.normpath(LOCAL.resolve(path.parent) / path.name))]


def _fits(name: str, pattern: str) -> bool:
    return name == pattern or fnmatchcase(name, pattern)


def _refuse_whole_root(roots: Sequence[Path], pattern: str, cwd: Path | None) -> None:
    """Refuses a pattern that names one of several roots, which would be shared in spite of it."""
    for root in roots:
        by_name = Rules(exclude=(pattern,)).excludes(named([root.name]))
        by_path = any(() in _remainders(path.parts, root.parts) for path in _spellings(pattern, cwd))
        if by_name or by_path:
            raise StoreError(
                f"The exclusion '{shown(pattern)}' matches all of {shown(root)}, so nothing was changed."
                " To keep that private, take it off the list of paths to share. To leave out something"
                " inside a folder, give its whole path."
            )


def _matches(root: Path, patterns: Sequence[str]) -> bool:
    return any(map(Rules(exclude=tuple(patterns)).excludes, _contents(root)))


def _contents(root: Path) -> Iterator[Parts]:
    """Yields the paths under a folder, shallowest first. A folder that cannot be read is not entered."""
    waiting: deque[tuple[Parts, Path]] = deque([((), LOCAL.resolve(root))])
    while waiting:
        parts, path = waiting.popleft()
        with contextlib.suppress(OSError):
            entry = LOCAL.stat(path)
            for name in LOCAL.names(path) if entry and entry.kind is Kind.FOLDER else []:
                inner = parts + named([name])
                yield inner
                waiting.append((inner, path / name))
