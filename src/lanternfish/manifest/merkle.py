"""The hash trees of BEP 52: SHA-256 over 16 KiB blocks, filled up to a power of two with leaves of zeros.

A row of hashes is always one string of bytes, which takes a third of the memory of a list.
"""

from hashlib import sha256

HASH = 32
BLOCK = 16384
PIECE_HEIGHT = 4
PIECE = BLOCK << PIECE_HEIGHT

# The hash of a subtree that lies wholly past the end of a file, by its height.
_PADDING = [bytes(HASH)]
while len(_PADDING) < 64:
    _PADDING.append(sha256(_PADDING[-1] * 2).digest())


def count(size: int, unit: int) -> int:
    return -(-size // unit)


def height(width: int) -> int:
    """The height of the lowest tree that has room for that many leaves."""
    return (width - 1).bit_length()


def leaves(content: bytes | memoryview) -> bytes:
    view = memoryview(content)
    return b"".join([sha256(view[at : at + BLOCK]).digest() for at in range(0, len(view), BLOCK)])


def top(row: bytes, file_size: int) -> bytes:
    """The hash over one piece's leaves. For a file of a single piece, that is its root."""
    for level in range(min(PIECE_HEIGHT, height(count(file_size, BLOCK)))):
        row = _parents(row, level)
    return row


def climb(node: bytes, position: int, proof: bytes) -> bytes:
    """The root that a proof leads to from the top of the piece at that position in its file."""
    for at in range(0, len(proof), HASH):
        sibling = proof[at : at + HASH]
        node = sha256(sibling + node if position & 1 else node + sibling).digest()
        position >>= 1
    return node


def has_proper_padding(proof: bytes, position: int, pieces: int) -> bool:
    """Whether each sibling in a proof that lies past the end of a file of that many pieces is padding.

    A tree with other hashes there has a root that can never be computed from the file alone.
    """
    return all(
        proof[level * HASH : (level + 1) * HASH] == _PADDING[PIECE_HEIGHT + level]
        for level in range(len(proof) // HASH)
        if ((position >> level) ^ 1) << level >= pieces
    )


class Tree:
    """The part of a file's tree from its pieces' tops upwards."""

    __slots__ = ("_rows",)

    def __init__(self, tops: bytes) -> None:
        self._rows = [tops]
        while len(self._rows[-1]) > HASH:
            self._rows.append(_parents(self._rows[-1], PIECE_HEIGHT + len(self._rows) - 1))

    @property
    def root(self) -> bytes:
        return self._rows[-1]

    @property
    def tops(self) -> bytes:
        return self._rows[0]

    def node(self, level: int, position: int) -> bytes:
        """Empty if there is none. Level 0 is the pieces."""
        return self._rows[level][position * HASH : (position + 1) * HASH] if level < len(self._rows) else b""

    def proof(self, position: int) -> bytes:
        siblings = []
        for level, row in enumerate(self._rows[:-1]):
            at = ((position >> level) ^ 1) * HASH
            siblings.append(row[at : at + HASH] or _PADDING[PIECE_HEIGHT + level])
        return b"".join(siblings)


def _parents(row: bytes, level: int) -> bytes:
    if len(row) % (2 * HASH):
        row += _PADDING[level]
    return b"".join([sha256(row[at : at + 2 * HASH]).digest() for at in range(0, len(row), 2 * HASH)])
