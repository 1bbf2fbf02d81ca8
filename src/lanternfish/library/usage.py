"""Totals of what has been served from each published collection, over all its editions.

Only one number is kept for a collection. Nothing records who fetched what, or when.
"""

import contextlib

import msgspec

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.records import PublishedCollection

SAVED_USAGE_KEY = "bytes served"
SIGNIFICANT_DIGITS = 2


class UsageTotals:
    """The bytes that have been served from each collection, by its `key`."""

    def __init__(self, saved: bytes | None) -> None:
        self._bytes: dict[str, int] = {}
        with contextlib.suppress(msgspec.DecodeError):
            self._bytes = msgspec.msgpack.decode(saved or b"", type=dict[str, int])

    def add(self, key: str, size: int) -> None:
        self._bytes[key] = max(0, self._bytes.get(key, 0) + size)

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self._bytes)

    def describe(self, choices: LibrarySnapshot, listing: PublishedCollection) -> dict[str, int]:
        """Returns a collection's rounded bytes, and the number of whole downloads that they amount to."""
        served = self._bytes.get(listing.key, 0)
        size = next((one.size for one in choices.issued_links_of_path(listing.root)), 0)
        return {"served_bytes": _rounded(served), "downloads": _rounded(round(served / size)) if size else 0}

    def describe_all(self, choices: LibrarySnapshot) -> dict[str, dict[str, int]]:
        return {listing.path: self.describe(choices, listing) for listing in choices.listings}


def _rounded(number: int) -> int:
    return round(number, SIGNIFICANT_DIGITS - len(str(number)))
