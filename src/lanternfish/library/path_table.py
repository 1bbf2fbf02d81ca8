"""Finds the records of the shared paths above and inside a path, without looking at all the others."""

from collections.abc import Iterator, MutableMapping
from functools import lru_cache
from pathlib import PurePath
from typing import TYPE_CHECKING

from lanternfish.manifest.names import file_name_collision_key
from lanternfish.store import to_manifest_names
from lanternfish.store.selection import PathComponents

if TYPE_CHECKING:
    from lanternfish.library.records import SharedPathRecord


@lru_cache(maxsize=1 << 16)
def components(root: str) -> PathComponents:
    """Splits a path into the names that a manifest would have for its components."""
    return to_manifest_names(PurePath(root).parts)


@lru_cache(maxsize=1 << 16)
def parents(root: str) -> tuple[str, ...]:
    return tuple(map(str, PurePath(root).parents))


def rebased(path: str, old: str, new: str) -> str:
    """Returns what a path at or inside `old` becomes when that is renamed to `new`."""
    return str(PurePath(new, PurePath(path).relative_to(old)))


@lru_cache(maxsize=1 << 16)
def folded_components(root: str) -> PathComponents:
    """Splits a path into components, normalised as a case-insensitive file system would compare them."""
    return tuple(map(file_name_collision_key, components(root)))


class PathTable(dict[str, "SharedPathRecord"]):
    """The records of shared paths, with indexes that spare a catalogue's every path a scan of the others."""

    def __init__(self, records: dict[str, "SharedPathRecord"]) -> None:
        """A copy shares its original's indexes, which only grow, and so may name keys that a table lacks."""
        super().__init__(records)
        self._keys_at: dict[PathComponents, dict[str, None]] = {}
        self._keys_within: dict[PathComponents, dict[str, None]] = {}
        self._keys_with_overrides: dict[str, None] = {}
        if isinstance(records, PathTable):
            vars(self).update(vars(records))
        else:
            for key, path in records.items():
                self._index(key, path)

    def __setitem__(self, key: str, path: "SharedPathRecord") -> None:
        super().__setitem__(key, path)
        self._index(key, path)

    # A dict's own versions of these would bypass the indexes.
    update, setdefault = MutableMapping.update, MutableMapping.setdefault

    def above_or_within(self, top: PathComponents) -> Iterator["SharedPathRecord"]:
        # Another thread may add to an index, so each is copied in one step.
        above = (key for depth in range(len(top)) for key in [*self._keys_at.get(top[:depth], ())])
        return (self[key] for key in (*above, *self._keys_within.get(top, ())) if key in self)

    def with_overrides(self) -> dict[str, "SharedPathRecord"]:
        return {key: self[key] for key in [*self._keys_with_overrides] if key in self}

    def _index(self, key: str, path: "SharedPathRecord") -> None:
        if (path.proposal or path).waived:
            self._keys_with_overrides[key] = None
        if path.root:
            self._keys_at.setdefault(top := folded_components(path.root), {})[key] = None
            for depth in range(len(top)):
                self._keys_within.setdefault(top[: depth + 1], {})[key] = None
