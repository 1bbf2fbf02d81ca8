"""Proofs of work: the price of a slot or an introduction when there is too little room.

The hash is scrypt, because nearly all of its time is spent in native code: an attacker gains little by
leaving Python. A proof has no set difficulty. It has a score, about the number of tries that it took, and
where room is short the lowest score is displaced. A bid includes a salt that the relay changes every minute,
so that nobody can save up for an attack.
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
NO_SALT = bytes(SALT_SIZE)
MAX_POW_SCORE = 2**32 - 1
SALT_PERIOD_S = 60.0  # a salt is honoured in its own period and the next

HASHES_PER_JOB = 256  # some 25 ms, so that a long search does not hold up a short one


def score(subject: bytes, salt: bytes, nonce: bytes) -> int:
    digest = hashlib.scrypt(subject + nonce, salt=salt, n=32, r=8, p=1, dklen=8)
    return min(2**64 // (int.from_bytes(digest) + 1), MAX_POW_SCORE)


@dataclass(frozen=True, slots=True)
class Proof:
    salt: bytes = NO_SALT
    nonce: bytes = bytes(NONCE_SIZE)

    def encode(self) -> bytes:
        return self.salt + self.nonce

    @classmethod
    def read(cls, reader: Reader) -> "Proof":
        return cls(reader.take(SALT_SIZE), reader.take(NONCE_SIZE))


@dataclass(frozen=True, slots=True)
class BidQuote:
    """What the others are bidding, and the salt to bid with."""

    salt: bytes
    score: int

    def encode(self) -> bytes:
        return self.salt + self.score.to_bytes(4)

    @classmethod
    def read(cls, reader: Reader) -> "BidQuote":
        return cls(reader.take(SALT_SIZE), reader.uint(4))


class SaltIssuer:
    """Issues a relay's salts, and says whether one is still good."""

    def __init__(self, host: Host) -> None:
        self._secret = host.random.randbytes(32)

    def current(self, now: float) -> bytes:
        return self._salt(int(now // SALT_PERIOD_S))

    def expires_at(self, salt: bytes, now: float) -> float:
        """When bids with this salt stop counting: `now`, if they have already or never did."""
        period = int(now // SALT_PERIOD_S)
        for issued in (period, period - 1):
            if salt == self._salt(issued):
                return (issued + 2) * SALT_PERIOD_S
        return now

    def _salt(self, period: int) -> bytes:
        return hmac.digest(self._secret, period.to_bytes(8, signed=True), "sha256")[:SALT_SIZE]


class ProofSearch:
    """Looks for a proof away from the network loop. All of a node's searches take turns on one core."""

    def __init__(
        self, host: Host, subject: bytes, salt: bytes, target: int, done: Callable[[Proof, float], None]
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
        for number in range(first, first + HASHES_PER_JOB):
            nonce = number.to_bytes(NONCE_SIZE)
            if score(self._subject, self._salt, nonce) >= self._target:
                return nonce
        return None

    def _tried(self, nonce: bytes | None, now: float) -> None:
        if self._cancelled:
            return
        if nonce is None:
            self._continue()
        else:
            self._done(Proof(self._salt, nonce), now)
