"""The Merkle trees of BEP 52: SHA-256 over 16 KiB blocks, padded to a power of two with zero leaves.

A row of hashes is always stored as one byte string, which takes a third of the memory of a list. The helpers
of `store/hashers.py` load this file by itself, so it imports only from the standard library.
"""

from hashlib import sha256

HASH_SIZE = 32
MERKLE_BLOCK_SIZE = 16384
PIECE_HEIGHT = 4
PIECE_SIZE = MERKLE_BLOCK_SIZE << PIECE_HEIGHT

# hashlib gives up the interpreter's lock for 2,048 bytes or more. This is one block of SHA-256 less.
_MAX_BYTES_UNDER_LOCK = 2048 - 64

# The root hash of a subtree that lies entirely past the end of a file, indexed by the subtree's height.
_PADDING = [bytes(HASH_SIZE)]
while len(_PADDING) < 64:
    _PADDING.append(sha256(_PADDING[-1] * 2).digest())


def ceil_div(size: int, unit: int) -> int:
    return -(-size // unit)


def tree_height(width: int) -> int:
    """Returns the height of the smallest binary tree that has at least `width` leaves."""
    return (width - 1).bit_length()


def leaf_hashes(content: bytes | memoryview, *, in_parallel: bool = False) -> bytes:
    """Returns the hashes of the content's blocks.

    With `in_parallel`, other threads run during each block. That suits whole files. Beside a busy
    event loop, getting the interpreter's lock back takes ten times as long as the block.
    """
    if 0 < len(content) <= _MAX_BYTES_UNDER_LOCK:
        return sha256(content).digest()
    view, row = memoryview(content), []
    step = MERKLE_BLOCK_SIZE if in_parallel else _MAX_BYTES_UNDER_LOCK
    for start in range(0, len(view), MERKLE_BLOCK_SIZE):
        block, leaf = view[start : start + MERKLE_BLOCK_SIZE], sha256()
        for at in range(0, len(block), step):
            leaf.update(block[at : at + step])
        row.append(leaf.digest())
    return b"".join(row)


def piece_hash(row: bytes, file_size: int) -> bytes:
    """Returns the piece hash: the root of the subtree over one piece's leaf hashes.

    For a file of a single piece, the piece hash is also the file's root hash.
    """
    if file_size <= MERKLE_BLOCK_SIZE:
        return row
    for level in range(min(PIECE_HEIGHT, tree_height(ceil_div(file_size, MERKLE_BLOCK_SIZE)))):
        row = _parents(row, level)
    return row


def hash_piece(content: bytes | memoryview, file_size: int) -> bytes:
    """Returns a piece's hash, for a caller that hashes whole files."""
    return piece_hash(leaf_hashes(content, in_parallel=True), file_size)


def root_from_proof(node: bytes, position: int, proof: bytes) -> bytes:
    """Computes a file's root hash from a piece hash, the piece's index in the file and a Merkle proof."""
    for at in range(0, len(proof), HASH_SIZE):
        sibling = proof[at : at + HASH_SIZE]
        node = sha256(sibling + node if position & 1 else node + sibling).digest()
        position >>= 1
    return node


def has_proper_padding(proof: bytes, position: int, pieces: int) -> bool:
    """Checks that every sibling hash in a proof that lies past the end of the file is the padding hash.

    `pieces` is the number of pieces in the file. A tree with any other hash in such a position has a root
    that could never be recomputed from the file's content alone.
    """
    return all(
        proof[level * HASH_SIZE : (level + 1) * HASH_SIZE] == _PADDING[PIECE_HEIGHT + level]
        for level in range(len(proof) // HASH_SIZE)
        if ((position >> level) ^ 1) << level >= pieces
    )


class MerkleTree:
    """The upper part of a file's Merkle tree, from the piece hashes to the root, which supplies proofs."""

    __slots__ = ("_rows",)

    def __init__(self, piece_hashes: bytes) -> None:
        self._rows = [piece_hashes]
        while len(self._rows[-1]) > HASH_SIZE:
            self._rows.append(_parents(self._rows[-1], PIECE_HEIGHT + len(self._rows) - 1))

    @property
    def root(self) -> bytes:
        return self._rows[-1]

    @property
    def piece_hashes(self) -> bytes:
        return self._rows[0]

    def hash_at(self, level: int, position: int) -> bytes:
        """Returns one hash of the tree, or empty bytes if there is none. Level 0 holds the piece hashes."""
        return (
            self._rows[level][position * HASH_SIZE : (position + 1) * HASH_SIZE]
            if level < len(self._rows)
            else b""
        )

    def proof(self, position: int) -> bytes:
        siblings = []
        for level, row in enumerate(self._rows[:-1]):
            at = ((position >> level) ^ 1) * HASH_SIZE
            siblings.append(row[at : at + HASH_SIZE] or _PADDING[PIECE_HEIGHT + level])
        return b"".join(siblings)


def _parents(row: bytes, level: int) -> bytes:
    if len(row) % (2 * HASH_SIZE):
        row += _PADDING[level]
    return b"".join(
        [sha256(row[at : at + 2 * HASH_SIZE]).digest() for at in range(0, len(row), 2 * HASH_SIZE)]
    )
