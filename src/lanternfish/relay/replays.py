"""Detects replayed CREATE cells.

The first message of a handshake can be replayed. Without this check, the previous hop could make a relay
repeat the same extension or request many times, in a pattern that an accomplice could recognise.
"""

from array import array
from bisect import bisect_left, insort
from collections.abc import Iterator

from lanternfish.host import REPLAY_PAGE_KEY_PREFIX, UNSYNCED_VALUE_KEY, Host, budget

# The replay cache keeps two generations of this many entries. When the newer is full, the older is discarded.
REPLAY_CACHE_ENTRIES_PER_GENERATION = budget.REPLAY_MARKS.max_entries // 2
# A CREATE is remembered by this many bytes of its ephemeral key. An attacker cannot aim for a collision with
# a key that it has not seen.
_FINGERPRINT_BYTES = 8

# The fingerprints are saved in a ring of pages, so that each save writes little.
SAVED_REPLAY_PAGE_KEY = REPLAY_PAGE_KEY_PREFIX + "{}"
# The number of the first page after the last gap. It is saved together with the new onion key.
SAVED_LAST_GAP_KEY = "last-replay-gap"
FINGERPRINTS_PER_PAGE = 256
SAVED_PAGES = 2 * REPLAY_CACHE_ENTRIES_PER_GENERATION // FINGERPRINTS_PER_PAGE
REPLAY_SAVE_DELAY_S = 5.0  # A power cut forgets the CREATE cells of at most this many seconds.
# The latest fingerprints are also written at once, without a sync, so that a killed process keeps them. They
# cover the newest page and the one before it, which may still be on its way to the disk.
MAX_UNSYNCED_FINGERPRINTS = 2 * FINGERPRINTS_PER_PAGE
_PAGE_NUMBER_BYTES = 8


class ReplayCache:
    """A bounded set of the CREATE cells that a relay has recently accepted."""

    def __init__(self) -> None:
        # Each generation is a sorted array, because a set of integers would take over ten times the memory.
        self._newer, self._older = array("Q"), array("Q")

    def __contains__(self, create: bytes) -> bool:
        fingerprint = _fingerprint(create)
        return _holds(self._newer, fingerprint) or _holds(self._older, fingerprint)

    def add(self, create: bytes) -> None:
        self.add_fingerprint(_fingerprint(create))

    def add_fingerprint(self, fingerprint: int) -> None:
        if len(self._newer) >= REPLAY_CACHE_ENTRIES_PER_GENERATION:
            self._older, self._newer = self._newer, array("Q")
        if not _holds(self._newer, fingerprint):
            insort(self._newer, fingerprint)


class ReplayLog:
    """Saves what a replay cache holds, so that it outlasts a restart as the onion keys do."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._timer = host.timer(self.save)
        # The newest page: its serial number, and then its fingerprints.
        self._page = max(self._saved_pages(), default=bytes(_PAGE_NUMBER_BYTES))
        latest = host.load_saved_value(UNSYNCED_VALUE_KEY) or b""
        self._latest = latest + bytes(-len(latest) % _FINGERPRINT_BYTES)  # A power cut may leave any length.
        saved = set(self._saved_fingerprints())
        if rescued := [each for each in _split(self._latest) if each not in saved]:
            for fingerprint in rescued:
                self._add_to_page(fingerprint)
            self._save_page()
        # If the pages hold none of the latest fingerprints, the disk may have refused earlier ones too.
        # An empty value is one for which the disk had no room at all.
        self.has_gap = (
            len(set(rescued)) >= MAX_UNSYNCED_FINGERPRINTS
            or host.load_saved_value(UNSYNCED_VALUE_KEY) == b""
            or self._lacks_a_page()
        )
        if self.has_gap:
            # A full disk may take the pages but not the new key, so a skipped page keeps the gap visible.
            self._page = (self._page_number + 2).to_bytes(_PAGE_NUMBER_BYTES)
            self._save_page()
            host.save_value(SAVED_LAST_GAP_KEY, self._page[:_PAGE_NUMBER_BYTES])
        if host.load_saved_value(UNSYNCED_VALUE_KEY) is None:
            # This creates the value's file now, because the disk may later have no inode or room for it.
            host.save_value(UNSYNCED_VALUE_KEY, b"\0")

    def restore_cache(self) -> ReplayCache:
        cache = ReplayCache()
        for fingerprint in self._saved_fingerprints():
            cache.add_fingerprint(fingerprint)
        return cache

    def append(self, create: bytes, now: float) -> None:
        self._add_to_page(fingerprint := _fingerprint(create))
        self._timer.set_no_later_than(now + REPLAY_SAVE_DELAY_S)
        self._latest += fingerprint.to_bytes(_FINGERPRINT_BYTES)
        self._latest = self._latest[-MAX_UNSYNCED_FINGERPRINTS * _FINGERPRINT_BYTES :]
        self._host.save_value(UNSYNCED_VALUE_KEY, self._latest)

    def save(self, now: float) -> None:
        self._save_page()

    def _lacks_a_page(self) -> bool:
        """Whether a page is missing from the ring since the last gap."""
        last_gap = int.from_bytes(self._host.load_saved_value(SAVED_LAST_GAP_KEY) or b"")
        expected = range(max(last_gap, self._page_number - SAVED_PAGES + 1), self._page_number)
        found = {int.from_bytes(page[:_PAGE_NUMBER_BYTES]) for page in self._saved_pages()}
        return not found.issuperset(expected)

    def _add_to_page(self, fingerprint: int) -> None:
        if len(self._page) >= _PAGE_NUMBER_BYTES + FINGERPRINTS_PER_PAGE * _FINGERPRINT_BYTES:
            self._save_page()
            self._page = (self._page_number + 1).to_bytes(_PAGE_NUMBER_BYTES)
        self._page += fingerprint.to_bytes(_FINGERPRINT_BYTES)

    def _save_page(self) -> None:
        self._host.save_value(SAVED_REPLAY_PAGE_KEY.format(self._page_number % SAVED_PAGES), self._page)

    def _saved_fingerprints(self) -> Iterator[int]:
        for page in sorted(self._saved_pages()):
            yield from _split(page[_PAGE_NUMBER_BYTES:])

    def _saved_pages(self) -> list[bytes]:
        keys = map(SAVED_REPLAY_PAGE_KEY.format, range(SAVED_PAGES))
        return list(filter(None, map(self._host.load_saved_value, keys)))

    @property
    def _page_number(self) -> int:
        return int.from_bytes(self._page[:_PAGE_NUMBER_BYTES])


def _holds(generation: "array[int]", fingerprint: int) -> bool:
    place = bisect_left(generation, fingerprint)
    return place < len(generation) and generation[place] == fingerprint


def _split(fingerprints: bytes) -> Iterator[int]:
    for start in range(0, len(fingerprints), _FINGERPRINT_BYTES):
        yield int.from_bytes(fingerprints[start : start + _FINGERPRINT_BYTES])


def _fingerprint(create: bytes) -> int:
    return int.from_bytes(create[1 : 1 + _FINGERPRINT_BYTES])
