"""Authenticated encryption for cells that may be lost, repeated or reordered.

A cell's number is its Noise nonce. Only the low 32 bits travel, shifted by a secret offset so that the
counters of different layers and links have nothing in common. The opener restores the rest, as in QUIC, so a
nonce cannot repeat however long a key lives.

A cipher object takes 1.4 KB, so it is made when a cell needs it, and `rest` frees it.
"""

from collections.abc import Callable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lanternfish.crypto.keys import derive
from lanternfish.wire.sizes import COUNTER

# How late a cell may be, in cells: 40 ms of reordering at 250 Mbit/s, for 128 bytes of state.
REPLAY_WINDOW = 1024

# With cells of our size, AES-GCM's distinguishing advantage is about 2**-51 here (RFC 9001, appendix B).
CELLS_PER_KEY = 2**32

_read_integer = int.from_bytes  # looked up once, not for every cell
_WINDOW_MASK = (1 << REPLAY_WINDOW) - 1
_COUNTER_MASK = (1 << 8 * COUNTER) - 1
_HALF_RANGE = 1 << 8 * COUNTER - 1

_Cipher = Callable[[bytes, bytes, None], bytes]


def _offset(key: bytes) -> int:
    return int.from_bytes(derive(key, b"lanternfish counter", COUNTER))


class Sealer:
    __slots__ = ("_encrypt", "_key", "_offset", "count")

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._encrypt: _Cipher | None = None
        self._offset = _offset(key)
        self.count = 0  # the next cell's number

    @property
    def exhausted(self) -> bool:
        """The key is due for retirement. Sealing still works, and still repeats no nonce."""
        return self.count >= CELLS_PER_KEY

    def seal(self, plaintext: bytes) -> bytes:
        number = self.count
        self.count = number + 1
        counter = (number + self._offset & _COUNTER_MASK).to_bytes(COUNTER)
        return counter + (self._encrypt or self._wake)(number.to_bytes(12), plaintext, None)

    def skip(self) -> None:
        """Leaves a number unused, which to the other side looks like a lost cell."""
        self.count += 1

    def rest(self) -> None:
        self._encrypt = None

    def _wake(self, nonce: bytes, plaintext: bytes, associated: None) -> bytes:
        self._encrypt = AESGCM(self._key).encrypt
        return self._encrypt(nonce, plaintext, associated)


class Opener:
    __slots__ = ("_counter", "_decrypt", "_key", "_missing", "_missing_from", "_next", "number")

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._decrypt: _Cipher | None = None
        self._next = 0  # one above the highest number opened
        self._counter = _offset(key)  # the counter that cell `_next` will carry, before wrapping
        # The replay window. Bit i is set if cell `_missing_from - i` has yet to come. Cells that arrive in
        # order change neither field.
        self._missing = self._missing_from = 0
        self.number = -1  # of the cell last opened

    def open(self, sealed: bytes) -> bytes | None:
        """The plaintext, or None if the cell is forged, repeated or older than the window."""
        if _read_integer(sealed[:COUNTER]) != self._counter:
            return self._open_out_of_order(sealed)
        try:
            plaintext = (self._decrypt or self._wake)(self._next.to_bytes(12), sealed[COUNTER:], None)
        except InvalidTag:
            return None
        self.number = self._next
        self._next += 1
        self._counter += 1
        return plaintext

    def rest(self) -> None:
        self._decrypt = None

    def _wake(self, nonce: bytes, ciphertext: bytes, associated: None) -> bytes:
        decrypt = AESGCM(self._key).decrypt
        plaintext = decrypt(nonce, ciphertext, associated)
        self._decrypt = decrypt  # cached only after success, so that a forgery costs no memory
        return plaintext

    def _open_out_of_order(self, sealed: bytes) -> bytes | None:
        counter = _read_integer(sealed[:COUNTER])
        ahead = (counter - self._counter + _HALF_RANGE & _COUNTER_MASK) - _HALF_RANGE
        number = self._next + ahead
        bit = self._missing_from - number
        if ahead < 0 and not (ahead >= -REPLAY_WINDOW and bit >= 0 and self._missing >> bit & 1):
            return None
        try:
            plaintext = (self._decrypt or self._wake)(number.to_bytes(12), sealed[COUNTER:], None)
        except InvalidTag:
            return None
        if ahead < 0:
            self._missing ^= 1 << bit
        else:
            skipped = (1 << min(ahead, REPLAY_WINDOW)) - 1 << 1
            self._missing = (self._missing << min(-bit, REPLAY_WINDOW) | skipped) & _WINDOW_MASK
            self._missing_from = number
            self._next, self._counter = number + 1, counter + 1
        self.number = number
        return plaintext
