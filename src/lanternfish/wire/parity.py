"""The erasure code: a parcel of k chunks has 256 parity chunks, and any k chunks of either kind restore it.

It is the Leopard Reed-Solomon code, from a library that has wheels for only some versions of Python. A node
without the library neither offers parity nor asks for it, like a release from before the code.
"""

from lanternfish.wire.sizes import CHUNK

try:
    import reed_solomon_leopard

    AVAILABLE = True
except ImportError:
    AVAILABLE = False

PARITY_CHUNKS = 256


def encode(parcel: bytes) -> list[bytes]:
    """Returns the parcel's parity chunks."""
    chunks = [parcel[at : at + CHUNK].ljust(CHUNK, b"\0") for at in range(0, len(parcel), CHUNK)]
    return list(reed_solomon_leopard.encode(chunks, PARITY_CHUNKS))


def restore(chunks: list[bytes], parity: dict[int, bytes]) -> list[bytes]:
    """Fills in the empty ones of a parcel's chunks. They are wrong if any chunk that was given is."""
    known = {index: chunk.ljust(CHUNK, b"\0") for index, chunk in enumerate(chunks) if chunk}
    known |= reed_solomon_leopard.decode(len(chunks), PARITY_CHUNKS, known, parity)
    return [known[index] for index in range(len(chunks))]
