"""A limit on the total disk space that several downloads use."""

import threading
from collections.abc import Container, Mapping

from lanternfish.manifest import ShareUri


class DiskQuota:
    """Tracks the bytes that each collection uses or has reserved, against a limit. Thread-safe."""

    def __init__(self, limit: int | None) -> None:
        self._limit = limit
        self._lock = threading.Lock()
        self._sizes: dict[ShareUri, int] = {}
        self._recent: set[ShareUri] = set()  # The collections that reserved space since the last recount.

    def reserve(self, uri: ShareUri, size: int, spare: int = 0) -> bool:
        """Reserves `size` bytes. Returns False if the collection is new, and would not leave `spare`."""
        with self._lock:
            fits = self._limit is None or sum(self._sizes.values()) + size + spare <= self._limit
            if not fits and uri not in self._sizes:
                return False
            self._sizes[uri] = size
            self._recent.add(uri)
            return True

    def release(self, uri: ShareUri) -> None:
        with self._lock:
            self._sizes.pop(uri, None)
            self._recent.discard(uri)

    def reset_to_measured_sizes(self, on_disk: Mapping[ShareUri, int], exact: Container[ShareUri]) -> None:
        """Replaces the tracked sizes with those of the copies on disk, of which some are `exact`.

        A reservation that has not stored anything yet is kept until the following recount.
        """
        with self._lock:
            pending = (uri for uri in self._recent if not (uri in on_disk and uri in exact))
            self._sizes = {**on_disk, **{uri: self._sizes[uri] for uri in pending}}
            self._recent = set()
