"""Authenticated encryption for cells that may be lost, duplicated or reordered.

A cell's number is its Noise nonce. Only the low 32 bits are transmitted, with a secret offset added so that
an observer cannot correlate the counters of different layers and links. The receiver reconstructs the full
number, as QUIC does for packet numbers, so a nonce never repeats however long a key is used.

A cipher object takes 1.4 KB of memory, so it is created only when a cell needs it, and `release_cipher` frees
it. Without `keeps_cipher`, one is created for every cell, which takes about half a microsecond.
"""

from collections.abc import Callable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lanternfish.crypto.keys import derive_key
from lanternfish.wire.sizes import NONCE_COUNTER_SIZE

# A cell is accepted if it arrives at most this many cells late. The window tolerates 40 ms of reordering at
# 250 Mbit/s, and takes 128 bytes of state.
REPLAY_WINDOW_CELLS = 1024

# A key should be retired after this many cells. At that limit, and at this protocol's cell size, an
# attacker's advantage in distinguishing AES-GCM from random is about 2**-51 (RFC 9001, appendix B).
CELLS_PER_KEY = 2**32

_read_integer = int.from_bytes  # This alias avoids an attribute lookup for every cell.
_WINDOW_MASK = (1 << REPLAY_WINDOW_CELLS) - 1
_COUNTER_MASK = (1 << 8 * NONCE_COUNTER_SIZE) - 1
_HALF_RANGE = 1 << 8 * NONCE_COUNTER_SIZE - 1

_Cipher = Callable[[bytes, bytes, None], bytes]


def _offset(key: bytes) -> int:
    return int.from_bytes(derive_key(key, b"lanternfish counter", NONCE_COUNTER_SIZE))


class CellEncryptor:
    """Numbers and encrypts the cells that are sent under one key."""

    __slots__ = ("_encrypt", "_keeps_cipher", "_key", "_offset", "count")

    def __init__(self, key: bytes, *, keeps_cipher: bool = True) -> None:
        self._key, self._keeps_cipher = key, keeps_cipher
        self._encrypt: _Cipher | None = None
        self._offset = _offset(key)
        self.count = 0  # The number that the next cell will have.

    @property
    def is_key_exhausted(self) -> bool:
        """Whether the key is due to be retired. Encryption still works afterwards, and repeats no nonce."""
        return self.count >= CELLS_PER_KEY

    def seal(self, plaintext: bytes) -> bytes:
        number = self.count
        self.count = number + 1
        counter = (number + self._offset & _COUNTER_MASK).to_bytes(NONCE_COUNTER_SIZE)
        return counter + (self._encrypt or self._create_cipher)(number.to_bytes(12), plaintext, None)

    def skip_cell_number(self) -> None:
        """Leaves one cell number unused. The peer cannot tell a skipped number from a lost cell."""
        self.count += 1

    def release_cipher(self) -> None:
        """Frees the cipher object to save memory while idle. The next cell creates it again."""
        self._encrypt = None

    def _create_cipher(self, nonce: bytes, plaintext: bytes, associated: None) -> bytes:
        encrypt = AESGCM(self._key).encrypt
        if self._keeps_cipher:
            self._encrypt = encrypt
        return encrypt(nonce, plaintext, associated)


class CellDecryptor:
    """Authenticates and decrypts the cells that are received under one key, and rejects replays."""

    __slots__ = (
        "_counter",
        "_decrypt",
        "_keeps_cipher",
        "_key",
        "_missing",
        "_missing_from",
        "_next",
        "number",
    )

    def __init__(self, key: bytes, *, keeps_cipher: bool = True) -> None:
        self._key, self._keeps_cipher = key, keeps_cipher
        self._decrypt: _Cipher | None = None
        self._next = 0  # One more than the highest cell number that has been accepted.
        # The transmitted counter that the next cell in sequence will carry, before reduction to 32 bits.
        self._counter = _offset(key)
        # The replay window. Bit i of `_missing` is set if cell `_missing_from - i` has not yet arrived. Cells
        # that arrive in order change neither field.
        self._missing = self._missing_from = 0
        self.number = -1  # The number of the most recently accepted cell.

    @property
    def last_cell_was_reordered(self) -> bool:
        """Whether the most recently accepted cell arrived after a cell with a higher number."""
        return self.number < self._next - 1

    def open(self, sealed: bytes) -> bytes | None:
        """Returns the plaintext, or None if the cell is forged, replayed or older than the replay window."""
        if _read_integer(sealed[:NONCE_COUNTER_SIZE]) != self._counter:
            return self._open_out_of_order(sealed)
        try:
            plaintext = (self._decrypt or self._create_cipher)(
                self._next.to_bytes(12), sealed[NONCE_COUNTER_SIZE:], None
            )
        except InvalidTag:
            return None
        self.number = self._next
        self._next += 1
        self._counter += 1
        return plaintext

    def release_cipher(self) -> None:
        """Frees the cipher object to save memory while idle. The next cell creates it again."""
        self._decrypt = None

    def _create_cipher(self, nonce: bytes, ciphertext: bytes, associated: None) -> bytes:
        decrypt = AESGCM(self._key).decrypt
        plaintext = decrypt(nonce, ciphertext, associated)
        # The cipher is cached only after a cell authenticates, so that forged cells consume no memory.
        if self._keeps_cipher:
            self._decrypt = decrypt
        return plaintext

    def _open_out_of_order(self, sealed: bytes) -> bytes | None:
        counter = _read_integer(sealed[:NONCE_COUNTER_SIZE])
        ahead = (counter - self._counter + _HALF_RANGE & _COUNTER_MASK) - _HALF_RANGE
        number = self._next + ahead
        bit = self._missing_from - number
        if ahead < 0 and not (ahead >= -REPLAY_WINDOW_CELLS and bit >= 0 and self._missing >> bit & 1):
            return None
        try:
            plaintext = (self._decrypt or self._create_cipher)(
                number.to_bytes(12), sealed[NONCE_COUNTER_SIZE:], None
            )
        except InvalidTag:
            return None
        if ahead < 0:
            self._missing ^= 1 << bit
        else:
            skipped = (1 << min(ahead, REPLAY_WINDOW_CELLS)) - 1 << 1
            self._missing = (self._missing << min(-bit, REPLAY_WINDOW_CELLS) | skipped) & _WINDOW_MASK
            self._missing_from = number
            self._next, self._counter = number + 1, counter + 1
        self.number = number
        return plaintext
