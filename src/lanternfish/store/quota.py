"""A limit on the room that several downloads take together."""

import threading
from collections.abc import Mapping

from lanternfish.manifest import ShareUri


class Quota:
    """The room that each collection takes or has reserved. Any thread may call it."""

    def __init__(self, limit: int | None) -> None:
        self._limit = limit
        self._lock = threading.Lock()
        self._sizes: dict[ShareUri, int] = {}
        self._recent: set[ShareUri] = set()  # reserved since the last recount

    def size_of(self, uri: ShareUri) -> int | None:
        return self._sizes.get(uri)

    def reserve(self, uri: ShareUri, size: int) -> bool:
        """Returns False if the collection is new and does not fit."""
        with self._lock:
            fits = self._limit is None or sum(self._sizes.values()) + size <= self._limit
            if not fits and uri not in self._sizes:
                return False
            self._sizes[uri] = size
            self._recent.add(uri)
            return True

    def release(self, uri: ShareUri) -> None:
        with self._lock:
            self._sizes.pop(uri, None)
            self._recent.discard(uri)

    def recount(self, on_disk: Mapping[ShareUri, int]) -> None:
        """Takes what was found on disk. A reservation that has stored nothing survives one recount."""
        with self._lock:
            self._sizes = {**on_disk, **{uri: self._sizes[uri] for uri in self._recent}}
            self._recent = set()
