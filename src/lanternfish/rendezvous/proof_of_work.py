"""Proofs of work, with which users bid for descriptor slots and introductions when those are scarce.

The hash function is scrypt, which spends nearly all its time in native code, so an attacker gains little by
using a faster language than Python. A proof has no fixed difficulty. Its score estimates the number of hashes
that it took, and a relay that is short of space evicts the lowest score. Each bid includes a salt that the
relay changes every minute, so an attacker cannot compute proofs in advance.
"""

import hashlib
import hmac
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from lanternfish.host import Host
from lanternfish.wire import Reader

SALT_SIZE = 8
NONCE_SIZE = 8
NO_POW_SALT = bytes(SALT_SIZE)
MAX_POW_SCORE = 2**32 - 1
# A relay accepts a salt during the period in which it was issued and the following period.
POW_SALT_PERIOD_S = 60.0

# A search runs in background jobs of this many hashes, about 25 ms each, so that a long search does not block
# a short one.
POW_HASHES_PER_JOB = 256


def proof_of_work_score(subject: bytes, salt: bytes, nonce: bytes) -> int:
    """Returns a proof's score, which is about the expected number of hashes needed to find such a proof."""
    digest = hashlib.scrypt(subject + nonce, salt=salt, n=32, r=8, p=1, dklen=8)
    return min(2**64 // (int.from_bytes(digest) + 1), MAX_POW_SCORE)


@dataclass(frozen=True, slots=True)
class ProofOfWork:
    """A proof of work: the relay's salt, and the nonce that the user found."""

    salt: bytes = NO_POW_SALT
    nonce: bytes = bytes(NONCE_SIZE)

    def encode(self) -> bytes:
        return self.salt + self.nonce

    @classmethod
    def read(cls, reader: Reader) -> "ProofOfWork":
        return cls(reader.take(SALT_SIZE), reader.take(NONCE_SIZE))


@dataclass(frozen=True, slots=True)
class ProofOfWorkQuote:
    """A relay's statement of the score that competing users are bidding, and the salt to use in a new bid."""

    salt: bytes
    score: int

    def encode(self) -> bytes:
        return self.salt + self.score.to_bytes(4)

    @classmethod
    def read(cls, reader: Reader) -> "ProofOfWorkQuote":
        return cls(reader.take(SALT_SIZE), reader.uint(4))


class SaltIssuer:
    """Issues a relay's proof-of-work salts, and checks whether a given salt is still valid."""

    def __init__(self, host: Host) -> None:
        self._secret = host.random.randbytes(32)

    def current_salt(self, now: float) -> bytes:
        return self._salt(int(now // POW_SALT_PERIOD_S))

    def expires_at(self, salt: bytes, now: float) -> float:
        """Returns when bids with this salt expire, or `now` if the salt is already expired or unknown."""
        period = int(now // POW_SALT_PERIOD_S)
        for issued in (period, period - 1):
            if salt == self._salt(issued):
                return (issued + 2) * POW_SALT_PERIOD_S
        return now

    def _salt(self, period: int) -> bytes:
        return hmac.digest(self._secret, period.to_bytes(8, signed=True), "sha256")[:SALT_SIZE]


class ProofOfWorkSearch:
    """Searches for a proof with at least the target score, in a background thread.

    All of a node's searches share one processor core.
    """

    def __init__(
        self, host: Host, subject: bytes, salt: bytes, target: int, done: Callable[[ProofOfWork, float], None]
    ) -> None:
        self._host = host
        self._subject = subject
        self._salt = salt
        self._target = target
        self._done = done
        self._cancelled = False
        self._continue()

    def cancel(self) -> None:
        self._cancelled = True

    def _continue(self) -> None:
        first = self._host.random.getrandbits(8 * NONCE_SIZE - 1)
        self._host.run("work", partial(self._try_from, first), self._tried)

    def _try_from(self, first: int) -> bytes | None:
        for number in range(first, first + POW_HASHES_PER_JOB):
            nonce = number.to_bytes(NONCE_SIZE)
            if proof_of_work_score(self._subject, self._salt, nonce) >= self._target:
                return nonce
        return None

    def _tried(self, nonce: bytes | None, now: float) -> None:
        if self._cancelled:
            return
        if nonce is None:
            self._continue()
        else:
            self._done(ProofOfWork(self._salt, nonce), now)
