"""The erasure code, which restores a parcel of k chunks from any k of its data and parity chunks.

A parcel is a piece together with the hashes that verify it, and has 256 parity chunks. The code is Leopard
Reed-Solomon, from a library that has wheels for only some versions of Python. A node without the library
neither offers nor requests parity chunks.
"""

from lanternfish.wire.sizes import CHUNK_SIZE

try:
    import reed_solomon_leopard

    AVAILABLE = True
except ImportError:
    AVAILABLE = False

PARITY_CHUNKS_PER_PARCEL = 256


def padded_chunks(parcel: bytes, chunk_size: int) -> list[bytes]:
    return [parcel[at : at + chunk_size].ljust(chunk_size, b"\0") for at in range(0, len(parcel), chunk_size)]


def compute_parity_chunks(parcel: bytes, chunk_size: int = CHUNK_SIZE) -> list[bytes]:
    """Returns the parcel's parity chunks."""
    return list(reed_solomon_leopard.encode(padded_chunks(parcel, chunk_size), PARITY_CHUNKS_PER_PARCEL))


def recover_missing_chunks(chunks: list[bytes], parity: dict[int, bytes]) -> list[bytes]:
    """Returns a parcel's data chunks, with the missing (empty) chunks reconstructed from parity.

    The code detects no errors: if any input chunk is corrupt, the reconstructed chunks may be corrupt too.
    """
    chunk_size = max(map(len, parity.values()), default=CHUNK_SIZE)
    known = {index: chunk.ljust(chunk_size, b"\0") for index, chunk in enumerate(chunks) if chunk}
    known |= reed_solomon_leopard.decode(len(chunks), PARITY_CHUNKS_PER_PARCEL, known, parity)
    return [known[index] for index in range(len(chunks))]
