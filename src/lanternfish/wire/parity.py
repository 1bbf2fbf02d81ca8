"""The erasure code: a parcel of k chunks has 256 parity chunks, and any k chunks of either kind restore it.

It is the Leopard Reed-Solomon code, from a library that has wheels for only some versions of Python. A node
without the library neither offers parity nor asks for it, like a release from before the code.
"""

from collections.abc import Mapping

from lanternfish.wire.sizes import CHUNK

try:
    import reed_solomon_leopard

    AVAILABLE = True
except ImportError:
    AVAILABLE = False

PARITY_CHUNKS = 256


def encode(parcel: bytes) -> bytes:
    """Returns the parcel's parity chunks, one after the other."""
    chunks = [parcel[at : at + CHUNK].ljust(CHUNK, b"\0") for at in range(0, len(parcel), CHUNK)]
    return b"".join(reed_solomon_leopard.encode(chunks, PARITY_CHUNKS))


def restore(count: int, chunks: Mapping[int, bytes], parity: Mapping[int, bytes]) -> dict[int, bytes]:
    """Returns the missing ones of a parcel's `count` chunks. They are wrong if any that was given is."""
    padded = {index: chunk.ljust(CHUNK, b"\0") for index, chunk in chunks.items()}
    return dict(reed_solomon_leopard.decode(count, PARITY_CHUNKS, padded, dict(parity)))
