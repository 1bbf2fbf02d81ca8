"""Authenticated encryption for cells that may be lost, duplicated or reordered.

A cell's number is its Noise nonce. Only the low 32 bits are transmitted, with a secret offset added so that
an observer cannot correlate the counters of different layers and links. The receiver reconstructs the full
number, as QUIC does for packet numbers, so a nonce never repeats however long a key is used.

With `has_notes`, only 28 bits are transmitted, and the top four carry a *note* from the sender. The note is
part of the nonce, so it is authenticated, but it is not secret from whoever sees that layer's counter.

A cipher object takes 1.4 KB of memory, so it is created only when a cell needs it, and `release_cipher` frees
it. Without `keeps_cipher`, one is created for every cell, which takes about half a microsecond.
"""

import sys
from collections.abc import Callable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lanternfish.crypto.keys import derive_key
from lanternfish.wire.buffers import copy_part, read_word
from lanternfish.wire.sizes import NONCE_COUNTER_SIZE

# A cell is accepted if it arrives at most this many cells late. The window tolerates 40 ms of reordering at
# 250 Mbit/s, and takes 128 bytes of state.
REPLAY_WINDOW_CELLS = 1024

# A key should be retired after this many cells. At that limit, and at this protocol's cell size, an
# attacker's advantage in distinguishing AES-GCM from random is about 2**-51 (RFC 9001, appendix B).
CELLS_PER_KEY = 2**32

# The nonce holds the note above the number. A peer that skips numbers must not reach the note's bits.
_NONCE_NOTE_SHIFT = 58
_MAX_CELL_NUMBER = 2**58 - 1
NOTE_BITS = 4

_to_bytes = int.to_bytes
_COUNTER_SIZE = NONCE_COUNTER_SIZE
_WINDOW_MASK = (1 << REPLAY_WINDOW_CELLS) - 1
_COUNTER_NOTE_SHIFT = 8 * NONCE_COUNTER_SIZE - NOTE_BITS

_Cipher = Callable[[bytes, bytes, None], bytes]


def _offset(key: bytes) -> int:
    return int.from_bytes(derive_key(key, b"lanternfish counter", NONCE_COUNTER_SIZE))


def _number_mask(has_notes: bool) -> int:
    return (1 << 8 * NONCE_COUNTER_SIZE - NOTE_BITS * has_notes) - 1


class CellEncryptor:
    """Numbers and encrypts the cells that are sent under one key."""

    __slots__ = ("_encrypt", "_key", "_mask", "_offset", "count", "keeps_cipher", "note")

    def __init__(self, key: bytes, *, keeps_cipher: bool = True, has_notes: bool = False) -> None:
        self._key, self.keeps_cipher, self._mask = key, keeps_cipher, _number_mask(has_notes)
        self.note = 0
        self._encrypt: _Cipher | None = None
        self._offset = _offset(key)
        self.count = 0  # The number that the next cell will have.

    @property
    def is_key_exhausted(self) -> bool:
        """Whether the key is due to be retired. Encryption still works afterwards, and repeats no nonce."""
        return self.count >= CELLS_PER_KEY

    def seal(self, plaintext: bytes, prefix: bytes = b"") -> bytes:
        """Returns `prefix`, followed by the next cell's counter, ciphertext and tag."""
        number = self.count
        self.count = number + 1
        encrypt = self._encrypt
        if encrypt is None:
            encrypt = AESGCM(self._key).encrypt
            if self.keeps_cipher:
                self._encrypt = encrypt
        counter = (number + self._offset & self._mask) | self.note << _COUNTER_NOTE_SHIFT
        nonce = _to_bytes(number | self.note << _NONCE_NOTE_SHIFT, 12)
        return prefix + _to_bytes(counter, _COUNTER_SIZE) + encrypt(nonce, plaintext, None)

    def skip_cell_number(self) -> None:
        """Leaves one cell number unused. The peer cannot tell a skipped number from a lost cell."""
        self.count += 1

    def release_cipher(self) -> None:
        """Frees the cipher object to save memory while idle. The next cell creates it again."""
        self._encrypt = None


class CellDecryptor:
    """Authenticates and decrypts the cells that are received under one key, and rejects replays."""

    __slots__ = (
        "_decrypt",
        "_key",
        "_mask",
        "_missing",
        "_missing_from",
        "_next",
        "_offset",
        "keeps_cipher",
        "last_cell_was_reordered",
        "note",
        "number",
    )

    def __init__(self, key: bytes, *, keeps_cipher: bool = True, has_notes: bool = False) -> None:
        self._key, self.keeps_cipher, self._mask = key, keeps_cipher, _number_mask(has_notes)
        self.note = 0  # That of the accepted cell with the highest number.
        self._decrypt: _Cipher | None = None
        self._next = 0  # One more than the highest cell number that has been accepted.
        self._offset = _offset(key)
        # The replay window. Bit i of `_missing` is set if cell `_missing_from - i` has not yet arrived. Cells
        # that arrive in order change neither field.
        self._missing = self._missing_from = 0
        self.number = -1  # The number of the most recently accepted cell.
        self.last_cell_was_reordered = False  # Whether it arrived after a cell with a higher number.

    def open(self, data: bytes, start: int = 0, end: int = sys.maxsize) -> bytes | None:
        """Decrypts `data[start:end]`. Returns None if it is forged, replayed or older than the window."""
        if end > len(data):
            end = len(data)
        if end < start + _COUNTER_SIZE:
            return None
        counter, half_range = read_word(data, start), self._mask + 1 >> 1
        note = (counter & ~self._mask) >> _COUNTER_NOTE_SHIFT
        ahead = (counter - self._offset - self._next + half_range & self._mask) - half_range
        number = self._next + ahead
        if number > _MAX_CELL_NUMBER or (ahead < 0 and not self._is_missing(number)):
            return None
        decrypt = self._decrypt
        if decrypt is None:
            decrypt = AESGCM(self._key).decrypt
        ciphertext = copy_part(data, start + _COUNTER_SIZE, end)
        try:
            plaintext = decrypt(_to_bytes(number | note << _NONCE_NOTE_SHIFT, 12), ciphertext, None)
        except InvalidTag:
            return None
        # The cipher is kept only after a cell authenticates, so that forged cells consume no memory.
        if self.keeps_cipher:
            self._decrypt = decrypt
        if ahead:
            self._update_window(number)
        if ahead >= 0:
            self._next, self.note = number + 1, note
        self.number = number
        self.last_cell_was_reordered = ahead < 0
        return plaintext

    def release_cipher(self) -> None:
        """Frees the cipher object to save memory while idle. The next cell creates it again."""
        self._decrypt = None

    def _is_missing(self, number: int) -> bool:
        bit = self._missing_from - number
        return number >= self._next - REPLAY_WINDOW_CELLS and bit >= 0 and bool(self._missing >> bit & 1)

    def _update_window(self, number: int) -> None:
        """Records the arrival of a cell that was not the next in order."""
        bit = self._missing_from - number
        if number < self._next:
            self._missing ^= 1 << bit
        else:
            skipped = (1 << min(number - self._next, REPLAY_WINDOW_CELLS)) - 1 << 1
            self._missing = (self._missing << min(-bit, REPLAY_WINDOW_CELLS) | skipped) & _WINDOW_MASK
            self._missing_from = number
