"""Finds what differs between two versions of a table, so that a change costs only what it changes.

Records are immutable, and versions of a table share those that have not changed. Comparing their identities
runs no Python code for each record, and cannot miss a change, whoever made it.
"""

from collections.abc import Callable, Container, Mapping
from itertools import compress, filterfalse, islice
from operator import is_not
from typing import Any, TypeVar

KeyT = TypeVar("KeyT")
RecordT = TypeVar("RecordT")
ValueT = TypeVar("ValueT")


def _keeps_keys(old: Mapping[KeyT, object], new: Mapping[KeyT, object]) -> bool:
    """Returns whether `new` begins with the keys of `old`, in which case none needs to be looked up."""
    return [*old] == [*islice(new, len(old))]


def changed_keys(old: Mapping[KeyT, object], new: Mapping[KeyT, object]) -> list[KeyT]:
    """Returns the keys of the removed records, and then those of the added or replaced ones, in order."""
    if old is new:
        return []
    if _keeps_keys(old, new):
        return [*compress(new, map(is_not, new.values(), old.values())), *islice(new, len(old), None)]
    return [*filterfalse(new.__contains__, old), *compress(new, map(is_not, new.values(), map(old.get, new)))]


def keys_with(table: Mapping[str, object], values: Container[object]) -> list[str]:
    """Returns the keys that have any of these values, in order."""
    return [*compress(table, map(values.__contains__, table.values()))]


class DerivedValues:
    """Remembers what functions have returned for each record of a table. Any thread may use it.

    A function must depend only on its record, and be the same object each time.
    """

    def __init__(self) -> None:
        self._known: dict[object, tuple[dict[str, Any], dict[str, Any]]] = {}

    def of(self, table: Mapping[str, RecordT], derive: Callable[[RecordT], ValueT]) -> Mapping[str, ValueT]:
        """Returns `derive(record)` by key, and calls it only for records that have changed since."""
        records, values = self._known.get(derive, ({}, {}))
        if changed := changed_keys(records, table):
            if _keeps_keys(records, table):
                values = values.copy()
            else:
                values = dict(zip(table, map(values.get, table), strict=True))
            values.update((key, derive(table[key])) for key in changed if key in table)
            self._known[derive] = dict(table), values
        return values

    def select(self, table: Mapping[str, RecordT], test: Callable[[RecordT], object]) -> dict[str, RecordT]:
        """Returns the records that pass a test."""
        passed = self.of(table, test)
        return {key: table[key] for key in compress(passed, passed.values())}
