"""Verifies authorities' signatures on untrusted messages, with a rate limit on failed verifications.

Only failures count, and they count per source address, so a flood from elsewhere cannot lock out a real
authority.
"""

from lanternfish.directory.keys import AuthorityKey
from lanternfish.host import TokenBucket, evict_oldest_entries
from lanternfish.wire import Address

# The allowed rate and burst of bad signatures from one address. Beyond them, that address's messages are
# rejected without verification, which takes about 0.1 ms each.
MAX_BAD_SIGNATURES_PER_S = 4
MAX_BAD_SIGNATURE_BURST = 8
MAX_TRACKED_FORGERS = 4096  # When more addresses than this have sent bad signatures, the oldest is forgotten.


class RateLimitedVerifier:
    """Verifies authority signatures, and stops verifying for an address that sends too many bad ones."""

    def __init__(self) -> None:
        self._forgers: dict[Address, TokenBucket] = {}

    def is_genuine(
        self, key: AuthorityKey, statement: bytes, signature: bytes, source: Address, now: float
    ) -> bool:
        bucket = self._forgers.get(source) or TokenBucket(MAX_BAD_SIGNATURE_BURST)
        if bucket.available_tokens(MAX_BAD_SIGNATURES_PER_S, now) < 1:
            return False
        if key.verify_signature(statement, signature):
            return True
        bucket.spend()
        self._forgers[source] = bucket
        evict_oldest_entries(self._forgers, MAX_TRACKED_FORGERS)
        return False
