"""Authenticated encryption for cells that may be lost, repeated or reordered.

A cell's number is its Noise nonce. Only the low 32 bits travel, shifted by a secret offset so that the
counters of different layers and links have nothing in common. The opener restores the rest, as in QUIC,
so a nonce cannot repeat however long a key lives.
"""

from typing import TYPE_CHECKING

from lanternfish.crypto.keys import derive
from lanternfish.wire.sizes import COUNTER

if TYPE_CHECKING:
    from lanternfish.crypto.cipher import Decrypter, Encrypter
else:
    try:
        from lanternfish.crypto._cipher import Decrypter, Encrypter
    except ImportError:  # installed without a compiler, or without OpenSSL's headers
        from lanternfish.crypto.cipher import Decrypter, Encrypter

# With cells of our size, AES-GCM's distinguishing advantage is about 2**-51 here (RFC 9001, appendix B).
CELLS_PER_KEY = 2**32


def _offset(key: bytes) -> int:
    return int.from_bytes(derive(key, b"lanternfish counter", COUNTER))


class Sealer(Encrypter):
    __slots__ = ()

    def __init__(self, key: bytes) -> None:
        super().__init__(key, _offset(key))

    @property
    def exhausted(self) -> bool:
        """The key is due for retirement. Sealing still works, and still repeats no nonce."""
        return self.count >= CELLS_PER_KEY

    def skip(self) -> None:
        """Leaves a number unused, which to the other side looks like a lost cell."""
        self.count += 1


class Opener(Decrypter):
    __slots__ = ()

    def __init__(self, key: bytes) -> None:
        super().__init__(key, _offset(key))
