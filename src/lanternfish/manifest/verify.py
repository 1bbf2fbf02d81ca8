"""Verifies pieces against the manifest, whether they come from a peer or from the local disk.

A parcel carries its own Merkle proof, so a download can verify data as soon as it has the manifest. Each
block is checked against its own leaf hash, so a corrupt block can be told apart from the valid blocks in the
same piece.
"""

from collections.abc import Sequence

from lanternfish.manifest import merkle
from lanternfish.manifest.manifest import FileSpan, Manifest, leaf_hashes_size
from lanternfish.manifest.merkle import HASH_SIZE, MERKLE_BLOCK_SIZE, PIECE_SIZE


def verify_piece(manifest: Manifest, piece: int, parcel: bytes) -> list[range]:
    """Verifies a parcel, and returns the byte ranges within the parcel that are invalid.

    The invalid ranges are hashes that do not lead to the file's root, and blocks that do not match verified
    hashes. Blocks under invalid hashes are not checked, so a repaired parcel must be verified again.
    """
    if len(parcel) != manifest.parcel_size(piece):
        return [range(manifest.parcel_size(piece))]
    proof = bytes(parcel[: manifest.proof_size(piece)])
    row_at, content_at = len(proof), len(parcel) - manifest.piece_bytes(piece)
    wrong = []
    for span, content in manifest.unpack_parcel(piece, parcel):
        file = manifest.files[span.file]
        row_end = row_at + leaf_hashes_size(span.size, file.size)
        row = bytes(parcel[row_at:row_end]) or file.root
        if not _proves(manifest, span, row, proof):
            wrong.append(range(row_at - len(proof), row_end))
        elif (found := merkle.leaf_hashes(content)) != row:
            for block, at in enumerate(range(0, span.size, MERKLE_BLOCK_SIZE)):
                leaf = slice(block * HASH_SIZE, (block + 1) * HASH_SIZE)
                if found[leaf] != row[leaf]:
                    wrong.append(range(content_at + at, content_at + min(at + MERKLE_BLOCK_SIZE, span.size)))
        row_at, content_at = row_end, content_at + span.size
    return wrong


def verify_piece_hashes(manifest: Manifest, piece: int, head: bytes) -> list[range]:
    """Verifies only the proof and leaf hashes of a large file's piece, and returns the invalid ranges."""
    [span], at, size = (
        manifest.file_spans(piece),
        manifest.proof_size(piece),
        manifest.piece_hashes_size(piece),
    )
    return [] if len(head) == size and _proves(manifest, span, head[at:], head[:at]) else [range(size)]


def build_verified_parcel(
    manifest: Manifest, piece: int, proof: bytes, contents: Sequence[bytes]
) -> bytes | None:
    """Builds a piece's parcel from the contents of its spans, or returns None if they fail verification."""
    rows = []
    for span, content in zip(manifest.file_spans(piece), contents, strict=True):
        row = merkle.leaf_hashes(content)
        if len(content) != span.size or not _proves(manifest, span, row, proof):
            return None
        if manifest.files[span.file].size > MERKLE_BLOCK_SIZE:
            rows.append(row)
    return b"".join([proof, *rows, *contents])


def verify_span(manifest: Manifest, span: FileSpan, content: bytes, proof: bytes) -> bool:
    """Whether this is what one file contributes to the piece that has this proof."""
    return len(content) == span.size and _proves(manifest, span, merkle.leaf_hashes(content), proof)


def _proves(manifest: Manifest, span: FileSpan, row: bytes, proof: bytes) -> bool:
    file = manifest.files[span.file]
    if file.size <= PIECE_SIZE and not proof:
        return merkle.piece_hash(row, file.size) == file.root
    position = span.offset // PIECE_SIZE
    if not merkle.has_proper_padding(proof, position, merkle.ceil_div(file.size, PIECE_SIZE)):
        return False
    return merkle.root_from_proof(merkle.piece_hash(row, file.size), position, proof) == file.root
