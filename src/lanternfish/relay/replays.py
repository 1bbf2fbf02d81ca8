"""Detects replayed CREATE cells.

The first message of a handshake can be replayed. Without this check, the previous hop could make a relay
repeat the same extension or request many times, in a pattern that an accomplice could recognise.
"""

from lanternfish.host import Host, budget

# The replay cache keeps two generations of this many entries. When the newer is full, the older is discarded.
REPLAY_CACHE_ENTRIES_PER_GENERATION = budget.REPLAY_MARKS.max_entries // 2
# A CREATE is remembered by this many bytes of its ephemeral key. An attacker cannot aim for a collision with
# a key that it has not seen.
_FINGERPRINT_BYTES = 8

# The fingerprints are saved in a ring of pages, so that each save writes little.
SAVED_REPLAY_PAGE_KEY = "replays-{}"
FINGERPRINTS_PER_PAGE = 256
SAVED_PAGES = 2 * REPLAY_CACHE_ENTRIES_PER_GENERATION // FINGERPRINTS_PER_PAGE
REPLAY_SAVE_DELAY_S = 5.0  # A crash forgets the CREATE cells of at most this many seconds.
_PAGE_NUMBER_BYTES = 8


class ReplayCache:
    """A bounded set of the CREATE cells that a relay has recently accepted."""

    def __init__(self) -> None:
        self._newer: set[int] = set()
        self._older: set[int] = set()

    def __contains__(self, create: bytes) -> bool:
        fingerprint = _fingerprint(create)
        return fingerprint in self._newer or fingerprint in self._older

    def add(self, create: bytes) -> None:
        self.add_fingerprint(_fingerprint(create))

    def add_fingerprint(self, fingerprint: int) -> None:
        if len(self._newer) >= REPLAY_CACHE_ENTRIES_PER_GENERATION:
            self._older, self._newer = self._newer, set()
        self._newer.add(fingerprint)


class ReplayLog:
    """Saves what a replay cache holds, so that it outlasts a restart as the onion keys do."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._timer = host.timer(self.save)
        # The newest page: its serial number, and then its fingerprints.
        self._page = max(self._saved_pages(), default=bytes(_PAGE_NUMBER_BYTES))

    def restore_cache(self) -> ReplayCache:
        cache = ReplayCache()
        for page in sorted(self._saved_pages()):
            for start in range(_PAGE_NUMBER_BYTES, len(page), _FINGERPRINT_BYTES):
                cache.add_fingerprint(int.from_bytes(page[start : start + _FINGERPRINT_BYTES]))
        return cache

    def append(self, create: bytes, now: float) -> None:
        if len(self._page) >= _PAGE_NUMBER_BYTES + FINGERPRINTS_PER_PAGE * _FINGERPRINT_BYTES:
            self.save(now)
            self._page = (self._page_number + 1).to_bytes(_PAGE_NUMBER_BYTES)
        self._page += _fingerprint(create).to_bytes(_FINGERPRINT_BYTES)
        self._timer.set_no_later_than(now + REPLAY_SAVE_DELAY_S)

    def save(self, now: float) -> None:
        self._host.save_value(SAVED_REPLAY_PAGE_KEY.format(self._page_number % SAVED_PAGES), self._page)

    def _saved_pages(self) -> list[bytes]:
        keys = map(SAVED_REPLAY_PAGE_KEY.format, range(SAVED_PAGES))
        return list(filter(None, map(self._host.load_saved_value, keys)))

    @property
    def _page_number(self) -> int:
        return int.from_bytes(self._page[:_PAGE_NUMBER_BYTES])


def _fingerprint(create: bytes) -> int:
    return int.from_bytes(create[1 : 1 + _FINGERPRINT_BYTES])
