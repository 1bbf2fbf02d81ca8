"""Checks authorities' signatures on messages that anybody may send, and stops checking for those who forge.

Only failures count, and by address, so no flood from elsewhere can shut a real authority out.
"""

from lanternfish.directory.keys import AuthorityKey
from lanternfish.host import TokenBucket, trim
from lanternfish.wire import Address

# After this many failures, whatever an address sends is rejected unchecked. A check takes about 0.1 ms.
FORGERIES_PER_S = 4
FORGERY_BURST = 8
MAX_TRACKED_FORGERS = 4096  # then the oldest is forgotten


class RateLimitedVerifier:
    def __init__(self) -> None:
        self._forgers: dict[Address, TokenBucket] = {}

    def is_genuine(
        self, key: AuthorityKey, statement: bytes, signature: bytes, source: Address, now: float
    ) -> bool:
        bucket = self._forgers.get(source) or TokenBucket(FORGERY_BURST)
        if bucket.left(FORGERIES_PER_S, now) < 1:
            return False
        if key.signed(statement, signature):
            return True
        bucket.spend()
        self._forgers[source] = bucket
        trim(self._forgers, MAX_TRACKED_FORGERS)
        return False
